package simulation

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// endMonitorPeriod stands for exchange.Exchange. It draws no random number, so that it does not change the schedule of a seed.
func (p *process) endMonitorPeriod() {
	w := p.world
	p.After(monitor.Period, p.endMonitorPeriod)
	if finding := p.monitor.EndPeriod(0); finding != nil {
		w.tracef("%s is late: %+v", p.name, *finding)
	}
	if !w.exchangesReports {
		return
	}
	status := p.getStatus()
	members := status.Head.Membership.Current
	names := p.monitor.SelectReferences(func() []topology.NodeName { return p.getReplica().Head().Membership.Current })
	if status.IsServing {
		names = append(names, members...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != p.name {
			p.callNode(p.resolveName(name), time.Millisecond, func(receiver *process) {
				report := receiver.monitor.GetReport()
				p.After(p.responseDelay, func() { p.monitor.AddReport(name, report) })
			})
		}
	}
}

// markLate gives the host's monitor the verdict that it is late.
func (h *host) markLate() { h.process.monitor.AddReport(h.name, monitor.Report{IsLate: true}) }
