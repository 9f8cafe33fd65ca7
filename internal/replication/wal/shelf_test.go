package wal

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

func shelvedLog(t *testing.T, seed uint64, steps int) (*writer, *vfs.MemFS) {
	w, disk := written(t, seed, 0)
	w.shelved = 1 << 30
	for range steps {
		must.Do(t, w.step())
	}
	return w, disk
}

func TestIndexesGiveTheSameLogAsItsFiles(t *testing.T) {
	for seed := range uint64(300) {
		w, disk := shelvedLog(t, seed, 20+int(seed))
		files := filesOf(disk)
		for name := range files {
			if strings.HasSuffix(name, indexSuffix) && w.IntN(3) <= int(seed%3) {
				delete(files, name)
			}
		}
		for _, log := range []*Log{must.Get(Open(disk, dir, segmentBytes)), must.Get(Open(diskWith(files, "", nil), dir, segmentBytes))} {
			if w.age(contentOf(log)) != 0 || !sameStored(log.Stored(), w.log.Stored()) {
				t.Fatalf("seed %d: the log holds %+v, and held %+v", seed, log.Stored(), w.log.Stored())
			}
		}
	}
}

func sameStored(a, b map[uint64]replica.Stored) bool {
	for _, all := range []map[uint64]replica.Stored{a, b} {
		for group, s := range all {
			s.Terms, s.Changes = append([]replica.Position{}, s.Terms...), append([]replica.Entry{}, s.Changes...)
			all[group] = s
		}
	}
	return reflect.DeepEqual(a, b)
}

// grow writes entries to one group, with a change of members among them.
func grow(t *testing.T, log *Log, from, to uint64) {
	for index := from; index < to; index++ {
		e := replica.Entry{Term: 1 + index/100, Index: index, Type: replica.EntryCommand, Data: make([]byte, 200)}
		if index == 50 {
			e.Type, e.Data = replica.EntryMembers, (&replica.Members{NextID: 2, List: []replica.Member{{ID: 1, Address: "a:1", Role: replica.Voter}}}).Append(nil)
		}
		if expired := log.Expire(keepBytes, 1<<30); len(expired) > 0 {
			t.Fatalf("with %d bytes, it would trim %v", log.Size(), expired)
		}
		must.Do(t, log.Write([]replica.Record{{Group: 1, Head: replica.Head{ID: 1}, Entries: []replica.Entry{e}}}))
	}
}

func TestAStartReadsNoShelvedFile(t *testing.T) {
	disk, opened := vfs.NewMem(), 0
	log := must.Get(Open(disk, dir, segmentBytes))
	grow(t, log, 1, 1000)
	again := must.Get(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, segmentSuffix) {
			opened++
		}
		return nil
	})), dir, segmentBytes))
	if opened != 2 || len(again.segments) <= maxSegments {
		t.Errorf("it has opened %d files of %d", opened, len(again.segments))
	}
	if !sameStored(again.Stored(), log.Stored()) || len(contentOf(again).Entries[1]) != 999 {
		t.Errorf("it holds %+v, and held %+v", again.Stored(), log.Stored())
	}

	expired := again.Expire(keepBytes, 0)
	base := &replica.Base{Position: replica.Position{Index: expired[0].Index}}
	must.Do(t, again.Write([]replica.Record{{Group: 1, Head: replica.Head{ID: 1}, Base: base}}))
	for again.HasNeedlessFile() {
		must.Do(t, again.Write(nil))
	}
	if left := must.Get(disk.List(dir)); len(left) > 10 {
		t.Errorf("once the replica is back, these are left: %v", left)
	}
}

func TestOnlyFilesFromBeforeAnErasureGrowOld(t *testing.T) {
	log := must.Get(Open(vfs.NewMem(), dir, segmentBytes))
	grow(t, log, 1, 20)
	erased := time.Now()
	grow(t, log, 20, 40)
	if expired := log.Outdated(time.Now(), erased); len(expired) != 1 || expired[0].Index < 19 || expired[0].Index > 22 {
		t.Errorf("entry 19 was the last before the erasure, and it would trim %v", expired)
	}
}

// Damage to a shelved file shows when it is read. That stops the node, whose next start must then find it, or do without the index.
func TestHarmToAShelvedFileGivesNoWrongEntryAndIsMetOnlyOnce(t *testing.T) {
	w, disk := shelvedLog(t, 2, 60)
	files := filesOf(disk)
	for name, content := range files {
		harms := [][]byte{nil, {}, content[:len(content)/2]}
		for i := range content {
			flipped := bytes.Clone(content)
			flipped[i] ^= 1 << (i % 8)
			harms = append(harms, flipped)
		}
		for i, harmed := range harms {
			left := diskWith(files, name, harmed)
			log, err := Open(left, dir, segmentBytes)
			if err == nil {
				if contentOf(log); log.Err() != nil {
					log, err = Open(left, dir, segmentBytes)
				}
			}
			if errors.Is(err, ErrDamaged) {
				continue
			}
			must.Do(t, err)
			if age := w.age(contentOf(log)); log.Err() != nil || age < 0 || age > 0 && log.Shortened() == nil {
				t.Fatalf("after harm %d to %s the log is %d writes old, and says %v", i, name, age, errors.Join(log.Err(), log.Shortened()))
			}
		}
	}
}

// BenchmarkStart opens a log of 256 MiB with entries of 400 bytes, as live edits make.
func BenchmarkStart(b *testing.B) {
	for name, shelved := range map[string]uint64{"read": 0, "shelved": 1 << 40} {
		path := b.TempDir()
		log := must.Get(Open(vfs.Default, path, 16<<20))
		log.Expire(1<<30, shelved)
		for index := uint64(1); log.Size() < 256<<20; index += 4 {
			records := make([]replica.Record, 20)
			for group := range records {
				records[group] = replica.Record{Group: uint64(group), Head: replica.Head{ID: 1}}
				for i := range uint64(4) {
					records[group].Entries = append(records[group].Entries, replica.Entry{Term: 1, Index: index + i, Type: replica.EntryCommand, Data: make([]byte, 400)})
				}
			}
			must.Do(b, log.Write(records))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must.Do(b, must.Get(Open(vfs.Default, path, 16<<20)).Close())
			}
		})
		b.Run(name+"/catch-up", func(b *testing.B) {
			last := log.Stored()[0].Last
			b.SetBytes(int64(last * 400))
			for b.Loop() {
				for next := uint64(1); next <= last; {
					next += uint64(len(log.Entries(0, next, last+1, 1<<20)))
				}
			}
		})
		must.Do(b, errors.Join(log.Close(), vfs.Default.RemoveAll(path)))
	}
}
