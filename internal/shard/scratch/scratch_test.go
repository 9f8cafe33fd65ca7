package scratch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// onDisk returns a file of at most so many blocks, on a disk that has as many available as the result says.
func onDisk(t *testing.T, blocks int64) (_ *File, available *uint64) {
	f, available := New(t.TempDir()), new(uint64(1<<30))
	f.usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: *available}, nil }
	f.Fit(blocks * blockBytes)
	t.Cleanup(f.Close)
	return f, available
}

func write(f *File, all ...string) (*List, error) {
	return f.Write(must.Get(NewKey()), len(all), func(b []byte, i int) []byte { return append(b, all[i]...) })
}

func TestListsComeBackWhileOthersAreWrittenAndFreed(t *testing.T) {
	f, _ := onDisk(t, 1000)
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() {
			dice, kept := rand.New(rand.NewPCG(seed, 0)), map[*List][]string{}
			for range 100 {
				all := make([]string, dice.IntN(8))
				for i := range all {
					all[i] = strings.Repeat(string(rune('a'+dice.IntN(26))), dice.IntN(1+dice.IntN(3*blockBytes)))
				}
				kept[must.Get(write(f, all...))] = all
				for list, want := range kept {
					for i := range want {
						if got, err := list.Read(i); string(got) != want[i] || err != nil {
							t.Errorf("%d bytes came back as %d: %v", len(want[i]), len(got), err)
						}
					}
					if dice.IntN(3) == 0 {
						list.Free()
						list.Free()
						delete(kept, list)
					}
				}
			}
		})
	}
	writers.Wait()
}

func TestAReadFailsRatherThanGiveOtherBytes(t *testing.T) {
	for name, harm := range map[string]func(*File, *List){
		"a changed byte": func(f *File, _ *List) {
			b := []byte{0}
			must.Get(f.volume.ReadAt(b, 2))
			must.Get(f.volume.WriteAt([]byte{^b[0]}, 2))
		},
		"a file cut short": func(f *File, _ *List) { must.Do(t, syscall.Ftruncate(int(f.volume.Fd()), 3)) },
		"an emptied file":  func(f *File, _ *List) { f.empty() },
		"another list of the same key in its place": func(f *File, l *List) {
			l.Free()
			must.Get(f.Write(l.key, 1, func(b []byte, _ int) []byte { return append(b, "other"...) }))
		},
	} {
		f, _ := onDisk(t, 10)
		list := must.Get(write(f, "first"))
		harm(f, list)
		if got, err := list.Read(0); err == nil {
			t.Errorf("after %s it reads %q", name, got)
		}
	}
}

func TestTheDiskHasNeitherANameNorAValue(t *testing.T) {
	f, _ := onDisk(t, 10)
	must.Get(write(f, "a customer's address"))
	stored := must.Get(io.ReadAll(f.volume))
	if names := must.Get(os.ReadDir(f.dir)); len(names) > 0 || len(stored) == 0 || bytes.Contains(stored, []byte("address")) {
		t.Errorf("the folder has %v, and the file %q", names, stored)
	}
}

func TestTheFileKeepsWithinItsBoundAndGivesWayOnAFullDisk(t *testing.T) {
	f, available := onDisk(t, 2)
	first, _ := must.Get(write(f, "a")), must.Get(write(f, "b"))
	if _, err := write(f, "c"); !errors.Is(err, ErrFull) {
		t.Fatalf("a third block of two gives %v", err)
	}
	first.Free()
	must.Get(write(f, "c"))
	*available = 4 * blockBytes
	if isEmptied := f.Fit(1 << 30); isEmptied || f.maxBlocks != 2 {
		t.Fatalf("of six blocks it may take %d, and emptied is %v", f.maxBlocks, isEmptied)
	}
	*available = blockBytes
	if !f.Fit(1<<30) || f.Bytes() != 0 {
		t.Fatalf("it keeps %d bytes of a full disk", f.Bytes())
	}
}

func TestAfterAFailedWriteNoneIsTriedUntilTheNextFit(t *testing.T) {
	f, _ := onDisk(t, 10)
	must.Get(write(f, "a"))
	must.Do(t, f.volume.Close())
	_, first := write(f, "b")
	if _, second := write(f, "c"); !errors.Is(first, os.ErrClosed) || !errors.Is(second, ErrFull) {
		t.Errorf("the writes give %v and %v", first, second)
	}
	f.Fit(10 * blockBytes)
	if room, _ := f.Room(); room != 9*blockBytes {
		t.Errorf("it then has room for %d bytes", room)
	}
}

func TestTheFileLeavesTheNodesReserveAlone(t *testing.T) {
	const reserve = 100 * blockBytes
	f, _ := onDisk(t, 0)
	usage := vfs.DiskUsage{TotalBytes: 5 * reserve, AvailBytes: reserve + 6*blockBytes}
	f.usage = func() (vfs.DiskUsage, error) { return usage, nil }
	if f.Fit(1 << 30); f.maxBlocks != 2 {
		t.Fatalf("of six blocks above the reserve it may take %d", f.maxBlocks)
	}
	must.Get(write(f, "a"))
	usage.AvailBytes = reserve
	if !f.Fit(1<<30) || f.Bytes() != 0 {
		t.Errorf("it keeps %d bytes although the node is about to refuse writes", f.Bytes())
	}
}

// A pagedFile fails its test unless each write is of whole pages.
type pagedFile struct {
	vfs.File
	t *testing.T
}

func (f pagedFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset%pageBytes != 0 || len(p)%pageBytes != 0 {
		f.t.Errorf("to write %d bytes at %d, the kernel may have to read the disk", len(p), offset)
	}
	return f.File.WriteAt(p, offset)
}

func TestAWriteNeverNeedsWhatItsBlocksHeld(t *testing.T) {
	f, _ := onDisk(t, 10)
	must.Get(write(f, "first")).Free()
	f.volume.File = pagedFile{f.volume.File, t}
	for _, size := range []int{1, pageBytes, blockBytes + 1} {
		text := strings.Repeat("a", size)
		if got := must.Get(must.Get(write(f, text)).Read(0)); string(got) != text {
			t.Errorf("%d bytes came back as %d", size, len(got))
		}
	}
}
