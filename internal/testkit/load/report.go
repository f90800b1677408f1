package load

import (
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
)

// ReceiptDeadline is how long after its scheduled time a receipt is useful to a CA.
const ReceiptDeadline = 2 * time.Second

// Report is the result of a run.
type Report struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Start   time.Time `json:"start"`
	// Seconds is the length of the schedule, without the drain.
	Seconds float64 `json:"seconds"`
	// Summary covers all valid submissions.
	Summary
	// ReceiptsPerSecond counts the receipts that arrived within Seconds.
	ReceiptsPerSecond float64 `json:"receipts_per_second"`
	// Classes has the keys precertificate, certificate, old, duplicate and invalid.
	Classes map[string]Summary `json:"classes"`
	// Endpoints groups valid submissions by the name of their first endpoint.
	Endpoints map[string]Summary `json:"endpoints"`
	// WriteGaps lists the gaps of at least 50 ms in time order.
	WriteGaps       []history.Gap `json:"write_gaps"`
	LongestWriteGap history.Gap   `json:"longest_write_gap"`
	// Readers has the keys tailing, bulk, poller and probe.
	Readers map[string]ReaderSummary `json:"readers"`
	// StalledConnectionsOpened includes reconnections after the server closed one.
	StalledConnectionsOpened int64            `json:"stalled_connections_opened"`
	Generator                GeneratorSummary `json:"generator"`
}

// Summary describes a group of submissions.
type Summary struct {
	Submissions int64 `json:"submissions"`
	Receipts    int64 `json:"receipts"`
	// FinalErrors counts submissions that ended with a status that clients do not retry.
	FinalErrors int64 `json:"final_errors"`
	// FirstError is the status and response body of the first final error.
	FirstError string `json:"first_error,omitempty"`
	// Unanswered counts submissions that the client stopped retrying.
	Unanswered int64 `json:"unanswered"`
	// Refusals (retryable responses) and TransportErrors count attempts.
	Refusals        int64 `json:"refusals"`
	TransportErrors int64 `json:"transport_errors"`
	// Latency runs from the scheduled send time to the receipt.
	Latency Latency `json:"latency"`
	// AttemptLatency covers each attempt by itself, whatever its outcome.
	AttemptLatency Latency `json:"attempt_latency"`
	// LostIssuanceSeconds is the sum of Lost/Scheduled over Series.
	LostIssuanceSeconds float64  `json:"lost_issuance_seconds"`
	Series              []Second `json:"series"`

	// secondLatencies is parallel to Series.
	secondLatencies []histogram
}

// Second is one element of a time series that begins at Report.Start.
type Second struct {
	// Scheduled counts the submissions scheduled in this second, and Lost those
	// of them without a receipt within ReceiptDeadline.
	Scheduled int64 `json:"scheduled"`
	Lost      int64 `json:"lost"`
	// Latency covers the submissions scheduled in this second.
	Latency Latency `json:"latency,omitzero"`
	// Receipts and Refusals count the responses that arrived in this second.
	Receipts int64 `json:"receipts"`
	Refusals int64 `json:"refusals"`
	// Timeouts and ConnectionErrors count the attempts that ended in this second without a response.
	Timeouts         int64 `json:"timeouts,omitzero"`
	ConnectionErrors int64 `json:"connection_errors,omitzero"`
	// Connections counts those opened for submissions. Only the series of all valid submissions has it.
	Connections int64 `json:"connections,omitzero"`
}

// Latency holds quantiles in milliseconds.
type Latency struct {
	P50  float64 `json:"p50_ms"`
	P90  float64 `json:"p90_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

// ReaderSummary describes all readers of one kind.
type ReaderSummary struct {
	Requests int64 `json:"requests"`
	Failures int64 `json:"failures"`
	// Bytes counts response bodies as transferred.
	Bytes   int64 `json:"bytes"`
	Entries int64 `json:"entries"`
	// EntriesPerSecond is the total, and MinEntriesPerSecond that of the slowest reader.
	EntriesPerSecond    float64 `json:"entries_per_second"`
	MinEntriesPerSecond float64 `json:"min_entries_per_second"`
	CheckpointLatency   Latency `json:"checkpoint_latency"`
	TileLatency         Latency `json:"tile_latency"`
}

// GeneratorSummary tells whether the client limited the measurement.
type GeneratorSummary struct {
	// FellBehind means that the figures include significant client delay.
	FellBehind bool `json:"fell_behind"`
	// SendLag runs from the scheduled send time to the first attempt.
	SendLag Latency `json:"send_lag"`
	// StarvedSeconds is how long the schedule waited for leaves.
	StarvedSeconds float64 `json:"starved_seconds"`
	// CPUSeconds is the CPU time of the whole process since Report.Start.
	CPUSeconds float64 `json:"cpu_seconds"`
	// ConnectionsOpened includes those of readers.
	ConnectionsOpened int64 `json:"connections_opened"`
	// CorpusExhausted means that the end of the corpus ended the run.
	CorpusExhausted bool `json:"corpus_exhausted"`
}
