package field

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// longText is the length from which a text is narrowed before it is merged.
	longText = 512
	// anchorTries is how many words on each side of a change may be tried as its anchor.
	anchorTries = 24
	// maxSearchedBytes bounds the search for the words that a colleague has moved.
	maxSearchedBytes = 1 << 26
)

// A textChange is a change to a text that others have changed too, with what has been worked out about it.
type textChange struct {
	change
	now   string
	texts *threeway.Texts // nil until they are needed

	merged            any
	isMerged, clashed bool
	contests          []contest
	hasContests       bool
}

// textChangeOf returns what is known about a change to the present text of its slot.
func (r *resolution) textChangeOf(c change) *textChange {
	for _, t := range r.texts {
		if t.slot == c.slot && t.base == c.base && t.value == c.value {
			return t
		}
	}
	r.texts = append(r.texts, &textChange{change: c, now: text(r.now[c.slot].Value)})
	return r.texts[len(r.texts)-1]
}

func (t *textChange) compared() *threeway.Texts {
	if t.texts == nil {
		t.texts = threeway.NewTexts(text(t.base), t.now, text(t.value))
	}
	return t.texts
}

// merge is the function of that name, which merges a change with the present text only once.
func (r *resolution) merge(c change, now any) (merged any, clashed bool) {
	if c.rule != schema.MergeText || now != r.now[c.slot].Value || c.base == now || c.base == c.value || c.value == now {
		return merge(c, now)
	}
	t := r.textChangeOf(c)
	if !t.isMerged {
		t.merged, t.clashed = t.merge()
		t.isMerged = true
		if t.clashed && r.w.By.CrossesRestore() && !r.missesAny() {
			t.merged, t.clashed = mergeText(c.base, t.withoutCutWords(), c.value)
		}
	}
	return t.merged, t.clashed
}

// withoutCutWords returns the present text without the words of which the change has cut every copy, and which its merge has kept.
// The merge takes those for moved. If the change's author had seen every write, they are elsewhere only because those have returned
// from a restore in another order.
func (t *textChange) withoutCutWords() string {
	_, cut := difference(t.change)
	gained, _ := wordDifference(text(t.base), t.now)
	cut = slices.DeleteFunc(surplus(distinct(cut), gained, false), (&lexicon{text: text(t.value)}).has)
	isKept := setOf(cut)
	merged := lexicon{text: text(t.merged)}
	return text(undo(schema.MergeText, "", t.now, func(word string) bool { return isKept[word] && merged.has(word) }))
}

func mergeText(base, theirs, ours any) (merged any, clashed bool) {
	return (&textChange{change: change{base: base, value: ours}, now: text(theirs)}).merge()
}

// merge is [threeway.Text]. In a long text it first sets aside what lies beyond two anchors: words on either side of our change that
// each text has exactly once. That keeps the work small, and keeps our change in its place however much they have written elsewhere.
func (c *textChange) merge() (_ any, clashed bool) {
	b, t, o := text(c.base), c.now, text(c.value)
	if len(t) >= longText && c.value != nil {
		start, end := value.SharedWords(b, o)
		from, theirFrom := anchorBefore(b, t, start)
		to, theirTo := anchorAfter(b, t, len(b)-end)
		if isWhole := to-from == len(b) && theirTo-theirFrom == len(t); theirFrom <= theirTo && !isWhole {
			b, o, part := b[from:to], o[from:len(o)-len(b)+to], t[theirFrom:theirTo]
			if _, cut := wordDifference(b, o); !mayHaveLeft(distinct(cut), b, part, t) {
				merged, clashed := threeway.NewTexts(b, part, o).Merge()
				return t[:theirFrom] + merged + t[theirTo:], clashed
			}
		}
	}
	merged, clashed := c.compared().Merge()
	if merged == "" && c.value == nil {
		return nil, clashed
	}
	return merged, clashed
}

// mayHaveLeft reports whether they may have moved some words out of a part of their text. Only a merge of the whole can follow it.
func mayHaveLeft(words []string, base, part, whole string) bool {
	if len(part) == len(whole) || part == base {
		return false
	}
	return len(words) > maxSearchedBytes/len(whole) || slices.ContainsFunc(words, func(word string) bool {
		stayed := strings.Count(part, word)
		return stayed < strings.Count(base, word) && strings.Count(whole, word) > stayed
	})
}

// anchorBefore returns where an anchor starts in the base and in theirs, or zeros. It leaves at least one word between itself and a place.
func anchorBefore(base, theirs string, place int) (inBase, inTheirs int) {
	for tries := 0; tries < anchorTries && place > 0; tries++ {
		start := max(strings.LastIndexByte(base[:place], ' '), 0)
		if tries > 0 {
			if at := onlyPlace(base, theirs, start, place); at >= 0 {
				return start + 1, at + 1
			}
		}
		place = start
	}
	return 0, 0
}

// anchorAfter returns where an anchor ends in the base and in theirs, or their lengths.
func anchorAfter(base, theirs string, place int) (inBase, inTheirs int) {
	for tries := 0; tries < anchorTries && place < len(base); tries++ {
		end := place + 1 + strings.IndexByte(base[place+1:], ' ')
		if end == place {
			break
		} else if tries > 0 {
			if at := onlyPlace(base, theirs, place, end); at >= 0 {
				return end, at + end - place
			}
		}
		place = end
	}
	return len(base), len(theirs)
}

// onlyPlace returns where theirs has the word that lies between two spaces of the base, with those spaces, if each text has it exactly once.
func onlyPlace(base, theirs string, from, to int) int {
	if base[from] != ' ' || base[to] != ' ' || to-from < 2 {
		return -1
	}
	word := base[from : to+1]
	if strings.Index(base, word) != from || strings.Contains(base[from+1:], word) {
		return -1
	}
	at := strings.Index(theirs, word)
	if at < 0 || strings.Contains(theirs[at+1:], word) {
		return -1
	}
	return at
}
