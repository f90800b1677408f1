package network

import (
	"encoding/binary"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// findClient returns the host that opened an accepted connection. It returns
// nil for any other process, and if the client has already closed its socket.
func (network *Network) findClient(connection net.Conn) Host {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return nil
	}
	network.mutex.Lock()
	hosts := network.hosts
	network.mutex.Unlock()
	for _, host := range hosts {
		if host.OwnsSocket(inode) {
			return host
		}
	}
	return nil
}

// diagnosticRequest is a netlink header followed by struct inet_diag_req_v2.
type diagnosticRequest struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	_                           [2]byte
	States                      uint32
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// inodeOffset locates idiag_inode in a netlink message with a struct inet_diag_msg.
const inodeOffset = unix.SizeofNlMsghdr + 68

// findSocketInode looks up one IPv4 TCP socket with sock_diag(7). Reading
// /proc/net/tcp would list every socket of the machine.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	request := diagnosticRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.RemotePort[:], uint16(remote.Port))
	copy(request.LocalAddress[:], local.IP.To4())
	copy(request.RemoteAddress[:], remote.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	if _, err := unix.Write(socket, message); err != nil {
		return 0, err
	}
	response := make([]byte, 1024)
	length, err := unix.Read(socket, response)
	if err != nil {
		return 0, err
	}
	if length < inodeOffset+4 || binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("sock_diag reports no socket from %s to %s", local, remote)
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}
