package manual

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// startBucket returns a line for the cluster file, with the default mode.
func (s *site) startBucket() (mirrorLine string, _ *s3.Proxy) {
	proxy := s3.NewProxy(new(s3.MemoryServer), s3.Conditions{})
	server := httptest.NewServer(proxy)
	s.t.Cleanup(server.Close)
	return formatMirrorLine(server.URL), proxy
}

func formatMirrorLine(endpoint string) string {
	return fmt.Sprintf("  mirror: {endpoint: %q, region: us-east-1, bucket: example-ct, credentials_file: s3-credentials}\n", endpoint)
}

func makeAsynchronous(mirrorLine string) string {
	return strings.Replace(mirrorLine, "}", ", mode: asynchronous}", 1)
}

func (s *site) requireMirrorMode(expected string) {
	s.t.Helper()
	require.Equal(s.t, 2, strings.Count(s.runScript("tilelog status --wait 1m --json"), fmt.Sprintf(`"mirror_mode": %q`, expected)))
}

func TestAsynchronousLogMovesToCopiedDisks(t *testing.T) {
	s := newSite(t)
	mirror, _ := s.startBucket()
	s.replaceLine("  none", makeAsynchronous(mirror))
	s.deployCluster()
	s.requireMirrorMode("asynchronous")
	s.requireNoLoss("n1 n2 n3", func() {
		s.replaceLine("mirror:", mirror)
		require.Contains(t, s.runScript(applyCommand), "To become synchronous: [2027h1 2027h2]")
		require.NotContains(t, s.runScript("tilelog status"), "asynchronous", "apply has waited")

		blocks := s.readBlocks("Move the log to copied disks", "sh")
		s.runScript(blocks[0])
		s.runScript("for node in n1 n2 n3; do ssh $node 'mv /var/lib/tilelog /var/lib/tilelog.old; cp -a /var/lib/tilelog.old /var/lib/tilelog'; done")
		require.Contains(t, s.runScript(blocks[1]), "An operator has suspended every shard")

		s.replaceLine("mirror:", makeAsynchronous(mirror))
		require.Contains(t, s.runScript(applyCommand), "To become asynchronous: [2027h1 2027h2]")
		s.requireMirrorMode("asynchronous")
	})
}

func TestWorkingMirrorIsReplacedInTwoSteps(t *testing.T) {
	s := newSite(t)
	first, firstProxy := s.startBucket()
	second, _ := s.startBucket()
	s.replaceLine("  none", first)
	s.deployCluster()
	s.requireMirrorMode("synchronous")
	for _, changed := range []string{second, makeAsynchronous(second), strings.Replace(first, "}", ", prefix: other}", 1)} {
		s.replaceLine("mirror:", changed)
		s.requireApplyRefusal("--allow-outage", "first apply `mode: asynchronous` with the present mirror")
	}
	s.requireNoLoss("n1 n2 n3", func() {
		s.replaceLine("mirror:", makeAsynchronous(first))
		s.runScript(applyCommand)
		s.replaceLine("mirror:", second)
		s.runScript(applyCommand)
		firstProxy.SetDown(true)
		require.Positive(t, s.submitChains("2027h1", "n1").Receipts)
		s.requireMirrorMode("synchronous")
	})
}

func TestLogContinuesAfterTheLossOfItsBucket(t *testing.T) {
	for name, expectedMode := range map[string]string{"another bucket": "synchronous", "no mirror": "asynchronous"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			lost, proxy := s.startBucket()
			next := "  none\n"
			if expectedMode == "synchronous" {
				next, _ = s.startBucket()
			}
			s.replaceLine("  none", lost)
			s.deployCluster()
			s.requireMirrorMode("synchronous")
			s.requireNoLoss("n1 n2 n3", func() {
				proxy.SetDown(true)
				s.waitForProblem("The mirror is down or lost")
				s.replaceLine("mirror:", next)
				s.requireApplyRefusal("--allow-outage", "tilelog mirror detach")
				s.requireRefusal("command tilelog mirror detach < /dev/null", "not confirmed")
				require.Contains(t, s.runSection("The mirror is down or lost"), "forks the log")
				require.Positive(t, s.submitChains("2027h1", "n1").Receipts)
				require.Contains(t, s.runScript("command tilelog mirror detach < /dev/null"), "No shard waits for the mirror")

				s.runScript(applyCommand)
				s.requireMirrorMode(expectedMode)
				s.controlNodes("kill", "n1 n2 n3")
				s.controlNodes("start", "n1 n2 n3")
				s.requireMirrorMode(expectedMode)
			})
		})
	}
}

