package ring

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var formatSigner = testutil.Must(ct.NewSigner("shard", "log.example/shard", testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{7}, 32)))))

func newExampleObject() (*header, []Run, []byte) {
	h := &header{
		reference: reference{number: 300}, ringID: 1, location: 2, parentHash: ct.Hash{3}, anchor: reference{298, ct.Hash{4}}, serviceTime: time.UnixMilli(5000),
		epoch: protocol.Epoch{Counter: 6, Nonce: 7, Owner: "a"}, frontier: []byte("frontier"), headNumber: 299, restriction: protocol.Restriction{ForkReason: "fork"},
		behindReason: "behind", isOverridable: true, coverage: coverage{coveredSize: 11, firstEntry: 10}.extendTo(12, 290).extendTo(15, 300),
	}
	run := Run{Start: 12, End: 15, Blocks: []byte("blocks"), Issuers: [][]byte{[]byte("issuer")}}
	parts := appendRun([][]byte{h.encode(formatSigner, 8)}, run.Start, run.End, run.Issuers, run.Blocks[:2], run.Blocks[2:])
	return h, []Run{run}, slices.Concat(Content{formatSigner, parts}.Encode()...)
}

func TestStoredFormat(t *testing.T) {
	expectedHeader, expectedRuns, content := newExampleObject()
	digest := sha256.Sum256(content)
	require.Equal(t, "ffbd164a77c1d82c65baaa4263d4cef05e6fb64e82dd440b672a1e9d149fe514", hex.EncodeToString(digest[:]), "a changed format needs a new version")
	h, runs, err := parseObject(formatSigner, content)
	require.NoError(t, err)
	require.Equal(t, expectedHeader, h)
	require.Equal(t, expectedRuns, runs)

	for i := range content {
		_, _, err = parseObject(formatSigner, content[:i])
		require.Error(t, err, "truncated to %d bytes", i)
		content[i] ^= 1
		_, _, err = parseObject(formatSigner, content)
		require.Error(t, err, "byte %d changed", i)
		require.NotErrorIs(t, err, errNewerFormat)
		content[i] ^= 1
	}
	_, err = parseHeader(formatSigner, authenticateHeader(formatVersion+1, nil))
	require.ErrorIs(t, err, errNewerFormat)
}

func authenticateHeader(version byte, message []byte) []byte {
	encoded := append(binary.BigEndian.AppendUint32([]byte{version}, uint32(len(message))), message...)
	return append(encoded, formatSigner.ComputeMAC(headerDomain, encoded)...)
}

// The input is parsed as it is, and also with valid MACs, which a fuzzer could not find.
func FuzzParseObject(f *testing.F) {
	_, _, example := newExampleObject()
	headerLength := getHeaderLength(example)
	f.Add(example[prefixBytes:headerLength-macBytes], example[headerLength:len(example)-macBytes])
	f.Fuzz(func(t *testing.T, message, body []byte) {
		_, _, _ = parseObject(formatSigner, message)
		content := Content{formatSigner, [][]byte{authenticateHeader(formatVersion, message), body}}
		_, runs, err := parseObject(formatSigner, slices.Concat(content.Encode()...))
		if err != nil {
			return
		}
		var parts [][]byte
		for _, run := range runs {
			parts = appendRun(parts, run.Start, run.End, run.Issuers, run.Blocks)
		}
		require.True(t, bytes.Equal(body, slices.Concat(parts...)))
	})
}
