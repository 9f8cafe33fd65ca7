package decide

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// recentRejections is what has been read about the rejected edits that a run's author may have had on show. Each op whose base
// may come from such an edit asks for them, so a run in which all are rejected must not read them for each.
type recentRejections struct {
	run *Run
	// stored are the results of [work.storedRejections]. Receipts are saved only when the run ends, so they hold until then.
	stored map[lens.Numbered]positions
	// own are those of the run itself, among its edits before the number ownEnd.
	own    positions
	ownEnd uint64
	// edits are those that have been decoded. One that is no longer kept, or is another author's, is nil.
	edits map[uint64]*resolve.RejectedEdit
	// taken is the result of [work.takenIDs]. An op that was made before its device heard of a rejection names the create itself.
	taken map[lens.Key]lens.Stamp
}

// positions are those of the last maxUnappliedEdits of some rejections, in order.
type positions []uint64

// with adds the rejections that a verdict has among the numbers from one on.
func (p positions) with(v wire.Verdict, from uint64) positions {
	end := v.Seq + v.Count
	if v.Code == "" || v.At.Position == 0 {
		return p
	}
	for seq := max(from, end-min(v.Count, maxUnappliedEdits)); seq < end; seq++ {
		p = append(p, v.Of(seq).At.Position)
	}
	return p.last()
}

func (p positions) last() positions {
	slices.Sort(p)
	return p[max(len(p)-maxUnappliedEdits, 0):]
}

func (w *work) recent() *recentRejections {
	if w.recentRejections.run != w.run {
		w.recentRejections = recentRejections{run: w.run, stored: map[lens.Numbered]positions{}, edits: map[uint64]*resolve.RejectedEdit{}}
	}
	return &w.recentRejections
}

// rejectedAt returns the last rejections among a writer's recent edits before some number, and in the present run if that is its own.
func (w *work) rejectedAt(before lens.Numbered) positions {
	all := slices.Clone(w.storedRejections(before))
	if before.Writer == w.run.Writer && !w.isGuest() { // a guest is decided as if it had come alone
		all = append(all, w.ownRejections()...).last()
	}
	return all
}

func (w *work) storedRejections(before lens.Numbered) positions {
	found, isRead := w.recent().stored[before]
	if !isRead {
		rs := readReceipts(w.tx.View, w.request.Subject, before.Writer)
		for _, v := range rs.rows(isVerdict, max(before.Seq, recentEdits+1)-recentEdits, before.Seq) {
			found = found.with(cut(v, 0, before.Seq), 0) // the rest of a row was not on show
		}
		w.recent().stored[before] = found
	}
	return found
}

func (w *work) ownRejections() positions {
	r, unread := w.recent(), len(w.decided)
	for unread > 0 && w.decided[unread-1].Seq+w.decided[unread-1].Count > r.ownEnd {
		unread--
	}
	for _, v := range w.decided[unread:] {
		r.own, r.ownEnd = r.own.with(v, r.ownEnd), v.Seq+v.Count
	}
	return r.own
}

// rejections gives the last rejected edits of an op's author that the op's cursor has not reached.
func (w *work) rejections(op *lens.Op) resolve.Rejections {
	all := w.rejectedAt(lens.Numbered{Writer: w.run.Writer, Seq: w.run.Seq})
	for _, mine := range op.Seen.Mine {
		all = append(all, w.rejectedAt(lens.Numbered{Writer: mine.Writer, Seq: mine.Seq + 1})...).last()
	}
	if edits := w.recent().edits; len(edits) > 4*maxUnappliedEdits && len(all) > 0 {
		maps.DeleteFunc(edits, func(position uint64, _ *resolve.RejectedEdit) bool { return position < all[0] })
	}
	return func(yield func(resolve.RejectedEdit) bool) {
		for _, position := range slices.Backward(all) {
			if position <= op.Seen.Cursor.Position {
				return
			} else if edit := w.rejectedEdit(position); edit != nil && !yield(*edit) {
				return
			}
		}
	}
}

func (w *work) rejectedEdit(position uint64) *resolve.RejectedEdit {
	edit, isRead := w.recent().edits[position]
	if isRead {
		return edit
	}
	if kept := w.ownKept(position); kept != nil {
		edit = &resolve.RejectedEdit{Numbered: lens.Numbered{Writer: kept.Writer, Seq: kept.Seq}, Code: kept.Code, IsHeld: kept.IsHeld(), Ops: kept.ops()}
	}
	w.recent().edits[position] = edit
	return edit
}

// ownKept returns the edit that is kept at a position, if it is of the request's author and has not been applied since.
func (w *work) ownKept(position uint64) *Kept {
	kept := KeptAt(w.tx.View, position)
	if kept == nil || !w.isOwnUnapplied(kept) {
		return nil
	}
	return kept
}

func (w *work) isOwnUnapplied(kept *Kept) bool {
	return kept.Reapplied == 0 && kept.Subject == w.request.Subject && kept.Author == w.request.Author
}
