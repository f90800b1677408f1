package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Cores lists processor numbers.
type Cores []string

// CoreDivision assigns the cores of this process.
type CoreDivision struct {
	Nodes        []Cores
	Clients, All Cores
}

// DivideCores gives each node coresPerNode, and the clients the rest. With zero, all share all cores.
func DivideCores(nodeCount, coresPerNode int) (division CoreDivision, err error) {
	self, err := procfs.Self()
	if err != nil {
		return division, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return division, err
	}
	for _, number := range status.CpusAllowedList {
		division.All = append(division.All, strconv.FormatUint(number, 10))
	}
	serverCoreCount := nodeCount * coresPerNode
	if coresPerNode < 0 || serverCoreCount >= len(division.All) {
		return division, fmt.Errorf("%d nodes of %d cores leave none of this process's %d cores to the clients; lower --cores-per-node", nodeCount, coresPerNode, len(division.All))
	}
	division.Nodes, division.Clients = slices.Repeat([]Cores{division.All}, nodeCount), division.All[serverCoreCount:]
	if coresPerNode > 0 {
		division.Nodes = slices.Collect(slices.Chunk(division.All[:serverCoreCount], coresPerNode))
	}
	return division, nil
}

// WrapCommand returns a command that runs only on these cores.
func (cores Cores) WrapCommand(command ...string) []string {
	return append([]string{"taskset", "--cpu-list", strings.Join(cores, ",")}, command...)
}

// PinThisProcess restricts all its threads, and its later children, to these cores.
func (cores Cores) PinThisProcess(ctx context.Context) error {
	defer runtime.SetDefaultGOMAXPROCS()
	return Run(ctx, "", "taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores, ","), strconv.Itoa(os.Getpid()))
}

// Run waits for a short command that reads input. Its output is part of the error.
func Run(ctx context.Context, input, program string, arguments ...string) error {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return nil
}
