package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A union's record is stored in one of its sources, which has lists and defaults of its own, and which alone knows where it has moved.
// It shows under its stored id, unless an older record of another source has that. It then has its source's name behind it, as in 7@surveys.
// So the same record can show under another id in another space. A row is first given the shape of its record's source, and that id.

// addKinds gives a union the shape of each source.
func (s *shape) addKinds(t *lens.Translator, version *schema.Version) {
	s.inner = nil
	for _, table := range version.Sources(s.name) {
		kind := newShape(s.name).add(t, version, table)
		for path, f := range s.fields {
			if isOfColumn := f.slot == nil && f.list == nil; isOfColumn || kind.fields[path] == nil {
				kind.fields[path] = f
			}
		}
		for path, list := range s.lists {
			kind.lists[path] = cmp.Or(kind.lists[path], list)
		}
		if slot := table.Source.Fixed[0]; table.PathOf(slot) != "" {
			kind.tagPath, kind.tag = table.PathOf(slot), t.Slot(slot).Def.Default
		}
		kind.storedIn, s.kinds, s.inner = table, append(s.kinds, kind), append(s.inner, kind.inner...)
	}
}

// kindOf returns the source that some values of a union's record name, or nil.
func (s *shape) kindOf(values map[string]any) *shape {
	if at := slices.IndexFunc(s.kinds, func(kind *shape) bool { return kind.tag != nil && lens.Same(valueAt(values, kind.tagPath), kind.tag) }); at >= 0 {
		return s.kinds[at]
	}
	return nil
}

// suffix ends the id of a source's record if an older one has the plain id.
func (s *shape) suffix() string { return "@" + strings.TrimPrefix(s.storedIn.Name, s.name+".") }

// storedKey returns the collection and the id by which a record's items know it.
func (n *node) storedKey() recordID {
	if n.storedIn == nil {
		return n.key()
	}
	return recordID{n.storedIn.Name, strings.TrimSuffix(n.id, n.suffix())}
}

// as returns a copy of n with a shape that has the same paths. It returns n if either is nil.
func (n *node) as(s *shape) *node {
	if n == nil || s == nil || s == n.shape {
		return n
	}
	copied := *n
	copied.shape, copied.items = s, maps.Clone(n.items)
	for path, items := range n.items {
		copied.items[path] = slices.Clone(items)
		for i, item := range items {
			copied.items[path][i] = item.as(s.lists[path])
		}
	}
	return &copied
}

// settleKinds gives each row of a union that has an id the shape of its record's source, and the id under which that shows.
func (r *run) settleKinds(ctx context.Context, rows []*item) error {
	if !r.shape.isUnion {
		return nil
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(it *item) bool { return it.err != nil || it.hasMadeID() })
	err := r.inEachSpace(ctx, rows, r.findKinds)
	for _, it := range rows {
		if found := it.inSource; it.err == nil && found != nil {
			it.row = it.row.as(found.shape).clone()
			it.err, it.row.id = r.claim(it), found.id
		}
	}
	return err
}

// findKinds sets [item.inSource] for the rows whose records a space has or has had.
func (r *run) findKinds(ctx context.Context, space *spaceState, rows []*item) error {
	var ids []string
	for _, it := range rows {
		it.inSource = nil
		ids = append(ids, it.row.id)
		if kind := r.shape.kindEnding(it.row.id); kind != nil {
			ids = append(ids, strings.TrimSuffix(it.row.id, kind.suffix()))
		}
	}
	holders := map[string][]*shape{} // by stored id
	for _, kind := range r.shape.kinds {
		known, err := r.known(ctx, space.name, kind.storedIn.Name, slices.Compact(slices.Sorted(slices.Values(ids))))
		if admin.Is(err, model.Forbidden) { // the look-up says so
			return nil
		} else if err != nil {
			return err
		}
		for _, id := range known {
			holders[id] = append(holders[id], kind)
		}
	}
	if len(holders) == 0 {
		return nil
	} else if err := r.load(ctx, space); err != nil {
		return err
	}
	for _, it := range rows {
		if err := r.findKind(ctx, space, it, holders); err != nil {
			return err
		}
	}
	return nil
}

