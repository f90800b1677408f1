package lock

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// fakeMember answers every call with code, after latency.
type fakeMember struct {
	grpc.ClientConnInterface
	latency   time.Duration
	code      codes.Code
	callCount int
}

func (m *fakeMember) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	m.callCount++
	if !wait.Sleep(ctx, m.latency) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(m.code, "")
}

func TestRouterChangesMemberOnlyAfterTransientFailure(t *testing.T) {
	for name, test := range map[string]struct {
		members            []fakeMember
		expectedCode       codes.Code
		expectedCallCounts []int
	}{
		"unavailable member": {[]fakeMember{{code: codes.Unavailable}, {}, {}}, codes.OK, []int{1, 2, 0}},
		"silent member":      {[]fakeMember{{latency: time.Hour}, {}}, codes.OK, []int{1, 2}},
		"slow call":          {[]fakeMember{{latency: 3 * FastRetries.firstTimeout}}, codes.OK, []int{6}},
		"permanent failure":  {[]fakeMember{{code: codes.PermissionDenied}, {}}, codes.PermissionDenied, []int{2, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &router{policy: FastRetries, getConnection: func(index int) grpc.ClientConnInterface { return &test.members[index%len(test.members)] }}
			for range 2 {
				require.Equal(t, test.expectedCode, status.Code(r.Invoke(t.Context(), "", nil, nil)), name)
			}
			for index, member := range test.members {
				require.Equal(t, test.expectedCallCounts[index], member.callCount, "%s: member %d", name, index)
			}
		})
	}
}

func TestHedgedTransactionSkipsTwoSilentMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []fakeMember{{latency: time.Hour}, {latency: time.Hour}, {}}
		r := &router{policy: FastRetries, getConnection: func(index int) grpc.ClientConnInterface { return &members[index] }}
		client := (&Client{router: r}).WithHedging()
		for _, expectedDuration := range []time.Duration{2 * minHedgeDelay, 0} {
			startTime := time.Now()
			_, err := client.Get(t.Context(), ct.LogID{})
			require.NoError(t, err)
			require.Equal(t, expectedDuration, time.Since(startTime))
		}
	})
}

func TestHeldCallsReachNoMemberBeforeTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var member fakeMember
		r, start := &router{policy: FastRetries, getConnection: func(int) grpc.ClientConnInterface { return &member }}, make(chan struct{})
		(&Client{router: r}).HoldCallsUntil(start)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(r.Invoke(ctx, "", nil, nil)))
		require.Zero(t, member.callCount)
		time.AfterFunc(time.Second, func() { close(start) })
		require.NoError(t, r.Invoke(t.Context(), "", nil, nil))
	})
}

func TestCallsMoveOnlyToACheaperMember(t *testing.T) {
	names := []topology.NodeName{"a", "b", "c"}
	client := &Client{router: &router{}, getMember: func(index int) topology.NodeName { return names[index%len(names)] }}
	for _, step := range []struct {
		costs    map[topology.NodeName]int
		expected topology.NodeName
	}{{nil, "a"}, {map[topology.NodeName]int{"a": 2, "b": 1}, "c"}, {nil, "c"}, {map[topology.NodeName]int{"c": 1}, "a"}} {
		client.PreferMember(len(names), func(name topology.NodeName) int { return step.costs[name] })
		require.Equal(t, step.expected, client.SelectMember(""))
	}
}
