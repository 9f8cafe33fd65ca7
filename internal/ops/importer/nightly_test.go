package importer_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// holds has the lists and arrays of each kind of thing. The office gives ids to those that are in it as keys.
var holds = map[string][]string{"jobs": {"checks", "parts", "visits"}, "visits": {"parts", "photos"}, "photos": {}}

// A thing is a job or an item, as the office knows it.
type thing struct {
	kind, name string
	count      any
	tags       []string
	parent     *thing // nil for a job, and for an item that has been dropped
	rank       int
	isStored   bool
	// id is that of the record which has its values, and imported its count in the last file that had it.
	id       string
	imported any
	work
}

// work is what technicians have done to a thing.
type work struct {
	isNoted, isUrgent, isRemoved bool
	// recount is a count that they have written since the office last changed that.
	recount any
	// added has the names of the items that they have added, by kind.
	added map[string][]string
}

func (t *thing) hasWork() bool { return t.isNoted || t.recount != nil || len(t.added) > 0 }

// An office changes its jobs at random, and upserts them every night.
type office struct {
	desk
	things []*thing
	// shown has the stored things with their parents, and overwritten the ids of the records in which a recount has been replaced.
	shown       map[*thing]*thing
	overwritten map[string]bool
	// worked has the names of the things that have ever had work in them or below them.
	worked map[string]bool
	// upsets is nil if every import runs alone, and to its end.
	upsets *rand.Rand
}

func (o *office) itemsOf(parent *thing, kind string) []*thing {
	items := slices.DeleteFunc(slices.Clone(o.things), func(t *thing) bool { return t.parent != parent || t.kind != kind })
	slices.SortFunc(items, func(a, b *thing) int { return a.rank - b.rank })
	return items
}

func (o *office) add(kind string, parent *thing) {
	o.things = append(o.things, &thing{kind: kind, name: fmt.Sprint(kind, len(o.things)), parent: parent, rank: o.Int()})
}

// change makes one change. An item with no id is never dropped beside a new one, since the two could be taken for one.
func (o *office) change(drops bool) {
	t, other := pick(o.Rand, o.things...), pick(o.Rand, o.things...)
	if t.isRemoved {
		return
	}
	switch hasID := holds[t.kind] != nil; o.IntN(8) {
	case 0:
		t.count, t.tags = pick[any](o.Rand, nil, 1, 2), []string{pick(o.Rand, "a", "b"), "a", pick(o.Rand, "b", "c")}[o.IntN(4):]
	case 1:
		t.rank = o.Int()
	case 2:
		if hasID || drops && !slices.ContainsFunc(o.itemsOf(t.parent, t.kind), func(t *thing) bool { return !t.isStored }) {
			t.parent = nil
		}
	case 3, 4:
		for _, kind := range holds[t.kind] {
			if holds[kind] != nil || !drops {
				o.add(kind, t)
			}
		}
	default: // it moves, or comes back
		if hasID && slices.Contains(holds[other.kind], t.kind) {
			t.parent = other
		}
	}
}

// row returns a thing as the file has it. An empty list is null, as PostgreSQL's json_agg gives it.
func (o *office) row(t *thing) object {
	row := object{"name": t.name, "count": t.count}
	if holds[t.kind] != nil {
		row["id"] = t.name
	}
	if t.kind == "jobs" {
		row["tags"] = t.tags
	}
	for _, kind := range holds[t.kind] {
		var items []object
		for _, item := range o.itemsOf(t, kind) {
			items = append(items, o.row(item))
		}
		row[kind] = items
	}
	return row
}

