package hostmetrics

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage holds the CPU time of an interval, in seconds.
type Usage struct {
	elapsed float64
	// processUser and processKernel are this process's.
	processUser, processKernel float64
	// idle, kernel and total cover the processors of this process's affinity mask, whichever
	// program used them. total includes the time that a hypervisor withheld.
	idle, kernel, total float64
}

// ComputeIdleShare returns the lower of the machine's idle share and the unused share of
// processorCount, which a container's CPU limit can make smaller than the machine.
func (u Usage) ComputeIdleShare(processorCount int) float64 {
	share := 1 - (u.processUser+u.processKernel)/u.elapsed/float64(processorCount)
	if u.total > 0 {
		share = min(share, u.idle/u.total)
	}
	return max(0, share)
}

// ComputeOwnShare returns the share of the machine's processorCount processors that this process's work took. Linux charges
// interrupts, packet processing and writeback to no process, so all kernel time counts, up to the process's own CPU time.
func (u Usage) ComputeOwnShare(processorCount int) float64 {
	process := u.processUser + u.processKernel
	return (process + min(process, max(0, u.kernel-u.processKernel))) / u.elapsed / float64(processorCount)
}

// ProcessorMeter measures consecutive intervals. The first call of MeasureUsage only starts one.
type ProcessorMeter struct {
	sampleTime time.Time
	cumulative Usage
}

// MeasureUsage covers the time since its previous successful call.
func (m *ProcessorMeter) MeasureUsage() (Usage, error) {
	current, err := readCumulativeUsage()
	if err != nil {
		return Usage{}, err
	}
	previous, previousTime := m.cumulative, m.sampleTime
	m.cumulative, m.sampleTime = current, time.Now()
	return Usage{
		elapsed:     m.sampleTime.Sub(previousTime).Seconds(),
		processUser: current.processUser - previous.processUser, processKernel: current.processKernel - previous.processKernel,
		idle: current.idle - previous.idle, kernel: current.kernel - previous.kernel, total: current.total - previous.total,
	}, nil
}

func readCumulativeUsage() (Usage, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return Usage{}, err
	}
	var process unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &process); err != nil {
		return Usage{}, err
	}
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return Usage{}, err
	}
	statistics, err := procFS.Stat()
	if err != nil {
		return Usage{}, err
	}
	result := Usage{processUser: time.Duration(process.Utime.Nano()).Seconds(), processKernel: time.Duration(process.Stime.Nano()).Seconds()}
	for number, cpu := range statistics.CPU {
		if affinity.IsSet(int(number)) {
			idle, kernel := cpu.Idle+cpu.Iowait, cpu.System+cpu.IRQ+cpu.SoftIRQ
			result.idle += idle
			result.kernel += kernel
			result.total += idle + kernel + cpu.User + cpu.Nice + cpu.Steal
		}
	}
	return result, nil
}
