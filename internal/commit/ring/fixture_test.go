package ring_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The ring does not parse blocks, so an entry is a random value of this length.
const entryBytes = 8

var signer = newSigner(7)

func newSigner(seed byte) *ct.Signer {
	return testutil.Must(ct.NewSigner("shard", "log.example/shard", testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{seed}, 32)))))
}

type event struct {
	time time.Time
	run  func()
}

// clock is a ring.Environment with simulated time.
type clock struct {
	now    time.Time
	random *rand.Rand
	// events is sorted with the next one last.
	events []event
}

func (c *clock) Now() time.Time { return c.now }
func (c *clock) Random() uint64 { return c.random.Uint64() }

func (c *clock) After(delay time.Duration, callback func()) {
	due := c.now.Add(delay)
	index := sort.Search(len(c.events), func(i int) bool { return !c.events[i].time.After(due) })
	c.events = slices.Insert(c.events, index, event{due, callback})
}

func (c *clock) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now.Add(timeout)
	for !condition() {
		last := len(c.events) - 1
		if last < 0 || c.events[last].time.After(deadline) {
			c.now = deadline
			return false
		}
		next := c.events[last]
		c.events, c.now = c.events[:last], next.time
		next.run()
	}
	return true
}

func (c *clock) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

type fixture struct {
	*clock
	t       testing.TB
	bucket  *ringtest.Bucket
	network *ringtest.Network
	options ring.Options
	// trees maps each root to its entries.
	trees        map[ct.Hash][]byte
	epochCounter protocol.EpochCounter
}

func newFixture(t testing.TB, seed uint64, slotCount, maxInFlight int) *fixture {
	c := &clock{now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), random: rand.New(rand.NewPCG(seed, 0))}
	f := &fixture{clock: c, t: t, bucket: ringtest.NewBucket(c.Now), trees: map[ct.Hash][]byte{}}
	f.network = &ringtest.Network{Random: c.random, Schedule: c.After, MedianLatency: 100 * time.Millisecond}
	f.options = ring.Options{
		Signer: signer, Store: f.network.Connect(f.bucket, c.After, nil), Location: "bucket/prefix", Environment: c, SlotCount: slotCount, MaxInFlight: maxInFlight,
	}
	return f
}

func (f *fixture) newEpoch() protocol.Epoch {
	f.epochCounter++
	return protocol.Epoch{Counter: f.epochCounter, Nonce: f.Random(), Owner: "a"}
}

// newCommit extends parent by entryCount entries. The root hashes them all, and the frontier repeats it.
func (f *fixture) newCommit(parent protocol.Head, entryCount int) ring.Commit {
	tree := slices.Clone(f.trees[parent.Root])
	commit := ring.Commit{Start: parent.Size}
	for range entryCount {
		entry := binary.BigEndian.AppendUint64(nil, f.Random())
		tree, commit.Blocks, commit.Issuers = append(tree, entry...), append(commit.Blocks, entry), append(commit.Issuers, entry)
	}
	root := ct.Hash(sha256.Sum256(tree))
	f.trees[root], commit.Frontier = tree, root[:]
	commit.Head = protocol.Head{
		TreeHead:   ct.TreeHead{Size: parent.Size + ct.TreeSize(entryCount), Root: root, Timestamp: parent.Timestamp + 1},
		Membership: protocol.Membership{Current: protocol.WriteSet{"a"}}, Mirror: protocol.MirrorState{Mode: protocol.Synchronous},
	}.Authenticate(signer)
	return commit
}

func await[Value any](c *clock, start func(done func(Value, error))) (value Value, err error) {
	isDone := false
	start(func(v Value, e error) { value, err, isDone = v, e, true })
	if !c.runUntil(time.Minute, func() bool { return isDone }) {
		panic("no callback within 1 minute")
	}
	return value, err
}

func (f *fixture) tryFind(hint uint64) (ring.State, error) {
	return await(f.clock, func(done func(ring.State, error)) { ring.New(f.options).Find(hint, done) })
}

