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

// Two jobs with one id both move in. The backup is from between them, or there is none, as after an unsafe recovery.
// Or a new job is made under the id of a lost one, and is taken for that one, made again.
func TestAnEditToALostRecordReachesNoNamesakeThoughTheSpaceCannotTellThemApart(t *testing.T) {
	for name, story := range map[string][]string{
		"both moved in":        {"move in", "leave", "backup", "move in", "edit", "restore"},
		"a new one has the id": {"other", "backup", "create", "edit", "restore", "create"},
		"no restore point":     {"create", "edit", "leave", "create"},
	} {
		t.Run(name, func(t *testing.T) {
			y, edit := playRestore(t, story...)
			wrong := map[string]string{"both moved in": otherCrew, "a new one has the id": crew, "no restore point": crew}[name]
			if y.send(van, crew, edit); y.field(wrong, "j", "notes") == "Leaks" {
				must.KnownBug(t, "the other job has the edit")
			}
		})
	}
}

// A restore has lost the addition of a saw. A colleague's write, which had seen it, comes before it is made again.
func TestAnAdditionThatComesAfterAChangeInAnotherFormIsAConflict(t *testing.T) {
	for name, writes := range map[string][2]toolsWrite{
		"replaced in another old version": {{1, "saw new", "drill bent"}, {2, "", "saw new"}},
		"changed in another old version":  {{1, "saw new", "saw worn"}, {2, "", "saw new"}},
		"changed by an old app":           {{1, "saw new", "saw worn"}, {3, "", "saw new"}},
		"changed by a new app":            {{3, "saw new", "saw worn"}, {1, "", "saw new"}},
	} {
		t.Run(name, func(t *testing.T) {
			if !isToldOfASaw(t, writes[0], writes[1]) {
				must.KnownBug(t, "the new saw is back beside the other tool, and the colleague is not told")
			}
		})
	}
}

// The van's job passes through three spaces. In one, another job takes its id and leaves more often than is remembered.
func TestALateChildGoesToNoNamesakeThatHasMovedMoreOftenThanIsRemembered(t *testing.T) {
	for name, space := range map[string]string{"first": crew, "second": otherCrew, "third": thirdCrew} {
		t.Run(name, func(t *testing.T) {
			y, photo := startYard(t, "j"), photoOf("p", "j")
			photo.Set = latePhoto("p").Set
			made := y.edit(crew, photo)
			y.tour("j", crew, otherCrew, thirdCrew, "crew/fourth")
			y.gets("", office, space, y.edit(space, op("create", "inspections", "j", nil)))
			for range maxAddresses {
				y.tour("j", space, "crew/fifth", space)
			}
			if verdict := y.send(van, crew, made); y.urlOf(space, "p") == "late" {
				must.KnownBug(t, "the other job has the photo, and the verdict is %q", verdict.Code)
			}
		})
	}
}

// The restore loses the second job, for which the edit was made. The first, which the backup has, is then erased.
func TestAnEditToALostRecordOutlivesTheErasureOfANamesake(t *testing.T) {
	y, edit := playRestore(t, "create", "backup", "leave", "create", "edit", "restore", "erase")
	if code := y.send(van, crew, edit).Code; code == lens.RecordErased {
		must.KnownBug(t, "the edit loses its values with a job that it was not for")
	} else if code != lens.RecordMissing {
		t.Errorf("the verdict is %q", code)
	}
}

// The backup has the first job, and the restore loses the one that the edit is for. The first then moves twice.
func TestAnEditToALostRecordReachesNoNamesakeThatTheBackupHadAndThatMovesOn(t *testing.T) {
	for wrong, story := range map[string][]string{
		otherCrew: {"other", "create", "leave", "backup", "create", "second leaves", "create", "edit", "restore", "return", "leave"},
		crew:      {"other", "move in", "backup", "leave", "return", "leave", "move in", "edit", "restore", "leave", "return"},
	} {
		t.Run(wrong, func(t *testing.T) {
			y, edit := playRestore(t, story...)
			if y.send(van, crew, edit); y.field(wrong, "j", "notes") == "Leaks" {
				must.KnownBug(t, "the first job has the edit")
			}
		})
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
