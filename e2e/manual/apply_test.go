package manual

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

const applyCommand = "tilelog apply cluster.yaml"

func TestOutdatedDirectoryChangesNoHost(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	require.Contains(t, s.runScript(applyCommand+"; cp -r . ../outdated"), "already run this configuration")
	_, err := pki.CreateAuthority(s.join("new-root"))
	require.NoError(t, err)
	s.runScript("cat ../new-root/certificate.pem >> roots.pem")
	s.requireRefusal("command "+applyCommand+" < /dev/null", "No host was changed")
	require.Contains(t, s.runScript(applyCommand+" --dry-run; cmp ../outdated/roots.pem ../hosts/n1/etc/files/roots.pem"), `+certificate "CN=tilelog cluster CA`)
	s.requireRefusal("touch ../hosts/n3/unreachable; "+applyCommand, "--skip n3")
	output := s.runScript(applyCommand + " --skip n3; rm ../hosts/n3/unreachable; command " + applyCommand + " --yes < /dev/null")
	require.NotContains(t, output, "estart")
	require.Regexp(t, `(?s)Not updated: n3\..*Installing revision 2 on n3`, output)

	// Further edits give the outdated directory a higher revision number than the hosts have.
	s.workstation = s.join("outdated")
	s.runScript("for i in 1 2 3; do echo >> roots.pem; tilelog init cluster.yaml; done")
	output, err = s.tryScript(applyCommand)
	require.Error(t, err)
	require.Regexp(t, `(?s)-certificate "CN=tilelog cluster CA.*revision 2 on n1, n2, n3 is not in this directory's history`, output)
	s.runScript("cmp ../workstation/roots.pem ../hosts/n1/etc/files/roots.pem; cp ../workstation/roots.pem .")
	s.runScript(applyCommand + " --replace-revision 2; " + applyCommand)
	s.requireRefusal("tilelog apply ../workstation/cluster.yaml", "is not in this directory's history")
}

func TestOriginChangesOnlyBeforeCreation(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1, origin: wrong.example}\n")
	s.runScript(applyCommand + "; tilelog shard create 2027h1 2027h2")
	s.replaceLine("name: 2028h1", "  - {name: 2028h1, origin: log.example, monitoring_url: 'https://tiles.example/a/b', freeze_at: 2099-01-01}\n")
	s.requireRefusal(applyCommand, "delete log-keys/2028h1.origin")
	s.runScript("rm log-keys/2028h1.origin; " + applyCommand + "; tilelog shard create 2028h1")
	for host, path := range map[string]string{"log.example": "/", "LOG.example:443": "/2028h1/", "tiles.example": "/a/b/"} {
		s.hostField = host
		require.Regexp(t, "^log.example\n", s.readPath("n1", path+"checkpoint"))
		require.Contains(t, s.readPath("n2", path+"ct/v1/get-roots"), "certificates")
		require.Regexp(t, `(?s)"effective_date": "2099-01-01T00:00:00Z".*"https://tiles.example/a/b/"`, s.readPath("n3", path+"log.v3.json"))
		require.Regexp(t, "^ct.example.com/2027h1\n", s.readPath("n1", "/2027h1/checkpoint"))
		require.Equal(t, "ok\n", s.readPath("n1", "/health"))
	}

	s.replaceLine("name: 2028h1", "  - {name: 2028h1}\n")
	s.requireRefusal("rm log-keys/2028h1.origin; "+applyCommand, "shard 2028h1 exists, so its origin cannot change")
	s.replaceLine("name: 2028h1", "")
	s.requireRefusal(applyCommand+" --confirm 2028h1", "would stop serving shard 2028h1")
}

func TestClusterGrowsToFiveNodes(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.requireNoLoss("n1 n2 n3", func() {
		s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n  - {name: n5, address: 192.0.2.5}\n")
		s.replaceLine("version: 1", "${0}"+s.readBlocks("Grow to five nodes", "yaml")[0])
		s.requireRefusal(applyCommand+" --skip n1,n2,n3; tilelog node add n4", "node n1 runs with write_set_size 3")
		s.runSection("Grow to five nodes")
		s.runScript("tilelog status --wait 1m")
	})
	s.controlNodes("kill", "n1 n2")
	require.Positive(t, s.submitChains("2027h1", "n5").Receipts)
	s.replaceLine("version: 1", "${0}bulk_read_bytes_per_second: 1000000000\n")
	s.requireRefusal(applyCommand+" --skip n1,n2", "could interrupt the log")
	require.Contains(t, s.runScript(applyCommand+" --skip n1,n2 --allow-outage"), "Restarting n5")
}

func TestKeysAreEncryptedAndReplaced(t *testing.T) {
	if exec.CommandContext(t.Context(), "bash", "-c", "hash age age-keygen systemd-creds && test -s /etc/machine-id").Run() != nil && os.Getenv("CI") != "true" {
		t.Skip("age, systemd-creds or /etc/machine-id is missing")
	}
	s := newSite(t)
	s.deployCluster()
	s.environment = append(s.environment, "TILELOG_AGE_IDENTITY="+s.join("identity"))
	procedure := s.readBlocks("Encrypt the log keys", "sh")
	recipients := strings.Fields(s.runScript("{\n" + procedure[0] + procedure[1] + "} 2>&1 | tee ../encryption.log | grep -o 'age1.*' || { cat ../encryption.log; false; }"))
	require.Len(t, recipients, 4)
	s.replaceLine("version: 1", "${0}age_recipients: ["+recipients[0]+"]\n")
	withoutRecipients := s.clusterFile
	setRecipients := func(a, b, c string) {
		s.setClusterFile(strings.NewReplacer("zone: a", "zone: a, age_recipient: "+a, "zone: b", "zone: b, age_recipient: "+b, "zone: c", "zone: c, age_recipient: "+c).Replace(withoutRecipients))
	}
	s.requireRefusal(applyCommand, "nodes[0].age_recipient: is required")
	s.requireNoLoss("n2 n3", func() {
		// n1 cannot decrypt its keys, and the failure must reach no other node.
		setRecipients(recipients[2], recipients[2], recipients[3])
		s.requireRefusal("TILELOG_AGE_IDENTITY= "+applyCommand, "age_recipients must include the identity in use")
		s.requireRefusal(applyCommand+" --start-timeout 1s", "node n1 does not answer")
		s.runScript("grep -q 'PRIVATE KEY' ../hosts/n2/etc/log-keys/2027h1.key.pem")
		setRecipients(recipients[1], recipients[2], recipients[3])
		s.runScript(procedure[2])

		replacement := s.readBlocks("A log key is compromised", "sh")
		s.runScript(replacement[0])
		s.replaceLine("name: 2027h2", "${0}"+s.readBlocks("A log key is compromised", "yaml")[0])
		s.runScript(replacement[1])
	})
	require.Regexp(t, `(?s)2027h1 +frozen.*2027h1b +active`, s.runScript("tilelog shard list"))
	require.Empty(t, s.runScript("grep -rl 'PRIVATE KEY' log-keys nodes/*/log-keys ../hosts/*/etc/log-keys || true"))
	require.Contains(t, s.runScript("age --decrypt --identity ../identity log-keys/2027h1b.key.pem | grep BEGIN; "+applyCommand), "already run this configuration")
}
