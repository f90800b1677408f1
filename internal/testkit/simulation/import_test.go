package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// importSource is a stopped log with two segments, whose last entries are unsigned.
type importSource struct {
	*world
	imported    machine.ImportedTree
	chunks      []*protocolpb.Chunk
	reservation []byte
}

// startImport returns a world with a reserved shard, whose checker knows the source's entries.
func startImport(seed uint64) *importSource { return reserveImport(newWorld(seed, 4, 3)) }

func reserveImport(w *world) *importSource {
	const segmentSize, baseSize, signedSize, finalSize = 16, 32, 34, 36
	base := &protocolpb.Chunk{Base: &protocolpb.Base{}, Start: baseSize}
	source := &importSource{world: w, chunks: []*protocolpb.Chunk{base}}
	timestamp := ct.NewTimestamp(w.now().Add(900 * time.Millisecond))
	var hashes []ct.Hash
	for index := range finalSize {
		leaf, issuer := newLeaf(index)
		leaf.Assign(ct.LeafIndex(index), timestamp)
		w.checker.recordEntry(nil, leaf)
		hashes, base.Issuers = append(hashes, leaf.Hash()), append(base.Issuers, issuer.DER)
		if index >= baseSize {
			source.chunks = append(source.chunks, &protocolpb.Chunk{Start: uint64(index), Entries: leaf.Bytes()})
		}
	}
	base.Base.SegmentRoots = ct.EncodeHashes([]ct.Hash{tree.ComputeRoot(hashes[:segmentSize]), tree.ComputeRoot(hashes[segmentSize:baseSize])})
	source.imported.Head = ct.TreeHead{Size: finalSize, Root: w.checker.roots[finalSize], Timestamp: timestamp}
	signed := ct.TreeHead{Size: signedSize, Root: w.checker.roots[signedSize], Timestamp: timestamp}
	source.imported.SignedNote = testutil.Must(getSigner().SignCheckpoint(signed)).Note
	w.checker.serialCount, w.checker.lastSigned = finalSize, signed

	w.runFor(10 * time.Millisecond)
	for _, h := range w.hosts[:2] {
		w.expect(w.runCommand(func(done func(error)) { h.process.machine.ReserveImport(shardName, done) }) == nil, "a reservation")
	}
	source.reservation = w.lock.value
	return source
}

func (s *importSource) startCutover(h *host, done func(error)) {
	p, imported, remaining := h.process, s.imported, append(slices.Clip(s.chunks), nil)
	imported.ReadChunk = func(callback func(*protocolpb.Chunk, error)) {
		chunk := remaining[0]
		remaining = remaining[1:]
		p.After(time.Millisecond, func() { callback(chunk, nil) })
	}
	p.machine.Import(shardName, &imported, done)
}

func (s *importSource) runCutover(h *host) error {
	return s.runCommand(func(done func(error)) { s.startCutover(h, done) })
}

func (s *importSource) requireNoViolation(t *testing.T, step int) {
	t.Helper()
	s.close()
	if s.violation != nil {
		t.Fatalf("step %d: %v", step, s.violation)
	}
}

func TestImportSurvivesFaultAtEachStep(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*importSource){
		"sequencer restarts":       func(s *importSource) { s.hosts[0].restart() },
		"sequencer loses its disk": func(s *importSource) { s.hosts[0].rollBack(vfs.NewCrashableMem()) },
		"member loses its disk":    func(s *importSource) { s.hosts[1].rollBack(vfs.NewCrashableMem()) },
		"second cutover starts":    func(s *importSource) { s.startCutover(s.hosts[2], func(error) {}) },
		"lock rolls back":          func(s *importSource) { s.lock.value = s.reservation },
		"all nodes restart": func(s *importSource) {
			for _, h := range s.hosts {
				h.restart()
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			step := 0
			for wasComplete := false; !wasComplete; step++ {
				s, isDone, eventCount := startImport(uint64(step)), false, 0
				s.startCutover(s.hosts[0], func(error) { isDone = true })
				s.runUntil(time.Minute, func() bool {
					eventCount++
					return isDone || eventCount > step
				})
				wasComplete = isDone
				injectFault(s)
				for attempt := 0; attempt < 10 && !s.obtainCheckpoint(s.hosts[3], time.Second); attempt++ {
					s.expect(!errors.Is(s.runCutover(s.hosts[0]), machine.ErrInvalidImport), "a valid import")
				}
				s.expect(s.checker.lastSigned.Size == s.imported.Head.Size, "a checkpoint of the final tree")
				s.expectRecovery()
				s.requireNoViolation(t, step)
			}
			t.Logf("%d steps", step)
		})
	}
}

