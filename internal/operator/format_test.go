package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

func TestStatusShowsVersionAndUnknownSegmentCount(t *testing.T) {
	text := Status{
		Nodes:  []NodeStatus{{NodeDescription: operatorpb.NodeDescription{Version: "v1.2.3"}}},
		Shards: []ShardStatus{{Name: "empty", State: ShardActive, hasSegmentCounts: true}, {Name: "unknown", State: ShardActive}},
	}.String()
	require.Regexp(t, `VERSION\n.* v1\.2\.3\n`, text)
	require.Regexp(t, `empty +active +- +0 `, text)
	require.Regexp(t, `unknown +active +- +- `, text)
}
