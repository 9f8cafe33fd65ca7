package space

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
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

// A held edit adds a word. The next adds the same word beside it, and the merge takes the two for one.
func TestAWordThatAHeldEditAddedIsThereTwiceIfItIsRepeated(t *testing.T) {
	y := holdFirst(t, mergedText, "Seal is worn", "Seal is very worn", "Seal is very very worn")
	if y.mend(); y.field(crew, "j", "f") != "Seal is very very worn" && len(y.conflictsIn(crew)) == 0 {
		must.KnownBug(t, "the text is %q", y.field(crew, "j", "f"))
	}
}
