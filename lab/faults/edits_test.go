package faults

import (
	"errors"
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
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// The two translators were written apart. If they disagree, this says so in a second, and with no
// cluster to suspect.
func TestTheReferenceAgreesWithTheFold(t *testing.T) {
	releases, err := newReleases()
	must.Do(t, err)
	apps := releases.apps
	real, err := lens.New(apps)
	must.Do(t, err)
	plain, err := reference.New(apps.Versions())
	must.Do(t, err)
	d, state, space := newDice(1, 0), lens.NewState(real), reference.NewSpace()
	// Each author sees the space through a copy that it brings up to date now and then.
	type author struct {
		copy *lens.State
		seen uint64
	}
	authors, merged := map[string]*author{}, 0
	verdicts := map[lens.Code]int{}

	for position := uint64(1); position <= 20_000; position++ {
		version := pick(d, apps.Versions()).Number
		named := d.edit(apps, version)
		name := fmt.Sprint("author-", d.IntN(5))
		if authors[name] == nil || d.oneIn(100) {
			authors[name] = &author{lens.NewState(real), position - 1}
			for table := range state.Tables() {
				for id, record := range state.Records(table) {
					authors[name].copy.Put(table, id, record.Clone())
				}
			}
		}
		a := authors[name]
		ops, err := real.Resolve(version, named)
		must.Do(t, err)
		for i, op := range named {
			if shown, _ := a.copy.Get(version, op.Collection, op.ID); op.Op == "update" && shown != nil {
				giveBases(&ops[i], apps.Version(version).Table(op.Collection), shown)
			}
			named[i].Base = real.Bases(version, &ops[i])
		}
		from := &lens.Origin{Stamp: lens.Stamp{Position: position, Version: version, Author: name, Launch: 1}, Seen: a.seen, Revision: apps.Revision()}
		_, _ = a.copy.Edit(ops, from) // if it is rejected, the author does not see it
		var code lens.Code
		conflicts, err := state.Edit(ops, from)
		if err != nil {
			rejection, _ := errors.AsType[*lens.Error](err)
			code = rejection.Code
		}
		verdicts[code]++
		plainOps, err := plain.Resolve(version, history.Ops(named))
		must.Do(t, err)
		if want := space.Decide(plain, version, plainOps); want != string(code) {
			t.Fatalf("%+v at version %d: the fold says %q, and the reference %q", named, version, code, want)
		}
		if code == "" {
			possible := space.Apply(plain, space.Kept(plain, version, plainOps), &reference.Origin{
				Stamp: reference.Stamp{Position: position, Version: version, Author: name, Launch: 1}, Seen: a.seen,
				Saw:  func(s reference.Stamp) bool { return s.Position <= a.seen || s.Author == name },
				Head: apps.Head(), Latest: apps.Latest(),
			})
			shown := real.Unmerged(conflicts...)
			merged += max(len(conflicts)-len(shown), 0)
			compareConflicts(t, shown, possible)
		}
		reader, id := pick(d, apps.Versions()).Number, d.record()
		got, _ := state.Get(reader, "jobs", id)
		if want := space.Read(plain, reader, "jobs", id)[id]; !reflect.DeepEqual(got, want) {
			t.Fatalf("version %d reads\n%#v\nand in the reference\n%#v", reader, got, want)
		}
	}
	if merged < 50 || verdicts[""] < 10_000 || verdicts[lens.RecordMissing] == 0 || verdicts[lens.RecordDeleted] == 0 {
		t.Errorf("the workload's verdicts are %v, and %d conflicts merged", verdicts, merged)
	}
}

// giveBases gives each set the value that a record shows as its base, even if the two are equal, as a device may.
func giveBases(op *lens.Op, table *schema.Table, shown map[string]any) {
	for i, set := range op.Sets {
		for _, field := range table.Fields {
			seen := any(shown)
			for name := range strings.SplitSeq(field.Path, ".") {
				object, _ := seen.(map[string]any)
				seen = object[name]
			}
			if field.Slot == set.Slot {
				op.Sets[i].Base = value.MakeDiff(must.Get(value.Encode(seen)), set.Value)
			}
		}
	}
}

func compareConflicts(t *testing.T, shown []lens.Conflict, possible []reference.Conflict) {
	alike := func(c lens.Conflict, p reference.Conflict) bool {
		return c.ID == p.ID && c.Lost.Position == p.Lost.Position
	}
	for _, c := range shown {
		if c.Kind == lens.Overwrite && !slices.ContainsFunc(possible, func(p reference.Conflict) bool { return alike(c, p) }) {
			t.Fatalf("the fold shows a conflict that the reference does not allow: %+v", c)
		}
	}
	for _, p := range possible {
		if p.Required && !slices.ContainsFunc(shown, func(c lens.Conflict) bool { return alike(c, p) }) {
			t.Fatalf("the fold hides a conflict that the reference requires: %+v", p)
		}
	}
}
