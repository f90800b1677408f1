package writeset

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
)

// A sequencer has two links to each member, so that heartbeats never wait for entries or a disk.
var (
	WriteLink   = peer.LinkService{Name: "write", ServerRole: topology.RoleStorage, ClientRole: topology.RoleSequencer, CarriesBlocks: true}
	ControlLink = peer.LinkService{Name: "control", ServerRole: topology.RoleStorage, ClientRole: topology.RoleSequencer, AnswersAtOnce: true}
)

// SelectRoundLink returns the link for a sequencer's request. Reads and the chunks of a
// catch-up belong to no round, because they would delay other shards. A poll without shards is a probe of WriteLink.
func SelectRoundLink(request *protocolpb.Request) (service peer.LinkService, isInRound bool) {
	if poll := request.GetPoll(); poll != nil && len(poll.Shards) == 0 {
		return WriteLink, true
	}
	if request.GetPoll() != nil || request.GetPublish() != nil || request.GetQuery() != nil {
		return ControlLink, true
	}
	return WriteLink, request.GetFence() != nil || request.GetAppend().GetHead() != nil
}

// SendRound sends requests to another node in one message, without blocking. callback
// gets a result for each, on another goroutine.
func (t Transport) SendRound(member topology.NodeName, service peer.LinkService, requests []*protocolpb.Request, timeout time.Duration, callback func([]replica.Result)) {
	link, count := t.Pool.Link(member, service), len(requests)
	link.Queue(&protocolpb.Round{Requests: requests}, timeout, func(encoded []byte, err error) {
		var response protocolpb.RoundResponse
		if err == nil {
			err = proto.Unmarshal(encoded, &response)
		}
		if err == nil && len(response.Results) != count {
			err = fmt.Errorf("member %s returned %d results for %d requests", member, len(response.Results), count)
		}
		results := slices.Repeat([]replica.Result{{Err: err}}, count)
		for i := 0; i < count && err == nil; i++ {
			if results[i].Response = response.Results[i].Response; results[i].Response == nil {
				results[i].Err = errors.New(string(response.Results[i].Error))
			}
		}
		callback(results)
	})
	link.Flush()
}

func (s *server) handleRound(encoded []byte, responder peer.Responder) {
	var round protocolpb.Round
	if err := proto.Unmarshal(encoded, &round); err != nil {
		responder.Queue(nil, err)
		return
	}
	s.replicas.HandleRound(round.Requests, func(results []replica.Result) {
		var response protocolpb.RoundResponse
		for _, result := range results {
			message := &protocolpb.RoundResponse_Result{Response: result.Response}
			if result.Err != nil {
				message.Response, message.Error = nil, []byte(result.Err.Error())
			}
			response.Results = append(response.Results, message)
		}
		responder.Queue(&response, nil)
		responder.Flush()
	})
}
