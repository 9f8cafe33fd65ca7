package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnAdditionThatComesAfterItsRemovalIsAConflict(t *testing.T) {
	const set, text = "type: array, of: string, merge: set", "type: string, merge: text"
	type write struct {
		by       Writer
		from, to any
	}
	of := func(members ...any) []any { return append([]any{}, members...) }
	many := func(stem string) (members []any) {
		for i := range maxRemovedPieces + 1 {
			members = append(members, fmt.Sprint(stem, i))
		}
		return members
	}
	const list = "type: array, of: {id: string, state: string}"
	item := func(id, state string) any { return map[string]any{"id": id, "state": state} }
	saw, worn := item("~_saw", "new"), item("~_saw", "worn")
	cy, di := Writer{"cy", "tablet-c", 1 << 41}, Writer{"di", "tablet-d", 1 << 42}
	for name, c := range map[string]struct {
		field     string
		start     any
		writes    []write
		want      any
		isClashed bool
	}{
		"a member":                     {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("gas")}}, of("gas"), true},
		"a word":                       {text, "Pump", []write{{van, "Pump leaks", "Pump"}, {cy, "Pump", "Pump leaks"}}, "Pump leaks", true},
		"after a third writer":         {set, of(), []write{{van, of("gas"), of()}, {di, of(), of("oil")}, {cy, of(), of("gas")}}, of("oil", "gas"), true},
		"after its author's own write": {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("oil")}, {cy, of("oil"), of("oil", "gas")}}, of("oil", "gas"), true},
		"too many to mark":             {set, of(), []write{{van, many("m"), of()}, {cy, of(), of("m7")}}, of("m7"), true},
		"too many to look for":         {set, of(), []write{{van, of("m7"), of()}, {cy, of(), many("m")}}, many("m"), true},
		"an item":                      {list, of(), []write{{van, of(item("a", "new")), of()}, {cy, of(), of(item("a", "new"))}}, of(item("a", "new")), true},
		"another item":                 {list, of(), []write{{van, of(item("a", "new")), of()}, {cy, of(), of(item("b", "new"))}}, of(item("b", "new")), false},
		"an item that came along":      {list, of(), []write{{van, of(saw), of(worn)}, {cy, of(), of(saw)}}, of(worn, item("~_saw-1", "new")), true},
		"an item that is only alike":   {list, of(), []write{{van, of(), of(saw)}, {cy, of(), of(saw)}}, of(saw, item("~_saw-1", "new")), false},
		"another member":               {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("oil")}}, of("oil"), false},
		"by the same device":           {set, of("gas"), []write{{van, of("gas"), of()}, {di, of("gas"), of("gas", "oil")}, {van, of(), of("gas")}}, of("oil", "gas"), false},
	} {
		for _, way := range []string{"at home", "in two versions", "after a move", "across a move"} {
			t.Run(name+" "+way, func(t *testing.T) {
				versions := []string{"{create: inspections, fields: {f: {" + c.field + "}}}", "{rename: inspections.f, to: g}"}
				if c.field == list {
					versions = slices.Insert(versions, 1, "{alter: inspections.f, type: list}")
				}
				y := startYardOf(t, versions...)
				y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": c.start})))
				for _, w := range []Writer{van, cy, di} { // so that their edits follow the record
					y.gets("", w, crew, y.edit(crew, op("create", "inspections", w.Author, nil)))
				}
				y.gets("", office, otherCrew, y.edit(otherCrew, op("create", "inspections", "first", nil))) // so that no seen is 0 there
				home := crew
				for i, w := range c.writes {
					if way == "after a move" && i == 0 || way == "across a move" && i == len(c.writes)-1 {
						home = otherCrew
						y.tour("j", crew, home)
					}
					version, field := uint32(len(versions)-1), "f"
					if way == "in two versions" && w.by == van {
						version, field = version+1, "g"
					}
					named := change("j", map[string]any{field: w.to})
					named.Base = map[string]any{field: w.from}
					edit := wire.Edit{Ops: lens.AfterRestore(must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named})))}
					y.sent[yardWriter{w.by, crew}]++
					run := Run{Space: crew, Seq: y.sent[yardWriter{w.by, crew}], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
					if outcome := y.follow(batchOf(w.by, run)); outcome.Status != wire.Decided || len(outcome.Rejections) > 0 {
						t.Fatalf("got %+v", outcome)
					}
				}
				y.view(home, func(v *View) {
					doc, _ := y.translator.Load().Get(uint32(len(versions)-1), "inspections", "j", v)
					told := y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...)
					last := c.writes[len(c.writes)-1].by.Author // an earlier write may have a conflict of its own
					told = slices.DeleteFunc(told, func(found lens.Conflict) bool { return c.isClashed && found.Won.Author != last })
					if fmt.Sprint(doc["f"]) != fmt.Sprint(c.want) || c.isClashed != (len(told) > 0) {
						t.Errorf("the field is %v, with %d conflicts", doc["f"], len(told))
					}
				})
			})
		}
	}
}

