package marker

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
)

const (
	counterName = FileName + ".counter"
	// counterFormat has a fixed length, so that it is overwritten in place. The repetition reveals damage.
	counterFormat = "%020d %020d\n"
)

// counterPair detects a restore of only the content directory. That directory has the inner counter, and the data
// directory the outer one. The inner one is durable first, so only a restore or damage leaves it behind.
type counterPair struct {
	innerPath, outerPath string
	// value is the highest that was read or written. isWritten means that the inner file has received it from this process.
	value     uint64
	isWritten bool
}

// openCounterPair also reports whether the content directory is older than directory.
func openCounterPair(directory, contentName string) (_ counterPair, isBehind bool, _ error) {
	c := counterPair{innerPath: filepath.Join(directory, contentName, counterName), outerPath: filepath.Join(directory, counterName)}
	inner, innerErr := readCounter(c.innerPath)
	outer, outerErr := readCounter(c.outerPath)
	exists, err := c.hasContentDirectory()
	c.value = max(inner, outer)
	return c, exists && inner < outer, errors.Join(innerErr, outerErr, err)
}

func (c *counterPair) hasContentDirectory() (bool, error) {
	_, err := os.Stat(filepath.Dir(c.innerPath))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readCounter returns 0 for a missing or damaged file.
func readCounter(path string) (uint64, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return parseCounter(content), err
}

// parseCounter returns 0 for damaged content.
func parseCounter(content []byte) uint64 {
	var value, repeated uint64
	if _, err := fmt.Sscanf(string(content), counterFormat, &value, &repeated); err != nil || value != repeated {
		return 0
	}
	return value
}

// openInnerFile fails if the file lacks the value that this process has written.
func (c *counterPair) openInnerFile() (*os.File, error) {
	if !c.isWritten {
		return os.OpenFile(c.innerPath, os.O_RDWR|os.O_CREATE, 0o600)
	}
	file, err := os.OpenFile(c.innerPath, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrReplaced
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	switch actual := parseCounter(content); {
	case err != nil:
	case actual >= c.value: // A write that has failed may have taken effect.
		return file, nil
	case actual == 0 && len(content) > 0:
		err = fmt.Errorf("%s is damaged", c.innerPath)
	default:
		err = ErrReplaced
	}
	return nil, errors.Join(err, file.Close())
}

func (c *counterPair) verify() error {
	if !c.isWritten {
		return nil
	}
	file, err := c.openInnerFile()
	if err != nil {
		return err
	}
	return file.Close()
}

// increment does nothing until the content directory exists.
func (c *counterPair) increment() error {
	if exists, err := c.hasContentDirectory(); !exists && !c.isWritten {
		return err
	}
	inner, err := c.openInnerFile()
	if err != nil {
		return err
	}
	content := fmt.Appendf(nil, counterFormat, c.value+1, c.value+1)
	_, err = inner.WriteAt(content, 0)
	if err = errors.Join(err, inner.Sync(), inner.Close()); err == nil && !c.isWritten {
		err = durable.SyncDirectory(descriptors.WaitingFS{FS: vfs.Default}, filepath.Dir(c.innerPath))
	}
	if err != nil {
		return err
	}
	c.value, c.isWritten = c.value+1, true
	outer, err := os.OpenFile(c.outerPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = outer.WriteAt(content, 0)
	return errors.Join(err, outer.Close())
}
