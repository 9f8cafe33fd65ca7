package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// MaxUnpackedBytes is the most that a page or a segment may hold. Only a page with one enormous
// record comes near it.
const MaxUnpackedBytes = 1 << 30

// ErrDamaged is returned for a page or a segment whose bytes do not match their checksum.
var ErrDamaged = errors.New("a checksum is wrong")

// LastKey is after the key of every record, as the zero key is before them.
var LastKey = lens.Key{Table: math.MaxUint32}

// A KeyedRecord is a record's body with its key.
type KeyedRecord struct {
	lens.Key
	Body string // for DecodeRecord
}

// A Page is all the records of a space within a range of keys, as of one position in its log. The
// same bytes rest on a server's disk and travel to devices.
//
// For example, a page after ("jobs", "d") through ("jobs", "m") as of 900 says that at position 900
// the jobs with ids in that range were exactly these. Whoever holds it can bring it up to date by
// applying the edits after 900, and needs nothing else from the node that made it.
type Page struct {
	After, Through lens.Key
	AsOf           uint64
	Count          int
	// Records holds each record's key and the length of its body, in order of key, and then the bodies.
	Records Packed
}

// PackPage makes a page of records, which are in order of key.
func PackPage(after, through lens.Key, asOf uint64, records []KeyedRecord) Page {
	return Packer{}.Page(after, through, asOf, records)
}

// Page is [PackPage].
func (p Packer) Page(after, through lens.Key, asOf uint64, records []KeyedRecord) Page {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	b := (*buffer)[:0]
	for i := range records {
		b = AppendUint(AppendKey(b, records[i].Key), len(records[i].Body))
	}
	for i := range records {
		b = append(b, records[i].Body...)
	}
	packed := p.Pack(Freeze(b))
	if *buffer = b; packed.Codec == Plain {
		packed.Data = string(b)
	}
	return Page{After: after, Through: through, AsOf: asOf, Count: len(records), Records: packed}
}

// Covers reports whether a key is in the page's range, whether or not it has such a record.
func (p *Page) Covers(k lens.Key) bool { return p.After.Compare(k) < 0 && k.Compare(p.Through) <= 0 }

// Append appends the page, and then its checksum.
func (p *Page) Append(b []byte) []byte {
	start := len(b)
	b = AppendUint(AppendUint(AppendKey(AppendKey(b, p.After), p.Through), p.AsOf), p.Count)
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

// Unpack returns the records, in order of key.
func (p *Page) Unpack() ([]KeyedRecord, error) { return p.UnpackIn(nil) }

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
