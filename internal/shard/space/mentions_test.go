package space

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func fileRef(digit string) string {
	return "sha256:" + strings.Repeat(digit, schema.HashDigits) + ":9:image/png"
}

// In each story the file "a" belongs to the inspection x, and the file "b" does not. Then all that named them goes.
func TestAnErasureFindsARecordsFilesHoweverLongAgoTheyWereNamed(t *testing.T) {
	erasesFilesOfLongAgo(t, fileRef, nil)
}

// A lens can make a file of a hash and a size. The hash "c" is of no file, and must leave no trace.
func TestAnErasureFindsTheFilesThatWereOnceNamedByBareHashes(t *testing.T) {
	hash := func(digit string) string { return strings.Repeat(digit, schema.HashDigits) }
	erasesFilesOfLongAgo(t, func(digit string) string { return hash(digit) + " " + hash("c") + " " },
		[]File{{Hash: hash("a"), Generation: 1}, {Hash: hash("b"), Generation: 1}})
}

func erasesFilesOfLongAgo(t *testing.T, fileRef func(digit string) string, offered []File) {
	picture := func(id, parent, digit string) lens.NamedOp {
		photo := photoOf(id, parent)
		photo.Set = map[string]any{"url": fileRef(digit)}
		return photo
	}
	refuse := func(r *rig, quota uint64, ops ...lens.NamedOp) {
		run := Run{Space: crew, Launch: 1, Seq: 1, Version: 1, Edits: wire.MakeEdits(make([]string, len(ops))...)}
		for i, body := range r.run(1, 1, ops...).Edits.All {
			run.Refused = append(run.Refused, wire.Rejection{Seq: uint64(i + 1), Count: 1, Code: lens.Invalid})
			run.Drafts = append(run.Drafts, Draft{Body: body})
		}
		r.execute((&Batch{Subject: "cy", Author: "van", Caller: 1, Quotas: Quotas{Rejected: quota}, Runs: []Run{run}}).Command())
	}
	leave := func(r *rig) { r.carry(r.begin(r.moveOf("x", crew, otherCrew))) }
	stories := map[string]func(r *rig){
		"a rejected edit has expired":    func(r *rig) { refuse(r, 0, note("x", fileRef("a")), note("y", fileRef("b"))) },
		"a rejected edit was never kept": func(r *rig) { refuse(r, 1, note("x", fileRef("a")), note("y", fileRef("b"))) },
		"a child was only ever rejected": func(r *rig) {
			refuse(r, 0, photoOf("p", "x"), op("update", "inspections.photos", "p", map[string]any{"url": fileRef("a")}), picture("q", "y", "b"))
		},
		"an edit could not be encoded": func(r *rig) {
			ops := fmt.Sprintf(`[{"id":"x","set":{"wrong":%q}},{"id":"y","set":{"wrong":%q}}]`, fileRef("a"), fileRef("b"))
			r.submit(tablet, Run{
				Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(""),
				Refused: []wire.Rejection{{Seq: 1, Count: 1, Code: lens.Invalid}}, Drafts: []Draft{{JSON: ops}},
			})
		},
		"a child has expired": func(r *rig) {
			r.write(office, picture("p", "x", "a"), picture("q", "y", "b"), op("delete", "inspections.photos", "p", nil))
		},
		"it has expired with its child": func(r *rig) {
			r.write(office, picture("p", "x", "a"), picture("q", "y", "b"), remove("x"), remove("y"))
		},
		"another record has the id of an expired child": func(r *rig) {
			r.write(office, picture("p", "x", "a"), op("delete", "inspections.photos", "p", nil), create("w"), remove("w"))
			r.runPastRetention()
			r.expectVerdict("applied", r.head(), picture("p", "y", "b"))
		},
		"it has been overwritten": func(r *rig) {
			r.write(office, note("x", fileRef("a")), note("y", fileRef("b")), note("x", ""))
		},
		"it has left": func(r *rig) {
			r.write(office, picture("p", "x", "a"), picture("q", "y", "b"))
			leave(r)
		},
		"a late edit has followed it": func(r *rig) {
			r.write(tablet, note("y", fileRef("b")))
			leave(r)
			// The log keeps no more of so large an edit than its place.
			run := r.run(2, 1, note("x", fileRef("a")+noise(1, 100_000)))
			run.Launch = tablet.Launch
			r.execute((&Batch{Subject: tablet.Subject, Author: tablet.Author, Caller: 1, Writer: Caller{Claims: must.Get(value.Encode(map[string]any{}))}, Runs: []Run{run}}).Command())
			name := DeliveryOf(crew, tablet)
			answer := must.Get(ReadDelivery.Answer(must.Get(r.Query(must.Get(ReadDelivery.Query(name.Question("")))))))
			r.execute(must.Get(DecodeDelivery(name, answer)).Finish(Reply{}, 0))
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure}, keptDeletes: 1})
			t.Cleanup(r.close)
			r.write(office, create("x"), create("y"))
			if offered != nil {
				r.execute((&FileCommand{Step: ClaimFile, Space: crew, Files: offered}).Command())
			}
			story(r)
			r.write(office, create("z"), remove("z"))
			r.runPastRetention()
			for _, id := range []string{"last but one", "last"} {
				r.write(office, create(id))
				r.foldAll()
			}
			r.tend(crew, func(w *rewrite) { w.trim(1, 1) })
			var backup bytes.Buffer
			r.check(r.store.Backup(r.shard, 0, &backup))
			r.check(ReadBackup(&backup, func(Item) error { return nil }))

			question := ErasureQuestion{Space: crew, Root: r.moveOf("x", "", "").Record}
			if slices.Contains(r.holders(r.moveOf("x", "", "")), otherCrew) {
				question.Next, question.Records = otherCrew, []wire.Key{question.Root, {Table: r.catalog().Version(1).Table("inspections.photos").Slot, ID: "p"}}
			}
			plan := must.Get(PlanErasure.Answer(must.Get(r.Query(must.Get(PlanErasure.Query(question))))))
			if !slices.Equal(plan.More.Files, []string{strings.Repeat("a", schema.HashDigits)}) {
				t.Errorf("the erasure takes the files %v", plan.More.Files)
			}
			r.view(crew, func(v *View) {
				for _, record := range plan.More.Records {
					if record.ID != "x" && record.Through == forEver && v.Record(record.Table, record.ID) != nil {
						t.Errorf("the erasure takes the record %v", record)
					}
				}
			})
		})
	}
}

