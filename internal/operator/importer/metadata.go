package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
)

func readSourceMetadata(ctx context.Context, source staticlog.Source) (file metadata.Log, _ error) {
	content, err := source(ctx, metadata.LogPath)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err != nil {
		return file, fmt.Errorf("source: %s: %w", metadata.LogPath, err)
	}
	return file, nil
}

// ReadSourceSettings returns the lines of a cluster file that preserve the source's metadata.
func ReadSourceSettings(ctx context.Context, source staticlog.Source) ([]string, error) {
	file, err := readSourceMetadata(ctx, source)
	if err != nil {
		return nil, err
	}
	lines := formatSettings(convertMetadata(file))
	if name := cmp.Or(file.FriendlyName, file.Description); name != "" {
		lines = append(lines, fmt.Sprintf("friendly_name: %q", name))
	}
	return lines, nil
}

func convertMetadata(file metadata.Log) config.Shard {
	shard := config.Shard{NotAfterStart: file.Interval.Start, NotAfterLimit: file.Interval.End, RequireServerAuth: file.IsTLSOnly}
	_, shard.Origin, _ = strings.Cut(strings.TrimRight(cmp.Or(file.Submission.URL, file.SubmissionURL), "/"), "://")
	shard.MonitoringURL = cmp.Or(file.Monitoring.URL, file.MonitoringURL)
	return shard
}

// formatSettings omits the fields that a source's metadata does not state.
func formatSettings(shard config.Shard) (lines []string) {
	if shard.Origin != "" {
		lines = append(lines, fmt.Sprintf("origin: %q", shard.Origin))
	}
	if shard.MonitoringURL != "" {
		lines = append(lines, fmt.Sprintf("monitoring_url: %q", config.Metadata{}.FormatMonitoringURL(shard)))
	}
	if !shard.NotAfterLimit.IsZero() {
		lines = append(lines, "not_after_start: "+shard.NotAfterStart.UTC().Format(time.RFC3339Nano), "not_after_limit: "+shard.NotAfterLimit.UTC().Format(time.RFC3339Nano))
	}
	return append(lines, fmt.Sprintf("require_server_auth: %t", shard.RequireServerAuth))
}

// getShard returns the shard's configuration, with its effective MonitoringURL.
func (m *Importer) getShard() config.Shard {
	shard := m.Cluster.Config.Shards[slices.Index(m.Cluster.ListShardNames(), m.Log.Name)]
	shard.MonitoringURL = m.Cluster.Config.Metadata.FormatMonitoringURL(shard)
	return shard
}

// CheckMetadata returns an error if the cluster would advertise or accept something else
// than the source's metadata states. A source need not have metadata.
func (m *Importer) CheckMetadata(ctx context.Context, isFrozen bool) error {
	file, err := readSourceMetadata(ctx, m.Source)
	if errors.Is(err, staticlog.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if !isFrozen && (file.Status == metadata.ReadOnly || file.Status == metadata.Inactive || file.FinalTreeHead != nil) {
		return fmt.Errorf("the source's %s announces that the log accepts no more entries; add --read-only, or --allow-metadata-change", metadata.LogPath)
	}
	expected, configured := formatSettings(convertMetadata(file)), formatSettings(m.getShard())
	if missing := slices.DeleteFunc(expected, func(line string) bool { return slices.Contains(configured, line) }); len(missing) > 0 {
		return fmt.Errorf("the shard differs from the source's %s; give it these fields and run `tilelog apply`, or add --allow-metadata-change:\n    %s",
			metadata.LogPath, strings.Join(missing, "\n    "))
	}
	return nil
}

// CheckNodeSettings returns an error unless the running nodes have the shard's settings from the operator directory.
func (m *Importer) CheckNodeSettings(ctx context.Context) error {
	expected := m.Cluster.Config.Metadata.ComputeShardDigests(m.Cluster.Config.Shards)[m.Log.Name]
	for _, node := range m.Cluster.DescribeMembers(ctx) {
		if node.State != topology.StateDown && node.ShardDigests[m.Log.Name] != expected {
			return fmt.Errorf("node %s runs with other URLs or another policy for shard %s than the operator directory; run `tilelog apply`", node.Name, m.Log.Name)
		}
	}
	return nil
}
