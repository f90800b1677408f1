package config

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

const noEvidence = "none"

// OutsideEvidence names the services outside the cluster that remember how far each
// shard has come. It is the same on every node. docs/outside-evidence.md describes it.
type OutsideEvidence struct {
	// IsNone is set by "outside_evidence: none", which declines evidence explicitly.
	IsNone    bool      `json:"-"`
	Witnesses []Witness `json:"witnesses,omitempty"`
	Mirror    Mirror    `json:"mirror,omitzero"`
	// isInvalid is set by any other scalar than "none". Validation reports it with its line.
	isInvalid bool
}

// Witness is a c2sp.org/tlog-witness service.
type Witness struct {
	// URL is the witness's submission prefix.
	URL string `json:"url"`
	// MonitoringURL is the witness's monitoring prefix. The default is URL.
	MonitoringURL string `json:"monitoring_url,omitempty"`
	// VerifierKey has the form NAME+KEY_ID+KEY.
	VerifierKey string `json:"verifier_key"`
}

// MirrorMode says whether commits wait for the mirror.
type MirrorMode string

// The mirror modes. An empty one means MirrorSynchronous.
const (
	MirrorSynchronous  MirrorMode = "synchronous"
	MirrorAsynchronous MirrorMode = "asynchronous"
)

// Mirror is an S3 bucket that receives a copy of every shard.
type Mirror struct {
	// Endpoint is the URL of the S3 service, without the bucket.
	Endpoint string `json:"endpoint"`
	Region   string `json:"region"`
	Bucket   string `json:"bucket"`
	// Prefix precedes the shard name in object keys.
	Prefix string `json:"prefix,omitempty"`
	// Mode stays empty if the file omits it, so that an earlier release can read the nodes' files.
	Mode MirrorMode `json:"mode,omitempty"`
	// IsBackupOnly says that monitors do not read the bucket, although a shard has its own monitoring prefix.
	IsBackupOnly bool `json:"backup_only,omitempty"`
	// CredentialsFile is an AWS shared credentials file. Sequencer and storage nodes read it.
	CredentialsFile string `json:"credentials_file,omitempty"`
	// UsesDefaultCredentials replaces CredentialsFile by the sources that AWS tools search.
	UsesDefaultCredentials bool `json:"default_credentials,omitempty"`

	// scalar is set if the section is no mapping. Only "none" is valid.
	scalar string
}

// IsZero reports whether the section is absent.
func (m Mirror) IsZero() bool { return m == Mirror{} }

// mirrorFields is Mirror without its YAML methods.
type mirrorFields Mirror

// MarshalYAML implements yaml.InterfaceMarshaler.
func (m Mirror) MarshalYAML() (any, error) {
	if m.scalar != "" {
		return m.scalar, nil
	}
	return mirrorFields(m), nil
}

// UnmarshalYAML implements yaml.InterfaceUnmarshaler.
func (m *Mirror) UnmarshalYAML(unmarshal func(any) error) error {
	if unmarshal(&m.scalar) == nil {
		return nil
	}
	return unmarshal((*mirrorFields)(m))
}

// DeclinesMirror reports whether the section or its mirror is "none".
func (e OutsideEvidence) DeclinesMirror() bool { return e.IsNone || e.Mirror.scalar == noEvidence }

// HasMirror reports whether a mirror is configured.
func (e OutsideEvidence) HasMirror() bool { return e.Mirror != Mirror{scalar: e.Mirror.scalar} }

// WaitsForMirror reports whether a mirror is configured in synchronous mode.
func (e OutsideEvidence) WaitsForMirror() bool {
	return e.HasMirror() && e.Mirror.Mode != MirrorAsynchronous
}

// UsesMirror reports whether a node with roles reads or writes the mirror, or proposes its mode.
func UsesMirror(hasRole func(topology.Role) bool) bool {
	return hasRole(topology.RoleSequencer) || hasRole(topology.RoleStorage)
}

// HasSources reports whether a witness or a mirror is configured.
func (e OutsideEvidence) HasSources() bool { return e.CountSources() > 0 }

