package cli

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A busy node touches memory all over its heap and its code, and with pages of 4 KiB nearly every touch misses the processor's table of them.
// To have the kernel give it huge pages from the start would make each first touch clear 2 MiB, while edits wait. So the node has
// the kernel join pages that are in use already, in the background. That takes no more memory. journal/fixed-costs.md has the measurements.
const (
	hugePageBytes = 2 << 20
	smallPages    = hugePageBytes / 4096
	// A node looks for pages to join every joinEvery, if it has used more than busyShare of its cores since it last looked.
	joinEvery = 5 * time.Second
	busyShare = 0.1
	// It rests for restPerJoin times as long as the kernel has taken, whenever that comes to shortestRest. While it uses more than
	// pressedShare of its cores, edits need them, and it rests for pressedRestPerJoin times as long.
	restPerJoin, pressedRestPerJoin = 15, 100
	pressedShare                    = 0.7
	shortestRest                    = 5 * time.Millisecond
)

// keepJoiningPages does that until ctx ends, unless the system's huge pages are turned off or have another size.
func keepJoiningPages(ctx context.Context) {
	if !hasHugePages() {
		return
	}
	for cpu := newCPUMeter(); pause.For(ctx, joinEvery); {
		if cpu.share() > busyShare {
			joinPages(ctx, cpu)
		}
	}
}

func hasHugePages() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize()*smallPages == hugePageBytes
}

// A cpuMeter tells what part of its cores the process has lately used.
type cpuMeter struct {
	since time.Time
	used  time.Duration // until then
	last  float64
}

func newCPUMeter() *cpuMeter { return &cpuMeter{since: time.Now(), used: usedCPU()} }

// share measures over a second at least.
func (m *cpuMeter) share() float64 {
	if elapsed := time.Since(m.since); elapsed >= time.Second {
		used := usedCPU()
		*m = cpuMeter{time.Now(), used, float64(used-m.used) / float64(elapsed) / float64(runtime.GOMAXPROCS(0))}
	}
	return m.last
}

func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// joinPages makes a huge page of each stretch that is all in use. A kernel older than 6.1 refuses, and nothing changes.
func joinPages(ctx context.Context, cpu *cpuMeter) {
	var owed time.Duration
	for at := range ownStretches {
		began := time.Now()
		if isResident(at) && join(at) == unix.ENOMEM {
			return // the machine has no huge page to spare for now
		}
		if cpu.share() > pressedShare {
			owed += pressedRestPerJoin * time.Since(began)
		} else {
			owed += restPerJoin * time.Since(began)
		}
		if owed > shortestRest {
			if !pause.For(ctx, min(owed, time.Second)) {
				return
			}
			owed = 0
		}
	}
}

// ownStretches ranges over the addresses at which a huge page would fit, in the program and in memory that is no file's.
// It has none if /proc cannot be read.
func ownStretches(yield func(uintptr) bool) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	program, _ := self.Executable()
	for _, m := range mappings {
		isOwn := m.Inode == 0 && m.Perms.Write && m.Perms.Private
		if m.Inode != 0 {
			isOwn = m.Pathname == program && !m.Perms.Write
		}
		for at := (m.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); isOwn && at+hugePageBytes <= m.EndAddr; at += hugePageBytes {
			if !yield(at) {
				return
			}
		}
	}
}

func isResident(at uintptr) bool {
	var pages [smallPages]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&pages)))
	return errno == 0 && !slices.ContainsFunc(pages[:], func(state byte) bool { return state&1 == 0 })
}

func join(at uintptr) syscall.Errno {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugePageBytes, unix.MADV_COLLAPSE)
	return errno
}

// askForHugePages and joinAllPages are for a load generator, which can pay for them before its clock starts.
func askForHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) } // it does without

func joinAllPages() {
	if !hasHugePages() {
		return
	}
	for at := range ownStretches {
		if isResident(at) && join(at) == unix.ENOMEM {
			return
		}
	}
}
