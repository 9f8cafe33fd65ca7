package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A stockroom is a server whose jobs a, b and c hold parts, and which relocates each edit before it logs it.
type stockroom struct {
	*lens.State
	position uint64
	left     map[string][]lens.Departure
	shown    []lens.Conflict
	stored   []lens.Conflict // those that have merged too
	refused  bool            // it has rejected an edit that it could not relocate
	patient  bool            // its tablets edit only while they have no pending edit
}

func (d *stockroom) Departures(_ schema.Slot, id string) []lens.Departure { return d.left[id] }

func (d *stockroom) copy(name string, version uint32) *tablet {
	t, table := &tablet{lens.NewState(d.Translator()), name, version, d.position}, d.Translator().Catalog().Version(1).Tables[0].Slot
	for id, r := range d.Records(table) {
		t.Put(table, id, r.Clone())
	}
	return t
}

func (d *stockroom) log(by *tablet, named lens.NamedOp, rejected bool) {
	d.logAll(by, []lens.NamedOp{named}, rejected)
}

func (d *stockroom) logAll(by *tablet, edit []lens.NamedOp, rejected bool) {
	t := d.Translator()
	ops := must.Get(by.Translator().ResolveIn(by.version, edit, by.State, true))
	d.position++
	from := &lens.Origin{Seen: by.seen, Revision: t.Catalog().Revision(), Stamp: lens.Stamp{Position: d.position, Version: by.version, Author: by.name, Launch: 1}}
	for i := 0; !d.patient && i < len(ops); i++ {
		ops[i].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	}
	must.Get(by.Edit(ops, from))
	items := t.ItemEdit(ops, from, d)
	moves := items.Moves()
	if rejected {
		moves = items.MovesIfRejected()
	} else if items.MayRelocate() {
		sent := ops
		if ops, moves, _ = items.Relocate(d); items.Displaces() || items.MayMistake() {
			moves, rejected, d.refused = t.ItemEdit(sent, from, d).MovesIfRejected(), true, true
		}
	}
	for _, m := range moves {
		d.left[m.From] = append(slices.DeleteFunc(d.left[m.From], m.Supersedes), m.Departure)
	}
	if !rejected {
		last := len(t.WithoutRestatements(by.version, ops)) // the others would not be valid
		conflicts := must.Get(d.Edit(ops[:last], from))
		for ; last < len(ops); last++ {
			conflicts = d.ApplyOp(&ops[last], last, from, conflicts)
		}
		d.shown, d.stored = append(d.shown, t.Unmerged(conflicts...)...), append(d.stored, conflicts...)
	}
}

// partsAt returns each part that a version shows, as "sku in job: size colour".
func partsAt(s *lens.State, version uint32) (all []string) {
	add := func(job any, part map[string]any) {
		all = append(all, fmt.Sprint(part["sku"], " in ", job, ": ", part["size"], " ", part["colour"]))
	}
	for _, part := range s.Translator().List(version, "parts", s) {
		add(part["job"], part)
	}
	for _, job := range s.Translator().List(version, "jobs", s) {
		for _, part := range asArray(job["parts"]) {
			add(job["id"], part.(map[string]any))
		}
	}
	slices.Sort(all)
	return all
}

// Offline tablets of both versions move, change and remove parts, and some of their edits are rejected. Each part must end in
// one job at most: that of its last move, with the last change to each field. Only two edits that cannot both stand are a conflict.
func TestAMovedItemEndsInOnePlaceWithEveryChange(t *testing.T) {
	const fields = "sku: string, maker: string, size: string, colour: string"
	for name, versions := range map[string][]string{
		"with a key":   {"{create: jobs, fields: {parts: {type: array, of: {" + fields + "}}}}", "{extract: jobs.parts, into: parts, parent: job, key: sku}"},
		"with no key":  {"{create: jobs, fields: {parts: {type: array, of: {" + fields + ", serial: string}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
		"with its ids": {"{create: jobs, fields: {parts: {type: array, of: {" + fields + ", id: string}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			translator := extend(schema.NewCatalog(), versions...)
			for seed := range uint64(1500) {
				if story, wrong := playMoves(translator, name == "with no key", rand.New(rand.NewPCG(seed, 3))); wrong != "" {
					t.Fatalf("seed %d: %s\n%s", seed, wrong, strings.Join(story, "\n"))
				}
			}
		})
	}
}

