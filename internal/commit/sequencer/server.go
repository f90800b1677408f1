package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The errors of commands that callers can test for.
var (
	ErrAlreadyExists = machine.ErrAlreadyExists
	ErrNotSequencer  = machine.ErrNotSequencer
	ErrHalted        = machine.ErrHalted
)

var errorsByCode = map[codes.Code]error{
	codes.AlreadyExists:      ErrAlreadyExists,
	codes.FailedPrecondition: ErrNotSequencer,
	codes.DataLoss:           ErrHalted,
	codes.InvalidArgument:    ErrInvalidImport,
}

// Register serves submissions and commands from other nodes.
func (s *Service) Register(registrar grpc.ServiceRegistrar) {
	sequencerpb.RegisterSequencerServer(registrar, &server{service: s})
}

type server struct {
	sequencerpb.UnimplementedSequencerServer
	service *Service
}

func (s *server) Submit(ctx context.Context, request *sequencerpb.SubmitRequest) (*sequencerpb.SubmitResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleSubmit); err != nil {
		return nil, err
	}
	return s.service.submit(ctx, request)
}

func (s *Service) submit(ctx context.Context, request *sequencerpb.SubmitRequest) (*sequencerpb.SubmitResponse, error) {
	leaves, err := ct.ParseLeaves(request.Leaves)
	if err != nil {
		return nil, err
	}
	if len(leaves) != len(request.Watermarks) {
		return nil, fmt.Errorf("request has %d leaves and %d watermarks", len(leaves), len(request.Watermarks))
	}
	submissions := make([]machine.Submission, len(leaves))
	for i, leaf := range leaves {
		submissions[i] = machine.Submission{Leaf: leaf, Key: leaf.Key(), Watermark: ct.TreeSize(request.Watermarks[i])}
	}
	var issuers []ct.Issuer
	for _, der := range request.Issuers {
		issuers = append(issuers, ct.NewIssuer(der))
	}
	results, err := callMachine(ctx, s, func(done func([]Result, error)) {
		s.machine.Submit(ct.ShardName(request.Shard), submissions, issuers, done)
	})

	response := &sequencerpb.SubmitResponse{
		Outcomes: make([]byte, len(leaves)), Indexes: make([]uint64, len(leaves)), Timestamps: make([]uint64, len(leaves)),
	}
	switch retry, isRetry := errors.AsType[*machine.RetryError](err); {
	case isRetry:
		response.Sequencer = new(string(retry.Successor))
	case errors.Is(err, machine.ErrUnknownIssuer):
		response.NeedsIssuers = true
	case errors.Is(err, machine.ErrOverloaded):
		results = slices.Repeat([]Result{{Outcome: Overloaded}}, len(leaves))
	case err != nil:
		return nil, err
	}
	for i, result := range results {
		response.Outcomes[i], response.Indexes[i], response.Timestamps[i] = byte(result.Outcome), uint64(result.Index), uint64(result.Timestamp)
	}
	return response, nil
}

func (s *server) RunCommand(ctx context.Context, command *sequencerpb.Command) (*sequencerpb.CommandResponse, error) {
	role := pki.RoleOperator
	if command.GetTakeOverFrom() != nil {
		role = topology.RoleSequencer
	}
	if err := peer.RequireRole(ctx, role); err != nil {
		return nil, err
	}
	response, err := callMachine(ctx, s.service, func(respond func(*sequencerpb.CommandResponse, error)) {
		dispatchCommand(s.service.machine, command, func(err error) { respond(&sequencerpb.CommandResponse{}, err) })
	})
	return response, encodeCommandError(err)
}

func (s *server) GetNodeStatus(ctx context.Context, request *sequencerpb.NodeStatusRequest) (*sequencerpb.NodeStatus, error) {
	if err := peer.RequireRole(ctx, topology.RoleSequencer); err != nil {
		return nil, err
	}
	return callMachine(ctx, s.service, func(respond func(*sequencerpb.NodeStatus, error)) {
		own := s.service.machine.ReportNodeStatus(request.IsReservation)
		respond(&sequencerpb.NodeStatus{
			UptimeNanoseconds: int64(own.Uptime), Load: float64(own.Load), DelayNanoseconds: int64(own.Delay),
			AcceptsShard: own.AcceptsShard, IsSlow: own.IsSlow, HasWrongClock: own.HasWrongClock, LockLeaderNanoseconds: int64(own.LockLeaderDuration),
		}, nil)
	})
}

func encodeCommandError(err error) error {
	for code, sentinel := range errorsByCode {
		if errors.Is(err, sentinel) {
			return status.Error(code, err.Error())
		}
	}
	return err
}

func dispatchCommand(m *machine.Machine, command *sequencerpb.Command, done func(error)) {
	shard := ct.ShardName(command.Shard)
	switch action := command.Action.(type) {
	case *sequencerpb.Command_Create_:
		m.Create(shard, done)
	case *sequencerpb.Command_ReserveImport_:
		m.ReserveImport(shard, done)
	case *sequencerpb.Command_CheckImport:
		m.CheckImport(shard, action.CheckImport, command.PinsCheckpoint, done)
	case *sequencerpb.Command_Recover_:
		m.Recover(shard, action.Recover.Checkpoint, done)
	case *sequencerpb.Command_Freeze_:
		m.Freeze(shard, done)
	case *sequencerpb.Command_Retire_:
		m.Retire(shard, done)
	case *sequencerpb.Command_HaltReason:
		m.Halt(shard, action.HaltReason, done)
	case *sequencerpb.Command_MoveTo:
		m.Move(shard, topology.NodeName(action.MoveTo), done)
	case *sequencerpb.Command_TakeOverFrom:
		m.TakeOver(shard, protocol.ParseEpoch(action.TakeOverFrom), !command.IsAutomatic, done)
	default:
		done(errors.New("this release does not support the command"))
	}
}
