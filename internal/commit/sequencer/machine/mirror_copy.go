package machine

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// mirrorReadTimeout bounds one chunk. The first page of a base needs every entry after the base.
const mirrorReadTimeout = 2 * time.Minute

// startMirrorCopy gives f one chunk of the ring's head, which no member holds (rule T6). A failure ends
// the term, so that its cause is reported. The next term continues after the committed entries that f has staged.
func (r *replicator) startMirrorCopy(f *follower) {
	read := &protocolpb.ReadTail{Start: uint64(f.nextSize), End: uint64(r.adopted.Size), IssuerCursor: f.issuerCursor, AcceptsBlocks: true}
	pull := &protocolpb.Pull{Epoch: r.epoch.Encode(), Read: read}
	f.pendingPull, f.source, f.hasCopiedMirror = pull, nil, true
	stepCount := r.takeover.recordMirrorRead(f, read)
	r.mirrorReadCount += stepCount
	r.env.ReadMirrorTail(r.signer.Name, *r.takeover.ringState, read, mirrorReadTimeout, func(chunk *protocolpb.Chunk, err error) {
		r.mirrorReadCount -= stepCount
		switch {
		case r.err != nil:
			return
		case f.pendingPull != pull: // A member has become a source.
		case err != nil:
			r.fail(fmt.Errorf("no member has the entries from %d on, and the mirror does not supply them: %w", read.Start, err))
		default:
			f.copyStepCount += stepCount
			r.forwardChunk(f, pull, chunk, r.newPullCallback(f, pull, protocol.Head{}))
		}
		r.shard.advance()
	})
}

// recordMirrorRead returns 1 if read is progress, and 0 if it repeats a chunk that f has not stored.
func (t *takeover) recordMirrorRead(f *follower, read *protocolpb.ReadTail) (stepCount int) {
	if proto.Equal(t.lastMirrorReads[f], read) {
		return 0
	}
	if t.lastMirrorReads == nil {
		t.lastMirrorReads = map[*follower]*protocolpb.ReadTail{}
	}
	t.lastMirrorReads[f] = read
	return 1
}

// describeRefusals names the likely cause of a write set's refusals.
func (r *replicator) describeRefusals() string {
	if !r.published.Exists() && slices.ContainsFunc(r.followers, func(f *follower) bool { return f.hasCopiedMirror }) {
		return fmt.Sprintf("the mirror's tiles and issuers do not give the ring's tree of size %d", r.adopted.Size)
	}
	return "the write set keeps refusing a batch, which may be corrupt in this node's memory"
}
