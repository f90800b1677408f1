package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// readSuffix returns the entries of the latest tail that follow the ring's head, and whether they fail to give the
// tail's root. A tail that is committed further is not read: it shows that the ring is behind, and may be long.
func (t *takeover) readSuffix(reports protocol.Reports) (suffix ring.Commit, isDivergent bool, _ error) {
	last, tail := t.ringState.Head, reports.FindLatestTail(protocol.Head{})
	isCommittedFurther := slices.ContainsFunc(reports, func(report protocol.Report) bool { return report.CommittedSize > last.Size })
	if !last.Exists() || !tail.IsAfter(last) || tail.Size <= last.Size || isCommittedFurther {
		return ring.Commit{Start: last.Size}, false, nil
	}
	holders := slices.DeleteFunc(slices.Clone(t.replicator.followers), func(f *follower) bool { return reports.Get(f.name).Head.TreeHead != tail.TreeHead })
	if index := slices.Index(holders, t.replicator.findFollower(t.machine.Name)); index > 0 {
		holders[0], holders[index] = holders[index], holders[0]
	}
	var err error
	// A corrupt read gives a wrong root too, so only two reads with the same root show a divergence.
	var wrongRoots []ct.Hash
	for _, f := range slices.Repeat(holders, 2) {
		var root ct.Hash
		if suffix, err = t.readEntries(f, last.Size, tail.Size); err == nil {
			root, err = computeContinuedRoot(*t.ringState, suffix.Blocks, tail)
		}
		switch {
		case t.err != nil:
			return suffix, false, t.err
		case err != nil:
		case root == tail.Root || slices.Contains(wrongRoots, root):
			return suffix, root != tail.Root, nil
		default:
			wrongRoots, err = append(wrongRoots, root), errors.New("no two reads agree")
		}
	}
	return suffix, false, fmt.Errorf("waiting for a member to supply the entries after the ring's head: %w", err)
}

// readEntries returns the entries [start, end) of the tail of f, with their issuers.
func (t *takeover) readEntries(f *follower, start, end ct.TreeSize) (ring.Commit, error) {
	commit := ring.Commit{Start: start}
	for read := (&protocolpb.ReadTail{Start: uint64(start), End: uint64(end), AcceptsBlocks: true}); read.Start < read.End; {
		response, err := awaitResult(t, func(callback func(*protocolpb.Response, error)) {
			t.replicator.callFollower(f, &protocolpb.Request{Operation: &protocolpb.Request_ReadTail{ReadTail: read}}, callback)
		})
		chunk := response.GetChunk()
		if err != nil || len(chunk.GetBlocks()) == 0 || chunk.GetStart() != read.Start || chunk.GetBlockEntryCount() == 0 {
			return commit, cmp.Or(err, fmt.Errorf("member %s has no blocks from index %d", f.name, read.Start))
		}
		commit.Blocks, commit.Issuers = append(commit.Blocks, chunk.Blocks), append(commit.Issuers, chunk.Issuers...)
		read = &protocolpb.ReadTail{Start: read.Start + chunk.BlockEntryCount, End: read.End, AcceptsBlocks: true}
	}
	return commit, nil
}

// computeContinuedRoot returns the root of the ring's tree and blocks. If that is the root of tail, its checksum must match too.
func computeContinuedRoot(state ring.State, blocks [][]byte, tail protocol.Head) (ct.Hash, error) {
	frontier, err := tree.ParseFrontier(state.Head.Size, state.Frontier)
	checksum := state.Head.Checksum
	for _, concatenation := range blocks {
		err = cmp.Or(err, block.Scan(concatenation, block.Hashes, func(content *block.Content) error {
			frontier.Append(0, content.Hashes...)
			checksum = checksum.Extend(content.Entries)
			return nil
		}))
	}
	if err == nil && frontier.Root() == tail.Root && checksum != tail.Checksum {
		err = errors.New("the entries after the ring's head do not give the tail's checksum")
	}
	return frontier.Root(), err
}