func playMoves(translator *lens.Translator, guesses bool, random *rand.Rand) (story []string, wrong string) {
	d, jobs := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}, []string{"a", "b", "c"}
	want, first := map[string]map[string]string{}, []any{}
	for _, sku := range []string{"x", "y"} {
		want[sku] = map[string]string{"job": "a", "size": "0", "colour": "0"}
		part := map[string]any{"sku": sku, "maker": "of " + sku, "size": "0", "colour": "0"}
		for _, name := range []string{"id", "serial"} {
			if catalog := translator.Catalog(); catalog.Slot(catalog.Version(1).Tables[0].Fields[0].Slot).Type.Of.Fields[name].Kind != "" {
				part[name] = "no " + sku
			}
		}
		first = append(first, part)
	}
	for _, job := range jobs {
		d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: job, Set: map[string]any{"parts": first}}, false)
		first = []any{}
	}
	tablets := []*tablet{d.copy("ana", 2), d.copy("bo", 2), d.copy("cy", 1)}
	type write struct {
		by       string
		position uint64
		field    string
	}
	writes, clashed, mayClash := map[string][]write{}, false, false
	for n := range 2 + random.IntN(4) {
		who := random.IntN(len(tablets))
		if random.IntN(5) == 0 {
			tablets[who] = d.copy(tablets[who].name, tablets[who].version)
		}
		by, sku := tablets[who], []string{"x", "x", "y"}[random.IntN(3)]
		rows := translator.List(2, "parts", by.State)
		at := slices.IndexFunc(rows, func(row map[string]any) bool { return row["sku"] == sku })
		if at < 0 {
			continue
		}
		row, field, v := rows[at], []string{"job", "job", "job", "size", "colour", "removed"}[random.IntN(6)], fmt.Sprint(n+1)
		if field == "job" && by.version == 1 {
			field = "size"
		} else if field == "job" {
			v = jobs[(slices.Index(jobs, row["job"].(string))+1+random.IntN(2))%len(jobs)]
		}
		named := lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{field: v}, Base: row}
		if by.version == 1 {
			job, _ := by.Get(1, "jobs", row["job"].(string))
			var parts []any
			for _, part := range asArray(job["parts"]) {
				if part := maps.Clone(part.(map[string]any)); part["sku"] != sku {
					parts = append(parts, part)
				} else if part[field] = v; field != "removed" {
					parts = append(parts, part)
				}
			}
			named = lens.NamedOp{Op: "update", Collection: "jobs", ID: row["job"].(string), Set: map[string]any{"parts": append([]any{}, parts...)}, Base: job}
		} else if field == "removed" {
			named.Op, named.Set = "delete", nil
		}
		rejected := random.IntN(8) == 0
		story = append(story, fmt.Sprintf("%s, who has seen %d, sets %s of %s to %s at %d; rejected: %v", by.name, by.seen, field, sku, v, d.position+1, rejected))
		if d.log(by, named, rejected); rejected {
			mayClash = true // to write over a rejected value looks like a clash
			continue
		} else if isRemoved := want[sku]["removed"] != ""; field == "removed" && isRemoved || field == "job" && want[sku]["job"] == v && !isRemoved {
			mayClash = true // it changes nothing, but a later edit may still be told that it has overruled it
			continue
		}
		for _, w := range writes[sku] {
			clashed = clashed || w.by != by.name && w.position > by.seen && (w.field == field) != (field == "removed" || w.field == "removed")
		}
		if writes[sku] = append(writes[sku], write{by.name, d.position, field}); field != "removed" {
			delete(want[sku], "removed")
		}
		want[sku][field] = v
	}
	var wanted []string
	for _, sku := range slices.Sorted(maps.Keys(want)) {
		if p := want[sku]; p["removed"] == "" {
			wanted = append(wanted, fmt.Sprint(sku, " in ", p["job"], ": ", p["size"], " ", p["colour"]))
		}
	}
	removal := func(w write) bool { return w.field == "removed" }
	revived := slices.ContainsFunc(writes["x"], removal) || slices.ContainsFunc(writes["y"], removal)
	for _, version := range []uint32{1, 2} {
		// What comes back after a removal is as each author saw it, and where, which the conflicts show. So is a guess at which part is which.
		if got := partsAt(d.State, version); !(revived && clashed || guesses && len(d.shown) > 0) && !slices.Equal(got, wanted) {
			return story, fmt.Sprintf("version %d reads %q, want %q", version, got, wanted)
		}
	}
	if clashed && len(d.shown) == 0 {
		return story, "nobody is told"
	} else if !clashed && len(d.shown) > 0 && !revived && !mayClash && !guesses {
		return story, "a merge is told as a conflict"
	}
	return story, ""
}

