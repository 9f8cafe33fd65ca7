package decide

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// noteLosers keeps the notices of the edit that has just been logged, and notes where it has opened conflicts on records that have moved.
func (w *work) noteLosers(effects []lens.Effect) {
	for i := range effects {
		effect := &effects[i]
		record := w.edit.Ops[effect.Op].Address
		notice.Keep(w.tx, w.stamp.Position, record, effect.Notices)
		for _, c := range effect.Notices {
			w.hasNotices = notice.Send(w.tx, record, c) || w.hasNotices
		}
		if effect.Record.ID != "" {
			record = effect.Record
		}
		if len(effect.Opened)+len(effect.Overwrote) == 0 || w.conflicted[record.Key] != 0 || w.seats.Read(w.tx.View, record.Key) == nil {
			continue
		} else if w.conflicted == nil {
			w.conflicted = map[lens.Key]uint64{}
		}
		w.conflicted[record.Key] = w.stamp.Position
	}
}

// noteEndings comes just before an edit is applied. It keeps an ending of each conflict that the edit closes with no notice.
func (w *work) noteEndings(effects []lens.Effect) {
	for i := 0; w.book.Scopes != nil && i < len(effects); i++ {
		effect := &effects[i]
		if len(effect.Closed) == 0 {
			continue
		}
		key, isClosed := cmp.Or(effect.Record.Key, w.edit.Ops[effect.Op].Key), lens.SetOf(effect.Closed)
		for _, c := range effect.Notices {
			delete(isClosed, c.ID())
		}
		record := w.marks.Record(key.Table, key.ID)
		for j := 0; record != nil && j < len(record.Conflicts); j++ {
			if c := &record.Conflicts[j]; isClosed[c.ID()] {
				notice.KeepEnding(w.tx, w.stamp.Position, lens.Address{Key: key, Home: record.Home}, c)
			}
		}
	}
}

// tellLosers queues notices of those conflicts for the losers who wrote to other spaces. All the work's edits must be in the log.
func (w *work) tellLosers() {
	for key, from := range w.conflicted {
		owner, _ := w.seats.Read(w.tx.View, key).Owner()
		for _, c := range w.tx.Conflicts(key) {
			if c.Position() >= from {
				w.hasNotices = notice.Send(w.tx, lens.Address{Key: key, Home: owner.Home}, c.Notice(false)) || w.hasNotices
			}
		}
	}
}

// TakeNotices reports whether a shard has queued notices for other spaces since the last call.
func (d *Decider) TakeNotices(shard uint32) bool {
	_, ok := d.noticed.LoadAndDelete(shard)
	return ok
}