func TestTheTimeAtWhichAFileWasNamedOutlastsTheLog(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: FileReads})
	t.Cleanup(r.close)
	for i, op := range []lens.NamedOp{create("x"), note("x", fileRef("a")), note("x", fileRef("b")), note("x", ""), create("y"), create("z")} {
		run := r.run(uint64(i+1), 1, op)
		run.Launch = tablet.Launch
		r.execute((&Batch{Subject: tablet.Subject, Author: tablet.Author, Caller: 1, Time: uint64(1000 * i), Runs: []Run{run}}).Command())
		r.foldAll()
	}
	r.tend(crew, func(w *rewrite) { w.trim(1, 1) })
	r.view(crew, func(v *View) {
		if v.Floor() < 4 {
			t.Fatalf("the log is trimmed only through %d", v.Floor())
		}
	})
	hashes := schema.HashesOfRefs(fileRef("a") + fileRef("b"))
	question := NamingQuestion{Space: crew, Hashes: hashes, LogAfter: r.head(), LoggedBy: 1500}
	naming := must.Get(NamedFiles.Answer(must.Get(r.Query(must.Get(NamedFiles.Query(question))))))
	if !naming.Named[hashes[0]] || naming.Named[hashes[1]] {
		t.Errorf("got %v, want only the file that was named by then", naming.Named)
	}
}

// The hash "a" is overwritten and trimmed while its file is still on a tablet. The hash "c" is of no file.
func TestAnErasureFindsAFileThatWasOfferedAfterItsBareHashHadLeftTheLog(t *testing.T) {
	y := startYardOf(t, `{create: inspections, fields: {title: string, notes: string, scan: file}}`)
	a, c := strings.Repeat("a", schema.HashDigits), strings.Repeat("c", schema.HashDigits)
	for _, op := range []lens.NamedOp{create("x"), note("x", a+" "+c), note("x", ""), create("y"), create("z")} {
		y.gets("", office, crew, y.edit(crew, op))
		y.foldAll()
	}
	y.tend(crew, func(w *rewrite) { w.trim(1, 1) })
	y.offer(a)
	if files := y.eraseWholly(y.inspection("x")); !slices.Equal(files, []string{a}) {
		t.Errorf("the erasure takes the files %v", files)
	}
}
