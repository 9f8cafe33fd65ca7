package wire

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An op, a cell, a record, a conflict and an effect each have a few fixed fields, and keep all that is rare in their
// details: one string of fields, each a tag and a string. A reader skips a tag that it does not know, and whatever
// follows the part of a field that it knows. So a later release can add to any of them without a new format.

// A tag says what a field of some details is. Each kind of details has its own.
type tag = uint64

// begin reserves room for the length of a string whose bytes are about to be appended. Pass start to [end].
func begin(b []byte) (_ []byte, start int) { return append(b, 0), len(b) + 1 }

func end(b []byte, start int) []byte { return setLength(b, start, 1) }

// appendField appends one field of some details.
func appendField[T any](b []byte, t tag, item *T, appendItem func(*T, []byte) []byte) []byte {
	b, start := begin(AppendUint(b, t))
	return end(appendItem(item, b), start)
}

// appendFields appends one field for each item.
func appendFields[T any](b []byte, t tag, items []T, appendItem func(*T, []byte) []byte) []byte {
	for i := range items {
		b = appendField(b, t, &items[i], appendItem)
	}
	return b
}

// appendTextField appends a field that is the bytes of s, unless that is empty.
func appendTextField(b []byte, t tag, s string) []byte {
	if s == "" {
		return b
	}
	return AppendString(AppendUint(b, t), s)
}

// appendNumberField appends a field that is one number, unless that is 0.
func appendNumberField(b []byte, t tag, n uint64) []byte {
	if n == 0 {
		return b
	}
	return appendField(b, t, &n, appendNumber)
}

// readDetails calls read with each field, which reports whether it knows the tag. It returns the fields that were not known.
func readDetails(r *Reader, details string, read func(t tag, field *Reader) (known bool)) (unknown string) {
	if details == "" {
		return ""
	}
	// r stands in for each field's reader, so that none is allocated.
	outer, all, extra := *r, NewReader(details), []byte(nil)
	for all.More() && !outer.failed {
		whole := all.rest
		t := all.Uint()
		if *r = NewReader(all.Text()); !all.failed && !read(t, r) {
			extra = append(extra, all.since(whole)...)
		}
		if r.failed || all.failed {
			outer.Fail()
		}
	}
	*r = outer
	return Freeze(extra)
}

func appendNumber(n *uint64, b []byte) []byte { return AppendUint(b, *n) }
func readNumber(n *uint64, r *Reader)         { *n = r.Uint() }

func appendText(s *string, b []byte) []byte { return AppendString(b, *s) }
func readText(s *string, r *Reader)         { *s = r.Text() }

func appendSlot(s *schema.Slot, b []byte) []byte { return AppendUint(b, *s) }
func readSlot(r *Reader) schema.Slot             { return schema.Slot(r.Uint32()) }

// AppendKey appends the table and the id of a record.
func AppendKey(b []byte, k lens.Key) []byte { return AppendString(AppendUint(b, k.Table), k.ID) }

// ReadKey reads what [AppendKey] wrote.
func ReadKey(r *Reader) lens.Key { return lens.Key{Table: readSlot(r), ID: r.Text()} }

// AppendAddress appends a key and a home.
func AppendAddress(a *lens.Address, b []byte) []byte {
	return AppendString(AppendKey(b, a.Key), a.Home)
}

// ReadAddress reads what [AppendAddress] wrote.
func ReadAddress(r *Reader) lens.Address { return lens.Address{Key: ReadKey(r), Home: r.Text()} }

// AppendOpKey appends a writer, a number and an index.
func AppendOpKey(k *lens.OpKey, b []byte) []byte {
	return AppendUint(AppendUint(AppendUint(b, k.Writer), k.Seq), k.Index)
}

// ReadOpKey reads what [AppendOpKey] wrote.
func ReadOpKey(r *Reader) lens.OpKey {
	return lens.OpKey{Writer: r.Uint(), Seq: r.Uint(), Index: r.Uint32()}
}

// AppendCursor appends an epoch and a position.
func AppendCursor(c *lens.Cursor, b []byte) []byte {
	return AppendUint(AppendUint(b, c.Epoch), c.Position)
}

// ReadCursor reads what [AppendCursor] wrote.
func ReadCursor(r *Reader) lens.Cursor { return lens.Cursor{Epoch: r.Uint(), Position: r.Uint()} }

func readCursors(r *Reader) []lens.Cursor {
	return ReadList(r, func(c *lens.Cursor, r *Reader) { *c = ReadCursor(r) })
}
