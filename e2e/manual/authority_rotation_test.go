package manual

import "testing"

func TestAuthorityRotationSurvivesUnreachableHosts(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [submit, read]}\n")
	s.deployCluster()
	s.runScript("touch ../hosts/n4/unreachable")

	// A refused step is not taken, so the same command can be repeated.
	s.requireApplyRefusal("--rotate-ca prepare", "--skip n4")
	s.runScript("test ! -e ca-next")
	s.runScript(applyCommand + " --rotate-ca prepare --skip n4")

	// While its peers still reach n4, a bundle of the new CA would disconnect it.
	s.runScript("rm ../hosts/n4/unreachable; tilelog init --rotate-ca switch cluster.yaml")
	s.requireApplyRefusal("--dry-run", "do not trust each other's cluster CA")

	// n4 keeps running with the old CA.
	s.runScript(applyCommand + " --yes --rotate-ca finish --skip n4")
	s.waitUntil(func() error {
		_, err := s.tryScript(applyCommand + " --dry-run")
		return err
	})
	s.runScript(applyCommand + "; tilelog node wait n4")
}
