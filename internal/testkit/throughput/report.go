package throughput

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"navarretrust.example/tilelog/internal/testkit/load"
)

const (
	notMeasured = "not measured"
	// maxStartSkew is how far apart the clients' intervals may start without a warning.
	maxStartSkew = 250 * time.Millisecond
)

// row is one line of a step's column. Rows with equal labels are joined over all steps.
type row struct{ label, value string }

// WriteReport prints the results of all clients of one measurement. Its last line is the CPU time per receipt in the step with
// the highest served rate. leastMicroseconds is the CPU time per receipt from which the hardware's limit follows.
// The error reports results that do not belong together, or a failed verification.
func WriteReport(output io.Writer, results []*Result, leastMicroseconds float64) error {
	results = slices.SortedFunc(slices.Values(results), func(a, b *Result) int { return cmp.Compare(a.ClientIndex, b.ClientIndex) })
	if err := checkResults(results); err != nil {
		return err
	}
	var columns [][]row
	var bestServed, bestMicroseconds float64
	for index, first := range results[0].Steps {
		var clients []StepResult
		for _, result := range results {
			clients = append(clients, result.Steps[index])
		}
		rows, served, err := describeClients(clients)
		if err != nil {
			return err
		}
		nodes := nodeSet(first.Nodes)
		columns = append(columns, append(rows, nodes.describe(served, leastMicroseconds)...))
		if served > bestServed {
			bestServed, bestMicroseconds = served, nodes.computeMicrosecondsPerReceipt(served)
		}
	}
	var text strings.Builder
	for index, step := range results[0].Steps {
		fmt.Fprintf(&text, "Nodes in step %d:\n\n%s\n", index+1, FormatTable(nodeSet(step.Nodes).listNodeRows()))
	}
	fmt.Fprintf(&text, "%s\n", FormatTable(joinColumns(columns)))
	for index, step := range results[0].Steps {
		fmt.Fprintf(&text, "The last machine in step %d: %s\n", index+1, nodeSet(step.Nodes).explainLastNode())
	}
	verdict, failure := CombineVerdicts(results)
	fmt.Fprintf(&text, "%s\nAt %.0f receipts/s, CPU µs per receipt: %s\n", verdict, bestServed, formatNumbers("%.1f", bestMicroseconds))
	_, err := io.WriteString(output, text.String())
	return errors.Join(failure, err)
}

func checkResults(results []*Result) error {
	if len(results) == 0 {
		return errors.New("there are no results")
	}
	for index, result := range results {
		if result.ClientIndex != index || result.ClientCount != len(results) {
			return fmt.Errorf("result %d of %d is that of client %d of %d, expected one result of each client", index, len(results), result.ClientIndex, result.ClientCount)
		}
		if !slices.EqualFunc(result.Steps, results[0].Steps, func(a, b StepResult) bool {
			return a.Step == b.Step && len(a.Series) == len(b.Series) && a.Start.Sub(b.Start).Abs() < time.Duration(len(a.Series))*time.Second
		}) {
			return fmt.Errorf("clients 0 and %d did not run the same steps at the same time", index)
		}
	}
	return nil
}

