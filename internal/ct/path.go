package ct

import "fmt"

// The paths below a monitoring prefix, apart from those of tiles.
const (
	CheckpointPath   = "checkpoint"
	IssuerPathPrefix = "issuer/"
)

// Path returns the path of the issuer with this fingerprint.
func (f Fingerprint) Path() string { return fmt.Sprintf("%s%x", IssuerPathPrefix, f) }