// Edits move, change, add and remove many parts at once, of which some are alike. Whatever a server has been sent, it must be able to relocate it.
func TestAnyEditCanBeRelocated(t *testing.T) {
	const fields = "sku: string, size: int"
	for _, versions := range [][]string{
		{"{create: jobs, fields: {parts: {type: array, of: {" + fields + "}}}}", "{extract: jobs.parts, into: parts, parent: job, key: sku}"},
		{"{create: jobs, fields: {parts: {type: array, of: {" + fields + "}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
		{"{create: jobs, fields: {parts: {type: array, of: {" + fields + ", id: string}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
	} {
		t.Run(strings.Join(versions, " "), func(t *testing.T) {
			t.Parallel()
			translator := extend(schema.NewCatalog(), versions...)
			for seed := range uint64(100) {
				playCrowdedMoves(t, translator, strings.Contains(versions[0], "id: string"), seed)
			}
		})
	}
}

func playCrowdedMoves(t *testing.T, translator *lens.Translator, hasIDs bool, seed uint64) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("seed %d: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	random := rand.New(rand.NewPCG(seed, 4))
	d, jobs := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}, []string{"a", "b", "c"}
	somePart := func() any {
		part := map[string]any{"sku": fmt.Sprint(random.IntN(3)), "size": random.IntN(2)}
		if hasIDs && random.IntN(3) > 0 {
			part["id"] = fmt.Sprint("p", random.IntN(4))
		}
		return part
	}
	for _, job := range jobs {
		d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: job, Set: map[string]any{"parts": []any{somePart(), somePart(), somePart()}}}, false)
	}
	tablets := []*tablet{d.copy("ana", 2), d.copy("bo", 2), d.copy("cy", 1)}
	for range 8 {
		who := random.IntN(len(tablets))
		if random.IntN(5) == 0 {
			tablets[who] = d.copy(tablets[who].name, tablets[who].version)
		}
		var edit []lens.NamedOp
		if by := tablets[who]; by.version == 1 {
			job, _ := by.Get(1, "jobs", jobs[random.IntN(3)])
			parts := append([]any{}, asArray(job["parts"])...)
			for i := range slices.Backward(parts) {
				if fate := random.IntN(3); fate == 0 {
					parts = slices.Delete(parts, i, i+1)
				} else if fate == 1 {
					part := maps.Clone(parts[i].(map[string]any))
					part["size"], parts[i] = random.IntN(3), part
				}
			}
			edit = append(edit, lens.NamedOp{Op: "update", Collection: "jobs", ID: job["id"].(string), Set: map[string]any{"parts": parts}, Base: job})
		} else {
			for _, row := range translator.List(2, "parts", by.State) {
				named := lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Base: row}
				switch random.IntN(8) {
				case 0:
					named.Op = "delete"
				case 1:
					named.Set = map[string]any{"size": random.IntN(3)}
				case 2, 3, 4:
					named.Set = map[string]any{"job": jobs[random.IntN(3)]}
				default:
					continue
				}
				if _, err := translator.ResolveIn(2, append(edit, named), by.State, true); err == nil {
					edit = append(edit, named)
				}
			}
		}
		if edit != nil {
			d.logAll(tablets[who], edit, random.IntN(8) == 0)
		}
	}
}

