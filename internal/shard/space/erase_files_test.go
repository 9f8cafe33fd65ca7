package space

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startErasedRig returns a rig in which the inspection "gone" has been erased.
func startErasedRig(t *testing.T) *rig {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure, FindFile}})
	t.Cleanup(r.close)
	r.write(office, create("gone"))
	r.eraseWholly(r.inspection("gone"))
	return r
}

// eraseWholly takes an erasure through all its rounds, as package routing does, and returns the files that it announced.
func (r *rig) eraseWholly(root wire.Key) (files []string) {
	for range 100 {
		var command []byte
		query := must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))
		switch plan := must.Get(PlanErasure.Answer(must.Get(r.Query(query)))); {
		case !plan.More.IsEmpty():
			command = plan.Add(crew, "ops", 1)
		case plan.Open.Position != 0:
			command, files = plan.Open.Close(crew), append(files, plan.Open.Files...)
		case plan.Open.IsEmpty() && plan.Waiting.IsEmpty():
			return files
		default:
			command = plan.Announce(crew, 1)
		}
		if len(command) > cluster.MaxCommandBytes {
			r.t.Fatalf("a command has %d bytes", len(command))
		}
		r.execute(command)
	}
	r.t.Fatalf("the erasure does not end")
	return nil
}

func (r *rig) offer(hashes ...string) {
	command := FileCommand{Step: ClaimFile, Space: crew}
	for _, hash := range hashes {
		command.Files = append(command.Files, File{Hash: hash, Generation: 1})
	}
	r.execute(command.Command())
}

func (r *rig) file(hash string) File {
	return must.Get(FindFile.Answer(must.Get(r.Query(must.Get(FindFile.Query(FileQuestion{crew, hash}))))))
}

func TestLateEditsAddToAnErasureOnlyWhatTheyName(t *testing.T) {
	r := startErasedRig(t)
	bodies := []string{bodyOf(1, r.resolve(note("gone", fileRefs(0, 2000)))...)}
	for i := range 200 {
		bodies = append(bodies, bodyOf(1, r.resolve(note("gone", fileRefs(2000+i, 1)))...))
	}
	b := r.nextBatch(mallory, bodies...)
	if size, written := len(b.Command()), r.bytesWritten(b); written > 10*size {
		t.Errorf("a command of %d bytes has written %d", size, written)
	}
}

func TestALateEditErasesOnlyTheFilesThatAreItsOwn(t *testing.T) {
	r := startErasedRig(t)
	trimmed, replaced, arrived, awaited := hashNumber(0), hashNumber(1), hashNumber(2), hashNumber(3)
	r.write(tablet, create("x"), note("x", fileRefs(0, 1)))
	r.foldAll()
	r.write(tablet, note("x", "none"))
	r.foldAll()
	r.tend(crew, func(w *rewrite) { w.trim(1, 1) })
	r.write(tablet, note("x", fileRefs(1, 1)), note("x", "none"))
	r.offer(trimmed, replaced, arrived)
	r.write(mallory, note("gone", fileRefs(0, 4)))
	var backup bytes.Buffer
	r.check(r.store.Backup(r.shard, 0, &backup))
	r.check(ReadBackup(&backup, func(Item) error { return nil }))

	if r.check(r.Sync()); !slices.Equal(must.Get(r.store.OpenErasures(r.shard)), []OpenErasure{{Space: crew}}) {
		t.Error("no leader would carry the erasure out")
	}
	if announced := r.eraseWholly(wire.Key{}); !slices.Equal(announced, []string{arrived}) {
		t.Errorf("the erasure takes %v", announced)
	}
	if !r.file(awaited).Erased || r.file(trimmed).Erased || r.file(replaced).Erased {
		t.Errorf("the rows are %+v, %+v and %+v", r.file(awaited), r.file(trimmed), r.file(replaced))
	}
}

