package reference_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A partWrite sets a postcode, or one of its two parts. It has no base if that is empty.
type partWrite struct {
	author, field string
	value, base   any
	seen          uint64
}

// playParts plays some writes to one record on both implementations. With long names, a write soon has a chained conflict.
func playParts(w *world, nameBytes int, writes ...partWrite) {
	playSplits(w, nameBytes, map[string]uint32{"postcode": 1, "district": 2, "sector": 2}, []string{
		"{version: 1, steps: [{create: c, fields: {postcode: string}}]}",
		"{version: 2, steps: [" + splitPostcode + "]}",
	}, writes)
}

const splitPostcode = `{split: c.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}`

// playAddresses is [playParts] for a postcode that is itself a part of an address.
func playAddresses(w *world, writes ...partWrite) {
	playSplits(w, 0, map[string]uint32{"address": 1, "street": 2, "postcode": 2, "district": 3, "sector": 3}, []string{
		"{version: 1, steps: [{create: c, fields: {address: string}}]}",
		`{version: 2, steps: [{split: c.address, into: [street, postcode], separator: ", ", rest: street}]}`,
		"{version: 3, steps: [" + splitPostcode + "]}",
	}, writes)
}

// playSplits plays each write at the version that versions gives for its field.
func playSplits(w *world, nameBytes int, versions map[string]uint32, migrations []string, writes []partWrite) {
	catalog, steps := schema.NewCatalog(), []story.Step(nil)
	for _, source := range migrations {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog, steps = must.Get(catalog.Apply(must.Get(entry, err))), append(steps, story.Step{Do: story.Migrate, Entry: &entry})
	}
	translator := must.Get(lens.New(catalog))
	for i, write := range writes {
		op, version := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{write.field: write.value}}, versions[write.field]
		if i == 0 {
			op.Op = "create"
		}
		ops := must.Get(translator.Resolve(version, []lens.NamedOp{op}))
		if i > 0 && write.base != "" { // which may equal the value, as a device's can
			ops[0].Sets[0].Base = value.MakeDiff(must.Get(value.Encode(write.base)), ops[0].Sets[0].Value)
		}
		steps = append(steps, story.Step{Do: story.Edit, Version: version, Ops: ops,
			Position: uint64(i + 1), Author: write.author + strings.Repeat("x", nameBytes), Launch: 1, Seen: write.seen, Revision: uint64(len(migrations))})
	}
	w.play(steps)
}

// Di replaces Cy's district, and Cy must be told. Ana's district had gone already, so it is not lost a second time.
func TestAWholeIsNotLostToAWriteThatReplacesALaterPart(t *testing.T) {
	w := newWorld(t)
	var required []uint64
	w.applied = func(step story.Step, possible []reference.Conflict) {
		w.compareConflicts(0, step, possible)
		required = nil
		for _, c := range slices.DeleteFunc(possible, func(c reference.Conflict) bool { return !c.Required }) {
			required = append(required, c.Lost.Position)
		}
	}
	playParts(w, 500,
		partWrite{"office", "postcode", "unsplit", "", 0},
		partWrite{"ana", "postcode", "b-1", "", 0},
		partWrite{"cy", "district", "b", "b", 2},
		partWrite{"bo", "postcode", "other", "unsplit", 1},
		partWrite{"di", "district", "e", nil, 1},
	)
	if !slices.Equal(required, []uint64{3}) {
		t.Errorf("the authors of the writes at %v must be told of the last, want only that at 3", required)
	}
}

// Cy replaces the district of Ana's postcode, and Bo its sector. She is told of that, so Cy's next district need not tell her again.
func TestAWholeThatHasLostNeedsTellingOnlyOnce(t *testing.T) {
	w := newWorld(t)
	var demands []reference.Conflict
	var told []uint64
	w.applied = func(step story.Step, possible []reference.Conflict) {
		demands = slices.DeleteFunc(possible, func(c reference.Conflict) bool { return !c.Required })
		for _, c := range w.player.State.Translator().Unmerged(w.player.Conflicts...) {
			if c.Lost.Position == 4 {
				told = append(told, step.Position)
			}
		}
	}
	playParts(w, 500,
		partWrite{"office", "postcode", "unsplit", "", 0},
		partWrite{"di", "sector", nil, "", 0},
		partWrite{"ana", "district", nil, nil, 1},
		partWrite{"ana", "postcode", "d-3", nil, 0},
		partWrite{"cy", "district", "4", "d", 4},
		partWrite{"bo", "postcode", nil, "unsplit", 1},
		partWrite{"cy", "district", "6", nil, 3},
	)
	if !slices.Equal(told, []uint64{6}) || len(demands) != 1 || !demands[0].Once {
		t.Errorf("Ana is told at %v, and the last write must tell of %v", told, demands)
	}
}

