package faults

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	races     = flag.Uint64("races", 8, "how many races for one record to play")
	firstRace = flag.Uint64("first-race", 1, "the seed of the first")
)

// A full run takes minutes to pile up writes on one record. This does so at once, with no cluster: devices with backlogs
// fight over a few fields of one job, some of their edits are rejected, and the catalog goes through the whole script.
func TestTheReferenceAgreesOnRacesForOneRecord(t *testing.T) {
	catalogs := scriptedCatalogs()
	for seed := *firstRace; seed < *firstRace+*races; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newRace(t, seed, catalogs).play()
		})
	}
}

// A scripted catalog is that after some releases, with both of its translators.
type scripted struct {
	*schema.Catalog
	real  *lens.Translator
	plain *reference.Translator
}

func scriptedCatalogs() (all []scripted) {
	catalog := schema.NewCatalog()
	for _, r := range script {
		var entry schema.Entry
		var err error
		switch file, _ := migration.Parse(r.file, []byte(r.source().Source)); r.kind {
		case schema.Publish:
			entry, _, err = migration.Publish(catalog, file)
		case schema.Amend:
			entry, _, err = migration.Amend(catalog, file)
		case schema.Rollback:
			entry, _, err = migration.Rollback(catalog, r.version, &file)
		case schema.Retire:
			entry, _, err = migration.Retire(catalog, r.version)
		}
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
		all = append(all, scripted{catalog, must.Get(lens.New(catalog)), must.Get(reference.New(catalog.Versions()))})
	}
	return all
}

// A race is the writes of several authors to one record.
type race struct {
	*testing.T
	dice
	seed      uint64
	now, last scripted
	catalogs  []scripted
	contested schema.Slot // every write moves it
	racers    []*racer

	position  uint64
	record    *lens.Record
	chains    lens.Chains
	conflicts []lens.Conflict
	space     *reference.Space
	possible  []reference.Conflict
}

type racer struct {
	name    string
	launch  uint64 // 0 over HTTP
	version uint32
	catalog scripted
	copy    *lens.Record
	seen    uint64
	pending []racingEdit // those that its copy lacks
	sent    int
}

type racingEdit struct {
	op   lens.Op
	from lens.Origin
}

const racingSteps = 600

func newRace(t *testing.T, seed uint64, catalogs []scripted) *race {
	r := &race{T: t, seed: seed, dice: newDice(seed, 0), catalogs: catalogs, now: catalogs[openingReleases-1], last: catalogs[len(catalogs)-1],
		record: new(lens.Record), chains: lens.Chains{}, space: reference.NewSpace()}
	fields := []string{"address", "address", "address", "kilos", "owner", "point", "point", "status", "first_name", "metres", "tags", "note"}
	r.contested = r.now.Version(1).Table("jobs").Field(pick(r.dice, fields)).Slot
	for i := range 3 + r.IntN(6) {
		r.racers = append(r.racers, &racer{name: fmt.Sprint("racer-", i), launch: uint64(min(i, 1)), version: uint32(1 + r.IntN(openingReleases))})
	}
	return r
}

func (r *race) play() {
	create := must.Get(r.now.real.Resolve(1, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "j", Set: map[string]any{"title": "t"}}}))
	r.apply(racingEdit{create[0], lens.Origin{Stamp: lens.Stamp{Version: 1, Author: "founder", Launch: 1}}})
	for _, a := range r.racers {
		r.pull(a)
	}
	for step := range racingSteps {
		r.now = r.catalogs[openingReleases-1+step*(len(r.catalogs)-openingReleases+1)/racingSteps]
		switch a, roll := pick(r.dice, r.racers), r.IntN(10); {
		case a.launch == 0 && r.oneIn(3):
			r.pull(a)
			r.write(a)
			r.push(a)
		case a.launch == 0:
		case roll < 4:
			r.write(a)
		case roll < 8:
			r.push(a)
		default:
			r.pull(a)
		}
	}
	r.compareConflicts()
}

func (r *race) pull(a *racer) {
	a.catalog, a.copy, a.seen = r.now, r.record.Clone(), r.position
	a.pending, a.sent = a.pending[a.sent:], 0
	if r.oneIn(5) || a.launch == 0 {
		a.version = pick(r.dice, r.now.Versions()).Number
	}
}

