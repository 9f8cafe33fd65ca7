package reference

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// To merge a text, or to rebase an array, takes guesses at which piece is which, and the reference takes those from the server.
// This file says what the result must and must not hold, however the guesses fall. A result that is
// out of those bounds is replaced by a complaint, which no read can equal.

// An outcome is a merge, and what became of it.
type outcome struct {
	base, theirs, ours, merged any
	clashed                    bool
}

func (o outcome) or(fault string) (merged any, clashed bool) {
	if fault != "" {
		return fmt.Sprintf("(%v and %v were merged from %v into %v: %s)", o.theirs, o.ours, o.base, o.merged, fault), false
	}
	return o.merged, o.clashed
}

func mergeText(base, theirs, ours any) (merged any, clashed bool) {
	merged, clashed, _ = threeway.Text(base, theirs, ours)
	o := outcome{base, theirs, ours, merged, clashed}
	return o.or(o.textFault())
}

func mergeChanges(base, theirs, ours any) (merged any, clashed bool) {
	merged, trouble := threeway.Changes(base, theirs, ours)
	o := outcome{base, theirs, ours, merged, trouble.Clashed}
	return o.or(o.changeFault())
}

const punctuation = ".,;:!?"

// wordsOf cuts a text as the spec says, and leaves out the spaces.
func wordsOf(v any) (words []string) {
	isIdeograph := func(r rune) bool {
		return 0x3041 <= r && r <= 0x3096 || 0x30a1 <= r && r <= 0x30fa || 0x4e00 <= r && r <= 0x9fff
	}
	isMark := func(r rune) bool { return strings.ContainsRune(punctuation, r) }
	text, _ := v.(string)
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(spaces, r) }) {
		runes, start := []rune(field), 0
		for i := 1; i < len(runes); i++ {
			if isIdeograph(runes[i]) || isMark(runes[i]) && (i+1 == len(runes) || isMark(runes[i+1]) || isIdeograph(runes[i+1])) {
				words, start = append(words, string(runes[start:i])), i
			}
		}
		words = append(words, string(runes[start:]))
	}
	return words
}

// contentWords leaves out the punctuation marks too.
func contentWords(v any) []string {
	return slices.DeleteFunc(wordsOf(v), func(word string) bool { return len(word) == 1 && strings.Contains(punctuation, word) })
}

func tally(words []string) map[string]int {
	counts := map[string]int{}
	for _, word := range words {
		counts[word]++
	}
	return counts
}

// textFault says what is wrong with a merged text, if anything is.
func (o outcome) textFault() string {
	base, sides, merged := wordsOf(o.base), [2][]string{wordsOf(o.theirs), wordsOf(o.ours)}, wordsOf(o.merged)
	inBase, inSide, inMerged := tally(base), [2]map[string]int{tally(sides[0]), tally(sides[1])}, tally(merged)
	for _, word := range slices.Concat(contentWords(o.theirs), contentWords(o.ours), contentWords(o.merged)) {
		old, most, least, got := inBase[word], max(inSide[0][word], inSide[1][word]), min(inSide[0][word], inSide[1][word]), inMerged[word]
		switch {
		case got > most+least:
			return fmt.Sprintf("nobody wrote %q so often", word)
		case got == 0 && old == 0 || got < most-old && !o.clashed:
			return fmt.Sprintf("an added %q is lost", word)
		case o.clashed:
		case got == 0 && old == 1 && least > 0:
			return fmt.Sprintf("both sides have %q, and it is lost with no clash", word)
		case got > max(most+least-old, least):
			return fmt.Sprintf("a removed %q stays, or is doubled, with no clash", word)
		}
	}
	if len(base)+max(len(sides[0]), len(sides[1])) > 512 { // the spec then lets the merge give up on matching words
		return ""
	}
	isPlain := len(inBase) == len(base) // no word of the base is repeated or moved, so there is nothing to guess
	for n, side := range sides {
		isShared := func(word string) bool { return inBase[word] > 0 && inSide[n][word] > 0 }
		isPlain = isPlain && slices.Equal(only(base, isShared), only(side, isShared))
	}
	for n, side := range sides {
		kept, other := common(base, side), inSide[1-n]
		if o.clashed && (isPlain || kept == len(base)) {
			return "it clashes, though no word can have moved"
		} else if o.clashed {
			continue
		}
		for _, word := range contentWords(o.base) {
			if kept == len(base) && inMerged[word] < other[word] {
				return fmt.Sprintf("one side only added words, and the other's %q is lost", word)
			} else if inBase[word] != 1 || inSide[n][word] != 1 || other[word] > 0 {
				continue
			}
			if i, j := slices.Index(base, word), slices.Index(side, word); common(base[:i], side[:j])+1+common(base[i+1:], side[j+1:]) < kept {
				return fmt.Sprintf("one side removed %q and the other wrote it elsewhere, with no clash", word)
			}
		}
		hasPlace := func(word string) bool {
			return inSide[n][word] == 1 && inMerged[word] == 1 && (inBase[word]+other[word] == 0 || isPlain && inBase[word] == 1)
		}
		if !slices.Equal(only(side, hasPlace), only(merged, hasPlace)) {
			return "the words of one side have changed places"
		}
	}
	return ""
}

