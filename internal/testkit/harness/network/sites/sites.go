// Package sites connects network namespaces through a router that delays the packets between sites, and drops chosen ones.
// Unlike package network's proxies, it leaves handshakes, congestion control and retransmission to the kernel's TCP.
// It requires iproute2, nftables, util-linux, /dev/net/tun and user namespaces.
package sites

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

const (
	// Nearby is the site of hosts without a delay to any other.
	Nearby = 0
	// SiteCount is the highest site number.
	SiteCount     = 3
	routerAddress = "10.255.0.1"
)

// IsolateCommand gives a command that has not started the namespaces that New requires.
func IsolateCommand(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
}

// Network makes this process's namespace the router, for the life of the process. It is not safe for concurrent use.
type Network struct {
	// Delay carries the packets between sites.
	Delay     *DelayLine
	group     *process.Group
	hostCount int
}

// Host is one network namespace.
type Host struct {
	Address string
	Site    int
	// device is the router's end of the host's link, and namespaceFile belongs to an idle process.
	device, namespaceFile string
}

// New refuses to change a namespace that is connected to anything. The hosts end with group.
func New(ctx context.Context, group *process.Group, roundTrip time.Duration) (*Network, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, device := range devices {
		if device.Flags&net.FlagUp != 0 {
			return nil, fmt.Errorf("device %s is up, expected a new network namespace", device.Name)
		}
	}
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	line, err := startDelayLine(roundTrip / 2)
	if err != nil {
		return nil, err
	}
	var script strings.Builder
	fmt.Fprintf(&script, "link set lo up\naddress add %s dev lo\nlink set %s txqueuelen %d up\n", routerAddress, delayDevice, maxDelayedPackets)
	// Routing table N is for the packets from site N.
	for source := 1; source <= SiteCount && roundTrip > 0; source++ {
		for destination := 1; destination <= SiteCount; destination++ {
			if source != destination {
				fmt.Fprintf(&script, "route add 10.%d.0.0/16 dev %s table %d\n", destination, delayDevice, source)
			}
		}
	}
	return &Network{Delay: line, group: group}, process.Run(ctx, script.String(), "ip", "-batch", "-")
}

// AddHost creates a host in site.
func (network *Network) AddHost(ctx context.Context, site int) (*Host, error) {
	holder := exec.Command("sleep", "infinity")
	network.group.Attach(holder)
	holder.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	if err := holder.Start(); err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	go holder.Wait() //nolint:errcheck // The group kills it.
	network.hostCount++
	host := &Host{
		Address: fmt.Sprintf("10.%d.%d.%d", site, network.hostCount/256, network.hostCount%256), Site: site,
		device: fmt.Sprint("host", network.hostCount), namespaceFile: fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid),
	}
	routerScript := fmt.Sprintf("link add %s up type veth peer name eth0 netns %d\nroute add %s dev %[1]s\n", host.device, holder.Process.Pid, host.Address)
	if site != Nearby {
		routerScript += fmt.Sprintf("rule add iif %s lookup %d\n", host.device, site)
	}
	hostScript := fmt.Sprintf("link set lo up\nlink set eth0 up\naddress add %s peer %s dev eth0\nroute add default via %[2]s\n", host.Address, routerAddress)
	command := host.WrapCommand("ip", "-batch", "-")
	return host, errors.Join(process.Run(ctx, routerScript, "ip", "-batch", "-"), process.Run(ctx, hostScript, command[0], command[1:]...))
}

// WrapCommand returns a command that runs on the host.
func (host *Host) WrapCommand(command ...string) []string {
	return append([]string{"nsenter", "--net=" + host.namespaceFile}, command...)
}

// Loss silently drops the packets from Sources to Destinations. The router's own connections lose none.
type Loss struct {
	// Nil stands for all hosts.
	Sources, Destinations []*Host
	// Port, if set, limits the loss to the TCP connections to that port.
	Port int
	// Percent, if set, is the probability for each packet, which segmentation offload makes up to 64 KiB large.
	Percent int
}

// SetLosses atomically replaces all losses.
func (network *Network) SetLosses(ctx context.Context, losses ...Loss) error {
	var rules strings.Builder
	for _, loss := range losses {
		// A delayed packet passes the router twice.
		match := fmt.Sprintf("iifname != %s %s %s", delayDevice, matchHosts("saddr", loss.Sources), matchHosts("daddr", loss.Destinations))
		action := "drop"
		if loss.Percent > 0 {
			action = fmt.Sprintf("numgen random mod 100 < %d drop", loss.Percent)
		}
		if loss.Port == 0 {
			fmt.Fprintln(&rules, match, action)
			continue
		}
		fmt.Fprintln(&rules, match, "tcp sport", loss.Port, action)
		fmt.Fprintln(&rules, match, "tcp dport", loss.Port, action)
	}
	return process.Run(ctx, "flush ruleset\ntable ip faults {\nchain forward {\ntype filter hook forward priority 0\n"+rules.String()+"}\n}\n", "nft", "-f", "-")
}

func matchHosts(field string, hosts []*Host) string {
	if hosts == nil {
		return ""
	}
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, host.Address)
	}
	return fmt.Sprintf("ip %s { %s }", field, strings.Join(addresses, ", "))
}
