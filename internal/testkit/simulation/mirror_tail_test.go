package simulation

import (
	"context"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/commit/mirrortail/mirrortailtest"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// tailSource has the checker's entries as its tiles, and the real ring.
type tailSource struct {
	*mirrortailtest.Source
	state ring.State
	store ring.BlockingStore
}

func (s tailSource) ReadRun(ctx context.Context, start ct.TreeSize) (mirrortail.Run, error) {
	if int(start) < len(s.Leaves) {
		return s.Source.ReadRun(ctx, start)
	}
	return mirrortail.ReadRingRun(ctx, s.state, s.store, start)
}

func (w *world) listTileContent(coveredSize ct.TreeSize) *mirrortailtest.Source {
	source := &mirrortailtest.Source{TileHeight: 2, Leaves: w.checker.entries[:coveredSize]}
	isListed := map[ct.Fingerprint]bool{}
	for _, leaf := range source.Leaves {
		var serial int
		testutil.Must(fmt.Sscanf(string(leaf.Entry().Certificate), "certificate %d", &serial))
		if _, issuer := newLeaf(serial); !isListed[issuer.Fingerprint] {
			isListed[issuer.Fingerprint], source.Issuers = true, append(source.Issuers, issuer.DER)
		}
	}
	return source
}

func (p *process) ReadMirrorTail(shard ct.ShardName, state ring.State, read *protocolpb.ReadTail, _ time.Duration, callback func(*protocolpb.Chunk, error)) {
	w := p.world
	p.After(time.Millisecond+w.drawDuration(w.mirror.maxTailDelay), func() {
		if w.mirror.isDown || w.mirror.areTilesUnreadable || p.isMirrorBlocked {
			callback(nil, errMirrorDown)
			return
		}
		w.mirror.tailReadCount++
		coveredSize := min(state.CoveredSize, state.Head.Size)
		source := tailSource{w.listTileContent(coveredSize), state, w.getRingBucket(shard)}
		reader := mirrortail.NewReader(mirrortail.Options{Source: source, Head: state.Head, CoveredSize: coveredSize, TileHeight: 2, MaxChunkBytes: 300})
		callback(reader.ReadTail(context.Background(), read))
	})
}
