package ct

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNonCanonicalBase64IsRejected(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	signer, err := NewSigner("shard", "ct.test/shard", key)
	require.NoError(t, err)
	var padded Checkpoint
	for !bytes.HasSuffix(padded.Note, []byte("=\n")) {
		padded, err = signer.SignCheckpoint(TreeHead{Timestamp: padded.Timestamp + 1})
		require.NoError(t, err)
	}
	changed := slices.Clone(padded.Note)
	changed[len(bytes.TrimRight(changed, "=\n"))-1]++ // This sets a padding bit.
	_, changedLine, _ := bytes.Cut(changed, []byte("\n\n"))
	for _, signedNote := range [][]byte{changed, slices.Concat(padded.Note, changedLine), slices.Concat(padded.Note, []byte("— other AAAAAAB=\n"))} {
		_, err = signer.VerifyCheckpoint(signedNote)
		require.ErrorContains(t, err, "not canonical")
	}
	_, err = signer.VerifyCheckpoint(slices.Concat(padded.Note, []byte("— other AAAAAAA=\n")))
	require.NoError(t, err)
}
