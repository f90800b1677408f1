// Package exchange runs a monitor.Monitor's periods, and carries its reports between nodes.
package exchange

import (
	"context"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/hostmetrics"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/monitor/exchange/exchangepb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// queryTimeout also bounds the queries in flight to one node.
const queryTimeout = 2 * monitor.Period

// Options configures an Exchange.
type Options struct {
	Name    topology.NodeName
	Monitor *monitor.Monitor
	Pool    *peer.Pool
	Server  grpc.ServiceRegistrar
	// ListColleagues is the argument of Monitor.SelectReferences.
	ListColleagues func() []topology.NodeName
	// ListDependencies returns the nodes whose verdicts this node acts on.
	ListDependencies func() []topology.NodeName
	// HandleFinding is called after each period in which this node is late. It delays the next one.
	HandleFinding func(context.Context, monitor.Finding)
}

// Exchange makes no call on a node that has neither delays nor dependencies.
type Exchange struct {
	exchangepb.UnimplementedMonitorServer
	options Options
}

// New registers the service.
func New(options Options) *Exchange {
	e := &Exchange{options: options}
	exchangepb.RegisterMonitorServer(options.Server, e)
	return e
}

// Run ends each period until ctx ends.
func (e *Exchange) Run(ctx context.Context) error {
	var meter hostmetrics.ProcessorMeter
	measureOwnShare(&meter)
	for wait.SleepPeriod(ctx, monitor.Period) {
		if finding := e.options.Monitor.EndPeriod(measureOwnShare(&meter)); finding != nil {
			e.options.HandleFinding(ctx, *finding)
		}
		names := append(e.options.Monitor.SelectReferences(e.options.ListColleagues), e.options.ListDependencies()...)
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if name != e.options.Name {
				go e.queryReport(ctx, name)
			}
		}
	}
	return nil
}

func (e *Exchange) queryReport(ctx context.Context, name topology.NodeName) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, err := exchangepb.NewMonitorClient(e.options.Pool.Conn(name, peer.Commit)).GetReport(ctx, &exchangepb.ReportRequest{})
	if err != nil {
		return // A silent node is no reference, and other timeouts replace it.
	}
	report := monitor.Report{IsLate: response.IsLate, Delays: map[monitor.Kind]time.Duration{}}
	for kind, delay := range response.DelayNanoseconds {
		report.Delays[monitor.Kind(kind)] = time.Duration(delay)
	}
	e.options.Monitor.AddReport(name, report)
}

// GetReport implements exchangepb.MonitorServer.
func (e *Exchange) GetReport(context.Context, *exchangepb.ReportRequest) (*exchangepb.Report, error) {
	report := e.options.Monitor.GetReport()
	response := &exchangepb.Report{IsLate: report.IsLate, DelayNanoseconds: map[uint32]int64{}}
	for kind, delay := range report.Delays {
		response.DelayNanoseconds[uint32(kind)] = int64(delay)
	}
	return response, nil
}

// measureOwnShare returns 0 if the processors' times are unreadable.
func measureOwnShare(meter *hostmetrics.ProcessorMeter) float64 {
	usage, err := meter.MeasureUsage()
	if err != nil {
		return 0
	}
	return usage.ComputeOwnShare(runtime.NumCPU())
}
