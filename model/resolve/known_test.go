package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The base looks just like one that was read through a lens which swapped the parts, where the position is what counts.
func TestARejectedSwapOfPartsLeavesNoTrace(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Lee", "Ada"})
	r.save(r.ana, f.whole, values{"w": "Ada Lee"})
	r.save(r.ana, f.whole, values{"w": "Ida Lee"})
	r.ana.Send(r.ana.Unsent(), lens.RuleRefused)
	r.ana.Sync()
	if got, conflicts := r.read(); len(conflicts) == 0 && !sameMembers(got, []string{"Ida", "Lee"}) {
		must.KnownBug(t, "the name is %v, with no conflict", got)
	}
}
