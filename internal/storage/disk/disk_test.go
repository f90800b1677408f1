package disk

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
)

func TestOnlyCompleteAndVerifiedCopiesAreInstalled(t *testing.T) {
	id := segment.ID{Log: ct.LogID{1}, Index: 5}
	content := (&segmenttest.Log{}).BuildSegment(t, id)
	var fault error
	options := Options{Directory: t.TempDir(), LogIDs: []ct.LogID{id.Log}, Fail: func(err error) { fault = err }, Logger: slog.Default()}
	openDisk := func(reserveBytes uint64) *Disk {
		options.ReserveBytes = reserveBytes
		disk, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		return disk
	}
	installCopy := func(disk *Disk, content []byte, verifyErr error) error {
		return disk.Install(id, func(file io.WriterAt) error {
			_, err := file.WriteAt(content, 0)
			return err
		}, func(*segment.Reader) error { return verifyErr })
	}
	checkRefused := func(disk *Disk, content []byte, verifyErr, expected error) {
		t.Helper()
		err := installCopy(disk, content, verifyErr)
		if files, _ := filepath.Glob(options.Directory + "/*/*"); !errors.Is(err, expected) || disk.Holds(id) || len(files) > 0 {
			t.Fatalf("Install returned %v and left files %v, expected %v and none", err, files, expected)
		}
	}

	checkRefused(openDisk(math.MaxUint64), content, nil, ErrFull)
	disk := openDisk(1)
	checkRefused(disk, content[:len(content)-1], nil, segment.ErrCorrupt)
	checkRefused(disk, append(content, 0), nil, segment.ErrCorrupt)
	checkRefused(disk, content, segment.ErrWrongRoot, segment.ErrWrongRoot)
	if fault != nil {
		t.Fatalf("a refused copy was reported as the disk fault %v", fault)
	}
	if err := os.RemoveAll(options.Directory); err != nil {
		t.Fatal(err)
	}
	checkRefused(disk, content, nil, fs.ErrNotExist)
	if fault == nil {
		t.Fatal("the missing directory was not reported as a disk fault")
	}
	if err := installCopy(openDisk(1), content, nil); err != nil || !openDisk(1).Holds(id) {
		t.Fatalf("copy is not held after Open, Install returned %v", err)
	}
}
