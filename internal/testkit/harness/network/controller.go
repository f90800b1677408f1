package network

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// HostName identifies a Host across processes.
type HostName string

// Controller runs a Network in a child process. In the load generator's process,
// each forwarded message would wait in Go's run queues behind the client's TLS
// handshakes; see journal/tls-failover.md.
type Controller struct {
	command *exec.Cmd
	client  *rpc.Client
}

// pipePair joins two pipes into a connection.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// StartController starts a copy of this program as a member of group.
func StartController(group *process.Group) (*Controller, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := &exec.Cmd{Path: executable, Args: []string{serviceProgramName}, Stderr: os.Stderr}
	group.Attach(command)
	requests, requestsError := command.StdinPipe()
	responses, responsesError := command.StdoutPipe()
	if err := errors.Join(requestsError, responsesError); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the proxy process: %w", err)
	}
	return &Controller{command: command, client: rpc.NewClient(pipePair{responses, requests})}, nil
}

// Close ends the child process, and with it all proxies.
func (controller *Controller) Close() {
	_ = controller.client.Close()
	_ = controller.command.Wait()
}

func (controller *Controller) callService(method string, request Request) error {
	return controller.client.Call(serviceProgramName+"."+method, request, nil)
}

// StartProxy forwards connections from address to backend, on which host listens.
func (controller *Controller) StartProxy(host HostName, address, backend string) error {
	return controller.callService("StartProxy", Request{Host: host, Address: address, Backend: backend})
}

// CloseProxies closes the proxies of host, and their connections.
func (controller *Controller) CloseProxies(host HostName) error {
	return controller.callService("CloseProxies", Request{Host: host})
}

// SetLinks replaces the state of the path from each source to each destination.
func (controller *Controller) SetLinks(sources, destinations []HostName, link Link) error {
	return controller.callService("SetLinks", Request{Sources: sources, Destinations: destinations, Link: link})
}

// StartProcess subjects the process that start returns to the links of host, from
// its first connection on.
func (controller *Controller) StartProcess(host HostName, start func() (*process.Process, error)) (*process.Process, error) {
	request := Request{Host: host}
	if err := controller.callService("BeginStart", request); err != nil {
		return nil, err
	}
	started, err := start()
	if err == nil {
		request.PID = started.PID()
	}
	return started, errors.Join(err, controller.callService("EndStart", request))
}
