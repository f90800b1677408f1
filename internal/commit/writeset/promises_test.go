package writeset

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The sequencer n1 is silent, so its watch stays pending. The other members refuse watches, as during a rolling upgrade.
func TestSuccessorIsFoundWhileOnlySilentMemberIsWatched(t *testing.T) {
	t.Parallel()
	cluster := peertest.New(t, 4)
	promised := protocol.Epoch{Counter: 2, Owner: "n2"}
	for _, member := range cluster.Peers[:3] {
		member.Server.RegisterLink(queryLink, func(encoded []byte, responder peer.Responder) {
			var request protocolpb.Request
			switch err := proto.Unmarshal(encoded, &request); {
			case member.Name == "n1":
			case err != nil || !isCheckpointRead(&request):
				responder.Queue(nil, errors.New("the request is no checkpoint read"))
			default:
				responder.Queue(&protocolpb.Response{Reports: []*protocolpb.Report{{Promised: promised.Encode()}}}, nil)
			}
		})
	}
	cluster.Start()
	log := &ct.Log{Name: "shard"}
	client := NewClient(Options{Transport: Transport{Pool: cluster.Peers[3].Pool}, Logs: []*ct.Log{log}, Nodes: cluster.Nodes})
	client.shards.Get(log.Name).last.head.Membership.Current = protocol.WriteSet{"n1", "n2", "n3"}

	ctx, cancel := context.WithTimeout(t.Context(), watchDuration/2)
	defer cancel()
	successor, err := client.WaitForSequencer(ctx, log.Name, "n1")
	require.NoError(t, err)
	require.Equal(t, promised.Owner, successor)
}
