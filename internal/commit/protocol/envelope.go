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
	// mirrorEnvelopeVersion makes a release that would sign without the ring refuse the head.
	mirrorEnvelopeVersion = 2
	macLength             = sha256.Size
)

func encodeEnvelope(signer *ct.Signer, domain string, message proto.Message) []byte {
	return encodeVersionedEnvelope(signer, domain, envelopeVersion, message)
}

func encodeVersionedEnvelope(signer *ct.Signer, domain string, version byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{version}, message)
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
	if encoded[0] < envelopeVersion || encoded[0] > mirrorEnvelopeVersion {
		return fmt.Errorf("format version %d, but this release reads versions %d to %d", encoded[0], envelopeVersion, mirrorEnvelopeVersion)
	}
	return proto.Unmarshal(encoded[1:len(encoded)-macLength], message)
}

func verifyEnvelope(signer *ct.Signer, domain string, encoded []byte) bool {
	macStart := len(encoded) - macLength
	return macStart > 0 && hmac.Equal(encoded[macStart:], signer.ComputeMAC(domain, encoded[:macStart]))
}
