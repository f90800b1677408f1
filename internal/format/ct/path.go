package ct

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// The paths below a monitoring prefix, apart from those of tiles.
const (
	CheckpointPath   = "checkpoint"
	IssuerPathPrefix = "issuer/"
)

// Path returns the path of the issuer with this fingerprint.
func (f Fingerprint) Path() string { return fmt.Sprintf("%s%x", IssuerPathPrefix, f) }

// ParseIssuerPath is the inverse of Fingerprint.Path.
func ParseIssuerPath(path string) (Fingerprint, error) {
	text, hasPrefix := strings.CutPrefix(path, IssuerPathPrefix)
	decoded, err := hex.DecodeString(text)
	if !hasPrefix || err != nil || len(decoded) != len(Fingerprint{}) || text != strings.ToLower(text) {
		return Fingerprint{}, fmt.Errorf("fingerprint %.200q is not 64 lowercase hexadecimal digits", text)
	}
	return Fingerprint(decoded), nil
}
