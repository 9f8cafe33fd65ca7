package importer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A replay is the records and items that some events of a history have written, as those alone would leave them.
type replay struct {
	*run
	made map[recordID]*replayed
}

type replayed struct {
	*node
	parent, position string
	isDeleted        bool
}

func (r *run) newReplay() replay { return replay{r, map[recordID]*replayed{}} }

// opOf returns an event's op in the names of the import's version, or the zero op if that version has nothing of it.
func (r *run) opOf(event *model.Event) lens.NamedOp {
	op, theirs, ours := event.Written, r.tableOf(event), r.shape.table
	isOtherSide := func(t schema.Table) bool { return t.Slot == ours.Slot && t.Name != ours.Name && t.Part == nil }
	switch {
	case event.Version == r.Version && r.shape.named(op.Collection) != nil:
		return op
	case event.Translated != nil && (event.Translated.Op != lens.Delete.String() || op.Op == lens.Delete.String()):
		return event.Translated.NamedOp
	case theirs == nil || ours == nil || theirs.Slot != ours.Slot || slices.ContainsFunc(r.version.Tables, isOtherSide):
		return lens.NamedOp{}
	}
	// The server does not translate a write to a record that a filter hides.
	op.Collection, op.Set = ours.Name, map[string]any{}
	written, _ := newShape(theirs.Name).add(r.t, r.t.Catalog().Version(cmp.Or(event.Version, r.Version)), theirs).read(op.ID, event.Written.Set)
	for _, f := range theirs.Fields {
		if v, isWritten := written.values[f.Path]; isWritten && ours.PathOf(f.Slot) != "" {
			op.Set[ours.PathOf(f.Slot)] = v
		}
	}
	return op
}

func (p replay) apply(event *model.Event) {
	op := p.opOf(event)
	key, s := recordID{op.Collection, op.ID}, p.shape.named(op.Collection)
	if s == nil {
		return
	} else if p.made[key] == nil {
		p.made[key] = &replayed{node: s.newNode(op.ID), position: lens.BornKey(uint64(len(p.made)))}
		for path, f := range s.fields {
			if p.made[key].values[path] = f.fallback; op.Op != lens.Create.String() {
				p.made[key].values[path] = unknown{}
			}
		}
	}
	made := p.made[key]
	written, _ := s.read(op.ID, op.Set) // the server has named those fields
	maps.Copy(made.values, written.values)
	made.parent, made.position, made.isDeleted = cmp.Or(op.Parent, made.parent), cmp.Or(op.Position, made.position), op.Op == lens.Delete.String()
}

// unknown stands for a value that no event has written, and equals no row's.
type unknown struct{}

// record returns a record with its lists, or nil if no event has written it.
func (p replay) record(key recordID) *node {
	all := slices.SortedFunc(maps.Values(p.made), func(a, b *replayed) int { return cmp.Compare(a.position, b.position) })
	for _, made := range all {
		if made.table == nil || made.table.List == nil || made.isDeleted {
			continue
		} else if parent := p.made[recordID{p.version.ParentOf(made.table).Name, made.parent}]; parent != nil {
			parent.adopt(made.node)
		}
	}
	return cmp.Or(p.made[key], new(replayed)).node
}

// adopt puts an item at the end of its list.
func (n *node) adopt(item *node) {
	path := item.table.List.Path
	if !item.table.List.Scalar {
		n.items[path] = append(n.items[path], item)
	} else if value := item.values[item.table.Fields[0].Path]; showsFirst(item.table) {
		n.values[path] = value
	} else {
		values, _ := n.values[path].([]any)
		n.values[path] = append(slices.Clip(values), value)
	}
}
