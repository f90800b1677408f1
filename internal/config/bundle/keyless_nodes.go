package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
)

// keylessNodesFile is part of the key backup.
const keylessNodesFile = "log-keys/keyless-nodes"

// IsNewCluster reports whether no earlier run has stored a shard's key.
func (d Directory) IsNewCluster() bool { return d.isMissing("log-keys") }

// ReadKeylessNodes returns the nodes whose default roles need no log keys.
func (d Directory) ReadKeylessNodes() (names []topology.NodeName, _ error) {
	content, err := config.ReadTextFile(d.join(keylessNodesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for name := range strings.FieldsSeq(string(content)) {
		names = append(names, topology.NodeName(name))
	}
	return names, err
}

func (d Directory) writeKeylessNodes(names []topology.NodeName) error {
	if len(names) == 0 {
		return nil
	}
	var content []byte
	for _, name := range names {
		content = fmt.Appendln(content, name)
	}
	return durable.WriteFile(d.join(keylessNodesFile), content)
}
