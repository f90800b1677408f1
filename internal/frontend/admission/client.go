// Package admission shares a node's memory and CPU among the clients of the
// public API. No limit applies while there is spare capacity, and no state grows
// with the number of client addresses.
package admission

import (
	"hash/maphash"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

const (
	// ipv6PrefixLength is the usual allocation to one site.
	ipv6PrefixLength = 56
	// bucketCount sizes the per-client tables. Clients that collide share a limit.
	bucketCount = 1 << 14
)

// Client is an IPv4 address or the first address of an IPv6 prefix.
type Client netip.Addr

// AsPrefix returns the addresses that count as this client.
func (c Client) AsPrefix() netip.Prefix {
	return netip.PrefixFrom(netip.Addr(c), min(netip.Addr(c).BitLen(), ipv6PrefixLength))
}

func (c Client) String() string {
	if netip.Addr(c).Is6() {
		return c.AsPrefix().String()
	}
	return netip.Addr(c).String()
}

var bucketSeed = maphash.MakeSeed()

func (c Client) computeBucket() uint64 {
	return maphash.Comparable(bucketSeed, netip.Addr(c).As16()) % bucketCount
}

// Identifier determines which client sent a request.
type Identifier struct {
	// TrustedProxies are the peers whose X-Forwarded-For header is used.
	TrustedProxies []netip.Prefix
}

// IdentifyClient returns the nearest hop that is not a trusted proxy. Earlier
// X-Forwarded-For elements are supplied by that hop, and are ignored.
func (i Identifier) IdentifyClient(request *http.Request) Client {
	address := parseAddress(request.RemoteAddr)
	hops := strings.Join(request.Header["X-Forwarded-For"], ",")
	for hops != "" && i.isTrusted(address) {
		comma := strings.LastIndexByte(hops, ',')
		previous := parseAddress(strings.TrimSpace(hops[comma+1:]))
		if !previous.IsValid() {
			break
		}
		address, hops = previous, hops[:max(comma, 0)]
	}
	if address.Is6() {
		address = netip.PrefixFrom(address, ipv6PrefixLength).Masked().Addr()
	}
	return Client(address)
}

// IsTrustedProxy takes the host:port of a connection's peer.
func (i Identifier) IsTrustedProxy(remoteAddress string) bool {
	return i.isTrusted(parseAddress(remoteAddress))
}

func (i Identifier) isTrusted(address netip.Addr) bool {
	return slices.ContainsFunc(i.TrustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// parseAddress accepts an optional port, and returns the zero Addr on error.
func parseAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}
