package chain

import (
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// Reason is the stable code of a rejection, suitable as a metric label.
type Reason string

// The rejection reasons.
const (
	ReasonEmptyChain           Reason = "empty_chain"
	ReasonChainTooLong         Reason = "chain_too_long"
	ReasonMalformed            Reason = "malformed_certificate"
	ReasonUnsupportedAlgorithm Reason = "unsupported_algorithm"
	ReasonInvalidPoison        Reason = "invalid_poison"
	ReasonWrongEndpoint        Reason = "wrong_endpoint"
	ReasonNotAfterOutOfRange   Reason = "not_after_out_of_range"
	ReasonExpired              Reason = "expired"
	ReasonMissingServerAuth    Reason = "missing_server_auth"
	ReasonBlockedKey           Reason = "blocked_key"
	ReasonRepeatedCertificate  Reason = "repeated_certificate"
	ReasonIssuerMismatch       Reason = "issuer_mismatch"
	ReasonIssuerNotCA          Reason = "issuer_not_ca"
	ReasonPrecertificateSigner Reason = "precertificate_signing_certificate"
	ReasonUnknownRoot          Reason = "unknown_root"
	ReasonInvalidSignature     Reason = "invalid_signature"
)

// Error is a permanent rejection. It is the type of every error of this package.
type Error struct {
	Reason Reason
	// Message is one line of bounded length in which submitted text is quoted.
	Message string
}

func (e *Error) Error() string { return e.Message }

// newError rejects the certificate at index in the submitted chain.
func newError(reason Reason, index int, format string, arguments ...any) error {
	return &Error{Reason: reason, Message: fmt.Sprintf("chain[%d]: ", index) + fmt.Sprintf(format, arguments...)}
}

func wrapParseError(index int, err error) error {
	if errors.Is(err, certificate.ErrUnsupported) {
		return newError(ReasonUnsupportedAlgorithm, index, "%v", err)
	}
	return newError(ReasonMalformed, index, "malformed certificate: %v", err)
}

// newIssuerMismatch rejects the certificate at index, whose subject is not the issuer name of its predecessor.
func newIssuerMismatch(index int, subject, issuer []byte) error {
	subjectText, isSubjectDecoded := certificate.DecodeName(subject)
	if issuerText, ok := certificate.DecodeName(issuer); ok && isSubjectDecoded && subjectText == issuerText {
		return newError(ReasonIssuerMismatch, index, "subject %s and the issuer of chain[%d] differ only in their ASN.1 encoding, and must match byte for byte",
			certificate.FormatName(subject), index-1)
	}
	return newError(ReasonIssuerMismatch, index, "subject %s is not the issuer %s of chain[%d]; order the chain from leaf to root",
		certificate.FormatName(subject), certificate.FormatName(issuer), index-1)
}

func describeReencodedRoot(set *roots.Set, issuer []byte) string {
	if !set.HasReencodedSubject(issuer) {
		return ""
	}
	return " (an accepted root has this name in another ASN.1 encoding, and names must match byte for byte)"
}

func newInvalidSignature(index int) error {
	return newError(ReasonInvalidSignature, index, "signature does not verify with the key of chain[%d]", index+1)
}
