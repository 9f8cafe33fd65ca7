package marks

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/scratch"
)

// Most of a standby is the bytes of its tail, which nobody reads until the node leads. So its full chunks go to the scratch file,
// where they cost the heap nothing, and the kernel decides whether they stay in memory. journal/a-backlogs-edit.md has the measurements.

// A stowage has the first few chunks of a tail, which lacks them meanwhile.
type stowage struct {
	key    *scratch.Key
	chunks []*scratch.List
}

// stow moves all of a tail's chunks but the last to a file, as far as that takes them. The file may be nil.
func (st *stowage) stow(t *tail, file *scratch.File) {
	for i := len(st.chunks); file != nil && i < len(t.chunks)-1; i++ {
		var err error
		if st.key == nil {
			if st.key, err = scratch.NewKey(); err != nil {
				st.key = nil
				return
			}
		}
		list, err := file.Write(st.key, 1, func(b []byte, _ int) []byte { return append(b, t.chunks[i]...) })
		if err != nil {
			return
		}
		st.chunks, t.bytes, t.chunks[i] = append(st.chunks, list), t.bytes-cap(t.chunks[i]), nil
	}
}

// restore gives a tail its chunks back, and reports whether it could. Either way the stowage is then empty.
func (st *stowage) restore(t *tail) (ok bool) {
	defer st.free()
	for _, list := range st.chunks {
		list.Prefetch()
	}
	for i, list := range st.chunks {
		chunk, err := list.Read(0)
		if err != nil {
			return false
		}
		t.chunks[i], t.bytes = chunk, t.bytes+cap(chunk)
	}
	return true
}

// free empties the stowage, and forgets its key, after which nobody can read what the file had.
func (st *stowage) free() {
	for _, list := range st.chunks {
		list.Free()
	}
	*st = stowage{}
}
