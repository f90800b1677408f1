package traffic

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// reportedClientCount applies to the ranking by requests, and again to that by bytes.
const reportedClientCount = 10

// Report describes the last 10 to 20 s of one API, on one node or on several.
type Report struct {
	PerSecond Counts `json:"per_second"`
	// Clients are the heaviest, ordered by requests.
	Clients []ClientRates `json:"clients,omitempty"`
	// Errors has each cause that has occurred since the node's start, the most frequent first.
	Errors []ErrorRate `json:"errors,omitempty"`
}

// ClientRates has lower bounds of the rates of an IPv4 address or an IPv6 prefix.
type ClientRates struct {
	Client    string `json:"client"`
	PerSecond Counts `json:"per_second"`
}

// ErrorRate describes the error responses with one cause.
type ErrorRate struct {
	Status    int           `json:"status"`
	Cause     refusal.Cause `json:"cause"`
	PerSecond float64       `json:"per_second"`
	// Samples are ordered from newest to oldest, and do not expire.
	Samples []Sample `json:"samples"`
}

// Sample is one error response. Shard and Message may contain a client's text.
type Sample struct {
	Time    time.Time `json:"time"`
	Client  string    `json:"client"`
	Shard   string    `json:"shard"`
	Message string    `json:"message"`
}

// BuildReport describes the requests that precede now.
func (m *Meter) BuildReport(now time.Time) (report Report) {
	report.PerSecond, report.Clients = m.clients.listRates(now)
	m.mutex.Lock()
	for kind, record := range m.causes {
		rates := record.counts.sumCounts(getPeriod(now)).computeRates(getWindowDuration(now))
		report.Errors = append(report.Errors, ErrorRate{kind.Status, kind.Cause, rates.Errors, record.samples})
	}
	m.mutex.Unlock()
	return report.rankItems()
}

// MergeReports sums the reports of several nodes.
func MergeReports(reports []Report) (merged Report) {
	clients, causes := map[string]Counts{}, map[refusal.Cause]ErrorRate{}
	for _, report := range reports {
		merged.PerSecond = merged.PerSecond.addCounts(report.PerSecond)
		for _, item := range report.Clients {
			clients[item.Client] = clients[item.Client].addCounts(item.PerSecond)
		}
		for _, item := range report.Errors {
			item.PerSecond += causes[item.Cause].PerSecond
			item.Samples = slices.Concat(item.Samples, causes[item.Cause].Samples)
			slices.SortStableFunc(item.Samples, func(a, b Sample) int { return b.Time.Compare(a.Time) })
			item.Samples = item.Samples[:min(len(item.Samples), samplesPerCause)]
			causes[item.Cause] = item
		}
	}
	for client, rates := range clients {
		merged.Clients = append(merged.Clients, ClientRates{client, rates})
	}
	merged.Errors = slices.Collect(maps.Values(causes))
	return merged.rankItems()
}

func (r Report) rankItems() Report {
	slices.SortFunc(r.Errors, func(a, b ErrorRate) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Cause, b.Cause))
	})
	slices.SortFunc(r.Clients, func(a, b ClientRates) int {
		return cmp.Or(cmp.Compare(b.PerSecond.Requests, a.PerSecond.Requests), cmp.Compare(a.Client, b.Client))
	})
	if len(r.Clients) > reportedClientCount {
		byBytes := slices.SortedStableFunc(slices.Values(r.Clients), func(a, b ClientRates) int { return cmp.Compare(b.PerSecond.Bytes, a.PerSecond.Bytes) })
		isOmitted := func(item ClientRates) bool { return !slices.Contains(byBytes[:reportedClientCount], item) }
		r.Clients = slices.Concat(r.Clients[:reportedClientCount], slices.DeleteFunc(r.Clients[reportedClientCount:], isOmitted))
	}
	return r
}
