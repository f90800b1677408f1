package history

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestFrozenShardMustAnswerLoggedCertificate(t *testing.T) {
	const logged = "logged"
	for name, test := range map[string]struct {
		certificate string
		class       Class
		isViolation bool
	}{
		"duplicate of a logged certificate":  {logged, ClassDuplicate, true},
		"retry of a logged certificate":      {logged, ClassPrecertificate, true},
		"duplicate of a refused certificate": {"refused", ClassDuplicate, false},
		"damaged copy of a logged one":       {logged, ClassInvalid, false},
	} {
		result := &Result{Violations: map[Rule]*Violation{}}
		key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		tree := testutil.Must(newTreeChecker(Log{PublicKey: testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))}, nil, t.TempDir(), result))
		s := scanner{tree: tree, result: result, endpoints: []Endpoint{{}}}
		require.NoError(t, s.scanEvent(&Event{
			Kind: KindSubmission, Last: true, Class: test.class, Key: Digest([]byte(test.certificate)), Status: http.StatusForbidden, Detail: "shard_frozen: read-only",
		}))
		require.NoError(t, tree.checkEntry(t.Context(), 0, &tileEntry{key: [32]byte(Digest([]byte(logged))), extensions: []byte{0, 0, 5, 0, 0, 0, 0, 0}}))
		require.NoError(t, tree.checkUniqueKeys(t.Context()))
		require.Equal(t, test.isViolation, result.Violations[RuleFreeze] != nil, name)
	}
}
