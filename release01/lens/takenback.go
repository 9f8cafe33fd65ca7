package lens

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana adds a part in an edit that is held, and removes it again before she knows that. Her removal finds nothing to remove. Or she
// removes a part and puts it back, and her second edit finds it there. So a server notes what her later writes do to each item,
// member and word. When it comes to apply the held edit, it leaves out the changes that those have overruled.

// A Piece names something that a write has done to one item, member or word of a field.
type Piece [16]byte

// What a write can do to a piece.
const (
	pieceItself  = ' ' // nothing: this is the name under which its own pieces are
	pieceAdded   = '+'
	pieceRemoved = '-' // or, for a member, replaced
	pieceChanged = '~' // some piece of its own has changed, or, for a word, one of several copies
	pieceJoined  = '|' // for a word: those between it and another have been cut
	pieceRepeats = '*' // for a word: one of several copies has been added or cut
	pieceWithin  = '^' // for a text: it has changed elsewhere than at its end
)

func (p Piece) inner(name string) Piece { return p.with(pieceItself, name) }

func (p Piece) with(what byte, name string) Piece {
	sum := sha256.Sum256(append(append(p[:], what), name...))
	return Piece(sum[:len(p)])
}

func pieceOf(s *slot) Piece { return Piece{}.inner(fmt.Sprint(s.id)) }

// numbered tells equal names apart, as the first of two and the second of two.
func numbered(names []string) []string {
	totals, counts := map[string]int{}, map[string]int{}
	for _, name := range names {
		totals[name]++
	}
	for i, name := range names {
		counts[name]++
		names[i] = fmt.Sprint(counts[name], "/", totals[name], " ", name)
	}
	return names
}

func itemNames(items []any) (names []string) {
	for _, item := range items {
		if object, _ := item.(map[string]any); object["id"] != nil {
			item = object["id"]
		}
		names = append(names, expr.ToJSON(item))
	}
	return numbered(names)
}

// wordNames returns two names for each word. A write between the held one and that which overrules it can change either: the first if it
// adds the same word elsewhere, and the second if it changes a neighbour.
func wordNames(words []threeway.Word) (names [2][]string) {
	text := func(i int) string {
		if i < 0 || i == len(words) {
			return ""
		}
		return words[i].Text
	}
	for i := range words {
		names[0], names[1] = append(names[0], text(i)), append(names[1], text(i-1)+" "+text(i)+" "+text(i+1))
	}
	return [2][]string{numbered(names[0]), numbered(names[1])}
}

// unpaired returns the indexes, among so many former pieces, of those that no piece is paired with.
func unpaired(pairs []int, former int) (gone []int) {
	kept := make([]bool, former+1)
	for _, at := range pairs {
		kept[at+1] = true
	}
	for i := range former {
		if !kept[i+1] {
			gone = append(gone, i)
		}
	}
	return gone
}

// pairPieces is [threeway.Pair], but an item that is not an object is only ever the same as an equal one.
func pairPieces(items, former []any) []int {
	pairs := threeway.Pair(items, former)
	for i, at := range pairs {
		if _, isObject := items[i].(map[string]any); at >= 0 && !isObject && !same(items[i], former[at]) {
			pairs[i] = -1
		}
	}
	return pairs
}

// asBoth returns two values as arrays or as objects. A field with no value is an empty map, although a missing member is not.
func asBoth[T []any | map[string]any](base, ours any, mayBeNull bool) (was, is T, ok bool) {
	was, wasOne := base.(T)
	is, isOne := ours.(T)
	return was, is, wasOne && isOne || mayBeNull && (wasOne && ours == nil || isOne && base == nil)
}

// sidesOf returns the slot, the base and the value of a set whose field merges by items, members or words.
func (t *Translator) sidesOf(set *Set) (s *slot, base, ours value.Raw, ok bool) {
	if s = t.slot(set.Slot); s == nil || set.Base == "" || !s.hasPieces() && t.rule(s, &Origin{Revision: t.catalog.Revision()}) != Text {
		return nil, "", "", false
	}
	base = set.Base.Apply(set.Value)
	return s, base, set.Value, base == value.Null || s.def.Type.Holds(base)
}

