package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenewalInheritsOnlyASearchThatFollowsItsBootIDs(t *testing.T) {
	search := &entrySearch{followers: []*follower{{name: "a", bootID: 1}, {name: "b", bootID: 2}}}
	inheritsSearch := func(followers ...*follower) bool {
		renewed := &takeover{term: &term{replicator: &replicator{followers: followers}}}
		renewed.inheritEntrySearch(search)
		return renewed.awaitSearch != nil
	}
	require.True(t, inheritsSearch(search.followers...))
	require.True(t, inheritsSearch(&follower{name: "b", bootID: 2}))
	require.False(t, inheritsSearch(&follower{name: "a", bootID: 1}, &follower{name: "b", bootID: 3}))
	require.False(t, inheritsSearch(&follower{name: "a", bootID: 1}, &follower{name: "c", bootID: 2}))
}
