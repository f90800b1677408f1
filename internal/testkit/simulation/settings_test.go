package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func configureHosts(settings protocol.Settings, hosts ...*host) {
	for _, h := range hosts {
		h.settings[shardName] = settings
	}
}

func TestSequencersOwnFileCannotFreezeTheShard(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	configureHosts(protocol.Settings{Revision: 9, WriteSetSize: 3, FreezeTime: 1}, a)
	w.runFor(3 * time.Second)
	w.expectReceipts(3)
}

func TestRestoredFilesDoNotRevertSettings(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	configureHosts(protocol.Settings{Revision: 2, WriteSetSize: 3}, w.hosts...)
	w.runFor(3 * time.Second)
	configureHosts(protocol.Settings{Revision: 1, WriteSetSize: 3, FreezeTime: 1}, w.hosts...)
	a.crash()
	w.runFor(3 * time.Second)
	w.expectReceipts(3)
}

func TestAgreedTimeOutlastsTheSequencer(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		w, a, b, _ := startSchedule(t, 3)
		b.clockOffset = offset
		w.runFor(time.Second)
		a.crash()
		w.runFor(time.Minute)
		w.expectReceipts(1)
		w.expect(w.now().Sub(w.findSequencer().getStatus().Head.Timestamp.Time()).Abs() < 3*time.Second, "a current timestamp")
	}
}

func TestColdStartWithoutClockAgreement(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	configureHosts(protocol.Settings{WriteSetSize: 3, FreezeTime: ct.NewTimestamp(w.now().Add(time.Hour))}, w.hosts...)
	a.clockOffset, b.clockOffset = 24*time.Hour, 48*time.Hour
	for _, h := range w.hosts {
		h.restart()
	}
	w.runFor(10 * time.Second)
	w.expectReceipts(1)
	status := w.findSequencer().getStatus()
	w.expect(status.LacksClockAgreement && status.Head.Timestamp.Time().Before(w.now()), "an alert, and no timestamp in the future")
}
