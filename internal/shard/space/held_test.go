package space

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func (y *yard) conflictsIn(space string) (all []lens.Conflict) {
	y.view(space, func(v *View) {
		all = slices.Collect(v.ConflictsAbout(0, func(schema.Slot, string) bool { return true }))
	})
	return all
}

// An edit is held by a broken rule, and its job is then deleted.
func TestADeleterIsToldOfAHeldEditThatItsDeleteTurnsAway(t *testing.T) {
	for deleter, want := range map[Writer]int{office: 1, van: 0} {
		y := startYard(t, "j")
		y.publishRules(riskyNotes)
		y.gets(lens.RuleUndecided, van, crew, y.edit(crew, note("j", "held")))
		y.gets("", deleter, crew, y.edit(crew, remove("j")))
		y.mend()
		y.mend(closedNotes)
		refusals := y.refusalsIn(crew)
		if kept := y.keptIn(crew); len(kept) != 1 || kept[0].Code != lens.RecordDeleted || kept[0].Reapplied != 0 || len(refusals) != want {
			t.Fatalf("after a delete by %s the space keeps %+v, with the conflicts %+v", deleter.Author, kept[0], refusals)
		}
	}
}

// The deleter restores the job and takes the work that its conflict shows. An admin applies the kept edit too.
func TestAHeldEditThatADeleteHasTurnedAwayCountsOnce(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(riskyNotes)
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, add("j", 10, 15, "notes", "held")))
	y.gets("", office, crew, y.edit(crew, remove("j")))
	y.mend()
	all := y.conflictsIn(crew)
	c, again := all[len(all)-1], y.edit(crew, restore("j"))
	again.Ops = append(again.Ops, y.translator.Load().Again(c.Work, 1, lens.Ticket(crew, c.Lost.Launch, c.Lost.Seq, c.Lost.Position))...)
	y.gets("", office, crew, again)
	y.reapply(crew, y.keptIn(crew)[0])
	y.holds(crew, "j", "used", "15")
}

// A create is held, and so are the edits that follow it. The catalog does not change again.
func TestAHeldEditIsDueOnceTheRecordThatItAwaitsIsThere(t *testing.T) {
	for how, bring := range map[string]func(*yard){
		"an admin applies the create": func(y *yard) { y.reapply(crew, y.keptIn(crew)[0]) },
		"the device makes it anew": func(y *yard) {
			y.gets("", van, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 5})))
		},
	} {
		y := startYard(t)
		y.publishRules(`{name: risky, collection: inspections, on: create, allow: 100 / after.risk > 1}`)
		y.gets(lens.RuleUndecided, van, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0})))
		y.gets(lens.RuleUndecided, van, crew, y.edit(crew, photoOf("p", "j")))
		y.gets(lens.RuleUndecided, van, crew, y.edit(crew, op("update", "inspections.photos", "p", map[string]any{"url": "u"}), note("j", "next")))
		y.retryHeld()
		if bring(y); !y.store.TakeUnblocked(y.shard) {
			t.Errorf("once %s, the leader is not told to look", how)
		}
		y.retryHeld()
		y.holds(crew, "j", "notes", "next")
	}
}

// The van has two apps, or has gone back to the older. The newer makes the edit that is held, and the older the next.
func TestAHeldWriteYieldsToWhatItsDeviceHasSinceChangedInAnOlderVersion(t *testing.T) {
	type fields = map[string]any
	split := []string{`{create: inspections, fields: {address: string, notes: string, risk: int}}`,
		`{split: inspections.address, into: [street, city], separator: ", "}`}
	merged := []string{`{create: inspections, fields: {street: string, city: string, notes: string, risk: int}}`,
		`{merge: inspections, from: [street, city], into: address, separator: ", "}`}
	whole, parts := fields{"address": "12 Elm, Dover"}, fields{"street": "12 Elm", "city": "Dover"}
	for _, c := range []struct {
		versions              []string
		old, new, held, later fields
		field, want           string
	}{
		{split, whole, parts, fields{"city": "York"}, fields{"address": "14 Elm, Hull"}, "address", "14 Elm, Hull"},
		{split, nil, parts, fields{"city": "York"}, fields{"address": "14 Elm, Hull"}, "address", "14 Elm, Hull"},
		{split, whole, parts, fields{"city": "York"}, fields{"address": "14 Elm, Dover"}, "address", "14 Elm, York"},
		{merged, parts, whole, fields{"address": "14 Elm, York"}, fields{"city": "Hull"}, "city", "Hull"},
		{merged, parts, whole, fields{"address": "14 Elm, York"}, fields{"city": "Hull"}, "street", "14 Elm"},
	} {
		y := startYardOf(t, c.versions...)
		y.gets("", van, crew, y.edit(crew, op("create", "inspections", "j", c.old), change("j", fields{"risk": 0})))
		y.publishRules(riskyNotes)
		held, later, edit := change("j", c.held), change("j", c.later), y.edit(crew)
		held.Set["notes"], held.Base, later.Base = "held", c.new, c.old
		edit.Ops = must.Get(y.translator.Load().Resolve(2, []lens.NamedOp{held}))
		y.follow(batchOf(Writer{van.Subject, van.Author, 7}, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(edit.Append(nil)))}))
		y.gets("", van, crew, y.edit(crew, later))
		y.mend()
		y.holds(crew, "j", c.field, c.want)
		y.holds(crew, "j", "notes", "held")
	}
}