// CountSources counts the witnesses and the mirror.
func (e OutsideEvidence) CountSources() int {
	if e.HasMirror() {
		return len(e.Witnesses) + 1
	}
	return len(e.Witnesses)
}

// IsZero reports whether the section is absent: it has no source and does not say "none".
func (e OutsideEvidence) IsZero() bool {
	return !e.IsNone && !e.isInvalid && e.Mirror.scalar == "" && !e.HasSources()
}

// evidenceFields is OutsideEvidence without its YAML methods.
type evidenceFields OutsideEvidence

// MarshalYAML implements yaml.InterfaceMarshaler.
func (e OutsideEvidence) MarshalYAML() (any, error) {
	if !e.HasSources() {
		return noEvidence, nil
	}
	return evidenceFields(e), nil
}

// UnmarshalYAML implements yaml.InterfaceUnmarshaler.
func (e *OutsideEvidence) UnmarshalYAML(unmarshal func(any) error) error {
	var word string
	if unmarshal(&word) != nil {
		return unmarshal((*evidenceFields)(e))
	}
	e.IsNone, e.isInvalid = word == noEvidence, word != noEvidence
	return nil
}

// checkURL returns the path of a valid URL.
func (p *Problems) checkURL(field, text string) (path string) {
	parsed, err := url.Parse(text)
	isValid := err == nil && (parsed.Scheme == "https" || parsed.Scheme == "http") && parsed.Host != "" &&
		parsed.User == nil && !strings.ContainsAny(text, "?#")
	p.Require(isValid, field, "must be an https or http URL without credentials, query or fragment")
	if !isValid {
		return ""
	}
	return parsed.Path
}

// CheckCosignerName applies the length limit of c2sp.org/tlog-cosignature to an origin or a witness's name.
func CheckCosignerName(name string) error {
	const maxNameBytes = 255
	if len(name) > maxNameBytes {
		return fmt.Errorf("the name has %d bytes, but tlog-cosignature permits at most %d", len(name), maxNameBytes)
	}
	return nil
}

func (e OutsideEvidence) validate(p *Problems) {
	p.Require(!e.isInvalid, "outside_evidence", `must be "none", or a mapping with witnesses or a mirror`)
	names := map[string]bool{}
	for i, witness := range e.Witnesses {
		field := fmt.Sprintf("outside_evidence.witnesses[%d]", i)
		p.checkURL(field+".url", witness.URL)
		if witness.MonitoringURL != "" {
			p.checkURL(field+".monitoring_url", witness.MonitoringURL)
		}
		name, rest, _ := strings.Cut(witness.VerifierKey, "+")
		p.Require(name != "" && strings.Contains(rest, "+"), field+".verifier_key", "must have the form NAME+KEY_ID+KEY")
		p.RequireSuccess(field+".verifier_key", CheckCosignerName(name))
		p.Require(!names[name], field+".verifier_key", "witness %q is listed twice", name)
		names[name] = true
	}
	const field = "outside_evidence.mirror"
	p.Require(e.Mirror.scalar == "" || e.DeclinesMirror(), field, `must be "none" or a mapping`)
	if e.HasMirror() {
		p.Require(len(p.checkURL(field+".endpoint", e.Mirror.Endpoint)) <= 1, field+".endpoint", "must have no path; use bucket and prefix")
		p.Require(slices.Contains([]MirrorMode{"", MirrorSynchronous, MirrorAsynchronous}, e.Mirror.Mode), field+".mode",
			"is %q, but must be %q or %q", e.Mirror.Mode, MirrorSynchronous, MirrorAsynchronous)
		p.requireValue(field+".region", e.Mirror.Region)
		p.RequireSuccess(field+".bucket", s3utils.CheckValidBucketName(e.Mirror.Bucket))
		p.Require((e.Mirror.CredentialsFile == "") == e.Mirror.UsesDefaultCredentials, field+".credentials_file", "is required, or else default_credentials: true, but not both")
	}
}