// Pieces returns what a write does to the pieces of its field, in each version that has its items. Words have no identity, so they
// count only if the write's base may show a held edit. It stops soon after it has found more than most.
func (t *Translator) Pieces(set *Set, mayShowHeld bool, most int) []Piece {
	s, base, ours, ok := t.sidesOf(set)
	list := pieceList{most: most}
	switch {
	case ok && s.hasPieces():
		forms := []*slot{s}
		for _, h := range s.route {
			if h.to[0].hasPieces() && slices.Contains(forms, h.from[0]) {
				forms = append(forms, h.to[0])
			}
		}
		for _, form := range forms {
			read := func(v value.Raw) state { return t.stateOf(form, []Cell{{Set: Set{Slot: s.id, Value: v}}}) }
			if was, is := read(base), read(ours); !was.untranslated && !is.untranslated {
				list.addChanges(pieceOf(form), was.value, is.value, true)
			}
		}
	case ok && mayShowHeld:
		list.addWords(pieceOf(s), threeway.Words(text(base.Decode())), threeway.Words(text(ours.Decode())))
	}
	return list.pieces
}

type pieceList struct {
	pieces []Piece
	most   int
}

func (l *pieceList) add(at Piece, what byte, name string) {
	if len(l.pieces) <= l.most {
		l.pieces = append(l.pieces, at.with(what, name))
	}
}

func (l *pieceList) addChanges(at Piece, base, ours any, isField bool) {
	if same(base, ours) || len(l.pieces) > l.most {
		return
	}
	if was, is, ok := asBoth[map[string]any](base, ours, isField); ok {
		l.add(at, pieceChanged, "")
		for _, name := range memberNames(was, is) {
			l.addChanges(at.inner(name), was[name], is[name], false)
		}
	} else if was, is, ok := asBoth[[]any](base, ours, true); ok {
		pairs, oldNames, names := pairPieces(is, was), itemNames(was), itemNames(is)
		for i, former := range pairs {
			if former < 0 {
				l.add(at, pieceAdded, names[i])
			} else if !same(was[former], is[i]) {
				l.add(at, pieceChanged, oldNames[former])
				l.addChanges(at.inner(oldNames[former]), was[former], is[i], false)
			}
		}
		for _, former := range unpaired(pairs, len(was)) {
			l.add(at, pieceRemoved, oldNames[former])
		}
	} else {
		l.add(at, pieceRemoved, "")
	}
}

func memberNames(a, b map[string]any) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
}

func (l *pieceList) addWords(at Piece, was, is []threeway.Word) {
	pairs := threeway.PairWords(is, was)
	for _, names := range wordNames(is) {
		for i, former := range pairs {
			if former < 0 {
				l.add(at, pieceAdded, names[i])
			}
		}
	}
	for _, names := range wordNames(was) {
		for _, former := range unpaired(pairs, len(was)) {
			l.add(at, pieceRemoved, names[former])
		}
	}
	l.add(at, pieceChanged, "")
	touched := touchedWords(was, is, pairs)
	for _, word := range slices.Sorted(maps.Keys(touched)) {
		if touched[word] {
			l.add(at, pieceRepeats, word)
		}
	}
	if len(is) < len(was) || !slices.Equal(is[:len(was)], was) {
		l.add(at, pieceWithin, "")
	}
	// If a held edit added a word beside these, the merge could put the two in either order.
	for i := 1; i < len(is); i++ {
		if pairs[i] < 0 && pairs[i-1] >= 0 {
			touched[is[i-1].Text] = true
		} else if pairs[i] >= 0 && pairs[i-1] < 0 {
			touched[is[i].Text] = true
		}
	}
	for _, word := range slices.Sorted(maps.Keys(touched)) {
		if touched[word] {
			l.add(at, pieceChanged, word)
		}
	}
	// A cut can bring a held edit's word up to one that was added further on.
	for i := 1; i < len(is); i++ {
		if pairs[i-1] >= 0 && pairs[i] > pairs[i-1]+1 {
			l.add(at, pieceJoined, is[i-1].Text)
			l.add(at, pieceJoined, is[i].Text)
		}
	}
	if slices.Contains(pairs, -1) {
		l.add(at, pieceAdded, "")
	}
}

