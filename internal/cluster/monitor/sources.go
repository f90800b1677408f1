package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// MaxPenalty is that of a source that has just been demoted.
const MaxPenalty = 2 * time.Second

// Demote puts a source last, at once and briefly, after it has failed, lost to a hedge, or given a stale or wrong answer.
func (m *Monitor) Demote(kind Kind, name topology.NodeName) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getSeries(kind, name).demotionTime = m.now().Add(MaxPenalty)
}

// GetPenalty returns 0 for a source that is neither demoted nor late. Sources with a lower penalty come first.
// A late node still asks itself, since all its other calls are late too.
func (m *Monitor) GetPenalty(kind Kind, name topology.NodeName) (penalty time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLate := name != m.self && m.isLate(name)
	if s := m.series[kind][name]; s != nil {
		now := m.now()
		penalty, isLate = max(0, s.demotionTime.Sub(now)), isLate || s.verdict.isLate(now)
	}
	if isLate {
		return max(penalty, MaxPenalty/2)
	}
	return penalty
}

// SortSources moves the names that have a penalty to the end, and returns names.
func (m *Monitor) SortSources(kind Kind, names []topology.NodeName) []topology.NodeName {
	penalties := map[topology.NodeName]time.Duration{}
	for _, name := range names {
		if penalty := m.GetPenalty(kind, name); penalty > 0 {
			penalties[name] = penalty
		}
	}
	slices.SortStableFunc(names, func(x, y topology.NodeName) int { return cmp.Compare(penalties[x], penalties[y]) })
	return names
}

// GetHedgeDelay returns how long a call of kind waits for one source before it asks the next as well.
func (m *Monitor) GetHedgeDelay(kind Kind) time.Duration {
	return max(m.hedgeDelays[kind].GetDelay(), time.Duration(m.minHedgeDelay.Load()))
}

// SetMinHedgeDelay lets a test that counts calls exclude hedging, and so the demotions that follow it.
func (m *Monitor) SetMinHedgeDelay(delay time.Duration) { m.minHedgeDelay.Store(int64(delay)) }

// MeasureCall runs one attempt of a hedged call, whose ctx ends when another attempt has won. It records
// a success, and demotes a source that was abandoned after the hedge delay.
func (m *Monitor) MeasureCall(ctx context.Context, kind Kind, name topology.NodeName, call func() error) error {
	startTime, hedgeDelay := m.now(), m.GetHedgeDelay(kind)
	err := call()
	switch latency := m.now().Sub(startTime); {
	case ctx.Err() != nil && latency >= hedgeDelay:
		m.Demote(kind, name)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.getSeries(kind, name).addDelay(latency)
	case err == nil:
		m.RecordCall(kind, name, latency)
	}
	return err
}

// Hedge returns the first success of call. It asks names in their order, but those with a penalty last.
func Hedge[Value any](
	ctx context.Context, m *Monitor, kind Kind, names []topology.NodeName, call func(context.Context, topology.NodeName) (Value, error),
) (Value, error) {
	sources := m.SortSources(kind, slices.Clone(names))
	return hedge.Read(ctx, sources, m.GetHedgeDelay(kind), func(ctx context.Context, name topology.NodeName) (value Value, err error) {
		err = m.MeasureCall(ctx, kind, name, func() error {
			value, err = call(ctx, name)
			return err
		})
		return value, err
	})
}
