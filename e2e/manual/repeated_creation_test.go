package manual

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const usedKeyRefusal = "may have signed"

// restartWithEmptyDirectories leaves no trace of any shard in the cluster.
func (s *site) restartWithEmptyDirectories() {
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("rm -r ../hosts/n[123]/data")
	s.controlNodes("start", "n1 n2 n3")
	s.runScript("for node in n1 n2 n3; do until tilelog node wait $node; do sleep 0.2; done; done")
}

func TestShardIsNotCreatedAgainAfterEveryDiskIsLost(t *testing.T) {
	s := newSite(t)
	s.replaceLine("version: 1", "${0}operators: [on-call]\n")
	s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1}\n")
	s.runScript(applyCommand + "; mkdir ../restored; cp -r cluster.yaml roots.pem tls ca log-keys revisions ../restored; cp -r operators/on-call ../creator; cp -r operator ../observer; cp -a operator ../backup")
	s.requireRefusal("tilelog shard create --operator ../creator 2027h2", "no outside evidence")
	s.runScript("tilelog shard create --operator ../creator 2027h2 --confirm 2027h2")
	// A command whose reads time out does not see the shard.
	for directory, command := range map[string]string{"../observer": "tilelog shard list --operator ../observer", "operator": applyCommand} {
		s.runScript(fmt.Sprintf(`while [ "$(ls %s/unused-keys 2> /dev/null | wc -l)" = 3 ]; do %s; done`, directory, command))
	}
	s.restartWithEmptyDirectories()

	s.runScript("tilelog init ../restored/cluster.yaml")
	for _, directory := range []string{"../creator", "../observer", "../backup", "operator", "operators/on-call", "../restored/operator"} {
		s.requireRefusal("tilelog shard create 2027h2 --operator "+directory, usedKeyRefusal)
	}
	// The backup cannot show that a key has remained unused.
	s.requireRefusal("tilelog shard create 2027h1 --confirm 2027h2 --operator ../restored/operator", usedKeyRefusal)
	s.runScript("tilelog shard create 2027h1 --confirm 2027h1 --operator ../restored/operator; tilelog shard create 2028h1 --operator operators/on-call")
	expected := regexp.MustCompile(`(?s)2027h1 +active.*2027h2 +not-created.*2028h1 +active`)
	s.waitUntil(func() error {
		if output := s.runScript("tilelog shard list"); !expected.MatchString(output) {
			return fmt.Errorf("the shards are %s, expected %s", output, expected)
		}
		return nil
	})
}

func TestShardIsNotImportedAgainAfterEveryDiskIsLost(t *testing.T) {
	s := newSite(t)
	s.runScript("head -c 32 /dev/urandom > ../secret; tilelog import sunlight-key ../secret 2027h1.key.pem")
	signer := testutil.Must(ct.NewSigner("2027h1", "log2027h1.ct.example", testutil.Must(config.ReadPrivateKey(s.join("workstation", "2027h1.key.pem")))))
	source := testutil.Must(synthetic.New(t.Context(), synthetic.Options{
		Signer: signer, Size: 10, CertificateInterval: 5, CA: testutil.Must(testca.Open(s.join("test-ca"))), NotAfter: time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC),
	}))
	require.NoError(t, source.WriteDirectory(t.Context(), s.join("source")))
	s.writeFile("../source/log.v3.json", sunlightMetadata)
	s.replaceLine("name: 2027h1", s.runScript("tilelog import describe 2027h1 ../source"))
	cutover := "tilelog import cutover 2027h1 ../source --final-checkpoint ../source/checkpoint --source-key ../secret --source-address " + ports.FormatAddress(s.reservePorts(1))
	s.runScript(applyCommand + "; " + cutover)
	s.restartWithEmptyDirectories()
	s.requireRefusal(cutover, usedKeyRefusal)
}

func TestApplyFoundsNoSecondClusterOnHostsWithoutBundles(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	s.setClusterFile(strings.NewReplacer("name: n", "name: m", "address: 192.0.2.", "address: 192.0.2.1").Replace(original))
	s.requireApplyRefusal("", "m1, m2, m3 would start with an empty data_directory")

	// The hosts are reinstalled, and their data volumes are mounted later.
	s.setClusterFile(original)
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("for node in n1 n2 n3; do rm -r ../hosts/$node/etc; mv ../hosts/$node/data ../hosts/$node/volume; done")
	s.requireApplyRefusal("", "n1, n2, n3 would start with an empty data_directory")
	s.runScript("for node in n1 n2 n3; do mv ../hosts/$node/volume ../hosts/$node/data; done; " + applyCommand)
	require.Positive(t, s.submitChains("2027h2", "n1").Receipts)
}

func TestImportedFieldIsNotDeletedSilently(t *testing.T) {
	s := newSite(t)
	s.runScript("head -c 32 /dev/urandom > ../secret; tilelog import sunlight-key ../secret 2027h1.key.pem")
	s.replaceLine("name: 2027h1", "  - {name: 2027h1, private_key_file: 2027h1.key.pem, imported: true}\n")
	s.runScript("tilelog init cluster.yaml")
	s.replaceLine("name: 2027h1", "  - {name: 2027h1}\n")
	s.requireRefusal("tilelog init cluster.yaml", "must keep `imported: true`")
	s.requireRefusal("rm -r operator nodes; tilelog init cluster.yaml", "must keep `imported: true`")
	s.runScript("tilelog init cluster.yaml --confirm 2027h1; tilelog init cluster.yaml")
}
