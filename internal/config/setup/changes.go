package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkChanges compares a valid file with what earlier runs of `tilelog init` wrote beside
// it. It refuses the changes that harm a live shard, except those of confirmedShards.
// Like validate, it needs a plan with all of the file's shards.
func (f *clusterFile) checkChanges(plan bundle.Plan, confirmedShards []string) (p config.Problems) {
	directory := bundle.Directory(plan.SourceDirectory)
	previous, isRestored, err := readPreviousRun(directory)
	p.Require(err == nil, "shards", "cannot be compared with the previous run: %v; if that file is damaged, delete it", err)

	requireOrConfirm := func(condition bool, name ct.ShardName, field, format string, arguments ...any) {
		p.Require(condition || slices.Contains(confirmedShards, string(name)), field, format+", run `tilelog init` with `--confirm %s`", append(arguments, name)...)
	}
	checkShardPaths(&p, f.Metadata, plan.Shards, previous, confirmedShards)
	for _, shard := range previous.Shards {
		_, isListed := findShard(plan.Shards, shard.Name)
		requireOrConfirm(isListed, shard.Name, "shards",
			"shard %s is no longer listed but is not retired, so the nodes would stop serving it; list it again, or retire it with `tilelog shard retire`; if it was never created", shard.Name)
	}
	for i, shard := range plan.Shards {
		name, prefix := shard.Name, fmt.Sprintf("shards[%d].", i)
		if f.Shards[i].Retired {
			// A forked shard has no tombstone, but a replacement that covers its NotAfter range.
			isReplaced := false
			for j, other := range plan.Shards {
				isReplaced = isReplaced || !f.Shards[j].Retired && !other.NotAfterStart.After(shard.NotAfterStart) && !other.NotAfterLimit.Before(shard.NotAfterLimit)
			}
			_, wasServed := findShard(previous.Shards, name)
			requireOrConfirm(!wasServed || isReplaced || directory.HasRetirementFile(name), name, prefix+"retired",
				"the nodes would stop serving shard %s, which may be active; run `tilelog shard retire` first; if you did so with an operator directory elsewhere, or the shard was never created", name)
			continue
		}
		keyFiles, privateKeyFile := directory.ListKeyFiles(name), directory.PrivateKeyFile(name)
		if _, err := os.Stat(privateKeyFile); errors.Is(err, fs.ErrNotExist) && shard.PrivateKeyFile == "" {
			switch {
			case len(keyFiles) > 0:
				p.Require(false, prefix+"name", "%s is missing, but %s shows that shard %s has a key; restore it from the backup", privateKeyFile, keyFiles[0], name)
			case f.Shards[i].isImported():
				p.Require(false, prefix+"imported", "%s is missing; restore it from the backup, or set private_key_file", privateKeyFile)
			default:
				requireOrConfirm(!isRestored, name, prefix+"name",
					"%s is missing, but ca/ is from an earlier run; restore it from the backup or from a node; if shard %s was never created", privateKeyFile, name)
			}
		}

		wasImported := directory.HasImportedKey(name) || slices.Contains(previous.ImportedShards, name)
		requireOrConfirm(f.Shards[i].isImported() || !wasImported, name, prefix+"name",
			"shard %s must keep `imported: true`, because `tilelog shard create` would fork the old log; if its key has never signed", name)

		earlier, hasEarlier := findShard(slices.Concat(previous.Shards, previous.RetiredShards), name)
		const rangeFormat = "was %s, and browsers rely on a shard's NotAfter range; restore it, and add a shard for another range; to change it regardless"
		requireOrConfirm(!hasEarlier || shard.NotAfterStart.Equal(earlier.NotAfterStart), name, prefix+"not_after_start", rangeFormat, earlier.NotAfterStart.Format(time.RFC3339Nano))
		requireOrConfirm(!hasEarlier || shard.NotAfterLimit.Equal(earlier.NotAfterLimit), name, prefix+"not_after_limit", rangeFormat, earlier.NotAfterLimit.Format(time.RFC3339Nano))

		// A restored shard's freeze_at may have passed since it was set, and a new shard
		// whose NotAfter range has ended has no unexpired certificate to accept.
		now := time.Now()
		isNewFreeze := hasEarlier && !shard.FreezeAt.Equal(earlier.FreezeAt) || len(keyFiles) == 0 && shard.NotAfterLimit.After(now)
		requireOrConfirm(!isNewFreeze || shard.FreezeAt.IsZero() || shard.FreezeAt.After(now), name, prefix+"freeze_at",
			"%s is in the past, so shard %s would freeze at once, which cannot be undone; correct the time, or use `tilelog shard freeze`; to apply it regardless", shard.FreezeAt.Format(time.RFC3339), name)
	}
	return p
}

// readPreviousRun returns no shards before the first run. A directory that was restored
// from the key backup has no operator directory.
func readPreviousRun(directory bundle.Directory) (previous config.Operator, isRestored bool, err error) {
	_, err = config.DecodeFile(filepath.Join(directory.OperatorDirectory(), config.OperatorFile), &previous)
	if errors.Is(err, fs.ErrNotExist) {
		isRestored = directory.HasClusterAuthority()
		_, err = config.DecodeFile(directory.ShardSettingsFile(), &previous)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return previous, isRestored, err
}

func findShard(shards []config.Shard, name ct.ShardName) (_ config.Shard, isFound bool) {
	for _, shard := range shards {
		if shard.Name == name {
			return shard, true
		}
	}
	return config.Shard{}, false
}
