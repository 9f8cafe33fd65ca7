package lens

import "github.com/shapeshift-sync/shapeshift/model/schema"

// Visible reports whether a version shows r, which may be nil: it is live, it meets the table's
// conditions, and nothing that it goes with is deleted. An item of a list also needs a document to
// stand in.
func (t *Translator) Visible(version uint32, table schema.Slot, id string, r *Record, src Source) bool {
	sh := t.Shape(version, table)
	return sh != nil && t.visible(sh, Subject{id, r, src})
}

func (t *Translator) visible(sh *Shape, of Subject) bool {
	if !of.IsLive() || !t.Meets(sh, of) {
		return false
	}
	if sh.List == nil {
		return !sh.hiddenByParents(of.Record, of.Src) && (sh.Part == nil || !sh.Whole.hiddenByParents(of.Record, of.Src))
	}
	parent := of.Text(sh.Link.Slot)
	return t.visible(sh.Parent, Subject{parent, of.Src.Record(sh.Link.Table, parent), of.Src}) &&
		!sh.hiddenByRefs(of.Record, of.Src)
}

// Meets reports whether a record meets the conditions of sh.
func (t *Translator) Meets(sh *Shape, of Subject) bool {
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
	to   *Shape
}

func (sh *Shape) hiddenByParents(r *Record, src Source) bool { return anyDeleted(sh.ties, r, src) }

// hiddenByRefs is hiddenByParents for an item of a list whose own parent is known to show.
func (sh *Shape) hiddenByRefs(r *Record, src Source) bool { return anyDeleted(sh.ties[1:], r, src) }

// anyDeleted reports whether these ties lead from r, through any number of others, to a deleted or superseded
// record. References may go round in a circle, so it visits each record once.
func anyDeleted(ties []tie, r *Record, src Source) bool {
	type step struct {
		ties []tie
		from *Record
	}
	var visited map[Key]bool
	for queue := []step{{ties, r}}; len(queue) > 0; queue = queue[1:] {
		for _, tie := range queue[0].ties {
			k := Key{tie.to.Slot, queue[0].from.Text(tie.slot)}
			if k.ID == "" || visited[k] {
				continue
			}
			parent := src.Record(k.Table, k.ID)
			if parent.Deleted() || parent != nil && parent.Superseded && !parent.Exists() {
				return true
			} else if parent.IsLive() && len(tie.to.ties) > 0 {
				if visited == nil {
					visited = map[Key]bool{}
				}
				visited[k], queue = true, append(queue, step{tie.to.ties, parent})
			}
		}
	}
	return false
}
