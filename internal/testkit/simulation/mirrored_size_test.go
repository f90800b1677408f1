package simulation

import (
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// GetMirroredSize lets the tiles follow the last signature at once, while this process can upload them.
func (p *process) GetMirroredSize(shard ct.ShardName, _ protocol.Epoch) (_ ct.TreeSize, isKnown bool) {
	m := p.world.mirror
	if m == nil || shard != shardName || p.lacksMirror {
		return 0, false
	}
	if !m.isDown && !m.areTilesBlocked && !p.isMirrorBlocked {
		m.tileSize = max(m.tileSize, min(p.world.checker.lastSigned.Size, ct.TreeSize(len(p.world.checker.entries))))
	}
	return m.tileSize, !m.isDown && !p.isMirrorBlocked
}
