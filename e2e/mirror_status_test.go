package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// waitForStatusAndJSON waits until `tilelog status` matches pattern, and every node's overview.json and some node's status.json have jsonText.
func (cluster fixture) waitForStatusAndJSON(pattern, jsonText string) {
	cluster.waitUntil(func() error {
		if output, _ := cluster.runOperator(time.Minute, "status"); !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("expected %s: %s", pattern, output)
		}
		fetchJSON := func(url string) string {
			body, _ := cluster.FetchBody(cluster.t.Context(), url)
			return strings.Join(strings.Fields(string(body)), "")
		}
		var statuses string
		for _, node := range cluster.Nodes {
			statuses += fetchJSON(node.AdminURL + "/status.json")
			if overview := fetchJSON(node.AdminURL + "/overview.json"); !strings.Contains(overview, jsonText) {
				return fmt.Errorf("overview.json lacks %s: %s", jsonText, overview)
			}
		}
		if !strings.Contains(statuses, jsonText) {
			return fmt.Errorf("no status.json has %s: %s", jsonText, statuses)
		}
		return nil
	})
}

func TestStatusFollowsTheSynchronousMirror(t *testing.T) {
	cluster := startEvidenceCluster(t)
	cluster.appendEntries(10)
	mirror, _, _ := cluster.startMirror()
	var refused atomic.Pointer[regexp.Regexp]
	refuseRequests := func(pattern string) { refused.Store(regexp.MustCompile(pattern)) }
	refuseRequests(`^PUT .*/(ring|tile)/`)
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if refused.Load().MatchString(request.Method + " " + request.URL.Path) {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitForStatusAndJSON(`(?s)is not synchronous yet.*waiting for the mirror's bucket.* asynchronous,entering`, `"mirror_entry_obstacle":`)

	refuseRequests(`^PUT .*/tile/`)
	cluster.waitForStatusAndJSON(`(?s)The bucket lacks earlier entries.* synchronous,incomplete`, `"bucket_complete":false`)

	refuseRequests(`^$`)
	cluster.appendEntries(1)
	cluster.waitForStatusAndJSON(`(?s)^The cluster is healthy.* synchronous\n`, `"bucket_complete":true`)
	output, err := cluster.runOperator(time.Minute, "recover", "--dry-run")
	require.NoError(t, err)
	require.Regexp(t, `the mirror's ring has 11 entries .* mirror mode synchronous\n`, output)
	t.Log(output)

	refuseRequests(`.`)
	cluster.submitRefusedChains(1, cluster.Nodes[0])
	cluster.waitForStatusAndJSON("(?s)OUTAGE.\n\nThe mirror's bucket fails.*`tilelog mirror detach`", `"takeover_reason":"mirror_unavailable"`)

	refuseRequests(`^$`)
	cluster.appendEntries(1)
	cluster.killNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(t, disk.Wipe(node.DataDirectory))
	}
	cluster.startNodes(cluster.Nodes...)
	cluster.requireTotalLossReport("recover --from-mirror")
}
