package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func FuzzFrame(f *testing.F) {
	f.Add(make([]byte, 2*minCompressedBytes))
	f.Add(appendFrame(nil, 1, compressedFrame, []byte("\xff\xff\xff\xff\x07")))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, _ := newFrameReader(bytes.NewReader(content)).readFrame()
		require.LessOrEqual(t, len(parsed.payload), MaxMessageBytes)

		encoded, err := appendMessage(nil, 7, wrapperspb.Bytes(content), true)
		require.NoError(t, err)
		parsed, err = newFrameReader(bytes.NewReader(encoded)).readFrame()
		require.NoError(t, err)
		var decoded wrapperspb.BytesValue
		require.NoError(t, proto.Unmarshal(parsed.payload, &decoded))
		require.True(t, parsed.id == 7 && bytes.Equal(content, decoded.Value))
	})
}