// touchedWords returns the words that a write adds or removes. Each is true if either of its texts repeats it.
func touchedWords(was, is []threeway.Word, pairs []int) map[string]bool {
	touched := map[string]bool{}
	for i, former := range pairs {
		if former < 0 {
			touched[is[i].Text] = false
		}
	}
	for _, former := range unpaired(pairs, len(was)) {
		touched[was[former].Text] = false
	}
	for _, words := range [...][]threeway.Word{was, is} {
		seen := map[string]bool{}
		for _, word := range words {
			if _, isTouched := touched[word.Text]; isTouched {
				touched[word.Text], seen[word.Text] = touched[word.Text] || seen[word.Text], true
			}
		}
	}
	return touched
}

// MayMiscount reports whether the [Translator.Pieces] of later writes are too vague for [Translator.WithoutPieces] to correct a write to a text.
// They are if one of those was to another version's form of the text. They also are if the write adds or removes a word that
// repeats, or that the later ones have repeated, or may have brought beside one that they added. And they are if either has moved a
// word, or the later ones have copied one: the merges may then pair the words otherwise than the marks did.
func (t *Translator) MayMiscount(set *Set, isNoted func(Piece) bool) bool {
	s, base, ours, ok := t.sidesOf(set)
	if !ok || s.hasPieces() || base == ours {
		return false
	}
	for _, form := range s.graph.slots {
		if form != s && form.origin == s.origin && isNoted(pieceOf(form).with(pieceChanged, "")) {
			return true
		}
	}
	at := pieceOf(s)
	if !isNoted(at.with(pieceChanged, "")) {
		return false
	}
	was, is := threeway.Words(text(base.Decode())), threeway.Words(text(ours.Decode()))
	copies := map[string]int{} // in the two texts together
	for _, word := range slices.Concat(was, is) {
		copies[word.Text]++
	}
	for word := range touchedWords(was, is, threeway.PairWords(is, was)) {
		if copies[word] > 1 || isNoted(at.with(pieceChanged, word)) || isNoted(at.with(pieceJoined, word)) && isNoted(at.with(pieceAdded, "")) {
			return true
		}
	}
	isWithin := isNoted(at.with(pieceWithin, ""))
	for word := range copies {
		only := numbered([]string{word})[0] // its name if there is one copy
		if isNoted(at.with(pieceAdded, only)) || isWithin && isNoted(at.with(pieceRepeats, word)) {
			return true
		}
	}
	return false
}

// WithoutPieces returns a write without the changes that later ones have overruled, given the [Translator.Pieces] of those. It reports
// whether that changed the write.
func (t *Translator) WithoutPieces(set Set, isNoted func(Piece) bool) (_ Set, changed bool) {
	s, base, ours, ok := t.sidesOf(&set)
	if !ok {
		return set, false
	}
	var rest any
	if later := laterWrites(isNoted); s.hasPieces() {
		rest = later.without(pieceOf(s), base.Decode(), ours.Decode(), true)
	} else if rest, changed = later.withoutWords(pieceOf(s), text(base.Decode()), text(ours.Decode())); !changed {
		return set, false
	}
	raw, err := value.Encode(rest)
	if err != nil || raw == ours || raw != value.Null && !s.def.Type.Holds(raw) {
		return set, false
	}
	return Set{set.Slot, raw, value.MakeDiff(base, raw)}, true
}

// MergesWords reports whether a write has a base, and its field merges as a text.
func (t *Translator) MergesWords(set *Set) bool {
	s, _, _, ok := t.sidesOf(set)
	return ok && !s.hasPieces()
}

// Preceding returns the ops of a held edit, with some writes to texts replaced by a guess at what they would have made of the record had they
// come before their device's later ones. One who types a word beside her own means another, and most often means it to come second. A merge
// guesses the opposite, since it is meant for colleagues. The base is the present text, so that to keep the losing side takes back just the guess.
func (t *Translator) Preceding(ops []Op, writes map[*Set]bool, space Space) []Op {
	ops = slices.Clone(ops)
	for i, op := range ops {
		ops[i].Sets = slices.Clone(op.Sets)
		for j := range op.Sets {
			record := space.Record(op.Table, op.ID)
			if !writes[&op.Sets[j]] || record == nil {
				continue
			}
			s, base, ours, _ := t.sidesOf(&op.Sets[j])
			if present := t.stateOf(s, record.Cells); !present.untranslated && present.value != nil {
				was, _ := value.Encode(present.value) // it came from a fold
				is, _ := value.Encode(threeway.OtherText(base.Decode(), present.value, ours.Decode()))
				ops[i].Sets[j] = Set{s.id, is, value.MakeDiff(was, is)}
			}
		}
	}
	return ops
}

