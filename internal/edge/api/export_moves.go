package api

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A moveLedger lets an export of many spaces have each record once, although records move between the spaces that it has read and
// those that it has not. From the moves in the spaces' logs, it works out whether a record was in a space when its page was read.
// That rests on two facts: a record arrives before it leaves, and a space never gives its id to another.
type moveLedger struct {
	version *schema.Version
	// known has the position up to which each space's moves have been noted.
	known     map[string]uint64
	pages     map[shelf][]readPage
	crossings map[shelved][]crossing
	// departed has the records that have left a space, in the order in which that was noted.
	departed []shelved
	// fetched has those that have been read one by one.
	fetched map[shelved]bool
}

// A shelf is one collection of one space.
type shelf struct{ space, collection string }

type shelved struct {
	shelf
	id string
}

// A readPage had the records after those of the page before, up to next or else to the end, as they were at head.
type readPage struct {
	next *string
	head uint64
}

// A crossing is a record's arrival from another space, or its departure for one.
type crossing struct {
	position  uint64
	other     string
	isArrival bool
}

func newMoveLedger(version *schema.Version) *moveLedger {
	return &moveLedger{version: version, known: map[string]uint64{}, pages: map[shelf][]readPage{}, crossings: map[shelved][]crossing{}, fetched: map[shelved]bool{}}
}

// note takes a space's changes in order.
func (l *moveLedger) note(space string, change *model.Change) {
	c := crossing{change.Position, cmp.Or(change.MovedFrom, change.MovedTo), change.MovedFrom != ""}
	if c.other == "" {
		return
	}
	for _, op := range change.Ops {
		if slices.ContainsFunc(l.version.Sources(op.Collection), func(t *schema.Table) bool { return t.Source.Kind == schema.Entity }) {
			continue // each space has an entity of its own
		}
		record := shelved{shelf{space, op.Collection}, op.ID}
		if l.crossings[record] = append(l.crossings[record], c); !c.isArrival {
			l.departed = append(l.departed, record)
		}
	}
}

// visits returns a record in every space that it has been in. It calls catchUp for each of those before it looks there.
func (l *moveLedger) visits(record shelved, catchUp func(space string) error) ([]shelved, error) {
	all := []shelved{record}
	for i := 0; i < len(all); i++ {
		for _, c := range l.crossings[all[i]] {
			if record.space = c.other; slices.Contains(all, record) {
				continue
			} else if err := catchUp(c.other); err != nil {
				return nil, err
			}
			all = append(all, record)
		}
	}
	return all, nil
}

// wasRead reports whether a record that has been in a space was read there.
func (l *moveLedger) wasRead(record shelved) bool {
	pages := l.pages[record.shelf]
	i := slices.IndexFunc(pages, func(p readPage) bool { return p.next == nil || record.id <= *p.next })
	return l.fetched[record] || i >= 0 && l.wasThere(record, pages[i].head)
}

// wasThere reports whether a record that has been in a space was there at a position.
func (l *moveLedger) wasThere(record shelved, position uint64) bool {
	isThere := true
	for _, c := range l.crossings[record] {
		if c.position > position {
			return !c.isArrival
		}
		isThere = c.isArrival
	}
	return isThere
}
