package fence

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Detector reports whether a Fence has been applied to log. It changes nothing.
type Detector func(ctx context.Context, log *ct.Log) (bool, error)

// NewSunlightDetector is the Detector for NewSunlightFence.
func NewSunlightDetector(databaseFile string) Detector {
	return func(ctx context.Context, log *ct.Log) (bool, error) {
		body, err := querySunlightRow(ctx, databaseFile, log, "")
		if err != nil {
			return false, fmt.Errorf("lock database %s: %w", databaseFile, err)
		}
		return bytes.HasPrefix(body, []byte(Marker)), nil
	}
}

// NewTesseraCTDetector is the Detector for NewTesseraCTFence.
func NewTesseraCTDetector(storageDirectory string) Detector {
	return func(context.Context, *ct.Log) (bool, error) {
		content, err := os.ReadFile(filepath.Join(storageDirectory, ".state", "treeState"))
		return bytes.HasPrefix(content, []byte(Marker)), err
	}
}
