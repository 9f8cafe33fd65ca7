package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const dir, segmentBytes, keepBytes = "/log", 600, 1500

// A content is all that a log holds.
type content struct {
	Heads   map[uint64]replica.Head
	Bases   map[uint64]uint64
	Entries map[uint64][]replica.Entry
	Value   string
}

func emptyContent() content {
	return content{map[uint64]replica.Head{}, map[uint64]uint64{}, map[uint64][]replica.Entry{}, ""}
}

func contentOf(l *Log) content {
	c := emptyContent()
	c.Value = string(l.Value("v"))
	for group, s := range l.Stored() {
		c.Heads[group], c.Bases[group], c.Entries[group] = s.Head, s.Base.Index, nil
		for next := s.Base.Index + 1; next <= s.Last && l.Err() == nil; next = s.Base.Index + 1 + uint64(len(c.Entries[group])) {
			c.Entries[group] = append(c.Entries[group], l.Entries(group, next, s.Last+1, 300)...)
		}
	}
	return c
}

// A writer makes random changes to a log, and to a model of it.
type writer struct {
	*rand.Rand
	log *Log
	// states are what the log has held after each write. The last may not have succeeded.
	states []content
	// shelved is what the log is told to keep for a replica that is away.
	shelved uint64
}

func newWriter(seed uint64, files vfs.FS) (*writer, error) {
	log, err := Open(files, dir, segmentBytes)
	return &writer{rand.New(rand.NewPCG(seed, 0)), log, []content{emptyContent()}, 0}, err
}

// step writes one frame. Group 0 is seldom trimmed, as if it had no quorum.
func (w *writer) step() error {
	last := w.states[len(w.states)-1]
	c := content{maps.Clone(last.Heads), maps.Clone(last.Bases), maps.Clone(last.Entries), last.Value}
	var records []replica.Record
	for range 1 + w.IntN(3) {
		group := w.Uint64N(3)
		r := replica.Record{Group: group, Head: replica.Head{ID: 1, Term: uint64(len(w.states)), Overruled: w.IntN(9) == 0}}
		base, entries := c.Bases[group], c.Entries[group]
		switch kind := w.IntN(40); {
		case kind == 0:
			r.Head, r.Base, r.Reset = replica.Head{}, &replica.Base{}, true
		case kind == 1:
			base, entries = base+w.Uint64N(50), nil
			r.Base, r.Reset = &replica.Base{Position: replica.Position{Index: base}}, true
		case kind < 12 && group != 0:
			count := w.IntN(len(entries) + 1)
			base, entries = base+uint64(count), entries[count:]
			r.Base = &replica.Base{Position: replica.Position{Index: base}}
		case kind < 15 || group == 0 && len(entries) > 2: // only the head changes
		default:
			entries = slices.Clip(entries[:len(entries)-w.IntN(min(len(entries), 2)+1)])
			for range 1 + w.IntN(3) {
				data := fmt.Appendf(nil, "%x", w.Uint64())
				e := replica.Entry{Term: r.Head.Term, Index: base + uint64(len(entries)) + 1, Type: replica.EntryCommand, Data: data}
				entries, r.Entries = append(entries, e), append(r.Entries, e)
			}
		}
		if len(entries) == 0 {
			entries = nil
		}
		if c.Heads[group], c.Bases[group], c.Entries[group] = r.Head, base, entries; r.Head.ID == 0 {
			delete(c.Heads, group)
			delete(c.Bases, group)
			delete(c.Entries, group)
		}
		records = append(records, r)
	}
	var values []Value
	if w.IntN(10) == 0 {
		c.Value = fmt.Sprint(w.Uint64())
		values = []Value{{"v", []byte(c.Value)}}
	}
	w.states = append(w.states, c)
	w.log.Expire(keepBytes, w.shelved)
	return w.log.Write(records, values...)
}

// age returns how many writes ago the log held c, or -1 if it never did.
func (w *writer) age(c content) int {
	for i, state := range slices.Backward(w.states) {
		if reflect.DeepEqual(state, c) {
			return len(w.states) - 1 - i
		}
	}
	return -1
}

