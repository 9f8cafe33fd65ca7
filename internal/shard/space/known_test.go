package space

import (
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
