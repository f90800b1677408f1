package marker

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
)

// logSuffix ends the names of a write-ahead log's files. They sort by age, only grow, and are never replaced.
const logSuffix = ".wal"

// logEnd describes the newest file of one write-ahead log.
type logEnd struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
	Length   int64  `json:"length"`
}

// logEnds maps each subdirectory of the content directory to an end that is durable, so no crash moves a log behind it.
type logEnds map[string]logEnd

// readLogEnds returns nil if contentDirectory is missing. The result may not be durable yet.
func readLogEnds(contentDirectory string) (logEnds, error) {
	entries, err := os.ReadDir(contentDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ends := logEnds{}
	for _, entry := range entries {
		// No log's name has a dot. A damaged log that was set aside has one.
		if !entry.IsDir() || strings.Contains(entry.Name(), ".") || entry.Name() == "lost+found" {
			continue
		}
		end, err := readLogEnd(filepath.Join(contentDirectory, entry.Name()))
		if err == nil {
			ends[entry.Name()] = end
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return ends, nil
}

// readLogEnd returns the zero value for a directory without log files.
func readLogEnd(directory string) (end logEnd, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), logSuffix) {
			end.Name = entry.Name()
		}
	}
	if err != nil || end.Name == "" {
		return end, err
	}
	file, err := os.Open(filepath.Join(directory, end.Name))
	if err != nil {
		return end, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return end, err
	}
	end.Length = info.Size()
	end.Identity, err = FormatIdentity(file)
	return end, err
}

// isBehind reports whether a log has lost what recorded describes, or all logs are missing. A node may delete one log, which is then empty and not old.
func (e logEnds) isBehind(recorded logEnds) bool {
	for name, old := range recorded {
		if end, exists := e[name]; exists && (end.Name < old.Name || end.Name == old.Name && (end.Identity != old.Identity || end.Length < old.Length)) {
			return true
		}
	}
	return len(e) == 0 && len(recorded) > 0
}

// syncChanges makes e durable, given that recorded is. A log whose file was deleted meanwhile keeps its recorded end, as does a missing log.
func (e logEnds) syncChanges(contentDirectory string, recorded logEnds) (logEnds, error) {
	synced := logEnds{}
	maps.Copy(synced, recorded)
	for name, end := range e {
		if end == recorded[name] {
			continue
		}
		directory := filepath.Join(contentDirectory, name)
		err := syncFile(filepath.Join(directory, end.Name))
		if err == nil && end.Name != recorded[name].Name {
			err = durable.SyncDirectory(descriptors.WaitingFS{FS: vfs.Default}, directory)
		}
		if err == nil {
			synced[name] = end
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return synced, nil
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