func TestTheMarksOfRemovalsCountAgainstTheQuota(t *testing.T) {
	y, id := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: int, merge: set}}}"), strings.Repeat("j", 100)
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", id, nil)))
	var members []any
	for i := range maxRemovedPieces {
		members = append(members, i)
	}
	named := change(id, map[string]any{"f": []any{}})
	named.Base = map[string]any{"f": members}
	y.gets("", van, crew, wire.Edit{Ops: lens.AfterRestore(y.edit(crew, named).Ops)})
	if counted, least := must.Get(y.standingOf(van.Subject, 0)).written, 2*len(members)*len(id); counted < uint64(least) {
		t.Errorf("marks of over %d bytes count for %d", least, counted)
	}
}

// Version 1 has arrays, version 2 shows them as lists, and version 3 gives their items another field.
func TestAnItemThatIsAddedAfterItsRemovalIsAConflictInAnyVersions(t *testing.T) {
	for _, fields := range []string{"id: string, state: string", "state: string"} {
		for remover := range uint32(3) {
			for adder := range uint32(3) {
				t.Run(fmt.Sprint(fields, " ", remover+1, " ", adder+1), func(t *testing.T) {
					y := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: {"+fields+"}}}}",
						"{alter: inspections.f, type: list}", "{add: inspections.f.tested, type: bool}")
					y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": []any{}})))
					list := func(version uint32) []any {
						if version == 1 && !strings.HasPrefix(fields, "id") {
							return []any{map[string]any{"state": "new"}}
						}
						return []any{map[string]any{"id": "a", "state": "new"}}
					}
					write := func(by Writer, version uint32, from, to []any) {
						named := change("j", map[string]any{"f": to})
						named.Base = map[string]any{"f": from}
						edit := wire.Edit{Ops: lens.AfterRestore(must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named})))}
						run := Run{Space: crew, Seq: 1, Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
						if outcome := y.follow(batchOf(by, run)); outcome.Status != wire.Decided || len(outcome.Rejections) > 0 {
							t.Fatalf("got %+v", outcome)
						}
					}
					write(van, remover+1, list(remover+1), []any{})
					write(ana, adder+1, []any{}, list(adder+1))
					y.view(crew, func(v *View) {
						doc, _ := y.translator.Load().Get(1, "inspections", "j", v)
						isTold := func(c lens.Conflict) bool { return c.Lost.Author == van.Author && c.Won.Author == ana.Author }
						if len(doc["f"].([]any)) != 1 || !slices.ContainsFunc(y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...), isTold) {
							t.Errorf("the list is %v, and the remover must be told", doc["f"])
						}
					})
				})
			}
		}
	}
}

// One of the two writes keeps the length of the list. Version 1 has no ids, and version 3 has.
func TestAnItemThatIsAddedAfterItWasReplacedIsAConflictInAnotherForm(t *testing.T) {
	for _, versions := range [][2]uint32{{1, 3}, {3, 1}} {
		remover, adder := versions[0], versions[1]
		if !isToldOfASaw(t, toolsWrite{remover, "saw new", "drill bent"}, toolsWrite{adder, "", "saw new"}) {
			t.Errorf("version %d replaces the saw, and is not told that version %d adds it", remover, adder)
		}
		if !isToldOfASaw(t, toolsWrite{remover, "saw new", ""}, toolsWrite{adder, "hose old", "saw new"}) {
			t.Errorf("version %d removes the saw, and is not told that version %d replaces a hose with it", remover, adder)
		}
	}
}

