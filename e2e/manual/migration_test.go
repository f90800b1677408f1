package manual

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"filippo.io/age/armor"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const sunlightMetadata = `{"tls_only": true, "submission_url": "https://log2027h1.ct.example/", "monitoring_url": "https://tiles2027h1.ct.example/",
	"temporal_interval": {"start_inclusive": "2027-01-01T00:00:00Z", "end_exclusive": "2027-07-01T00:00:00Z"}}`

// startProxy returns the URL of an HTTP load balancer for n1. It passes on the Host fields that start with hostPrefix.
func (s *site) startProxy(hostPrefix string) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: s.clientTLS.Clone(), ForceAttemptHTTP2: true},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: s.publicAddresses["n1"]})
			if strings.HasPrefix(request.In.Host, hostPrefix) {
				request.Out.Host = request.In.Host
			}
		},
	})
	s.t.Cleanup(server.Close)
	return server.URL
}

func TestLogWithOwnHostNameIsMigrated(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	s := newSite(t)
	s.runScript("head -c 32 /dev/urandom > ../secret; tilelog import sunlight-key ../secret 2027h1.key.pem")
	signer := testutil.Must(ct.NewSigner("2027h1", "log2027h1.ct.example", testutil.Must(config.ReadPrivateKey(s.join("workstation", "2027h1.key.pem")))))
	source := testutil.Must(synthetic.New(t.Context(), synthetic.Options{
		Signer: signer, Size: 300, CertificateInterval: 100, CA: testutil.Must(testca.Open(s.join("test-ca"))), NotAfter: time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC),
	}))
	require.NoError(t, source.WriteDirectory(t.Context(), s.join("source")))
	s.writeFile("../source/log.v3.json", sunlightMetadata)
	s.runScript(fmt.Sprintf(`sqlite3 ../lock.db "CREATE TABLE checkpoints (logID BLOB, body BLOB); INSERT INTO checkpoints VALUES (x'%x', x'%x')"; cp ../lock.db ../original.db`, signer.ID, source.Checkpoint.Note))

	entry := s.runScript("tilelog import describe 2027h1 ../source")
	require.Contains(t, s.readFile("../../docs/migration.md"), entry)
	s.replaceLine("name: 2027h1", strings.Replace(entry, "require_server_auth: true", "require_server_auth: false", 1))
	const cutover = "tilelog import cutover 2027h1 ../source --final-checkpoint ../source/checkpoint --sunlight-lock ../lock.db"
	s.requireRefusal(applyCommand+"; tilelog shard create 2027h2; "+cutover, "    require_server_auth: true")
	const dryRun = cutover + " --dry-run --load-balancer "
	balancerURL := s.startProxy("")
	s.runScript(dryRun + balancerURL + " --allow-metadata-change --workers 1")
	s.replaceLine("require_server_auth", "    require_server_auth: true\n")
	s.requireRefusal("tilelog init cluster.yaml; "+cutover, "node n1 runs with other URLs or another policy")
	s.runScript(applyCommand)

	s.requireRefusal(cutover+" --dry-run", "--dry-run needs --load-balancer")
	s.requireRefusal(dryRun+balancerURL+" --workers 0", "--workers is 0")
	s.requireRefusal(dryRun+s.startProxy("log"), "GET https://tiles2027h1.ct.example/log.v3.json through")
	s.runScript(dryRun + s.startProxy("log") + " --external-monitoring")
	keyCutover := strings.Replace(cutover, "--sunlight-lock ../lock.db", "--source-address "+s.publicAddresses["n1"], 1) + " --source-key "
	s.requireRefusal(keyCutover+"log-keys/2027h2.key.pem --dry-run --load-balancer "+balancerURL, "the fence would fail")
	s.runScript(keyCutover + "../secret --dry-run --load-balancer " + balancerURL)
	s.requireRefusal(keyCutover+"../secret", "the source still listens")
	require.FileExists(t, s.join("secret"))
	s.requireRefusal(dryRun+s.startProxy("other"), "GET https://log2027h1.ct.example/log.v3.json through")
	s.requireRefusal(dryRun+"https://"+s.publicAddresses["n1"], "not log2027h1.ct.example")
	s.requireRefusal(dryRun+balancerURL+" --sunlight-lock absent.db", "the fence would fail")
	require.Contains(t, s.runScript(dryRun+balancerURL+"; cmp ../lock.db ../original.db; tilelog shard list"), "The source is not fenced")

	require.Contains(t, s.runScript(cutover), "took over at tree size 300")
	require.Contains(t, s.runScript("tilelog get-entry 2027h1 100 --pem --url "+balancerURL), "BEGIN CERTIFICATE")
	s.hostField = "tiles2027h1.ct.example"
	require.Regexp(t, "^log2027h1.ct.example\n300\n", s.readPath("n2", "/checkpoint"))
	require.Equal(t, s.readFile(s.join("source", "tile", "0", "000")), s.readPath("n2", "/tile/0/000"))
}

func TestSunlightKeyIsEncryptedForEachRecipient(t *testing.T) {
	s := newSite(t)
	const command = "tilelog import sunlight-key ../secret "
	identities := []*age.X25519Identity{testutil.Must(age.GenerateX25519Identity()), testutil.Must(age.GenerateX25519Identity())}
	s.runScript("head -c 32 /dev/urandom > ../secret; " + command + "plain.pem")
	s.runScript(fmt.Sprintf("%s encrypted.pem --age-recipient %s --age-recipient %s", command, identities[0].Recipient(), identities[1].Recipient()))
	for _, identity := range identities {
		decrypted, err := age.Decrypt(armor.NewReader(strings.NewReader(s.readFile(s.join("workstation", "encrypted.pem")))), identity)
		require.NoError(t, err)
		require.Equal(t, s.readFile(s.join("workstation", "plain.pem")), string(testutil.Must(io.ReadAll(decrypted))))
	}
	s.requireRefusal(command+"invalid.pem --age-recipient age1invalid", "recipient 1 is not an age recipient")
	require.NoFileExists(t, s.join("workstation", "invalid.pem"))
}