// Ana corrects the district. Bo empties the sector, which the pattern does not allow, so Cy's stale district cannot merge, and puts the old one back.
func TestAnUnchangedPartThatPutsAnOldValueBackIsAConflict(t *testing.T) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(0, step, possible) }
	playParts(w, 0,
		partWrite{"office", "postcode", "a-0", "", 0},
		partWrite{"ana", "postcode", "b-1", "a-0", 1},
		partWrite{"bo", "sector", "", "1", 2},
		partWrite{"cy", "district", "a", "a", 1},
	)
	told := w.player.State.Translator().Unmerged(w.player.Conflicts...)
	if district := w.space.Read(w.last, 2, "c", "r")["r"]["district"]; district != "b" && (len(told) != 1 || told[0].Lost.Position != 2) {
		t.Errorf("the district is %v, and the conflicts are %v", district, told)
	}
}

// Bo's street merges by reading Ana's postcode, so her cell outlasts his first postcode, and may lose to his second too.
func TestTheReferenceKeepsATrackedCellThatAContestHasRead(t *testing.T) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(0, step, possible) }
	playAddresses(w,
		partWrite{"office", "address", "High St, unsplit", "", 0},
		partWrite{"ana", "address", "Mill 0, unsplit", "High St, unsplit", 1},
		partWrite{"bo", "district", "b", "", 1},
		partWrite{"ana", "postcode", "p 2", "", 1},
		partWrite{"bo", "street", "Low 3", "High St", 1},
		partWrite{"bo", "postcode", "p 4", "", 1},
		partWrite{"bo", "postcode", "p 5", "", 1},
	)
}

// Ana's postcode holds the separator, so Bo's address is tracked. Di overwrites parts of it, and Bo is told. Ana's second
// postcode must not tell him again, whether its conflict is listed or, as with long names, chained.
func TestAChainedConflictSparesATrackedWholeAsAListedOneDoes(t *testing.T) {
	isToldAgain := func(nameBytes int) (isTold bool) {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) {
			shown := w.player.State.Translator().Unmerged(w.player.Conflicts...)
			isTold = slices.ContainsFunc(shown, func(c lens.Conflict) bool { return c.Lost.Position == 3 })
			if step.Position == 7 && len(possible) > 0 {
				t.Errorf("the reference allows the last write %v", possible)
			}
		}
		playSplits(w, nameBytes, map[string]uint32{"address": 1, "street": 2, "city": 2, "postcode": 2, "district": 3}, []string{
			"{version: 1, steps: [{create: c, fields: {address: string}}]}",
			`{version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", ", rest: street}]}`,
			"{version: 3, steps: [" + splitPostcode + "]}",
		}, []partWrite{
			{"office", "address", nil, "", 0},
			{"ana", "postcode", "35560, wip ", "53.5,11209,ls-1", 1},
			{"bo", "address", "open, 10445, 41176, 36851", "", 1},
			{"di", "district", "53.5, 16727, New,  wip ", "done,22064", 1},
			{"di", "city", "53544,ask Sam,ls-1,85117", nil, 1},
			{"di", "street", "ask Sam, 53.5, 58089", "-1.25", 1},
			{"ana", "postcode", "Zoë, -1.25", "35560, wip ", 1},
		})
		return isTold
	}
	if isToldAgain(0) {
		t.Error("a listed conflict says that Bo's address has lost to Ana's second postcode")
	}
	if isToldAgain(3000) {
		t.Error("a chained conflict says that Bo's address has lost to Ana's second postcode")
	}
}
