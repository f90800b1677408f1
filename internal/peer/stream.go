package peer

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"
)

const streamSuffix = "Stream"

// RegisterService also serves each unary method as a stream of consecutive calls.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	extended := *description
	extended.Streams = slices.Clone(description.Streams)
	for _, method := range description.Methods {
		serveCalls := func(service any, stream grpc.ServerStream) (err error) {
			for err == nil {
				var response any
				if response, err = method.Handler(service, stream.Context(), stream.RecvMsg, nil); err == nil {
					err = stream.SendMsg(response)
				}
			}
			return err
		}
		extended.Streams = append(extended.Streams, grpc.StreamDesc{StreamName: method.MethodName + streamSuffix, ClientStreams: true, ServerStreams: true, Handler: serveCalls})
	}
	s.Server.RegisterService(&extended, service)
}

type streamKey struct {
	connection *grpc.ClientConn
	method     string
}

type openStream struct {
	grpc.ClientStream
	cancel context.CancelFunc
}

// streamPool is a prototype: idle streams never expire, and there is no unary fallback.
type streamPool struct {
	mutex sync.Mutex
	idle  map[streamKey][]openStream
}

func (p *streamPool) acquireStream(key streamKey) (stream openStream, err error) {
	p.mutex.Lock()
	if idle := p.idle[key]; len(idle) > 0 {
		stream, p.idle[key] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	p.mutex.Unlock()
	if stream.cancel != nil {
		return stream, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	opened, err := key.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, key.method+streamSuffix)
	if err != nil {
		cancel()
	}
	return openStream{opened, cancel}, err
}

func (p *streamPool) invoke(ctx context.Context, key streamKey, request, response any, options []grpc.CallOption) error {
	stream, err := p.acquireStream(key)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, stream.cancel)
	if err = stream.SendMsg(request); err == nil {
		err = stream.RecvMsg(response)
	}
	if !stop() || err != nil {
		stream.cancel()
		return err
	}
	for _, option := range options {
		if output, isPeer := option.(grpc.PeerCallOption); isPeer {
			responder, _ := grpcpeer.FromContext(stream.Context())
			*output.PeerAddr = *responder
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle[key] = append(p.idle[key], stream)
	return nil
}
