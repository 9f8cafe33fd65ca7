package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An existence says whether a record is to be deleted once the revert is done.
type existence struct {
	deleted bool
	// isNew says that the record's create is selected.
	isNew bool
	// left, unless it is empty, is why a selected create, delete or undelete stands.
	left string
}

// existenceOf replays a record's create, deletes and undeletes.
func (p *Planner) existenceOf(r *record) *existence {
	if r.existence != nil {
		return r.existence
	}
	stamps, deletes := []*lens.Stamp{&r.Birth}, []bool{(&lens.Record{Cells: r.Start}).Deleted()}
	for _, step := range r.StepsInTurn() {
		cells := step.Cells
		if step.HasReturned() { // it has no cell if a later one came back first
			cells = slices.Concat(step.Written(), cells)
		}
		c := (&lens.Record{Cells: cells}).Last(lens.DeletedSlot)
		isRepeat := c != nil && c.Value == lens.True && step.Op == nil && p.isEntity(r.Table) // logged again for a reference that returned after it
		if c != nil && !isRepeat {
			stamps, deletes = append(stamps, &step.Stamp), append(deletes, c.Value == lens.True)
		}
	}
	roles := p.roles(stamps)
	e := &existence{deleted: r.now.Deleted(), isNew: roles[0] == selected}
	if r.existence = e; !slices.ContainsFunc(stamps, p.selects) {
		return e
	}
	last := 0 // the last op that stands, or else the create
	for i, role := range roles {
		if role == kept {
			last = i
		}
	}
	isUnborn := last == 0 && roles[0] != kept
	if e.deleted = deletes[last] || isUnborn; !e.deleted {
		return e
	}
	var shownFrom uint64
	if !isUnborn {
		undelete := slices.Index(deletes[last:], false)
		if undelete < 0 {
			if last > 0 && deletes[last-1] && roles[last-1] == selected {
				e.left = model.LeftChanged // somebody else has deleted it too
			}
			return e
		}
		if shownFrom = stamps[last+undelete].Position; slices.ContainsFunc(r.Steps, func(s resolve.PastStep) bool { return s.HasReturned() }) {
			shownFrom = stamps[last].Position // the work that followed may have come back first
		}
	}
	p.doomed = append(p.doomed, r)
	if since := len(p.doomed); p.hasWork(r, shownFrom, map[lens.Key]bool{}) {
		e.deleted, e.left = false, model.LeftInUse
		for _, other := range p.doomed[since:] { // those were judged as if this one would go
			other.existence = nil
		}
		p.doomed = p.doomed[:since-1]
	} else if isUnborn && slices.ContainsFunc(p.parents(r), p.takesItsChildren) {
		e.deleted = r.now.Deleted()
	}
	return e
}

// takesItsChildren reports whether the new records below one go or stay with it.
func (p *Planner) takesItsChildren(r *record) bool {
	return p.selects(&r.Birth) && !p.isEntity(r.Table)
}

// hasChildToDelete reports whether a record below one needs a delete of its own, which must come first.
func (p *Planner) hasChildToDelete(r *record) bool {
	for _, link := range p.t.BoundBelow(r.Table) {
		for id, child := range p.view.Children(link.Table, link.Slot, r.ID) {
			below := p.load(lens.Key{Table: link.Table, ID: id})
			if below != nil && !child.Deleted() && p.existenceOf(below).deleted && !slices.Contains(p.parents(below), r) {
				return true
			}
		}
	}
	return false
}

// isEntity reports whether a table's records show before anybody has created them, so that their first update is a create.
func (p *Planner) isEntity(table schema.Slot) bool {
	return slices.ContainsFunc(p.versions, func(v *schema.Version) bool { return v.IsEntity(table) })
}

// hasWork reports whether to delete a record would hide an op that stands and that came after a position, or what such an op refers to.
func (p *Planner) hasWork(r *record, after uint64, visited map[lens.Key]bool) bool {
	if visited[r.Key] {
		return false
	}
	visited[r.Key] = true
	stamps := []*lens.Stamp{&r.Birth}
	for i := range r.Start {
		stamps = append(stamps, &r.Start[i].Stamp)
	}
	for i := range r.Steps {
		if step := &r.Steps[i]; step.Op == nil && step.Position > after {
			return true // an item has come from another record, and no revert takes it back
		}
		stamps = append(stamps, &r.Steps[i].Stamp)
	}
	for i, role := range p.roles(stamps) {
		if role == kept && stamps[i].Position > after {
			return true
		}
	}
	for _, link := range p.t.BoundBelow(r.Table) {
		for id, child := range p.view.Children(link.Table, link.Slot, r.ID) {
			below := p.load(lens.Key{Table: link.Table, ID: id})
			if below == nil || child.Deleted() && p.existenceOf(below).deleted {
				continue
			}
			// A child that the selected ops have brought here must first go back. A later plan then deletes the record.
			if p.selects(&child.Last(link.Slot).Stamp) && !p.selects(&below.Birth) || p.hasWork(below, after, visited) {
				return true
			}
		}
	}
	return p.isReferredTo(r, after)
}

// parents returns the records whose deletes would hide one in every version that is in use.
func (p *Planner) parents(r *record) (parents []*record) {
	links := slices.Clone(p.t.BoundAbove(r.Table))
	for v, table := range p.tables(r.Table) {
		if p.isInUse(v) && table.Source == nil {
			links = slices.DeleteFunc(links, func(link schema.Link) bool { return !slices.Contains(table.Parents(), link) })
		}
	}
	for _, link := range links {
		if parent := p.load(lens.Key{Table: link.Table, ID: r.now.Text(link.Slot)}); parent != nil && !slices.Contains(parents, parent) {
			parents = append(parents, parent)
		}
	}
	return parents
}

// hidden reports whether a record is below one that is deleted now, and whether it will be once the revert is done.
func (p *Planner) hidden(r *record, visited map[lens.Key]bool) (now, afterwards bool) {
	visited[r.Key] = true
	for _, parent := range p.parents(r) {
		if !visited[parent.Key] {
			aboveNow, aboveAfterwards := p.hidden(parent, visited)
			now, afterwards = now || aboveNow || parent.now.Deleted(), afterwards || aboveAfterwards || p.existenceOf(parent).deleted
		}
	}
	return now, afterwards
}

// endsHidden reports whether a record will be out of sight once the revert is done.
func (p *Planner) endsHidden(key lens.Key) bool {
	r := p.load(key)
	if r == nil {
		return false
	}
	_, staysHidden := p.hidden(r, map[lens.Key]bool{})
	return staysHidden || p.existenceOf(r).deleted
}
