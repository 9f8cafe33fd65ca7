package value

import (
	"encoding/binary"
	"encoding/json"
	"unicode/utf8"
)

// A Diff is one value, written as a difference from another. An edit that corrects a word in a long
// text also says what the text was before, and a Diff lets it do so in a few bytes.
//
// It is either a whole value, or a splice: how much of the start and of the end of the other value
// to keep, and what goes between them. A splice counts the bytes of a string or the items of an
// array. The empty Diff stands for no value at all.
type Diff string

// The first byte of a Diff. On the wire, a zero byte stands for the empty one.
const (
	diffWhole  = 1 // a value
	diffSplice = 2 // two varints and a string or an array
)

// spliceBytes is how much two values must share for a splice to be shorter than the whole value.
const spliceBytes = 3

// MakeDiff returns v as a difference from another value. Both must have passed [Raw.Check].
func MakeDiff(v, from Raw) Diff {
	var start, end, shared int
	var middle Raw
	switch {
	case v.Tag() == TagString && from.Tag() == TagString:
		a, b := v.Text(), from.Text()
		start, end = sharedEnds(len(a), len(b), func(i, j int) bool { return a[i] == b[j] })
		for !startsCharacter(a, start) {
			start--
		}
		for !startsCharacter(a, len(a)-end) {
			end--
		}
		shared, middle = start+end, makeString(a[start:len(a)-end])
	case v.Tag() == TagArray && from.Tag() == TagArray:
		a, b := v.list(), from.list()
		start, end = sharedEnds(len(a), len(b), func(i, j int) bool { return a[i] == b[j] })
		middle = makeArray(a[start : len(a)-end])
		shared = len(v) - len(middle)
	}
	if shared < spliceBytes {
		return Diff(string(rune(diffWhole)) + string(v))
	}
	splice := binary.AppendUvarint(binary.AppendUvarint([]byte{diffSplice}, uint64(start)), uint64(end))
	return Diff(append(splice, middle...))
}

// sharedEnds returns how many items two sequences share at their start, and then at their end.
func sharedEnds(m, n int, same func(i, j int) bool) (start, end int) {
	for start < min(m, n) && same(start, start) {
		start++
	}
	for start+end < min(m, n) && same(m-1-end, n-1-end) {
		end++
	}
	return start, end
}

func startsCharacter(s string, i int) bool { return i == len(s) || utf8.RuneStart(s[i]) }

// DiffSize returns the length of the Diff at the front of s, or 0 if s does not start with a whole one.
func DiffSize(s string) int {
	_, _, rest := Diff(s).parts()
	if n := Size(string(rest)); n > 0 {
		return len(s) - len(rest) + n
	}
	return 0
}

// parts returns what follows the first byte. The value is empty if d is cut short or of no known kind.
func (d Diff) parts() (start, end uint64, v Raw) {
	switch {
	case d == "":
	case d[0] == diffWhole:
		v = Raw(d[1:])
	case d[0] == diffSplice:
		var m, n int
		start, m = Uvarint(string(d[1:]))
		if end, n = Uvarint(string(d[1+m:])); m > 0 && n > 0 {
			v = Raw(d[1+m+n:])
		}
	}
	return start, end, v
}

// Check returns an error unless d is empty, or is a difference from this value. It allocates nothing.
func (d Diff) Check(from Raw) error {
	if d == "" {
		return nil
	}
	start, end, v := d.parts()
	if err := v.Check(); err != nil || d[0] == diffWhole {
		return err
	}
	if v.Tag() != from.Tag() || v.Tag() != TagString && v.Tag() != TagArray {
		return ErrMalformed
	}
	if length, _ := Uvarint(string(from[1:])); start+end > length {
		return ErrMalformed
	}
	if s := from.Text(); s != "" && !(startsCharacter(s, int(start)) && startsCharacter(s, len(s)-int(end))) {
		return ErrNotText
	}
	return nil
}

// Apply returns the value that d stands for. d must not be empty, and must have passed [Diff.Check].
func (d Diff) Apply(from Raw) Raw {
	start, end, v := d.parts()
	if d[0] == diffWhole {
		return v
	}
	if s := from.Text(); v.Tag() == TagString {
		return makeString(s[:start] + v.Text() + s[len(s)-int(end):])
	}
	items := from.list()
	return makeArray(append(append(items[:start:start], v.list()...), items[len(items)-int(end):]...))
}

func (r Raw) list() (items []Raw) {
	for _, item := range r.Items {
		items = append(items, item)
	}
	return items
}

func makeString(s string) Raw {
	return Raw(binary.AppendUvarint([]byte{byte(TagString)}, uint64(len(s)))) + Raw(s)
}

func makeArray(items []Raw) Raw {
	b := binary.AppendUvarint([]byte{byte(TagArray)}, uint64(len(items)))
	for _, item := range items {
		b = append(b, item...)
	}
	return Raw(b)
}

// MarshalJSON writes [value] or [middle, start, end], which is how the TypeScript SDK holds a Diff.
func (d Diff) MarshalJSON() ([]byte, error) {
	start, end, v := d.parts()
	if d[0] == diffWhole {
		return json.Marshal([]any{v})
	}
	return json.Marshal([]any{v, start, end})
}