// describeClients combines one step of all clients, and also returns the receipts per second.
func describeClients(clients []StepResult) (_ []row, served float64, _ error) {
	var total StepResult
	var whole load.Interval
	var lostSeconds, slowestP99 float64
	seconds := float64(len(clients[0].Series))
	for i := range clients[0].Series {
		var second load.Interval
		for _, client := range clients {
			if err := second.AddSecond(client.Series[i]); err != nil {
				return nil, 0, err
			}
		}
		whole.AddInterval(second)
		lostSeconds += second.GetLostShare()
		if p99 := second.GetReceiptQuantile(0.99); p99 > slowestP99 {
			slowestP99 = p99
		}
	}
	served = float64(whole.Receipts) / seconds
	var warnings []string
	for index, client := range clients {
		total.Submissions += client.Submissions
		total.FinalErrors += client.FinalErrors
		total.Unanswered += client.Unanswered
		total.TransportErrors += client.TransportErrors
		total.Tailing.EntriesPerSecond += client.Tailing.EntriesPerSecond
		total.Tailing.Failures += client.Tailing.Failures
		total.Generator.CPUSeconds += client.Generator.CPUSeconds
		total.Generator.ConnectionsOpened += client.Generator.ConnectionsOpened
		total.Generator.SendLag.P99 = max(total.Generator.SendLag.P99, client.Generator.SendLag.P99)
		if client.Generator.FellBehind {
			warnings = append(warnings, fmt.Sprintf("%d fell behind", index))
		}
		if skew := client.Start.Sub(clients[0].Start); skew.Abs() > maxStartSkew {
			warnings = append(warnings, fmt.Sprintf("%d is offset by %.1f s", index, skew.Seconds()))
		}
	}
	offered := fmt.Sprintf("%.0f", clients[0].Rate)
	if clients[0].Connections > 0 {
		offered = fmt.Sprintf("%d connections", clients[0].Connections)
	}
	return []row{
		{"Offered", fmt.Sprintf("%s for %.0f s", offered, seconds)},
		{"Sent; served; refused per second", fmt.Sprintf("%.0f; %.0f; %.0f", float64(whole.Scheduled)/seconds, served, float64(whole.Refusals)/seconds)},
		{"Receipt p50, p90, p99; p99 of the worst second, ms", formatNumbers("%.1f", whole.GetReceiptQuantile(0.5), whole.GetReceiptQuantile(0.9), whole.GetReceiptQuantile(0.99)) +
			fmt.Sprintf("; %.0f", slowestP99)},
		{"Lost issuance seconds", fmt.Sprintf("%.3f", lostSeconds)},
		{"Unanswered; final errors; transport errors (with the warm-up)", fmt.Sprintf("%d; %d; %d", total.Unanswered, total.FinalErrors, total.TransportErrors)},
		{"Connections opened (with the warm-up)", fmt.Sprint(total.Generator.ConnectionsOpened)},
		{"Tailing monitors' entries/s; failed reads (with the warm-up)", fmt.Sprintf("%.0f; %d", total.Tailing.EntriesPerSecond, total.Tailing.Failures)},
		{"Clients' CPU µs per submission; send lag p99, ms", fmt.Sprintf("%.0f; %.1f", 1e6*total.Generator.CPUSeconds/float64(total.Submissions), total.Generator.SendLag.P99)},
		{"Clients that distort the figures", cmp.Or(strings.Join(warnings, ", "), "none")},
	}, served, nil
}

// CombineVerdicts returns one line about all results, and their failures.
func CombineVerdicts(results []*Result) (string, error) {
	var total Verdict
	var failures []error
	isComplete := true
	for _, result := range results {
		verdict := result.Verdict
		if verdict == nil {
			isComplete = false
			continue
		}
		if verdict.Failure != "" {
			failures = append(failures, fmt.Errorf("client %d: %s", result.ClientIndex, verdict.Failure))
		}
		total.Receipts += verdict.Receipts
		total.LongestWriteGap, total.Seconds = max(total.LongestWriteGap, verdict.LongestWriteGap), max(total.Seconds, verdict.Seconds)
	}
	switch {
	case failures != nil:
		return "Verification: FAILED", errors.Join(failures...)
	case !isComplete:
		return "Verification: NOT CHECKED", nil
	}
	return fmt.Sprintf("Verification: PASSED for all %d receipts in %.0f s; the longest write gap was %.3f s", total.Receipts, total.Seconds, total.LongestWriteGap), nil
}

// formatNumbers treats NaN and infinity as the absence of a measurement.
func formatNumbers(format string, values ...float64) string {
	var parts []string
	for _, value := range values {
		if math.IsNaN(value) || math.IsInf(value, 0) {
			return notMeasured
		}
		parts = append(parts, fmt.Sprintf(format, value))
	}
	return strings.Join(parts, ", ")
}

func joinColumns(columns [][]row) [][]string {
	lines := [][]string{{"Step"}}
	for index, column := range columns {
		lines[0] = append(lines[0], fmt.Sprint(index+1))
		position := 0
		for _, cell := range column {
			if found := slices.IndexFunc(lines, func(line []string) bool { return line[0] == cell.label }); found >= 0 {
				position = found
			} else {
				position++
				lines = slices.Insert(lines, position, append([]string{cell.label}, make([]string, len(columns))...))
			}
			lines[position][1+index] = cell.value
		}
	}
	return lines
}

// FormatTable returns aligned Markdown, whose header is the first line.
func FormatTable(lines [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	for _, line := range slices.Insert(lines, 1, slices.Repeat([]string{"---"}, len(lines[0]))) {
		fmt.Fprintf(table, "| %s\t|\n", strings.Join(line, "\t| "))
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}
