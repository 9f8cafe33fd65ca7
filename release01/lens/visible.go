package lens

import "github.com/shapeshift-sync/shapeshift/release01/schema"

// Visible reports whether a version shows r, which may be nil: it is live, it meets the table's
// conditions, and nothing that it goes with is deleted. An item of a list also needs a document to
// stand in.
func (t *Translator) Visible(version uint32, table schema.Slot, id string, r *Record, src Source) bool {
	sh := t.shape(version, table)
	return sh != nil && t.visible(sh, subject{id, r, src})
}

func (t *Translator) visible(sh *shape, of subject) bool {
	if of.Status() != Live || !t.meets(sh, of) {
		return false
	}
	if sh.List == nil {
		return !sh.hiddenByParents(of.Record, of.src) && (sh.Part == nil || !sh.whole.hiddenByParents(of.Record, of.src))
	}
	parent := of.Text(sh.Link.Slot)
	return t.visible(sh.parent, subject{parent, of.src.Record(sh.Link.Table, parent), of.src}) &&
		!sh.hiddenByRefs(of.Record, of.src)
}

// meets reports whether a record meets the conditions of sh.
func (t *Translator) meets(sh *shape, of subject) bool {
	if len(sh.conditions) == 0 {
		return true
	}
	for i, v := range t.values(sh.tests, of) {
		if v != sh.conditions[i].Is {
			return false
		}
	}
	return true
}

// A tie is a link, or a reference that cascades.
type tie struct {
	slot schema.Slot
	to   *shape
}

func (sh *shape) hiddenByParents(r *Record, src Source) bool { return anyDeleted(sh.ties, r, src) }

// hiddenByRefs is hiddenByParents for an item of a list whose own parent is known to show.
func (sh *shape) hiddenByRefs(r *Record, src Source) bool { return anyDeleted(sh.ties[1:], r, src) }

// anyDeleted reports whether these ties lead from r, through any number of others, to a deleted
// record. References may go round in a circle, so it visits each record once.
func anyDeleted(ties []tie, r *Record, src Source) bool {
	type step struct {
		ties []tie
		from *Record
	}
	var visited map[key]bool
	for queue := []step{{ties, r}}; len(queue) > 0; queue = queue[1:] {
		for _, tie := range queue[0].ties {
			k := key{tie.to.Slot, queue[0].from.Text(tie.slot)}
			if k.id == "" || visited[k] {
				continue
			}
			parent := src.Record(k.table, k.id)
			if parent.Status() == Deleted {
				return true
			} else if parent.Status() == Live && len(tie.to.ties) > 0 {
				if visited == nil {
					visited = map[key]bool{}
				}
				visited[k], queue = true, append(queue, step{tie.to.ties, parent})
			}
		}
	}
	return false
}
