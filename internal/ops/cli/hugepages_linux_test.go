package cli

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// Otherwise a node could hold far more than Go has counted against its limit.
func TestJoiningPagesTakesNoMemoryThatWasNotInUse(t *testing.T) {
	memory := must.Get(unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	defer func() { must.Do(t, unix.Munmap(memory)) }()
	start := uintptr(unsafe.Pointer(&memory[0]))
	whole := (start + hugePageBytes - 1) &^ (hugePageBytes - 1)
	used := memory[whole-start:][:2*hugePageBytes]
	for i := range used {
		used[i] = byte(i % 251)
	}
	given := used[hugePageBytes+hugePageBytes/2:]
	must.Do(t, unix.Madvise(given, unix.MADV_DONTNEED)) // as Go gives memory back

	joinPages(t.Context(), newCPUMeter())
	if !isResident(whole) || isResident(whole+hugePageBytes) {
		t.Errorf("the stretch in use is resident: %t; the one that is half in use: %t", isResident(whole), isResident(whole+hugePageBytes))
	}
	for i, b := range used[:len(used)-len(given)] {
		if b != byte(i%251) {
			t.Fatalf("byte %d has changed", i)
		}
	}
}

func TestTheProgramsCodeIsJoinedToo(t *testing.T) {
	code := reflect.ValueOf(must.Do).Pointer()
	if !slices.ContainsFunc(slices.Collect(ownStretches), func(at uintptr) bool { return max(at, code)-min(at, code) < 2*hugePageBytes }) {
		t.Errorf("no stretch is near the code at %#x", code)
	}
}
