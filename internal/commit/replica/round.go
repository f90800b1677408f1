package replica

import "navarretrust.example/tilelog/internal/commit/protocol/protocolpb"

// Result answers one request of a round, like the results of Handle.
type Result struct {
	Response *protocolpb.Response
	Err      error
}

// HandleRound applies requests in order, and calls respond with a result for each
// once all that the results reveal is durable.
func (s *Set) HandleRound(requests []*protocolpb.Request, respond func([]Result)) {
	results := make([]Result, len(requests))
	for i, request := range requests {
		results[i].Response, results[i].Err = s.Handle(request)
	}
	respond(results)
}