func (f *fixture) find(hint uint64) ring.State {
	f.t.Helper()
	state, err := f.tryFind(hint)
	require.NoError(f.t, err)
	return state
}

// inspect is an atomic find, during which no other event runs.
func (f *fixture) inspect(hint uint64) ring.State {
	c, options := &clock{now: f.now, random: f.random}, f.options
	options.Environment, options.Store = c, (&ringtest.Network{Schedule: c.After}).Connect(f.bucket, c.After, nil)
	return testutil.Must(await(c, func(done func(ring.State, error)) { ring.New(options).Find(hint, done) }))
}

func (f *fixture) createKeys(state ring.State) {
	f.t.Helper()
	_, err := await(f.clock, func(done func(struct{}, error)) {
		ring.New(f.options).CreateKeys(state, func(err error) { done(struct{}{}, err) })
	})
	require.NoError(f.t, err)
}

func (f *fixture) tryClaim(state ring.State, claim ring.Claim) (*ring.Writer, error) {
	return await(f.clock, func(done func(*ring.Writer, error)) { ring.New(f.options).Claim(state, claim, done) })
}

// term is a Writer and the last head that it has sent.
type term struct {
	*ring.Writer
	f    *fixture
	head protocol.Head
}

func (f *fixture) claim(state ring.State) *term {
	f.t.Helper()
	writer, err := f.tryClaim(state, ring.Claim{Epoch: f.newEpoch()})
	require.NoError(f.t, err)
	return &term{writer, f, state.Head}
}

func (f *fixture) takeOver() *term {
	f.t.Helper()
	state := f.find(0)
	if state.HasMissingKeys {
		f.createKeys(state)
		state = f.find(0)
	}
	return f.claim(state)
}

func (t *term) send(commit ring.Commit) {
	t.f.t.Helper()
	require.True(t.f.t, t.f.runUntil(time.Minute, t.CanAppend), "CanAppend, with error %v", t.Err())
	t.Append(commit)
	t.head = commit.Head
}

func (t *term) waitForResults() {
	t.f.t.Helper()
	require.True(t.f.t, t.f.runUntil(time.Minute, func() bool {
		_, isIdle := t.GetState()
		return isIdle || t.Err() != nil
	}))
}

// commit confirms headCount heads of one entry each.
func (t *term) commit(headCount int) {
	t.f.t.Helper()
	for range headCount {
		t.send(t.f.newCommit(t.head, 1))
	}
	t.waitForResults()
	require.NoError(t.f.t, t.Err())
}

// commitCovered is commit with tiles that keep up.
func (t *term) commitCovered(headCount int) {
	t.f.t.Helper()
	for range headCount {
		t.commit(1)
		t.SetCoveredSize(t.head.Size)
	}
}

func (t *term) getNumber() uint64 {
	_, number := t.GetConfirmed()
	return number
}

// holdPuts keeps the PUTs of slots from taking effect, and returns the function that executes those so far and ends the interception.
func (f *fixture) holdPuts(slots ...int) (release func()) {
	var held []func()
	f.network.InterceptPut = func(slot int, execute func()) {
		if slices.Contains(slots, slot) {
			held = append(held, execute)
		} else {
			execute()
		}
	}
	return func() {
		f.network.InterceptPut = nil
		for _, execute := range held {
			execute()
		}
	}
}

// requireEntries checks that the chain has the entries of the head from FirstEntry on, with their issuers.
func (f *fixture) requireEntries(state ring.State) {
	f.t.Helper()
	tree, next := f.trees[state.Head.Root], state.FirstEntry
	for _, extent := range state.GetExtents() {
		require.Equal(f.t, next, extent.Start)
		run, err := state.ReadRun(f.t.Context(), f.bucket, extent.Start)
		require.NoError(f.t, err)
		require.Equal(f.t, tree[run.Start*entryBytes:extent.End*entryBytes], run.Blocks)
		require.Equal(f.t, run.Blocks, slices.Concat(run.Issuers...))
		next = extent.End
	}
	require.Equal(f.t, state.Head.Size, next)
}
