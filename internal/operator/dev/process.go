package dev

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const stopTimeout = 8 * time.Second

// processGroup holds the nodes' processes. It never restarts one.
type processGroup struct {
	running sync.WaitGroup
	// exits receives one error for each process that ends. It has room for all.
	exits chan error
}

// startNode runs node.Command until ctx ends, and sets node.PID.
func (g *processGroup) startNode(ctx context.Context, node *ManifestNode) error {
	if err := os.MkdirAll(filepath.Dir(node.LogFile), 0o755); err != nil {
		return err
	}
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command := exec.CommandContext(ctx, node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.WaitDelay = stopTimeout
	command.Cancel = func() error {
		_ = command.Process.Signal(syscall.SIGCONT) // A paused node cannot handle SIGTERM.
		return command.Process.Signal(syscall.SIGTERM)
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	g.running.Go(func() {
		_ = command.Wait() // ProcessState has the outcome.
		err := fmt.Errorf("node %s ended (%s); its log is %s", node.Name, command.ProcessState, node.LogFile)
		if command.ProcessState.ExitCode() == 1 {
			err = fmt.Errorf("%w and ends with: %s", err, readLastLine(node.LogFile))
		}
		g.exits <- err
	})
	return nil
}

func readLastLine(path string) []byte {
	content, _ := os.ReadFile(path) // The line only adds detail to another error.
	content = bytes.TrimSpace(content)
	return content[bytes.LastIndexByte(content, '\n')+1:]
}
