package throughput

import (
	"context"
	"fmt"
	"path/filepath"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// Mirror describes a cluster's mirror. The zero value is none.
type Mirror struct {
	// Mode is none, asynchronous, synchronous, or default, which omits the field that earlier releases lack.
	Mode string
	// Endpoint is the URL of an s3.Proxy. Conditions apply to the one that is started if it is empty.
	Endpoint   string
	Conditions s3.Conditions
}

func (m Mirror) isEnabled() bool { return m.Mode != "" && m.Mode != "none" }

// NeedsServer reports whether the caller must start a server, and set Endpoint.
func (m Mirror) NeedsServer() bool { return m.isEnabled() && m.Endpoint == "" }

// prepareEvidence writes the credentials to directory, and returns the value of outside_evidence.
func (m Mirror) prepareEvidence(directory string) (string, error) {
	const credentialsFile = "s3-credentials"
	switch {
	case !m.isEnabled():
		return "none", nil
	case m.Endpoint == "":
		return "", fmt.Errorf("the mirror's mode is %s, which requires an endpoint", m.Mode)
	}
	modeField := ""
	if m.Mode != "default" {
		modeField = fmt.Sprintf(", mode: %q", m.Mode)
	}
	return fmt.Sprintf("{mirror: {endpoint: %q, region: us-east-1, bucket: mirror, credentials_file: %s%s}}", m.Endpoint, credentialsFile, modeField),
		harness.WriteS3Credentials(filepath.Join(directory, credentialsFile))
}

// DescribeRequests returns the proxy's counts, or an empty string without a mirror.
func (m Mirror) DescribeRequests(ctx context.Context) string {
	if !m.isEnabled() {
		return ""
	}
	counts, err := fetchBody(ctx, m.Endpoint+s3.CountsPath, adminTimeout)
	if err != nil {
		return fmt.Sprintf("The mirror's requests are unknown: %v\n", err)
	}
	return fmt.Sprintf("Requests to the mirror (%s mode, simulated service) since its start:\n%s", m.Mode, counts)
}
