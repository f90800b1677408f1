package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// SubmitLink checks the server's role, because storage nodes name the sequencer but must not be able to cause a signature.
var SubmitLink = peer.LinkService{Name: "submit", ServerRole: topology.RoleSequencer, ClientRole: topology.RoleSubmit}

func (s *Service) handleSubmissions(encoded []byte, responder peer.Responder) {
	var request sequencerpb.SubmitRequest
	if err := proto.Unmarshal(encoded, &request); err != nil {
		responder.Queue(nil, err)
		return
	}
	isRunning := s.runEvent(func() {
		s.submit(&request, func(response *sequencerpb.SubmitResponse, err error) {
			responder.Queue(response, err)
			s.outbox.responders = append(s.outbox.responders, responder)
		})
	})
	if !isRunning {
		responder.Queue(nil, errStopped)
	}
}

// submit must run within an event. It calls done once, within that or a later one.
func (s *Service) submit(request *sequencerpb.SubmitRequest, done func(*sequencerpb.SubmitResponse, error)) {
	leaves, err := ct.ParseLeaves(request.Leaves)
	count := len(leaves)
	if err == nil && count != len(request.Watermarks) {
		err = fmt.Errorf("request has %d leaves and %d watermarks", count, len(request.Watermarks))
	}
	if err != nil {
		done(nil, err)
		return
	}
	submissions := make([]machine.Submission, count)
	for i, leaf := range leaves {
		submissions[i] = machine.Submission{Leaf: leaf, Key: leaf.Key(), Watermark: ct.TreeSize(request.Watermarks[i])}
	}
	var issuers []ct.Issuer
	for _, der := range request.Issuers {
		issuers = append(issuers, ct.NewIssuer(der))
	}
	s.machine.Submit(ct.ShardName(request.Shard), topology.NodeName(request.Member), submissions, issuers, func(answer machine.Answer, err error) {
		done(encodeAnswer(count, answer, err))
	})
}

func encodeAnswer(count int, answer machine.Answer, err error) (*sequencerpb.SubmitResponse, error) {
	response := &sequencerpb.SubmitResponse{
		Outcomes: make([]byte, count), Indexes: make([]uint64, count), Timestamps: make([]uint64, count), Publication: answer.Publication,
	}
	switch retry, isRetry := errors.AsType[*machine.RetryError](err); {
	case isRetry:
		response.Sequencer = new(string(retry.Successor))
	case errors.Is(err, machine.ErrUnknownIssuer):
		response.NeedsIssuers = true
	case errors.Is(err, machine.ErrOverloaded):
		answer.Results = slices.Repeat([]Result{{Outcome: Overloaded}}, count)
	case err != nil:
		return nil, err
	}
	for i, result := range answer.Results {
		response.Outcomes[i], response.Indexes[i], response.Timestamps[i] = byte(result.Outcome), uint64(result.Index), uint64(result.Timestamp)
	}
	return response, nil
}
