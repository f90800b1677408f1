package traffic

import (
	"cmp"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	setCount      = 512
	entriesPerSet = 8
	// bytesPerRequest converts bytes to requests, so that eviction spares a client that is heavy in either.
	bytesPerRequest = 16 << 10
)

var setSeed = maphash.MakeSeed()

// clientTable is a set-associative cache that evicts the lightest client. Clients never share an
// entry, so an eviction can only undercount a client, and never refuses a request.
type clientTable [setCount]clientSet

type clientSet struct {
	mutex sync.Mutex
	// total includes the evicted clients.
	total   window
	entries [entriesPerSet]clientEntry
}

type clientEntry struct {
	client admission.Client
	counts window
	// refillTime, relative to processStart, is when the client's token bucket is full again.
	refillTime time.Duration
}

func (e *clientEntry) computeWeight(now period) float64 {
	counts := e.counts.sumCounts(now)
	return counts.Requests + counts.Bytes/bytesPerRequest
}

func (t *clientTable) lockSet(client admission.Client) *clientSet {
	set := &t[maphash.Comparable(setSeed, netip.Addr(client).As16())%setCount]
	set.mutex.Lock()
	return set
}

func (s *clientSet) findOrAddEntry(client admission.Client, now period) *clientEntry {
	for i := range s.entries {
		if s.entries[i].client == client {
			return &s.entries[i]
		}
	}
	lightest := &s.entries[0]
	for i := range s.entries {
		// A client whose first requests are in flight has only a refillTime.
		entry := &s.entries[i]
		if cmp.Or(cmp.Compare(entry.computeWeight(now), lightest.computeWeight(now)), cmp.Compare(entry.refillTime, lightest.refillTime)) < 0 {
			lightest = entry
		}
	}
	*lightest = clientEntry{client: client}
	return lightest
}

func (t *clientTable) addCounts(client admission.Client, now time.Time, counts Counts) {
	set, current := t.lockSet(client), getPeriod(now)
	defer set.mutex.Unlock()
	set.total.addCounts(current, counts)
	set.findOrAddEntry(client, current).counts.addCounts(current, counts)
}

// takeToken uses a bucket that gains a token every interval, and holds those of one second.
func (t *clientTable) takeToken(client admission.Client, now time.Time, interval time.Duration) bool {
	set, uptime := t.lockSet(client), now.Sub(processStart)
	defer set.mutex.Unlock()
	entry := set.findOrAddEntry(client, getPeriod(now))
	refillTime := max(entry.refillTime, uptime) + interval
	if refillTime > uptime+time.Second {
		return false
	}
	entry.refillTime = refillTime
	return true
}

// listRates returns the rates of all requests, and those of each client in the table.
func (t *clientTable) listRates(now time.Time) (total Counts, clients []ClientRates) {
	current, duration := getPeriod(now), getWindowDuration(now)
	for i := range t {
		set := &t[i]
		set.mutex.Lock()
		total = total.addCounts(set.total.sumCounts(current))
		for _, entry := range &set.entries {
			if counts := entry.counts.sumCounts(current); counts.Requests > 0 {
				clients = append(clients, ClientRates{entry.client.String(), counts.computeRates(duration)})
			}
		}
		set.mutex.Unlock()
	}
	return total.computeRates(duration), clients
}
