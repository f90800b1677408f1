package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

const bucketName = "mirror"

// mirror is an in-memory bucket with the latency of s3.RemoteService.
type mirror struct {
	*httptest.Server
	objects *s3.MemoryServer
	proxy   *s3.Proxy
	shard   string
}

func newMirror() *mirror {
	m := &mirror{objects: &s3.MemoryServer{MaxDataTileBytes: s3.DefaultMaxDataTileBytes}}
	m.proxy = s3.NewProxy(m.objects, s3.RemoteService)
	m.Server = httptest.NewServer(m.proxy)
	return m
}

// attachCluster restarts the nodes with the mirror, and returns once a shard is in mode. The mode "default" omits the field.
func (m *mirror) attachCluster(ctx context.Context, cluster *harness.Dev, mode string) error {
	m.shard = cluster.Target.Logs[0].Name
	configured := config.Mirror{Endpoint: m.URL, Region: "us-east-1", Bucket: bucketName, CredentialsFile: filepath.Join(cluster.Directory, "s3-credentials")}
	if mode != "default" {
		configured.Mode = config.MirrorMode(mode)
	}
	if err := errors.Join(harness.WriteS3Credentials(configured.CredentialsFile),
		cluster.EditConfigurations(func(node *config.Node) { node.OutsideEvidence = config.OutsideEvidence{Mirror: configured} }),
		harness.KillNodes(cluster.Nodes...), harness.StartNodes(cluster.Nodes...), harness.WaitUntilReady(ctx, cluster.Nodes...)); err != nil {
		return err
	}
	return harness.WaitUntil(ctx, func() error {
		samples, err := sampleNodes(ctx, cluster)
		if err == nil && configured.Mode == config.MirrorSynchronous && samples[0].sumSeries("tilelog_shard_synchronous") == 0 {
			err = errors.New("no shard is synchronous")
		}
		return err
	})
}

// readSize returns that of the first shard's checkpoint, without the proxy's delay.
func (m *mirror) readSize() uint64 {
	response := httptest.NewRecorder()
	m.objects.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path.Join("/", bucketName, m.shard, "checkpoint"), nil))
	_, rest, _ := strings.Cut(response.Body.String(), "\n")
	line, _, _ := strings.Cut(rest, "\n")
	size, _ := strconv.ParseUint(line, 10, 64) // A missing checkpoint has size 0.
	return size
}

// measureLag samples, until ctx ends, the age of the first shard's oldest receipt that the bucket's checkpoint lacks.
// It describes the samples from startTime on.
func (m *mirror) measureLag(ctx context.Context, load *generator, startTime time.Time) string {
	type receipt struct {
		index uint64
		time  time.Time
	}
	var missing []receipt
	var lags []time.Duration
	for wait.Sleep(ctx, 50*time.Millisecond) {
		size, now := m.readSize(), time.Now()
		missing = slices.DeleteFunc(append(missing, receipt{load.watermarks[0].Load(), now}), func(r receipt) bool { return r.index < size })
		if lag := time.Duration(0); now.After(startTime) {
			if len(missing) > 0 {
				lag = now.Sub(missing[0].time).Round(10 * time.Millisecond)
			}
			lags = append(lags, lag)
		}
	}
	if len(lags) == 0 {
		return ""
	}
	last := lags[len(lags)-1]
	slices.Sort(lags)
	return fmt.Sprintf("%sthe mirror has %d of %d entries; its lag had a median of %v and a maximum of %v, and ended at %v\n",
		m.proxy.GetCounts(), m.readSize(), load.watermarks[0].Load(), lags[len(lags)/2], slices.Max(lags), last)
}
