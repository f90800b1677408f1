package member

import (
	"regexp"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap/zapcore"

	"navarretrust.example/tilelog/internal/base/descriptors"
)

// startDescriptorCount exceeds the number of files that a starting etcd opens.
const startDescriptorCount = 32

// fileFailureMessage matches the fatal errors of etcd's WAL and snapshot files, after which its goroutines can still stop.
var fileFailureMessage = regexp.MustCompile(`^failed to (save|sync|release|purge|close) `)

// shortageHook is the failureHook of one instance. etcd cannot repeat a file operation that found no free descriptor.
// The hook then halts only Raft, which the other members cannot tell from a crash, and the member replaces the instance.
type shortageHook struct {
	failureHook
	// raftNode is set before etcd starts.
	raftNode atomic.Pointer[raftObserver]
}

func (h *shortageHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	node := h.raftNode.Load()
	if node != nil && fileFailureMessage.MatchString(entry.Message) && (node.isHalted.Load() || slices.ContainsFunc(fields, isShortageField)) {
		node.haltRaft()
	} else {
		h.failureHook.OnWrite(entry, fields)
	}
}

func isShortageField(field zapcore.Field) bool {
	err, _ := field.Interface.(error)
	return descriptors.IsShortage(err)
}

// haltRaft keeps a failed write from being acknowledged: a stopped leader does not
// count its own write, and the transport drops a halted follower's messages.
func (o *raftObserver) haltRaft() {
	o.isHalted.Store(true)
	o.Stop()
}

// haltFilter is a transport that sends nothing once raftNode is halted.
type haltFilter struct {
	rafthttp.Transporter
	raftNode *raftObserver
}

func (f haltFilter) Send(messages []*raftpb.Message) {
	if !f.raftNode.isHalted.Load() {
		f.raftNode.recordAppends(messages)
		f.Transporter.Send(messages)
	}
}
