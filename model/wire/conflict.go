package wire

import (
	"math"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The fields of a conflict's details.
const (
	conflictItem tag = iota + 1
	conflictBelow
	conflictUnapplied
	conflictLeftFor
	conflictSettled
	conflictDigest
	conflictRepaired
)

// AppendConflict appends c.
func AppendConflict(c *lens.Conflict, b []byte) []byte {
	b, start := begin(appendSide(&c.Won, appendSide(&c.Lost, AppendUint(b, c.Kind))))
	if b = appendTextField(b, conflictItem, c.Item); c.Below != (lens.Key{}) {
		b = appendField(b, conflictBelow, &c.Below, func(k *lens.Key, b []byte) []byte { return AppendKey(b, *k) })
	}
	if c.Unapplied {
		b = append(b, byte(conflictUnapplied), 0)
	}
	if c.LeftFor.ID != "" {
		b = appendField(b, conflictLeftFor, &c.LeftFor, AppendAddress)
	}
	if c.Settled {
		b = append(b, byte(conflictSettled), 0)
	}
	b = appendNumberField(appendNumberField(b, conflictDigest, uint64(c.Digest)), conflictRepaired, c.Repaired)
	return end(append(b, c.Extra...), start)
}

// ReadConflict reads what [AppendConflict] wrote.
func ReadConflict(c *lens.Conflict, r *Reader) {
	*c = lens.Conflict{Kind: lens.ConflictKind(readKind(r)), Lost: readSide(r), Won: readSide(r)}
	c.Extra = readDetails(r, r.Text(), func(t tag, r *Reader) bool {
		switch t {
		case conflictItem:
			c.Item = r.Rest()
		case conflictBelow:
			c.Below = ReadKey(r)
		case conflictUnapplied:
			c.Unapplied = true
		case conflictSettled:
			c.Settled = true
		case conflictDigest:
			c.Digest = ReadConflictDigest(r)
		case conflictRepaired:
			c.Repaired = r.Uint()
		case conflictLeftFor:
			c.LeftFor = ReadAddress(r)
		default:
			return false
		}
		return true
	})
}

// ReadConflictDigest reads a number that is the digest of a conflict.
func ReadConflictDigest(r *Reader) uint32 {
	digest := r.Uint()
	if digest > math.MaxUint32 {
		r.Fail()
	}
	return uint32(digest)
}

// readKind reads a kind that this release need not know.
func readKind(r *Reader) uint8 {
	kind := r.Uint()
	if kind > math.MaxUint8 {
		r.Fail()
	}
	return uint8(kind)
}

func appendSide(s *lens.Side, b []byte) []byte {
	return AppendBool(AppendList(AppendStamp(b, &s.Stamp), s.Sets, AppendSet), s.Omitted)
}

func readSide(r *Reader) lens.Side {
	return lens.Side{Stamp: ReadStamp(r), Sets: ReadList(r, ReadSet), Omitted: r.Bool()}
}

// AppendConflictID appends id.
func AppendConflictID(id *lens.ConflictID, b []byte) []byte {
	return AppendString(AppendOpKey(&id.Won, AppendOpKey(&id.Lost, AppendUint(b, id.Kind))), id.Item)
}

// ReadConflictID reads what [AppendConflictID] wrote.
func ReadConflictID(r *Reader) lens.ConflictID {
	return lens.ConflictID{Kind: lens.ConflictKind(readKind(r)), Lost: ReadOpKey(r), Won: ReadOpKey(r), Item: r.Text()}
}

// A KeyedConflict is a conflict apart from its record.
type KeyedConflict struct {
	Record lens.Key
	lens.Conflict
}

// Append appends the key of the record, and then the conflict.
func (c *KeyedConflict) Append(b []byte) []byte {
	return AppendConflict(&c.Conflict, AppendKey(b, c.Record))
}

// Read reads what Append wrote.
func (c *KeyedConflict) Read(r *Reader) {
	c.Record = ReadKey(r)
	ReadConflict(&c.Conflict, r)
}

// UnpackConflicts returns the conflicts that were appended one after another, and packed.
func UnpackConflicts(packed Packed) (all []KeyedConflict, _ error) {
	data, err := packed.Unpack(MaxUnpackedBytes)
	if err != nil {
		return nil, err
	}
	r := NewReader(data)
	for r.More() {
		all = append(all, KeyedConflict{})
		all[len(all)-1].Read(&r)
	}
	return all, r.Err()
}
