package manual

import (
	"fmt"
	"strings"
	"testing"
)

func TestMirrorIsRemovedOnlyAfterTheLocalCopiesAreBack(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [storage]}\n  - {name: n5, address: 192.0.2.5, roles: [read]}\n")
	s.deployCluster()
	original := s.clusterFile
	// Nothing listens on this port. A mirror that only lags stops no shard.
	mirror := fmt.Sprintf("  mirror: {endpoint: \"http://127.0.0.1:%d\", region: us-east-1, bucket: first, mode: asynchronous, credentials_file: s3-credentials}\n", s.reservePorts(1))
	withSetting := strings.Replace(original, "  none\n", mirror, 1) + "\nold_data_tiles: {local_copies: 0, min_age_days: 30}\n"
	s.setClusterFile(withSetting)
	s.runScript(applyCommand)

	for _, changed := range []string{original, strings.Replace(withSetting, "bucket: first", "bucket: second", 1)} {
		s.setClusterFile(changed)
		s.requireApplyRefusal("--allow-outage", "may have the only copy of old data tiles")
	}

	s.setClusterFile(strings.Replace(withSetting, "local_copies: 0", "local_copies: 3", 1))
	s.runScript(applyCommand + "; for name in n1 n2 n3 n4; do tilelog node wait $name; done")
	s.setClusterFile(original)
	s.runScript(applyCommand + " --dry-run")
}