func TestReservedShardSignsNothing(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	for _, h := range s.hosts {
		h.restart()
		err := s.runCommand(func(done func(error)) { h.process.machine.Create(shardName, done) })
		s.expect(errors.Is(err, machine.ErrAlreadyExists), "a refused creation")
		s.expect(h.runRecover(nil) != nil, "a refused recovery")
		h.startTakeover()
		s.expectNoSignature()
	}
	s.requireNoViolation(t, 0)
}

func TestInvalidImportSignsNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*importSource){
		"missing entry":          func(s *importSource) { s.chunks = s.chunks[:len(s.chunks)-1] },
		"wrong segment root":     func(s *importSource) { s.chunks[0].Base.SegmentRoots[0]++ },
		"wrong unsigned entry":   func(s *importSource) { s.chunks[len(s.chunks)-1].Entries[7]++ },
		"missing issuers":        func(s *importSource) { s.chunks[0].Issuers = nil },
		"no signature":           func(s *importSource) { s.imported.SignedNote = nil },
		"future timestamp":       func(s *importSource) { s.imported.Head.Timestamp += 60_000 },
		"earlier timestamp":      func(s *importSource) { s.imported.Head.Timestamp-- },
		"outside evidence ahead": func(s *importSource) { s.evidence.Size = s.imported.Head.Size + 1 },
		"checkpoint of another tree": func(s *importSource) {
			s.imported.SignedNote = testutil.Must(getSigner().SignCheckpoint(ct.TreeHead{Size: s.imported.Head.Size - 1})).Note
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startImport(1)
			signed := s.checker.lastSigned
			damage(s)
			s.expect(s.runCutover(s.hosts[0]) != nil && s.checker.lastSigned == signed, "a refused import")
			s.expectNoSignature()
			s.requireNoViolation(t, 0)
		})
	}
}

func TestFrozenImportSignsOnlySourceTree(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	s.imported.IsFrozen = true
	s.expect(s.runCutover(s.hosts[0]) == nil, "a completed import")
	s.expect(errors.Is(s.runCutover(s.hosts[3]), machine.ErrAlreadyExists), "a refused second import")
	s.hosts[0].restart()
	s.expect(!s.obtainReceipts(1, 5*time.Second) && s.checker.lastSigned.Root == s.imported.Head.Root, "no tree but the source's")
	s.requireNoViolation(t, 0)
}

func TestImportDryRunChecksPreconditions(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*importSource){
		"no fault":               nil,
		"unregistered key":       func(s *importSource) { s.evidenceError = errors.New("status 404") },
		"one source is down":     func(s *importSource) { s.evidenceError = machine.ErrPartialEvidence },
		"outside evidence ahead": func(s *importSource) { s.evidence.Size = s.imported.Head.Size + 1 },
		"future timestamp": func(s *importSource) {
			s.imported.Head.Timestamp += 60_000
			s.imported.SignedNote = testutil.Must(getSigner().SignCheckpoint(s.imported.Head)).Note
		},
		"storage nodes are down": func(s *importSource) {
			s.hosts[2].crash()
			s.hosts[3].crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startImport(1)
			signed := s.checker.lastSigned
			if injectFault != nil {
				injectFault(s)
			}
			err := s.runCommand(func(done func(error)) {
				s.hosts[0].process.machine.CheckImport(shardName, s.imported.SignedNote, 0, false, done)
			})
			t.Log(err)
			s.expect((err == nil) == (injectFault == nil), "an error if and only if a fault was injected")
			s.expect(slices.Equal(s.lock.value, s.reservation) && s.checker.lastSigned == signed, "an unchanged lock record and no signature")
			if err == nil {
				s.expect(s.runCutover(s.hosts[0]) == nil, "a completed import")
			}
			s.requireNoViolation(t, 0)
		})
	}
}
