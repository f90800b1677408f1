// Package process starts, signals and measures Linux processes, and ensures
// that none outlives its creator.
package process

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

const outputTimeout = time.Second

// Group is a process group whose leader kills it when a pipe from the creating
// process closes, which also happens on a panic or SIGKILL. The parent-death
// signal would not suffice: it is lost when a secondary thread calls execve.
type Group struct {
	leader  *exec.Cmd
	pipe    io.Closer
	members sync.WaitGroup
}

// NewGroup starts an empty group.
func NewGroup() (*Group, error) {
	// The kernel sends SIGHUP to an orphaned group that has a stopped member.
	leader := exec.Command("sh", "-c", "trap '' HUP; read line; kill -KILL -$$")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := leader.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := leader.Start(); err != nil {
		return nil, fmt.Errorf("start process group leader: %w", err)
	}
	return &Group{leader: leader, pipe: pipe}, nil
}

// Attach makes a command that has not started a member of the group.
func (group *Group) Attach(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group.leader.Process.Pid}
}

// Start runs arguments with additional environment variables, and appends the
// output to logFile.
func (group *Group) Start(arguments, environment []string, logFile string) (*Process, error) {
	output, err := os.OpenFile(logFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	// A pipe exempts the log from LimitFileSize.
	reader, writer, err := os.Pipe()
	if err != nil {
		_ = output.Close()
		return nil, err
	}
	defer writer.Close()
	outputEnd := make(chan struct{})
	group.members.Go(func() {
		defer close(outputEnd)
		defer output.Close()
		defer reader.Close()
		_, _ = io.Copy(output, reader)
	})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = writer, writer
	group.Attach(command)
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &Process{handle: command.Process, done: make(chan struct{})}
	group.members.Go(func() {
		process.exitError = command.Wait()
		// The log of an ended process is complete, unless a descendant keeps the pipe open.
		select {
		case <-outputEnd:
		case <-time.After(outputTimeout):
		}
		close(process.done)
	})
	return process, nil
}

// Close kills every member and waits for their exit.
func (group *Group) Close() {
	_ = group.pipe.Close()
	_ = group.leader.Wait() // The leader kills itself too.
	group.members.Wait()
}
