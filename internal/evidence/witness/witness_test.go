package witness

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// FuzzParseResponse checks that an accepted line always cosigns the submitted checkpoint.
func FuzzParseResponse(f *testing.F) {
	privateKey, verifierKey, err := note.GenerateKey(rand.Reader, "witness.example")
	require.NoError(f, err)
	signer, err := cosignature.NewSignerForCosignatureV1(privateKey)
	require.NoError(f, err)
	client, err := NewClient(config.Witness{VerifierKey: verifierKey})
	require.NoError(f, err)
	signText := func(text []byte) []byte {
		signed, err := note.Sign(&note.Note{Text: string(text)}, signer)
		require.NoError(f, err)
		return signed[len(text)+1:]
	}
	checkpoint, err := tilestest.NewLog(f).Signer.SignCheckpoint(ct.TreeHead{Size: 3})
	require.NoError(f, err)
	text := checkpoint.Note[:bytes.Index(checkpoint.Note, []byte("\n\n"))+1]
	valid := signText(text)
	line, err := client.parseResponse(http.StatusOK, slices.Concat([]byte("— other AAAAAAAA\n"), valid), checkpoint.Note)
	require.NoError(f, err)
	require.Equal(f, valid, line)

	f.Add(valid)
	f.Add(signText(bytes.Replace(text, []byte("\n3\n"), []byte("\n4\n"), 1)))
	f.Add(slices.Concat([]byte("\n"), signText(checkpoint.Note)))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, content []byte) {
		if line, err := client.parseResponse(http.StatusOK, content, checkpoint.Note); err == nil {
			_, err := note.Open(slices.Concat(checkpoint.Note, line), note.VerifierList(signer.Verifier()))
			require.NoError(t, err)
		}
	})
}

func TestCollectorPrefersMoreCosignaturesForALimitedTime(t *testing.T) {
	var collector Collector
	require.Nil(t, collector.BuildNote())
	for _, step := range []struct {
		timestamp                   ct.Timestamp
		text, witnessName, expected string
	}{
		{1000, "1", "b", "1b"},
		{1000, "1", "a", "1ab"},
		{2000, "2", "b", "1ab"},
		{1000 + maxAge, "3", "b", "1ab"},
		{1001 + maxAge, "4", "b", "4b"},
	} {
		checkpoint := ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: step.timestamp}, Note: []byte(step.text)}
		collector.addCosignature(checkpoint, step.witnessName, []byte(step.witnessName))
		require.Equal(t, step.expected, string(collector.BuildNote()))
	}
}

func TestLogSignatureHasTheCheckpointsTimestamp(t *testing.T) {
	signer := tilestest.NewLog(t).Signer
	first, firstErr := NewLogSigner(signer)
	second, secondErr := NewLogSigner(signer)
	plain, err := signer.SignCheckpoint(ct.TreeHead{Size: 3, Timestamp: 7999})
	require.NoError(t, errors.Join(firstErr, secondErr, err))
	signed, err := first.AddSignature(plain)
	require.NoError(t, err)
	verifier, err := cosignature.NewVerifierForCosignatureV1(second.VerifierKey)
	require.NoError(t, err)
	require.Contains(t, second.VerifierKey, fmt.Sprintf("+%08x+", verifier.KeyHash()))
	opened, err := note.Open(signed.Note, note.VerifierList(verifier))
	require.NoError(t, err)
	signatureTime, err := cosignature.CoSigV1Timestamp(opened.Sigs[0])
	require.NoError(t, err)
	require.EqualValues(t, 7, signatureTime.Unix())
	require.Equal(t, plain, signer.RemoveOtherSignatures(signed))
}
