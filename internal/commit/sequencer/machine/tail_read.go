package machine

import "navarretrust.example/tilelog/internal/commit/protocol/protocolpb"

// tailRead is the read of one chunk of a copy. It may start before the chunk is needed.
type tailRead struct {
	source  *follower
	request *protocolpb.ReadTail
	// callback is nil until the chunk is needed. An earlier result is kept in response and err.
	callback   func(*protocolpb.Response, error)
	isAnswered bool
	response   *protocolpb.Response
	err        error
}

func (r *replicator) startTailRead(source *follower, request *protocolpb.ReadTail) *tailRead {
	read := &tailRead{source: source, request: request}
	r.callFollower(source, &protocolpb.Request{Operation: &protocolpb.Request_ReadTail{ReadTail: request}}, func(response *protocolpb.Response, err error) {
		if read.isAnswered, read.response, read.err = true, response, err; read.callback != nil {
			read.callback(response, err)
		}
	})
	return read
}

// readTail sends request to f.source, unless f.readAhead answers it. callback runs after readTail has returned.
func (r *replicator) readTail(f *follower, request *protocolpb.ReadTail, callback func(*protocolpb.Response, error)) {
	read := f.readAhead
	if read == nil || read.source != f.source || read.request.Start != request.Start || read.request.End > request.End ||
		read.request.IssuerCursor != request.IssuerCursor {
		read = r.startTailRead(f.source, request)
	}
	if f.readAhead, read.callback = nil, callback; read.isAnswered {
		r.env.After(0, func() {
			if r.err == nil {
				callback(read.response, read.err)
			}
		})
	}
}