// common returns the length of the longest common subsequence.
func common(a, b []string) int {
	row := make([]int, len(b)+1)
	for _, word := range a {
		diagonal := 0
		for j := range b {
			above := row[j+1]
			if row[j+1] = max(above, row[j]); word == b[j] {
				row[j+1] = diagonal + 1
			}
			diagonal = above
		}
	}
	return row[len(b)]
}

func only(words []string, keep func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !keep(word) })
}

// changeFault says what is wrong with a rebased value, if anything is.
func (o outcome) changeFault() string {
	want := o.ours
	base, wasObject := o.base.(object)
	theirs, theirsIsObject := o.theirs.(object)
	ours, isObject := o.ours.(object)
	_, isArray := o.ours.([]any)
	mayBeArray := func(v any) bool { _, is := v.([]any); return is || v == nil }
	switch {
	case reflect.DeepEqual(o.ours, o.base):
		want = o.theirs
	case reflect.DeepEqual(o.theirs, o.base), reflect.DeepEqual(o.theirs, o.ours):
	case isArray && mayBeArray(o.base) && mayBeArray(o.theirs):
		return o.itemsFault()
	case isObject && wasObject && theirsIsObject:
		merged, _ := o.merged.(object)
		for _, name := range namesIn(base, theirs, ours, merged) {
			if fault := (outcome{base[name], theirs[name], ours[name], merged[name], o.clashed}).changeFault(); fault != "" {
				return name + ": " + fault
			}
		}
		return ""
	case isObject && (o.base == nil || o.theirs == nil): // a field with no value is an empty map, and a missing member is not
		return ""
	case !o.clashed:
		return "both sides changed it, with no clash"
	}
	if !reflect.DeepEqual(o.merged, want) {
		return fmt.Sprint("it should be ", want)
	}
	return ""
}

func (o outcome) itemsFault() string {
	b, baseOK := keyedOf(o.base)
	t, theirsOK := keyedOf(o.theirs)
	our, oursOK := keyedOf(o.ours)
	if baseOK && theirsOK && oursOK {
		merged, ok := keyedOf(o.merged)
		if !ok {
			return "an item is there twice"
		}
		for _, id := range slices.Concat(b, t, our, merged).ids() {
			item := func(side keyed) any {
				if found := side.find(id); found != nil {
					return found
				}
				return nil
			}
			part := outcome{item(b), item(t), item(our), item(merged), o.clashed}
			if fault := part.changeFault(); fault != "" {
				return fmt.Sprint(id, ": ", fault)
			} else if part.ours != nil && !reflect.DeepEqual(part.ours, part.base) && part.theirs == nil && !reflect.DeepEqual(part.merged, part.ours) {
				return fmt.Sprint(id, ": our change is lost")
			}
		}
		return ""
	}
	// An object or an array with no id may be taken for a changed one, so only plain values are counted.
	for _, item := range slices.Concat(distinct(o.theirs), distinct(o.ours), distinct(o.merged)) {
		if kind := reflect.ValueOf(item).Kind(); kind == reflect.Map || kind == reflect.Slice {
			continue
		}
		old, theirs, ours, got := count(o.base, item), count(o.theirs, item), count(o.ours, item), count(o.merged, item)
		if old == 0 && got != max(theirs, ours) || old == 1 && max(theirs, ours) <= 1 && got != min(theirs, ours) {
			return fmt.Sprintf("%v is there %d times", item, got)
		}
	}
	return ""
}
