package admission

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// The slowdown is the square of the excess latency in units of toleratedExcessLatency, up
// to maxSlowdown. A small excess therefore does not slow repair, and the slowdown reaches
// its maximum well before the load balancer begins to retry submissions.
const (
	toleratedExcessLatency = 60 * time.Millisecond
	maxSlowdown            = 8
)

// Pacer limits the rate of background work, and divides it by a slowdown while new
// entries are delayed. Amounts are in the unit of Limiter.
type Pacer struct {
	Limiter *rate.Limiter
	// Congestion is nil for work that is never slowed.
	Congestion *Congestion
}

// WaitForBudget returns once amount is within the current rate, or ctx ends.
func (p Pacer) WaitForBudget(ctx context.Context, amount int) error {
	return p.chargeLimiter(ctx, amount*p.computeSlowdown())
}

// WaitIfCongested is like WaitForBudget, but work at a slowdown of 1 is unlimited.
func (p Pacer) WaitIfCongested(ctx context.Context, amount int) error {
	return p.chargeLimiter(ctx, amount*(p.computeSlowdown()-1))
}

func (p Pacer) computeSlowdown() int {
	if p.Congestion == nil {
		return 1
	}
	ratio := p.Congestion.GetExcessLatency().Seconds() / toleratedExcessLatency.Seconds()
	return int(min(max(1, ratio*ratio), maxSlowdown))
}

func (p Pacer) chargeLimiter(ctx context.Context, amount int) error {
	for ; amount > 0; amount -= p.Limiter.Burst() {
		if err := p.Limiter.WaitN(ctx, min(amount, p.Limiter.Burst())); err != nil {
			return err
		}
	}
	return ctx.Err()
}
