package importer_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A sort is a kind of field. Each holds one figure, which in a list or an array is the count of its only item.
type sort struct {
	name, definition string
	// byDefault is the figure of an empty cell.
	byDefault any
}

var sorts = []sort{
	{"plain", "type: int", nil},
	{"default", "type: int, default: 1", 1.0},
	{"sum", "type: int, merge: sum", nil},
	{"formula", "type: int, from: input + 1", nil},
	{"list", "type: list, of: {name: string, count: {type: int, default: 1}}", 1.0},
	{"array", "type: array, of: {name: string, count: int}", nil},
}

// A column is a field through its renames. names has one for each version, which is empty before the field is added.
type column struct {
	sort
	names []string
}

func (c *column) hasItems() bool { return c.name == "list" || c.name == "array" }

func (c *column) figureIn(record object, version uint32) any {
	v := record[c.names[version-1]]
	if items, _ := v.([]any); len(items) == 1 {
		return items[0].(object)["count"]
	}
	return v
}

// A job is a row, with what has become of its record.
type job struct {
	id, space           string
	isDeleted, isErased bool
	// cells are those of tonight's row, and said those of the last that was not bad. It is nil until the record is made.
	cells, said map[*column]any
	// isHers has the fields that a technician has written since their cells last changed.
	isHers map[*column]bool
}

// A firm upserts a file every night, while technicians work on the records, and the schema changes.
type firm struct {
	desk
	columns []*column
	jobs    []*job
	latest  uint32
	figures float64
	upsets  *rand.Rand
}

var firmSpaces = []string{"firm:a", "firm:b", "firm:c"}

func (f *firm) publish(step string) {
	f.latest++
	f.Log(step)
	must.Get(f.Client.Publish(f.Context(), model.File{Name: fmt.Sprintf("%03d.yaml", f.latest), Source: fmt.Sprintf("{version: %d, steps: [%s]}", f.latest, step)}))
}

func (f *firm) migrate() {
	for _, c := range f.columns {
		c.names = append(c.names, c.names[f.latest-1])
	}
	name := fmt.Sprint("f", f.latest)
	if c := pick(f.Rand, f.columns...); c != f.columns[0] && f.IntN(3) == 0 {
		c.names[f.latest] = name
		f.publish(fmt.Sprintf("{rename: jobs.%s, to: %s}", c.names[f.latest-1], name))
		return
	}
	c := &column{pick(f.Rand, sorts...), append(make([]string, f.latest), name)}
	f.columns = append(f.columns, c)
	f.publish(fmt.Sprintf("{add: jobs.%s, %s}", name, c.definition))
}

// shown returns the columns of the office's version.
func (f *firm) shown() []*column {
	return slices.DeleteFunc(slices.Clone(f.columns), func(c *column) bool { return c.names[f.Version-1] == "" })
}

func (f *firm) read(j *job, version uint32) object {
	record, _, err := f.Client.Record(f.Context(), j.space, "jobs", j.id, version)
	must.Do(f, err)
	return record
}

// edit has a technician who has seen everything edit a job at the latest version.
func (f *firm) edit(space string, edit model.Edit) {
	_, at, err := f.Client.Records(f.Context(), space, "jobs", 1, "")
	must.Do(f, err)
	f.edits++
	edit.Seq, edit.Seen = 1, at.Cursor
	f.Log(space, show(edit))
	if v := must.Get(f.Client.Submit(f.Context(), space, model.Edits{Version: f.latest, Writer: fmt.Sprint("technician", f.edits), Edits: []model.Edit{edit}}))[0]; v.Status != model.Applied {
		f.Fatal(show(v))
	}
}

// write gives a field a figure that no other write has had.
func (f *firm) write(j *job, c *column) {
	f.figures += 10
	name, record := c.names[f.latest-1], f.read(j, f.latest)
	op := lens.NamedOp{Op: "update", Collection: "jobs", ID: j.id, Set: object{name: f.figures}}
	switch items, _ := record[name].([]any); {
	case c.hasItems() && len(items) == 0:
		return
	case c.name == "list":
		op.Collection, op.ID, op.Set = "jobs."+name, items[0].(object)["id"].(string), object{"count": f.figures}
	case c.name == "array":
		items[0].(object)["count"], op.Set[name] = f.figures, items
	case c.name == "sum":
		had, _ := record[name].(float64)
		op.Set[name], op.Base = had+f.figures, object{name: record[name]}
	}
	f.edit(j.space, model.Edit{Ops: []lens.NamedOp{op}})
	j.isHers[c] = true
}

