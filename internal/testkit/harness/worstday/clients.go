package worstday

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

const (
	// ratePerClient keeps the connections of a client within 20,000 file descriptors while nothing answers.
	ratePerClient = 4000
	// ratePerInstance gives 100 CA instances at the default rate.
	ratePerInstance = 240
	// monitorsPerClient does so for monitors, each of which uses several connections.
	monitorsPerClient = 250
	// readerRate gives the record of a client that is there to read the receipts that its verification requires.
	readerRate = 20
)

// caFlags make `throughput run` behave as a large CA.
var caFlags = []string{"--key-mix=p384", "--abandon-after=" + load.ReceiptDeadline.String(), "--drain-timeout=" + load.ReceiptDeadline.String()}

// clientGroup is the processes of `throughput run` that share one load.
type clientGroup struct {
	name        string
	clientCount int
	flags       []string
}

// client is a started member of a clientGroup.
type client struct {
	name    string
	process *process.Process
}

func newClientGroup(name string, rate float64, flags ...string) clientGroup {
	flags = append([]string{fmt.Sprint("--rates=", rate), fmt.Sprint("--instances=", math.Ceil(rate/ratePerInstance)), "--tailing-monitors=0"}, flags...)
	return clientGroup{name, int(math.Ceil(rate / ratePerClient)), flags}
}

func (r *run) planOverload() clientGroup {
	return newClientGroup("overload", max(2*r.Capacity-r.Rate, readerRate))
}

func (r *run) planCrossPosts() clientGroup {
	return newClientGroup("cross-posts", r.Rate/2, "--old-share=1", "--precertificate-share=0", "--duplicate-share=0.5")
}

func (r *run) planMonitors() clientGroup {
	group := newClientGroup("monitors", readerRate, fmt.Sprint("--tailing-monitors=", r.ExtraMonitors))
	group.clientCount = max(1, (r.ExtraMonitors+monitorsPerClient-1)/monitorsPerClient)
	return group
}

func (r *run) planDownloads() clientGroup {
	return newClientGroup("downloads", readerRate, fmt.Sprint("--bulk-monitors=", r.Downloads))
}

// startClients returns at once. The clients measure from start for duration, after warmup.
func (r *run) startClients(ctx context.Context, group clientGroup, start time.Time, warmup, duration time.Duration, flags ...string) (clients []client, err error) {
	for index := range group.clientCount {
		host, err := r.cluster.network.AddHost(ctx, sites.Nearby)
		if err != nil {
			return nil, err
		}
		name := fmt.Sprint(group.name, "-", index)
		command := slices.Concat([]string{
			r.HarnessBinary, "throughput", "run", r.cluster.filesDirectory, "--quiet", "--directory=" + r.Directory, "--json=" + r.getResultFile(name),
			fmt.Sprint("--client-count=", group.clientCount), fmt.Sprint("--client-index=", index), "--balancer=" + r.cluster.balancerURL,
			fmt.Sprint("--start-time=", start.Add(-warmup).Unix()), fmt.Sprint("--warmup=", warmup), fmt.Sprint("--duration=", duration),
		}, caFlags, group.flags, r.ClientFlags, flags)
		started, err := r.cluster.startProgram(name, host, r.cluster.cores.Clients, command...)
		if err != nil {
			return nil, err
		}
		clients = append(clients, client{name, started})
	}
	return clients, nil
}

func (r *run) getResultFile(name string) string { return filepath.Join(r.Directory, name+".json") }

// collectResults waits for the clients. A failed verification is part of a result.
func (r *run) collectResults(ctx context.Context, clients []client) (results []*throughput.Result, err error) {
	for _, awaited := range clients {
		exitErr, result := awaited.process.Wait(ctx), new(throughput.Result)
		if throughput.ReadJSON(r.getResultFile(awaited.name), result) != nil {
			output, _ := os.ReadFile(r.cluster.getLogFile(awaited.name))
			return nil, fmt.Errorf("client %s has no result: %w: %s", awaited.name, exitErr, output[max(0, len(output)-1000):])
		}
		results = append(results, result)
	}
	return results, nil
}

// measureCapacity returns the receipts per second of a closed loop, with the monitors.
func (r *run) measureCapacity(ctx context.Context) (capacity float64, err error) {
	// Connections for 0.3 s of the peak rate keep the nodes busy through a commit, and stay below a queue's limit.
	connections := max(2048, int(0.3*r.Rate))
	group := r.planPeak()
	group.name, group.flags = "capacity", []string{fmt.Sprint("--connections=", connections), fmt.Sprint("--tailing-monitors=", r.TailingMonitors)}
	clients, err := r.startClients(ctx, group, r.planLoadStart().Add(r.Warmup), r.Warmup, r.Before, "--no-metrics")
	if err != nil {
		return 0, err
	}
	results, err := r.collectResults(ctx, clients)
	if err != nil {
		return 0, err
	}
	for _, result := range results {
		for _, second := range result.Steps[0].Series {
			capacity += float64(second.Receipts) / r.Before.Seconds()
		}
	}
	_, err = throughput.CombineVerdicts(results)
	return capacity, err
}

func (r *run) planPeak() clientGroup {
	return newClientGroup("peak", r.Rate, fmt.Sprint("--tailing-monitors=", r.TailingMonitors))
}
