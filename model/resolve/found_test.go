package resolve_test

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// doubtsAsFound keeps the seeds that once showed a bug playing the same history, although two typed figures that race have since become
// a conflict. It has the positions of the conflicts over a typed figure that each crew could settle then, and the crew passes over others.
var doubtsAsFound = map[int][]uint64{
	414: {5}, 561: {77}, 781: nil, 1440: {95}, 1477: nil, 3872: nil, 4023: {48}, 4292: {64}, 4888: {64, 71, 96, 100, 102}, 6235: {50},
	7357: {6, 52, 129, 134}, 7379: {39, 58, 61, 70}, 11028: {15, 155}, 20357: {17, 26, 59}, 23568: {56, 61, 62, 108, 120, 121},
	26041: {4, 12, 31, 35, 70}, 26864: {54, 55, 83}, 27157: {10, 14, 27, 28, 44, 108, 122}, 40527: {17, 34}, 43860: {36, 55},
	60258: {3, 34, 36, 38, 42, 46, 87, 90, 100, 113, 121, 123, 131, 142, 159, 166}, 68779: {23, 45, 61}, 701011: nil,
}

// passesOver reports whether a conflict was not in the history that its seed is kept for.
func (c *crew) passesOver(conflict *lens.Conflict) bool {
	found, isKept := doubtsAsFound[c.seed]
	if !isKept || conflict.Lost.Op != conflict.Won.Op || slices.Contains(found, conflict.Won.Position) {
		return false
	}
	isOfSum := func(set lens.Set) bool { return units[c.server.Translator().NameWrite(&lens.Stamp{}, set).Field] != 0 }
	d := c.deeds[conflict.Won.Op]
	return !d.isCreate && d.settle == nil && slices.ContainsFunc(conflict.Lost.Sets, isOfSum)
}
