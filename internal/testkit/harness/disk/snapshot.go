// Package disk snapshots, restores and corrupts data directories. No process
// may write to a directory during these operations.
package disk

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// RestoreMethod is a way in which an operator or a hypervisor restores a directory.
type RestoreMethod string

// The restore methods.
const (
	// Copy empties the directory and copies the files back.
	Copy RestoreMethod = "copy"
	// CopyOver runs `cp -a` over the current files.
	CopyOver RestoreMethod = "copy-over"
	// RsyncDelete runs `rsync -a --delete`.
	RsyncDelete RestoreMethod = "rsync-delete"
	// RsyncInPlace runs `rsync -a --inplace`.
	RsyncInPlace RestoreMethod = "rsync-inplace"
	// RsyncSkippingMarker is RsyncDelete if the copy marker has the size and the modification time of its backup.
	RsyncSkippingMarker RestoreMethod = "rsync-skipping-marker"
	// Tar extracts an archive over the current files.
	Tar RestoreMethod = "tar"
	// BlockLevel gives each file its old content, inode number and birth time,
	// as the rollback of a volume does. Change times and link counts differ.
	BlockLevel RestoreMethod = "block-level"
)

// Snapshot is the past state of a directory.
type Snapshot struct {
	source string
	// root holds "content", a copy, and "inodes", hard links that keep the
	// original inodes allocated.
	root string
}

// TakeSnapshot saves directory in a new sibling directory.
func TakeSnapshot(directory string) (*Snapshot, error) {
	root, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+"-snapshot-")
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{source: directory, root: root}
	return snapshot, snapshot.runScript(`cp -a "$1" content && cp -al "$1" inodes`, directory)
}

const deleteContents = `find "$1" -mindepth 1 -delete`

var restoreScripts = map[RestoreMethod]string{
	Copy:                deleteContents + ` && cp -a content/. "$1"`,
	CopyOver:            `cp -a content/. "$1"`,
	RsyncDelete:         `rsync -a --delete content/ "$1"`,
	RsyncInPlace:        `rsync -a --inplace content/ "$1"`,
	RsyncSkippingMarker: `rsync -a --delete --exclude 'marker*' content/ "$1"`,
	Tar:                 `tar -cSf content.tar -C content . && tar -xf content.tar -C "$1" && rm content.tar`,
	// `cp -a` would replace a destination with several links, not overwrite it.
	BlockLevel: deleteContents + ` && cp -r --preserve=mode,timestamps content/. inodes && cp -al inodes/. "$1"`,
}

// Restore returns the original directory to the saved state. It can be repeated.
func (snapshot *Snapshot) Restore(method RestoreMethod) error {
	script, ok := restoreScripts[method]
	if !ok {
		return fmt.Errorf("unknown restore method %q", method)
	}
	return snapshot.runScript(script, snapshot.source)
}

// CopyTo copies the saved files into directory, an absolute path.
func (snapshot *Snapshot) CopyTo(directory string) error {
	return snapshot.runScript(restoreScripts[CopyOver], directory)
}

// Delete frees the snapshot's space.
func (snapshot *Snapshot) Delete() error { return os.RemoveAll(snapshot.root) }

func (snapshot *Snapshot) runScript(script, directory string) error {
	command := exec.Command("sh", "-c", script, "sh", directory)
	command.Dir = snapshot.root
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run `%s` with $1=%s: %w: %s", script, directory, err, output)
	}
	return nil
}
