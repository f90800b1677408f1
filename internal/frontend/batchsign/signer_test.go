package batchsign

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var testVerifier sigverify.Verifier

func newTestSigner(secret []byte) *Signer {
	return testutil.Must(NewSigner(testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)), &testVerifier))
}

func drawDigests(random *rand.ChaCha8, count int) []Digest {
	digests := make([]Digest, count)
	for i := range digests {
		_, _ = random.Read(digests[i][:]) // It never fails.
	}
	return digests
}

func signWithStandardLibrary(signer *Signer, digests []Digest) (signatures [][]byte) {
	for _, digest := range digests {
		signatures = append(signatures, testutil.Must(signer.key.Sign(nil, digest[:], crypto.SHA256)))
	}
	return signatures
}

func addToOrder(delta int64) []byte {
	return new(big.Int).Add(elliptic.P256().Params().N, big.NewInt(delta)).Bytes()
}

// The batch is tested directly, so that the standard library's path cannot hide a failure.
func TestBatchEqualsTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	edgeDigests := []Digest{{}, {31: 1}, Digest(addToOrder(-1)), Digest(addToOrder(0)), Digest(addToOrder(1)), Digest(bytes.Repeat([]byte{0xff}, 32))}
	secrets := [][]byte{big.NewInt(1).FillBytes(make([]byte, 32)), addToOrder(-1)}
	for _, secret := range drawDigests(random, 68) {
		secrets = append(secrets, secret[:])
	}
	shortCount := 0
	for length, secret := range secrets {
		signer := newTestSigner(secret)
		// The edge digests are repeated, which repeats their nonces within the batch.
		digests := append(append(drawDigests(random, length), edgeDigests...), edgeDigests...)
		for _, batch := range [][]Digest{digests, digests[:1]} {
			actual, err := signer.signVerifiedBatch(batch)
			require.NoError(t, err)
			require.Equal(t, signWithStandardLibrary(signer, batch), actual)
			for _, signature := range actual {
				if len(signature) < maxSignatureBytes-2 {
					shortCount++
				}
			}
		}
	}
	require.Positive(t, shortCount, "no signature had an integer with a leading zero byte")
}

func FuzzBatchEqualsTheStandardLibrary(f *testing.F) {
	f.Add(addToOrder(-1), addToOrder(1), []byte{})
	f.Fuzz(func(t *testing.T, secret, first, second []byte) {
		if _, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret); err != nil {
			return
		}
		signer, digests := newTestSigner(secret), make([]Digest, 2)
		copy(digests[0][:], first)
		copy(digests[1][:], second)
		actual, err := computeSignatures(&signer.secret, digests)
		require.NoError(t, err)
		require.Equal(t, signWithStandardLibrary(signer, digests), actual)
	})
}

func TestNonceOutOfRangeIsDrawnAgain(t *testing.T) {
	// The key is that of RFC 6979, section A.2.5. The first candidate for this message exceeds the order.
	signer := newTestSigner(testutil.Must(hex.DecodeString("c9afa9d845ba75166b5c215767b1d6934e50c3db36e89b127b8a622b120f6721")))
	digests := append(drawDigests(rand.NewChaCha8([32]byte{2}), minBatchLength), sha256.Sum256([]byte("wv[vnX")))
	_, err := computeSignatures(&signer.secret, digests)
	require.ErrorIs(t, err, errNonceOutOfRange)
	require.Equal(t, signWithStandardLibrary(signer, digests), testutil.Must(signer.SignDigests(digests)))
}

func TestFaultySignatureIsNeverReturned(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	signer, digests := newTestSigner(drawDigests(random, 1)[0][:]), drawDigests(random, 17)
	for faultyIndex := range digests {
		signer.computeSignatures = func(secret *scalarBytes, digests []Digest) ([][]byte, error) {
			signatures, err := computeSignatures(secret, digests)
			signatures[faultyIndex][10+3*faultyIndex] ^= 1
			return signatures, err
		}
		_, err := signer.signVerifiedBatch(digests)
		require.ErrorContains(t, err, fmt.Sprintf("signature %d of 17", faultyIndex))
		require.Equal(t, signWithStandardLibrary(signer, digests), testutil.Must(signer.SignDigests(digests)))
	}
}

// BenchmarkSignDigests reports the time per signature. A length of 1 uses crypto/ecdsa.
func BenchmarkSignDigests(b *testing.B) {
	random := rand.NewChaCha8([32]byte{4})
	signer := newTestSigner(drawDigests(random, 1)[0][:])
	for _, length := range []int{1, minBatchLength, 16, 64} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			b.ReportAllocs()
			for count := 0; count < b.N; count += length {
				testutil.Must(signer.SignDigests(drawDigests(random, length)))
			}
		})
	}
}
