package dev

import (
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

const maxShardCount = 64

func formatHalfYear(instant time.Time) string {
	return fmt.Sprintf("%dh%d", instant.UTC().Year(), (instant.UTC().Month()+5)/6)
}

// HalfYearShards returns shardCount consecutive shards from first, a name such
// as "2027h1". An empty name means the current half-year.
func HalfYearShards(first string, shardCount int) ([]config.Shard, error) {
	if first == "" {
		first = formatHalfYear(time.Now())
	}
	start, isHalfYear := config.ParseHalfYear(first)
	if !isHalfYear {
		return nil, fmt.Errorf("first shard %q is not a half-year such as 2027h1 or 2027h2", first)
	}
	if shardCount < 1 || shardCount > maxShardCount {
		return nil, fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, maxShardCount)
	}
	var shards []config.Shard
	for range shardCount {
		name, limit := formatHalfYear(start), start.AddDate(0, 6, 0)
		shards = append(shards, config.Shard{Name: ct.ShardName(name), Origin: "tilelog.test/" + name, NotAfterStart: start, NotAfterLimit: limit})
		start = limit
	}
	return shards, nil
}