func (f *firm) work(j *job) {
	switch roll := f.IntN(30); {
	case j.said == nil || j.isErased:
	case j.isDeleted || roll < 2:
		f.edit(j.space, model.Edit{Ops: []lens.NamedOp{{Op: map[bool]string{false: "delete", true: "restore"}[j.isDeleted], Collection: "jobs", ID: j.id}}})
		j.isDeleted = !j.isDeleted
	case roll < 3:
		f.Log("erase", j.id)
		must.Get(f.Client.EraseRecord(f.Context(), j.space, "jobs", j.id, f.latest, model.Erase{}))
		j.isErased = true
	case roll < 7:
		if to := pick(f.Rand, firmSpaces...); to != j.space {
			f.Log("move", j.id, to)
			must.Get(f.Client.Move(f.Context(), j.space, "jobs", j.id, f.latest, to))
			j.space = to
		}
	default:
		f.write(j, pick(f.Rand, f.columns...))
	}
}

func (f *firm) row(j *job) object {
	row := object{"id": j.id}
	for _, c := range f.shown() {
		name := c.names[f.Version-1]
		if row[name] = j.cells[c]; c.name == "list" {
			row[name] = []object{{"id": j.id, "name": "only", "count": j.cells[c]}}
		} else if c.name == "array" {
			row[name] = []object{{"name": "only", "count": j.cells[c]}}
		}
	}
	return row
}

// hasChanged reports whether a cell has. One that had the default and is now empty says the same, and the first that lists an item does not.
func (j *job) hasChanged(c *column) bool {
	was, wasSaid := j.said[c]
	return !wasSaid && c.hasItems() || j.cells[c] != was && (j.cells[c] != nil || was != c.byDefault)
}

// mayBeBad reports whether it is right that the row of a deleted record is bad, or that it is not. It must be if it has a changed cell which
// the record lacks. A record does not show whether a formula's value has also been written, and so whether an emptied cell would change it.
func (f *firm) mayBeBad(j *job, isBad bool) bool {
	deleted := must.Get(f.Client.DeletedRecord(f.Context(), j.space, "jobs", j.id, f.Version))
	return isBad == slices.ContainsFunc(f.shown(), func(c *column) bool {
		mayBeWritten := c.name == "formula" && j.cells[c] == nil && c.figureIn(deleted, f.Version) != nil
		return j.hasChanged(c) && (!j.shows(c, deleted, f.Version) || isBad && mayBeWritten)
	})
}

// shows reports whether a record is as a changed cell would leave it. An empty one leaves a formula that nobody has replaced.
func (j *job) shows(c *column, record object, version uint32) bool {
	is := c.figureIn(record, version)
	if input, hasInput := record["input"].(float64); j.cells[c] == nil && c.name == "formula" && hasInput && is == input+1 && !j.isHers[c] {
		return true
	}
	items, _ := record[c.names[version-1]].([]any)
	return is == cmp.Or(j.cells[c], c.byDefault) && c.hasItems() == (len(items) == 1)
}

// judge compares a record with what it was before a row that was not bad, and reports whether a technician's figure has been replaced.
func (f *firm) judge(j *job, before, after object) (hasReplaced bool) {
	for _, c := range f.shown() {
		was, is, cell := c.figureIn(before, f.Version), c.figureIn(after, f.Version), j.cells[c]
		isRight := is == was
		if j.said == nil || j.hasChanged(c) {
			isRight = j.shows(c, after, f.Version)
			hasReplaced, j.isHers[c] = hasReplaced || j.isHers[c], false
		} else if c.name == "formula" && cell == nil && !j.isHers[c] { // it may follow its input
			isRight = j.shows(c, after, f.Version)
		} else if c.name == "formula" && !j.isHers[c] && before["input"] != after["input"] { // a filled cell is written with its input
			isRight = is == cell
		}
		if !isRight {
			f.Fatalf("the cell of %s in the %s %s went from %v to %v, and the field from %v to %v", j.id, c.name, c.names[f.Version-1], j.said[c], cell, was, is)
		}
	}
	if j.said == nil {
		j.said = map[*column]any{}
	}
	for _, c := range f.shown() {
		if j.hasChanged(c) {
			if was := j.said[c]; was == nil {
				j.said[c] = j.cells[c]
			} else { // to empty a cell writes the default
				j.said[c] = cmp.Or(j.cells[c], c.byDefault)
			}
		}
	}
	return hasReplaced
}

// settle keeps the winner of every conflict, and returns the jobs that had any.
func (f *firm) settle() map[string]bool {
	had := map[string]bool{}
	for _, space := range firmSpaces {
		for _, conflict := range must.Get(f.Client.Conflicts(f.Context(), space, f.latest, 0)).Conflicts {
			f.Log(show(conflict))
			had[conflict.ID] = true // an item has the id of its job
			f.edit(space, model.Edit{Keep: &model.Keep{Conflict: conflict.Key, Side: "won"}})
		}
	}
	return had
}