// A restore has lost the addition of a saw. A colleague's write, which had seen it, comes before it is made again.
func TestAnAdditionThatComesAfterAChangeInAnotherFormIsAConflict(t *testing.T) {
	for name, writes := range map[string][2]toolsWrite{
		"replaced in another old version": {{1, "saw new", "drill bent"}, {2, "", "saw new"}},
		"changed in another old version":  {{1, "saw new", "saw worn"}, {2, "", "saw new"}},
		"changed by an old app":           {{1, "saw new", "saw worn"}, {3, "", "saw new"}},
		"added in the place of another":   {{1, "saw new", ""}, {2, "hose old", "saw new"}},
		"changed by a new app":            {{3, "saw new", "saw worn"}, {1, "", "saw new"}},
	} {
		t.Run(name, func(t *testing.T) {
			if !isToldOfASaw(t, writes[0], writes[1]) {
				t.Error("the new saw is back beside the other tool, and the colleague is not told")
			}
		})
	}
}

func TestChangesInTwoFormsThatAddNoItemAreNoConflictAfterARestore(t *testing.T) {
	if isToldOfASaw(t, toolsWrite{1, "saw new", "axe new"}, toolsWrite{3, "saw new", "saw worn"}) {
		t.Error("the colleague is told, although both changes stand")
	}
}

// Ana has removed some tags that a restore has lost. Bo then sends their additions again, one in each edit.
func TestEachAdditionThatComesAfterItsRemovalIsAConflict(t *testing.T) {
	tags := []any{"gas", "wet", "oil", "ice", "mud", "tar"}
	for name, c := range map[string]struct {
		version   uint32 // Bo's
		hasSynced bool   // he has first written the field, having seen her edit
		loser     string
	}{
		"in her version":      {1, false, van.Author},
		"in another version":  {2, false, van.Author},
		"after his own write": {1, true, ana.Author},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: string, merge: set}}}", "{rename: inspections.f, to: g}")
			y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": []any{}})))
			write := func(by Writer, version uint32, seen uint64, from, to []any) {
				field := []string{"f", "g"}[version-1]
				named := change("j", map[string]any{field: to})
				named.Base = map[string]any{field: from}
				edit := wire.Edit{Seen: seen, Ops: lens.AfterRestore(must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named})))}
				y.sent[yardWriter{by, crew}]++
				run := Run{Space: crew, Seq: y.sent[yardWriter{by, crew}], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
				if outcome := y.follow(batchOf(by, run)); outcome.Status != wire.Decided || len(outcome.Rejections) > 0 {
					t.Fatalf("got %+v", outcome)
				}
			}
			write(van, 1, 0, tags, []any{})
			if c.hasSynced {
				write(ana, 1, 2, []any{}, []any{"new"})
			}
			for i := range tags {
				write(ana, c.version, 0, tags[:i], tags[:i+1])
			}
			y.view(crew, func(v *View) {
				told := y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...)
				if told = slices.DeleteFunc(told, func(found lens.Conflict) bool { return found.Lost.Author != c.loser }); len(told) != len(tags) {
					t.Errorf("%s is told of %d additions", c.loser, len(told))
				}
			})
		})
	}
}

// A toolsWrite goes from one list to another. Each is empty, or has one tool, which is given as its kind and its state.
type toolsWrite struct {
	version  uint32
	from, to string
}

