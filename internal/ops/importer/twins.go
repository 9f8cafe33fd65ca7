package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// Two rows with no ids that differ only in ignored columns are twins. Within one source they are two records. A row whose twin
// came from an earlier source may be another record, as when a ticket's number is ignored, or the same, as when the day of the
// export is. Only the user can say which.

// The values of [Import.Twins].
const (
	SameRecord = "same"
	NewRecord  = "new"
)

// mark is what twins share. It begins their made ids, so it outlasts any edit.
func (n *node) mark() string {
	content := n.content(false)
	for _, path := range n.computed { // a record shows these even if its row had none
		delete(content, path)
	}
	return fmt.Sprintf("%0*x", model.MarkDigits, xxh3.HashString(expr.ToJSON(content)))
}

func (n *node) marked(madeID string) string { return n.mark() + madeID[model.MarkDigits:] }

// twins are the records with made ids that a space had before this run, even those that have been deleted, moved or erased.
type twins struct {
	byMark map[string][]string
	// hasRow has those that a row of this source stands for.
	hasRow map[string]bool
	// isSought has the marks for which a record has been found that had moved or been erased.
	isSought map[string]bool
	// isKnown has those that the space lists, or that a row has found. unknown is how many others have moved or been erased.
	// Release 0.2 began no id with a mark, so any new row may be the twin of one of those.
	isKnown map[string]bool
	unknown int
}

// noteGone notes that a row has found a record, in case that has moved or been erased.
func (t *twins) noteGone(id string) {
	if !t.isKnown[id] {
		t.isKnown[id], t.unknown = true, t.unknown-1
	}
}

// ignoresColumns reports whether the source has an ignored column with a heading.
func (r *run) ignoresColumns() bool {
	for column, t := range r.targets {
		if t.ignored && !r.unheaded[column] {
			return true
		}
	}
	return false
}

// noteTwins notes whether a new row has an earlier twin, or else that the row has found its own.
func (r *run) noteTwins(space *spaceState, it *item) {
	if r.Twins == NewRecord && it.row.id == it.sharedID {
		it.err = fmt.Errorf("the record %q was imported with --twins %s, so it may have come from this very row: give the rows ids", it.row.id, SameRecord)
	}
	if r.mayHaveTwins(it) && it.exists {
		space.hasRow[it.row.id] = true
		space.noteGone(it.row.id)
	} else if r.mayHaveTwins(it) {
		hasTwin := func(mark string) bool { return space.byMark[mark] != nil }
		it.hasTwins = slices.ContainsFunc(it.marks, hasTwin) || space.unknown > 0 && r.ignoresColumns()
	}
}

func (r *run) mayHaveTwins(it *item) bool {
	return it.hasMadeID() && r.Twins != NewRecord
}

// seekTwins learns of the earlier twins of some rows. A space lists no record that has gone, so it is asked for those by their marks.
func (r *run) seekTwins(ctx context.Context, space *spaceState, rows []*item) error {
	var marks []string
	lacked := map[string]string{} // the mark of each id that lacks it
	for _, it := range rows {
		if !r.mayHaveTwins(it) {
			continue
		}
		marks = append(marks, it.marks...)
		for _, id := range it.bareIDs {
			marks, lacked[id] = append(marks, id[:model.MarkDigits]), it.marks[0]
		}
	}
	slices.Sort(marks)
	if marks = slices.Compact(marks); marks != nil && space.byMark == nil {
		space.twins = twins{byMark: map[string][]string{}, hasRow: map[string]bool{}, isSought: map[string]bool{}, isKnown: map[string]bool{}}
		isDone, err := r.askTwins(ctx, space, marks)
		if err == nil && !isDone {
			err = r.loadTwins(ctx, space)
		}
		if err != nil {
			return err
		}
	}
	for some := range slices.Chunk(slices.DeleteFunc(marks, func(mark string) bool { return space.isSought[mark] }), model.MaxIDs) {
		ids, err := r.Client.Marked(ctx, space.name, r.Collection, r.Version, some)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if model.IsMadeID(id) {
				space.noteGone(id)
				mark := cmp.Or(lacked[id], id[:model.MarkDigits])
				space.byMark[mark], space.isSought[id[:model.MarkDigits]] = append(space.byMark[mark], id), true
			}
		}
	}
	return nil
}

