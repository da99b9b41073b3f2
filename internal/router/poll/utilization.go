package poll

import (
	"bytes"
	"fmt"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CPUMeter measures the load, from all processes, on the CPUs that this process may use. It parses
// /proc/stat itself, because a library's allocations and system calls would cost more than the reading.
type CPUMeter struct {
	descriptor int
	cpus       unix.CPUSet
	buffer     [32 << 10]byte
	previous   cpuTicks
}

// cpuTicks.nice is the user time of all tasks with a positive nice value.
type cpuTicks struct{ idle, nice, total uint64 }

// NewCPUMeter starts a measurement.
func NewCPUMeter() (*CPUMeter, error) {
	m := new(CPUMeter)
	err := unix.SchedGetaffinity(0, &m.cpus)
	if err == nil {
		m.descriptor, err = unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("measure CPU utilization with /proc/stat: %w", err)
	}
	m.ReadUtilization()
	return m, nil
}

// ReadUtilization returns the busy share of the CPUs, from 0 to 1, since its last call.
func (m *CPUMeter) ReadUtilization() float64 {
	size, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(m.descriptor), uintptr(unsafe.Pointer(&m.buffer)), uintptr(len(m.buffer)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	previous := m.previous
	m.previous = parseCPUTicks(m.buffer[:size], &m.cpus)
	return m.previous.getUtilization(previous, isNiced())
}

// getUtilization counts the time of niced tasks as idle, because they yield to the router, unless the router is one of them.
func (t cpuTicks) getUtilization(previous cpuTicks, isRouterNiced bool) float64 {
	if t.total <= previous.total {
		return 0
	}
	idleTicks := int64(t.idle - previous.idle) // The kernel's idle count can step backward.
	if !isRouterNiced {
		idleTicks += int64(t.nice - previous.nice)
	}
	return 1 - min(max(float64(idleTicks)/float64(t.total-previous.total), 0), 1)
}

// isNiced reports whether the calling thread has a positive nice value, or an unknown one.
func isNiced() bool {
	const defaultPriority = 20 // The system call returns 20 minus the nice value.
	priority, _, errno := unix.RawSyscall(unix.SYS_GETPRIORITY, unix.PRIO_PROCESS, 0, 0)
	return errno != 0 || priority < defaultPriority
}

// Close ends the measurement.
func (m *CPUMeter) Close() { _ = unix.Close(m.descriptor) }

// parseCPUTicks sums the lines "cpuN user nice system idle iowait irq softirq steal ..." of cpus.
func parseCPUTicks(contents []byte, cpus *unix.CPUSet) (sum cpuTicks) {
	const niceColumn, idleColumn, ioWaitColumn, columnCount = 1, 3, 4, 8
	for line := range bytes.Lines(contents) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU {
			break
		}
		field, line, _ := bytes.Cut(line, []byte(" "))
		if cpu, err := strconv.ParseUint(string(field), 10, 16); err != nil || !cpus.IsSet(int(cpu)) {
			continue
		}
		for column := range columnCount {
			field, line, _ = bytes.Cut(line, []byte(" "))
			ticks, _ := strconv.ParseUint(string(field), 10, 64) // A missing column is zero.
			sum.total += ticks
			switch column {
			case idleColumn, ioWaitColumn:
				sum.idle += ticks
			case niceColumn:
				sum.nice += ticks
			}
		}
	}
	return sum
}
