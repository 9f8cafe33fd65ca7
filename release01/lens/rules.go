package lens

import (
	"math/bits"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A Rule says what becomes of two concurrent writes to one field. It is a [schema.MergeRule] as a
// cell holds it.
type Rule uint8

// The rules.
const (
	Last    Rule = iota // the later write wins
	Text                // both sides' changes to the words are kept
	Sum                 // both sides' differences are added
	Members             // both sides' additions and removals are made
	List                // likewise, but equal items are not the same item
)

// rules has, for each rule, its name and its three-way merge.
var rules = [...]struct {
	name  schema.MergeRule
	merge func(base, theirs, ours any) (merged any, clashed, ok bool)
}{
	Last:    {},
	Text:    {schema.MergeText, threeway.Text},
	Sum:     {schema.MergeSum, threeway.Sum},
	Members: {schema.MergeSet, threeway.Set},
	List:    {schema.MergeList, threeway.List},
}

func ruleNamed(name schema.MergeRule) Rule {
	for i := range rules {
		if rules[i].name == name {
			return Rule(i)
		}
	}
	return Last
}

const (
	// mergeSlackBytes is how much larger than a write the values that it is merged with at once may be. A small edit
	// that met a huge value would otherwise cost as much to apply as a huge edit, again and again. It is left to the fold.
	mergeSlackBytes = 64 << 10
	// leastSlackBytes is what the later ops of a long edit get: see [slackOf].
	leastSlackBytes = 4 << 10
	// itemBytes is how many bytes of text take as long to merge as one item of an array.
	itemBytes = 64
	// maxMergedBytes keeps a cell that was merged at once as small as one that an edit wrote.
	maxMergedBytes = 1000 << 10
)

// slackOf returns the slack of the op at an index of its edit. It falls, or one small edit could make thousands of costly merges.
func slackOf(index int) int { return max(mergeSlackBytes/(index+1), leastSlackBytes) }

// merge combines two changes to the value of a slot, each made from base without sight of the other.
func (r Rule) merge(s *slot, base, theirs, ours any) (merged any, clashed, ok bool) {
	switch {
	case r == rebasing:
		merged, clashed, ok = mergeChanges(base, theirs, ours)
		return merged, clashed, ok && (merged == nil || fits(&s.def.Type, merged))
	case int(r) >= len(rules) || r == Last:
		return nil, false, false
	case same(theirs, base):
		return ours, false, true
	case same(ours, base), same(ours, theirs) && r != Sum && r != List && !s.def.Type.Keyed:
		return theirs, false, true
	}
	merge := rules[r].merge
	if s.def.Type.Keyed {
		merge = threeway.Items
	}
	merged, clashed, ok = merge(base, theirs, ours)
	return merged, clashed, ok && (merged == nil || fits(&s.def.Type, merged))
}

// tooBulky reports whether a write has not paid for a merge with their value.
func tooBulky(base, theirs, ours any, slack int) bool {
	return bulk(theirs) > slack+bulk(base)+2*bulk(ours)
}

// bulk measures the work of merging a value.
func bulk(v any) int { return size(v) + itemBytes*itemsIn(v) }

// itemsIn counts the items of arrays and the members of objects, at any depth.
func itemsIn(v any) (count int) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			count += 1 + itemsIn(item)
		}
	case map[string]any:
		for _, member := range v {
			count += 1 + itemsIn(member)
		}
	}
	return count
}

// affordable reports whether a cell that holds ours may take over the base of one that it absorbs.
func affordable(base, ours any) bool { return size(base) <= mergeSlackBytes+2*size(ours) }

// size returns how many bytes a value takes on the wire.
func size(v any) int {
	if s, ok := v.(string); ok {
		return 1 + (bits.Len(uint(len(s))|1)+6)/7 + len(s) // a tag, a varint and the text
	}
	raw, _ := value.Encode(v) // it came from a cell or a fold
	return len(raw)
}

// same compares two values, two states or two lists of states.
func same(a, b any) bool {
	switch a := a.(type) {
	case state:
		return a.equal(b.(state))
	case []state:
		return slices.EqualFunc(a, b.([]state), state.equal)
	}
	return reflect.DeepEqual(a, b)
}
