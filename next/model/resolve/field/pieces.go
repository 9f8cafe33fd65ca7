package field

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A piece is a word of a text, or the encoding of a member of a set.

// A snapshot is a state, with the forms of its values that claims are compared with. Each is worked out when it is first needed.
type snapshot struct {
	*Graph
	state State
	forms []slotForms
}

type slotForms struct {
	raw    value.Raw
	words  []threeway.Word
	pieces map[string]bool
	// moved has the index in this text of each word of the present one, or -1.
	moved []int
}

func (s *snapshot) formsOf(slot int) *slotForms {
	if s.forms == nil {
		s.forms = make([]slotForms, len(s.state))
	}
	return &s.forms[slot]
}

func (s *snapshot) raw(slot int) value.Raw {
	f := s.formsOf(slot)
	if v := s.state[slot].Value; f.raw == "" && v == nil && s.slots[slot].isRest {
		f.raw = encode([]any{})
	} else if f.raw == "" {
		f.raw = encode(v)
	}
	return f.raw
}

func (s *snapshot) words(slot int) []threeway.Word {
	f := s.formsOf(slot)
	if f.words == nil {
		f.words = threeway.Words(text(s.state[slot].Value))
	}
	return f.words
}

// has reports whether a slot has a piece.
func (s *snapshot) has(slot int, piece string) bool {
	f := s.formsOf(slot)
	if f.pieces == nil {
		f.pieces = map[string]bool{}
		for _, member := range membersOf(s.state[slot].Value) {
			f.pieces[member] = true
		}
		for _, word := range s.words(slot) {
			f.pieces[word.Text] = true
		}
	}
	return f.pieces[piece]
}

// stands reports whether a state has the value or the member that is claimed. Words are followed from state to state instead.
func (s *snapshot) stands(c *claim) bool {
	switch slot := s.Index(c.slot); {
	case slot < 0:
		return false
	case c.kind == words:
		return int(c.to) <= len(s.words(slot))
	case c.kind == share:
		return true
	case c.kind == member:
		return s.has(slot, string(c.value))
	default:
		return !s.state[slot].Untranslated && s.raw(slot) == c.value
	}
}

func membersOf(v any) []string {
	array, _ := v.([]any)
	members := make([]string, len(array))
	for i, item := range array {
		members[i] = string(encode(item))
	}
	return members
}

// follow returns the index in the new text of each word of the old one, or -1. A word that has only moved is still there.
func follow(old, new []threeway.Word) []int {
	pairs, moved := threeway.PairWords(new, old), slices.Repeat([]int{-1}, len(old))
	slide(pairs, new)
	var fresh map[string][]int
	for j, i := range pairs {
		if i >= 0 {
			moved[i] = j
		} else if fresh == nil {
			fresh = map[string][]int{new[j].Text: {j}}
		} else {
			fresh[new[j].Text] = append(fresh[new[j].Text], j)
		}
	}
	slide(moved, old)
	for i := 0; fresh != nil && i < len(old); i++ {
		if places := fresh[old[i].Text]; moved[i] < 0 && len(places) > 0 {
			moved[i], fresh[old[i].Text] = places[0], places[1:]
		}
	}
	return moved
}

// slide moves each run of unpaired words as far on as it can go. To add "Hose not ok." after "Seal not ok." is also to add
// "not ok. Hose" after "Seal", and the merge sees it in the first way.
func slide(pairs []int, words []threeway.Word) {
	start := 0
	for i := range pairs {
		if pairs[i] >= 0 && start < i && words[start].Text == words[i].Text {
			pairs[start], pairs[i] = pairs[i], -1
			start++
		} else if pairs[i] >= 0 {
			start = i + 1
		}
	}
}

// movedTo follows the words that a slot has now into another state.
func (r *resolution) movedTo(next *snapshot, slot int) []int {
	f := next.formsOf(slot)
	if f.moved == nil {
		f.moved = follow(r.before.words(slot), next.words(slot))
	}
	return f.moved
}

// lostPieces returns the claimed words or member that another state lacks.
func (r *resolution) lostPieces(c *claim, next *snapshot) (lost []string) {
	slot := r.Index(c.slot)
	if c.kind == member && !next.has(slot, string(c.value)) {
		return []string{string(c.value)}
	}
	for i := c.from; i < c.to; i++ {
		if word := r.before.words(slot)[i].Text; r.movedTo(next, slot)[i] < 0 && word != "" {
			lost = append(lost, word)
		}
	}
	return lost
}

