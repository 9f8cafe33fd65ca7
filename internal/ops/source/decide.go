package source

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A decision is what one comparison of a record with its shadow comes to. The cluster has had all of the row's changes but those that
// the shadow holds, so any other difference is the field's. It is written, or it waits, or the row is kept.
type decision struct {
	*candidate
	write *write // nil if there is nothing to write
	// mustWait says that some difference is left for a later round. The reason is empty if that is expected to pass by itself.
	mustWait bool
	reason   string
	// isDeleted says that the row stays, and is listed since its record is gone.
	isDeleted bool
	// paysDelete says that the record shows again, and its row's delete is to be sent.
	paysDelete bool
	// kept has what is left of the candidate's lost values.
	kept values
}

func (d *decision) wait(reason string) { d.mustWait, d.reason = true, cmp.Or(d.reason, reason) }

func (c *candidate) decide() *decision {
	d := &decision{candidate: c, kept: c.lost}
	d.isDeleted = c.Record == nil && c.shadow.Values[lifeOf] == live && c.fate == isReported && c.Absence != admin.Missing
	_, isLifeHeld := c.shadow.Held[lifeOf]
	if c.unread != nil {
		d.wait("its record cannot be read: " + c.unread.Error())
		return d
	} else if c.isUndecided || c.awaitsParts() || isLifeHeld {
		d.mustWait = c.table.writesBack() && (c.Record != nil || !isLifeHeld)
		return d
	}
	d.kept = c.stillLost()
	switch hasRow := c.shadow.Values[lifeOf] == live; {
	case c.Record == nil && hasRow:
		d.decideAbsence()
	case c.Record != nil && !hasRow && c.shadow.OwesDelete:
		d.paysDelete = true
	case c.Record == nil || !c.table.writesBack():
	case hasRow:
		d.decideUpdate()
	case d.mayChange(lifeOf):
		d.decideInsertion()
	}
	return d
}

// awaitsParts reports whether the record has yet to get some of the row's changes back after a restore. One that is deleted never will.
func (c *candidate) awaitsParts() bool {
	return len(c.shadow.Deferred) > 0 && c.Absence != admin.Deleted && c.Absence != admin.Erased
}

// mayChange reports whether the record's value of something may replace the row's.
func (d *decision) mayChange(name string) bool {
	_, isKept := d.kept[name]
	switch {
	case isKept && d.table.isSum(name):
		return false
	case d.lead.names(name):
		return true
	case isKept || d.isListed && name == lifeOf:
		return false
	case d.isEarly:
		d.wait("")
		return false
	}
	return true
}

// isFree is [decision.mayChange] for a value that the row may have changed too. The cluster must take that change first.
func (d *decision) isFree(name, column string) bool {
	if _, isHeld := d.shadow.Held[name]; isHeld || d.shadow.Unreadable[column] != "" {
		d.wait("")
		return false
	}
	return d.mayChange(name)
}

func (d *decision) decideAbsence() {
	if d.fate == staysWithParent || !d.mayChange(lifeOf) {
		return
	} else if d.isDeleted = d.fate == isReported; !d.isDeleted {
		d.write = &write{candidate: d.candidate, verb: remove, values: values{lifeOf: gone}}
		d.kept = nil
	}
}

// isForgotten reports whether the shadow keeps the row of a record that has been erased.
func (d *decision) isForgotten() bool { return d.shadow.Removed != nil && d.Absence == admin.Erased }

func (d *decision) decideInsertion() {
	t, row := d.table, d.shadow
	w := &write{candidate: d.candidate, verb: insert, values: values{lifeOf: live, spaceOf: d.Space}, columns: map[string]*string{}}
	maps.Copy(w.columns, row.Removed)
	for _, column := range t.used {
		if _, wasInRow := row.Removed[column.name]; column.path == "" {
			continue
		} else if wasInRow && !column.isWrittenBack { // a change to its field stays in the cluster
			w.values[column.path] = row.Values[column.path]
			continue
		} else if d.isUntranslated(column) { // the column's default would come round, and replace what was entered
			d.wait(d.whyUntranslated(column))
			return
		}
		v := valueAt(d.Record, column.path)
		isPutBack := row.Removed != nil && column.isSame(row.Values[column.path], v, d.zone)
		if w.values[column.path] = v; !isPutBack && (v != nil || row.Removed != nil) { // a new row gets the defaults of its empty columns
			w.columns[column.name] = column.spell(v, d.zone)
		}
	}
	restorable := namesOf(t.restorable)
	maps.DeleteFunc(w.columns, func(name string, _ *string) bool { return !slices.Contains(restorable, name) })
	switch {
	case t.parent == nil && !t.space.canName(d.Space): // it is compared again if it comes back
		if row.Values[lifeOf] == nil && t.space.canName(d.lead.Space) {
			d.wait(fmt.Sprintf("its record has no row, and has gone to %s, which --space %s cannot name. Move it back, or delete this line", d.Space, t.space.text))
		}
		return
	case t.parent == nil:
		if !d.locate(w) {
			return
		}
	case t.shape.List == nil:
		w.values[parentOf] = t.nameParent(w.values)
	case d.listedIn == "": // the lead to its present parent finds it
		return
	default:
		d.reparent(w)
	}
	d.write = w
}

func (d *decision) decideUpdate() {
	t, known := d.table, d.shadow.known()
	w := &write{candidate: d.candidate, verb: update, values: values{}, columns: map[string]*string{}}
	for _, column := range t.used {
		v := valueAt(d.Record, column.path)
		switch {
		case !column.isWrittenBack:
		case d.isUntranslated(column):
			d.wait(d.whyUntranslated(column))
		case column.isSame(known[column.path], v, d.zone):
		case d.isFree(column.path, column.name):
			w.values[column.path], w.columns[column.name] = v, column.spell(v, d.zone)
		}
	}
	if t.parent == nil && d.Space != known[spaceOf] && d.isFree(spaceOf, spaceOf) {
		w.isMove = d.locate(w)
	} else if d.listedIn != "" && d.listedIn != known[parentOf] && d.isFree(parentOf, parentOf) {
		d.reparent(w)
	}
	if d.namesake != "" {
		d.wait(fmt.Sprintf("%s has another record with this id, which can have no row. Delete that", d.namesake))
	}
	if len(w.columns) > 0 {
		d.write = w
	}
}

// locate has a write give the row the record's space, and reports whether it can.
func (d *decision) locate(w *write) bool {
	texts, err := d.table.space.read(d.Space, d.shadow.Locators, d.neighbour, keyOf(d.table.key, d.id))
	if err != nil {
		d.wait(err.Error())
		return false
	}
	return d.place(w, texts, "its record is in "+d.Space)
}

func (d *decision) reparent(w *write) {
	if d.place(w, keyOf(d.table.parentKey, d.listedIn), fmt.Sprintf("its record is in the list of %.80q", d.listedIn)) {
		w.values[parentOf] = d.listedIn
	}
}

// place adds to a write the columns that say where a row is, unless that would change its key, and so make it another record's.
func (d *decision) place(w *write, texts map[string]*string, where string) bool {
	key := keyOf(d.table.key, d.id)
	changesKey := func(c *column) bool { return texts[c.name] != nil && key != nil && *texts[c.name] != *key[c.name] }
	if at := slices.IndexFunc(d.table.key, changesKey); at >= 0 && w.verb == update {
		d.wait(fmt.Sprintf("%s, but %s is part of the row's key, and cannot change. Move the record back", where, d.table.key[at].name))
		return false
	}
	maps.Copy(w.columns, texts)
	return true
}
