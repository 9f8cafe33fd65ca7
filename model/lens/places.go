package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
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
				places = append(places, Place{sh.Collection(), id + sh.PlaceMark()})
			}
		}
	}
	return places
}

// Unsaid returns the places of a step's own record that a copy may have wrong once it has applied the step's changes,
// which are those of [Translator.Translate]. [Tracer.TraceBeyond] finds those of other records. makes says that the step
// made its record, and exact that the changes were found from the record as it truly was. src is the space as it is now.
func (t *Translator) Unsaid(version uint32, step *Step, changes []Change, makes, exact bool, src Source) (places []Place) {
	if !step.changesValues() {
		return nil
	}
	k, drops, deleted := step.Key, step.kind() == Drop, step.last(DeletedSlot)
	for _, sh := range t.shapesOf(version, k.Table) {
		if sh.List != nil { // an entry is read with its parent
			continue
		}
		doubt := !exact || deleted == False || deleted != True && !drops && sh.mayBeHidden(step, makes, src)
		// A child that expires may have been hidden by a delete, which could not name it once it was gone.
		doubt = doubt || drops && len(changes) == 0 && len(sh.allTies()) > 0
		own := func(c Change) bool { return c.Collection == sh.Collection() }
		// A record may have items before it meets a condition, or even before it is made. A create does not show them.
		creates := slices.ContainsFunc(changes, func(c Change) bool { return own(c) && c.Op == Create.String() })
		doubt = doubt || creates && len(sh.Lists) > 0 && (!makes || sh.hasOlderItems(k.ID, src))
		switch {
		case sh.Source == nil:
			if doubt {
				places = append(places, Place{sh.Name, k.ID})
			}
		case sh.Source.Kind == schema.Items:
			// An id that was not made from its record's may be in use in another array.
			shared := func(c Change) bool { return own(c) && !(&Row{ID: c.ID, Table: sh.Table, Record: k.ID}).derived() }
			if doubt || drops || slices.ContainsFunc(changes, shared) {
				places = append(places, Place{Collection: sh.Collection()})
			}
		case doubt || drops || sh.Source.Kind == schema.Entity || sh.sharesID(k.ID, src):
			places = append(places, Place{sh.Collection(), k.ID})
			for _, source := range sh.composite.Sources {
				if sh.Source.Kind == schema.Union { // the oldest record keeps the id, whichever source has it
					places = append(places, Place{sh.Collection(), k.ID + source.PlaceMark()})
				}
			}
		}
	}
	return places
}

func (sh *Shape) allTies() []tie {
	if sh.Part != nil {
		return slices.Concat(sh.ties, sh.Whole.ties)
	}
	return sh.ties
}

// mayBeHidden reports whether a record is hidden with a parent, or whether a step may have shown it by giving it another.
func (sh *Shape) mayBeHidden(step *Step, makes bool, src Source) bool {
	ties := sh.allTies()
	if len(ties) == 0 {
		return false
	} else if !makes && slices.ContainsFunc(ties, func(tie tie) bool { return step.writes(tie.slot) }) {
		return true
	}
	now := src.Record(step.Key.Table, step.Key.ID)
	return now.IsLive() && anyDeleted(ties, now, src)
}

// hasOlderItems reports whether one of a record's lists has an item that was made before it was.
func (sh *Shape) hasOlderItems(id string, src Source) bool {
	now := src.Record(sh.Slot, id)
	for _, list := range sh.Lists {
		for _, item := range src.Children(list.Slot, list.Link.Slot, id) {
			if !now.Exists() || item != nil && item.Birth() < now.Birth() {
				return true
			}
		}
	}
	return false
}

// sharesID reports whether another source of a union has a record with an id.
func (sh *Shape) sharesID(id string, src Source) bool {
	return slices.ContainsFunc(sh.composite.Sources, func(other *Shape) bool {
		return other != sh && src.Record(other.Slot, id).Exists()
	})
}