func written(t testing.TB, seed uint64, steps int) (*writer, *vfs.MemFS) {
	files := vfs.NewCrashableMem()
	w := must.Get(newWriter(seed, files))
	for range steps {
		must.Do(t, w.step())
	}
	return w, files
}

func TestPowerCanBeLostAtAnyOperation(t *testing.T) {
	for seed := range uint64(6) {
		disk := vfs.NewCrashableMem()
		var w *writer
		files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if w == nil || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			for _, survives := range []int{0, 50} {
				left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: rand.New(rand.NewPCG(seed, uint64(len(w.states))))})
				log, err := Open(left, dir, segmentBytes)
				if must.Do(t, err); log.Shortened() != nil {
					t.Fatalf("seed %d, write %d, before %v: %v", seed, len(w.states), op, log.Shortened())
				}
				if age := w.age(contentOf(log)); age < 0 || age > 1 {
					t.Fatalf("seed %d, write %d, before %v: the log is %d writes old", seed, len(w.states), op, age)
				}
			}
			return nil
		}))
		w = must.Get(newWriter(seed, files))
		for step := range 200 {
			if w.shelved = 0; seed >= 3 && step%70 < 55 {
				w.shelved = 4 * keepBytes
			}
			if must.Do(t, w.step()); w.age(contentOf(w.log)) != 0 {
				t.Fatalf("seed %d: after write %d the log holds %+v", seed, step, contentOf(w.log))
			}
			if step%37 == 0 {
				w.log = must.Get(Open(files, dir, segmentBytes))
			}
		}
	}
}

func TestATornFrameCountsAsNeverWritten(t *testing.T) {
	w, files := written(t, 1, 30)
	before := filesOf(files)
	must.Do(t, w.step())
	for name, content := range filesOf(files) {
		for size := len(before[name]); size < len(content) && len(before[name]) > 0 && name != endName; size++ {
			torn := diskWith(before, name, content[:size])
			log := must.Get(Open(torn, dir, segmentBytes))
			must.Do(t, errors.Join(log.Shortened(), log.Write(nil, Value{"other", []byte("x")})))
			if log = must.Get(Open(torn, dir, segmentBytes)); w.age(contentOf(log)) != 1 || log.Value("other") == nil {
				t.Fatalf("with %d bytes of %s, the log holds %+v", size, name, contentOf(log))
			}
		}
	}
}

func filesOf(disk vfs.FS) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range must.Get(disk.List(dir)) {
		files[name] = must.Get(io.ReadAll(must.Get(disk.Open(disk.PathJoin(dir, name)))))
	}
	return files
}

// diskWith returns a disk with the files, but for one that has other content, or is missing if that is nil.
func diskWith(files map[string][]byte, name string, content []byte) vfs.FS {
	disk := vfs.NewMem()
	files = maps.Clone(files)
	files[name] = content
	_ = disk.MkdirAll(dir, 0o755)
	for name, content := range files {
		if content != nil {
			must.Get(must.Get(disk.Create(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)).WriteAt(content, 0))
		}
	}
	return disk
}

// Whatever happens to a file, the log holds what it did, or says that it may not, and then holds what it once did.
func TestNoHarmToAFileGoesUnnoticed(t *testing.T) {
	w, disk := written(t, 2, 60)
	_, foreign := written(t, 3, 60)
	files := filesOf(disk)
	for name, content := range files {
		harms := [][]byte{nil, {}, content[:len(content)/2], content[:len(content)-1]}
		for _, other := range filesOf(foreign) {
			harms = append(harms, other)
		}
		for i := range content {
			flipped := bytes.Clone(content)
			flipped[i] ^= 1 << (i % 8)
			harms = append(harms, flipped)
		}
		for i, harmed := range harms {
			log, err := Open(diskWith(files, name, harmed), dir, segmentBytes)
			if errors.Is(err, ErrDamaged) {
				continue
			}
			must.Do(t, err)
			if age := w.age(contentOf(log)); age < 0 || age > 0 && log.Shortened() == nil {
				t.Fatalf("after harm %d to %s the log is %d writes old, and says %v", i, name, age, log.Shortened())
			}
		}
	}
}