// isToldOfASaw plays two writes from before a restore, and reports whether the first has lost to the second in a conflict.
// Version 2 renames a field of the items, and version 3 shows them as a list.
func isToldOfASaw(t *testing.T, first, second toolsWrite) (isTold bool) {
	y := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: {kind: string, state: string}}}}",
		"{rename: inspections.f.state, to: wear}", "{alter: inspections.f, type: list}")
	list := func(version uint32, tool string) []any {
		if tool == "" {
			return []any{}
		}
		kind, state, _ := strings.Cut(tool, " ")
		forms := []map[string]any{{"kind": kind, "state": state}, {"kind": kind, "wear": state}, {"id": kind, "kind": kind, "wear": state}}
		return []any{forms[version-1]}
	}
	resolve := func(version uint32, named lens.NamedOp) []lens.Op {
		return must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named}))
	}
	y.gets("", office, crew, wire.Edit{Ops: resolve(3, op("create", "inspections", "j", map[string]any{"f": list(3, second.from)}))})
	for i, w := range []toolsWrite{first, second} {
		named := change("j", map[string]any{"f": list(w.version, w.to)})
		named.Base = map[string]any{"f": list(w.version, w.from)}
		edit := wire.Edit{Ops: lens.AfterRestore(resolve(w.version, named))}
		run := Run{Space: crew, Seq: 1, Version: w.version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
		if outcome := y.follow(batchOf([]Writer{van, ana}[i], run)); outcome.Status != wire.Decided || len(outcome.Rejections) > 0 {
			t.Fatalf("got %+v", outcome)
		}
	}
	y.view(crew, func(v *View) {
		isTold = slices.ContainsFunc(y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...), func(c lens.Conflict) bool {
			return c.Lost.Author == van.Author && c.Won.Author == ana.Author
		})
	})
	return isTold
}

// The van's job has left, and another has its id. A tool has been removed from that one, and the van adds a tool to its own.
func TestAnAdditionIsNotMergedWithTheValueOfANamesake(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: {name: string}}}}", "{alter: inspections.f, type: list, key: name}")
	tools := func(names ...string) map[string]any {
		all := []any{}
		for _, name := range names {
			all = append(all, map[string]any{"name": name})
		}
		return map[string]any{"f": all}
	}
	create := func(identity uint64, set map[string]any) {
		edit := y.edit(crew, op("create", "inspections", "j", set))
		edit.Ops[0].Meant = pendingAs(identity)
		y.gets("", office, crew, edit)
	}
	write := func(w Writer, identity uint64, base, set map[string]any) {
		named := change("j", set)
		named.Base = base
		edit := y.naming(known(identity).WithBefore(9), named)
		edit.Ops = lens.AfterRestore(edit.Ops)
		y.gets("", w, crew, edit)
	}
	create(7, tools())
	y.tour("j", crew, otherCrew)
	create(8, tools("secret", "saw"))
	write(Writer{"cy", "tablet-c", 1 << 41}, 8, tools("secret", "saw"), tools("secret"))
	write(van, 7, tools(), tools("saw"))
	y.view(otherCrew, func(v *View) {
		doc, _ := y.translator.Load().Get(1, "inspections", "j", v)
		if cells := v.Record(y.inspection("j").Table, "j").Cells; fmt.Sprint(doc["f"]) != "[map[name:saw]]" || strings.Contains(fmt.Sprint(cells), "secret") {
			t.Errorf("the van's job has %v, or one of its cells has a tool of the other", doc["f"])
		}
	})
}

// additionsToldAfter has the van remove two tags after a restore, some others add one each, and Ana then add those two, one at a
// time. It returns how many conflicts the van has lost to her.
func additionsToldAfter(t *testing.T, others int) (told int) {
	y := startYardOf(t, "{create: inspections, fields: {f: {type: array, of: string, merge: set}}}")
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": []any{}})))
	write := func(by Writer, from, to []any) {
		named := change("j", map[string]any{"f": to})
		named.Base = map[string]any{"f": from}
		y.gets("", by, crew, wire.Edit{Ops: lens.AfterRestore(must.Get(y.translator.Load().Resolve(1, []lens.NamedOp{named})))})
	}
	write(van, []any{"gas", "wet"}, []any{})
	for i := range others {
		name := fmt.Sprint("tablet-", i)
		write(Writer{name, name, uint64(i+1) << 41}, []any{}, []any{name})
	}
	write(ana, []any{}, []any{"gas"})
	write(ana, []any{"gas"}, []any{"gas", "wet"})
	y.view(crew, func(v *View) {
		for _, found := range y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...) {
			if found.Lost.Author == van.Author && found.Won.Author == ana.Author {
				told++
			}
		}
	})
	return told
}
