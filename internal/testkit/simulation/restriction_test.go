package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRestrictionOutlastsLockRollbackAndEachDisk(t *testing.T) {
	t.Parallel()
	for name, restrictShard := range map[string]func(*world, *host){
		"fork": func(w *world, h *host) {
			w.expect(w.runCommand(func(done func(error)) { h.process.machine.Halt(shardName, "a fork", done) }) == nil, "an accepted halt")
		},
		"required checkpoint": func(w *world, h *host) {
			required := w.checker.lastSigned
			required.Size, required.Timestamp = required.Size+1000, required.Timestamp+1
			w.restartAllHosts()
			w.expect(errors.Is(h.runRecover(testutil.Must(getSigner().SignCheckpoint(required)).Note), machine.ErrHalted), "a refused recovery")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, _, _ := startSchedule(t, 3)
			earlierRecord := w.lock.value
			restrictShard(w, a)
			w.runFor(time.Second)
			for _, emptied := range w.hosts {
				emptied.restoreDisk(vfs.NewCrashableMem())
				w.restartAllHosts()
				w.lock.value = earlierRecord
				w.expectNoSignature()
			}
		})
	}
}

func TestRestrictionWithInvalidMACHaltsNothing(t *testing.T) {
	t.Parallel()
	w, _, b, _ := startSchedule(t, 3)
	encoded := protocol.EncodeRestriction(getSigner(), protocol.Restriction{ForkReason: "a fork"})
	encoded[len(encoded)-1] ^= 1
	testutil.Must(b.process.replicas.Handle(&protocolpb.Request{Shard: string(shardName), Operation: &protocolpb.Request_StoreRestriction{StoreRestriction: encoded}}))
	w.restartAllHosts()
	w.expectRecovery()
}
