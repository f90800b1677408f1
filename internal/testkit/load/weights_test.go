package load

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrafficFollowsWeights(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// An absent or invalid weight counts as 100.
	announced := []map[string]string{{"/health": "5", "/health/read": "100"}, {"/health": "50", "/health/read": "1"}, {"/health": "0"}}
	var submissionCounts [3]atomic.Int64
	for i := range announced {
		f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/health") {
				writer.Header().Set(weightHeader, announced[i][request.URL.Path])
				return
			}
			if request.Method == http.MethodPost {
				submissionCounts[i].Add(1)
			}
			f.log.ServeHTTP(writer, request)
		})
	}
	f.options.FollowWeights, f.options.KeyMix = true, "p256"
	r, err := newRun(f.options)
	require.NoError(t, err)
	r.startWeightPolls(t.Context())
	require.Equal(t, []int32{100, 1, 100}, []int32{r.readWeights[0].Load(), r.readWeights[1].Load(), r.readWeights[2].Load()})

	f.limitLeaves(500)
	report := f.runLoad()
	for i, expected := range []float64{5.0 / 155, 50.0 / 155, 100.0 / 155} {
		require.InDelta(t, expected, float64(submissionCounts[i].Load())/float64(report.Submissions), 0.08, "share of endpoint %d", i)
	}
	f.requireValidHistory()
}
