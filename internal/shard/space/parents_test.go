package space

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A reading has two parents, by references that cascade.
const twoParents = `{create: inspections, fields: {title: string}}, {create: sites}, {create: readings, fields: {note: string,
	job: {type: ref, to: inspections, on_delete: cascade}, site: {type: ref, to: sites, on_delete: cascade}}}`

func reading(kind string, set map[string]any) lens.NamedOp { return op(kind, "readings", "r", set) }

// startWithAReading returns a space in which the reading belongs to the job "wrong", and to a site.
func startWithAReading(t *testing.T) *yard {
	y := startYardOf(t, twoParents)
	y.gets("", office, crew, y.edit(crew, create("wrong"), create("right"), op("create", "sites", "s", nil),
		reading("create", map[string]any{"job": "wrong", "site": "s"})))
	return y
}

// readingIn returns the reading as a space shows it, or nil.
func (y *yard) readingIn(space string) (fields map[string]any) {
	y.view(space, func(v *View) { fields, _ = y.translator.Load().Get(1, "readings", "r", v) })
	return fields
}

func TestALateEditLeavesNoRecordWithoutItsParent(t *testing.T) {
	for name, c := range map[string]struct {
		moved []string
		want  lens.Code
		space string
		job   string
	}{
		"the new parent has moved": {[]string{"right"}, lens.RecordMissing, crew, "wrong"},
		"the child has moved":      {[]string{"wrong"}, lens.RecordMissing, otherCrew, "wrong"},
		"both have":                {[]string{"right", "wrong"}, "", otherCrew, "right"},
	} {
		t.Run(name, func(t *testing.T) {
			y := startWithAReading(t)
			late := y.edit(crew, reading("update", map[string]any{"job": "right", "site": "s"}))
			for _, id := range c.moved {
				y.tour(id, crew, otherCrew)
			}
			if y.gets(c.want, van, crew, late); y.readingIn(c.space)["job"] != c.job {
				t.Errorf("the reading is %v", y.readingIn(c.space))
			}
		})
	}
}

func TestAChildIsNotCreatedUnderAParentThatItCannotFollow(t *testing.T) {
	y := startWithAReading(t)
	y.tour("right", crew, otherCrew)
	child := func(job string) lens.NamedOp { return op("create", "readings", "new", map[string]any{"job": job}) }
	stranger := Writer{"stranger", "phone", 1}
	y.gets(lens.RecordMissing, stranger, crew, y.edit(crew, child("right")))
	y.gets("", stranger, crew, y.edit(crew, child("yet to be created")))
}

func TestALateEditMayLinkARecordThatHasReturnedToOneThatStayed(t *testing.T) {
	y := startWithAReading(t)
	late := y.edit(crew, op("create", "readings", "new", map[string]any{"job": "right", "site": "s"}))
	y.tour("right", crew, otherCrew, crew)
	y.gets("", van, crew, late)
}

func TestARecordThatADeleteHidesArrivesDeleted(t *testing.T) {
	y := startWithAReading(t)
	deletion := y.edit(crew, op("delete", "sites", "s", nil))
	y.gets("", van, crew, y.edit(crew, reading("update", map[string]any{"note": "Unseen"})))
	y.gets("", office, crew, deletion)
	if y.tour("wrong", crew, otherCrew); y.readingIn(otherCrew) != nil {
		t.Fatalf("the new space shows %v", y.readingIn(otherCrew))
	}
	y.view(otherCrew, func(v *View) {
		var burials []lens.Conflict
		for c := range v.ConflictsAbout(0, func(schema.Slot, string) bool { return true }) {
			burials = slices.AppendSeq(burials, y.translator.Load().Expand(c, v))
		}
		if len(burials) != 1 || burials[0].Lost.Author != van.Author {
			t.Errorf("the conflicts in the new space are %+v", burials)
		}
	})
	if y.gets("", office, otherCrew, y.edit(otherCrew, reading("restore", nil))); y.readingIn(otherCrew)["note"] != "Unseen" {
		t.Errorf("once it is restored, the reading is %v", y.readingIn(otherCrew))
	}
}

func TestAMoveDeletesNothingThatTheDeleterStillShows(t *testing.T) {
	y := startYardOf(t, `{create: inspections, fields: {title: string}}, {create: sites},
		{create: readings, fields: {job: {type: ref, to: inspections, on_delete: cascade}, site: string}}`,
		`{alter: readings.site, type: ref, to: sites, on_delete: cascade}`)
	y.gets("", office, crew, y.edit(crew, create("j"), op("create", "sites", "s", nil), reading("create", map[string]any{"job": "j", "site": "s"})))
	y.gets("", office, crew, y.edit(crew, op("delete", "sites", "s", nil)))
	if y.tour("j", crew, otherCrew); y.readingIn(otherCrew) == nil {
		t.Error("version 1 has lost the reading")
	}
}

// Had the edit come before the move, it would have been applied, and the reading would then have gone with its job.
func TestALateEditMayChangeTheParentThatStayed(t *testing.T) {
	y := startWithAReading(t)
	y.gets("", office, crew, y.edit(crew, op("create", "sites", "other", nil)))
	changesSite := y.edit(crew, reading("update", map[string]any{"site": "other", "note": "Leak"}))
	leavesJob := y.edit(crew, reading("update", map[string]any{"site": "s", "job": nil}))
	y.tour("wrong", crew, otherCrew)
	if y.gets("", van, crew, changesSite); y.readingIn(otherCrew)["note"] != "Leak" {
		t.Errorf("the reading is %v", y.readingIn(otherCrew))
	}
	y.gets(lens.RecordMissing, van, crew, leavesJob)
}

// To save a whole record writes both of its references. The new space has a site of its own with that id, and the reading is already below it.
func TestALateEditMayRepeatAParentThatDidNotComeWithItsRecord(t *testing.T) {
	y := startWithAReading(t)
	late := y.edit(crew, reading("update", map[string]any{"job": "wrong", "site": "s", "note": "Leak"}))
	y.tour("wrong", crew, otherCrew)
	y.gets("", office, otherCrew, y.edit(otherCrew, op("create", "sites", "s", nil), op("create", "sites", "theirs", nil)))
	if y.gets("", van, crew, late); y.readingIn(otherCrew)["note"] != "Leak" {
		t.Errorf("the reading is %v", y.readingIn(otherCrew))
	}
	late = y.edit(crew, reading("update", map[string]any{"site": "theirs"}))
	late.Seen = 1
	y.gets(lens.Forbidden, van, crew, late)
}
