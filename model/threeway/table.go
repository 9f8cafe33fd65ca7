package threeway

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// A wordTable counts some words, and is asked about every word of a long text. Unlike a map, it keeps its memory from one use to the next.
type wordTable struct {
	entries []wordEntry
	// slots has 1 more than the index of each entry, by the word's hash. known stands before them, and spares most words from being hashed.
	slots []int32
	known sieve
}

type wordEntry struct {
	word   string
	counts [2]int
}

// tableSeed is secret, since writers choose the words.
var tableSeed = maphash.MakeSeed()

// reset empties the table, and gives it room for so many words. It must get no more.
func (t *wordTable) reset(words int) {
	size := 2 << bits.Len(uint(words))
	t.entries, t.slots, t.known = slices.Grow(t.entries[:0], words), slices.Grow(t.slots[:0], size)[:size], sieve{}
	clear(t.slots)
}

// slotOf returns the slot that has a word, or else the empty one that would.
func (t *wordTable) slotOf(word string) *int32 {
	for i := maphash.String(tableSeed, word); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == 0 || t.entries[*slot-1].word == word {
			return slot
		}
	}
}

// add returns the entry of a word, which it adds if there is none.
func (t *wordTable) add(word string) *wordEntry {
	slot := t.slotOf(word)
	if *slot == 0 {
		t.known.add(word)
		t.entries = append(t.entries, wordEntry{word: word})
		*slot = int32(len(t.entries))
	}
	return &t.entries[*slot-1]
}

// find returns the entry of a word, or nil.
func (t *wordTable) find(word string) *wordEntry {
	if !t.known.mayHave(word) {
		return nil
	} else if slot := *t.slotOf(word); slot != 0 {
		return &t.entries[slot-1]
	}
	return nil
}

// A sieve stands before a small table of words, and spares most of a long text's words from being looked up.
type sieve [32]uint64

func (s *sieve) place(word string) (*uint64, uint64) {
	hash := sketch(word) * 0x9e3779b1
	return &s[hash>>27], 1 << (hash >> 21 & 63)
}

func (s *sieve) add(word string) {
	bits, bit := s.place(word)
	*bits |= bit
}

func (s *sieve) mayHave(word string) bool {
	bits, bit := s.place(word)
	return *bits&bit != 0
}
