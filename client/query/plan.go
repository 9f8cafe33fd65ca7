package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Plan is a compiled query. Its index sorts first by the fields that must equal a value, so its matches are one stretch of that.
type Plan struct {
	index   *Index
	query   Query
	by, sum []string
	// prefix begins the key of every match, and from is the least that one may have.
	prefix, from string
	conditions   []*condition // the rest
	// ids, unless it is nil, has that of every match.
	ids []string
}

// Plan compiles a query. It does not keep the query's maps.
func (x *Indexer) Plan(collection string, q Query) (*Plan, error) {
	return x.plan(collection, q, nil, nil)
}

// PlanGroups compiles an aggregation.
func (x *Indexer) PlanGroups(collection string, a Aggregation) (*Plan, error) {
	p, err := x.plan(collection, Query{Where: a.Where, Parent: a.Parent, Deleted: a.Deleted}, a.By, a.Sum)
	if err != nil {
		return nil, err
	}
	for _, path := range a.By {
		if slices.Contains([]schema.Kind{schema.Array, schema.Map, schema.Object, schema.JSON}, p.index.types[path].Kind) {
			return nil, fmt.Errorf("%q may hold several values, so records cannot be grouped by it", path)
		}
	}
	for _, path := range a.Sum {
		if !slices.Contains([]schema.Kind{schema.Int, schema.Number, schema.Decimal}, p.index.types[path].Kind) {
			return nil, fmt.Errorf("%q is not a number or a decimal, so it has no sum", path)
		}
	}
	return p, nil
}

func (x *Indexer) plan(name string, q Query, by, sum []string) (*Plan, error) {
	c, err := x.collection(name)
	if err != nil {
		return nil, err
	} else if err := c.check(q); err != nil {
		return nil, err
	}
	p := &Plan{query: q, by: by, sum: sum}
	if p.conditions, err = c.conditionsOf(q); err != nil {
		return nil, err
	}
	d := definition{Collection: name}
	fixed := p.takeEqualities(&d)
	order := append(slices.Clone(q.OrderBy), "id")
	d.Order = append(d.Order, order...)
	d.Columns = slices.Concat(by, sum)
	eachTest(p.conditions, func(test *condition) { d.Columns = append(d.Columns, test.path) })
	d.Columns = slices.Compact(slices.Sorted(slices.Values(d.Columns)))
	eachTest(p.conditions, func(test *condition) { test.column = slices.Index(d.Columns, test.path) })
	for _, path := range slices.Concat(by, sum) { // there a minus is no order
		if _, err := c.typeAt(path); err != nil {
			return nil, err
		}
	}
	if p.index, err = c.index(d); err != nil {
		return nil, err
	}
	return p, p.startAfter(fixed)
}

func (c *collection) check(q Query) error {
	switch {
	case q.Parent != "" && c.parent == "":
		return fmt.Errorf("%s has no parent", c.name)
	case q.Limit < 0:
		return errors.New("a limit cannot be negative")
	case q.Offset < 0:
		return errors.New("an offset cannot be negative")
	}
	for _, term := range q.OrderBy {
		if _, err := c.typeAt(strings.TrimPrefix(term, "-")); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(q.With)) {
		target, path := q.With[name][0], q.With[name][1]
		if name == "record" {
			return errors.New(`"record" cannot be a name in "with"`)
		} else if _, err := c.collection(target); err != nil {
			return err
		} else if t, err := c.typeAt(path); err != nil {
			return err
		} else if t.Kind != schema.String {
			return fmt.Errorf("%q is not text, so it cannot hold an id", path)
		}
	}
	return nil
}

func (c *collection) conditionsOf(q Query) ([]*condition, error) {
	where, err := plainly(q.Where)
	if err != nil {
		return nil, fmt.Errorf("where: %w", err)
	}
	all, err := c.conditions(where, "")
	if err != nil {
		return nil, err
	}
	words, err := c.search(q.Search, q.SearchIn)
	if all = append(all, words...); err != nil || q.Parent == "" {
		return all, err
	}
	below, err := c.comparisons(c.parent, Is{"eq": q.Parent})
	return append(all, below...), err
}

// takeEqualities puts the fields that must equal a value at the front of the order, and returns how many there are.
func (p *Plan) takeEqualities(d *definition) int {
	p.conditions = slices.DeleteFunc(p.conditions, func(c *condition) bool {
		if c.path == "id" && c.among != nil {
			p.ids = c.among
		}
		if c.equals != "" {
			d.Order, p.prefix = append(d.Order, c.path), p.prefix+c.equals
		}
		return c.equals != ""
	})
	return len(d.Order)
}

// startAfter is given the number of terms that the prefix covers.
func (p *Plan) startAfter(fixed int) error {
	if p.query.After == nil {
		return nil
	}
	after, err := plainly(p.query.After)
	if err != nil {
		return fmt.Errorf("after: %w", err)
	}
	x, from := p.index, []byte(p.prefix)
	for term := fixed; term < len(x.Order); term++ {
		v, found := valueAt(after, x.paths[term])
		if !found {
			return fmt.Errorf("the record to list after has no %q", x.paths[term])
		}
		key, err := keyOf(x.types[x.paths[term]], v)
		if err != nil {
			return err
		}
		from = x.appendTerm(from, term, key)
	}
	p.from = string(append(from, 0))
	return nil
}

// Index returns the index that would make the plan quick, or nil if none is needed or can be stored.
func (p *Plan) Index() *Index {
	if p.index.projection == nil || p.query.Deleted || p.ids != nil {
		return nil
	}
	return p.index
}

// Referred returns the collection and the id of each record to which a document refers, by the names of [Query.With].
func (p *Plan) Referred(doc map[string]any) map[string]lens.Name {
	names := map[string]lens.Name{}
	for name, to := range p.query.With {
		v, _ := valueAt(doc, to[1])
		if id, ok := v.(string); ok {
			names[name] = lens.Name{Collection: to[0], ID: id}
		}
	}
	return names
}

// OwnTable returns a table of which a changed record can only alter its own document in the result, or else 0.
func (p *Plan) OwnTable() schema.Slot {
	x := p.index
	if x.table == nil || len(p.query.With) > 0 || x.t.ReadsItsNeighbours(x.version, x.table.Identity()) {
		return 0
	}
	return x.table.Slot
}

func (p *Plan) inRange(key string) bool { return key >= p.from && strings.HasPrefix(key, p.prefix) }