// write makes an edit on top of what a racer shows. As in a run, one over HTTP has neither a base nor a cursor.
func (r *race) write(a *racer) {
	t, shown := a.catalog.real, a.copy.Clone()
	for i, e := range a.pending {
		e.from.Position, e.from.Revision = a.seen+uint64(i)+1, a.catalog.Revision()
		t.Update(shown, &e.op, 0, &e.from)
	}
	table := a.catalog.Version(a.version).Table("jobs")
	fields := slices.DeleteFunc(slices.Clone(table.Fields), func(f schema.Field) bool {
		return !t.Moves(r.contested, f.Slot) && !t.Moves(f.Slot, r.contested)
	})
	if len(fields) == 0 {
		return
	}
	named := lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: map[string]any{}}
	for first := true; first || r.oneIn(8); first = false {
		field := pick(r.dice, fields)
		def := a.catalog.Slot(field.Slot)
		if named.Set[field.Path] = r.likelyValue(def.Type); !def.Required && def.Default == nil && r.oneIn(10) {
			named.Set[field.Path] = nil
		}
	}
	e := racingEdit{from: lens.Origin{Stamp: lens.Stamp{Version: a.version, Author: a.name, Launch: a.launch}}}
	if a.launch != 0 {
		e.from.Seen = a.seen
	}
	if a.launch != 0 && !r.oneIn(8) {
		named.Base, _ = t.Document(a.version, table.Slot, "j", shown, lens.NewState(t))
	}
	e.op = must.Get(t.Resolve(a.version, []lens.NamedOp{named}))[0]
	for _, earlier := range a.pending {
		for _, set := range earlier.op.Sets {
			if slices.ContainsFunc(e.op.Sets, func(own lens.Set) bool { return t.Moves(own.Slot, set.Slot) }) {
				e.op.Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
			}
		}
	}
	a.pending = append(a.pending, e)
}

// likelyValue returns a value as a run does. But in half of the races there are few to choose from, so that authors
// often agree, or take a change back.
func (r *race) likelyValue(t schema.Type) any {
	if r.seed%2 == 0 {
		return r.value(t)
	}
	switch t.Kind {
	case schema.String:
		pieces := make([]string, 1+r.IntN(3))
		for i := range pieces {
			pieces[i] = pick(r.dice, []string{"1", "2", "ls-1", "open", "wip"})
		}
		return strings.Join(pieces, pick(r.dice, []string{", ", ", ", ",", " "}))
	case schema.Number:
		return float64(r.IntN(3))
	}
	return newDice(r.Uint64N(4), 0).value(t)
}

// push sends a racer's next edit, which may be rejected.
func (r *race) push(a *racer) {
	if a.sent == len(a.pending) {
		return
	} else if a.sent++; !r.oneIn(10) {
		r.apply(a.pending[a.sent-1])
	}
}

// apply gives an edit to both translators. As in the checker, the reference has the last lenses from the start.
func (r *race) apply(e racingEdit) {
	r.position++
	e.from.Position, e.from.Revision = r.position, r.now.Revision()
	r.conflicts = r.now.real.ApplyInSequence(r.record, &e.op, 0, &e.from, r.chains, r.conflicts)

	op := reference.Op{Kind: e.op.Kind.String(), Key: reference.Key{Table: e.op.Table, ID: e.op.ID}, OnTop: history.IsOnTop(e.op.Follows)}
	story := fmt.Sprintf("%d: %s v%d seen %d, revision %d, on top %v:", r.position, e.from.Author, e.from.Version, e.from.Seen, e.from.Revision, op.OnTop)
	for _, set := range e.op.Sets {
		plain := reference.Set{Slot: set.Slot, Value: set.Value.Decode()}
		if story += fmt.Sprintf(" %s[%d] = %#v", r.now.Slot(set.Slot).Name, set.Slot, plain.Value); set.Base != "" {
			plain.Base = new(set.Base.Apply(set.Value).Decode())
			story += fmt.Sprintf(" from %#v", *plain.Base)
		}
		op.Sets = append(op.Sets, plain)
	}
	r.Log(story)
	r.possible = append(r.possible, r.space.Apply(r.last.plain, []reference.Op{op}, &reference.Origin{
		Stamp: reference.Stamp{Position: r.position, Version: e.from.Version, Author: e.from.Author, Launch: e.from.Launch},
		Seen:  e.from.Seen, Head: r.now.Head(), Latest: r.now.Latest(),
		Saw: func(s reference.Stamp) bool { return s.Position <= e.from.Seen || s.Author == e.from.Author },
	})...)
	version := pick(r.dice, r.now.Versions()).Number
	got, _ := r.now.real.Document(version, e.op.Table, "j", r.record, lens.NewState(r.now.real))
	if want := r.space.Read(r.now.plain, version, "jobs", "j")["j"]; !reflect.DeepEqual(got, want) {
		r.Fatalf("version %d reads\n%#v\nand in the reference\n%#v", version, got, want)
	}
}

func (r *race) compareConflicts() {
	shown := r.last.real.Unmerged(r.conflicts...)
	alike := func(c lens.Conflict, p reference.Conflict) bool {
		return c.Lost.Position == p.Lost.Position && c.Won.Position == p.Won.Position && reflect.DeepEqual(c.Lost.Value.Decode(), p.Value)
	}
	for _, c := range shown {
		if !slices.ContainsFunc(r.possible, func(p reference.Conflict) bool { return alike(c, p) }) {
			r.Errorf("the write at %d has not lost %#v to that at %d", c.Lost.Position, c.Lost.Value.Decode(), c.Won.Position)
		}
	}
	for _, p := range r.possible {
		if p.Required && !slices.ContainsFunc(shown, func(c lens.Conflict) bool { return alike(c, p) }) {
			r.Errorf("nobody is told that the write at %d has lost %#v to that at %d", p.Lost.Position, p.Value, p.Won.Position)
		}
	}
}
