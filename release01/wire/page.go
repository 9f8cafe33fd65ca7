package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"strings"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// MaxUnpackedBytes is the most that a page or a segment may hold. Only a page with one enormous
// record comes near it.
const MaxUnpackedBytes = 1 << 30

// ErrDamaged is returned for a page or a segment whose bytes do not match their checksum.
var ErrDamaged = errors.New("a checksum is wrong")

// A Key names a record within its space.
type Key struct {
	Table schema.Slot
	ID    string
}

// LastKey is after the key of every record, as the zero Key is before them.
var LastKey = Key{Table: math.MaxUint32}

// Compare orders keys by table, and then by the bytes of the id.
func (k Key) Compare(other Key) int {
	if k.Table != other.Table {
		return cmp.Compare(k.Table, other.Table)
	}
	return strings.Compare(k.ID, other.ID)
}

// Append appends k.
func (k Key) Append(b []byte) []byte { return AppendString(AppendUint(b, k.Table), k.ID) }

// ReadKey reads what [Key.Append] wrote.
func ReadKey(r *Reader) Key { return Key{readSlot(r), r.Text()} }

// A KeyedRecord is a record's body with its key.
type KeyedRecord struct {
	Key
	Body string // for DecodeRecord
}

// A Page is all the records of a space within a range of keys, as of one position in its log. The
// same bytes rest on a server's disk and travel to devices.
//
// For example, a page after ("jobs", "d") through ("jobs", "m") as of 900 says that at position 900
// the jobs with ids in that range were exactly these. Whoever holds it can bring it up to date by
// applying the edits after 900, and needs nothing else from the node that made it.
type Page struct {
	After, Through Key
	AsOf           uint64
	Count          int
	// Records holds each record's key and the length of its body, in order of key, and then the bodies.
	Records Packed
}

// PackPage makes a page of records, which are in order of key.
func PackPage(after, through Key, asOf uint64, records []KeyedRecord) Page {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	b := (*buffer)[:0]
	for i := range records {
		b = AppendUint(records[i].Key.Append(b), len(records[i].Body))
	}
	for i := range records {
		b = append(b, records[i].Body...)
	}
	packed := PackToKeep(Freeze(b))
	if *buffer = b; packed.Codec == Plain {
		packed.Data = string(b)
	}
	return Page{After: after, Through: through, AsOf: asOf, Count: len(records), Records: packed}
}

// Covers reports whether a key is in the page's range, whether or not it has such a record.
func (p *Page) Covers(k Key) bool { return p.After.Compare(k) < 0 && k.Compare(p.Through) <= 0 }

// Append appends the page, and then its checksum.
func (p *Page) Append(b []byte) []byte {
	start := len(b)
	b = AppendUint(AppendUint(p.Through.Append(p.After.Append(b)), p.AsOf), p.Count)
	return appendChecksum(p.Records.Append(b), start)
}

// DecodePage checks a page and reads its header. It does not unpack the records.
func DecodePage(encoded string) (p Page, err error) {
	if encoded, err = cutChecksum(encoded); err != nil {
		return p, err
	}
	r := NewReader(encoded)
	p.After, p.Through, p.AsOf, p.Count = ReadKey(&r), ReadKey(&r), r.Uint(), int(r.Uint32())
	if p.Records.Read(&r); p.After.Compare(p.Through) >= 0 || p.Count > p.Records.Size {
		r.Fail()
	}
	return p, r.Done()
}

// UnpackIn is Unpack for a caller who needs the records only until it releases an arena.
func (p *Page) UnpackIn(arena *Arena) ([]KeyedRecord, error) {
	data, err := p.Records.UnpackIn(arena, MaxUnpackedBytes)
	if err != nil {
		return nil, err
	}
	r, last := NewReader(data), p.After
	records, lengths := make([]KeyedRecord, p.Count), make([]int, p.Count)
	for i := range records {
		records[i].Key, lengths[i] = ReadKey(&r), r.Count()
		if last.Compare(records[i].Key) >= 0 {
			r.Fail()
		}
		last = records[i].Key
	}
	for i, length := range lengths {
		if length > len(r.rest) {
			return nil, ErrMalformed
		}
		records[i].Body = r.take(length)
	}
	if last.Compare(p.Through) > 0 {
		r.Fail()
	}
	return records, r.Done()
}

// A Segment is consecutive [Change] frames of one space, by any writers, packed together. A shard
// seals its logs into segments, and sends them as it stores them. Whoever receives one handles the
// frames inside as if they had come alone.
type Segment struct {
	Size   int // the sum of the frames' [UnpackedSize]
	Frames Packed
}

func (*Segment) kind() byte { return kindSegment }

func (f *Segment) append(b []byte) []byte {
	return appendChecksum(f.Frames.Append(AppendUint(b, f.Size)), len(b))
}

func (f *Segment) read(r *Reader) {
	checked, err := cutChecksum(r.Rest())
	inner := NewReader(checked)
	f.Size = int(inner.Uint32())
	if f.Frames.Read(&inner); err != nil || inner.Done() != nil {
		r.Fail()
	}
}

// UnpackedSize returns about how large a [Change] or a [Segment] would be with nothing in it packed.
// It unpacks nothing.
func UnpackedSize(frame string) (int, error) {
	var change Change
	if _, err := DecodeChange(frame, &change); err == nil {
		return len(frame) - change.Edits.PackedSize() + change.Edits.Size(), nil
	}
	f, _, err := NextFrame(frame)
	if segment, ok := f.(*Segment); ok {
		return segment.Size, nil
	}
	return 0, cmp.Or(err, ErrMalformed)
}

// EachChangeIn is EachChange for a caller who needs the changes only until it releases an arena.
func EachChangeIn(arena *Arena, frames string, f func(*Change) error) error {
	for frames != "" {
		frame, rest, err := NextFrame(frames)
		if segment, ok := frame.(*Segment); ok {
			err = segment.eachChange(arena, f)
		} else if change, ok := frame.(*Change); ok {
			err = f(change)
		} else if err == nil {
			err = ErrMalformed
		}
		if err != nil {
			return err
		}
		frames = rest
	}
	return nil
}

func (f *Segment) eachChange(arena *Arena, each func(*Change) error) error {
	frames, err := f.Frames.UnpackIn(arena, MaxUnpackedBytes)
	for frames != "" && err == nil {
		change := new(Change)
		if frames, err = DecodeChange(frames, change); err == nil {
			err = each(change)
		}
	}
	return err
}

// appendChecksum appends the CRC-32 (IEEE) of b[start:], low byte first.
func appendChecksum(b []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

// cutChecksum undoes appendChecksum.
func cutChecksum(s string) (string, error) {
	b, end := bytesOf(s), len(s)-crc32.Size
	if end < 0 || crc32.ChecksumIEEE(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return "", ErrDamaged
	}
	return s[:end], nil
}

// bytesOf returns the bytes of s without copying them. Nothing may write to them.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
