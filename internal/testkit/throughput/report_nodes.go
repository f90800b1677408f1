package throughput

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/base/hostmetrics"
)

const (
	// A node is an outlier if a figure exceeds outlierRatio times the median node's, or a share exceeds it by outlierPercent.
	outlierRatio, outlierPercent = 1.2, 5
	receiptPhasePrefix           = "tilelog_receipt_phase_seconds "
	mebibyte                     = 1 << 20
)

var (
	cpuModes         = []string{"user", "system", "iowait", "steal", "idle"}
	componentTimings = []string{receiptDurationName, "tilelog_dedup_lookup_seconds", "tilelog_wal_sync_duration_seconds", "tilelog_lock_swap_duration_seconds"}
)

// nodeSet is one step of all nodes. A figure that a node lacks is NaN, and so is any sum that includes it.
type nodeSet []NodeResult

func (node *NodeResult) getRate(key string) float64 {
	if rate, isFound := node.Rates[key]; isFound {
		return rate
	}
	return math.NaN()
}

func (node *NodeResult) getModeCores(mode string) float64 {
	return node.getRate(hostmetrics.CPUSecondsName + " " + mode)
}

func (node *NodeResult) countCores() (cores float64) {
	for _, mode := range cpuModes {
		cores += node.getModeCores(mode)
	}
	return math.Round(cores)
}

func (node *NodeResult) getReceiptMilliseconds() float64 {
	return node.Durations[receiptDurationName].getMeanMilliseconds()
}

func (node *NodeResult) getResidentMebibytes() float64 {
	return cmp.Or(node.Gauges[residentBytesName].Peak/mebibyte, math.NaN())
}

func (nodes nodeSet) sumFigures(read func(*NodeResult) float64) (total float64) {
	for i := range nodes {
		total += read(&nodes[i])
	}
	return total
}

func (nodes nodeSet) sumRates(key string) float64 {
	return nodes.sumFigures(func(node *NodeResult) float64 { return node.getRate(key) })
}

// rankNodes returns the figures of the median node, the node at 90% and the last one, among those that have the figure.
func (nodes nodeSet) rankNodes(read func(*NodeResult) float64) (figures []float64, last *NodeResult) {
	ranked := slices.DeleteFunc(slices.Clone(nodes), func(node NodeResult) bool { return math.IsNaN(read(&node)) })
	if len(ranked) == 0 {
		return []float64{math.NaN(), math.NaN(), math.NaN()}, nil
	}
	slices.SortStableFunc(ranked, func(a, b NodeResult) int { return cmp.Compare(read(&a), read(&b)) })
	for _, percent := range []int{50, 90, 100} {
		figures = append(figures, read(&ranked[(percent*len(ranked)+99)/100-1]))
	}
	return figures, &ranked[len(ranked)-1]
}

func (nodes nodeSet) computeMicrosecondsPerReceipt(served float64) float64 {
	return 1e6 * nodes.sumRates(processCPUName) / served
}

// computeShares returns the percentage of each of cpuModes, and that of user and system time outside the nodes' processes.
func (nodes nodeSet) computeShares() (modes []float64, outside float64) {
	total := 0.0
	for _, mode := range cpuModes {
		modes = append(modes, nodes.sumFigures(func(node *NodeResult) float64 { return node.getModeCores(mode) }))
		total += modes[len(modes)-1]
	}
	for i := range modes {
		modes[i] *= 100 / total
	}
	return modes, max(0, modes[0]+modes[1]-100*nodes.sumRates(processCPUName)/total)
}