// kindEnding returns the source whose suffix an id has, or nil.
func (s *shape) kindEnding(id string) *shape {
	if at := slices.IndexFunc(s.kinds, func(kind *shape) bool { return strings.HasSuffix(id, kind.suffix()) }); at >= 0 {
		return s.kinds[at]
	}
	return nil
}

// shows reports whether the collection, as it was loaded, has a record with an id.
func (s *spaceState) shows(id string) bool {
	_, isShown := s.records[id]
	return isShown
}

func (r *run) findKind(ctx context.Context, space *spaceState, it *item, holders map[string][]*shape) (err error) {
	id, kind := it.row.id, r.shape.kindEnding(it.row.id)
	switch {
	case kind != nil && len(holders[id]) > 0: // a stored id ends like that, so only the union can tell what it names
		it.row = it.row.as(r.shape)
		return nil
	case kind != nil:
		id = strings.TrimSuffix(id, kind.suffix())
	case len(holders[id]) == 1:
		kind = holders[id][0]
	case it.row.storedIn != nil && !space.shows(id+it.row.suffix()): // otherwise the plain id is another record's
		kind = it.row.shape
	case len(holders[id]) > 1:
		kind, err = r.chooseKind(ctx, space, it, holders[id])
	}
	if err != nil || !slices.Contains(holders[id], kind) {
		return err
	}
	it.inSource = kind.newNode(id)
	if space.shows(id + kind.suffix()) {
		it.inSource.id += kind.suffix()
		return nil
	}
	mayHavePlainID := func(other *shape) bool { return other != kind && !space.shows(id+other.suffix()) }
	if !space.shows(id) || !slices.ContainsFunc(holders[id], mayHavePlainID) {
		return nil
	}
	record, _, err := r.Client.Record(ctx, space.name, kind.storedIn.Name, id, r.Version)
	if record == nil { // so the plain id shows another
		it.inSource.id += kind.suffix()
	}
	return err
}

// chooseKind returns the source of the record that has a row's plain id, which several have had. It returns nil if the row is bad.
func (r *run) chooseKind(ctx context.Context, space *spaceState, it *item, holders []*shape) (*shape, error) {
	holders = slices.DeleteFunc(slices.Clone(holders), func(kind *shape) bool { return space.shows(it.row.id + kind.suffix()) })
	if len(holders) == 1 {
		return holders[0], nil
	}
	var live *shape
	for _, kind := range holders {
		seen, err := r.Client.Look(ctx, space.name, kind.storedIn.Name, it.row.id, r.Version)
		if err != nil && !admin.Is(err, model.Forbidden) {
			return nil, err
		} else if seen.Space != space.name || seen.Absence == admin.Erased {
			it.err = fmt.Errorf("several %s have had the id %.60q, and one has moved or been erased: name the one that you mean, as in %.100q",
				r.Collection, it.row.id, it.row.id+kind.suffix())
			return nil, nil
		} else if seen.Record != nil {
			live = kind
		}
	}
	return live, nil
}

// follow gives a row whose record has moved an id that names that in any space.
func (it *item) follow() {
	if it.inSource != nil {
		it.row = it.row.clone()
		it.row.id = it.row.storedKey().id + it.row.suffix()
	}
}

// baseLeftBehind returns the base of a record that has left the row's space, or nil.
func (r *run) baseLeftBehind(ctx context.Context, it *item) (*node, error) {
	if it.inSource == nil || !r.Upsert {
		return it.baseOfRecord(), nil
	}
	key, source, bases := it.row.storedKey(), *it.row.shape, map[recordID]base{}
	source.name = key.collection
	err := r.askBases(ctx, it.space, &source, model.AskImported{IDs: []string{key.id}, Own: true}, bases, nil)
	if found := bases[key].node; found != nil {
		found.id = key.id + it.row.suffix()
		return found, nil
	}
	return nil, err
}

// withoutID returns a source's record without its stored id.
func withoutID(record model.Document) model.Document {
	record = maps.Clone(record)
	delete(record, "id")
	return record
}
