package sequencer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrInvalidImport refuses an import that a retry cannot complete.
var ErrInvalidImport = machine.ErrInvalidImport

// ReserveImport makes Create fail for the shard from now on. It fails with
// ErrAlreadyExists if the shard was created; other errors are retryable.
func (c *Client) ReserveImport(ctx context.Context, shard ct.ShardName) error {
	action := &sequencerpb.Command_ReserveImport_{ReserveImport: &sequencerpb.Command_ReserveImport{}}
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: action})
}

// CheckImport is a dry run of Import for the source's checkpoint signedNote.
func (c *Client) CheckImport(ctx context.Context, shard ct.ShardName, signedNote []byte, lastEntryTimestamp ct.Timestamp, isPinned bool) error {
	action := &sequencerpb.Command_CheckImport{CheckImport: signedNote}
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: action, PinsCheckpoint: isPinned, LastEntryTimestamp: uint64(lastEntryTimestamp)})
}

// checkMirrorForImport completes a successful command, if it is the dry run of an import that will claim a generation.
func (s *Service) checkMirrorForImport(ctx context.Context, command *sequencerpb.Command) error {
	if command.GetCheckImport() == nil || command.PinsCheckpoint || s.options.CheckMirror == nil {
		return nil
	}
	if err := s.options.CheckMirror(ctx, ct.ShardName(command.Shard)); err != nil {
		return fmt.Errorf("%w: the mirror must accept conditional writes: %w", ErrInvalidImport, err)
	}
	return nil
}

// ImportedTree is the caller's side of machine.ImportedTree.
type ImportedTree struct {
	Head       ct.TreeHead
	SignedNote []byte
	IsFrozen   bool
	IsPinned   bool
	// WriteChunks passes every chunk to send. It is called once per attempt.
	WriteChunks func(send func(*protocolpb.Chunk) error) error
}

// Import creates a shard that continues imported. After any error other than
// ErrInvalidImport, the cluster may still complete the creation.
func (c *Client) Import(ctx context.Context, shard ct.ShardName, imported ImportedTree) error {
	return c.callStandby(shard, func(node topology.NodeName) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := sequencerpb.NewSequencerClient(c.options.Pool.Conn(node, peer.Repair)).Import(ctx)
		if err != nil {
			return &commandError{node: node, status: status.Convert(err)}
		}
		final := protocol.EncodeCheckpoint(ct.Checkpoint{TreeHead: imported.Head, Note: imported.SignedNote})
		if err = stream.Send(&sequencerpb.ImportRequest{Shard: string(shard), Final: final, IsFrozen: imported.IsFrozen, PinsCheckpoint: imported.IsPinned}); err == nil {
			err = imported.WriteChunks(func(chunk *protocolpb.Chunk) error { return stream.Send(&sequencerpb.ImportRequest{Chunk: chunk}) })
		}
		// Send returns io.EOF once the node has answered; CloseAndRecv has the answer.
		if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is the source's, not Send's.
			return err
		}
		if _, err := stream.CloseAndRecv(); err != nil {
			return &commandError{node: node, status: status.Convert(err)}
		}
		return nil
	})
}

func (s *server) Import(stream grpc.ClientStreamingServer[sequencerpb.ImportRequest, sequencerpb.CommandResponse]) error {
	if err := peer.RequireRole(stream.Context(), pki.RoleOperator); err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	final := protocol.ParseCheckpoint(first.Final)
	imported := &machine.ImportedTree{Head: final.TreeHead, SignedNote: final.Note, IsFrozen: first.IsFrozen, IsPinned: first.PinsCheckpoint}
	imported.ReadChunk = func(callback func(*protocolpb.Chunk, error)) {
		go func() {
			request, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				err = nil
			}
			s.service.runEvent(func() { callback(request.GetChunk(), err) })
		}()
	}
	response, err := callMachine(stream.Context(), s.service, func(respond func(*sequencerpb.CommandResponse, error)) {
		s.service.machine.Import(ct.ShardName(first.Shard), imported, func(err error) { respond(&sequencerpb.CommandResponse{}, err) })
	})
	if err != nil {
		return encodeCommandError(err)
	}
	return stream.SendAndClose(response)
}