func TestNewCredentialsEndAnOutageWithoutARestart(t *testing.T) {
	s := newSite(t)
	var requiredKey atomic.Value
	requiredKey.Store("test")
	bucket := new(s3.MemoryServer)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.Header.Get("Authorization"), fmt.Sprintf("Credential=%s/", requiredKey.Load())) {
			bucket.ServeHTTP(response, request)
		} else {
			response.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(server.Close)
	s.replaceLine("  none", formatMirrorLine(server.URL))
	s.deployCluster()
	s.requireMirrorMode("synchronous")
	s.requireNoLoss("n1 n2 n3", func() {
		requiredKey.Store("other")
		s.waitForProblem("The mirror is down or lost")
		s.writeFile("s3-credentials", "[default]\naws_access_key_id = other\naws_secret_access_key = other\n")
		require.NotContains(t, s.runScript(applyCommand), "To restart")
		s.requireMirrorMode("synchronous")
	})
}

func TestApplyRefusesCredentialsThatTheBucketRejects(t *testing.T) {
	s := newSite(t)
	errorCodes := map[string]string{"unknown": "InvalidAccessKeyId", "mistyped": "SignatureDoesNotMatch", "restricted": "AccessDenied"}
	bucket := new(s3.MemoryServer)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
		accessKey, _, _ := strings.Cut(credential, "/")
		if code, isRefused := errorCodes[accessKey]; isRefused {
			response.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
		} else {
			bucket.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	s.replaceLine("  none", formatMirrorLine(server.URL))
	s.deployCluster()
	writeCredentials := func(accessKey string) {
		s.writeFile("s3-credentials", fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = secret\n", accessKey))
	}
	for _, accessKey := range []string{"unknown", "mistyped"} {
		writeCredentials(accessKey)
		s.requireApplyRefusal("", "the S3 service rejects the credentials")
	}
	writeCredentials("restricted")
	require.Contains(t, s.runScript(applyCommand+" --dry-run"), "cannot verify the new credentials_file")
	writeCredentials("valid")
	require.NotContains(t, s.runScript(applyCommand), "cannot verify")
	require.Positive(t, s.submitChains("2027h1", "n1").Receipts)
}

func TestBucketAndOneHostAreLostInAPowerCut(t *testing.T) {
	s := newSite(t)
	lost, proxy := s.startBucket()
	s.replaceLine("  none", lost)
	s.deployCluster()
	s.requireMirrorMode("synchronous")
	s.requireNoLoss("n1 n2", func() {
		s.controlNodes("kill", "n1 n2 n3")
		proxy.SetDown(true)
		s.controlNodes("start", "n1 n2")
		s.waitForProblem("The mirror is down or lost")
		require.Contains(t, s.runSection("The mirror is down or lost"), "n3 does not answer")
		require.Positive(t, s.submitChains("2027h1", "n1").Receipts)

		s.replaceLine("mirror:", "  none\n")
		s.runScript(applyCommand)
		s.requireMirrorMode("asynchronous")
	})
}

func TestApplyFailsIfTheModeDoesNotComeIntoForce(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	mirror, proxy := s.startBucket()
	s.replaceLine("  none", makeAsynchronous(mirror))
	s.runScript(applyCommand)
	proxy.SetDown(true)
	s.replaceLine("mirror:", mirror)
	s.requireRefusal(applyCommand+" --start-timeout 10s", "the shards [2027h1 2027h2] are not synchronous after 10s")
	require.Positive(t, s.submitChains("2027h1", "n1").Receipts)

	proxy.SetDown(false)
	require.NotContains(t, s.runScript(applyCommand), "To restart")
	s.requireMirrorMode("synchronous")
}
