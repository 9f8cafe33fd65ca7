package space

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// However the folders are nested, and however long their ids, no command has to go through more than about a round of them.
func TestAnErasureOfVeryManyFoldersGoesInRounds(t *testing.T) {
	const folders = 2 * lens.MaxOps
	for shape, parentOf := range map[string]func(int) int{
		"flat": func(int) int { return 0 },
		"deep": func(i int) int { return max(i-1000, 0) },
	} {
		y := startYardOf(t, `{create: inspections, fields: {within: {type: ref, to: inspections, on_delete: cascade}}}`)
		id := func(i int) string { return fmt.Sprintf("%0250d", i) }
		y.gets("", office, crew, y.edit(crew, op("create", "inspections", id(0), nil), op("create", "inspections", "stays", nil)))
		var ops []lens.NamedOp
		for i := 1; i <= folders; i++ {
			if ops = append(ops, op("create", "inspections", id(i), map[string]any{"within": id(parentOf(i))})); len(ops) == 1024 {
				y.gets("", office, crew, y.edit(crew, ops...))
				ops = nil
			}
		}
		y.foldAll()
		largest := y.eraseInRounds(y.inspection(id(0)))
		y.view(crew, func(v *View) {
			if v.Count() != 1 || largest > lens.MaxOps {
				t.Errorf("%s: %d records are left, and a round has had %d", shape, v.Count(), largest)
			}
		})
	}
}

// Half of the folders were never created, since their parent had been deleted. Only the refusals say whose they are.
// The others are in those.
func TestAnErasureOfVeryManyRejectedChildrenGoesInRounds(t *testing.T) {
	const folders = 2 * lens.MaxOps
	y := startYardOf(t, `{create: inspections, fields: {notes: string, within: {type: ref, to: inspections, on_delete: cascade}}}`)
	id := func(i int) string { return fmt.Sprintf("%0250d", i) }
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", id(0), nil), remove(id(0))))
	var creates, updates []lens.NamedOp
	for i := 1; i <= folders; i++ {
		creates = append(creates, op("create", "inspections", id(i), map[string]any{"within": id(max(i-folders/2, 0))}))
		if updates = append(updates, note(id(i), "secret")); len(creates) == 1024 {
			body := string(new(y.edit(crew, creates...)).Append(nil))
			unkept := batchOf(mallory, Run{Space: crew, Seq: uint64(i / 1024), Version: 1, Edits: wire.MakeEdits(body)})
			unkept.Quotas.Rejected = 1
			y.follow(unkept)
			y.send(van, crew, y.edit(crew, updates...))
			creates, updates = nil, nil
		}
	}
	largest := y.eraseInRounds(y.inspection(id(0)))
	if kept := len(y.keptIn(crew)); kept != 0 || largest > lens.MaxOps {
		t.Errorf("%d edits are kept, and a round has had %d records", kept, largest)
	}
	y.view(crew, func(v *View) {
		rounds := v.erasuresIn(0, v.head)
		if at := slices.IndexFunc(rounds, func(e Erasure) bool {
			return slices.ContainsFunc(e.Records, func(record ErasedRecord) bool { return record.ID == id(0) })
		}); at != len(rounds)-1 {
			t.Errorf("the root's conflicts are redacted in round %d of %d, while others may need them", at+1, len(rounds))
		}
		for i := range folders + 1 {
			if !v.IsErased(y.inspection(id(i))) {
				t.Fatalf("folder %d is not erased", i)
			}
		}
	})
}

// eraseInRounds returns how many records the largest round had.
func (y *yard) eraseInRounds(root wire.Key) (largest int) {
	question := must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))
	for done := false; !done; {
		plan := must.Get(PlanErasure.Answer(must.Get(y.Query(question))))
		switch largest = max(largest, len(plan.Open.Records)); {
		case !plan.More.IsEmpty():
			for more := true; more; more = plan.Added() {
				y.execute(plan.Add(crew, "ops", 1))
			}
		case plan.Open.Position == 0:
			y.execute(plan.Announce(crew, 1))
		default:
			y.execute(plan.Open.Close(crew))
			y.steps()
			done = !plan.Partial
		}
	}
	return largest
}

// No command of an erasure may leave a folder whose parent has gone, since every read until the next would show it (P2).
func TestAnErasureLeavesNoChildWithoutItsParent(t *testing.T) {
	for name, children := range map[string]struct{ before, racing int }{
		"one is made after the plan": {0, 1},
		"they need two commands":     {addedRecords, 0},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYardOf(t, `{create: inspections, fields: {within: {type: ref, to: inspections, on_delete: cascade}}}`)
			y.gets("", office, crew, y.edit(crew, op("create", "inspections", "root", nil)))
			create := func(count int) {
				var ops []lens.NamedOp
				for i := range count {
					ops = append(ops, op("create", "inspections", strconv.Itoa(i), map[string]any{"within": "root"}))
				}
				if count > 0 {
					y.gets("", office, crew, y.edit(crew, ops...))
				}
			}
			create(children.before)
			root := y.inspection("root")
			plan := must.Get(PlanErasure.Answer(must.Get(y.Query(must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))))))
			create(children.racing)
			var before uint64
			y.view(crew, func(v *View) { before = v.head })
			y.execute(plan.Add(crew, "ops", 1))
			shown := func() (count int) {
				y.view(crew, func(v *View) {
					for id, record := range v.Scan(root.Table, "") {
						if doc, _ := v.reader.translator.Document(1, root.Table, id, record, v); doc != nil {
							count++
						}
					}
				})
				return count
			}
			if count := shown(); count > 0 {
				t.Errorf("the root has gone, and %d of its children show", count)
			}
			y.gets(lens.RecordErased, office, crew, y.edit(crew, op("restore", "inspections", "root", nil)))
			y.eraseInRounds(root)
			y.view(crew, func(v *View) {
				for id := range v.Scan(root.Table, "") {
					t.Errorf("%s is left", id)
				}
				// A device that had all the records catches up only now, from the log as the erasure has left it.
				gone := map[string]bool{}
				for change := range v.Log(before) {
					for _, edit := range v.edits(change) {
						for _, op := range edit.Ops {
							gone[op.ID] = op.Kind == lens.Purge || op.Kind == lens.Erase
						}
					}
					if left := 1 + children.before + children.racing - len(gone); gone["root"] && left > 0 {
						t.Errorf("at position %d nothing hides %d children", change.Position, left)
					}
				}
			})
		})
	}
}

// Every version keeps the link from a list's item to its record. But one that has extracted the list shows an item whose record is missing (P2).
func TestAnErasureLeavesNoItemOfAnExtractedListWithoutItsRecord(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {photos: {type: list, of: {url: string}}}}", "{extract: inspections.photos, into: photos, parent: job}")
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", "root", nil)))
	root := y.inspection("root")
	plan := must.Get(PlanErasure.Answer(must.Get(y.Query(must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))))))
	late := y.edit(crew, lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "late", Parent: "root", Set: map[string]any{"url": "u"}})
	y.gets("", office, crew, late)
	y.execute(plan.Add(crew, "ops", 1))
	photos := late.Ops[0].Table
	y.view(crew, func(v *View) {
		if doc, _ := v.reader.translator.Document(2, photos, "late", v.Record(photos, "late"), v); doc != nil {
			t.Errorf("the record has gone, and its photo shows as %v", doc)
		}
	})
	y.eraseInRounds(root)
	y.view(crew, func(v *View) {
		if v.Record(root.Table, root.ID) != nil || v.Record(photos, "late") != nil {
			t.Error("the record or its photo is left")
		}
	})
}
