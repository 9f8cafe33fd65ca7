package source

import (
	"context"
	"maps"
	"slices"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// After a restore, an edit may lack a record that a device has yet to bring back. It is then rejected, and so are the later edits to
// its rows. Each row's part of those is deferred: it is sent alone, in its turn, and says where it was first applied. To send the
// row's net change would not do, since that would count as new, and overwrite the work that devices did on top of it.
//
// Between two parts, and after the last, the row may have had devices' edits written back. Those return by themselves, and must not be
// sent as the row's own. So each part has the values that it replaced, and what the shadow holds of a field is only what the row has
// done since.

// A deferred is one row's part of an edit that a restore has lost.
type deferred struct {
	// Batch is the one in which it was first sent.
	Batch  int64          `json:"batch"`
	Was    values         `json:"was"`
	Values values         `json:"values"`
	Places []model.Cursor `json:"places"`
}

// valuesSet returns what an edit gives each of its rows.
func (m mapping) valuesSet(e *edit) (map[key]values, error) {
	var ops []lens.NamedOp
	if err := json.Unmarshal(e.Ops, &ops); err != nil {
		return nil, err
	}
	all := map[key]values{}
	for _, op := range ops {
		t := m.filling(op.Collection)
		if t == nil {
			continue
		}
		k := key{t.name, op.ID}
		if all[k] == nil {
			all[k] = values{}
		}
		set := all[k]
		switch maps.Copy(set, op.Set); op.Op {
		case lens.Create.String():
			set[lifeOf], set[spaceOf] = live, e.Space
		case lens.Restore.String():
			set[lifeOf] = live
		case lens.Delete.String():
			set[lifeOf] = gone
		}
		if op.Parent != "" {
			set[parentOf] = op.Parent
		} else if t.parent != nil && t.givesParent(set) {
			set[parentOf] = t.nameParent(set)
		}
	}
	return all, nil
}

// deferPart puts a part in its turn, unless it is there.
func (s *shadow) deferPart(part deferred) {
	if at, isThere := slices.BinarySearchFunc(s.Deferred, part.Batch, func(d deferred, batch int64) int { return int(d.Batch - batch) }); !isThere {
		s.Deferred = slices.Insert(s.Deferred, at, part)
	}
}

func (s *shadow) dropPart(batch int64) {
	s.Deferred = slices.DeleteFunc(s.Deferred, func(d deferred) bool { return d.Batch == batch })
}

// findFirstSpaces has the deferred create of a child go where it first went, if its parent has moved on from there since the restore.
// It then follows the parent, and so can the edits that devices made to it in that space. They would otherwise stay held there.
func (p *planning) findFirstSpaces(ctx context.Context) error {
	for i := range p.touched {
		row := &p.touched[i]
		parts := p.shadows[row.key].Deferred
		if row.table.parent == nil || len(parts) == 0 {
			continue
		}
		first := parts[0].Values.text(spaceOf)
		holder, parent := row.table.parentIn(parts[0].Values)
		_, present := p.locate(row.table, row.id)
		if first == "" || parent == "" || first == present {
			continue
		}
		seen, err := p.Client.Look(ctx, first, holder.shape.Name, parent, p.Version)
		if err != nil && !admin.Is(err, model.Quarantined) && !admin.Is(err, model.Forbidden) {
			return err
		} else if err == nil && seen.Record != nil && seen.Space == present {
			row.firstSpace = first
		}
	}
	return nil
}

// aimAtPart has known show the record as the first deferred part found it, and the shadow show it as that left it, until the function
// that it returns is called. Whatever the row has become since is then held.
func (s *shadow) aimAtPart(known values, batch int64) (resume func()) {
	present, unreadable, part, afterParts := s.Values, s.Unreadable, s.Deferred[0], maps.Clone(known)
	maps.Copy(known, part.Was)
	s.Values, s.Unreadable = maps.Clone(known), nil
	maps.Copy(s.Values, part.Values)
	return func() {
		for name, v := range afterParts {
			if isField(name) {
				s.Values[name] = v
				delete(s.Held, name)
			}
		}
		s.hold(replaced(s.Values, present), batch)
		s.Values, s.Unreadable = present, unreadable
	}
}

// amendPart gives a first part that has been refused what the row has since made of its fields, since that may be what a rule wants.
// It is still sent as a part, so that it leaves out what devices did, and the edits of theirs that wait for it can follow.
// A sum's later differences move into it. Any other value is sent again in its own turn. What merges piece by piece stays as it is.
func (s *shadow) amendPart(t *table) {
	if s.Values[lifeOf] != live || t == nil { // only the delete is left to do
		s.Deferred = nil
		return
	}
	first, rest := s.Deferred[0], deferred{Was: values{}, Values: values{}}
	for name, h := range s.Held {
		rest.Was[name], rest.Values[name] = h.Value, s.Values[name]
	}
	for _, later := range append(slices.Clone(s.Deferred[1:]), rest) {
		for name, v := range later.Values {
			if _, isSet := first.Values[name]; !isSet || t.shape.Field(name) == nil || later.Was[lifeOf] != nil {
				continue
			} else if t.isSum(name) {
				first.Values[name] = figure(first.Values[name]) + figure(v) - figure(later.Was[name])
				delete(later.Values, name)
				delete(later.Was, name)
				delete(s.Held, name)
			} else if t.merges[name] == "" {
				first.Values[name] = v
			}
		}
	}
}

// figure returns the value of a sum. An empty one counts as zero.
func figure(v any) float64 {
	number, _ := v.(float64)
	return number
}
