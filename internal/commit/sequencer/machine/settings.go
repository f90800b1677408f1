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
func (c *committer) refreshSettings() {
	if selected := c.selectSettings(); selected != c.head.Settings {
		c.logger.Info("applying the settings of a majority of the write set", "settings", selected)
		c.head.Settings = selected
	}
}

func (c *committer) selectSettings() protocol.Settings {
	writeSet := c.head.Membership.Current
	var changes protocol.Reports
	for _, member := range writeSet {
		if report, isKnown := c.getReport(member); isKnown && report.ProposedSettings != c.head.Settings {
			changes = append(changes, report)
		}
	}
	return protocol.SelectSettings(c.head.Settings, writeSet, changes)
}

func (c *committer) isPastFreezeTime(timestamp ct.Timestamp) bool {
	freezeTime := c.getSettings().FreezeTime
	return freezeTime != 0 && timestamp >= freezeTime
}

// freezeIfDue is irreversible, so it needs clocks that agree.
func (c *committer) freezeIfDue(now ct.Timestamp) {
	if c.lifecycle == protocol.Active && c.clock.isAgreed && c.isPastFreezeTime(now) {
		c.logger.Info("freezing the shard at its configured time", "tree_size", c.head.Size)
		c.lifecycle = protocol.Frozen
	}
}
