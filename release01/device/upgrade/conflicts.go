package upgrade

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// NameOfEdits names a conflict by all that release 0.1 kept of one that was dismissed: the device's own edit, and when the other was made.
func NameOfEdits(own, other *lens.Stamp) string {
	return fmt.Sprint(own.Op.Writer, own.Op.Seq, other.Time)
}

// A write is one side of a conflict, as the name of a dismissed one has it.
type write struct{ launch, seq, time, slot uint64 }

func writeOf(c *oldlens.Cell) write {
	return write{c.Launch, min(c.Launch, 1) * oldlens.Untag(c.Launch, c.Seq), c.Time, uint64(c.Slot)}
}

func (w write) stamp() *lens.Stamp {
	return &lens.Stamp{Op: lens.OpKey{Writer: w.launch, Seq: w.seq}, Time: w.time}
}

// conflicts opens those that release 0.1 shows. The server never heard that the others were dismissed, and will send them again.
func (r *reader) conflicts() error {
	names := func(lost, won write) []string {
		return []string{NameOfEdits(lost.stamp(), won.stamp()), NameOfEdits(won.stamp(), lost.stamp())}
	}
	settled := map[[2]write]bool{}
	err := r.each("settled", func(_ string, name []byte) error {
		var kind, table, values string
		var lost, won write
		_, err := fmt.Sscan(string(name), &kind, &table, &values,
			&lost.launch, &lost.seq, &lost.time, &lost.slot, &won.launch, &won.seq, &won.time, &won.slot)
		settled[[2]write{lost, won}] = true
		for _, name := range names(lost, won) {
			r.Dismissed[name] = true
		}
		return err
	})
	if err != nil {
		return err
	}

	// The keys of a space's conflicts are in the order of its log, which is that of each record's chained ones.
	chains := map[string]*oldlens.ConflictReader{}
	return r.each("conflict", func(name string, data []byte) error {
		var stored oldlens.Conflict
		var dismissed []string
		row := oldwire.NewReader(string(data))
		if oldwire.ReadConflict(&stored, &row); stored.Kind == oldlens.Chained {
			_, dismissed = row.Text(), oldwire.ReadList(&row, func(part *string, r *oldwire.Reader) { *part = r.Text() })
		}
		space, _, _ := strings.Cut(name, "/")
		s := r.Spaces[space]
		if row.Done() != nil || s == nil {
			return row.Done()
		} else if chains[space] == nil {
			chains[space] = r.Old.NewConflictReader()
		}
		losses := r.Old.Expand(stored, s.was)
		if stored.Kind == oldlens.Chained {
			losses = slices.Values(chains[space].Losses(stored))
		}
		for each := range losses {
			key, lost, won := cells.KeyOf(each.Table, each.ID), writeOf(&each.Lost), writeOf(&each.Won)
			isDismissed := settled[[2]write{lost, won}] || slices.Contains(dismissed, fmt.Sprint(each.Lost.Position, each.Lost.Slot))
			// One whose record has left comes with that record's next download.
			if was := r.oldRecord(space, key); was != nil && !isDismissed && each.Concerns(r.author) && !r.Old.Merged(&each) {
				r.Open(&each, was, s.Records.Record(key.Table, key.ID))
				for _, name := range names(lost, won) { // what two edits did to several fields is now one conflict
					delete(r.Dismissed, name)
				}
			}
		}
		return nil
	})
}
