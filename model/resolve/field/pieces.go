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
	raw     value.Raw
	members map[string]bool
	words   *lexicon
	// reworded leads from the present text to this one.
	reworded *rewording
}

func (s *snapshot) formsOf(slot int) *slotForms {
	if len(s.forms) == 0 {
		s.forms = slices.Grow(s.forms, len(s.state))[:len(s.state)]
	}
	return &s.forms[slot]
}

// value returns what a slot holds, as claims have it.
func (s *snapshot) value(slot int) any {
	if v := s.state[slot].Value; v != nil || !s.slots[slot].isRest {
		return v
	}
	return noItems
}

var noItems any = []any{}

func (s *snapshot) raw(slot int) value.Raw {
	f := s.formsOf(slot)
	if f.raw == "" {
		f.raw = encode(s.value(slot))
	}
	return f.raw
}

// holds reports whether a slot has the value of a claim.
func (s *snapshot) holds(slot int, claimed value.Raw) bool {
	switch v := s.value(slot); v.(type) {
	case nil, string, float64:
		return claimed != "" && claimed.Encodes(v)
	}
	return s.raw(slot) == claimed
}

func (s *snapshot) words(slot int) *lexicon {
	f := s.formsOf(slot)
	if f.words == nil {
		f.words = &lexicon{text: text(s.state[slot].Value)}
	}
	return f.words
}

// has reports whether a slot has a piece.
func (s *snapshot) has(slot int, piece string) bool {
	if _, isText := s.state[slot].Value.(string); isText {
		return s.words(slot).has(piece)
	}
	f := s.formsOf(slot)
	if f.members == nil {
		members := membersOf(s.state[slot].Value)
		f.members = make(map[string]bool, len(members))
		for _, member := range members {
			f.members[member] = true
		}
	}
	return f.members[piece]
}

// hasEach is has for each of some pieces.
func (s *snapshot) hasEach(slot int, pieces []string) []bool {
	if _, isText := s.state[slot].Value.(string); isText && len(pieces) > 0 {
		return s.words(slot).hasEach(pieces)
	}
	found := make([]bool, len(pieces))
	for i, piece := range pieces {
		found[i] = s.has(slot, piece)
	}
	return found
}

// stands reports whether a state has the value or the member that is claimed. Words are followed from state to state instead.
func (s *snapshot) stands(c *claim) bool {
	switch slot := s.Index(c.slot); {
	case slot < 0:
		return false
	case c.kind == share || c.kind == words:
		return true
	case c.kind == member:
		return s.has(slot, string(c.value))
	default: // a part is marked as untranslated if a lens has failed on its neighbour, and still shows what was written
		return s.holds(slot, c.value) && (!s.state[slot].Untranslated || s.slots[slot].isPart && c.value != value.Null)
	}
}

// membersOf returns the encoding of each member of an array.
func membersOf(v any) []string {
	array, _ := v.([]any)
	if len(array) == 0 {
		return nil
	}
	members := make([]string, 0, len(array))
	for _, member := range encode(v).Items {
		members = append(members, string(member))
	}
	return members
}

// reworded follows the words that a slot has now into another state.
func (r *resolution) reworded(next *snapshot, slot int) *rewording {
	f := next.formsOf(slot)
	if f.reworded == nil {
		f.reworded = r.room.reword(text(r.now[slot].Value), text(next.state[slot].Value))
	}
	return f.reworded
}

// lostPieces returns the claimed words or member that another state lacks.
func (r *resolution) lostPieces(c *claim, next *snapshot) []string {
	if slot := r.Index(c.slot); c.kind == words {
		return r.reworded(next, slot).lost(c)
	} else if !next.has(slot, string(c.value)) {
		return []string{string(c.value)}
	}
	return nil
}

// difference returns the pieces that a change to a text or a set adds, and those that it removes.
func difference(c change) (added, removed []string) {
	if c.rule == schema.MergeText {
		return wordDifference(text(c.base), text(c.value))
	}
	base, ours := membersOf(c.base), membersOf(c.value)
	return surplus(ours, base, c.rule != schema.MergeSet), surplus(base, ours, c.rule != schema.MergeSet)
}

// surplus returns the pieces of one list that another lacks. If counted is set, it also returns further copies of those that it has.
func surplus(of, over []string, counted bool) (extra []string) {
	if len(of) == 0 {
		return nil
	} else if len(over) <= few && len(of)*len(over) <= 4*few {
		return surplusOfFew(of, over, counted)
	}
	counts := make(map[string]int, len(over))
	for _, piece := range over {
		counts[piece]++
	}
	for _, piece := range of {
		if counts[piece] == 0 {
			extra = append(extra, piece)
		} else if counted {
			counts[piece]--
		}
	}
	return extra
}

// surplusOfFew is surplus over a list that has no more than [few] pieces.
func surplusOfFew(of, over []string, counted bool) (extra []string) {
	var isUsed [few]bool
	for n, piece := range of {
		i := 0
		for i < len(over) && (isUsed[i] || over[i] != piece) {
			i++
		}
		if i == len(over) {
			extra = append(slices.Grow(extra, len(of)-n), piece)
		} else {
			isUsed[i] = counted
		}
	}
	return extra
}

// keepsCutWord reports whether a merge still has a word that a change has cut, because both sides cut the same one of several copies.
func keepsCutWord(c change, now, merged any) bool {
	_, cut := difference(c)
	_, gone := wordDifference(text(now), text(merged))
	return slices.ContainsFunc(surplus(cut, gone, true), (&lexicon{text: text(merged)}).has)
}

// undo returns a text or a set as it would be if the change to it from base had left some pieces alone.
func undo(rule schema.MergeRule, base, v any, isUndone func(piece string) bool) any {
	if rule == schema.MergeText {
		old, new := text(base), text(v)
		start, end := value.SharedWords(old, new) // with one more word on each side, so that spaces are mended there
		start, end = max(strings.LastIndexByte(new[:start], ' '), 0), max(end-1-strings.IndexByte(new[len(new)-max(end-1, 0):]+" ", ' '), 0)
		undone := undoWords(threeway.Words(old[start:len(old)-end]), threeway.Words(new[start:len(new)-end]), start == 0, isUndone)
		return new[:start] + undone + new[len(new)-end:]
	}
	added, removed := difference(change{rule: rule, base: base, value: v})
	extra := map[string]int{}
	for _, piece := range added {
		extra[piece]++
	}
	undone := []any{}
	for _, piece := range membersOf(v) {
		if extra[piece] > 0 && isUndone(piece) {
			extra[piece]--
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

func undoWords(old, new []threeway.Word, isFirst bool, isUndone func(string) bool) string {
	var out strings.Builder
	write := func(word threeway.Word, index int) {
		if isFirst && out.Len() == 0 && index > 0 {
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
		first := next
		for ; next < upTo; next++ {
			if isUndone(old[next].Text) {
				write(old[next], next)
			}
		}
		if run == j && run < len(new) && upTo > first && isUndone(old[upTo-1].Text) {
			new[run].Spaces = old[upTo].Spaces // it follows its former neighbour again
		}
		for next++; j <= run; j++ {
			if j < len(new) && (j == run || !isUndone(new[j].Text)) {
				write(new[j], j)
			}
		}
	}
	return out.String()
}
