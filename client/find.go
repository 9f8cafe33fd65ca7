package client

import (
	"context"
	"iter"

	"github.com/shapeshift-sync/shapeshift/client/internal/stored"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Record is one as it was on show. It may be copied, or kept as JSON, and then given to [Space.Save].
type Record struct {
	// Fields has its id and its lists too.
	Fields map[string]any `json:"fields"`
	// View is a token by which the client knows when it gave out the record, and tells one form from another.
	View string `json:"view,omitempty"`
	// With has the records that [query.Query.With] asks for, unless the device does not show them.
	With map[string]map[string]any `json:"with,omitempty"`
}

// ID returns the record's id.
func (r Record) ID() string {
	id, _ := r.Fields["id"].(string)
	return id
}

// Record returns one record, unless the app's version shows none.
func (s *Space) Record(collection, id string) (_ Record, ok bool) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	doc, _, view := s.shown().Get(s.client.version.Number, collection, id)
	return Record{Fields: doc, View: view.Token()}, doc != nil
}

// Find returns the records that a query chooses.
//
// An app declares no indexes. In a large collection, the first query of each shape builds one, which is stored and kept up to date. So
// a page then costs the same whatever the collection's size. A query that is about lists, deleted records, a composite or a field
// that reads other records has no index, and reads the whole collection.
func (s *Space) Find(collection string, q query.Query) ([]Record, error) {
	return ask(s, planning(collection, q), func(p *query.Plan) []Record { return s.find(collection, p, q.Deleted, nil) })
}

// Count returns how many records a query chooses.
func (s *Space) Count(collection string, q query.Query) (int, error) {
	return ask(s, planning(collection, q), s.count)
}

// Aggregate counts and sums records in groups. The sums do not depend on the order of their terms.
func (s *Space) Aggregate(collection string, a query.Aggregation) ([]query.Group, error) {
	return ask(s, planningGroups(collection, a), s.groups)
}

// A planner compiles a query, as it must be again for each catalog.
type planner func(*query.Indexer) (*query.Plan, error)

func planning(collection string, q query.Query) planner {
	return func(x *query.Indexer) (*query.Plan, error) { return x.Plan(collection, q) }
}

func planningGroups(collection string, a query.Aggregation) planner {
	return func(x *query.Indexer) (*query.Plan, error) { return x.PlanGroups(collection, a) }
}

func ask[T any](s *Space, plan planner, run func(*query.Plan) T) (none T, _ error) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := context.Cause(c.closed); err != nil {
		return none, err
	}
	p, err := plan(c.indexer)
	if err != nil {
		return none, err
	}
	return runPlan(s, p, run), nil
}

// runPlan runs a plan with the index that it needs.
func runPlan[T any](s *Space, p *query.Plan, run func(*query.Plan) T) T {
	s.buildIndex(p.Index())
	s.client.shown.Refresh()
	wasDamaged := s.records().IsDamaged()
	result := run(p)
	if s.records().IsDamaged() && !wasDamaged { // it may be only the index that is
		return run(p)
	}
	return result
}

// buildIndex stores an index, which may be nil, if it is missing and worth having. A query can do without.
func (s *Space) buildIndex(x *query.Index) {
	c, records := s.client, s.records()
	if x == nil || !s.showsReplica() || records.IsDamaged() || s.source().Stored(x) != nil || !records.HasMany(x.Table(), manyRecords) {
		return
	}
	if s.packWhileDue() {
		c.rearrange(func() {
			s.pack(packedAtOnce) // which lists the children of any new link
			records.AddIndex(writer{c, s.name}, indexer{c.indexer}, x.Definition())
		})
	}
}

func (s *Space) count(p *query.Plan) int            { return s.reader.Count(p, s.source()) }
func (s *Space) groups(p *query.Plan) []query.Group { return s.reader.Groups(p, s.source()) }

// maxViewsAtOnce is how many records of one result have their views remembered. The rest are saved as copies are.
const maxViewsAtOnce = 2048

// find reads the records of a plan's result, but for those that the caller already has.
func (s *Space) find(collection string, p *query.Plan, isDeleted bool, has func(id string) (Record, bool)) []Record {
	version, src := s.client.version.Number, s.source()
	ids, rows := s.reader.IDs(p, src), p.Composite(src)
	records := make([]Record, 0, len(ids))
	for i, id := range ids {
		if has != nil {
			if r, ok := has(id); ok {
				records = append(records, r)
				continue
			}
		}
		var r Record
		var view *pending.View
		switch isRemembered := i < maxViewsAtOnce && !isDeleted; {
		case rows != nil && isRemembered:
			r.Fields, view = rows[id].Document, src.RememberRow(version, collection, rows[id])
		case rows != nil:
			r.Fields = rows[id].Document
		case isRemembered:
			r.Fields, _, view = src.Get(version, collection, id)
		default:
			r.Fields = p.Document(id, src)
		}
		if r.Fields != nil { // or else its page is damaged
			r.View, r.With = view.Token(), s.referred(p, r.Fields)
			records = append(records, r)
		}
	}
	return records
}

func (s *Space) referred(p *query.Plan, doc map[string]any) (with map[string]map[string]any) {
	for name, to := range p.Referred(doc) {
		if found, _, _ := s.shown().Get(s.client.version.Number, to.Collection, to.ID); found != nil && with == nil {
			with = map[string]map[string]any{name: found}
		} else if found != nil {
			with[name] = found
		}
	}
	return with
}

// A source is a space as queries read it.
type source struct {
	*pending.Space
	own *Space
}

func (s *Space) source() source { return source{s.shown(), s} }

func (src source) Stored(x *query.Index) stored.Entries {
	if s := src.own; s.showsReplica() {
		return s.records().Index(indexer{s.client.indexer}, x.Definition())
	}
	return nil
}

func (src source) Unindexed(table schema.Slot) iter.Seq[string] {
	return func(yield func(string) bool) {
		for id := range src.Overlaid(table) {
			if !yield(id) {
				return
			}
		}
		src.own.records().Loose(table)(yield)
	}
}

// An indexer is a [stored.Indexer].
type indexer struct{ *query.Indexer }

func (x indexer) Index(definition string) stored.Index {
	if index := x.Indexer.Index(definition); index != nil {
		return index
	}
	return nil
}

// noteChange is told of each record that a space may show differently. A zero key stands for them all.
func (c *Client) noteChange(space string, key lens.Key) {
	s := c.spaces[space]
	if s == nil {
		return
	} else if key == (lens.Key{}) {
		s.reader.Forget()
	} else {
		s.reader.Changed(key)
	}
	for w := range s.watchers {
		w.note(key)
	}
}
