package client

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A record that moves between two followed spaces must not show in neither. So if the feed of its old space tells first, the
// device goes on holding the frozen copy, as if that feed lagged, until the other feed has passed the arrival.

// A departure is an entry of a log in which records left for a space whose feed has yet to bring them.
type departure struct {
	Position uint64 `json:"position"`
	To       string `json:"to"`
	// Arrived is their position there.
	Arrived uint64     `json:"arrived"`
	Records []lens.Key `json:"records"`
}

// moves are what an entry of the server's own does to the records of a space as wholes.
type moves struct {
	// replaced are the records that it brings, drops or erases.
	replaced map[lens.Key]bool
	// departure is empty unless its copies are to be kept. They are in the order of its records.
	departure departure
	copies    []*lens.Record
}

// movesIn comes before a change is installed.
func (s *Space) movesIn(change *wire.Change) moves {
	if change.Author != "" {
		return moves{}
	}
	m := moves{replaced: map[lens.Key]bool{}}
	_ = change.Each(nil, new(wire.Entry), func(entry *wire.Entry) error { // the replica reports a change that cannot be read
		for _, e := range entry.Effects {
			old := s.replica.Record(e.Record.Table, e.Record.ID)
			isArrival := e.Kind == lens.Put && (old == nil || old.Arrived != e.Whole.Arrived)
			if isArrival || e.Kind == lens.Drop || e.Kind == lens.Erase {
				m.replaced[e.Record.Key] = true
			}
			isFrozen := old.Exists() && old.Frozen != 0
			if e.Kind == lens.Drop && isFrozen && s.client.awaits(e.Space, e.Arrived) {
				kept := old.Clone()
				kept.Conflicts = nil                                                   // they go with the record, and the drop has notices of them
				key := lens.Key{Table: e.Record.Table, ID: strings.Clone(e.Record.ID)} // the frame's memory is used again
				m.departure = departure{entry.Stamp.Position, strings.Clone(e.Space), e.Arrived, append(m.departure.Records, key)}
				m.copies = append(m.copies, kept)
			}
		}
		return nil
	})
	return m
}

// keepDeparted comes after the change is installed, and puts back the copies that are to be kept.
func (s *Space) keepDeparted(m moves) {
	for i, key := range m.departure.Records {
		s.replica.Put(key, m.copies[i])
	}
	if len(m.copies) > 0 {
		s.departures = append(s.departures, m.departure)
	}
}

// endDeparturesOf ends each departure before a position with a record that has come back there, or been erased.
// The rest of its family must not show without it, or below a newer copy.
func (s *Space) endDeparturesOf(m moves, position uint64) {
	s.endDepartures(func(d departure) bool {
		return d.Position < position && slices.ContainsFunc(d.Records, func(key lens.Key) bool { return m.replaced[key] })
	})
}

// awaits reports whether the user follows a space, and has yet to be sent a position of it.
func (c *Client) awaits(space string, position uint64) bool {
	s := c.spaces[space]
	if s == nil || !s.followed || s.isCrowdedOut {
		return false
	}
	return slices.Contains(s.readers, c.config.User) && s.replica.Cursor < position
}

// endAwaitedDepartures ends those that no longer wait for anything, and those of a copy that is to be downloaded again.
func (c *Client) endAwaitedDepartures() {
	for _, s := range c.spaces {
		s.endDepartures(func(d departure) bool { return s.replica.Cursor == 0 || !c.awaits(d.To, d.Arrived) })
	}
}

// endDepartures removes the copies that have been kept for some departures.
func (s *Space) endDepartures(isOver func(departure) bool) {
	if !slices.ContainsFunc(s.departures, isOver) {
		return
	}
	c, gone := s.client, map[lens.Key]bool{}
	for _, d := range s.departures {
		if !isOver(d) {
			continue
		}
		for _, key := range d.Records {
			r := s.replica.Record(key.Table, key.ID)
			if r.Exists() && r.Frozen != 0 && r.Frozen < d.Position { // or else it has come back
				gone[key] = true
			}
		}
	}
	s.departures = slices.DeleteFunc(s.departures, isOver)
	c.shown.NotePlaces(func(key lens.Key, in string) bool { return in == s.name && gone[key] })
	for key := range gone {
		s.replica.Put(key, nil)
		c.saveRecord(s.name, key, nil)
	}
	c.saveSpace(s)
	s.showCopy()
}
