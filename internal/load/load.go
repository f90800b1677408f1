// Package load generates and measures traffic for any static-ct-api log. It
// shares no tree or protocol code with the server.
package load

import (
	"context"
	"errors"
)

// Run sends traffic until options.Duration has passed or ctx ends, waits for
// pending submissions, completes the record and returns the report. The end of
// ctx is a clean stop, not an error.
func Run(ctx context.Context, options Options) (*Report, error) {
	return nil, errors.ErrUnsupported
}

// WriteCorpus writes leafCount new leaves to options.CorpusFile.
func WriteCorpus(ctx context.Context, options Options, leafCount int) error {
	return errors.ErrUnsupported
}

// String formats the report for a terminal.
func (report *Report) String() string { return "" }