// check compares a stored thing with what the office and the technicians have said of it.
func (o *office) check(t *thing, stored object) {
	if t.id, _ = stored["id"].(string); t.kind == "parts" {
		t.id = t.parent.id
	}
	if t.count != t.imported && t.recount != nil {
		o.overwritten[t.id], t.recount = o.overwritten[t.id] || t.count != t.recount, nil
	}
	t.isStored, t.imported, o.shown[t] = true, t.count, t.parent
	var note any
	if t.isNoted {
		note = "on " + t.name
	}
	tags, _ := stored["tags"].([]any)
	officeTags := slices.DeleteFunc(slices.Clone(tags), func(tag any) bool { return tag == "urgent" })
	hasValues := show([]any{stored["name"], stored["count"], stored["note"], stored["secret"]}) == show([]any{t.name, cmp.Or(t.recount, t.count), note, note})
	hasTags := t.kind != "jobs" || fmt.Sprint(officeTags) == fmt.Sprint(t.tags) && t.isUrgent == (len(tags) == len(officeTags)+1)
	if !hasValues || !hasTags || holds[t.kind] != nil && stored["id"] != t.name {
		o.Fatalf("%s with the work %+v is stored as %s", show(o.row(t)), t.work, show(stored))
	}
	for _, kind := range holds[t.kind] {
		items, added := o.split(stored[kind])
		wanted := slices.DeleteFunc(o.itemsOf(t, kind), func(item *thing) bool { return item.isRemoved })
		if len(items) != len(wanted) || !slices.Equal(added, t.added[kind]) {
			o.Fatalf("%s with the work %+v is stored as %s", show(o.row(t)), t.work, show(stored))
		}
		for i, item := range wanted {
			o.check(item, items[i])
		}
	}
}

// split returns the office's items in a stored list, and the sorted names of those that technicians have added.
func (o *office) split(list any) (items []object, added []string) {
	all, _ := list.([]any)
	for _, item := range all {
		if name := item.(object)["name"].(string); strings.HasPrefix(name, "own") {
			added = append(added, name)
		} else {
			items = append(items, item.(object))
		}
	}
	slices.Sort(added)
	return items, added
}

// checkConflicts demands a conflict for each recount that has been replaced and for all work that has been dropped, and allows
// none where no work has gone. It then settles them.
func (o *office) checkConflicts(before map[*thing]*thing) {
	demanded, allowed := maps.Clone(o.overwritten), maps.Clone(o.overwritten)
	for _, t := range o.things {
		if _, isShown := o.shown[t]; isShown || t.isRemoved {
			continue
		}
		allowed[t.id] = allowed[t.id] || o.worked[t.name]
		if _, wasShown := before[t]; wasShown && t.hasWork() {
			dropped := t
			for _, stays := o.shown[before[dropped]]; !stays; _, stays = o.shown[before[dropped]] {
				dropped = before[dropped]
			}
			demanded[dropped.id] = true
		}
	}
	for _, conflict := range must.Get(o.Client.Conflicts(o.Context(), o.Space, 2, 0)).Conflicts {
		if delete(demanded, conflict.ID); !allowed[conflict.ID] {
			o.Fatalf("no work has gone, but there is the conflict %s", show(conflict))
		}
		o.submit(2, model.Edit{Keep: &model.Keep{Conflict: conflict.Key, Side: "won"}})
	}
	for id, isDemanded := range demanded {
		if isDemanded {
			o.Fatalf("work in %s has gone, with no conflict", id)
		}
	}
}

// workOn has a technician write on a stored thing, and perhaps on the items of its array. It reports whether she has.
func (o *office) workOn(t *thing, stored object) bool {
	before := show(stored)
	if o.IntN(3) == 0 {
		t.isNoted, stored["note"], stored["secret"] = true, "on "+t.name, "on "+t.name
	}
	if o.isShared && o.IntN(5) == 0 {
		if count := pick(o.Rand, 1, 2, 3); count != t.count && t.recount == nil {
			t.recount, stored["count"] = count, count
		}
	}
	parts, _ := o.split(stored["parts"])
	for i, part := range parts {
		o.workOn(o.itemsOf(t, "parts")[i], part)
	}
	return show(stored) != before
}

