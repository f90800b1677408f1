package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// Wipe replaces directory with an empty one.
func Wipe(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Mkdir(directory, 0o700)
}

// TruncateFile shortens a random file under directory and describes the change.
func TruncateFile(directory string, random *rand.Rand) (string, error) {
	path, _, offset, err := choosePosition(directory, random)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("truncated %s to %d bytes", path, offset), os.Truncate(path, int64(offset))
}

// FlipBit inverts one bit of a random file under directory and describes the change.
func FlipBit(directory string, random *rand.Rand) (string, error) {
	path, content, offset, err := choosePosition(directory, random)
	if err != nil {
		return "", err
	}
	bit := random.IntN(8)
	content[offset] ^= 1 << bit
	return fmt.Sprintf("flipped bit %d at offset %d of %s", bit, offset, path), os.WriteFile(path, content, 0o600)
}

// choosePosition selects a file uniformly, and an offset before its trailing
// zeros, so that preallocated space does not absorb the fault.
func choosePosition(directory string, random *rand.Rand) (path string, content []byte, offset int, err error) {
	var paths []string
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return "", nil, 0, err
	}
	for _, index := range random.Perm(len(paths)) {
		if content, err = os.ReadFile(paths[index]); err != nil {
			return "", nil, 0, err
		}
		if length := len(bytes.TrimRight(content, "\x00")); length > 0 {
			return paths[index], content, random.IntN(length), nil
		}
	}
	return "", nil, 0, fmt.Errorf("directory %s has no file with content", directory)
}