// The second edit to the new space is on top of the first to the old one. It is the first to the new space that is rejected.
func TestAWriteThatFollowsItsRecordBackKeepsItsBase(t *testing.T) {
	y := startYardOf(t, `{create: inspections, fields: {title: string, notes: {type: string, merge: text}}}`)
	write := func(space, from, to string) wire.Edit {
		named := note("j", to)
		named.Base = map[string]any{"notes": from}
		return y.edit(space, named)
	}
	y.execute(MeetCommand(otherCrew, van.Subject, Quotas{}, 0))
	y.gets("", office, crew, y.edit(crew, create("j"), note("j", "one two three")))
	y.gets("", van, crew, write(crew, "one two three", "one two three four"))
	y.tour("j", crew, otherCrew)
	rejected, second := y.edit(otherCrew, change("j", map[string]any{"title": "no"})), write(otherCrew, "one two three four", "one two three four five")
	second.Ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: van.Launch, Seq: lens.Retag(van.Launch, 1, crew, otherCrew), Shown: true})
	y.tour("j", otherCrew, crew)
	y.gets("", office, crew, write(crew, "one two three four", "zero one two three four"))
	y.publishRules(`{name: closed, collection: inspections, on: update, fields: [title], allow: "false"}`)
	y.gets(lens.RuleRefused, van, otherCrew, rejected)
	y.gets("", van, otherCrew, second)
	y.holds(crew, "j", "notes", "zero one two three four five")
}

// The van's edit to a job and to a photo of another is held. Only a delete by somebody else is then a conflict.
func TestAHeldEditConflictsWithEveryDeleteButItsOwnDevices(t *testing.T) {
	type step struct {
		by Writer
		op lens.NamedOp
	}
	for name, c := range map[string]struct {
		steps []step
		want  int
	}{
		"the van deletes the photo's job":             {[]step{{van, remove("k")}}, 0},
		"the office deletes the photo's job":          {[]step{{office, remove("k")}}, 1},
		"the van undoes a delete before the office's": {[]step{{van, remove("j")}, {van, restore("j")}, {office, remove("j")}}, 1},
	} {
		y := startYard(t, "j", "k")
		y.publishRules(riskyNotes)
		y.gets(lens.RuleUndecided, van, crew, y.edit(crew, note("j", "held"), photoOf("p", "k")))
		for _, s := range c.steps {
			y.gets("", s.by, crew, y.edit(crew, s.op))
		}
		y.mend()
		if got := y.refusalsIn(crew); len(got) != c.want || y.keptIn(crew)[0].Code != lens.RecordDeleted {
			t.Errorf("if %s, the conflicts are %+v", name, got)
		}
	}
}

func (y *yard) refusalsIn(space string) []lens.Conflict {
	return slices.DeleteFunc(y.conflictsIn(space), func(c lens.Conflict) bool { return c.Kind != lens.Refusal })
}

// The van's create of a repair is held. The office makes the same repair, and the van then corrects its title. So the held create is
// applied without its title, and what is left must still keep the record on its side.
func TestWhatIsLeftOfAHeldCreatePinsItsRecord(t *testing.T) {
	const first = `{create: inspections, fields: {title: string, kind: string, notes: string, risk: int}}`
	partition := func(kind string) string {
		return `{partition: inspections, into: repairs, where: 'kind == "` + kind + `"'}`
	}
	y := startYardOf(t, first, partition("repiar"))
	write := func(w Writer, seq uint64, named lens.NamedOp) {
		edit := y.edit(crew)
		edit.Ops = must.Get(y.translator.Load().Resolve(2, []lens.NamedOp{named}))
		y.follow(batchOf(w, Run{Space: crew, Seq: seq, Version: 2, Edits: wire.MakeEdits(string(edit.Append(nil)))}))
	}
	y.publishRules(`{name: risky, collection: inspections, on: [create, update], allow: after.notes == null || 100 / after.risk > 1}`)
	write(van, 1, op("create", "repairs", "j", map[string]any{"title": "Pump", "notes": "held", "risk": 0}))
	write(office, 1, op("create", "repairs", "j", nil))
	write(van, 2, op("update", "repairs", "j", map[string]any{"title": "Pump 7"}))
	y.mend()
	y.holds(crew, "j", "notes", "held")
	y.holds(crew, "j", "title", "Pump 7")
	y.view(crew, func(v *View) {
		if repair, _ := must.Get(lens.New(catalogOf(first, partition("repair")))).Get(2, "repairs", "j", v); repair == nil {
			t.Error("an amendment of the condition moves the record")
		}
	})
}
