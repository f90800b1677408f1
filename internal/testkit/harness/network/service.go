package network

import (
	"errors"
	"net/rpc"
	"os"
	"sync"
	"syscall"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// serviceProgramName is os.Args[0] of a Controller's child process.
const serviceProgramName = "tilelog-harness-proxies"

// The child process never reaches main, so any program or test can be its executable.
func init() {
	if os.Args[0] != serviceProgramName {
		return
	}
	if err := rpc.RegisterName(serviceProgramName, &service{network: New(), hosts: map[HostName]*processHost{}}); err != nil {
		panic(err)
	}
	rpc.ServeConn(pipePair{os.Stdin, os.Stdout})
	os.Exit(0)
}

// Request holds the arguments of a Controller's call. net/rpc requires an exported type.
type Request struct {
	Host                  HostName
	PID                   int
	Address, Backend      string
	Sources, Destinations []HostName
	Link                  Link
}

// service answers a Controller. Calls for one host must not overlap.
type service struct {
	network *Network
	mutex   sync.Mutex
	hosts   map[HostName]*processHost
}

type processHost struct {
	// startMutex is locked from BeginStart to EndStart, while process is unknown.
	startMutex sync.RWMutex
	process    *process.Process
	proxies    []*Proxy
}

func (host *processHost) OwnsSocket(inode uint32) bool {
	host.startMutex.RLock()
	defer host.startMutex.RUnlock()
	return host.process.OwnsSocket(inode)
}

func (s *service) getHost(name HostName) *processHost {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hosts[name] == nil {
		s.hosts[name] = new(processHost)
		s.network.AddHost(s.hosts[name])
	}
	return s.hosts[name]
}

func (s *service) StartProxy(request Request, _ *struct{}) error {
	host := s.getHost(request.Host)
	proxy, err := s.network.StartProxy(host, request.Address, request.Backend)
	if err == nil {
		host.proxies = append(host.proxies, proxy)
	}
	return err
}

func (s *service) CloseProxies(request Request, _ *struct{}) error {
	host := s.getHost(request.Host)
	for _, proxy := range host.proxies {
		proxy.Close()
	}
	host.proxies = nil
	return nil
}

func (s *service) SetLinks(request Request, _ *struct{}) error {
	for _, source := range request.Sources {
		for _, destination := range request.Destinations {
			s.network.SetLink(s.getHost(source), s.getHost(destination), request.Link)
		}
	}
	return nil
}

func (s *service) BeginStart(request Request, _ *struct{}) error {
	s.getHost(request.Host).startMutex.Lock()
	return nil
}

func (s *service) EndStart(request Request, _ *struct{}) error {
	host := s.getHost(request.Host)
	defer host.startMutex.Unlock()
	if request.PID == 0 {
		return nil
	}
	var err error
	if host.process, err = process.Adopt(request.PID); errors.Is(err, syscall.ESRCH) {
		return nil // A process that has already exited owns no sockets.
	}
	return err
}
