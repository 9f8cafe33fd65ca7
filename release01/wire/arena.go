package wire

import "sync"

// An Arena is memory for bytes that are unpacked, used and then all let go together, as in deciding one batch. It spares
// the garbage collector most of what a busy server would otherwise allocate. A nil Arena allocates as usual.
type Arena struct {
	memory []byte // its length is what has been given out
	wanted int    // bytes, with those that did not fit
}

// maxArenaBytes is the most that an arena grows to. It allocates as usual whatever it has no room for.
const maxArenaBytes = 8 << 20

var arenas = sync.Pool{New: func() any { return new(Arena) }}

// NewArena returns an arena for one goroutine, which must release it.
func NewArena() *Arena { return arenas.Get().(*Arena) }

// Room returns an empty slice with room for so many bytes, which is valid until the arena is released.
func (a *Arena) Room(bytes int) []byte {
	if a != nil {
		a.wanted += bytes
		if used := len(a.memory); used+bytes <= cap(a.memory) {
			a.memory = a.memory[:used+bytes]
			return a.memory[used:used:len(a.memory)]
		}
	}
	return make([]byte, 0, bytes)
}

// Copy returns b as a string, which is valid until the arena is released.
func (a *Arena) Copy(b []byte) string { return Freeze(append(a.Room(len(b)), b...)) }

// Release ends the use of the arena. It wipes the memory, so that a string which somebody
// has wrongly kept fails at once in any test, and not one day under load.
func (a *Arena) Release() {
	if a == nil {
		return
	}
	clear(a.memory)
	if size := min(a.wanted+a.wanted/4, maxArenaBytes); a.wanted > cap(a.memory) && size > cap(a.memory) {
		a.memory = make([]byte, size)
	}
	a.memory, a.wanted = a.memory[:0], 0
	arenas.Put(a)
}
