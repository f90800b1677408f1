package operator

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

// formatTable aligns tab-separated header and rows. Empty cells become "-".
func formatTable(header string, rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, header)
	for _, row := range rows {
		for i, cell := range row {
			row[i] = cmp.Or(replaceControls(cell), "-")
		}
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // A strings.Builder does not fail.
	return text.String()
}

// replaceControls keeps text from other machines from controlling the terminal.
func replaceControls(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

func joinNames[Name ~string](names []Name) string {
	texts := make([]string, len(names))
	for i, name := range names {
		texts[i] = string(name)
	}
	return strings.Join(texts, ",")
}

func formatTime(instant time.Time, layout string) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(layout)
}

func formatReport(report diagnosis.Report) string {
	var text strings.Builder
	text.WriteString(map[diagnosis.Health]string{
		diagnosis.Healthy: "The cluster is healthy.\n", diagnosis.Degraded: "The cluster is degraded.\n", diagnosis.Outage: "The cluster has an OUTAGE.\n",
	}[report.Health])
	for _, finding := range report.Findings {
		lines := []string{"Effect:    " + finding.Effect, "Next step: " + finding.NextStep}
		for _, detail := range finding.Details {
			lines = append(lines, "- "+detail)
		}
		fmt.Fprintf(&text, "\n%s%s\n", replaceControls(finding.Cause), formatList(lines))
	}
	return text.String()
}

// FormatClients returns tables of the heaviest clients and of the samples of errors.
func (s Status) FormatClients() string {
	formatRate := func(rate float64) string { return fmt.Sprintf("%.1f", rate) }
	var clientRows, errorRows [][]string
	addRows := func(api string, report traffic.Report) {
		for _, item := range report.Clients {
			rates := item.PerSecond
			clientRows = append(clientRows, []string{api, item.Client, formatRate(rates.Requests), formatRate(rates.Errors), humanize.Bytes(uint64(rates.Bytes))})
		}
		for _, item := range report.Errors {
			for _, sample := range item.Samples {
				errorRows = append(errorRows, []string{api, fmt.Sprint(item.Status, " ", item.Cause), formatRate(item.PerSecond),
					formatTime(sample.Time, time.RFC3339), sample.Client, sample.Shard, sample.Message})
			}
		}
	}
	addRows("submit", s.Submissions)
	addRows("read", s.Reads)
	return formatTable("API\tCLIENT\tREQUESTS/S\tERRORS/S\tBYTES/S", clientRows) + "\n" + formatTable("API\tERROR\tERRORS/S\tSAMPLE TIME\tCLIENT\tSHARD\tMESSAGE", errorRows)
}

// String returns the findings, a table of the nodes and a table of the shards.
func (s Status) String() string {
	if len(s.Nodes) == 0 {
		return strings.TrimSuffix(formatReport(s.Report), "\n")
	}
	var nodeRows, shardRows [][]string
	for _, node := range s.Nodes {
		state := string(node.State)
		if node.Draining {
			state += ",draining"
		}
		nodeRows = append(nodeRows, []string{string(node.Name), state, node.Host, node.Zone, joinNames(node.Roles),
			humanize.Bytes(node.FreeBytes), formatTime(node.CertificateExpiry, time.DateOnly), node.Version})
	}
	for _, shard := range s.Shards {
		shardRows = append(shardRows, []string{string(shard.Name), string(shard.State), shard.formatTreeSize(), shard.formatSegmentCount(),
			string(shard.Sequencer), joinNames(shard.WriteSet), formatTime(shard.CheckpointTime, time.RFC3339), shard.formatMirrorMode()})
	}
	return formatReport(s.Report) + "\n" + formatTable("NODE\tSTATE\tHOST\tZONE\tROLES\tFREE\tCERTIFICATE EXPIRY\tVERSION", nodeRows) + "\n" +
		strings.TrimSuffix(formatTable("SHARD\tSTATE\tENTRIES\tSEGMENTS\tSEQUENCER\tWRITE SET\tCHECKPOINT\tCOMMITS", shardRows), "\n")
}

// String returns a table of the shards' identities.
func (l ShardList) String() string {
	var rows [][]string
	for _, shard := range l {
		rows = append(rows, []string{string(shard.Name), string(shard.State), shard.formatTreeSize(), formatTime(shard.NotAfterStart, time.DateOnly),
			formatTime(shard.NotAfterLimit, time.DateOnly), shard.Origin, base64.StdEncoding.EncodeToString(shard.LogID)})
	}
	return strings.TrimSuffix(formatTable("SHARD\tSTATE\tENTRIES\tSTART\tLIMIT\tORIGIN\tLOG ID", rows), "\n")
}

// formatTreeSize returns "" if the size is unknown.
func (s ShardStatus) formatTreeSize() string {
	if s.CheckpointTime.IsZero() {
		return ""
	}
	return fmt.Sprint(s.TreeSize)
}

// formatMirrorMode returns "" if the mode is unknown.
func (s ShardStatus) formatMirrorMode() string {
	switch {
	case s.CheckpointTime.IsZero():
		return ""
	case s.EntryObstacle != "":
		return s.MirrorMode.String() + ",entering"
	case s.IsBucketIncomplete():
		return s.MirrorMode.String() + ",incomplete"
	default:
		return s.MirrorMode.String()
	}
}

// formatSegmentCount returns "" if the count is unknown.
func (s ShardStatus) formatSegmentCount() string {
	if !s.hasSegmentCounts {
		return ""
	}
	return fmt.Sprint(s.Segments.CountAll())
}

// formatList starts a new, indented line for each item.
func formatList(items []string) string {
	var text strings.Builder
	for _, item := range items {
		text.WriteString("\n  " + replaceControls(item))
	}
	return text.String()
}
