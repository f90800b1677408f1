package fsck

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCheckLogComparesPrecertificateEncodings(t *testing.T) {
	log, objects := tilestest.NewLog(t), map[string][]byte{}
	reencoded, rewritten := synthetictest.IssueForeignPrecertificates(t)
	for _, intact := range []synthetictest.Precertificate{reencoded, rewritten} {
		damaged := intact.Entry
		damaged.Precertificate = bytes.Replace(damaged.Precertificate, []byte("leaf"), []byte("loaf"), 1)
		log.AppendLeaves([]ct.Leaf{testutil.Must(intact.Encode()), testutil.Must(damaged.Encode())}, nil)
		objects[intact.Issuer.Fingerprint.Path()] = intact.Issuer.DER
	}
	objects[ct.CheckpointPath] = log.LatestCheckpoint(tilestest.Shard).Note
	source := func(_ context.Context, path string) ([]byte, error) {
		if tile, err := ct.ParseTilePath(path); err == nil {
			return log.BuildTile(tile), nil
		}
		return objects[path], nil
	}
	var problems []string
	_, err := CheckLog(t.Context(), source, Options{
		Log: log.Signer.Log, WorkerCount: 1, StartPhase: func(string, ct.TreeSize) func(ct.TreeSize) { return func(ct.TreeSize) {} },
		ReportProblem: func(problem error) { problems = append(problems, problem.Error()) },
	})
	require.NoError(t, err)
	require.Equal(t, []string{
		"tile/data/000.p/4: entry 1: pre_certificate does not match the logged TBSCertificate",
		"tile/data/000.p/4: entry 3: pre_certificate does not match the logged TBSCertificate",
	}, problems)
}
