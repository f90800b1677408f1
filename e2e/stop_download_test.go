package e2e

import (
	"crypto/x509/pkix"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestDownloadFinishesAfterSIGTERM(t *testing.T) {
	const rootCount, rootBytes = 100, 60_000
	cluster := startIdleCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	configuration := testutil.Must(config.Load(node.GetConfigFile()))
	content := testutil.Must(os.ReadFile(configuration.RootsFiles[0]))
	padding := chaintest.WithExtensions(pkix.Extension{Id: []int{1, 2, 3}, Value: make([]byte, rootBytes)})
	for index := range rootCount {
		content = append(content, chaintest.EncodePEM(chaintest.IssueCA(nil, strconv.Itoa(index), padding))...)
	}
	require.NoError(t, os.WriteFile(configuration.RootsFiles[0], content, 0o600))
	url := "http://" + configuration.Listen.Public + "/" + string(configuration.Shards[0].Name) + "/ct/v1/get-roots"
	cluster.waitUntil(func() error {
		body, err := cluster.FetchBody(t.Context(), url)
		if err == nil && len(body) < rootCount*rootBytes {
			return errors.New("the added roots are not served")
		}
		return err
	})

	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
	require.NoError(t, err)
	defer response.Body.Close()
	var stopping errgroup.Group
	stopping.Go(func() error { return node.Stop(t.Context()) })
	// This outlasts the 5 s within which a node without downloads exits.
	for startTime := time.Now(); time.Since(startTime) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
		_, err = io.CopyN(io.Discard, response.Body, 20_000)
		require.NoError(t, err)
	}
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, errors.Join(err, stopping.Wait()))
}
