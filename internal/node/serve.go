// Package node assembles the components of one node according to its roles, and
// runs them as a process.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/vfs"
)

const (
	// shutdownTimeout bounds the exit when a disk or a peer hangs and no download is in progress.
	// Exiting at any point is safe.
	shutdownTimeout = 5 * time.Second
	// minRestartInterval slows a restart loop that the disk probe does not prevent.
	minRestartInterval = time.Second
)

// Options configures Serve.
type Options struct {
	ConfigFile string
	// Now is the wall clock. The default is time.Now.
	Now func() time.Time
	// FS carries the write-ahead logs and the disk probe. The default is the
	// operating system's.
	FS vfs.FS
}

// Serve runs a node until ctx ends, and then hands over its work. It owns the
// process: the caller must exit when it returns, and after a disk fault it
// re-executes the program with the same arguments.
func Serve(ctx context.Context, options Options) error {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.FS = descriptors.WaitingFS{FS: options.FS}
	go limitMemory(ctx)
	earliestRestart := time.After(minRestartInterval)

	n, err := loadNode(options)
	if err != nil {
		return err
	}
	go func() { n.outcome <- n.run(ctx) }()
	defer context.AfterFunc(ctx, func() {
		downloadContext, cancel := context.WithTimeout(context.Background(), 2*handoverTimeout+requestTimeout+downloadTimeout)
		defer cancel()
		time.Sleep(shutdownTimeout)
		if c := n.components.Load(); c != nil && c.publicServer != nil {
			_ = c.publicServer.WaitForReads(downloadContext) // handOver reports the timeout.
		}
		slog.Warn("exiting before every component has stopped", "timeout", shutdownTimeout)
		n.outcome <- nil
	})()

	err = <-n.outcome
	switch {
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return nil
	case !isDiskFault(err):
		return err
	}
	if n.serveWhileDiskIsFull(ctx, err); ctx.Err() != nil && isOutOfSpace(err) {
		return nil
	}
	if !n.waitWhileDirectoryIsReplaced(ctx) {
		return nil
	}
	slog.Error("restarting after a disk fault", "error", err)
	<-earliestRestart
	if ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("restart after %w: %w", err, restartProcess())
}

// restartProcess returns only on failure.
func restartProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
