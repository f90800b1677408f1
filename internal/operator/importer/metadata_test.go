package importer

import (
	"context"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
)

func TestDescribedSettingsKeepFriendlyName(t *testing.T) {
	const field = `"friendly_name": "Example \"Oak\": 2027h1"`
	lines, err := ReadSourceSettings(t.Context(), func(context.Context, string) ([]byte, error) { return []byte("{" + field + "}"), nil })
	require.NoError(t, err)
	var shard config.Shard
	require.NoError(t, yaml.Unmarshal([]byte(strings.Join(lines, "\n")), &shard))
	content, err := metadata.Builder{Shards: []config.Shard{shard}}.BuildRetiredLog(config.RetiredShard{Shard: shard})
	require.NoError(t, err)
	require.Contains(t, string(content), field)
}
