package reads

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Mover is what a space knows of a record that has come to it or left it. That is read from its seats, which outlast the log.
type Mover struct {
	lens.Address
	// To is the space for which it has left. The rest is set only if it is here.
	To string
	// Arrived is the position at which it came, and Exits has that at which it last left each space on its way.
	Arrived uint64
	Exits   map[string]uint64
	// Rows are what the version shows of it at the position AsOf, but for entities, of which each space has its own.
	Rows []lens.Name
	AsOf uint64
	// ItemMoved is a position after which no item of an array has gone to or from it. Only [Whereabouts] gives it.
	ItemMoved uint64 `json:",omitempty"`
}

// A MoverPage has more after it if Next is set.
type MoverPage struct {
	Movers []Mover
	Next   *lens.Address
}

// Movers reads the records that have come or gone since the position After, and whose keys follow that of Address.
// It leaves out those that have no rows of their own, such as the entries of lists.
var Movers = define("movers", func(s *scene) (page MoverPage, _ *model.Problem) {
	room, tables := s.budget(), s.t.Catalog().Version(s.Version).Tables
	for key, seats := range seat.After(s.View, cmp.Or(s.Address, new(lens.Address)).Key) {
		hasRows := func(t schema.Table) bool { return t.Slot == key.Table && (t.List == nil || t.Source != nil) }
		for _, at := range seats {
			if max(at.Stay, at.Left) > s.After && slices.ContainsFunc(tables, hasRows) {
				m := s.mover(key, at)
				page.Movers = append(page.Movers, m)
				room.take((1 + len(m.Rows)) * lens.MaxIDBytes)
			}
		}
		if room.spent() {
			page.Next = &lens.Address{Key: key}
			break
		}
	}
	return page, nil
})

// Whereabouts reads the [Mover] with the Address.
var Whereabouts = define("whereabouts", func(s *scene) (Mover, *model.Problem) {
	a := seat.Rebase(*s.Address, "", s.Space)
	m := s.mover(a.Key, seat.Read(s.View, a.Key).Of(a.Home))
	if m.To == "" && extractsArrays(s.t.Catalog()) {
		if record := s.Whole(a.Key); record != nil {
			m.ItemMoved = lastItemMove(record)
		}
	}
	return m, nil
})

func (s *scene) mover(key lens.Key, at seat.Seat) Mover {
	a := lens.Address{Key: key, Home: at.Home}
	m := Mover{Address: seat.Rebase(a, s.Space, ""), To: at.Pointer}
	if !at.IsHere() {
		return m
	}
	m.AsOf, m.Arrived, m.Exits = s.Head(), at.Stay, seat.PastOf(s.View, a).Exits()
	if record := s.Record(key.Table, key.ID); record.Exists() {
		arrival := lens.Step{Key: key, Effect: &lens.Effect{Kind: lens.Put, Whole: record}}
		for _, change := range s.t.Translate(nil, record, &arrival, s.Version, s) {
			sources := s.t.Catalog().Version(s.Version).Sources(change.Collection)
			if change.Op == lens.Create.String() && !slices.ContainsFunc(sources, func(t *schema.Table) bool { return t.Source.Kind == schema.Entity }) {
				m.Rows = append(m.Rows, lens.Name{Collection: change.Collection, ID: change.ID})
			}
		}
	}
	return m
}
