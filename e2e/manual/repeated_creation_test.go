package manual

import (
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
	s.runScript(applyCommand + "; mkdir ../restored; cp -r cluster.yaml roots.pem tls ca log-keys revisions ../restored; cp -r operators/on-call ../creator; cp -r operator ../observer")
	s.runScript("tilelog shard create --operator ../creator 2027h2; tilelog shard list --operator ../observer; " + applyCommand)
	s.restartWithEmptyDirectories()

	s.runScript("tilelog init ../restored/cluster.yaml")
	for _, directory := range []string{"../creator", "../observer", "operator", "operators/on-call", "../restored/operator"} {
		s.requireRefusal("tilelog shard create 2027h2 --operator "+directory, usedKeyRefusal)
	}
	// The backup cannot show that a key has remained unused.
	s.requireRefusal("tilelog shard create 2027h1 --confirm 2027h2 --operator ../restored/operator", usedKeyRefusal)
	s.runScript("tilelog shard create 2027h1 --confirm 2027h1 --operator ../restored/operator; tilelog shard create 2028h1 --operator operators/on-call")
	require.Regexp(t, `(?s)2027h1 +active.*2027h2 +not-created.*2028h1 +active`, s.runScript("tilelog shard list"))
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