// A server wipes the memory of a page when its read ends, and whether a record came from a page differs between replicas.
func TestTheMovesOfARelocationOutlastItsRecords(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "p"}]}`, `"b"`, `"c"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	moveTo := func(job string) lens.NamedOp {
		return lens.NamedOp{Op: "update", Collection: "parts", ID: "p", Set: map[string]any{"job": job}}
	}
	bo := d.copy("bo", 2)
	d.log(d.copy("ana", 2), moveTo("b"), false)
	d.log(d.copy("ana", 2), moveTo("a"), false)
	var page [][]byte
	for _, record := range d.Records(translator.Catalog().Version(1).Tables[0].Slot) {
		for i := range record.Cells {
			page = append(page, []byte(record.Cells[i].Value))
			record.Cells[i].Value = value.Raw(wire.Freeze(page[len(page)-1]))
		}
	}
	from := &lens.Origin{Seen: bo.seen, Revision: 2, Stamp: lens.Stamp{Position: d.position + 1, Version: 2, Author: "bo", Launch: 1}}
	_, moves, _ := translator.ItemEdit(must.Get(translator.ResolveIn(2, []lens.NamedOp{moveTo("c")}, bo.State, true)), from, d).Relocate(d)
	for _, bytes := range page {
		clear(bytes)
	}
	if slices.ContainsFunc(moves, func(m lens.ItemMove) bool { return m.Item != "p" }) {
		t.Errorf("the moves are %#v", moves)
	}
}

// Alike parts have their ids from their order, so to remove one changes the id of the next.
func TestAnOldAppRemovesEachOfSomeAlikeItemsThatHaveMoved(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"sku": "x"}, {"sku": "x"}, {"sku": "x"}]}`, `"b"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	cy := d.copy("cy", 1)
	for _, row := range translator.List(2, "parts", d.State) {
		d.log(d.copy("ana", 2), lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{"job": "b"}, Base: row}, false)
	}
	job, _ := cy.Get(1, "jobs", "a")
	d.log(cy, lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{}}, Base: job}, false)
	if left := partsAt(d.State, 1); len(left) > 0 {
		t.Errorf("there are still %q", left)
	}
}

// Ana's moves of two parts to a job that has never had any are rejected. Before she hears so, she moves the first back.
func TestARejectedMoveToARecordWithNoArrayLeavesTheItemWhereItWas(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "x", "sku": "x"}, {"id": "y", "sku": "y"}]}`, `"b"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	ana := d.copy("ana", 2)
	for _, move := range [][2]string{{"x", "b"}, {"y", "b"}, {"x", "a"}} {
		d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: move[0], Set: map[string]any{"job": move[1]}}, move[1] == "b")
	}
	if got := partsAt(d.State, 1); !slices.Equal(got, []string{"x in a: <nil> <nil>", "y in a: <nil> <nil>"}) {
		t.Errorf("the parts are %q", got)
	}
}

// Ana's move of a part to a job that has never had any is rejected. Before she hears so, she saves the part again as it is.
func TestToSaveAnItemUnchangedDoesNotRepeatItsRejectedMove(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "x", "sku": "x"}]}`, `"b"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	ana := d.copy("ana", 2)
	for _, rejected := range []bool{true, false} {
		d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: "x", Set: map[string]any{"job": "b"}}, rejected)
	}
	if got := partsAt(d.State, 1); len(got) != 1 {
		t.Errorf("the parts are %q", got)
	}
}

// Jobs a and b each have a part p. Ana moves the second away, which is rejected, and then the first into its place.
func TestAMoveDoesNotReplaceANamesakeWhoseOwnMoveWasRejected(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "p", "sku": "x"}]}`, `"b", "set": {"parts": [{"id": "p", "sku": "y"}]}`, `"c"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	ana := d.copy("ana", 2)
	d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: "p@b", Set: map[string]any{"job": "c"}}, true)
	d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: "p", Set: map[string]any{"job": "b"}}, false)
	if got := partsAt(d.State, 1); len(got) != 2 {
		t.Errorf("the parts are %q", got)
	}
}

