package public

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// maxThrottledPeers keeps the filter within the default of net.core.optmem_max.
	maxThrottledPeers = 32
	// The kernel numbers the sockets of a SO_REUSEPORT group in the order in which they joined.
	publicListenerIndex, sinkIndex = 0, 1
	// networkHeaderOffset is the kernel's SKF_NET_OFF.
	networkHeaderOffset                = 1<<32 - 1<<20
	ipv4SourceOffset, ipv6SourceOffset = 12, 8
)

// synFilter makes the kernel drop a share of the connection attempts of some peers. A socket filter would
// need CAP_NET_ADMIN. Instead, a SO_REUSEPORT program steers those attempts to a second listener,
// the sink, which drops every packet whose TTL is below the maximum.
type synFilter struct {
	drops *dropReporter

	mutex sync.Mutex
	// listener is a *net.TCPListener.
	listener net.Listener
	// sink is nil while nothing is dropped.
	sink          net.Listener
	sharesByCause map[dropCause]passShares
}

// passShares has the share of each listed peer's connection attempts that passes. All attempts of other peers pass.
type passShares map[admission.Client]float64

func (f *synFilter) setListener(listener net.Listener) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.listener = listener
}

// setPassShares replaces the shares of cause, and takes ownership of them.
func (f *synFilter) setPassShares(cause dropCause, shares passShares) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.sharesByCause[cause]
	if maps.Equal(shares, previous) {
		return
	}
	for peer := range shares {
		if _, wasListed := previous[peer]; !wasListed {
			f.drops.reportThrottling(cause, peer)
		}
	}
	f.sharesByCause[cause] = shares
	merged := passShares{}
	for _, shares := range f.sharesByCause {
		for peer, share := range shares {
			if other, isListed := merged[peer]; isListed {
				merged[peer] = share * other
			} else if len(merged) < maxThrottledPeers {
				merged[peer] = share
			}
		}
	}
	if err := f.installShares(merged); err != nil {
		slog.Debug("throttling connection attempts failed", "error", err)
	}
}

func (f *synFilter) installShares(shares passShares) (err error) {
	if len(shares) == 0 {
		if f.sink != nil {
			err, f.sink = f.sink.Close(), nil
		}
		return err
	}
	raw, _ := f.listener.(*net.TCPListener).SyscallConn() // It fails only for a nil listener.
	program, err := assembleSelector(shares)
	if err == nil && f.sink == nil {
		err = f.openSink(raw)
	}
	if err == nil {
		err = controlSocket(raw, func(descriptor int) error {
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, program)
		})
	}
	if err != nil {
		return errors.Join(err, f.installShares(nil)) // Without a program, the sink would get half of all attempts.
	}
	return nil
}

// openSink sets SO_REUSEPORT only after the listener is bound, so a second node still cannot bind its port.
func (f *synFilter) openSink(listener syscall.RawConn) (err error) {
	enableReusePort := func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if err := controlSocket(listener, enableReusePort); err != nil {
		return err
	}
	config := net.ListenConfig{Control: func(network, _ string, sink syscall.RawConn) error {
		return controlSocket(sink, func(descriptor int) (err error) {
			if network == "tcp6" {
				err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, math.MaxUint8)
			}
			return errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, math.MaxUint8), enableReusePort(descriptor))
		})
	}}
	config.SetMultipathTCP(false)
	f.sink, err = config.Listen(context.Background(), "tcp", f.listener.Addr().String())
	return err
}

func controlSocket(socket syscall.RawConn, control func(descriptor int) error) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func assembleSelector(shares passShares) (*unix.SockFprog, error) {
	var instructions []bpf.Instruction
	for peer, share := range shares {
		instructions = append(instructions, buildPeerRule(peer, share)...)
	}
	assembled, err := bpf.Assemble(append(instructions, bpf.RetConstant{Val: publicListenerIndex}))
	if err != nil {
		return nil, err
	}
	filters := make([]unix.SockFilter, len(assembled))
	for i, instruction := range assembled {
		filters[i] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	return &unix.SockFprog{Len: uint16(len(filters)), Filter: &filters[0]}, nil
}

// buildPeerRule returns instructions that select the sink, or continue after their end.
func buildPeerRule(peer admission.Client, passShare float64) []bpf.Instruction {
	rule := []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(passShare * math.MaxUint32), SkipTrue: 1},
		bpf.RetConstant{Val: sinkIndex},
	}
	prependMatch := func(offset, bitCount int, expected uint32) {
		rule = slices.Insert[[]bpf.Instruction, bpf.Instruction](rule, 0,
			bpf.LoadAbsolute{Off: networkHeaderOffset + uint32(offset), Size: 4},
			bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: ^uint32(math.MaxUint32 >> bitCount)},
			bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: expected, SkipTrue: uint8(len(rule))})
	}
	prefix, version, sourceOffset := peer.AsPrefix(), uint32(4), ipv4SourceOffset
	if prefix.Addr().Is6() {
		version, sourceOffset = 6, ipv6SourceOffset
	}
	for offset := 0; 8*offset < prefix.Bits(); offset += 4 {
		prependMatch(sourceOffset+offset, prefix.Bits()-8*offset, binary.BigEndian.Uint32(prefix.Addr().AsSlice()[offset:]))
	}
	prependMatch(0, 4, version<<28)
	return rule
}
