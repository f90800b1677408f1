package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var echoService = peer.LinkService{Name: "echo", ServerRole: topology.RoleStorage}

func echoRequest(request []byte, responder peer.Responder) {
	var message wrapperspb.BytesValue
	responder.Queue(&message, proto.Unmarshal(request, &message))
}

func startLink(t testing.TB, handle peer.LinkHandler) (*peertest.Peer, *peer.Link) {
	cluster := peertest.New(t, 2)
	cluster.Peers[0].Server.RegisterLink(echoService, handle)
	cluster.Start()
	return cluster.Peers[0], cluster.Peers[1].Pool.Link("n1", echoService)
}

func callLink(ctx context.Context, link *peer.Link, content []byte) error {
	return link.Invoke(ctx, wrapperspb.Bytes(content), &wrapperspb.BytesValue{}, 0)
}

func TestLinkKeepsOrderAndContentWhileThePeerStalls(t *testing.T) {
	resumed := make(chan struct{})
	_, link := startLink(t, func(request []byte, responder peer.Responder) { <-resumed; echoRequest(request, responder) })
	var pending sync.WaitGroup
	responseCount := 0
	for i := range 100 {
		content := bytes.Repeat([]byte{byte(i)}, i*5000)
		rand.Read(content[:len(content)*(i%2)])
		pending.Add(1)
		link.Queue(wrapperspb.Bytes(content), time.Minute, func(encoded []byte, err error) {
			defer pending.Done()
			var response wrapperspb.BytesValue
			assert.NoError(t, err)
			assert.NoError(t, proto.Unmarshal(encoded, &response))
			assert.True(t, i == responseCount && bytes.Equal(content, response.Value), "response %d", i)
			responseCount++
		})
		link.Flush()
	}
	close(resumed)
	pending.Wait()
}

func TestLinkReportsTimeoutsAndLimitsAndReconnects(t *testing.T) {
	server, link := startLink(t, func([]byte, peer.Responder) {})
	results := make(chan error, 2)
	for _, timeout := range []time.Duration{time.Minute, 50 * time.Millisecond} {
		link.Queue(wrapperspb.Bytes(nil), timeout, func(_ []byte, err error) { results <- err })
	}
	link.Flush()
	require.ErrorIs(t, <-results, context.DeadlineExceeded)
	require.ErrorContains(t, callLink(t.Context(), link, make([]byte, peer.MaxMessageBytes)), "expected at most")
	server.Stop()
	require.Error(t, <-results)
	server.Server.RegisterLink(echoService, echoRequest)
	server.Start()
	testutil.WaitUntil(t, 20*time.Second, "the link reconnects", func() bool { return callLink(t.Context(), link, nil) == nil })
}

func TestWarmLinkIsPaddedOnce(t *testing.T) {
	t.Parallel()
	requests := make(chan []byte, 2)
	_, link := startLink(t, func(request []byte, responder peer.Responder) {
		requests <- bytes.Clone(request)
		echoRequest(request, responder)
	})
	testutil.WaitUntil(t, time.Minute, "two calls arrive", func() bool { link.KeepWarm(); return len(requests) == 2 })
	padded, parsed := <-requests, &wrapperspb.BytesValue{}
	require.NotEmpty(t, padded)
	require.NoError(t, proto.Unmarshal(padded, parsed))
	require.Empty(t, parsed.Value)
	require.Empty(t, <-requests)
}

func TestLinkChecksTheServersRole(t *testing.T) {
	cluster := peertest.New(t, 1)
	cluster.Add("reader", topology.RoleRead).Server.RegisterLink(echoService, echoRequest)
	cluster.Start()
	require.ErrorContains(t, callLink(t.Context(), cluster.Peers[0].Pool.Link("reader", echoService), nil), "lacks the storage role")
}

func TestDistanceOmitsThePeersDelay(t *testing.T) {
	const handlerDelay = 200 * time.Millisecond
	cluster := peertest.New(t, 2)
	cluster.Peers[0].Server.RegisterLink(echoService, func(request []byte, responder peer.Responder) {
		time.Sleep(handlerDelay)
		echoRequest(request, responder)
	})
	cluster.Start()
	require.NoError(t, callLink(t.Context(), cluster.Peers[1].Pool.Link("n1", echoService), nil))
	require.Zero(t, cluster.Peers[0].Pool.GetDistance(), "a node without links")
	require.Positive(t, cluster.Peers[1].Pool.GetDistance())
	require.Less(t, cluster.Peers[1].Pool.GetDistance(), handlerDelay)
}

func TestSilentConnectionIsReplacedIfItsServiceAnswersAtOnce(t *testing.T) {
	service, cluster := peer.LinkService{Name: "prompt", ServerRole: topology.RoleStorage, AnswersAtOnce: true}, peertest.New(t, 2)
	var callCount atomic.Int64
	cluster.Peers[0].Server.RegisterLink(service, func(request []byte, responder peer.Responder) {
		if callCount.Add(1) == 2 {
			<-t.Context().Done() // This connection answers nothing further.
		}
		echoRequest(request, responder)
	})
	cluster.Start()
	link, results := cluster.Peers[1].Pool.Link("n1", service), make(chan error)
	callWithTimeout := func() error {
		link.Queue(wrapperspb.Bytes(nil), 2*time.Second, func(_ []byte, err error) { results <- err })
		link.Flush()
		return <-results
	}
	require.NoError(t, callLink(t.Context(), link, nil))
	require.ErrorIs(t, callWithTimeout(), context.DeadlineExceeded)
	require.Eventually(t, func() bool {
		err := callWithTimeout()
		assert.NotErrorIs(t, err, context.DeadlineExceeded)
		return err == nil
	}, time.Minute, time.Millisecond)
}