// difference returns the pieces that a change to a text or a set adds, and those that it removes.
func difference(c change) (added, removed []string) {
	base, ours := membersOf(c.base), membersOf(c.value)
	if c.rule == schema.MergeText {
		base, ours = changedWords(text(c.base), text(c.value))
	}
	surplus := func(of, over []string) (extra []string) {
		counts := make(map[string]int, len(over))
		for _, piece := range over {
			counts[piece]++
		}
		for _, piece := range of {
			if counts[piece] == 0 {
				extra = append(extra, piece)
			} else if c.rule != schema.MergeSet {
				counts[piece]--
			}
		}
		return extra
	}
	return surplus(ours, base), surplus(base, ours)
}

// changedWords returns the words of two texts, without the lines of words that they share at their start and at their end.
func changedWords(a, b string) (inA, inB []string) {
	start, end := 0, 0
	for start < min(len(a), len(b)) && a[start] == b[start] {
		start++
	}
	start = strings.LastIndexByte(a[:start], ' ') + 1
	for end < min(len(a), len(b))-start && a[len(a)-1-end] == b[len(b)-1-end] {
		end++
	}
	if i := strings.IndexByte(a[len(a)-end:], ' '); i >= 0 {
		end -= i
	} else {
		end = 0
	}
	texts := func(s string) (all []string) {
		for _, word := range threeway.Words(s[start : len(s)-end]) {
			if word.Text != "" {
				all = append(all, word.Text)
			}
		}
		return all
	}
	return texts(a), texts(b)
}

// keepsCutWord reports whether a merge still has a word that a change has cut, because both sides cut the same one of several copies.
func keepsCutWord(c change, now, merged any) bool {
	_, cut := difference(c)
	_, gone := difference(change{rule: c.rule, base: now, value: merged})
	stayed, _ := difference(change{rule: c.rule, base: strings.Join(gone, " "), value: strings.Join(cut, " ")})
	for _, word := range threeway.Words(text(merged)) {
		for _, other := range stayed {
			if word.Text == other {
				return true
			}
		}
	}
	return false
}

// undo returns a text or a set as it would be if the change to it from base had left some pieces alone.
func undo(rule schema.MergeRule, base, v any, isUndone func(piece string) bool) any {
	if rule == schema.MergeText {
		return undoWords(threeway.Words(text(base)), threeway.Words(text(v)), isUndone)
	}
	added, removed := difference(change{rule: rule, base: base, value: v})
	surplus := map[string]int{}
	for _, piece := range added {
		surplus[piece]++
	}
	undone := []any{}
	for _, piece := range membersOf(v) {
		if surplus[piece] > 0 && isUndone(piece) {
			surplus[piece]--
		} else {
			undone = append(undone, value.Raw(piece).Decode())
		}
	}
	for _, piece := range removed {
		if isUndone(piece) {
			undone = append(undone, value.Raw(piece).Decode())
		}
	}
	return undone
}

func undoWords(old, new []threeway.Word, isUndone func(string) bool) string {
	var out strings.Builder
	write := func(word threeway.Word, index int) {
		if out.Len() == 0 && index > 0 {
			word.Spaces = ""
		} else if out.Len() > 0 && index == 0 && word.Spaces == "" && threeway.NeedsSpace(word.Text) {
			word.Spaces = " "
		}
		out.WriteString(word.Spaces + word.Text)
	}
	pairs, next := threeway.PairWords(new, old), 0
	for j := 0; j <= len(new); {
		run, upTo := j, len(old) // the new words from j up to run have replaced the old ones from next up to upTo
		for run < len(new) && pairs[run] < 0 {
			run++
		}
		if run < len(new) {
			upTo = pairs[run]
		}
		for ; next < upTo; next++ {
			if isUndone(old[next].Text) {
				write(old[next], next)
			}
		}
		for next++; j <= run; j++ {
			if j < len(new) && (j == run || !isUndone(new[j].Text)) {
				write(new[j], j)
			}
		}
	}
	return out.String()
}
