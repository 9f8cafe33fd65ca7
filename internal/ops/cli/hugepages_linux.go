package cli

import (
	"math"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeapBytes bounds the heap that is given huge pages, since Go spends a thousandth of it on bookkeeping at once.
	maxHugeHeapBytes = min(8<<30, math.MaxInt/4)
	// It is reserved in blocks, because Go clears the whole of a block if any part of it has been used before.
	hugeBlockBytes = 32 << 20
)

// hugeHeap returns the addresses of the blocks that the heap will grow into, up to half of the node's memory.
//
// It allocates them, does not touch them, and frees them. Go never unmaps its heap, and uses the lowest free addresses
// first. So the blocks take no memory now, and later hold nearly every object.
var hugeHeap = sync.OnceValue(func() (starts []uintptr) {
	memory, _ := machineMemory()
	size := int(min(memory/2, maxHugeHeapBytes))
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || !canReserve(2*size) {
		return nil
	}
	blocks := make([][]byte, size/hugeBlockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, hugeBlockBytes)
		starts = append(starts, uintptr(unsafe.Pointer(&blocks[i][0])))
	}
	clear(blocks)
	debug.FreeOSMemory()
	return starts
})

// canReserve reports whether addresses are free, as they are not under strict overcommit. Go would crash if it were refused.
func canReserve(bytes int) bool {
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	trial, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	return err == nil && unix.Munmap(trial) == nil && !strings.HasPrefix(string(mode), "2")
}

// useHugePages says whether the heap should have huge pages from now on. It is only advice, so a refusal is no error.
//
// An edit touches memory all over the heap, and with small pages each touch also has to walk the page tables, which is
// slow in a virtual machine. Many systems give huge pages only to memory that asks for them, and Go does not ask.
func useHugePages(huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	for _, start := range hugeHeap() {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugeBlockBytes, uintptr(advice))
	}
}
