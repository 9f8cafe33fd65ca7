package source

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// This file is about the records that the source's version does not show.

// A fate is what becomes of a row whose record is not shown.
type fate int

const (
	isReported fate = iota
	isRemoved
	staysWithParent
)

// fates are worked out for one round of write-back.
type fates struct {
	*session
	rows  shadows
	leads leads
	// listed has the rows that have a line of the kind deleted, and parents those records that have been read.
	listed  map[key]string
	parents map[key]admin.Sighting
}

// of removes a child's row only if the field has removed the child, or that is hidden with another whose row is removed.
func (f *fates) of(ctx context.Context, t *table, id string, seen admin.Sighting) (fate, error) {
	removal, own := isReported, key{t.name, id}
	if t.parent == nil {
		return isReported, nil
	} else if t.writesBack() && f.mayBeRemoved(t, own, seen.Absence) {
		removal = isRemoved
	}
	if seen.Absence == admin.Deleted {
		return removal, nil
	}
	holder, _ := t.parentIn(f.rows[own].Values)
	k := t.parentKeyIn(f.rows[own].Values)
	parent, isKnown := f.parents[k]
	if !isKnown && k.id != "" {
		var err error
		if parent, err = f.look(ctx, seen.Space, holder, k.id); err != nil {
			return isReported, err
		}
	}
	if f.parents[k] = parent; seen.Absence == admin.Erased {
		return removal, nil
	} else if parent.Record == nil && k.id != "" {
		above, err := f.of(ctx, holder, k.id, parent)
		if row := f.rows[k]; above == isRemoved && (row == nil || row.Values[lifeOf] == live || row.Removed != nil) { // and not by the database
			return removal, err
		}
		return staysWithParent, err
	}
	if seen.Absence == admin.Hidden { // with a record that the row does not name, unless its parent has just been restored
		again, err := f.look(ctx, seen.Space, t, id)
		if again.Record != nil {
			return staysWithParent, err
		}
		return isReported, err
	} else if seen.Absence == admin.Filtered && removal == isRemoved {
		if isTheirs, err := f.hasLeftByTheField(ctx, t, id, seen.Space); err != nil || !isTheirs {
			return isReported, err
		}
	}
	return removal, nil
}

// hasLeftByTheField reports whether an edit from the field is why a filter hides a record. The row's own values may be the cause
// even after such an edit, if that has been undone since, so it must be the last by which the record has left the version.
// A history is translated beside the other records as they are now, so it proves nothing of a filter that reads those.
func (f *fates) hasLeftByTheField(ctx context.Context, t *table, id, space string) (isTheirs bool, _ error) {
	readsOthers := f.merging.FieldReader(f.Version, t.shape.Identity(), nil) == nil
	if readsOthers || !f.leads[key{t.name, id}].IsRemoval {
		return false, nil
	}
	for after := new(model.Cursor); after != nil; {
		page, err := f.Client.History(ctx, space, t.shape.Name, id, f.Version, after.Position)
		if admin.Is(err, model.NoRecord) { // it has just left
			return false, nil
		} else if err != nil {
			return false, err
		}
		for _, event := range page.History {
			if op := event.Translated; op != nil && op.ID == id && op.Collection == t.shape.Name && op.Op == lens.Delete.String() {
				isTheirs = event.Author != "" && event.Author != f.state.Writer
			}
		}
		after = page.Next
	}
	return isTheirs, nil
}

// mayBeRemoved reports whether a record's absence can be the field's doing. One that is merely missing may have been lost.
// One whose row may be newer than its delete is listed, and stays so until an edit removes it or an operator deletes its line.
// One with several parents takes such an edit too, since a move deletes a child that is hidden with the parent that stays.
func (f *fates) mayBeRemoved(t *table, k key, why admin.Absence) bool {
	if why == admin.Erased || f.leads[k].IsRemoval {
		return why != admin.Missing
	}
	_, isListed := f.listed[k]
	parents, _ := f.merging.LinksToFollow(f.Version, t.shape.Slot)
	mayBeByMove := why == admin.Deleted && len(parents) > 1
	return why != admin.Missing && !isListed && !f.leads[k].MayBeOlder && !mayBeByMove
}

// whyAbsent is the reason in a line of the kind deleted.
func (c *candidate) whyAbsent() string {
	if c.Absence == admin.Filtered {
		return "a filter of the source's version hides its record, so nothing is written back to it"
	}
	return "its record has been deleted, or is not in the cluster. Restore the record, or delete the row"
}

// A create does not bring back a deleted record, and the cluster says so only if an edit has no other record. So the source must know of
// each deleted one that has no row. It gives that the shadow of a deleted row, and a row with its id then restores it.

// noteDeleted does so for a record in a space, unless the source knows of its id, and reports whether it has.
func (s *shadow) noteDeleted(t *table, space string) bool {
	if s.Values[lifeOf] != nil || len(s.Held) > 0 || t.parent == nil && !t.space.canName(space) {
		return false
	}
	s.Values[lifeOf], s.Values[spaceOf] = gone, space
	return true
}

// findDeleted is for the end of a copy. It notes the deleted records of the tables that no earlier copy of this release has had.
func (r *session) findDeleted(ctx context.Context, spaces []string) error {
	for _, t := range r.tables {
		if _, wasCopied := r.state.Marks[t.shape.Name]; wasCopied && r.state.Signature != "" {
			continue
		}
		for _, space := range spaces {
			if err := r.findDeletedIn(ctx, space, t); err != nil && !r.mayPassOver(err) {
				return err
			}
		}
	}
	return nil
}

func (r *session) findDeletedIn(ctx context.Context, space string, t *table) error {
	for after := new(string); after != nil; {
		page, err := r.Client.RecordsIf(ctx, space, t.shape.Name, r.Version, true, *after)
		if err != nil {
			return err
		}
		var noted []key
		keys, rows := t.keysOf(page.Records), shadows{}
		if err := r.loadShadows(ctx, rows, keys); err != nil {
			return err
		}
		for _, k := range keys {
			if len(r.found[k]) == 0 && rows[k].noteDeleted(t, space) { // a live record in another space comes first
				noted = append(noted, k)
			}
		}
		if after = page.Next; len(noted) == 0 {
			continue
		}
		c := r.begin()
		c.saveShadows(rows, noted)
		if err := c.do(ctx); err != nil {
			return err
		}
	}
	return nil
}
