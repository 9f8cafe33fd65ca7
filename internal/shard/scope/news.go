package scope

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/rules"
)

// An interest is a label or an author, for whose devices a stretch of the log may have something. Gateways know it by its hash.
type interest struct {
	hash uint32
	// stirred is the end of the last stretch that has.
	stirred uint64
}

func labelHash(l rules.Label) uint32 {
	return uint32(xxh3.HashStringSeed(l.Value, uint64(l.Collection)<<32|uint64(l.Match)))
}

func authorHash(name string) uint32 { return uint32(xxh3.HashString(name)) }

// maxStirs bounds the news of one index. A gateway that is further behind wakes all its devices.
const maxStirs = 4096

// news is the interests that the latest stretches of the log have stirred.
type news struct {
	stirs []stir // all those after floor, in order
	floor uint64
	// end is that of the stretch which is being replayed, or 0 while the index is being built.
	end uint64
}

type stir struct {
	end  uint64
	hash uint32
}

func (n *news) stir(i *interest) {
	if i.stirred == n.end {
		return
	}
	if i.stirred, n.stirs = n.end, append(n.stirs, stir{n.end, i.hash}); len(n.stirs) > maxStirs {
		n.floor = n.stirs[maxStirs/2-1].end
		n.stirs = slices.Delete(n.stirs, 0, maxStirs/2)
	}
}

// News returns the interests for which the log after a position has something, in order. It may return others too.
// If forAll is set, it may have something for any device.
func (x *Index) News(after uint64) (interests []uint32, forAll bool) {
	if after < max(x.news.floor, x.erased) {
		return nil, true
	}
	stirs := x.news.stirs
	for _, s := range stirs[sort.Search(len(stirs), func(i int) bool { return stirs[i].end > after }):] {
		interests = append(interests, s.hash)
	}
	slices.Sort(interests)
	return slices.Compact(interests), false
}
