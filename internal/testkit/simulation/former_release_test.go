package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

func TestMemberOfFormerReleaseReceivesNoBlocks(t *testing.T) {
	t.Parallel()
	w, _, b, c := startSchedule(t, 3)
	c.crash()
	w.expectReceipts(6)
	hasReceivedBlocks := map[*host]bool{}
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		w.expect(m.request.GetPull() == nil || m.request.BootId != response.BootId, "no pull")
		response.AcceptsBlocks = response.AcceptsBlocks && m.to != c
		if m.request.BootId == response.BootId && len(m.getAppend().GetChunk().GetBlocks()) > 0 {
			hasReceivedBlocks[m.to] = true
		}
	}
	c.start()
	w.runFor(2 * time.Second)
	w.expectReceipts(6)
	w.expect(hasReceivedBlocks[b] && !hasReceivedBlocks[c], "blocks for B, and none for C")
	b.crash()
	w.expectReceipts(6)
}