// sent returns the edits that imports have made. A space's log also grows by itself after a move or an erasure.
func (f *firm) sent() (edits []string) {
	for _, space := range firmSpaces {
		for after := new(model.Cursor); after != nil; {
			page := must.Get(f.Client.Log(f.Context(), space, after.Position))
			for _, edit := range page.Edits {
				if strings.HasPrefix(edit.Author, lens.SayingPrefix) {
					edits = append(edits, fmt.Sprint(space, " ", edit.Position))
				}
			}
			after = page.Next
		}
	}
	return edits
}

func (f *firm) night() {
	var rows, before []object
	mistaken := f.IntN(3 * len(f.jobs))
	for i, j := range f.jobs {
		for range f.IntN(3) {
			j.cells[pick(f.Rand, f.shown()...)] = pick[any](f.Rand, nil, 1.0, 2.0, 3.0)
		}
		if rows, before = append(rows, f.row(j)), append(before, f.read(j, f.Version)); i == mistaken {
			rows[i]["input"] = "lots"
		}
	}
	if f.Log("version", f.Version, show(rows)); f.upsets.IntN(2) == 0 {
		f.upset(rows, f.upsets)
	}
	_, bad := f.run(rows, true)
	sent := f.sent()
	if _, again := f.run(rows, true); !slices.Equal(f.sent(), sent) || !slices.Equal(slices.Sorted(maps.Keys(again)), slices.Sorted(maps.Keys(bad))) {
		f.Fatalf("the same file has written again, or its bad rows went from %v to %v", bad, again)
	}
	replaced := map[string]bool{}
	for i, j := range f.jobs {
		after := f.read(j, f.Version)
		isBad := bad[i] != nil
		isRight := isBad == (i == mistaken)
		if j.isDeleted && i != mistaken {
			isRight = f.mayBeBad(j, isBad)
		}
		if !isRight {
			f.Fatalf("the row of %s gave %v", j.id, bad[i])
		} else if !isBad && !j.isDeleted && !j.isErased {
			if f.judge(j, before[i], after) {
				replaced[j.id] = true
			}
		} else if show(after) != show(before[i]) {
			f.Fatalf("%s has become %s", show(before[i]), show(after))
		}
		if j.space != f.Space && f.read(&job{id: j.id, space: f.Space}, f.Version) != nil {
			f.Fatalf("%s has been made again in the space that it had left", j.id)
		}
	}
	if had := f.settle(); !maps.Equal(had, replaced) {
		f.Fatalf("work has been replaced in %v, and there are conflicts in %v", replaced, had)
	}
}

// The same file changes nothing, and a run that is killed or has a twin ends as one would. A changed cell is written, with a conflict
// if and only if that replaces work, or else its row is bad and has no effect.
func TestNightlyUpsertsKeepTheirRulesOnRandomSchemas(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			client := &admin.Client{URLs: []string{nodetest.Start(t, 1, func(config *node.Config) { config.Cluster.Shards = 2 })[0].URL}, Patience: time.Minute}
			im := importer.Import{Client: client, Collection: "jobs", Space: firmSpaces[0], NullIsDefault: true}
			f := &firm{desk: desk{T: t, Import: im, Rand: rand.New(rand.NewPCG(seed, 0))}, upsets: rand.New(rand.NewPCG(seed, 1))}
			f.columns = []*column{{sorts[0], []string{"input"}}}
			f.publish("{create: jobs, fields: {input: int}}")
			for range 4 {
				f.migrate()
			}
			for i := range 4 {
				f.jobs = append(f.jobs, &job{id: fmt.Sprint("j", i), space: f.Space, cells: map[*column]any{}, isHers: map[*column]bool{}})
			}
			for f.Version = f.latest - 1; f.latest < 9; f.migrate() {
				for range 2 {
					f.night()
					for range 6 {
						f.work(pick(f.Rand, f.jobs...))
					}
				}
				f.Version += f.Uint32N(f.latest - f.Version + 1)
			}
		})
	}
}

func TestAnEmptiedCellLeavesAFormulaThatHadGivenItsValue(t *testing.T) {
	t.Parallel()
	client := startNode(t, "{version: 1, steps: [{create: jobs, fields: {input: int}}]}", "{version: 2, steps: [{add: jobs.next, type: int, from: input + 1}]}")
	d := &desk{T: t, Import: importer.Import{Client: client, Version: 2, Collection: "jobs", Space: firmSpaces[0], NullIsDefault: true}}
	night := func(input, next any, want float64) {
		d.run([]object{{"id": "j", "input": input, "next": next}}, true)
		if record, _, err := client.Record(t.Context(), d.Space, "jobs", "j", 2); err != nil || record["next"] != want {
			t.Fatalf("the cells %v and %v gave %v, %v", input, next, record, err)
		}
	}
	night(1, nil, 2)
	night(1, 2, 2)
	night(1, nil, 2)
	night(5, nil, 6)
	d.write(2, lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: object{"next": 9}})
	night(5, nil, 9)
}
