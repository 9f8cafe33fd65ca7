package space

import (
	"strconv"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests show bugs that are still open. See the known issues in the README.

// Each write of the copy takes a quarter of an hour, in which all that has been sent changes (P18).
func TestACopyOfAShardThatChangesFasterThanItIsSentKeepsNoErasedValues(t *testing.T) {
	if longest := everyRowKeepsChanging(t); longest > 3 {
		must.KnownBug(t, "the copy keeps erased values for as long as it takes to send the changes twice")
	}
}

// An admin uploads a file, and will name it in an edit tomorrow. Mallory knows its hash.
func TestALateEditSparesAFileThatAnAdminUploadedLongAgo(t *testing.T) {
	if lateEditErasesAdminsFile(t, 31*time.Minute) {
		must.KnownBug(t, "the file is erased")
	}
}

// A job and a site both end in one space, the job by way of a third. A late edit gives the site's reading to that job (P16).
func TestALateEditMayLinkTwoRecordsThatMovedByDifferentWays(t *testing.T) {
	y := startWithAReading(t)
	y.gets("", office, crew, y.edit(crew, op("create", "sites", "s2", nil), op("create", "readings", "r2", map[string]any{"site": "s2"})))
	late := y.edit(crew, op("update", "readings", "r2", map[string]any{"job": "right"}))
	y.tour("right", crew, thirdCrew, otherCrew)
	y.carry(y.begin(&Move{From: crew, To: otherCrew, Record: wire.Key{Table: y.catalog().Version(1).Table("sites").Slot, ID: "s2"}}))
	if verdict := y.send(van, crew, late); verdict.Code != "" {
		must.KnownBug(t, "the edit is rejected as %s", verdict.Code)
	}
}

func TestTheIDsOfMovedItemsAreErasedThoughAnotherArrayStays(t *testing.T) {
	d := startErasingParts(t, "photos: {type: array, of: {id: string}}, ", "{extract: inspections.photos, into: photos, parent: job}, ")
	if d.eraseParts(); d.mentions("SECRET") {
		must.KnownBug(t, "the id of a part is left")
	}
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
			y.execute(plan.Add(crew, "ops", 1))
			y.view(crew, func(v *View) {
				if v.IsErased(root) && v.Count() > 0 {
					must.KnownBug(t, "the root has gone, and %d of its children are left", v.Count())
				}
			})
		})
	}
}

// A job goes from the crew to a third space and back. It gets a folder, and goes there again by way of another space.
// The erasure comes back to the crew from each of those two, and a device can read the crew's log between the visits (P2).
func TestAnErasureLeavesNoChildInAnEarlierSpacesLogWithoutItsParent(t *testing.T) {
	y := startYardOf(t, `{create: inspections, fields: {within: {type: ref, to: inspections, on_delete: cascade}}}`)
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", "job", nil)))
	y.tour("job", crew, thirdCrew, crew)
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", "folder", map[string]any{"within": "job"})))
	y.tour("job", crew, otherCrew, thirdCrew)
	q := ErasureQuestion{Space: thirdCrew, Root: y.inspection("job")}
	y.eraseIn(q)
	plan := must.Get(PlanErasure.Answer(must.Get(y.Query(must.Get(PlanErasure.Query(q))))))
	y.eraseIn(ErasureQuestion{Space: crew, Root: q.Root, Next: thirdCrew, Records: plan.Incomers, Identities: plan.Identities})
	y.steps()
	y.view(crew, func(v *View) {
		exists := map[string]bool{}
		for change := range v.Log(0) {
			for _, edit := range v.edits(change) {
				for _, op := range edit.Ops {
					exists[op.ID] = op.Kind != lens.Purge
				}
				if exists["folder"] && !exists["job"] {
					must.KnownBug(t, "at position %d the log has the folder, and not the job", change.Position)
				}
			}
		}
	})
}

// The van has seen the first job leave, and has made a second. An unsafe recovery brings the first back, and leaves no restore point.
func TestACreateThatIsSentAfterAnUnsafeRecoveryChangesNoEarlierRecordWithItsID(t *testing.T) {
	y := startYard(t, "j")
	recovered := y.restoredBy(t, func(item Item) []Item { return []Item{item} })
	y.tour("j", crew, otherCrew)
	edit := y.edit(crew, op("create", "inspections", "j", map[string]any{"notes": "Second"}))
	edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7, New: true}).WithBefore(edit.Seen)
	if recovered.send(van, crew, edit); recovered.field(crew, "j", "notes") == "Second" {
		must.KnownBug(t, "the first job has the second one's notes")
	}
}
