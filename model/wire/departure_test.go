package wire_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A node asks this of each repair that it passes on, and a busy record has hundreds of conflicts.
func TestADepartureIsToldFromARepairWithoutDecodingItsRecord(t *testing.T) {
	record := lens.Address{Key: lens.Key{Table: 4097, ID: "j"}}
	whole := &lens.Record{Born: 1, Conflicts: make([]lens.Conflict, 500)}
	for i := range whole.Conflicts {
		whole.Conflicts[i].Lost.Sets = []lens.Set{{Slot: 4098, Value: lens.True}}
	}
	repair := wire.OwnChange(lens.Effect{Kind: lens.Put, Record: record, Whole: whole})
	departure, empty := wire.OwnChange(lens.Effect{Kind: lens.Drop, Record: record, Space: "south"}), wire.OwnChange()
	if repair.MayDepart() || empty.MayDepart() || !departure.MayDepart() {
		t.Errorf("a repair gives %v, an empty change %v, and a departure %v", repair.MayDepart(), empty.MayDepart(), departure.MayDepart())
	}
	if count := testing.AllocsPerRun(10, func() { repair.MayDepart() }); count > 100 {
		t.Errorf("it takes %v allocations", count)
	}
}
