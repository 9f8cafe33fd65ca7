package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// A Place is one record of a collection, or the whole collection if it has no ID.
type Place struct {
	Collection string `json:"collection"`
	ID         string `json:"id,omitempty"`
}

// Places returns where a version could show a stored record, whatever that holds. It leaves out the items of the
// record's arrays, whose ids depend on their values.
func (t *Translator) Places(version uint32, table schema.Slot, id string) (places []Place) {
	for _, sh := range t.shapesOf(version, table) {
		switch {
		case sh.Source == nil:
			places = append(places, Place{sh.Name, id})
		case sh.Source.Kind != schema.Items:
			places = append(places, Place{sh.Collection(), id})
			if sh.Source.Kind == schema.Union {
				places = append(places, Place{sh.Collection(), id + sh.placeMark()})
			}
		}
	}
	return places
}

// Unsaid returns the places of an op's own record that a copy may have wrong once it has applied the op's changes,
// which are those of [Translator.Translate]. [Tracer.TraceBeyond] finds those of other records. makes says that the op
// made its record, and exact that the changes were found from the record as it truly was. src is the space as it is now.
func (t *Translator) Unsaid(version uint32, op *Op, changes []Change, makes, exact bool, src Source) (places []Place) {
	if op.Kind == Forward || op.Kind == Erase {
		return nil
	}
	for _, sh := range t.shapesOf(version, op.Table) {
		if sh.List != nil { // an item is read with its parent
			continue
		}
		doubt := !exact || op.Kind == Restore || op.Kind != Delete && op.Kind != Purge && sh.mayBeHidden(op, makes, src)
		// A child that expires may have been hidden by a delete, which could not name it once it was gone.
		doubt = doubt || op.Kind == Purge && len(changes) == 0 && len(sh.allTies()) > 0
		own := func(c Change) bool { return c.Collection == sh.Collection() }
		// A record may have items before it meets a condition, or even before it is made. A create does not show them.
		creates := slices.ContainsFunc(changes, func(c Change) bool { return own(c) && c.Op == Create.String() })
		doubt = doubt || creates && len(sh.lists) > 0 && (!makes || sh.hasOlderItems(op.ID, src))
		switch {
		case sh.Source == nil:
			if doubt {
				places = append(places, Place{sh.Name, op.ID})
			}
		case sh.Source.Kind == schema.Items:
			// An id that was not made from its record's may be in use in another array.
			shared := func(c Change) bool { return own(c) && !(&Row{ID: c.ID, Table: sh.Table, Record: op.ID}).derived() }
			if doubt || op.Kind == Purge || slices.ContainsFunc(changes, shared) {
				places = append(places, Place{Collection: sh.Collection()})
			}
		case doubt || op.Kind == Purge || sh.Source.Kind == schema.Entity || sh.sharesID(op.ID, src):
			places = append(places, Place{sh.Collection(), op.ID})
			for _, source := range sh.composite.sources {
				if sh.Source.Kind == schema.Union { // the oldest record keeps the id, whichever source has it
					places = append(places, Place{sh.Collection(), op.ID + source.placeMark()})
				}
			}
		}
	}
	return places
}

func (sh *shape) allTies() []tie {
	if sh.Part != nil {
		return slices.Concat(sh.ties, sh.whole.ties)
	}
	return sh.ties
}

// mayBeHidden reports whether a record is hidden with a parent, or whether an op may have shown it by giving it another.
func (sh *shape) mayBeHidden(op *Op, makes bool, src Source) bool {
	ties := sh.allTies()
	if len(ties) == 0 {
		return false
	} else if !makes && slices.ContainsFunc(ties, func(tie tie) bool { _, sets := op.find(tie.slot); return sets }) {
		return true
	}
	now := src.Record(op.Table, op.ID)
	return now.Status() == Live && anyDeleted(ties, now, src)
}

// hasOlderItems reports whether one of a record's lists has an item that was made before it was.
func (sh *shape) hasOlderItems(id string, src Source) bool {
	now := src.Record(sh.Slot, id)
	for _, list := range sh.lists {
		for _, item := range src.Children(list.Slot, list.Link.Slot, id) {
			if now.Status() == Missing || item != nil && item.Born < now.Born {
				return true
			}
		}
	}
	return false
}

// sharesID reports whether another source of a union has a record with an id.
func (sh *shape) sharesID(id string, src Source) bool {
	return slices.ContainsFunc(sh.composite.sources, func(other *shape) bool {
		return other != sh && src.Record(other.Slot, id).Status() != Missing
	})
}
