// Package traffic accounts for the requests of one public API: the heaviest clients,
// their rate limit, and recent errors. Its memory does not depend on the number of clients.
package traffic

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	// samplesPerCause keeps a frequent cause from displacing the samples of a rare one.
	samplesPerCause = 3
	// sampleInterval bounds the cost of formatting messages.
	sampleInterval  = time.Second
	maxSampleLength = 400
)

// Limit is the rate of requests that one node accepts from one client.
type Limit struct {
	// RequestsPerSecond is also the largest burst. Zero sets no limit.
	RequestsPerSecond uint32
	Exempt            []netip.Prefix
}

// Meter is safe for concurrent use. The zero value has no limit.
type Meter struct {
	Limit Limit

	clients clientTable

	mutex sync.Mutex
	// causes is bounded, because every refusal.Kind is a constant.
	causes map[refusal.Kind]*causeRecord
}

type causeRecord struct {
	counts window
	// samples are ordered from newest to oldest.
	samples []Sample
}

// AdmitRequest returns a refusal if client exceeds the limit.
func (m *Meter) AdmitRequest(client admission.Client, now time.Time) error {
	if m.Limit.RequestsPerSecond == 0 || slices.ContainsFunc(m.Limit.Exempt, client.AsPrefix().Overlaps) ||
		m.clients.takeToken(client, now, time.Second/time.Duration(m.Limit.RequestsPerSecond)) {
		return nil
	}
	return refusal.RateLimit.Errorf("client %s exceeds the limit of %d requests per second", client, m.Limit.RequestsPerSecond)
}

// RecordRequest counts a request with a body of byteCount. err is nil for a success.
func (m *Meter) RecordRequest(client admission.Client, now time.Time, shard ct.ShardName, byteCount int, err error) {
	counts := Counts{Requests: 1, Bytes: float64(byteCount)}
	if err != nil {
		counts.Errors = 1
		m.recordError(client, now, shard, err)
	}
	m.clients.addCounts(client, now, counts)
}

// RecordBytes counts a part of a response body.
func (m *Meter) RecordBytes(client admission.Client, now time.Time, byteCount float64) {
	m.clients.addCounts(client, now, Counts{Bytes: byteCount})
}

func (m *Meter) recordError(client admission.Client, now time.Time, shard ct.ShardName, err error) {
	kind := refusal.GetKind(err)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.causes == nil {
		m.causes = map[refusal.Kind]*causeRecord{}
	}
	record := m.causes[kind]
	if record == nil {
		record = new(causeRecord)
		m.causes[kind] = record
	}
	record.counts.addCounts(getPeriod(now), Counts{Errors: 1})
	if len(record.samples) == 0 || now.Sub(record.samples[0].Time) >= sampleInterval {
		sample := Sample{Time: now, Client: client.String(), Shard: truncateText(string(shard)), Message: truncateText(err.Error())}
		record.samples = append([]Sample{sample}, record.samples[:min(len(record.samples), samplesPerCause-1)]...)
	}
}

// truncateText returns a copy, which retains no request buffer.
func truncateText(text string) string { return fmt.Sprintf("%.*s", maxSampleLength, text) }
