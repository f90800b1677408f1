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

// These files are part of the key backup.
const keylessNodesFile, locklessNodesFile = "log-keys/keyless-nodes", "log-keys/lockless-nodes"

// RoleExclusions lists the nodes whose default roles need no log keys, and those whose default roles omit the lock.
type RoleExclusions struct{ Keyless, Lockless []topology.NodeName }

// IsNewCluster reports whether no earlier run has stored a shard's key.
func (d Directory) IsNewCluster() bool { return d.isMissing("log-keys") }

// ReadRoleExclusions returns those of the last generated plan.
func (d Directory) ReadRoleExclusions() (RoleExclusions, error) {
	keyless, keylessErr := d.readNodeNames(keylessNodesFile)
	lockless, locklessErr := d.readNodeNames(locklessNodesFile)
	return RoleExclusions{Keyless: keyless, Lockless: lockless}, errors.Join(keylessErr, locklessErr)
}

func (d Directory) writeRoleExclusions(exclusions RoleExclusions) error {
	return errors.Join(d.writeNodeNames(keylessNodesFile, exclusions.Keyless), d.writeNodeNames(locklessNodesFile, exclusions.Lockless))
}

func (d Directory) readNodeNames(file string) (names []topology.NodeName, _ error) {
	content, err := config.ReadTextFile(d.join(file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for name := range strings.FieldsSeq(string(content)) {
		names = append(names, topology.NodeName(name))
	}
	return names, err
}

func (d Directory) writeNodeNames(file string, names []topology.NodeName) error {
	if len(names) == 0 {
		return nil
	}
	var content []byte
	for _, name := range names {
		content = fmt.Appendln(content, name)
	}
	return durable.WriteFile(d.join(file), content)
}
