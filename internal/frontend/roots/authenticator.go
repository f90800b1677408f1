package roots

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"navarretrust.example/tilelog/internal/format/ct"
)

// authenticator keeps nodes without log keys from creating records. A record
// carries one MAC per shard and any one suffices, so that nodes agree while a
// shard is being added or retired.
type authenticator []*ct.Signer

func computeMAC(signer *ct.Signer, key string, value []byte) []byte {
	return signer.ComputeMAC("roots record v1", slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(key))), []byte(key), value))
}

// seal returns a length-prefixed list of MACs followed by value.
func (a authenticator) seal(key string, value []byte) []byte {
	sealed := binary.BigEndian.AppendUint16(nil, uint16(len(a)*sha256.Size))
	for _, signer := range a {
		sealed = append(sealed, computeMAC(signer, key, value)...)
	}
	return append(sealed, value...)
}

// openAll returns the authentic records among sealed.
func (a authenticator) openAll(sealed map[string][]byte) records {
	opened := records{}
	for key, encoded := range sealed {
		var macs cryptobyte.String
		if value := cryptobyte.String(encoded); value.ReadUint16LengthPrefixed(&macs) && a.isAuthentic(key, value, macs) {
			opened[key] = value
		}
	}
	return opened
}

func (a authenticator) isAuthentic(key string, value, macs []byte) bool {
	for _, signer := range a {
		expected := computeMAC(signer, key, value)
		for mac := range slices.Chunk(macs, sha256.Size) {
			if hmac.Equal(mac, expected) {
				return true
			}
		}
	}
	return false
}
