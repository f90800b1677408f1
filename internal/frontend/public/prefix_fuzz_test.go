package public

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func FuzzResolvePath(f *testing.F) {
	f.Add("a.example", "A.example.:443", "/ct/v1/add-chain")
	f.Add("a.example:8443/logs/x", "a.example:8443", "/logs/x/checkpoint")
	f.Add("[::1]/x//", "[::1]", "/x/tile/0/000")
	f.Add("a.example", "a.example", "/health")
	f.Fuzz(func(t *testing.T, origin, host, path string) {
		shard := config.Shard{Name: "shard", Origin: origin}
		advertised, err := url.Parse(shard.FormatSubmissionURL())
		if err != nil {
			t.Skip()
		}
		prefixes := NewPrefixes(&config.Node{Shards: []config.Shard{shard}})
		prefixPath := strings.TrimRight(advertised.Path, "/")
		require.Equal(t, "/shard/checkpoint", prefixes.ResolvePath(advertised.Host, prefixPath+"/checkpoint"))
		if resolved := prefixes.ResolvePath(host, path); resolved != path {
			require.Equal(t, path, prefixPath+strings.TrimPrefix(resolved, "/shard"))
		}
	})
}
