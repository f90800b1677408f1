package keystore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/base/vfs"
)

const (
	writeBufferBytes = 256 << 10
	// syncIntervalBytes keeps the fsync of a large file from delaying the log's.
	syncIntervalBytes = 4 << 20
)

// WaitFunc returns when background work may continue with byteCount bytes, or with ctx's error.
type WaitFunc func(ctx context.Context, byteCount int) error

// fileJob describes a new file of the store.
type fileJob struct {
	// wait is nil for a file that is written at full speed.
	wait WaitFunc
	// isCached keeps the whole file in the page cache. Otherwise at most its last syncIntervalBytes stay.
	isCached bool
	write    func(io.WriterAt) error
	// install renames the finished file, unless a concurrent change has made it obsolete.
	install func(temporaryPath string) (isInstalled bool, err error)
}

// createFile writes, fsyncs and installs a file. An error is a fault of the store unless it is transient or ctx has ended.
func (s *Store) createFile(ctx context.Context, job fileJob) error {
	path, isInstalled := s.getPath(fmt.Sprint(s.temporaryFileCount.Add(1), temporarySuffix)), false
	file, err := s.options.FS.Create(path)
	if err != nil {
		return s.reportFault(err)
	}
	if err = job.write(job.newOutput(ctx, file)); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		isInstalled, err = job.install(path)
		err = s.reportFault(err)
	} else if ctx.Err() == nil {
		err = s.reportFault(err)
	}
	if !isInstalled {
		_ = s.options.FS.Remove(path) // Open deletes what is left.
	}
	return err
}

func (j *fileJob) newOutput(ctx context.Context, file vfs.File) io.WriterAt {
	dirtyBytes := 0
	return writeAtFunc(func(content []byte, offset int64) (int, error) {
		err := ctx.Err()
		if err == nil && j.wait != nil {
			err = j.wait(ctx, len(content))
		}
		if dirtyBytes += len(content); err == nil && dirtyBytes > syncIntervalBytes {
			dirtyBytes, err = 0, file.SyncData()
			if !j.isCached {
				vfs.EvictPages(file)
			}
		}
		if err != nil {
			return 0, err
		}
		return file.WriteAt(content, offset)
	})
}

type writeAtFunc func(content []byte, offset int64) (int, error)

func (f writeAtFunc) WriteAt(content []byte, offset int64) (int, error) { return f(content, offset) }