// Jobs a and b each have a part p. A new app moves the first away, and the second into its place, as a colleague does too. An old app has changed the first.
func TestALateChangeFollowsAnItemWhoseNamesakeHasTakenItsPlace(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, size: int}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "p", "sku": "x"}]}`, `"b", "set": {"parts": [{"id": "p", "sku": "y"}]}`, `"c"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	bo, cy := d.copy("bo", 2), d.copy("cy", 1)
	for _, move := range [][2]string{{"p@a", "c"}, {"p", "a"}} {
		d.log(d.copy("ana", 2), lens.NamedOp{Op: "update", Collection: "parts", ID: move[0], Set: map[string]any{"job": move[1]}}, false)
	}
	d.log(bo, lens.NamedOp{Op: "update", Collection: "parts", ID: "p@b", Set: map[string]any{"job": "a"}}, false)
	d.log(cy, parse[lens.NamedOp](`{"op": "update", "collection": "jobs", "id": "a", "set": {"parts": [{"id": "p", "sku": "x", "size": 4}]}, "base": {"parts": [{"id": "p", "sku": "x"}]}}`), false)
	if got := partsAt(d.State, 1); fmt.Sprint(got) != "[x in c: 4 <nil> y in a: <nil> <nil>]" {
		t.Errorf("the parts are %q", got)
	}
}

var namesakes = sync.OnceValue(func() *lens.Translator {
	return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, size: int}}}}", "{extract: jobs.parts, into: parts, parent: job}")
})

// playNamesakes starts with parts x and y, which both have the id p, in jobs a and b. In each step of a story, an offline
// tablet gives a part a job or a size.
func playNamesakes(story string) (got, want string, told bool) {
	d := &stockroom{State: lens.NewState(namesakes()), left: map[string][]lens.Departure{}}
	for _, job := range []string{`"a", "set": {"parts": [{"id": "p", "sku": "x"}]}`, `"b", "set": {"parts": [{"id": "p", "sku": "y"}]}`, `"c"`, `"e"`} {
		d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": `+job+`}`), false)
	}
	tablets := map[string]*tablet{"ana": d.copy("ana", 2), "bo": d.copy("bo", 2)}
	parts := map[string]map[string]any{"x": {"job": "a"}, "y": {"job": "b"}}
	for step := range strings.SplitSeq(story, ", ") {
		words := strings.Fields(step)
		by, sku, set, rejected := tablets[words[0]], words[1], map[string]any{"job": words[2]}, len(words) > 3
		if size, err := strconv.Atoi(words[2]); err == nil {
			set = map[string]any{"size": size}
		}
		rows := by.List(2, "parts")
		row := rows[slices.IndexFunc(rows, func(row map[string]any) bool { return row["sku"] == sku })]
		if d.log(by, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}, rejected); !rejected {
			maps.Copy(parts[sku], set)
		}
	}
	x, y := parts["x"], parts["y"]
	return fmt.Sprint(partsAt(d.State, 1)), fmt.Sprintf("[x in %v: %v <nil> y in %v: %v <nil>]", x["job"], x["size"], y["job"], y["size"]), len(d.shown) > 0 || d.refused
}

func TestAnEditOnTopOfRejectedMovesReachesItsOwnItemAndNoNamesake(t *testing.T) {
	for _, story := range []string{
		"ana y e rejected, ana x c rejected, ana y c",
		"ana y e rejected, ana x c, ana y c, ana y 3",
		"ana y e rejected, ana x b rejected, bo y a, ana y 3",
		"ana y a rejected, ana x b rejected, ana x c rejected, ana x e",
		"bo x c rejected, ana x e, ana y a, bo x 4",
		"ana y c rejected, ana x b rejected, ana x e, ana y a",
	} {
		if got, want, told := playNamesakes(story); got != want || told {
			t.Errorf("after %q the parts are %s, want %s; told: %v", story, got, want, told)
		}
	}
}

func TestAnEditReachesItsOwnItemAfterANamesakeHasHadItsID(t *testing.T) {
	for _, story := range []string{
		"ana y a, bo x b, ana x b, ana x 3",                             // two equal moves give it different ids
		"ana y a, ana x e, bo x c, bo x a",                              // so do two that differ
		"ana x c, ana y a, ana y e, ana x b, bo x 4",                    // both leave one record under one id
		"ana y a rejected, ana x b rejected, ana y b rejected, ana y 3", // one write would have the id twice
		"bo y e, bo x b, ana y e, ana x e",                              // a move starts from a record that the item has left
	} {
		if got, want, _ := playNamesakes(story); got != want {
			t.Errorf("after %q the parts are %s, want %s", story, got, want)
		}
	}
}

