package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Prefix is a shard's public URL, normalized for comparison with a request.
type Prefix struct {
	// Host is lowercase. An empty Port matches every port.
	Host, Port string
	// Path begins and ends with a slash.
	Path string
}

// ParsePrefix returns the zero value for text that is not a URL.
func ParsePrefix(text string) Prefix {
	parsed, err := url.Parse(text)
	if err != nil {
		return Prefix{}
	}
	prefix := Prefix{Host: strings.ToLower(parsed.Hostname()), Port: parsed.Port(), Path: strings.TrimRight(parsed.Path, "/") + "/"}
	if prefix.Port == "443" || prefix.Port == "80" { // Clients omit a default port.
		prefix.Port = ""
	}
	return prefix
}

// FormatSubmissionURL returns the shard's submission prefix, which its origin determines.
func (s Shard) FormatSubmissionURL() string { return "https://" + s.Origin + "/" }

// FormatMonitoringURL returns the shard's monitoring prefix, with a trailing slash.
func (m Metadata) FormatMonitoringURL(shard Shard) string {
	derived := shard.FormatSubmissionURL()
	if m.MonitoringURL != "" {
		derived = strings.TrimRight(m.MonitoringURL, "/") + "/" + string(shard.Name)
	}
	return strings.TrimRight(cmp.Or(shard.MonitoringURL, derived), "/") + "/"
}

// ListPrefixes returns the prefixes that the shard's metadata advertises.
func (m Metadata) ListPrefixes(shard Shard) []Prefix {
	return slices.Compact([]Prefix{ParsePrefix(shard.FormatSubmissionURL()), ParsePrefix(m.FormatMonitoringURL(shard))})
}

// IsMirrorMonitored reports whether monitors are presumed to read shard from the mirror: a CDN's URL does not show its origin.
func (s Shared) IsMirrorMonitored(shard Shard) bool {
	return s.OutsideEvidence.HasMirror() && !s.OutsideEvidence.Mirror.IsBackupOnly && len(s.Metadata.ListPrefixes(shard)) > 1
}

// ShardDigest identifies a shard's public URLs and the certificates that it accepts.
type ShardDigest string

// ComputeShardDigests gives the same result on a node and in its operator directory.
func (m Metadata) ComputeShardDigests(shards []Shard) map[ct.ShardName]ShardDigest {
	digests := map[ct.ShardName]ShardDigest{}
	for _, s := range shards {
		fields := fmt.Appendln(nil, s.Origin, m.FormatMonitoringURL(s), s.NotAfterStart.UTC(), s.NotAfterLimit.UTC(), s.RejectExpired, s.RequireServerAuth)
		digests[s.Name] = ShardDigest(fmt.Sprintf("%.8x", sha256.Sum256(fields)))
	}
	return digests
}

// endpointDirectories are the first path elements below a shard's prefix that have further elements.
var endpointDirectories = []string{"ct/", "tile/", "issuer/"}

// validatePrefixes requires that each advertised URL, and each /NAME/, leads to one shard.
func (n *Node) validatePrefixes(p *Problems) {
	for i, shard := range n.Shards {
		fields := []string{fmt.Sprintf("shards[%d].origin", i), fmt.Sprintf("shards[%d].monitoring_url", i)}
		if shard.MonitoringURL != "" {
			p.checkURL(fields[1], shard.MonitoringURL)
		}
		for j, prefix := range n.Metadata.ListPrefixes(shard) {
			for _, other := range n.Shards {
				namePath := "/" + string(other.Name) + "/"
				p.Require(prefix.Path != "/" || !slices.Contains(endpointDirectories, namePath[1:]), fields[j],
					"has no path, so its endpoints conflict with the path of shard %s; rename that shard", other.Name)
				// validateShards reports a repeated name or origin.
				if other.Name != shard.Name && other.Origin != shard.Origin && prefix != (Prefix{}) {
					p.Require(!slices.Contains(n.Metadata.ListPrefixes(other), prefix), fields[j], "is also a public URL of shard %s", other.Name)
				}
			}
		}
	}
}
