package rollout

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
)

func TestMirrorMovesOnlyWhileEveryShardIsAsynchronous(t *testing.T) {
	buildRollout := func(changeFile func(*config.Mirror)) *rollout {
		h := &host{name: "n1"}
		h.installedConfig.OutsideEvidence.Mirror = config.Mirror{Endpoint: "https://s3.example", Bucket: "ct", Prefix: "logs"}
		h.nextConfig = h.installedConfig
		changeFile(&h.nextConfig.OutsideEvidence.Mirror)
		return &rollout{Options: Options{AllowsOutage: true}, hosts: []*host{h}}
	}
	for name, changeFile := range map[string]func(*config.Mirror){
		"endpoint": func(mirror *config.Mirror) { mirror.Endpoint = "https://other.example" },
		"bucket":   func(mirror *config.Mirror) { mirror.Bucket, mirror.Mode = "other", config.MirrorAsynchronous },
		"prefix":   func(mirror *config.Mirror) { mirror.Prefix = "" },
		"removal":  func(mirror *config.Mirror) { *mirror = config.Mirror{} },
	} {
		r := buildRollout(changeFile)
		for _, mode := range []protocol.MirrorMode{protocol.Synchronous, protocol.Leaving, protocol.Detaching} {
			require.ErrorContains(t, r.checkSynchronousMirror(mirrorModes{"a": protocol.Asynchronous, "b": mode}, nil), "shards [b] wait", name)
		}
		require.NoError(t, r.checkSynchronousMirror(mirrorModes{"a": protocol.Asynchronous}, nil), name)
		require.ErrorContains(t, r.checkSynchronousMirror(nil, errors.New("no node answers")), "it is unknown", name)
		r.hosts[0].installedConfig.OutsideEvidence.Mirror.Mode = config.MirrorAsynchronous
		require.NoError(t, r.checkSynchronousMirror(nil, errors.New("no node answers")), name)
	}
	r := buildRollout(func(mirror *config.Mirror) { mirror.CredentialsFile, mirror.Mode = "new", config.MirrorAsynchronous })
	require.NoError(t, r.checkSynchronousMirror(mirrorModes{"a": protocol.Synchronous}, nil))
}
