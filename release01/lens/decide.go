package lens

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// An Index gives the few facts about a space's records that are needed to decide an edit, without their values.
type Index interface {
	// Status says whether a record exists and whether it was itself deleted.
	Status(table schema.Slot, id string) Status
	// Parent returns the id that a record holds in a link slot, or "".
	Parent(table schema.Slot, id string, link schema.Slot) string
}

// Decide judges a valid edit of a version against the records of its space. If the edit applies, it
// returns an empty code and the ops to log and apply: all of them, but for any that only gives a
// position to an item that is gone, or that removes one which has been removed. Each op sees the effects of those before it, and records belong
// to parents by the links of the writer's version. An edit of one op that applies allocates nothing.
func Decide(version *schema.Version, ops []Op, index Index) (kept []Op, code Code, reason string) {
	d := decision{version: version, index: index}
	return d.decide(ops)
}

func (d *decision) decide(ops []Op) (kept []Op, code Code, reason string) {
	kept = ops
	for i := range ops {
		op := &ops[i]
		table := d.version.TableBySlot(op.Table)
		if table == nil {
			return nil, Invalid, fmt.Sprintf("version %d has no collection %d", d.version.Number, op.Table)
		}
		if OnlyPlaces(table, op) && d.status(table, op.ID) != Live || d.removesAgain(table, op) {
			if len(kept) == len(ops) {
				kept = ops[:i:i] // with no room, so that appending leaves ops alone
			}
			continue
		}
		if code, reason = d.judge(table, op); code == "" && op.Kind <= Update && d.refers(table) {
			code, reason = d.checkReferences(table, op)
		}
		if code != "" {
			return nil, code, reason
		}
		if len(kept) < len(ops) {
			kept = append(kept, *op)
		}
		if i < len(ops)-1 {
			d.remember(table, op)
		}
	}
	return kept, "", ""
}

// OnlyPlaces reports whether op gives an item a position and nothing else. A device writes such ops
// to make room beside items that its user never touched, so one is no reason to reject an edit.
func OnlyPlaces(table *schema.Table, op *Op) bool {
	return op.Kind == Update && table != nil && table.List != nil && len(op.Sets) == 1 && op.Sets[0].Slot == table.List.Order
}

// removesAgain reports whether op deletes an item of a list that is deleted. Its author agrees with whoever did that.
func (d *decision) removesAgain(table *schema.Table, op *Op) bool {
	return op.Kind == Delete && table.List != nil && d.status(table, op.ID) >= Deleted
}

type key struct {
	table schema.Slot
	id    string
}

// A decision lays the effects of an edit's earlier ops over the index.
type decision struct {
	version  *schema.Version
	index    Index
	statuses map[key]Status
	parents  map[key]string // by the link's slot, and not the table's
	deleted  key            // the record that caused a rejection with RecordDeleted
}

func (d *decision) judge(table *schema.Table, op *Op) (Code, string) {
	status := d.status(table, op.ID)
	switch {
	case status == Missing && op.Kind != Create:
		return RecordMissing, fmt.Sprintf("%s %s does not exist", table.Name, quote(op.ID))
	case status == Expired:
		return RecordDeleted, fmt.Sprintf("%s %s was deleted so long ago that it cannot be restored", table.Name, quote(op.ID))
	case status == Deleted && op.Kind != Restore:
		d.deleted = key{table.Slot, op.ID}
		return RecordDeleted, fmt.Sprintf("%s %s was deleted", table.Name, quote(op.ID))
	case table.Link == nil:
		return "", ""
	}
	if status != Missing {
		if code, reason := d.checkAncestors(table, op, d.parent(table, op.ID)); code != "" {
			return code, reason
		}
	}
	link, _ := op.find(table.Link.Slot)
	parent, parents := link.Text(), d.version.TableBySlot(table.Link.Table)
	if parent != "" && d.status(parents, parent) == Missing {
		return RecordMissing, fmt.Sprintf("%s %s cannot belong to %s %s, which does not exist",
			table.Name, quote(op.ID), parents.Name, quote(parent))
	}
	return d.checkAncestors(table, op, parent)
}

// checkAncestors rejects op if id, a parent of its record, is deleted or has a deleted ancestor.
func (d *decision) checkAncestors(table *schema.Table, op *Op, id string) (Code, string) {
	for at := table; id != ""; id = d.parent(at, id) {
		at = d.version.TableBySlot(at.Link.Table)
		if d.status(at, id) >= Deleted {
			d.deleted = key{at.Slot, id}
			return RecordDeleted, fmt.Sprintf("%s %s belongs to %s %s, which was deleted",
				table.Name, quote(op.ID), at.Name, quote(id))
		}
	}
	return "", ""
}

// maxAncestors bounds the work of following references, which may form a chain of any length.
const maxAncestors = 64

// chainedTables returns the tables from which parents can be followed without end.
func chainedTables(v *schema.Version) map[schema.Slot]bool {
	chained := map[schema.Slot]bool{}
	for i := range v.Tables {
		chained[v.Tables[i].Slot] = true
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for slot := range chained {
			if !slices.ContainsFunc(v.TableBySlot(slot).Parents(), func(link schema.Link) bool { return chained[link.Table] }) {
				delete(chained, slot)
				shrunk = true
			}
		}
	}
	return chained
}

// refers reports whether a table, or one above it by links, has references.
func (d *decision) refers(table *schema.Table) bool {
	return len(table.Refs) > 0 || table.Link != nil && d.refers(d.version.TableBySlot(table.Link.Table))
}

// checkReferences rejects a write that would leave its record hidden by way of a reference that cascades.
func (d *decision) checkReferences(table *schema.Table, op *Op) (Code, string) {
	queue := []key{{table.Slot, op.ID}}
	for i := 0; i < len(queue) && i < maxAncestors; i++ {
		at := d.version.TableBySlot(queue[i].table)
		for _, link := range at.Parents() {
			parent := key{link.Table, d.through(at, queue[i].id, link.Slot)}
			if set, ok := op.find(link.Slot); ok && i == 0 {
				parent.id = set.Text()
			}
			parents := d.version.TableBySlot(link.Table)
			if parent.id == "" || slices.Contains(queue, parent) {
				continue
			} else if status := d.status(parents, parent.id); status >= Deleted {
				d.deleted = parent
				return RecordDeleted, fmt.Sprintf("%s %s belongs to %s %s, which was deleted",
					table.Name, quote(op.ID), parents.Name, quote(parent.id))
			} else if status == Live {
				queue = append(queue, parent)
			}
		}
	}
	return "", ""
}

func (d *decision) status(table *schema.Table, id string) Status {
	if status, ok := d.statuses[key{table.Slot, id}]; ok {
		return status
	}
	return d.index.Status(table.Slot, id)
}

func (d *decision) parent(table *schema.Table, id string) string {
	if table.Link == nil {
		return ""
	}
	return d.through(table, id, table.Link.Slot)
}

func (d *decision) through(table *schema.Table, id string, link schema.Slot) string {
	if parent, ok := d.parents[key{link, id}]; ok {
		return parent
	}
	return d.index.Parent(table.Slot, id, link)
}

func (d *decision) remember(table *schema.Table, op *Op) {
	if d.statuses == nil {
		d.statuses, d.parents = map[key]Status{}, map[key]string{}
	}
	k := key{op.Table, op.ID}
	d.statuses[k] = Live
	if op.Kind == Delete {
		d.statuses[k] = Deleted
	}
	for _, link := range table.Parents() {
		if set, ok := op.find(link.Slot); ok {
			d.parents[key{link.Slot, op.ID}] = set.Text()
		}
	}
}
