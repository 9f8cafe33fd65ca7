package placement

import (
	"cmp"
	"errors"
	"slices"
)

// Hashes is the size of the range of hashes that the shards divide among them.
const Hashes = 1 << 32

// A Range is the hashes that one shard holds: those from Start, and before End.
type Range struct {
	Shard      uint32
	Start, End uint64
}

// Ranges cover every hash, in order.
type Ranges []Range

// FirstShard returns the shard that holds a hash in a cluster of so many shards, if none has been split.
func FirstShard(hash uint64, shards int) uint32 { return uint32(hash * uint64(shards) / Hashes) }

func firstStart(shard, shards int) uint64 {
	return (uint64(shard)*Hashes + uint64(shards) - 1) / uint64(shards)
}

// Shards returns how many shards hold a range. A new one is not counted until its split is finished.
func (m *Map) Shards() int {
	if m.Splitting() {
		return len(m.Groups) - 2
	}
	return len(m.Groups) - 1
}

// Splitting reports whether the last group is still waiting for its half of its parent.
func (m *Map) Splitting() bool { return m.Groups[len(m.Groups)-1].Parent != Directory }

// Ranges returns what each shard holds.
func (m *Map) Ranges() Ranges {
	ranges := make(Ranges, m.Shards())
	for shard := range ranges {
		ranges[shard] = Range{uint32(shard), m.Groups[shard+1].Start, Hashes}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for i := 1; i < len(ranges); i++ {
		ranges[i-1].End = ranges[i].Start
	}
	return ranges
}

// Of returns the range that has a hash.
func (ranges Ranges) Of(hash uint64) Range {
	i, _ := slices.BinarySearchFunc(ranges, hash+1, func(r Range, end uint64) int { return cmp.Compare(r.End, end) })
	return ranges[i]
}

// Split adds an empty group to an unsealed map, on live nodes, which is to take the upper half of a shard's range.
func (m *Map) Split(shard uint32, nodes map[string]NodeView) error {
	if m.Splitting() {
		return errors.New("a split is under way")
	} else if int(shard) >= m.Shards() {
		return errors.New("there is no such shard")
	}
	whole := m.Ranges().Of(m.Groups[shard+1].Start)
	if whole.End-whole.Start < 2 {
		return errors.New("the shard's range is a single hash")
	}
	m.Groups = append(m.Groups, Group{NextID: 1, Start: (whole.Start + whole.End) / 2, Parent: int(shard) + 1})
	p, i := newPlanner(m, View{Nodes: nodes}), len(m.Groups)-1
	g := &m.Groups[i]
	for range m.Replicas {
		target := p.target(i, g.Members)
		if target == "" {
			return errors.New("too few nodes are up, and have room, to hold a new shard and spread it over the zones")
		}
		p.add(g, target, true)
	}
	g.Leader = g.Members[0].Address
	return nil
}