// laterWrites reports whether a device's later writes have done something.
type laterWrites func(Piece) bool

func (did laterWrites) without(at Piece, base, ours any, isField bool) any {
	if same(base, ours) || did(at.with(pieceRemoved, "")) {
		return base
	}
	if was, is, ok := asBoth[map[string]any](base, ours, isField); ok {
		rest := map[string]any{}
		for _, name := range memberNames(was, is) {
			_, has := is[name]
			if v := did.without(at.inner(name), was[name], is[name], false); v != nil || has && is[name] == nil {
				rest[name] = v
			}
		}
		if len(rest) > 0 || ours != nil {
			return rest
		}
	} else if was, is, ok := asBoth[[]any](base, ours, true); ok {
		if rest := did.withoutItems(at, was, is); len(rest) > 0 || ours != nil {
			return rest
		}
	} else if did(at.with(pieceChanged, "")) {
		return base // to change an object that the record lacks has brought it in
	}
	return ours
}

func (did laterWrites) withoutItems(at Piece, was, is []any) []any {
	pairs, oldNames, names := pairPieces(is, was), itemNames(was), itemNames(is)
	rest := []any{}
	interleave(pairs, len(was), func(former int) {
		if did(at.with(pieceAdded, oldNames[former])) {
			rest = append(rest, was[former])
		}
	}, func(i, former int) {
		switch {
		case former < 0:
			// To change an item that the record lacks brings it in, so the held edit must not add it again.
			if !did(at.with(pieceRemoved, names[i])) && !did(at.with(pieceChanged, names[i])) {
				rest = append(rest, is[i])
			}
		case same(was[former], is[i]) || did(at.with(pieceRemoved, names[i])):
			rest = append(rest, was[former])
		default:
			rest = append(rest, did.without(at.inner(names[i]), was[former], is[i], false))
		}
	})
	return rest
}

// interleave visits some paired pieces in order, and each former one that has gone as soon as its place has been reached.
func interleave(pairs []int, former int, gone func(former int), present func(i, former int)) {
	left, next := unpaired(pairs, former), 0 // next is the first former piece whose place has not been reached
	for i := 0; i <= len(pairs); i++ {
		if i == len(pairs) {
			next = former
		} else {
			next = max(next, pairs[i])
		}
		for ; len(left) > 0 && left[0] <= next; left = left[1:] {
			gone(left[0])
			next = max(next, left[0]+1)
		}
		if i < len(pairs) {
			present(i, pairs[i])
			next = max(next, pairs[i]+1)
		}
	}
}

func (did laterWrites) withoutWords(at Piece, base, ours string) (rest string, changed bool) {
	was, is := threeway.Words(base), threeway.Words(ours)
	oldNames, names := wordNames(was), wordNames(is)
	befell := func(what byte, names [2][]string, i int) bool {
		return did(at.with(what, names[0][i])) || did(at.with(what, names[1][i]))
	}
	var out strings.Builder
	write := func(words []threeway.Word, i int) {
		switch spaces := words[i].Spaces; {
		case out.Len() == 0 && i > 0: // the words before it have been left out
		case out.Len() > 0 && i == 0 && spaces == "" && threeway.NeedsSpace(words[i].Text):
			out.WriteByte(' ')
		default:
			out.WriteString(spaces)
		}
		out.WriteString(words[i].Text)
	}
	pairs := threeway.PairWords(is, was)
	overruled := 0
	interleave(pairs, len(was), func(former int) {
		if befell(pieceAdded, oldNames, former) {
			write(was, former)
			overruled++
		}
	}, func(i, former int) {
		if former >= 0 || !befell(pieceRemoved, names, i) {
			write(is, i)
		} else {
			overruled++
		}
	})
	if kept := len(was) - len(unpaired(pairs, len(was))); overruled == len(was)+len(is)-2*kept {
		return base, overruled > 0 // with its own spaces
	}
	return out.String(), overruled > 0
}
