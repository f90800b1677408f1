package disk

import (
	"io/fs"
	"path/filepath"
)

// MeasureSize sums the lengths of the files under directory, except those that are deleted meanwhile.
func MeasureSize(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
