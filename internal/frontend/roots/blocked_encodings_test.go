package roots

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type publicKeyInfo struct {
	Algorithm pkix.AlgorithmIdentifier
	Key       asn1.BitString
}

func reencodeKey(original *chaintest.Certificate, modify func(*publicKeyInfo)) *chaintest.Certificate {
	var info publicKeyInfo
	testutil.Must(asn1.Unmarshal(slices.Clone(original.PublicKeyInfo.FullBytes), &info))
	modify(&info)
	info.Key.BitLength = 8 * len(info.Key.Bytes)
	return chaintest.Issue(rootA, "leaf", func(c *chaintest.Certificate) { c.PublicKeyInfo.FullBytes = testutil.Must(asn1.Marshal(info)) })
}

func isBlockedBy(t *testing.T, blocklist string, c *chaintest.Certificate) bool {
	set := testutil.Must(Load(Files{Roots: createFiles(t, chaintest.EncodePEM(rootA, rootB)), BlockedKeys: createFiles(t, blocklist)}))
	return set.IsBlocked(testutil.Must(certificate.Parse(c.DER)))
}

func TestKeyIsBlockedInEveryEncoding(t *testing.T) {
	// A hash identifies the key only if it is that of a standard encoding.
	type encodings struct{ standard, other []*chaintest.Certificate }
	rsaKey := testutil.Must(rsa.GenerateKey(rand.Reader, 1024))
	rsaLeaf := chaintest.Issue(rootA, "leaf", chaintest.WithKey(rsaKey))
	keys := map[string]encodings{"RSA": {
		[]*chaintest.Certificate{
			rsaLeaf,
			reencodeKey(rsaLeaf, func(info *publicKeyInfo) { info.Algorithm.Parameters = asn1.RawValue{} }),
			reencodeKey(rsaLeaf, func(info *publicKeyInfo) {
				info.Algorithm = pkix.AlgorithmIdentifier{Algorithm: []int{1, 2, 840, 113549, 1, 1, 10}}
			}),
		},
		[]*chaintest.Certificate{reencodeKey(rsaLeaf, func(info *publicKeyInfo) {
			info.Key.Bytes = testutil.Must(asn1.Marshal([]any{asn1.RawValue{Tag: asn1.TagInteger, Bytes: rsaKey.N.Bytes()}, rsaKey.E}))
		})},
	}}
	for _, curve := range []elliptic.Curve{elliptic.P224(), elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		leaf := chaintest.Issue(rootA, "leaf", chaintest.WithKey(testutil.Must(ecdsa.GenerateKey(curve, rand.Reader))))
		parity := leaf.PublicKeyInfo.FullBytes[len(leaf.PublicKeyInfo.FullBytes)-1] & 1
		keys[curve.Params().Name] = encodings{
			[]*chaintest.Certificate{leaf, reencodeKey(leaf, func(info *publicKeyInfo) {
				info.Key.Bytes = append([]byte{2 | parity}, info.Key.Bytes[1:1+len(info.Key.Bytes)/2]...)
			})},
			[]*chaintest.Certificate{
				reencodeKey(leaf, func(info *publicKeyInfo) { info.Key.Bytes[0] = 6 | parity }),
				reencodeKey(leaf, func(info *publicKeyInfo) { info.Algorithm.Parameters = asn1.NullRawValue }),
			},
		}
	}
	for name, key := range keys {
		all := slices.Concat(key.standard, key.other)
		var blocklists []string
		for _, listed := range all {
			blocklists = append(blocklists, chaintest.EncodePEM(listed))
		}
		for _, listed := range key.standard {
			blocklists = append(blocklists, fmt.Sprintf("%x", sha256.Sum256(listed.PublicKeyInfo.FullBytes)))
		}
		for blocklistIndex, blocklist := range blocklists {
			assert.False(t, isBlockedBy(t, blocklist, rootC))
			for index, submitted := range all {
				assert.True(t, isBlockedBy(t, blocklist, submitted), "%s, blocklist %d, encoding %d", name, blocklistIndex, index)
			}
		}
	}
}

func TestFingerprintBlocksItsCertificate(t *testing.T) {
	intermediate := chaintest.IssueCA(rootA, "intermediate")
	assert.True(t, isBlockedBy(t, fmt.Sprintf("%x", sha256.Sum256(intermediate.DER)), intermediate))

	rootFingerprint := fmt.Sprintf("%x", sha256.Sum256(rootB.DER))
	assert.True(t, isBlockedBy(t, rootFingerprint, chaintest.IssueCA(rootA, "B", chaintest.WithKey(rootB.Key))), "cross-certificate of a blocked root")
	set := testutil.Must(Load(Files{Roots: createFiles(t, chaintest.EncodePEM(rootA, rootB)), BlockedKeys: createFiles(t, rootFingerprint)}))
	assert.True(t, hasExactly(set, rootA))
}
