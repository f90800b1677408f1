package bundle

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// isMissing is false after an error other than absence, which the next use of the path reports.
func (d Directory) isMissing(path string) bool {
	_, err := os.Stat(d.join(path))
	return errors.Is(err, fs.ErrNotExist)
}

// ListKeyFiles returns the files, relative to d, that earlier runs wrote for a shard's key.
func (d Directory) ListKeyFiles(shard ct.ShardName) []string {
	return d.listMatches("log-keys/" + string(shard) + ".*")
}

// HasRetirementFile reports whether any operator directory has the shard's config.RetirementFile.
func (d Directory) HasRetirementFile(shard ct.ShardName) bool {
	return len(d.listMatches(config.RetirementFile(shard))) > 0
}

// listMatches applies pattern in d, in each bundle and in each operator directory.
func (d Directory) listMatches(pattern string) (paths []string) {
	for _, parent := range []string{"", "nodes/*/", "operator/", "operators/*/"} {
		matches, _ := fs.Glob(os.DirFS(string(d)), parent+pattern) // A shard name has no metacharacter.
		paths = append(paths, matches...)
	}
	return paths
}

// ReadOrigin returns the origin that an earlier run stored with a shard's key.
func (d Directory) ReadOrigin(shard ct.ShardName) (string, error) {
	content, err := config.ReadTextFile(d.join(originPath(shard)))
	return strings.TrimSpace(string(content)), err
}

// prepareLogKeys brings log-keys/ up to date, and returns the nodes' config.Node.RetiredShards.
func (d Directory) prepareLogKeys(plan Plan) ([]config.RetiredShard, error) {
	var keys config.Keys
	retiredShards := make([]config.RetiredShard, len(plan.RetiredShards))
	for i, shard := range slices.Concat(plan.Shards, plan.RetiredShards) {
		isRetired := i >= len(plan.Shards)
		isNew := !isRetired && d.isNewKey(shard.Name)
		isImported := slices.Contains(plan.ImportedShards, shard.Name)
		// An imported key has signed elsewhere by definition, and its cutover continues that tree.
		isKeyNew := isImported || shard.PrivateKeyFile == "" && len(d.ListKeyFiles(shard.Name)) == 0
		err := d.prepareLogKey(&keys, shard, plan.AgeRecipients, !isRetired && !isImported)
		if err == nil && !isRetired {
			err = d.recordImport(shard.Name, isImported)
		}
		if err == nil && isNew {
			err = d.markKeyUnused(keys.Logs[i].ID, plan.Operators, isKeyNew)
		}
		if err == nil && isRetired {
			retiredShards[i-len(plan.Shards)], err = d.describeRetiredShard(shard)
		} else if err == nil {
			err = os.RemoveAll(d.join(retirementPath(shard.Name))) // It exists if `retired` was set by mistake.
		}
		if err != nil {
			return nil, fmt.Errorf("shard %s: %w", shard.Name, err)
		}
	}
	return retiredShards, errors.Join(d.encryptLogKeys(plan.AgeRecipients), d.writeShardSettings(plan), d.MergeUnusedKeys(plan.Operators))
}

// HasImportedKey reports whether the last run that listed the shard had `imported: true`.
func (d Directory) HasImportedKey(shard ct.ShardName) bool {
	return !d.isMissing(formatImportPath(shard))
}

func formatImportPath(shard ct.ShardName) string { return "log-keys/" + string(shard) + ".imported" }

func (d Directory) recordImport(shard ct.ShardName, isImported bool) error {
	if isImported {
		return durable.WriteFile(d.join(formatImportPath(shard)), nil)
	}
	return os.RemoveAll(d.join(formatImportPath(shard)))
}

func (d Directory) writeShardSettings(plan Plan) error {
	content, err := config.Encode(config.Operator{Version: config.Version, Shards: locateKeys(plan.Shards, false), RetiredShards: locateKeys(plan.RetiredShards, false)})
	if err != nil {
		return err
	}
	return durable.WriteFile(d.ShardSettingsFile(), content)
}

// prepareLogKey stores the key and origin of a new shard, and refuses a change to
// those of an existing one.
func (d Directory) prepareLogKey(keys *config.Keys, shard config.Shard, recipients []config.AgeRecipient, mayGenerate bool) error {
	if d.isMissing(publicKeyPath(shard.Name)) {
		if err := d.createLogKey(shard, recipients, mayGenerate && len(d.ListKeyFiles(shard.Name)) == 0); err != nil {
			return err
		}
	}
	shard.PublicKeyFile = d.PublicKeyFile(shard.Name)
	// A retired shard's private key may have been destroyed.
	if shard.PrivateKeyFile == "" && !d.isMissing(privateKeyPath(shard.Name)) {
		shard.PrivateKeyFile = d.join(privateKeyPath(shard.Name))
	}
	if err := keys.AddShard(shard); err != nil {
		return err
	}
	originFile := d.join(originPath(shard.Name))
	stored, err := d.ReadOrigin(shard.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(originFile, []byte(shard.Origin+"\n"))
	}
	if err == nil && stored != shard.Origin {
		return fmt.Errorf("the origin cannot change from %q to %q; if the shard was never created, delete %s", stored, shard.Origin, originFile)
	}
	return err
}

// createLogKey keeps a private key without its public half, which an interruption leaves.
func (d Directory) createLogKey(shard config.Shard, recipients []config.AgeRecipient, mayGenerate bool) (err error) {
	path := d.join(privateKeyPath(shard.Name))
	switch {
	case !d.isMissing(privateKeyPath(shard.Name)):
	case shard.PrivateKeyFile != "":
		err = copyLogKey(shard.PrivateKeyFile, path, recipients...)
	case mayGenerate:
		err = generateLogKey(path, recipients)
	default:
		err = fmt.Errorf("%s is missing; restore it from the backup, or set private_key_file", path)
	}
	if err != nil {
		return err
	}
	key, err := config.ReadPrivateKey(path)
	if err != nil {
		return err
	}
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	return durable.WriteFile(d.PublicKeyFile(shard.Name), pki.EncodePEM("PUBLIC KEY", der))
}
