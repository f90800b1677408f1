package manual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestAbandonedImportRequiresAllowOutage(t *testing.T) {
	s := newSite(t)
	original := s.clusterFile
	s.runScript("head -c 32 /dev/urandom > ../secret; tilelog import sunlight-key ../secret 2027h1.key.pem")
	signer := testutil.Must(ct.NewSigner("2027h1", "log2027h1.ct.example", testutil.Must(config.ReadPrivateKey(s.join("workstation", "2027h1.key.pem")))))
	source := testutil.Must(synthetic.New(t.Context(), synthetic.Options{
		Signer: signer, Size: 10, CertificateInterval: 5, CA: testutil.Must(testca.Open(s.join("test-ca"))), NotAfter: time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC),
	}))
	require.NoError(t, source.WriteDirectory(t.Context(), s.join("source")))
	s.writeFile("../source/log.v3.json", sunlightMetadata)
	s.replaceLine("name: 2027h1", s.runScript("tilelog import describe 2027h1 ../source"))
	s.runScript(applyCommand + "; tilelog import copy 2027h1 ../source")

	withImport := s.clusterFile
	s.setClusterFile(original)
	s.replaceLine("name: 2027h1", "")
	s.waitForApplyRefusal("--dry-run --confirm 2027h1", "shard 2027h1 has an unfinished import")
	s.waitUntil(func() error {
		_, err := s.tryScript(applyCommand + " --dry-run --confirm 2027h1 --allow-outage")
		return err
	})

	// A rolling restart that lists the shard again cannot complete either. See journal/bug-apply-hangs-after-abandoned-import.md.
	s.runScript(applyCommand + " --confirm 2027h1 --allow-outage")
	s.setClusterFile(withImport)
	s.waitForApplyRefusal("--dry-run --confirm 2027h1", "shard 2027h1 returns to service")
}
