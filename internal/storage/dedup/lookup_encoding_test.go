package dedup

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var testAnswer = answer{
	matches:    []keystore.Match{{}, {Found: true, Index: 1<<39 + 1, Timestamp: 1<<63 + 2}},
	watermarks: keystore.Watermarks{3: 7}, knownSize: 9, formerHolders: map[string]uint32{"n1": 8},
}

func TestAnswerHasTheDocumentedEncoding(t *testing.T) {
	response := encodeAnswer(testAnswer)
	require.Equal(t, testutil.Must(binary.Append(nil, binary.BigEndian, testAnswer.matches)), response.GetMatches())
	encoded := testutil.Must(proto.Marshal(response))
	require.Equal(t, testAnswer, testutil.Must(parseAnswer(encoded, 2)))
	_, err := parseAnswer(encoded, 3)
	require.ErrorContains(t, err, "34 bytes of matches for 3 keys")
}

func FuzzParseAnswer(f *testing.F) {
	f.Add(testutil.Must(proto.Marshal(encodeAnswer(testAnswer))), uint8(2))
	f.Fuzz(func(t *testing.T, encoded []byte, keyCount uint8) {
		if parsed, err := parseAnswer(encoded, int(keyCount)); err == nil {
			require.Len(t, parsed.matches, int(keyCount))
		}
	})
}
