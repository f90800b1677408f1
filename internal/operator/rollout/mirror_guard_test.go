package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator"
)

func TestMirrorChangesOnlyWhileEveryDataTileIsLocal(t *testing.T) {
	mirror := config.Mirror{Endpoint: "https://s3.example", Bucket: "ct", Prefix: "logs"}
	buildRollout := func(installedCopies *int, changeFile func(*config.Node)) *rollout {
		h := &host{name: "n1"}
		h.installedConfig.OutsideEvidence.Mirror, h.installedConfig.OldDataTiles.LocalCopies = mirror, installedCopies
		h.nextConfig = h.installedConfig
		changeFile(&h.nextConfig)
		member := operator.NodeStatus{Node: topology.Node{Name: "n2", Roles: []topology.Role{topology.RoleStorage}, State: topology.StateReady}}
		return &rollout{Options: Options{AllowsOutage: true}, hosts: []*host{h}, members: []operator.NodeStatus{member}}
	}
	for name, changeFile := range map[string]func(*config.Node){
		"endpoint": func(node *config.Node) { node.OutsideEvidence.Mirror.Endpoint = "https://other.example" },
		"bucket":   func(node *config.Node) { node.OutsideEvidence.Mirror.Bucket = "other" },
		"prefix":   func(node *config.Node) { node.OutsideEvidence.Mirror.Prefix = "" },
		"mirror":   func(node *config.Node) { node.Shared = config.Shared{} },
		"section":  func(node *config.Node) { node.OldDataTiles = config.OldDataTiles{} },
	} {
		require.ErrorContains(t, buildRollout(new(0), changeFile).checkMirrorChange(), "n1 has local_copies: 0", name)
		require.NoError(t, buildRollout(new(3), changeFile).checkMirrorChange(), name)
		for expected, changeState := range map[string]func(*rollout){
			"no node answers":           func(r *rollout) { r.members = nil },
			"n2 does not answer":        func(r *rollout) { r.members[0].Error = "timeout" },
			"runs with local_copies: 0": func(r *rollout) { r.members[0].ArchiveDigest = "digest" },
			"tiles of 7 segments":       func(r *rollout) { r.members[0].ArchivedSegmentCount = 7 },
			"n2 is not ready":           func(r *rollout) { r.members[0].Unverified = []string{"checksums"} },
		} {
			r := buildRollout(new(3), changeFile)
			changeState(r)
			require.ErrorContains(t, r.checkMirrorChange(), expected, name)
		}
		if name != "section" {
			rebuilding := buildRollout(nil, changeFile)
			rebuilding.members[0].MirroredLossCount = 5
			require.ErrorContains(t, rebuilding.checkMirrorChange(), "5 segments that node n2 is rebuilding", name)
		}
		stopped := buildRollout(nil, changeFile)
		stopped.members = nil
		require.NoError(t, stopped.checkMirrorChange(), "%s without old_data_tiles", name)
	}
	require.NoError(t, buildRollout(new(0), func(node *config.Node) {
		node.OutsideEvidence.Mirror.Endpoint, node.OutsideEvidence.Mirror.CredentialsFile = "https://S3.example/", "new"
		node.OldDataTiles.LocalCopies = new(3)
	}).checkMirrorChange())
}