func listKeys[Value any](nodes nodeSet, getMap func(*NodeResult) map[string]Value, matches func(string) bool) []string {
	keys := map[string]bool{}
	for i := range nodes {
		for key := range getMap(&nodes[i]) {
			if matches(key) {
				keys[key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

func (nodes nodeSet) listDurationKeys(matches func(string) bool) []string {
	return listKeys(nodes, func(node *NodeResult) map[string]Distribution { return node.Durations }, matches)
}

// shortenKey turns "tilelog_commit_phase_seconds swap" into "commit_phase swap".
func shortenKey(key string) string {
	return strings.NewReplacer("tilelog_", "", "_duration_seconds", "", "_phase_seconds", "_phase", "_lookup_seconds", "_lookup", "_total", "").Replace(key)
}

func (nodes nodeSet) describe(served, leastMicroseconds float64) []row {
	cores := nodes.sumFigures((*NodeResult).countCores)
	shares, outside := nodes.computeShares()
	memory, _ := nodes.rankNodes((*NodeResult).getResidentMebibytes)
	entryRates, _ := nodes.rankNodes(func(node *NodeResult) float64 { return cmp.Or(node.EntriesPerSecond, math.NaN()) })
	diskRates, _ := nodes.rankNodes(func(node *NodeResult) float64 { return node.getRate(hostmetrics.WrittenBytesName) })
	rows := []row{
		{fmt.Sprintf("Cores, and their limit per second at %g µs", leastMicroseconds), formatNumbers("%.0f", cores, 1e6*cores/leastMicroseconds)},
		{"CPU µs per receipt, over all nodes", formatNumbers("%.1f", nodes.computeMicrosecondsPerReceipt(served))},
		{"Computing, system and interrupts, iowait, steal, idle, %", formatNumbers("%.0f", shares...)},
		{"Of the first two, outside the nodes' processes, %", formatNumbers("%.0f", outside)},
		{"Peak memory of the median, 90% and last machine, MiB", formatNumbers("%.0f", memory...)},
		{"Disk bytes per entry: the busiest machine, all machines", formatNumbers("%.0f", diskRates[2]/entryRates[0], nodes.sumRates(hostmetrics.WrittenBytesName)/entryRates[0])},
	}
	return slices.Concat(rows, nodes.describeDurations(), nodes.describeBacklogs(), nodes.describeEvents())
}

func (nodes nodeSet) describeDurations() []row {
	rows := []row{{"**Durations, ms**", "mean; median, 90%, last machine; p99"}}
	keys := slices.Concat(componentTimings[:1],
		nodes.listDurationKeys(func(key string) bool { return strings.HasPrefix(key, receiptPhasePrefix) }),
		nodes.listDurationKeys(func(key string) bool {
			return strings.Contains(key, "_phase_seconds") && !strings.HasPrefix(key, receiptPhasePrefix)
		}), componentTimings[1:])
	for _, key := range keys {
		var total Distribution
		for _, node := range nodes {
			total = total.addScaled(node.Durations[key], 1)
		}
		ranks, last := nodes.rankNodes(func(node *NodeResult) float64 { return node.Durations[key].getMeanMilliseconds() })
		if last == nil {
			continue
		}
		value := fmt.Sprintf("%.2f; %s (%s)", total.getMeanMilliseconds(), formatNumbers("%.2f", ranks...), last.Name)
		if bound, isFound := total.getQuantileBound(0.99); isFound {
			value += fmt.Sprintf("; ≤ %.4g", 1000*bound)
		}
		rows = append(rows, row{shortenKey(key), value})
	}
	return rows
}

func (nodes nodeSet) describeBacklogs() []row {
	rows := []row{{"**Largest backlogs**", "start, end, peak"}}
	for _, key := range listKeys(nodes, func(node *NodeResult) map[string]Gauge { return node.Gauges }, backlogPattern.MatchString) {
		var largest Gauge
		for _, node := range nodes {
			gauge := node.Gauges[key]
			largest = Gauge{First: max(largest.First, gauge.First), Last: max(largest.Last, gauge.Last), Peak: max(largest.Peak, gauge.Peak)}
		}
		rows = append(rows, row{shortenKey(key), formatNumbers("%.0f", largest.First, largest.Last, largest.Peak)})
	}
	return rows
}

func (nodes nodeSet) describeEvents() (rows []row) {
	for _, key := range listKeys(nodes, func(node *NodeResult) map[string]float64 { return node.Rates }, isEventKey) {
		if rate := nodes.sumFigures(func(node *NodeResult) float64 { return node.Rates[key] }); rate > 0 {
			rows = append(rows, row{shortenKey(key) + ", per second", fmt.Sprintf("%.2f", rate)})
		}
	}
	return rows
}

func (nodes nodeSet) listNodeRows() [][]string {
	lines := [][]string{{"Node", "Roles", "Receipts/s", "Mean ms", "Cores used", "User, system, iowait, steal, idle, %", "MiB", "Disk MB/s"}}
	for i := range nodes {
		node := &nodes[i]
		shares, _ := nodes[i : i+1].computeShares()
		lines = append(lines, []string{
			node.Name, cmp.Or(node.Error, strings.Join(node.Roles, ", ")), formatNumbers("%.0f", node.getRate(receiptDurationName)),
			formatNumbers("%.1f", node.getReceiptMilliseconds()), formatNumbers("%.2f", node.getRate(processCPUName)), formatNumbers("%.0f", shares...),
			formatNumbers("%.0f", node.getResidentMebibytes()), formatNumbers("%.1f", node.getRate(hostmetrics.WrittenBytesName)/1e6),
		})
	}
	return lines
}

// explainLastNode lists how the node with the longest mean receipt time differs from the median node.
func (nodes nodeSet) explainLastNode() string {
	if index := slices.IndexFunc(nodes, func(node NodeResult) bool { return node.Error != "" }); index >= 0 {
		return nodes[index].Name + ", where " + nodes[index].Error
	}
	ranks, last := nodes.rankNodes((*NodeResult).getReceiptMilliseconds)
	if last == nil {
		return notMeasured
	}
	comparison := fmt.Sprintf("%s took %.1f ms against the median's %.1f", last.Name, ranks[2], ranks[0])
	if ranks[2] <= outlierRatio*ranks[0] {
		return "no outlier; " + comparison
	}
	causes := []string{comparison}
	addCause := func(format string, ratio, margin float64, read func(*NodeResult) float64) {
		if figures, _ := nodes.rankNodes(read); read(last) > ratio*figures[0]+margin {
			causes = append(causes, fmt.Sprintf(format, read(last), figures[0]))
		}
	}
	getShare := func(modes ...string) func(*NodeResult) float64 {
		return func(node *NodeResult) (percent float64) {
			shares, _ := nodeSet{*node}.computeShares()
			for _, mode := range modes {
				percent += shares[slices.Index(cpuModes, mode)]
			}
			return percent
		}
	}
	if len(last.Roles) > 0 {
		causes = append(causes, "its roles are "+strings.Join(last.Roles, ", "))
	}
	addCause("more work: %.0f receipts/s against %.0f", outlierRatio, 0, func(node *NodeResult) float64 { return node.getRate(receiptDurationName) })
	addCause("busier: %.0f%% against %.0f%%", 1, outlierPercent, getShare("user", "system"))
	addCause("a slower machine: %.0f%% steal against %.0f%%", 1, outlierPercent, getShare("steal"))
	addCause("a slower disk: %.0f%% iowait against %.0f%%", 1, outlierPercent, getShare("iowait"))
	// A phase counts if it explains a quarter of the difference.
	for _, key := range nodes.listDurationKeys(func(key string) bool { return strings.HasPrefix(key, receiptPhasePrefix) }) {
		addCause("phase "+strings.TrimPrefix(key, receiptPhasePrefix)+": %.1f ms against %.1f", 1, (ranks[2]-ranks[0])/4,
			func(node *NodeResult) float64 { return node.Durations[key].getMeanMilliseconds() })
	}
	return strings.Join(causes, "; ")
}