func TestAnErasureOfVeryManyFilesGoesInStepsAndSoDoesTheNextDownload(t *testing.T) {
	const edits, each = 10, 13_500
	r := startErasedRig(t)
	r.write(office, create("x"), create("stays"))
	for i := range edits {
		r.write(office, note("x", fileRefs(i*each, each)))
	}
	if files := r.eraseWholly(r.inspection("x")); len(files) != edits*each {
		t.Fatalf("%d files were announced", len(files))
	}
	r.steps()

	told, pull := map[string]bool{}, Pull{Space: crew, Author: "new", Snapshot: true}
	for more := true; more; more = pull.Resume != "" {
		answer := must.Get(DecodePulled(must.Get(r.Query(pull.Query()))))
		if pull.Resume = answer.Resume; len(answer.Frames) > 2*pullBytes+wire.MaxEditBytes {
			t.Fatalf("an answer has %d bytes", len(answer.Frames))
		}
		for rest := answer.Frames; rest != ""; {
			frame, after, err := wire.NextFrame(rest)
			r.check(err)
			rest = after
			r.check(wire.EachChange(frame.(*wire.Snapshot).Log, func(change *wire.Change) error {
				for _, body := range change.Edits.All {
					var edit wire.Edit
					if change.Version != 0 || edit.Decode(body) != nil { // it is a part of the log
						continue
					}
					for _, op := range edit.Ops {
						told[op.ID] = true
					}
				}
				return nil
			}))
		}
	}
	if len(told) != edits*each+2 {
		t.Errorf("a new device is told of %d things", len(told))
	}
	r.expectLevel(r.download())
}

func TestAnErasureEndsThoughARejectedEditGaveItsRecordAChildWithNoProperID(t *testing.T) {
	r := startErasedRig(t)
	for i, id := range []string{"\xff", strings.Repeat("i", lens.MaxIDBytes+1)} {
		parent := fmt.Sprint("x", i)
		r.write(office, create(parent))
		photo := photoOf("p", parent)
		photo.Set = map[string]any{"url": "secret"}
		ops := r.resolve(photo)
		ops[0].ID = id
		r.follow(r.refused(mallory, lens.Invalid, Draft{Body: bodyOf(0, ops...)}))
		r.eraseWholly(r.inspection(parent))
		r.follow(r.refused(mallory, lens.Invalid, Draft{Body: bodyOf(0, ops...)}))
		r.view(crew, func(v *View) {
			for kept := range v.KeptAfter(0) {
				t.Errorf("the space keeps %q", kept.Body)
			}
			if v.IsErased(recordOf(&ops[0])) {
				t.Error("the id is reserved")
			}
		})
	}
}

// Tom's photo has arrived, and his edit has not. Mallory knows its hash.
func TestALateEditSparesAFileThatSomebodyElseHasOffered(t *testing.T) {
	r := startErasedRig(t)
	toms, shared, hers := hashNumber(0), hashNumber(1), hashNumber(2)
	offer := func(w Writer, hash string) {
		r.execute((&FileCommand{Step: ClaimFile, Space: crew, Payer: w.Subject, Files: []File{{Hash: hash, Generation: 1}}}).Command())
	}
	offer(van, toms)
	offer(van, shared)
	offer(mallory, shared)
	r.write(mallory, note("gone", fileRefs(0, 3)))
	offer(mallory, hers)
	if announced := r.eraseWholly(wire.Key{}); !slices.Equal(announced, []string{hers}) {
		t.Errorf("her edit erases %v", announced)
	}
	r.write(van, note("gone", fileRefs(1, 1)))
	if announced := r.eraseWholly(wire.Key{}); !slices.Equal(announced, []string{shared}) {
		t.Errorf("his edit erases %v", announced)
	}
}

// lateEditErasesAdminsFile reports whether Mallory's late edit erases a file that an admin uploaded some time ago.
func lateEditErasesAdminsFile(t *testing.T, ago time.Duration) bool {
	r, files := startErasedRig(t), []File{{Hash: hashNumber(0), Generation: 1}}
	for _, payer := range []string{"", mallory.Subject} {
		r.execute((&FileCommand{Step: ClaimFile, Space: crew, Payer: payer, Time: uint64(time.Now().Add(-ago).UnixMilli()), Files: files}).Command())
	}
	r.write(mallory, note("gone", fileRefs(0, 1)))
	return r.eraseWholly(wire.Key{}) != nil
}

func TestAnAdminHasHalfAnHourToNameAFileThatALateEditNamesToo(t *testing.T) {
	if lateEditErasesAdminsFile(t, time.Minute) {
		t.Error("the file is erased before the admin's edit can arrive")
	} else if !lateEditErasesAdminsFile(t, 31*time.Minute) {
		t.Error("the file of an erased record stays")
	}
}
