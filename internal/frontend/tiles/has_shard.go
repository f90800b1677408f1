package tiles

import "navarretrust.example/tilelog/internal/format/ct"

// HasShard reports whether the other methods accept shard.
func (r *Reader) HasShard(shard ct.ShardName) bool { return r.shards.Find(shard) != nil }
