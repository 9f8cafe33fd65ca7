package space

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In these tests one small edit touches many large records. What comes of it is as large as they
// are together, which nothing limits, so it must never be handled in one piece.
const (
	largeRecords     = 48
	largeRecordBytes = 200_000
	// largestPiece is generous for an answer or a stored value, and well short of all the records.
	largestPiece = 4 * pullBytes
)

func startLargeRig(t *testing.T) *rig {
	r := newRig(t, fernhollow(), Config{rewriteBytes: pullBytes})
	t.Cleanup(r.close)
	for i := range largeRecords {
		title := noise(uint64(i), largeRecordBytes)
		r.submit(tablet, r.run(uint64(i+1), 1, op("create", "inspections", fmt.Sprint(i), map[string]any{"title": title})))
	}
	r.foldAll()
	return r
}

// setInAll sets a field of every record in one edit, whose author has seen none of them.
func (r *rig) setInAll(seq uint64, field string) {
	var ops []lens.NamedOp
	for i := range largeRecords {
		ops = append(ops, op("update", "inspections", fmt.Sprint(i), map[string]any{field: fmt.Sprint("edit ", seq)}))
	}
	edit := wire.Edit{Ops: must.Get(r.translator.Load().Resolve(1, ops))}
	r.submit(Writer{"bo", "office", 1}, Run{
		Space: crew, Seq: seq, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil))),
	})
}

// expectInPieces checks a device that has caught up, and that no answer was very large.
func (r *rig) expectInPieces(d *device, conflicts int) {
	r.t.Helper()
	if r.expectLevel(d); d.largestAnswer > largestPiece || len(d.conflicts) != conflicts {
		r.t.Fatalf("%d conflicts came, and one answer had %d bytes", len(d.conflicts), d.largestAnswer)
	}
}

func TestLargeRecordsThatChangeDuringADownloadComeInPieces(t *testing.T) {
	r := startLargeRig(t)
	r.expectInPieces(r.newDevice(tablet).catchUp(r, func(answer int) {
		if seq := slices.Index([]int{2, 10}, answer); seq >= 0 {
			r.setInAll(uint64(seq+1), "notes")
			r.sealAll()
		}
		r.tend(crew, foldSealed) // which takes many commits, so some pages are ahead of the checkpoint
	}), 0)
}

func TestTheConflictsOfOneEditComeInPieces(t *testing.T) {
	r := startLargeRig(t)
	r.setInAll(1, "title")
	r.foldAll()
	r.expectInPieces(r.download(), largeRecords)
}

// A record can be larger than a message, and so can what one edit overwrites of it.
func TestTheConflictsOfOneEditWithOneRecordComeInPieces(t *testing.T) {
	const fields = 24
	file, all := "version: 1\nsteps:\n  - create: scans\n    fields:\n", map[string]any{}
	for i := range fields {
		file += fmt.Sprintf("      f%d: string\n", i)
		all[fmt.Sprint("f", i)] = "blank"
	}
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "001_scans.yaml"), []byte(file), 0o600))
	r := newRig(t, must.Get(migration.Catalog(dir)), Config{pieceBytes: largeRecordBytes})
	defer r.close()
	var blanks []lens.NamedOp
	seq := uint64(0)
	for _, id := range []string{"a", "b"} {
		for field := range all {
			seq++
			set := map[string]any{field: noise(seq, largeRecordBytes)}
			r.submit(tablet, r.run(seq, 1, op("create", "scans", id, set)))
		}
		blanks = append(blanks, op("update", "scans", id, all))
	}
	edit := wire.Edit{Ops: must.Get(r.translator.Load().Resolve(1, blanks))}
	r.submit(Writer{"bo", "office", 1}, Run{Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})

	r.foldAll()
	r.expectInPieces(r.download(), 2*fields)
}

func TestOneEditIsFoldedInPieces(t *testing.T) {
	r := startLargeRig(t)
	r.setInAll(1, "notes")
	r.setInAll(2, "title")
	look := func() (digest uint64, conflicts []lens.Conflict) {
		r.view(crew, func(v *View) { digest, conflicts = v.Digest(), slices.Collect(v.Conflicts(0)) })
		return digest, conflicts
	}
	wantDigest, wantConflicts := look()
	r.sealAll()
	for step, folded := 0, uint64(0); folded < r.head(); step++ {
		if folded = r.tend(crew, foldSealed).folded; step == 0 && folded == r.head() {
			t.Fatal("the fold was one commit")
		} else if step%8 == 3 {
			r.check(r.Sync())
			r.crash()
		}
		if digest, conflicts := look(); digest != wantDigest || !sameConflicts(conflicts, wantConflicts) {
			t.Fatalf("step %d of the fold shows", step)
		}
	}
	r.check(r.read(func(reader *Reader) error {
		for _, stored := range reader.scan(shardKey(r.shard, kindConflicts), nil) {
			if len(stored) > largestPiece {
				t.Errorf("one write holds %d bytes of conflicts", len(stored))
			}
		}
		return nil
	}))
}

// A gap needs no access to the space, and leaves nothing on the disk.
func TestRunsThatDecideNothingDoNotFillTheMemory(t *testing.T) {
	const kept = 10
	r := newRig(t, fernhollow(), Config{IndexedIDs: kept * stateWeight})
	defer r.close()
	for i := range 10 * kept {
		run := r.run(2, 1, create("a"))
		run.Space, run.Forbidden = fmt.Sprint("north:", i), true
		expect(t, r.submit(tablet, run), "gap; next 1")
	}
	if len(r.spaces) > kept {
		t.Errorf("%d spaces are in memory", len(r.spaces))
	}
}

// Every replica pays for a repeat, inside Apply, and one push can hold a thousand.
func TestARepeatDoesNotReadAllOfItsRunsRejections(t *testing.T) {
	r := startRig(t, fernhollow())
	run := r.run(1, 1, slices.Repeat([]lens.NamedOp{note("missing", "")}, wire.MaxPushEdits)...)
	first := rejectionsIn(r.submit(tablet, run))
	if again := rejectionsIn(r.submit(tablet, run)); len(first) != wire.MaxPushEdits || !reflect.DeepEqual(again, first) {
		t.Fatalf("%d rejections, and then %d", len(first), len(again))
	}
	r.view(crew, func(v *View) {
		for _, stored := range v.reader.scan(v.key(kindRejections), nil) {
			if n := len(v.readRejected(tablet, stored)); n > 100 {
				t.Errorf("finding one rejection decodes %d", n)
			}
		}
	})
}