// Bo's move is rejected, so job a still has its own part p when he brings the other.
func TestAMoveDoesNotReplaceANamesakeThatAColleagueHasChanged(t *testing.T) {
	if got, _, told := playNamesakes("bo x b rejected, ana x 2, bo y a"); got != "[x in a: 2 <nil> y in b: <nil> <nil>]" || !told {
		t.Errorf("the parts are %s; told: %v", got, told)
	}
}

// Two tablets move and change the two parts at random, and a quarter of their edits are rejected.
func TestNamesakesAreNeverConfusedInSilence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 6))
		var steps []string
		jobs := map[string]any{"ana x ": "a", "bo x ": "a", "ana y ": "b", "bo y ": "b"}
		for n := range 3 + random.IntN(4) {
			who := []string{"ana ", "ana ", "bo "}[random.IntN(3)] + []string{"x ", "y "}[random.IntN(2)]
			to := []any{"a", "b", "a", "b", "c", "e", n + 1, n + 1}[random.IntN(8)]
			if to == jobs[who] {
				to = n + 1
			} else if _, moves := to.(string); moves {
				jobs[who] = to
			}
			steps = append(steps, fmt.Sprint(who, to, []string{" rejected", "", "", ""}[random.IntN(4)]))
		}
		story := strings.Join(steps, ", ")
		if got, want, told := playNamesakes(story); got != want && !told {
			t.Errorf("after %q the parts are %s, want %s", story, got, want)
		}
	}
}

// Parts have no key. One is removed, and another much like it is added, while Ana moves or changes the first. Bo has moved a third.
func TestALateEditToARemovedItemIsToldIfItMayReachASimilarOne(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, size: int, colour: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	part := func(sku string) map[string]any {
		return map[string]any{"sku": sku, "maker": "Acme", "size": 1, "colour": "grey"}
	}
	for _, set := range []map[string]any{{"job": "b"}, {"size": 2}} {
		for _, isOld := range []bool{true, false} {
			d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
			edit := func(by *tablet, op, sku string, set map[string]any) {
				row := slices.DeleteFunc(by.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != sku })[0]
				d.log(by, lens.NamedOp{Op: op, Collection: "parts", ID: row["id"].(string), Set: set, Base: row}, false)
			}
			d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part("x"), map[string]any{"sku": "y"}}}}, false)
			d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
			ana := d.copy("ana", 2)
			edit(d.copy("bo", 2), "update", "y", map[string]any{"job": "b"})
			edit(d.copy("bo", 2), "delete", "x", nil)
			if isOld {
				d.log(d.copy("cy", 1), lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part("twin")}}}, false)
			} else {
				d.log(d.copy("bo", 2), lens.NamedOp{Op: "create", Collection: "parts", ID: "new", Parent: "a", Set: part("twin")}, false)
			}
			edit(ana, "update", "x", set)
			if got := partsAt(d.State, 1); len(d.shown) == 0 || !isOld && got[0] != "twin in a: 1 grey" {
				t.Errorf("after %v the parts are %q, with %d conflicts; added by an old app: %v", set, got, len(d.shown), isOld)
			}
		}
	}
}

// The same doubt arises if an old app has changed the very part, which must not be doubled.
func TestALateChangeMergesWithAnOldAppsThoughItsItemMayBeAnother(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, size: int, colour: string}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	write := func(op, colour string) {
		parts := []any{map[string]any{"sku": "x", "maker": "Acme", "size": 1, "colour": colour}, map[string]any{"sku": "y"}}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: op, Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	}
	edit := func(by *tablet, sku string, set map[string]any) {
		row := slices.DeleteFunc(by.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != sku })[0]
		d.log(by, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}, false)
	}
	write("create", "grey")
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
	ana := d.copy("ana", 2)
	write("update", "red")
	edit(d.copy("bo", 2), "y", map[string]any{"job": "b"})
	edit(ana, "x", map[string]any{"size": 2})
	if got := partsAt(d.State, 1); fmt.Sprint(got) != "[x in a: 2 red y in b: <nil> <nil>]" {
		t.Errorf("the parts are %q", got)
	}
}
