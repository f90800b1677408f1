package machine

import (
	"cmp"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// getSettings returns the settings in force. This node's own apply only until a head has some.
func (s *shard) getSettings() protocol.Settings {
	head := &s.latestHead
	if s.term != nil && s.term.head.Exists() {
		head = &s.term.head
	}
	return cmp.Or(head.Settings, s.machine.Settings[s.signer.Name])
}

// refreshSettings sets the settings of the next batch.
func (t *term) refreshSettings() {
	writeSet := t.head.Membership.Current
	var changes protocol.Reports
	for _, member := range writeSet {
		if report, isKnown := t.getReport(member); isKnown && report.ProposedSettings != t.head.Settings {
			changes = append(changes, report)
		}
	}
	if selected := protocol.SelectSettings(t.head.Settings, writeSet, changes); selected != t.head.Settings {
		t.logger.Info("applying the settings of a majority of the write set", "settings", selected)
		t.head.Settings = selected
	}
}

func (t *term) isPastFreezeTime(timestamp ct.Timestamp) bool {
	freezeTime := t.getSettings().FreezeTime
	return freezeTime != 0 && timestamp >= freezeTime
}

// freezeIfDue is irreversible, so it needs clocks that agree.
func (t *term) freezeIfDue(now ct.Timestamp) {
	if t.lifecycle == protocol.Active && t.clock.isAgreed && t.isPastFreezeTime(now) {
		t.logger.Info("freezing the shard at its configured time", "tree_size", t.head.Size)
		t.lifecycle = protocol.Frozen
	}
}
