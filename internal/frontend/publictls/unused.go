package publictls

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"
)

const unusedSuffix = ".unused"

// MarkACMEFileUnused renames ACMEOptions.File on a node that starts without ACME. NewACME serves that
// file even if it has expired, which is right only while the node has had no other certificate since.
func MarkACMEFileUnused(path string) {
	if err := os.Rename(path, path+unusedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot rename the unused ACME certificate", "error", err)
	}
}

// restoreUnusedFile undoes MarkACMEFileUnused if that saves an order, because CAs limit orders.
func (s *acmeSource) restoreUnusedFile() {
	if _, err := os.Stat(s.options.File); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	content, _ := os.ReadFile(s.options.File + unusedSuffix) // An order replaces a missing or damaged file.
	certificate := s.decodeKeyPair(content)
	if certificate == nil || s.isFromOtherSettings(content) || time.Now().After(computeRenewalTime(certificate.Leaf, 0)) {
		return
	}
	if err := os.Rename(s.options.File+unusedSuffix, s.options.File); err != nil {
		slog.Warn("cannot restore the unused ACME certificate", "error", err)
	}
}
