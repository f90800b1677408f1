package sequencer

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The errors of commands that callers can test for.
var (
	ErrAlreadyExists = machine.ErrAlreadyExists
	ErrNotSequencer  = machine.ErrNotSequencer
	ErrNotInMirror   = verdict.ErrNotInMirror
	ErrHalted        = machine.ErrHalted
)

var errorsByCode = map[codes.Code]error{
	codes.AlreadyExists:      ErrAlreadyExists,
	codes.FailedPrecondition: ErrNotSequencer,
	codes.DataLoss:           ErrHalted,
	codes.InvalidArgument:    ErrInvalidImport,
	codes.OutOfRange:         ErrNotInMirror,
	codes.NotFound:           machine.ErrNotConfigured,
}

// Register serves submissions and commands from other nodes.
func (s *Service) Register(registrar *peer.Server) {
	registrar.RegisterLink(SubmitLink, s.handleSubmissions)
	sequencerpb.RegisterSequencerServer(registrar, &server{service: s})
}

type server struct {
	sequencerpb.UnimplementedSequencerServer
	service *Service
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
	if err == nil {
		err = s.service.checkMirrorForImport(ctx, command)
	}
	return response, encodeCommandError(err)
}

func (s *server) GetNodeStatus(ctx context.Context, _ *sequencerpb.NodeStatusRequest) (*sequencerpb.NodeStatus, error) {
	if err := peer.RequireRole(ctx, topology.RoleSequencer); err != nil {
		return nil, err
	}
	return callMachine(ctx, s.service, func(respond func(*sequencerpb.NodeStatus, error)) {
		own := s.service.machine.ReportNodeStatus()
		respond(&sequencerpb.NodeStatus{
			UptimeNanoseconds: int64(own.Uptime), ShardCount: uint32(own.ShardCount), IsSlow: own.IsSlow, HasWrongClock: own.HasWrongClock,
			MajorityDistanceNanoseconds: int64(own.MajorityDistance), IsIsolated: own.IsIsolated,
			EvidenceSources: &sequencerpb.EvidenceSources{Revision: uint64(own.EvidenceSources.Revision), Names: own.EvidenceSources.Names},
			Shards:          convertNames[string](own.Shards), UnreachableMembers: convertNames[string](own.UnreachableMembers),
			ObservedCommitSizes: convertSizes[string, uint64](own.ObservedCommitSizes),
		}, nil)
	})
}

func convertNames[To, From ~string](names []From) (converted []To) {
	for _, name := range names {
		converted = append(converted, To(name))
	}
	return converted
}

func convertSizes[ToName ~string, ToSize ~uint64, Name ~string, Size ~uint64](sizes map[Name]Size) map[ToName]ToSize {
	converted := make(map[ToName]ToSize, len(sizes))
	for name, size := range sizes {
		converted[ToName(name)] = ToSize(size)
	}
	return converted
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
		m.CheckImport(shard, action.CheckImport, ct.Timestamp(command.LastEntryTimestamp), command.PinsCheckpoint, done)
	case *sequencerpb.Command_Recover_:
		m.Recover(shard, Recovery{SignedNote: action.Recover.Checkpoint, RequiresQuorum: action.Recover.RequiresQuorum}, done)
	case *sequencerpb.Command_RecoverFromMirror_:
		arguments := action.RecoverFromMirror
		m.RecoverFromMirror(shard, MirrorRecovery{SignedNote: arguments.Checkpoint, IsCopyTrusted: arguments.IsCopyTrusted, IsDryRun: arguments.IsDryRun}, done)
	case *sequencerpb.Command_Freeze_:
		m.Freeze(shard, done)
	case *sequencerpb.Command_Retire_:
		m.Retire(shard, done)
	case *sequencerpb.Command_SuspendSubmissions:
		m.SuspendSubmissions(shard, action.SuspendSubmissions, done)
	case *sequencerpb.Command_DetachMirror_:
		m.DetachMirror(shard, done)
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
