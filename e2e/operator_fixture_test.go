package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func (cluster fixture) runOperator(timeout time.Duration, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), timeout)
	defer cancel()
	output, err := cluster.RunCommand(ctx, append(arguments, "--operator", cluster.GetBundles().OperatorDirectory())...)
	cluster.logStep("tilelog %s (failed: %t):\n%s", strings.Join(arguments, " "), err != nil, output)
	return output, err
}

// submitUntil returns the first response other than 503, or the last one before timeout.
func (cluster fixture) submitUntil(node *harness.Node, chain [][]byte, timeout time.Duration) (response harness.Response) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var err error
		if response, err = node.SubmitChain(cluster.t.Context(), chain); err == nil && response.StatusCode != http.StatusServiceUnavailable {
			break
		}
	}
	return response
}

func parseReceipt(response harness.Response) (index int64, timestamp time.Time) {
	var receipt struct {
		Extensions []byte `json:"extensions"`
		Timestamp  int64  `json:"timestamp"`
	}
	if json.Unmarshal(response.Body, &receipt) != nil || len(receipt.Extensions) != 8 {
		return -1, time.Time{}
	}
	for _, value := range receipt.Extensions[3:] {
		index = index<<8 | int64(value)
	}
	return index, time.UnixMilli(receipt.Timestamp)
}

func (cluster fixture) waitForWriteSet(observer *harness.Node, names ...string) {
	cluster.waitForStatus(nodeList{observer}, fmt.Sprint("write set ", names), func(status harness.Status) bool {
		return slices.Equal(status.Shards[0].WriteSet, names)
	})
	cluster.logStep("write set is %v", names)
}

func (cluster fixture) waitForTreeOfNode(node *harness.Node, url string) {
	expected, _, _ := strings.Cut(cluster.readCheckpoint(node).Text, "\n\n")
	cluster.waitUntil(func() error {
		body, err := cluster.FetchBody(cluster.t.Context(), url)
		if err == nil && !strings.HasPrefix(string(body), expected) {
			err = fmt.Errorf("%s serves %q, expected %q", url, body, expected)
		}
		return err
	})
}
