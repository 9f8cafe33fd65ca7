package field

import "slices"

// A journal is a list that only grows, and finds its entries by key. Copies of one share its entries, and each knows how many are its own.
type journal[E interface{ key() uint64 }] struct {
	*entries[E]
	length int
}

type entries[E any] struct {
	list []E
	// The index is built only when a long journal is searched, and covers as many entries as it has links. lasts has the place of each key's last.
	lasts map[uint64]int32
	links []link
}

// A link has the place of the last entry with the same key before its own, or -1, and how many entries up to its own have that key.
type link struct{ previous, count int32 }

// maxUnindexed is the length up to which a journal is searched from end to end.
const maxUnindexed = 48

func (j journal[E]) all() []E {
	if j.length == 0 {
		return nil
	}
	return j.list[:j.length]
}

// detached returns the same journal with an index of its own. Neither writes to the entries that they share.
func (j journal[E]) detached() journal[E] {
	return journal[E]{&entries[E]{list: slices.Clip(j.all())}, j.length}
}

// add appends an entry, in place of any that a discarded copy has added.
func (j *journal[E]) add(e E) {
	if j.length == 0 {
		j.entries = &entries[E]{list: make([]E, 0, 4)}
	}
	for last := len(j.links) - 1; last >= j.length; last-- {
		j.lasts[j.list[last].key()], j.links = j.links[last].previous, j.links[:last]
	}
	j.list, j.length = append(j.list[:j.length], e), j.length+1
}

// find returns the place of the last entry with a key, or -1.
func (j journal[E]) find(key uint64) int {
	if j.length <= maxUnindexed {
		return j.search(key, j.length)
	} else if j.lasts == nil {
		j.lasts = make(map[uint64]int32, j.length)
	}
	for place := len(j.links); place < j.length; place++ {
		added, own := link{-1, 1}, j.list[place].key()
		if previous, ok := j.lasts[own]; ok && previous >= 0 {
			added = link{previous, j.links[previous].count + 1}
		}
		j.lasts[own], j.links = int32(place), append(j.links, added)
	}
	place, ok := j.lasts[key]
	if !ok {
		return -1
	}
	for int(place) >= j.length {
		place = j.links[place].previous
	}
	return int(place)
}

// before returns the place of the last entry with the same key before one that has been found, or -1.
func (j journal[E]) before(place int) int {
	if j.length <= maxUnindexed {
		return j.search(j.list[place].key(), place)
	}
	return int(j.links[place].previous)
}

func (j journal[E]) search(key uint64, end int) int {
	for end--; end >= 0 && j.list[end].key() != key; end-- {
	}
	return end
}

// count returns how many entries have a key.
func (j journal[E]) count(key uint64) (n int) {
	place := j.find(key)
	if place >= 0 && j.length > maxUnindexed {
		return int(j.links[place].count)
	}
	for ; place >= 0; place = j.before(place) {
		n++
	}
	return n
}

func (j journal[E]) last(key uint64) (e E, ok bool) {
	if place := j.find(key); place >= 0 {
		return j.list[place], true
	}
	return e, false
}

// latest returns the last entry of each key, in order.
func (j journal[E]) latest() []E {
	latest := make([]E, 0, j.length)
	for i, e := range j.all() {
		if j.find(e.key()) == i {
			latest = append(latest, e)
		}
	}
	return latest
}
