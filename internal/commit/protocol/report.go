package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Report is one member's account of its state for one shard.
type Report struct {
	Member   topology.NodeName
	BootID   BootID
	Promised Epoch
	// Head describes the accepted tail, all of which the member holds.
	Head Head
	// CommittedHead, if it exists, is a later head that the lock once held. The member lacks its entries.
	CommittedHead Head
	// Recovered means that the member accepted a head in this boot.
	Recovered bool
	// Suspect means that its directory was copied or damaged since it last recovered.
	Suspect bool
	// Readable means that Checkpoint is as new as any that an earlier boot held.
	Readable bool
	// CommittedSize bounds the prefix of the tail that every later tail shares.
	CommittedSize ct.TreeSize
	HeartbeatAge  time.Duration
	// SuspicionCount standbys have just failed to reach the owner of Promised.
	SuspicionCount int
	Bindings       Bindings
	// Checkpoint is the newest published to the member. It is not yet verified.
	Checkpoint ct.Checkpoint
	// ProposedSettings are those of the member's configuration file. Only a poll reports them.
	ProposedSettings Settings
	// WasSuspended means that the member's process was suspended, and Head has not advanced since. Only a poll reports it.
	WasSuspended bool
	// UnsealedCount is the number of entries in its tail. Only a poll reports it.
	UnsealedCount uint64
	// EncodedRestriction is the member's copy of the shard's Restriction. It is not yet verified.
	EncodedRestriction []byte
}

// ParseReport decodes the report at index in a response from member.
func ParseReport(member topology.NodeName, response *protocolpb.Response, index int) (Report, error) {
	if index >= len(response.GetReports()) {
		return Report{}, fmt.Errorf("response from %s lacks report %d", member, index)
	}
	message := response.Reports[index]
	head, headErr := ParseHead(message.Head)
	committedHead, committedErr := ParseHead(message.CommittedHead)
	if err := cmp.Or(headErr, committedErr); err != nil {
		return Report{}, fmt.Errorf("report from %s: %w", member, err)
	}
	return Report{
		Member: member, BootID: BootID(response.BootId), Promised: ParseEpoch(message.Promised), Head: head, CommittedHead: committedHead,
		Recovered: message.Recovered, Suspect: message.Suspect, Readable: message.Readable,
		CommittedSize: ct.TreeSize(message.CommittedSize), HeartbeatAge: time.Duration(message.HeartbeatAgeNanoseconds),
		SuspicionCount: int(message.SuspicionCount), Bindings: ParseBindings(message.Bindings), Checkpoint: ParseCheckpoint(message.Checkpoint),
		ProposedSettings: parseSettings(message.ProposedSettings), EncodedRestriction: message.Restriction, WasSuspended: message.WasSuspended,
		UnsealedCount: message.UnsealedCount,
	}, nil
}

// GetLatestHead returns the later of Head and CommittedHead.
func (r Report) GetLatestHead() Head { return Reports{r}.FindLatestHead(Head{}) }

// ParseCheckpoint converts from the wire form, without verification.
func ParseCheckpoint(message *protocolpb.Checkpoint) ct.Checkpoint {
	head := ct.TreeHead{Size: ct.TreeSize(message.GetSize()), Timestamp: ct.Timestamp(message.GetTimestamp())}
	copy(head.Root[:], message.GetRoot())
	return ct.Checkpoint{TreeHead: head, Note: message.GetNote()}
}

// EncodeCheckpoint converts to the wire form.
func EncodeCheckpoint(checkpoint ct.Checkpoint) *protocolpb.Checkpoint {
	return &protocolpb.Checkpoint{
		Size: uint64(checkpoint.Size), Root: checkpoint.Root[:], Timestamp: uint64(checkpoint.Timestamp), Note: checkpoint.Note,
	}
}

// Reports holds the answers to one request, at most one per member.
type Reports []Report

// Get returns the member's report, or the zero Report.
func (r Reports) Get(member topology.NodeName) Report {
	for i := range r {
		if r[i].Member == member {
			return r[i]
		}
	}
	return Report{}
}

// Contains reports whether the member has answered.
func (r Reports) Contains(member topology.NodeName) bool { return r.Get(member).Member == member }

// IsTrusted reports whether the member's answer includes all that was ever
// acknowledged under its name: it has recovered since it started, and no report
// knows of a later boot.
func (r Reports) IsTrusted(member topology.NodeName) bool {
	report := r.Get(member)
	return report.Recovered && !r.isSuperseded(report)
}

func (r Reports) isSuperseded(report Report) bool {
	subject := Binding{Member: report.Member, BootID: report.BootID, Counter: report.Head.Epoch.Counter}
	return slices.ContainsFunc(r, func(other Report) bool { return other.Bindings.Supersedes(subject) })
}

// IsRolledBack reports whether another member's head proves that member has lost
// what it had fsynced. Unlike Suspect, this reveals a rollback at block level.
func (r Reports) IsRolledBack(member topology.NodeName) bool {
	report := r.Get(member)
	return !report.Recovered && slices.ContainsFunc(r, func(other Report) bool { return other.Head.provesRollback(report) })
}

// FindLatestHead returns the latest among known and the reported heads. Its
// membership defines the quorum that the reports must form.
func (r Reports) FindLatestHead(known Head) Head {
	return r.FindLatestTail(r.FindLatestCommittedHead(known))
}

// FindLatestTail returns the latest among known and each report's Head.
func (r Reports) FindLatestTail(known Head) Head {
	for i := range r {
		if r[i].Head.IsAfter(known) {
			known = r[i].Head
		}
	}
	return known
}

// FindLatestCommittedHead returns the latest among known and each report's CommittedHead.
func (r Reports) FindLatestCommittedHead(known Head) Head {
	for i := range r {
		if r[i].CommittedHead.IsAfter(known) {
			known = r[i].CommittedHead
		}
	}
	return known
}

// DescribeMember summarizes the member's report for an operator.
func (r Reports) DescribeMember(member topology.NodeName) string {
	report, condition := r.Get(member), "restarted"
	switch {
	case !r.Contains(member):
		return fmt.Sprintf("%s does not answer", member)
	case !report.Head.Exists() && report.Suspect:
		return fmt.Sprintf("%s is empty (copied or damaged)", member)
	case !report.Head.Exists():
		return fmt.Sprintf("%s is empty", member)
	case report.Suspect:
		condition = "copied or damaged"
	case r.IsRolledBack(member):
		condition = "rolled back"
	case r.IsTrusted(member):
		condition = "recovered"
	}
	return fmt.Sprintf("%s has %d entries from epoch %d (%s)", member, report.Head.Size, report.Head.Epoch.Counter, condition)
}
