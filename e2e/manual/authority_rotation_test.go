package manual

import "testing"

func TestAuthorityRotationSurvivesUnreachableHosts(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [submit, read]}\n")
	s.deployCluster()
	s.controlNodes("stop", "n4")
	s.runScript("touch ../hosts/n4/unreachable")

	// A refused step is not taken, so the same command can be repeated.
	s.requireApplyRefusal("--rotate-ca prepare", "--skip n4")
	s.runScript("test ! -e ca-next")
	s.runScript("for step in prepare switch finish; do " + applyCommand + " --rotate-ca $step --skip n4; done")

	s.runScript("rm ../hosts/n4/unreachable; " + applyCommand + "; tilelog node wait n4")
}