// visit has a technician work on a stored record and on the items of its lists.
func (o *office) visit(collection string, t *thing, stored object) {
	op := lens.NamedOp{Op: "update", Collection: collection, ID: t.id, Set: object{}, Base: object{}}
	if o.isShared && t.kind == "photos" && o.IntN(8) == 0 {
		t.isRemoved, op.Op, op.Base = true, "delete", stored
		o.write(2, op)
		return
	}
	isChanged := o.workOn(t, stored)
	for _, kind := range holds[t.kind] {
		if !o.isShared || kind == "visits" || o.IntN(8) > 0 {
			continue
		}
		name := fmt.Sprintf("own%04d%s", o.edits, kind)
		if t.added == nil {
			t.added = map[string][]string{}
		}
		t.added[kind] = append(t.added[kind], name)
		if parts, _ := stored[kind].([]any); kind == "parts" {
			stored[kind], isChanged = append(parts, object{"name": name}), true
		} else {
			o.write(2, lens.NamedOp{Op: "create", Collection: collection + "." + kind, ID: name, Parent: t.id, Set: object{"name": name}})
		}
	}
	if o.isShared && t.kind == "jobs" && !t.isUrgent && o.IntN(4) == 0 {
		t.isUrgent = true
		o.write(2, lens.NamedOp{Op: "create", Collection: "jobs.tags", ID: "urgent" + t.id, Parent: t.id, Set: object{"value": "urgent"}})
	}
	for _, path := range []string{"count", "note", "secret", "parts"} {
		if v, has := stored[path]; has {
			op.Set[path] = v
		}
	}
	if op.Base = nil; isChanged {
		o.write(2, op)
	}
	for _, kind := range []string{"checks", "visits", "photos"} {
		items, _ := o.split(stored[kind])
		things := slices.DeleteFunc(o.itemsOf(t, kind), func(item *thing) bool { return item.isRemoved })
		for i, item := range items {
			o.visit(collection+"."+kind, things[i], item)
		}
	}
}

// noteWork notes each thing that has work in it or below it.
func (o *office) noteWork() {
	for t := range o.shown {
		for above := t; above != nil && (t.hasWork() || t.isRemoved || o.worked[t.name]); above = above.parent {
			o.worked[above.name] = true
		}
	}
}

func (o *office) night(number int) {
	for range 25 {
		o.change(number >= 5)
	}
	jobs := o.itemsOf(nil, "jobs")
	var rows []object
	for _, job := range jobs {
		rows = append(rows, o.row(job))
	}
	if at := o.IntN(2 * len(rows)); at < len(rows) { // the first try has a mistake
		mistaken := slices.Clone(rows)
		mistaken[at] = maps.Clone(rows[at])
		maps.Copy(mistaken[at], pick(o.Rand, object{"count": "lots"}, object{"count": -1}, object{"id": "typo", "name": nil}))
		if _, bad := o.run(mistaken, true); bad[at] == nil {
			o.Fatalf("%s was not reported", show(mistaken[at]))
		}
	}
	if o.upsets != nil {
		o.upset(rows, o.upsets)
	}
	if _, bad := o.run(rows, true); len(bad) > 0 {
		o.Fatalf("night %d has the bad rows %v: %s", number, bad, show(rows))
	}
	before, stored := o.shown, map[*thing]object{}
	o.shown, o.overwritten = map[*thing]*thing{}, map[string]bool{}
	for _, job := range jobs {
		record, _, err := o.Client.Record(o.Context(), o.Space, "jobs", job.name, 2)
		must.Do(o, err)
		o.check(job, record)
		stored[job] = record
	}
	o.checkConflicts(before)
	for _, job := range jobs {
		o.visit("jobs", job, stored[job])
	}
	o.noteWork()
	o.checkRepeat(rows)
}

func TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse(t *testing.T) {
	playNights(t, habits{})
}

func TestNightlyUpsertsOverwriteNoTechniciansWorkUnseen(t *testing.T) {
	playNights(t, habits{isShared: true})
}

// habits say whether technicians write what the file has, and whether each night's import is first killed or run twice at once.
type habits struct{ isShared, hasUpsets bool }

func playNights(t *testing.T, h habits) {
	t.Parallel()
	client := startNode(t, jobsMigration, secretsMigration)
	must.Get(client.PublishRules(t.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules: [{name: count, collection: jobs, valid: count != -1}]"}))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			im := importer.Import{Client: client, Version: 1, Collection: "jobs", Space: fmt.Sprint("office", seed, ":jobs")}
			o := &office{desk: desk{T: t, Import: im, isShared: h.isShared, Rand: rand.New(rand.NewPCG(seed, 0))}, worked: map[string]bool{}}
			if h.hasUpsets {
				o.upsets = rand.New(rand.NewPCG(seed, 1))
			}
			for range 3 {
				o.add("jobs", nil)
			}
			for night := range 10 {
				o.night(night)
			}
		})
	}
}