// askTwins has the space find the stored twins of the source's last rows, if those are few, and reports whether it could.
// To count the unknown records, [twins.isKnown] must have every stored one.
func (r *run) askTwins(ctx context.Context, space *spaceState, marks []string) (isDone bool, _ error) {
	if !r.isLastWindow || len(marks) > model.MaxIDs {
		return false, nil
	}
	answer, err := r.Client.Imported(ctx, space.name, r.Collection, r.Version, model.AskImported{IDs: []string{}, Marks: marks})
	if _, isRefused := errors.AsType[*model.Problem](err); isRefused { // as by release 0.4, which does not know the key
		return false, nil
	} else if err != nil || !answer.AllMarked || answer.Gone > 0 && r.ignoresColumns() {
		return false, err
	}
	for _, id := range answer.Marked {
		mark := id[:model.MarkDigits]
		space.byMark[mark], space.isKnown[id] = append(space.byMark[mark], id), true
	}
	return true, nil
}

func (r *run) loadTwins(ctx context.Context, space *spaceState) error {
	marks := map[string]string{} // of the values that each record was imported with
	for record, err := range r.Client.LiveAndDeleted(ctx, space.name, r.Collection, r.Version) {
		id, _ := record["id"].(string)
		if err != nil {
			return err
		} else if stored, _ := r.shape.read(id, record); model.IsMadeID(id) {
			marks[id], space.isKnown[id] = stored.mark(), true
		}
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(marks)), model.MaxIDs) {
		bases := map[recordID]base{}
		if err := r.askBases(ctx, space.name, r.shape, model.AskImported{IDs: ids}, bases, nil); err != nil {
			return err
		}
		for _, id := range ids {
			if imported := bases[recordID{r.Collection, id}].node; imported != nil {
				marks[id] = imported.mark()
			}
			// An id lacks the mark if an earlier release made it.
			for _, mark := range slices.Compact([]string{id[:model.MarkDigits], marks[id]}) {
				space.byMark[mark] = append(space.byMark[mark], id)
			}
		}
	}
	answer, err := r.askImported(ctx, space.name, r.Collection, model.AskImported{IDs: []string{}})
	space.unknown = answer.Gone
	return err
}

// freeTwin returns a record with one of some marks that no row stands for, or "".
func (t *twins) freeTwin(marks []string) string {
	for _, mark := range marks {
		for ; len(t.byMark[mark]) > 0; t.byMark[mark] = t.byMark[mark][1:] {
			if id := t.byMark[mark][0]; !t.hasRow[id] {
				return id
			}
		}
	}
	return ""
}

// settleTwins decides on each new row that has an earlier twin for which the whole source has no row.
func (r *run) settleTwins(space *spaceState, rows []*item) {
	for _, it := range rows {
		if !it.hasTwins {
			continue
		}
		if id := space.freeTwin(it.marks); id == "" {
			r.judgeUnknownTwins(space, it)
		} else if r.Twins == SameRecord {
			it.exists, it.ops, space.hasRow[id] = true, nil, true
		} else {
			it.err = fmt.Errorf("only an ignored column tells it from the row that made the record %q, or a heading or a field has changed since: "+
				"give --twins %s if they are one record, or --twins %s", id, SameRecord, NewRecord)
		}
	}
}

// judgeUnknownTwins decides on a new row that has no twin, unless that is among the records whose values the space no longer has.
func (r *run) judgeUnknownTwins(space *spaceState, it *item) {
	if space.unknown <= 0 || !r.ignoresColumns() {
		return
	}
	why := fmt.Sprintf("%s no longer has the values of %d of its imported records, which have moved or been erased", space.name, space.unknown)
	if r.Twins != SameRecord {
		it.err = fmt.Errorf("%s, and only an ignored column may tell it from one of those: take it out of the source, or give --twins %s", why, NewRecord)
	} else {
		it.doubt = why + ". If release 0.2 imported them, a row of theirs becomes a new record"
	}
}
