package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/operator/importer/fence"
)

const (
	publicRequestTimeout = 10 * time.Second
	maxPublicBodyBytes   = 16 << 20
)

// Rehearse does all that CutOver does before the fence, and runs checkFence unless it is nil.
func (m *Importer) Rehearse(ctx context.Context, cutover Cutover, checkFence fence.Check) error {
	unsealed, err := m.prepareCutover(ctx, cutover)
	if unsealed == nil {
		return cmp.Or(err, ErrCreated)
	}
	unsealed.close()
	if err := m.checkCluster(ctx, unsealed, cutover.IsPinned); err != nil {
		return fmt.Errorf("the cluster cannot take over: %w", err)
	}
	if checkFence == nil {
		return nil
	}
	if err := checkFence(ctx, m.Log, m.Source); err != nil {
		return fmt.Errorf("the fence would fail: %w", err)
	}
	return nil
}

// CheckPublicURLs requests the shard's advertised URLs from the load balancer at balancerURL,
// because their host names still resolve to the source.
func (m *Importer) CheckPublicURLs(ctx context.Context, balancerURL string, includesMonitoring bool) error {
	balancer, err := url.Parse(balancerURL)
	if err != nil || balancer.Host == "" || balancer.Scheme != "https" && balancer.Scheme != "http" {
		return fmt.Errorf("--load-balancer is %q, expected an https or http URL", balancerURL)
	}
	shard := m.getShard()
	prefixes := []string{shard.FormatSubmissionURL()}
	if includesMonitoring {
		prefixes = append(prefixes, shard.MonitoringURL)
	}
	for _, prefix := range prefixes {
		content, err := fetchThroughBalancer(ctx, balancer, prefix+metadata.LogPath)
		if err != nil {
			return err
		}
		var file metadata.Log
		if json.Unmarshal(content, &file) != nil || !bytes.Equal(file.ID, m.Log.ID[:]) || file.ShardName != string(m.Log.Name) {
			return fmt.Errorf("%s answers %s with something other than this cluster's shard %s", balancerURL, prefix, m.Log.Name)
		}
	}
	// A load balancer may route the submission API separately.
	_, err = fetchThroughBalancer(ctx, balancer, prefixes[0]+"ct/v1/get-roots")
	return err
}

// fetchThroughBalancer takes the Host field and the TLS server name from publicURL. It follows no redirect.
func fetchThroughBalancer(ctx context.Context, balancer *url.URL, publicURL string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, publicRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, publicURL, nil)
	if err != nil {
		return nil, err
	}
	request.URL.Scheme = balancer.Scheme
	transport := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(balancer.Hostname(), cmp.Or(balancer.Port(), balancer.Scheme)))
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s through %s: %w", publicURL, balancer.Host, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s through %s: status %d", publicURL, balancer.Host, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxPublicBodyBytes))
}
