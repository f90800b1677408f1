package history

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// RecordFiles are the records to check. Real-time order is used only within each.
	RecordFiles []string
	// Logs, if set, replaces the recorded endpoints of logs with the same public key.
	Logs []Log
	// MaxWriteGap is the longest permitted write gap. Zero means no limit.
	MaxWriteGap time.Duration
	// TLS configures https endpoints; nil uses the system's roots.
	TLS *tls.Config
}

// Verify checks the records against the final tree, which it downloads from the
// running log. An error means that the check could not be completed or would
// have been vacuous; Result.Err reports violations.
func Verify(ctx context.Context, options VerifyOptions) (*Result, error) {
	return nil, errors.ErrUnsupported
}
