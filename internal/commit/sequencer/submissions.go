package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// SubmitLink checks the server's role, because storage nodes name the sequencer but must not be able to cause a signature.
var SubmitLink = peer.LinkService{Name: "submit", ServerRole: topology.RoleSequencer, ClientRole: topology.RoleSubmit, CarriesBlocks: true}

// submitCall is one request with submissions, and its answer.
type submitCall struct {
	// respond receives the response, and flush, if not nil, follows those of one event. Neither may block.
	respond func(*sequencerpb.SubmitResponse, error)
	flush   func()

	entryCount                                 int
	receiveTime, parseTime, queueTime, endTime time.Time
	answer                                     machine.Answer
	err                                        error
}

func (s *Service) handleSubmissions(encoded []byte, responder peer.Responder) {
	call := &submitCall{receiveTime: time.Now(), flush: responder.Flush}
	call.respond = func(response *sequencerpb.SubmitResponse, err error) { responder.Queue(response, err) }
	var request sequencerpb.SubmitRequest
	if err := proto.Unmarshal(encoded, &request); err != nil {
		call.respond(nil, err)
		return
	}
	s.submit(&request, call)
}

// submitLocally is a call on SubmitLink from this node.
func (s *Service) submitLocally(ctx context.Context, request *sequencerpb.SubmitRequest) (*sequencerpb.SubmitResponse, error) {
	return awaitCallback(ctx, s, func(done func(*sequencerpb.SubmitResponse, error)) {
		s.submit(request, &submitCall{receiveTime: time.Now(), respond: done})
	})
}

// submit holds the mutex only to queue the submissions. It calls call.respond once.
func (s *Service) submit(request *sequencerpb.SubmitRequest, call *submitCall) {
	submissions, err := parseSubmissions(request)
	if err != nil {
		call.respond(nil, err)
		return
	}
	var issuers []ct.Issuer
	for _, der := range request.Issuers {
		issuers = append(issuers, ct.NewIssuer(der))
	}
	call.entryCount, call.parseTime = submissions.Count(), time.Now()
	isRunning := s.runSubmissionEvent(func() {
		call.queueTime = s.eventTime
		s.machine.Submit(ct.ShardName(request.Shard), topology.NodeName(request.Member), submissions, issuers, func(answer machine.Answer, err error) {
			call.answer, call.err, call.endTime = answer, err, s.eventTime
			s.outbox.answers = append(s.outbox.answers, call)
		})
	})
	if !isRunning {
		call.respond(nil, errStopped)
	}
}

func parseSubmissions(request *sequencerpb.SubmitRequest) (machine.Submissions, error) {
	leaves, err := ct.ParseLeaves(request.Leaves)
	if err != nil {
		return machine.Submissions{}, err
	}
	blocks, err := block.CompressAll(request.Blocks, leaves)
	if err != nil {
		return machine.Submissions{}, err
	}
	watermarks := make([]ct.TreeSize, len(request.Watermarks))
	for i, watermark := range request.Watermarks {
		watermarks[i] = ct.TreeSize(watermark)
	}
	return machine.ParseSubmissions(blocks, watermarks)
}

// sendAnswers needs one write for each link.
func (s *Service) sendAnswers(calls []*submitCall) {
	for _, call := range calls {
		call.respond(call.encodeAnswer())
	}
	for _, call := range calls {
		if call.flush != nil {
			call.flush()
		}
	}
	s.metrics.phases.observeCalls(calls)
}

func (call *submitCall) encodeAnswer() (*sequencerpb.SubmitResponse, error) {
	count, answer, err := call.entryCount, call.answer, call.err
	mutexDelay := call.queueTime.Sub(call.parseTime)
	response := &sequencerpb.SubmitResponse{
		Outcomes: make([]byte, count), Indexes: make([]uint64, count), Timestamps: make([]uint64, count), Publication: answer.Publication,
		AcceptsBlocks: true, ResidenceNanoseconds: new(int64(time.Since(call.receiveTime))), QueueDelayNanoseconds: int64(mutexDelay + answer.QueueDelay),
	}
	switch retry, isRetry := errors.AsType[*machine.RetryError](err); {
	case isRetry:
		response.Sequencer = new(string(retry.Successor))
	case errors.Is(err, machine.ErrUnknownIssuer):
		response.NeedsIssuers = true
	case errors.Is(err, machine.ErrOverloaded):
		answer.Results = slices.Repeat([]machine.Result{{Outcome: Overloaded}}, count)
	case errors.Is(err, machine.ErrMirrorStale):
		answer.Results = slices.Repeat([]machine.Result{{Outcome: MirrorStale}}, count)
	case err != nil:
		return nil, err
	}
	for i, result := range answer.Results {
		response.Outcomes[i], response.Indexes[i], response.Timestamps[i] = byte(result.Outcome), uint64(result.Index), uint64(result.Timestamp)
	}
	return response, nil
}
