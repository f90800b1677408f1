package config

import "net/netip"

// ClientLimits caps the requests that each node accepts from one client. Zero sets no cap.
type ClientLimits struct {
	SubmissionsPerSecond uint32         `json:"submissions_per_second,omitempty"`
	ReadsPerSecond       uint32         `json:"reads_per_second,omitempty"`
	Exempt               []netip.Prefix `json:"exempt,omitempty"`
}
