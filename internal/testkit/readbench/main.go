// Command readbench measures the servers' CPU time for reads of sealed tiles, beside nginx with
// the same files, and checks every response. commitbench creates its log:
//
//	commitbench -binary B -nodes 5 -base-port 20000 -directory D -rate 20000 -duration 40s
//	readbench -binary B -base-port 20000 -directory D -nginx
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

type options struct {
	harness.DevOptions
	workloads, profileDirectory  string
	connectionCount, targetCount int
	duration                     time.Duration
	hasTLS, usesHTTP2, usesNginx bool
}

func main() {
	var o options
	flag.StringVar(&o.Binary, "binary", "", "absolute `path` of any version of tilelog")
	flag.StringVar(&o.Directory, "directory", "", "`directory` of a log from commitbench")
	flag.IntVar(&o.NodeCount, "nodes", 5, "number of nodes of that log")
	flag.IntVar(&o.BasePort, "base-port", 0, "first port of that log")
	flag.StringVar(&o.CPUs, "cpus", "", "taskset(1) `list` of cores for the servers")
	flag.StringVar(&o.workloads, "workloads", "", "regular `expression` that selects workloads")
	flag.StringVar(&o.profileDirectory, "profiles", "", "`directory` for each node's CPU profile of each workload")
	flag.IntVar(&o.connectionCount, "connections", 40, "number of concurrent clients")
	flag.IntVar(&o.targetCount, "targets", 5, "number of nodes that receive requests")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "duration of each workload")
	flag.BoolVar(&o.hasTLS, "tls", false, "serve with TLS")
	flag.BoolVar(&o.usesHTTP2, "http2", false, "use HTTP/2, which needs -tls")
	flag.BoolVar(&o.usesNginx, "nginx", false, "then measure nginx, from PATH")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "readbench:", err)
		os.Exit(1)
	}
}

// server is a measured program.
type server struct {
	name      string
	pids      []int
	workloads []workload
	// profileURLs is empty for nginx.
	profileURLs []string
}

func runBenchmark(ctx context.Context, o options) (err error) {
	filter, err := regexp.Compile(o.workloads)
	if err != nil || o.Binary == "" || o.Directory == "" || o.BasePort == 0 {
		return errors.Join(err, errors.New("-binary, -directory and -base-port are required"))
	}
	cluster, err := harness.NewDev(o.DevOptions)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if err := harness.WaitUntilReady(ctx, cluster.Nodes...); err != nil {
		return err
	}
	log, err := downloadLog(ctx, cluster)
	if err != nil {
		return err
	}
	var clientTLS *tls.Config
	certificateFile := filepath.Join(o.Directory, "readbench.pem")
	if o.hasTLS {
		defer func() { err = errors.Join(err, setCertificate(cluster, "")) }()
		if clientTLS, err = enableTLS(ctx, cluster, certificateFile); err != nil {
			return err
		}
	}
	tilelog := server{name: "tilelog", workloads: log.listWorkloads(cluster.Nodes[:min(o.targetCount, len(cluster.Nodes))])}
	for _, node := range cluster.Nodes {
		tilelog.pids = append(tilelog.pids, node.Process().PID())
		tilelog.profileURLs = append(tilelog.profileURLs, node.AdminURL+"/debug/pprof/profile")
	}
	if err := measureServer(ctx, tilelog, filter, clientTLS, o); err != nil || !o.usesNginx {
		return err
	}
	if err := harness.KillNodes(cluster.Nodes...); err != nil {
		return err
	}
	nginx, stop, err := startNginx(ctx, log, certificateFile, o)
	if err != nil {
		return err
	}
	defer stop()
	return measureServer(ctx, nginx, filter, clientTLS, o)
}

func setCertificate(cluster *harness.Dev, path string) error {
	return cluster.EditConfigurations(func(node *config.Node) { node.PublicTLS = config.PublicTLS{CertificateFile: path, KeyFile: path} })
}

func enableTLS(ctx context.Context, cluster *harness.Dev, certificateFile string) (*tls.Config, error) {
	clientTLS, err := harness.WriteLoopbackCertificate(certificateFile)
	if err == nil {
		err = errors.Join(setCertificate(cluster, certificateFile), harness.KillNodes(cluster.Nodes...), harness.StartNodes(cluster.Nodes...))
	}
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		node.URL = strings.Replace(node.URL, "http:", "https:", 1)
	}
	return clientTLS, harness.WaitUntilReady(ctx, cluster.Nodes...)
}
