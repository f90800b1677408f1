package dedup

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// The layout of an element of LookupResponse.Matches.
const matchIndexOffset, matchTimestampOffset, matchLength = 1, 9, 17

func encodeLookup(logID ct.LogID, keys []ct.DedupKey) *deduppb.LookupRequest {
	encoded := append(make([]byte, 0, len(logID)+len(keys)*keyLength), logID[:]...)
	for i := range keys {
		encoded = append(encoded, keys[i][:]...)
	}
	return &deduppb.LookupRequest{LogId: encoded[:len(logID)], Keys: encoded[len(logID):]}
}

func encodeAnswer(result answer) *deduppb.LookupResponse {
	matches := make([]byte, len(result.matches)*matchLength)
	for i, match := range result.matches {
		if encoded := matches[i*matchLength:]; match.Found {
			encoded[0] = 1
			binary.BigEndian.PutUint64(encoded[matchIndexOffset:], uint64(match.Index))
			binary.BigEndian.PutUint64(encoded[matchTimestampOffset:], uint64(match.Timestamp))
		}
	}
	return &deduppb.LookupResponse{
		Matches: matches, Watermarks: encodeWatermarks(result.watermarks), KnownSize: uint64(result.knownSize), FormerHolders: result.formerHolders,
	}
}

// parseAnswer decodes a LookupResponse to keyCount keys.
func parseAnswer(encoded []byte, keyCount int) (answer, error) {
	var response deduppb.LookupResponse
	if err := proto.Unmarshal(encoded, &response); err != nil {
		return answer{}, err
	}
	if len(response.Matches) != keyCount*matchLength {
		return answer{}, fmt.Errorf("response has %d bytes of matches for %d keys", len(response.Matches), keyCount)
	}
	matches := make([]keystore.Match, keyCount)
	for i := range matches {
		match := response.Matches[i*matchLength:]
		matches[i] = keystore.Match{
			Found: match[0] != 0, Index: ct.LeafIndex(binary.BigEndian.Uint64(match[matchIndexOffset:])),
			Timestamp: ct.Timestamp(binary.BigEndian.Uint64(match[matchTimestampOffset:])),
		}
	}
	return answer{
		matches: matches, watermarks: parseWatermarks(response.Watermarks),
		knownSize: ct.TreeSize(response.KnownSize), formerHolders: response.FormerHolders,
	}, nil
}
