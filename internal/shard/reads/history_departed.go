package reads

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A record's edits stay in the logs of the spaces where they were made, whose readers differ. So each space serves its own part of
// the history, and names the others. The copy that it keeps of a departed record says only which entries that had.

// departedRow finds a row of a composite among the records that have left the space.
func (s *scene) departedRow() (lens.Row, bool) {
	if !s.Departed {
		return lens.Row{}, false
	}
	return s.t.Row(s.Version, s.Collection, s.ID, move.AllDeparted(s.View))
}

// departedHistory reads what was done here to the record ID, if it has left the space.
func (s *scene) departedHistory(item string) (model.History, *model.Problem) {
	key := lens.Key{Table: s.table.Slot, ID: s.ID}
	owner, _ := seat.Read(s.View, key).Owner()
	wasHere := !owner.IsHere() && owner.Moved && owner.Left != 0
	if !s.Departed || !wasHere || owner.Erased {
		return model.History{}, s.noRecord(nil)
	}
	family := move.LeftAt(s.View, owner.Left)
	record := family.Record(key.Table, key.ID)
	hasExpired := !record.Exists()
	if hasExpired {
		record = &lens.Record{Born: lens.MaxOps} // as old as the log
	}
	h := s.newChronicle(item, family)
	h.gather(s.table, s.ID, record, false)
	page := h.read()
	if page.MovedTo = owner.Pointer; hasExpired {
		page.Complete, page.Trimmed = false, true
	}
	return page, nil
}

// formerSpaces returns the other spaces that a record which is here has left, in the order in which it first did.
func (s *scene) formerSpaces(key lens.Key, record *lens.Record) []string {
	if record.Arrived == 0 {
		return nil
	}
	past := seat.PastOf(s.View, lens.Address{Key: key, Home: record.Home})
	return slices.DeleteFunc(past.Spaces(), func(name string) bool { return name == s.Space })
}

// isTrimmed reports whether the log may have lost an edit that was made to a record while it was in this space.
func (s *scene) isTrimmed(key lens.Key, record *lens.Record, born uint64) bool {
	if born > s.Floor() {
		return false
	} else if record.Arrived <= s.Floor() || record.Home == "" {
		return true
	}
	return seat.PastOf(s.View, lens.Address{Key: key, Home: record.Home}).MayHaveLeft(s.Space, 0)
}
