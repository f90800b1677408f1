package setup

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/config"
)

// checkShardPaths refuses a new public URL that hides /NAME/ of another shard under its host name.
// It accepts an existing pair, because neither an origin nor a name can change.
func checkShardPaths(p *config.Problems, metadata config.Metadata, shards []config.Shard, previous config.Operator, confirmedShards []string) {
	hidesPath := func(metadata config.Metadata, shard, other config.Shard) bool {
		return shard.Name != other.Name &&
			slices.ContainsFunc(metadata.ListPrefixes(shard), func(prefix config.Prefix) bool { return prefix.Path == "/"+string(other.Name)+"/" })
	}
	previousShards := slices.Concat(previous.Shards, previous.RetiredShards)
	for index, shard := range shards {
		earlier, hasEarlier := findShard(previousShards, shard.Name)
		for _, other := range shards {
			_, hasEarlierOther := findShard(previousShards, other.Name)
			isAccepted := hasEarlier && hasEarlierOther && hidesPath(previous.Metadata, earlier, other) || slices.Contains(confirmedShards, string(shard.Name))
			p.Require(isAccepted || !hidesPath(metadata, shard, other), fmt.Sprintf("shards[%d].name", index),
				"a public URL of shard %s has the path /%s/ of another shard; change the URL or the name; to keep both, run `tilelog init` with `--confirm %[1]s`", shard.Name, other.Name)
		}
	}
}
