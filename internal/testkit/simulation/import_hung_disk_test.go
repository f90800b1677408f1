package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-cutover-blocked-by-lost-member.md.
func TestCutoverSurvivesMemberWithAHungDisk(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	defer s.close()
	a, c := s.hosts[0], s.hosts[2]
	// C answers polls, but completes no write from the first head on.
	isHung := false
	s.holdMessages(func(m message) bool {
		isHung = isHung || m.to == c && len(m.getAppend().GetHead()) > 0
		return isHung && m.to == c && (m.getAppend() != nil || m.request.GetFence() != nil)
	})
	isSigned := s.runCutover(a) == nil || s.repeatCutover(a) || s.obtainReceipts(1, time.Minute)
	require.True(t, isHung)
	require.NoError(t, s.violation)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, isSigned) })
}
