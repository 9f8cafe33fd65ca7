package space

import (
	"hash/maphash"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A keyHash stands for an id, a writer or the key of a row. Two keys with one hash would get verdicts that
// depend on what a replica has in memory, so it has 95 random bits, and no writer can aim at that. It is never zero.
type keyHash [3]uint32

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func joinHash(a, b uint64) keyHash { return keyHash{uint32(a), uint32(a>>32) | 1, uint32(b)} }

// hashID hashes an id in a table or a link slot.
func hashID(slot schema.Slot, id string) keyHash {
	return joinHash(maphash.String(keySeeds[0], id), maphash.String(keySeeds[1], id)^uint64(slot))
}

func (w Writer) hash() keyHash {
	return joinHash(maphash.Comparable(keySeeds[0], w), maphash.Comparable(keySeeds[1], w))
}

func (k key) hash() keyHash {
	return joinHash(maphash.Bytes(keySeeds[0], k), maphash.Bytes(keySeeds[1], k))
}

// A hashTable maps hashes to values, by open addressing with linear probing. The zero table is empty.
//
// A node has thousands of spaces, so whatever an edit looks up has left the processor's cache since the last. A lookup
// here reads one place in memory, where a Go map follows four or five pointers.
type hashTable[V any] struct {
	slots []hashSlot[V] // at most three quarters are in use
	count int
}

type hashSlot[V any] struct {
	hash  keyHash
	value V
}

func (s *hashSlot[V]) used() bool { return s.hash[1] != 0 }

// find returns the index of the slot that has h, or of the free one where it belongs. There must be slots.
func (t *hashTable[V]) find(h keyHash) int {
	i := int(uint64(h[0]) * uint64(len(t.slots)) >> 32)
	for t.slots[i].used() && t.slots[i].hash != h {
		i = t.after(i)
	}
	return i
}

func (t *hashTable[V]) after(i int) int {
	if i++; i == len(t.slots) {
		return 0
	}
	return i
}

func (t *hashTable[V]) get(h keyHash) (value V, ok bool) {
	if t.count == 0 {
		return value, false
	}
	slot := &t.slots[t.find(h)]
	return slot.value, slot.used()
}

func (t *hashTable[V]) set(h keyHash, value V) {
	t.reserve(t.count + 1)
	slot := &t.slots[t.find(h)]
	if !slot.used() {
		t.count++
	}
	*slot = hashSlot[V]{h, value}
}

// clear empties the table, and keeps its memory.
func (t *hashTable[V]) clear() {
	clear(t.slots)
	t.count = 0
}

// reserve makes room for so many entries in all.
func (t *hashTable[V]) reserve(count int) {
	if 4*count <= 3*len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]hashSlot[V], 2*count)
	for i := range old {
		if old[i].used() {
			t.slots[t.find(old[i].hash)] = old[i]
		}
	}
}

// delete also places again the entries that follow, since a search for one would stop at the gap.
func (t *hashTable[V]) delete(h keyHash) {
	if _, ok := t.get(h); !ok {
		return
	}
	i := t.find(h)
	t.slots[i], t.count = hashSlot[V]{}, t.count-1
	for i = t.after(i); t.slots[i].used(); i = t.after(i) {
		moved := t.slots[i]
		t.slots[i] = hashSlot[V]{}
		t.slots[t.find(moved.hash)] = moved
	}
}

// A textTable maps hashes to short strings, and keeps them all in one block of memory. Were each an object of its own, they
// would be a third of all that the garbage collector has to mark. The zero table is empty.
type textTable struct {
	places hashTable[extent]
	texts  arena
	used   int // bytes of texts that have not been replaced
}

// An arena holds bytes end to end, and an extent is a part of one.
type (
	arena  []byte
	extent struct{ from, to uint32 }
)

func (e extent) size() int { return int(e.to - e.from) }

func (a arena) at(e extent) []byte { return a[e.from:e.to] }

func (a *arena) keep(s string) extent {
	from := len(*a)
	*a = append(*a, s...)
	return extent{uint32(from), uint32(len(*a))}
}

// get returns a string that stays as it is, whatever happens to the table.
func (t *textTable) get(h keyHash) (string, bool) {
	e, ok := t.places.get(h)
	return wire.Freeze(t.texts.at(e)), ok
}

// set keeps a copy of text.
func (t *textTable) set(h keyHash, text string) {
	old, _ := t.places.get(h)
	t.used += len(text) - old.size()
	if t.places.set(h, t.texts.keep(text)); len(t.texts) > 2*t.used+len(t.places.slots) {
		t.compact()
	}
}

func (t *textTable) delete(h keyHash) {
	old, _ := t.places.get(h)
	t.used -= old.size()
	t.places.delete(h)
}

// compact moves the texts to a new block, and leaves behind those that have been replaced.
func (t *textTable) compact() {
	old := t.texts
	t.texts = make(arena, 0, t.used+t.used/2)
	for i := range t.places.slots {
		e := &t.places.slots[i].value
		*e = t.texts.keep(wire.Freeze(old.at(*e)))
	}
}
