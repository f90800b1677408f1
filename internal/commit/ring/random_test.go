package ring_test

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

var seedCount = flag.Uint64("seeds", 150, "number of schedules of TestCompetingWriters")

// competition runs terms that only the ring fences, and asserts the properties of model/mirror_ring.pml.
type competition struct {
	*fixture
	// signed is the latest head that any term has confirmed. Only its entries are ever uploaded as tiles.
	signed       protocol.Head
	signedNumber uint64
	tiledSize    ct.TreeSize
	writers      []*ring.Writer
	isStopped    bool
}

func (c *competition) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)>>c.random.IntN(5) + 1))
}

func (c *competition) drawHint() uint64 {
	return []uint64{0, c.signedNumber, c.signedNumber, c.random.Uint64N(c.signedNumber + 20)}[c.random.IntN(4)]
}

func (c *competition) requireExtends(later, earlier protocol.Head) {
	require.GreaterOrEqual(c.t, later.Timestamp, earlier.Timestamp, "a signed head is lost")
	require.True(c.t, bytes.HasPrefix(c.trees[later.Root], c.trees[earlier.Root]), "a fork at sizes %d and %d", later.Size, earlier.Size)
}

func (c *competition) sign(head protocol.Head, number uint64) {
	if number < c.signedNumber {
		c.requireExtends(c.signed, head)
		return
	}
	c.requireExtends(head, c.signed)
	c.signed, c.signedNumber = head, number
	c.requireExtends(c.inspect(number).Head, head)
}

// checkBucket requires that the tiles and the chain hold all that was signed, whatever the hint.
func (c *competition) checkBucket() {
	state := c.inspect(0)
	require.Empty(c.t, state.RestoreEvidence)
	c.requireExtends(state.Head, c.signed)
	require.True(c.t, state.IsComplete())
	require.LessOrEqual(c.t, state.CoveredSize, c.tiledSize)
	c.requireEntries(state)
	require.Equal(c.t, state.Number, c.inspect(c.drawHint()).Number)
}

// startTerm pauses between its steps, and may stop after its claim.
func (c *competition) startTerm() {
	r, signedBefore := ring.New(c.options), c.signed
	r.Find(c.drawHint(), func(state ring.State, err error) {
		if err != nil {
			return
		}
		c.requireExtends(state.Head, signedBefore)
		c.After(c.drawDuration(3*time.Second), func() {
			if state.HasMissingKeys {
				r.CreateKeys(state, func(error) {})
				return
			}
			require.Empty(c.t, state.RestoreEvidence)
			c.claimAndAppend(r, state)
		})
	})
}

func (c *competition) claimAndAppend(r *ring.Ring, state ring.State) {
	r.Claim(state, ring.Claim{Epoch: c.newEpoch()}, func(writer *ring.Writer, err error) {
		if err != nil || c.random.IntN(4) == 0 {
			return
		}
		c.writers = append(c.writers, writer)
		head := state.Head
		advance := func() {
			c.sign(writer.GetConfirmed())
			if renewed, isIdle := writer.GetState(); isIdle && !c.isStopped && c.random.IntN(30) == 0 {
				writer.Close()
				c.claimAndAppend(r, renewed)
			} else if !c.isStopped && writer.CanAppend() {
				commit := c.newCommit(head, c.random.IntN(3))
				head = commit.Head
				writer.Append(commit)
				writer.CanAppend()
			}
		}
		writer.SetCallback(advance)
		advance()
	})
}

func (c *competition) uploadTiles() {
	c.tiledSize += ct.TreeSize(c.random.Uint64N(uint64(c.signed.Size-c.tiledSize) + 1))
	for _, writer := range c.writers {
		writer.SetCoveredSize(c.tiledSize)
	}
}

func TestCompetingWriters(t *testing.T) {
	t.Parallel()
	runCompetitions(t, false)
}

func TestCompetingWritersWithoutTagsInTheListing(t *testing.T) {
	t.Parallel()
	runCompetitions(t, true)
}

func runCompetitions(t *testing.T, listsOnlyKeys bool) {
	var lapCount uint64
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			slotCount := 2 + int(seed%11)
			c := &competition{fixture: newFixture(t, seed, slotCount, 1+int(seed/11)%min(4, slotCount-1))}
			c.options.MinInterval = time.Millisecond + c.drawDuration(300*time.Millisecond)
			c.network.P99Latency, c.network.MaxDelay = c.drawDuration(4*time.Second), 20*time.Second
			c.network.LossChance, c.network.DelayChance = c.random.Float64()/8, c.random.Float64()/5
			c.bucket.LimitsWrites, c.bucket.OnWrite = seed%2 == 0, func(int) { c.checkBucket() }
			c.bucket.ListsOnlyKeys = listsOnlyKeys
			tileChance := c.random.Float64()
			for range 60 {
				switch c.runFor(c.drawDuration(4 * time.Second)); {
				case c.random.IntN(3) == 0:
					c.startTerm()
				case c.random.Float64() < tileChance:
					c.uploadTiles()
				}
			}

			// A writer that runs alone can commit, although no more tiles are uploaded.
			c.isStopped, c.network.LossChance, c.network.DelayChance, c.network.P99Latency = true, 0, 0, 0
			c.runFor(time.Minute)
			last := c.takeOver()
			last.commit(1)
			c.sign(last.GetConfirmed())
			c.checkBucket()
			lapCount += c.signedNumber / uint64(slotCount)
		})
	}
	require.Greater(t, lapCount, 2**seedCount, "the schedules must reuse keys")
}
