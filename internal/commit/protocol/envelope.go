package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/format/ct"
)

// An envelope is a version byte, a protobuf message, and a MAC over both.
const (
	envelopeVersion = 1
	macLength       = sha256.Size
)

func encodeEnvelope(signer *ct.Signer, domain string, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{envelopeVersion}, message)
	if err != nil {
		// Only invalid UTF-8 fails, and node names are validated ASCII.
		panic(fmt.Sprintf("encode %s %v: %v", domain, message, err))
	}
	return append(encoded, signer.ComputeMAC(domain, encoded)...)
}

func parseEnvelope(encoded []byte, message proto.Message) error {
	if len(encoded) <= macLength {
		return fmt.Errorf("truncated to %d bytes", len(encoded))
	}
	if encoded[0] != envelopeVersion {
		return fmt.Errorf("format version %d, but this release reads version %d", encoded[0], envelopeVersion)
	}
	return proto.Unmarshal(encoded[1:len(encoded)-macLength], message)
}

func verifyEnvelope(signer *ct.Signer, domain string, encoded []byte) bool {
	macStart := len(encoded) - macLength
	return macStart > 0 && hmac.Equal(encoded[macStart:], signer.ComputeMAC(domain, encoded[:macStart]))
}
