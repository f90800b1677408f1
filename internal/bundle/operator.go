package bundle

import (
	"path/filepath"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/pki"
)

// OperatorDirectory returns the directory that operator commands take as --operator.
func (d Directory) OperatorDirectory() string { return d.join("operator") }

// writeOperatorDirectory needs a plan whose nodes are complete.
func (d Directory) writeOperatorDirectory(authority *pki.Authority, plan Plan) error {
	directory, first := d.OperatorDirectory(), plan.Nodes[0]
	if _, err := authority.Issue(directory, "operator", pki.RoleOperator); err != nil {
		return err
	}
	operator := config.Operator{Version: config.Version, Seeds: first.Seeds, ExternalLock: first.ExternalLock, WriteSetSize: first.WriteSetSize}
	for _, shard := range plan.Shards {
		shard.PublicKeyFile, shard.PrivateKeyFile = publicKeyPath(shard.Name), ""
		if err := copyPrivateFile(d.join(shard.PublicKeyFile), filepath.Join(directory, shard.PublicKeyFile)); err != nil {
			return err
		}
		operator.Shards = append(operator.Shards, shard)
	}
	return operator.Save(directory)
}