func TestAnEntryThatChangesOnTheDiskIsNotReturned(t *testing.T) {
	w, disk := written(t, 4, 20)
	for name, content := range filesOf(disk) {
		must.Get(must.Get(disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)).WriteAt(make([]byte, len(content)), 0))
	}
	if contentOf(w.log); !errors.Is(w.log.Err(), ErrDamaged) || w.step() == nil {
		t.Errorf("the log goes on, and its error is %v", w.log.Err())
	}
}

func TestAGroupThatCannotBeTrimmedDoesNotKeepWhatOthersWrite(t *testing.T) {
	disk := vfs.NewMem()
	log := must.Get(Open(disk, dir, segmentBytes))
	write := func(group, index uint64) {
		entries := []replica.Entry{{Term: 1, Index: index, Type: replica.EntryCommand, Data: make([]byte, 50)}}
		must.Do(t, log.Write([]replica.Record{{Group: group, Head: replica.Head{ID: 1}, Entries: entries}}))
	}
	write(0, 1)
	for index := uint64(1); index <= 1000; index++ {
		write(1, index)
		for _, expired := range log.Expire(keepBytes, 0) {
			if expired.Group == 1 {
				base := &replica.Base{Position: replica.Position{Term: 1, Index: expired.Index}}
				must.Do(t, log.Write([]replica.Record{{Group: 1, Head: replica.Head{ID: 1}, Base: base}}))
			}
		}
	}
	size := len(slices.Concat(slices.Collect(maps.Values(filesOf(disk)))...))
	kept := contentOf(must.Get(Open(disk, dir, segmentBytes))).Entries
	if size > 4*keepBytes || len(kept[0]) != 1 || len(kept[1]) < keepBytes/100 {
		t.Errorf("the log has %d bytes, with %d and %d entries", size, len(kept[0]), len(kept[1]))
	}
}

// If this fails, raise the disk format in package cluster, so that no node misreads an older log.
func TestStoredBytesChangeOnlyWithTheDiskFormat(t *testing.T) {
	files := vfs.NewMem()
	log := must.Get(Open(files, dir, segmentBytes))
	at := replica.Position{Term: 2, Index: 3}
	members := replica.Members{At: at, NextID: 5, List: []replica.Member{{ID: 4, Address: "a:1", Role: replica.Voter}}}
	must.Do(t, log.Write([]replica.Record{{
		Group: 1, Head: replica.Head{ID: 4, Term: 6, Vote: 7, Commit: 3, Overruled: true},
		Base: &replica.Base{Position: at, Members: members}, Reset: true,
		Entries: []replica.Entry{{Term: 6, Index: 4, Type: replica.EntryCommand, Data: []byte("edit")}},
	}}, Value{"v", []byte("value")}))
	must.Do(t, log.Close())
	got := ""
	for _, name := range slices.Sorted(slices.Values(must.Get(files.List(dir)))) {
		got += fmt.Sprintf("%s %x\n", name, must.Get(io.ReadAll(must.Get(files.Open(dir+"/"+name)))))
	}
	const want = "0000000000000000.log 86262cd20000000d000000000090cf92550000003186262cd20101760576616c7565" +
		"01040607030702030002030501040303613a31040106051065646974\nEND 000000000000003e10b3441c\n"
	if got != want {
		t.Errorf("the files are now %q", got)
	}
}

func TestAfterAFailedSyncNothingIsWritten(t *testing.T) {
	failing := false
	w := must.Get(newWriter(1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, segmentSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	must.Do(t, w.step())
	failing = true
	first := w.step()
	failing = false
	if second := w.step(); !errors.Is(first, errorfs.ErrInjected) || second == nil {
		t.Errorf("the writes gave %v and %v", first, second)
	}
}

// FuzzOpen gives a frame a good checksum, so that what is inside it is read.
func FuzzOpen(f *testing.F) {
	w, _ := written(f, 1, 5)
	f.Add(w.log.appendFrame(nil, []replica.Record{{Head: replica.Head{ID: 1}, Entries: []replica.Entry{{Term: 1, Index: 1}}}}, nil)[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		frame := append(make([]byte, frameHeaderBytes), body...)
		seal(frame, 0, 0)
		if log, err := Open(diskWith(map[string][]byte{}, segmentName(0), frame), dir, segmentBytes); err == nil {
			contentOf(log)
			must.Do(t, log.Write(nil))
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}
