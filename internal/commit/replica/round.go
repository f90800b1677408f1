package replica

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Result answers one request of a round, like the results of Handle.
type Result struct {
	Response *protocolpb.Response
	Err      error
}

// round is a list of requests that have been applied.
type round struct {
	results []Result
	// writes are the fences, appends and restrictions, whose results depend on the queued journal records.
	writes []write
	// The requests were applied between startTime and endTime.
	startTime, endTime time.Time
}

type write struct {
	result  *Result
	replica *Replica
	isFence bool
}

// Handle executes one request. Protocol refusals are part of the response; an
// error is a malformed request, a disk fault or wal.ErrBacklog.
func (s *Set) Handle(request *protocolpb.Request) (*protocolpb.Response, error) {
	applied := s.applyRound([]*protocolpb.Request{request})
	var err error
	if len(applied.writes) > 0 {
		err = s.journal.SyncAndWait()
	}
	result := s.finishRound(applied, err)[0]
	return result.Response, result.Err
}

// HandleRound applies requests in order without waiting for an fsync, and calls respond
// with a result for each once all that the results reveal is durable. A round without a
// fence or append is answered at once, so it may overtake earlier ones. Polls and queries
// report only what is already durable.
//
// respond may run on any goroutine, and must not block. The entries of an append are
// copied, but the other parts of a request must not be modified later.
func (s *Set) HandleRound(requests []*protocolpb.Request, respond func([]Result)) {
	applied := s.applyRound(requests)
	if len(applied.writes) == 0 {
		respond(s.finishRound(applied, nil))
		return
	}
	s.journal.Sync(func(err error) { respond(s.finishRound(applied, err)) })
}

func (s *Set) applyRound(requests []*protocolpb.Request) round {
	applied := round{results: make([]Result, len(requests)), startTime: s.options.MonotonicClock()}
	for i, request := range requests {
		response := &protocolpb.Response{BootId: uint64(s.options.BootID)}
		switch err := s.dispatchRequest(request, response); {
		case err == nil:
		case errors.Is(err, errEpoch):
			response.Refusal = protocolpb.Refusal_REFUSAL_EPOCH
		case errors.Is(err, errBootID):
			response.Refusal = protocolpb.Refusal_REFUSAL_BOOT_ID
		case errors.Is(err, errMismatch):
			s.options.Logger.Warn("refused a chunk", "shard", request.Shard, "error", err)
			response.Refusal = protocolpb.Refusal_REFUSAL_MISMATCH
		case errors.Is(err, ErrSealed):
			response.Refusal = protocolpb.Refusal_REFUSAL_SEALED
		case errors.Is(err, ErrUnpublished):
			response.Refusal = protocolpb.Refusal_REFUSAL_UNPUBLISHED
		default:
			applied.results[i].Err = err
			continue
		}
		applied.results[i].Response = response
		isFence := request.GetFence() != nil
		if (isFence || request.GetAppend() != nil || request.GetStoreRestriction() != nil) && response.Refusal != protocolpb.Refusal_REFUSAL_BOOT_ID {
			applied.writes = append(applied.writes, write{&applied.results[i], s.replicas.Get(ct.ShardName(request.Shard)), isFence})
		}
	}
	applied.endTime = s.options.MonotonicClock()
	return applied
}

// computeServiceTime returns the time since the start of applied, without any wait in the journal's backlog.
func (s *Set) computeServiceTime(applied round) time.Duration {
	return applied.endTime.Sub(applied.startTime) + min(s.options.MonotonicClock().Sub(applied.endTime), s.journal.GetSyncLatency())
}

// finishRound adds what the responses say about the durable state and the clock.
func (s *Set) finishRound(applied round, syncErr error) []Result {
	for _, w := range applied.writes {
		switch response, current := w.result.Response, w.replica.getState(); {
		case syncErr != nil:
			*w.result = Result{Err: syncErr}
		case w.isFence:
			response.Reports, response.Content = []*protocolpb.Report{current.encodeReport(s.options.MonotonicClock())}, current.tail.end.Encode()
		default:
			response.Reports = []*protocolpb.Report{current.encodeProgress(s.options.MonotonicClock())}
			response.ServiceNanoseconds = new(int64(s.computeServiceTime(applied)))
		}
	}
	clock := uint64(ct.NewTimestamp(s.options.WallClock()))
	for _, result := range applied.results {
		if result.Err == nil {
			result.Response.Clock = clock
		}
	}
	return applied.results
}
