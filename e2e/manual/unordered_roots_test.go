package manual

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

// The dead node published its roots without a revision, as earlier releases do.
func TestApplyRemovesARootOfADeadNodeFromBeforeTheUpgrade(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	const path = "/2027h2/ct/v1/get-roots"
	listedRoots := s.readPath("n1", path)
	waitForRoots := func(expectsListed bool) {
		s.waitUntil(func() error {
			if (s.readPath("n1", path) == listedRoots) != expectsListed || (s.readPath("n2", path) == listedRoots) != expectsListed {
				return errors.New("get-roots has not changed")
			}
			return nil
		})
	}
	s.controlNodes("stop", "n3")
	s.runScript("sed -i /^revision:/d ../hosts/n3/etc/config.yaml; cat " + pki.FilesIn(s.join("public-ca")).CertificateFile + " >> ../hosts/n3/etc/files/roots.pem")
	s.controlNodes("start", "n3")
	waitForRoots(false)
	s.runScript("tilelog node wait --serving n3")
	s.controlNodes("stop", "n3")

	require.Contains(t, s.runScript(applyCommand+" --skip n3"), "To install: n1, n2")
	waitForRoots(true)
	require.Contains(t, s.runScript(applyCommand+" --skip n3"), "already run this configuration")
}
