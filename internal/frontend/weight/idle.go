package weight

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usage holds cumulative times.
type usage struct {
	time time.Time
	// processTime is this process's CPU time.
	processTime time.Duration
	// idleSeconds and totalSeconds cover the processors of this process's affinity mask. They
	// include the time of the kernel, of other programs, and that which a hypervisor withheld.
	idleSeconds, totalSeconds float64
}

type idleSampler struct {
	processorCount int
	previous       usage
}

func (s *idleSampler) measureIdleShare() (float64, error) {
	current, err := readUsage()
	if err != nil {
		return 0, err
	}
	share := computeIdleShare(s.previous, current, s.processorCount)
	s.previous = current
	return share, nil
}

// computeIdleShare returns the lower of the machine's idle share and the unused share of
// processorCount, which a container's CPU limit can make smaller than the machine.
func computeIdleShare(previous, current usage, processorCount int) float64 {
	share := 1 - (current.processTime-previous.processTime).Seconds()/current.time.Sub(previous.time).Seconds()/float64(processorCount)
	if totalSeconds := current.totalSeconds - previous.totalSeconds; totalSeconds > 0 {
		share = min(share, (current.idleSeconds-previous.idleSeconds)/totalSeconds)
	}
	return max(0, share)
}

func readUsage() (usage, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return usage{}, err
	}
	var processTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processTime); err != nil {
		return usage{}, err
	}
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return usage{}, err
	}
	statistics, err := procFS.Stat()
	if err != nil {
		return usage{}, err
	}
	result := usage{time: time.Now(), processTime: time.Duration(processTime.Nano())}
	for number, cpu := range statistics.CPU {
		if affinity.IsSet(int(number)) {
			result.idleSeconds += cpu.Idle + cpu.Iowait
			result.totalSeconds += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	return result, nil
}
