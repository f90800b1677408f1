package marker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// counterName is a file that directories of format 2 have, both beside the marker and in the content directory.
const counterName = FileName + ".counter"

// isCounterBehind reports whether only the content directory of format 2 was restored. Its counter was written first.
func isCounterBehind(directory, contentDirectory string) (bool, error) {
	inner, innerErr := readCounter(contentDirectory)
	outer, outerErr := readCounter(directory)
	return inner < outer, errors.Join(innerErr, outerErr)
}

// readCounter returns 0 for a missing or damaged file.
func readCounter(directory string) (uint64, error) {
	content, err := os.ReadFile(filepath.Join(directory, counterName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var value, repeated uint64
	if _, parseErr := fmt.Sscanf(string(content), "%020d %020d\n", &value, &repeated); parseErr != nil || value != repeated {
		return 0, err
	}
	return value, err
}

// removeCounter removes only the outer counter, without which the inner one has no effect.
func removeCounter(directory string) error {
	if err := os.Remove(filepath.Join(directory, counterName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
