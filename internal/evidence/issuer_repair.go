package evidence

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// issuerScan is a position in a shard's issuers. A member sends them as for the catch-up of an
// empty one: those of the sealed entries first, and then the tail with its own.
type issuerScan struct {
	start, end ct.TreeSize
	cursor     *protocolpb.IssuerCursor
	// failureCount selects the member. A cursor is valid only for one member.
	failureCount int
}

// repairIssuers uploads the issuers that the mirror lacks although it has their tiles. It
// makes one pass, at one chunk per publishInterval, and only after successful uploads.
func (s *Service) repairIssuers(ctx context.Context, state *shard) {
	var scan *issuerScan
	warnings := rate.Sometimes{Interval: warningInterval}
	state.mirror.ForgetCheckedIssuers()
	for scan == nil || scan.start < scan.end {
		uploaded := state.waitForUpload(ctx)
		if uploaded == nil {
			return
		}
		if scan == nil {
			scan = &issuerScan{end: uploaded.checkpoint.Size}
		}
		if err := s.repairNextIssuers(ctx, state, scan, *uploaded); err != nil && ctx.Err() == nil {
			scan.failureCount++
			warnings.Do(func() {
				s.options.Logger.Warn("cannot check the mirror's issuers", "shard", state.signer.Name, "error", err)
			})
		}
	}
}

func (s *Service) repairNextIssuers(ctx context.Context, state *shard, scan *issuerScan, uploaded publication) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	members := uploaded.head.Membership.Current
	member := members[(max(0, slices.Index(members, s.options.Name))+scan.failureCount)%len(members)]
	read := &protocolpb.ReadTail{Start: uint64(scan.start), End: uint64(scan.end), IssuerCursor: scan.cursor}
	response, err := s.options.CallMember(ctx, member, &protocolpb.Request{Shard: string(state.signer.Name), Operation: &protocolpb.Request_ReadTail{ReadTail: read}})
	if err != nil {
		return err
	}
	if response.Chunk == nil {
		return fmt.Errorf("%s answered %s", member, response.Refusal)
	}
	leaves, err := ct.ParseLeaves(response.Chunk.Entries)
	if err != nil {
		return err
	}
	if err := state.mirror.RepairIssuers(ctx, response.Chunk.Issuers); err != nil {
		return err
	}
	scan.start = ct.TreeSize(response.Chunk.Start) + ct.TreeSize(len(leaves))
	if response.Chunk.IssuerCursor != nil {
		scan.cursor = response.Chunk.IssuerCursor
	}
	return nil
}
