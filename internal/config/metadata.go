package config

// The values of Metadata.IntendedUse.
const (
	ProductionUse = "production"
	TestUse       = "test"
)

// Metadata is what log.v3.json and the operator list state beyond the shards' own fields.
type Metadata struct {
	// OperatorName defaults to the host of the first shard's origin.
	OperatorName string `json:"operator_name,omitempty"`
	// IntendedUse defaults to ProductionUse.
	IntendedUse string `json:"intended_use,omitempty"`
	// MonitoringURL, followed by a shard's name, is its monitoring prefix, unless the shard
	// has its own. By default that equals the submission prefix.
	MonitoringURL string `json:"monitoring_url,omitempty"`
}

func (m Metadata) validate(p *Problems) {
	p.Require(m.IntendedUse == "" || m.IntendedUse == ProductionUse || m.IntendedUse == TestUse,
		"metadata.intended_use", "is %q, expected %s or %s", m.IntendedUse, ProductionUse, TestUse)
	if m.MonitoringURL != "" {
		p.checkURL("metadata.monitoring_url", m.MonitoringURL)
	}
}
