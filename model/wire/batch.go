package wire

// Edits are consecutive edits of one writer, still encoded and usually compressed. A device packs them
// once, and those same bytes are proposed, stored and sent to every follower.
//
// An empty body stands for an edit that has a number but no ops. From a device it is one too large to send.
type Edits struct {
	Count int

	packed   Packed // the bodies, each as a string, unless they are in columns
	columns  bool
	repeated int // how many bytes the repeats in the columns copy
}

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

func (e Edits) isPlain() bool { return e.packed.Codec == Plain && !e.columns }

// Unpack returns the same edits with no compression, so that ranging over them costs
// nothing more. It fails unless there are exactly Count bodies.
func (e Edits) Unpack() (Edits, error) { return e.UnpackIn(nil) }

// UnpackIn is Unpack for a caller who needs the bodies only until it releases an arena.
func (e Edits) UnpackIn(arena *Arena) (Edits, error) { return e.unpack(Packed.AppendUnpacked, arena) }

// Vet is Unpack for edits that have come from a device. It also fails if they were packed so as to be slow to unpack.
func (e Edits) Vet() (Edits, error) { return e.unpack(Packed.vet, nil) }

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
		rows, err = fromColumns(e.Count, e.repeated, rows, arena)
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

// Check returns an error unless there are exactly Count bodies.
func (e Edits) Check() error {
	_, err := e.Unpack()
	return err
}

// All ranges over the bodies, with their indexes. It unpacks them each time, and they stay valid afterwards.
// If they are damaged it yields bodies that do not decode, and never an empty one.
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

// After returns the edits without the first few, unpacked.
func (e Edits) After(skipped int) (Edits, error) {
	plain, err := e.Unpack()
	r := NewReader(plain.packed.Data)
	for range skipped {
		r.Text()
	}
	return EditsOf(e.Count-skipped, r.Rest()), err
}

// Size returns a bound on the bytes of the edits once they are unpacked. It does not unpack them.
func (e Edits) Size() int {
	size := e.packed.Size
	if e.columns {
		size += e.repeated + e.Count*rowOverhead
	}
	return size
}

// PackedSize returns about how many bytes the edits take on the wire and on disk.
func (e Edits) PackedSize() int { return len(e.packed.Data) }

// Bounded reports whether the edits are few enough to be stored and forwarded in one piece.
func (e Edits) Bounded() bool {
	return e.PackedSize() <= MaxRunBytes && e.packed.Size+e.repeated <= maxUnpackedRunBytes || e.Count == 1
}

// maxUnpackedRunBytes leaves room for edits that each repeat a long text or array. Nearly all their packed
// bytes, and the time to pack them, go on the first of each run.
const maxUnpackedRunBytes = 4 * MaxRunBytes

// Append appends the count, the layout, and the packed bodies.
func (e *Edits) Append(b []byte) []byte {
	return e.packed.Append(AppendUint(AppendUint(b, e.Count), flag(e.columns, 1+e.repeated)))
}

// Read reads what Append wrote. It does not look inside the bodies; Unpack does.
func (e *Edits) Read(r *Reader) {
	count, layout := int(r.Uint32()), int(r.Uint32())
	*e = Edits{Count: count, columns: layout > 0, repeated: max(layout-1, 0)}
	if e.packed.Read(r); e.Count > e.packed.Size || e.packed.Codec == Zstd || layout > MaxDeviceMessageBytes {
		*e = Edits{}
		r.Fail()
	}
}
