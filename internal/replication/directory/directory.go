// Package directory is the state that the directory's Raft group replicates: the newest placement
// map, and named append-only lists.
//
// It is pure, and small enough to keep in memory and store whole. It decides nothing: the
// directory's leader plans the next map, and the directory only orders the maps proposed.
// Every command may be applied twice without harm.
package directory

import (
	"bytes"
	"maps"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// State is the whole directory. It is stored and sent as JSON.
type State struct {
	Applied uint64 `json:"applied"`
	// Map is nil until the founding map is first changed.
	Map   *placement.Map      `json:"map"`
	Lists map[string][][]byte `json:"lists"`
}

// A Command either changes the map or appends to a list.
type Command struct {
	Map *placement.Change `json:"map,omitempty"`
	// Follows is the revision that the map was made from, if that is not the one before its own.
	Follows uint64 `json:"follows,omitempty"`

	List string `json:"list,omitempty"`
	// After is the number of items that the list must have.
	After uint64 `json:"after,omitempty"`
	Item  []byte `json:"item,omitempty"`
}

// A Query asks for the map, for a list's items beyond the first After, or for those of all lists beyond their Lengths.
type Query struct {
	Map   bool   `json:"map,omitempty"`
	List  string `json:"list,omitempty"`
	After uint64 `json:"after,omitempty"`

	All     bool              `json:"all,omitempty"`
	Lengths map[string]uint64 `json:"lengths,omitempty"`
}

// An Answer holds what a Query asked for.
type Answer struct {
	Map   *placement.Map `json:"map,omitempty"`
	Items [][]byte       `json:"items,omitempty"`

	// Tails are the items that follow the Lengths. If any list is shorter than that, they are Whole instead.
	Tails map[string][][]byte `json:"tails,omitempty"`
	Whole bool                `json:"whole,omitempty"`
}

// Apply carries out a command, and reports whether it was accepted.
func (s *State) Apply(c Command) bool {
	if c.Map != nil {
		// A map is made from one that was accepted, so its revision is new only if that one is
		// still the newest.
		if s.Map != nil && (c.Map.Revision <= s.Map.Revision || c.Follows != 0 && c.Follows < s.Map.Revision) {
			return false
		}
		next, err := c.Map.Apply(s.Map)
		if err == nil {
			s.Map = next
		}
		return err == nil
	}
	items := s.Lists[c.List]
	if c.After != uint64(len(items)) {
		return c.After < uint64(len(items)) && bytes.Equal(items[c.After], c.Item)
	}
	if s.Lists == nil {
		s.Lists = map[string][][]byte{}
	}
	s.Lists[c.List] = append(items, c.Item)
	return true
}

// Answer answers a query. Later commands do not change what it returns.
func (s *State) Answer(q Query) Answer {
	if q.Map {
		return Answer{Map: s.Map}
	} else if q.All {
		return s.tails(q.Lengths)
	}
	items := s.Lists[q.List]
	return Answer{Items: items[min(q.After, uint64(len(items))):]}
}

func (s *State) tails(lengths map[string]uint64) Answer {
	for name, length := range lengths {
		if length > uint64(len(s.Lists[name])) {
			return Answer{Tails: maps.Clone(s.Lists), Whole: true}
		}
	}
	tails := map[string][][]byte{}
	for name, items := range s.Lists {
		if tail := items[lengths[name]:]; len(tail) > 0 {
			tails[name] = tail
		}
	}
	return Answer{Tails: tails}
}
