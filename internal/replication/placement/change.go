package placement

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A map of 1,000 nodes is over a megabyte, and most revisions change a few groups. So each node and group says in which
// revision it last changed, and what travels is the part of a map that is newer than the receiver's.

// ErrUnrelated reports that a Change was not made for the map that it is applied to. The whole map is needed instead.
var ErrUnrelated = errors.New("the change does not follow on from this map")

// A Change takes any map from a certain revision on to a newer one.
type Change struct {
	// Since is that revision. If it is zero, the change is the whole map.
	Since uint64 `json:"since,omitempty"`
	// Map has only the nodes and groups that have changed, and Places says which groups those are.
	Map
	Places []int `json:"places"`
}

// Seal finishes a map that was made from previous, which may be nil. It reports whether the two differ.
func (m *Map) Seal(previous *Map) (differs bool) {
	if previous == nil {
		previous = &Map{}
	}
	for i := range m.Nodes {
		if was := previous.Node(m.Nodes[i].Address); was == nil || *was != m.Nodes[i] {
			m.Nodes[i].Changed, differs = m.Revision, true
		}
	}
	for i := range m.Groups {
		g, was := &m.Groups[i], Group{}
		if i < len(previous.Groups) {
			was = previous.Groups[i]
		}
		if !slices.Equal(g.Members, was.Members) {
			g.Revision = m.Revision
		}
		if g.Revision == m.Revision || g.Leader != was.Leader || g.Deputy != was.Deputy || g.Parent != was.Parent {
			g.Changed, differs = m.Revision, true
		}
	}
	m.Sum = m.checksum()
	return differs || m.Protocol != previous.Protocol || !slices.Equal(m.Removed, previous.Removed)
}

// checksum tells apart two maps that have one revision, as they may once an operator has given up the directory's log.
func (m *Map) checksum() uint64 {
	var b []byte
	for _, node := range m.Nodes {
		b = binary.AppendUvarint(append(b, node.Address...), node.Changed)
	}
	for _, g := range m.Groups {
		b = binary.AppendUvarint(append(b, g.Leader...), g.Changed)
		for _, member := range g.Members {
			b = binary.AppendUvarint(append(b, member.Address...), member.ID)
		}
	}
	return xxh3.Hash(b) & value.MaxSafeInt
}

// Since returns what has changed in m after a revision.
func (m *Map) Since(revision uint64) *Change {
	c := &Change{Since: revision, Map: *m}
	c.Nodes, c.Groups = nil, nil
	for _, node := range m.Nodes {
		if node.Changed > revision {
			c.Nodes = append(c.Nodes, node)
		}
	}
	for i, g := range m.Groups {
		if g.Changed > revision {
			c.Groups, c.Places = append(c.Groups, g), append(c.Places, i)
		}
	}
	return c
}

// Apply returns the map that c leads to from base, which may be nil if c is a whole map.
func (c *Change) Apply(base *Map) (*Map, error) {
	if c.Since == 0 {
		base = &Map{}
	} else if base == nil || base.Revision < c.Since {
		return nil, ErrUnrelated
	}
	m := c.Map
	m.Nodes = slices.DeleteFunc(slices.Clone(base.Nodes), func(n Node) bool {
		return c.Node(n.Address) != nil || slices.Contains(c.Removed, n.Address)
	})
	m.Nodes = append(m.Nodes, c.Nodes...)
	slices.SortFunc(m.Nodes, func(a, b Node) int { return cmp.Compare(a.Address, b.Address) })
	m.Groups = slices.Clone(base.Groups)
	for i, place := range c.Places {
		switch {
		case i >= len(c.Groups) || place < 0 || place > len(m.Groups):
			return nil, ErrUnrelated
		case place == len(m.Groups):
			m.Groups = append(m.Groups, c.Groups[i])
		default:
			m.Groups[place] = c.Groups[i]
		}
	}
	if m.checksum() != m.Sum {
		return nil, ErrUnrelated
	}
	return &m, nil
}
