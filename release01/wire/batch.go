package wire

import "fmt"

// Edits are consecutive edits of one writer, still encoded and usually compressed. A device packs them
// once, and those same bytes are proposed, stored and sent to every follower.
//
// An empty body stands for an edit that has a number but no effect. From a device it is one too
// large to send; from a shard it is one that was rejected.
type Edits struct {
	Count int

	packed  Packed // the bodies, each as a string, unless they are in columns
	columns bool
	patches Patches
}

// The flags that follow the count.
const (
	flagColumns = 1 << iota
	flagPatches
)

// minColumnBytes is the least that compresses better in columns, whose directory has a cost.
const minColumnBytes = 1 << 10

// MakeEdits joins bodies made by [Edit.Append]. It does not compress them.
func MakeEdits(bodies ...string) Edits {
	var rows []byte
	for _, body := range bodies {
		rows = AppendString(rows, body)
	}
	return EditsOf(len(bodies), Freeze(rows))
}

// EditsOf is MakeEdits for bodies that are joined already, each as a string.
func EditsOf(count int, rows string) Edits {
	return Edits{Count: count, packed: Packed{Size: len(rows), Data: rows}}
}

// Pack returns the same edits compressed, unless they already are or it would gain nothing.
func (e Edits) Pack() Edits {
	rows := e.packed.Data
	if !e.isPlain() || len(rows) > MaxDeviceMessageBytes {
		return e
	}
	if len(rows) >= minColumnBytes {
		if data, ends, ok := toColumns(e); ok && len(data) <= MaxDeviceMessageBytes { // they can be longer than the rows
			if packed := packSections(data, ends); len(packed.Data) < len(rows) {
				return Edits{Count: e.Count, packed: packed, columns: true}
			}
		}
	}
	return Edits{Count: e.Count, packed: Pack(rows)}
}

func (e Edits) isPlain() bool { return e.packed.Codec == Plain && !e.columns && e.patches == "" }

// Unpack returns the same edits with no compression and no patches, so that ranging over them costs
// nothing more. It fails unless there are exactly Count bodies.
func (e Edits) Unpack() (Edits, error) { return e.UnpackIn(nil) }

// UnpackIn is Unpack for a caller who needs the bodies only until it releases an arena.
func (e Edits) UnpackIn(arena *Arena) (Edits, error) { return e.unpack(Packed.AppendUnpacked, arena) }

func (e Edits) unpack(open func(Packed, []byte, int) ([]byte, error), arena *Arena) (Edits, error) {
	rows, err := e.packed.Data, error(nil)
	if e.packed.Codec != Plain {
		buffer := new([]byte)
		if e.columns { // which are copied into rows
			buffer = scratch.Get().(*[]byte)
			defer scratch.Put(buffer)
		} else {
			*buffer = e.packed.room(arena, MaxDeviceMessageBytes)
		}
		*buffer, err = open(e.packed, (*buffer)[:0], MaxDeviceMessageBytes)
		rows = Freeze(*buffer)
	}
	if err == nil && e.columns {
		rows, err = fromColumns(e.Count, rows, arena)
	}
	if err == nil && e.patches != "" {
		rows, err = e.patches.apply(e.Count, rows, arena)
	}
	if err != nil {
		return Edits{}, err
	}
	r := NewReader(rows)
	for range e.Count {
		r.Text()
	}
	return EditsOf(e.Count, rows), r.Done()
}

// All ranges over the bodies, with their indexes. It unpacks them each time, and they stay valid afterwards.
// If they are damaged it yields bodies that do not decode, and never an empty one, which would mean a verdict.
func (e Edits) All(yield func(i int, body string) bool) {
	if !e.isPlain() {
		plain, _ := e.Unpack()
		e.packed = plain.packed
	}
	r := NewReader(e.packed.Data)
	for i := range e.Count {
		body := r.Text()
		if r.failed {
			body = "\xff"
		}
		if !yield(i, body) {
			return
		}
	}
}

// Joined returns the bodies of edits that have been unpacked, each as a string.
func (e Edits) Joined() string { return e.packed.Data }

// Size returns a bound on the bytes of the edits once they are unpacked. It does not unpack them.
func (e Edits) Size() int {
	size := e.packed.Size + len(e.patches)
	if e.columns {
		size += e.Count * rowOverhead
	}
	return size
}

// PackedSize returns about how many bytes the edits take on the wire and on disk.
func (e Edits) PackedSize() int { return len(e.packed.Data) + len(e.patches) }

// Bounded reports whether the edits are few enough to be stored and forwarded in one piece.
func (e Edits) Bounded() bool { return e.packed.Size <= MaxRunBytes || e.Count == 1 }

// Append appends the count, the flags, the packed bodies and any patches.
func (e *Edits) Append(b []byte) []byte {
	flags := 0
	if e.columns {
		flags |= flagColumns
	}
	if e.patches != "" {
		flags |= flagPatches
	}
	if b = e.packed.Append(AppendUint(AppendUint(b, e.Count), flags)); e.patches != "" {
		b = AppendString(b, e.patches)
	}
	return b
}

// Read reads what Append wrote. It does not look inside the bodies; Unpack does.
func (e *Edits) Read(r *Reader) {
	count, flags := r.Uint32(), r.Uint()
	*e = Edits{Count: int(count), columns: flags&flagColumns != 0}
	if e.packed.Read(r); flags&flagPatches != 0 {
		e.patches = Patches(r.Text())
	}
	if e.Count > e.packed.Size || flags > flagColumns|flagPatches || e.packed.Codec == Zstd {
		r.Fail()
	}
}

// Patches replace a few bodies of packed edits. In a backlog of a thousand edits one or two are usually
// rejected, and patches let a shard say so without compressing the others again. Each is an index and
// a body, in ascending order.
type Patches string

// AppendPatch appends the patch that replaces one body.
func AppendPatch(b []byte, index int, body string) []byte {
	return AppendString(AppendUint(b, index), body)
}

// Patched returns the edits with these patches, in place of any that they had.
func (e Edits) Patched(patches Patches) Edits {
	e.patches = patches
	return e
}

// Patches returns the patches that the edits have.
func (e Edits) Patches() Patches { return e.patches }

func (p Patches) apply(count int, rows string, arena *Arena) (string, error) {
	out := arena.Room(len(rows) + len(p))
	from, patches := NewReader(rows), NewReader(string(p))
	for i := range count {
		body := from.Text()
		if next := patches; next.More() && next.Uint() == uint64(i) {
			body = next.Text()
			patches = next
		}
		out = AppendString(out, body)
	}
	if from.Done() != nil || patches.Done() != nil {
		return "", fmt.Errorf("%w: patches do not fit their edits", ErrMalformed)
	}
	return Freeze(out), nil
}
