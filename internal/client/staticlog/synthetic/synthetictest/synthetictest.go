// Package synthetictest generates synthetic logs for tests.
package synthetictest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// NewGenerator returns a function that generates one log at any size, and the
// file with that log's key.
func NewGenerator(t testing.TB) (generateLog func(ct.TreeSize) *synthetic.Log, keyFile string) {
	caDirectory, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, testca.Create(caDirectory))
	authority, err := testca.Open(caDirectory)
	require.NoError(t, err)
	key, err := pki.CreateKeyFile(keyFile)
	require.NoError(t, err)
	signer, err := ct.NewSigner("shard", "log.example/shard", key)
	require.NoError(t, err)
	return func(size ct.TreeSize) *synthetic.Log {
		log, err := synthetic.New(t.Context(), synthetic.Options{
			Signer: signer, Size: size, CertificateInterval: 100, CA: authority, NotAfter: time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC),
		})
		require.NoError(t, err)
		return log
	}, keyFile
}
