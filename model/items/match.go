package items

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// Unpaired stands for a saved item that is none of the shown ones.
	Unpaired = -1
	// maxComparisons bounds the product of the saved items that are left and the shown items. Beyond it, guesses go by order alone.
	maxComparisons = 1 << 16
)

// Match finds which shown item each saved one is, when a deep copy has lost the hidden ids. Both have items of type t,
// and key is the field that tells those apart, or "".
//
// known is nil, or has for each saved item the index of the shown one that it surely is, Unpaired if that is not known, or a lower
// number if it is surely none. Match returns the same for all, and the indexes of the shown items that are in doubt, in order.
func Match(t schema.Type, shown, saved []any, known []int, key string) (pairs, unsure []int) {
	if known == nil {
		known = slices.Repeat([]int{Unpaired}, len(saved))
	}
	m := matcher{pairs: slices.Clone(known), taken: make([]bool, len(shown)), unsure: make([]bool, len(shown))}
	for _, j := range known {
		if j >= 0 {
			m.taken[j] = true
		}
	}
	if len(m.left()) == 0 || len(m.free()) == 0 {
		return m.pairs, nil
	}
	names := sortedKeys(t.Fields)
	m.shown, m.saved = describe(t, names, shown), describe(t, names, saved)
	m.chooseLabel(names, key)
	if m.isUnchanged() {
		for i := range m.pairs {
			m.pairs[i] = i
		}
		return m.pairs, nil
	}
	m.byLabel()
	m.byContent()
	m.byGuess()
	if m.isInOldOrder() {
		return m.pairs, nil
	}
	for j, isUnsure := range m.unsure {
		if isUnsure {
			unsure = append(unsure, j)
		}
	}
	return m.pairs, unsure
}

// AreAlike reports whether a saved item with no id may be a shown one, although its app keeps the ids of items. It must have one of
// its texts, or all of its values. Both are of type t.
func AreAlike(t schema.Type, shown, saved any) bool {
	isSame := true
	for name, inner := range t.Fields {
		v := Field(saved, name)
		isEqual := Equal(inner, Strip(inner, Field(shown, name)), Strip(inner, v))
		if isSame = isSame && isEqual; isEqual && inner.Kind != schema.Enum && isText(v) {
			return true
		}
	}
	return isSame
}

type matcher struct {
	shown, saved  side
	pairs         []int
	taken, unsure []bool // by shown item
	label         int    // the index of a field, or -1 if the items have no label
	isKey         bool   // so any value but null is a label, and not only a text
}

// A side is the shown items or the saved ones. Fields are numbered in order of name.
type side struct {
	values   [][]any          // by item and field
	texts    [][]string       // the JSON of each of those
	contents []string         // by item
	counts   []map[string]int // by field, how many items have each text
}

func describe(t schema.Type, names []string, array []any) side {
	s := side{counts: make([]map[string]int, len(names))}
	for f := range names {
		s.counts[f] = map[string]int{}
	}
	for _, item := range array {
		values, texts, content := make([]any, len(names)), make([]string, len(names)), ""
		for f, name := range names {
			values[f] = Strip(t.Fields[name], Field(item, name))
			texts[f] = expr.ToJSON(values[f])
			content += texts[f] + ","
			s.counts[f][texts[f]]++
		}
		s.values, s.texts, s.contents = append(s.values, values), append(s.texts, texts), append(s.contents, content)
	}
	return s
}

func isText(v any) bool {
	text, _ := v.(string)
	return text != ""
}

// chooseLabel takes the key, or else the field with the most different texts among the shown items. Of several, it takes
// the first of those in which the saved items have kept the most.
func (m *matcher) chooseLabel(names []string, key string) {
	if m.label, m.isKey = slices.Index(names, key), slices.Contains(names, key); m.isKey {
		return
	}
	var most, mostKept int
	for f := range names {
		different, kept := map[string]bool{}, 0
		for j, values := range m.shown.values {
			if text := m.shown.texts[j][f]; isText(values[f]) && !different[text] {
				different[text], kept = true, kept+min(m.saved.counts[f][text], 1)
			}
		}
		if len(different) > most || len(different) == most && kept > mostKept {
			m.label, most, mostKept = f, len(different), kept
		}
	}
}

// labelOf returns the JSON of an item's label, or "" if it has none.
func (m *matcher) labelOf(s *side, i int) string {
	if m.label < 0 || !isText(s.values[i][m.label]) && (!m.isKey || s.values[i][m.label] == nil || s.values[i][m.label] == "") {
		return ""
	}
	return s.texts[i][m.label]
}

func (m *matcher) left() (saved []int) {
	for i, j := range m.pairs {
		if j == Unpaired {
			saved = append(saved, i)
		}
	}
	return saved
}

func (m *matcher) free() (shown []int) {
	for j, taken := range m.taken {
		if !taken {
			shown = append(shown, j)
		}
	}
	return shown
}

func (m *matcher) join(i, j int) {
	if m.pairs[i] == Unpaired && !m.taken[j] {
		m.pairs[i], m.taken[j] = j, true
	}
}

// isRare reports whether a saved and a shown item have a value that no other item on either side has in that field.
func (m *matcher) isRare(f, i, j int) bool {
	text := m.saved.texts[i][f]
	return text == m.shown.texts[j][f] && m.shown.counts[f][text] == 1 && m.saved.counts[f][text] == 1
}

func (m *matcher) isUnchanged() bool {
	for i, j := range m.pairs {
		if j != Unpaired && j != i {
			return false
		}
	}
	return slices.Equal(m.saved.contents, m.shown.contents)
}

// byLabel pairs the items whose label occurs once on each side.
func (m *matcher) byLabel() {
	holders := map[string]int{}
	for _, j := range m.free() {
		holders[m.labelOf(&m.shown, j)] = j
	}
	for _, i := range m.left() {
		label := m.labelOf(&m.saved, i)
		if j, ok := holders[label]; ok && label != "" && m.isRare(m.label, i, j) {
			m.join(i, j)
		}
	}
}

// byContent pairs equal items in order. Items that share a label are in doubt if one of them is left over.
func (m *matcher) byContent() {
	open := m.free()
	for _, i := range m.left() {
		if len(m.pairs) == len(m.taken) && m.saved.contents[i] == m.shown.contents[i] {
			m.join(i, i)
		}
	}
	waiting := map[string][]int{}
	for _, j := range m.free() {
		waiting[m.shown.contents[j]] = append(waiting[m.shown.contents[j]], j)
	}
	for _, i := range m.left() {
		if queue := waiting[m.saved.contents[i]]; len(queue) > 0 {
			m.join(i, queue[0])
			waiting[m.saved.contents[i]] = queue[1:]
		}
	}

	nameOf := func(s *side, i int) string {
		if m.label < 0 {
			return s.contents[i]
		}
		return s.texts[i][m.label]
	}
	leftOver, hasTwin := map[string]bool{}, map[string]bool{}
	for s, odd := range map[*side][]int{&m.shown: m.free(), &m.saved: m.left()} {
		seen := map[string]bool{}
		for i := range s.contents {
			name := nameOf(s, i)
			hasTwin[name], seen[name] = hasTwin[name] || seen[name], true
		}
		for _, i := range odd {
			leftOver[nameOf(s, i)] = true
		}
	}
	for _, j := range open {
		m.unsure[j] = hasTwin[nameOf(&m.shown, j)] && leftOver[nameOf(&m.shown, j)]
	}
}

// byGuess pairs the items that are left on both sides, with the best evidence first. All of those are in doubt,
// unless their keys tell them apart.
func (m *matcher) byGuess() {
	left, free := m.left(), m.free()
	if len(left) == 0 || len(free) == 0 {
		return
	}
	if len(left)*len(m.taken) > maxComparisons {
		for n, j := range free {
			if m.unsure[j] = true; n < len(left) && !m.hasOtherKey(left[n], j) {
				m.join(left[n], j)
			}
		}
		return
	}
	type guess struct {
		score float64
		i, j  int
	}
	var guesses []guess
	savedGap, shownGap := m.gaps()
	shownTriples := make([]map[string]bool, len(m.taken))
	for j := range shownTriples {
		shownTriples[j] = m.triples(&m.shown, j)
	}
	for _, i := range left {
		likest, lead := mostLike(m.triples(&m.saved, i), shownTriples)
		for _, j := range free {
			score := float64(m.sharedRareValues(i, j))
			if m.hasOtherKey(i, j) { // it is another item, unless somebody has corrected the key
				m.unsure[j] = m.unsure[j] || score > 0 || m.differsOnlyInLabel(i, j)
				continue
			}
			m.unsure[j] = true
			if label := m.labelOf(&m.saved, i); label != "" && label == m.labelOf(&m.shown, j) {
				score++
			}
			if savedGap[i] == shownGap[j] && j == len(m.taken)-1 && !m.differsOnlyInLabel(i, j) {
				score += 0.5 // new items usually come last, so that place says less
			} else if savedGap[i] == shownGap[j] {
				score++
			}
			if j == likest {
				score += lead + lead
			}
			if score >= 1 {
				guesses = append(guesses, guess{score, i, j})
			}
		}
	}
	slices.SortStableFunc(guesses, func(a, b guess) int { return cmp.Compare(b.score, a.score) })
	for _, g := range guesses {
		m.join(g.i, g.j)
	}
}

// hasOtherKey reports whether a saved and a shown item both have a key, and not the same.
func (m *matcher) hasOtherKey(i, j int) bool {
	saved, shown := m.labelOf(&m.saved, i), m.labelOf(&m.shown, j)
	return m.isKey && saved != "" && shown != "" && saved != shown
}

func (m *matcher) differsOnlyInLabel(i, j int) bool {
	for f, text := range m.saved.texts[i] {
		if f != m.label && text != m.shown.texts[j][f] {
			return false
		}
	}
	return true
}

func (m *matcher) sharedRareValues(i, j int) (n int) {
	for f, text := range m.saved.texts[i] {
		if !slices.Contains([]string{"null", "true", "false", "0", `""`}, text) && m.isRare(f, i, j) {
			n++
		}
	}
	return n
}

// gaps returns, for each saved and each shown item, how many of the pairs that have kept their order come before it.
func (m *matcher) gaps() (saved, shown []int) {
	isAnchor := make([]bool, len(m.taken))
	for _, j := range Ascending(slices.DeleteFunc(slices.Clone(m.pairs), func(j int) bool { return j < 0 })) {
		isAnchor[j] = true
	}
	count := func(n int, isAnchor func(int) bool) []int {
		before := make([]int, n+1)
		for i := range n {
			if before[i+1] = before[i]; isAnchor(i) {
				before[i+1]++
			}
		}
		return before
	}
	return count(len(m.pairs), func(i int) bool { return m.pairs[i] >= 0 && isAnchor[m.pairs[i]] }),
		count(len(m.taken), func(j int) bool { return isAnchor[j] })
}

// triples returns the runs of up to three code points that start at each place in an item's label, with A to Z in lower case.
func (m *matcher) triples(s *side, i int) map[string]bool {
	if m.label < 0 {
		return nil
	}
	text, _ := s.values[i][m.label].(string)
	runes, found := []rune(text), map[string]bool{}
	for n, r := range runes {
		if r >= 'A' && r <= 'Z' {
			runes[n] = r - 'A' + 'a'
		}
	}
	for n := range runes {
		found[string(runes[n:min(n+3, len(runes))])] = true
	}
	return found
}

// mostLike returns which of some labels is most like one, and by how much it leads the next, from 0 to 1.
func mostLike(label map[string]bool, others []map[string]bool) (index int, lead float64) {
	var best, next float64
	for j, other := range others {
		shared := 0
		for triple := range label {
			if other[triple] {
				shared++
			}
		}
		if like := float64(shared) / float64(max(min(len(label), len(other)), 1)); like > best {
			index, best, next = j, like, best
		} else {
			next = max(next, like)
		}
	}
	return index, best - next
}

// isInOldOrder reports whether every label and every match is in its old place.
func (m *matcher) isInOldOrder() bool {
	if len(m.pairs) != len(m.taken) {
		return false
	}
	for i, j := range m.pairs {
		if label := m.labelOf(&m.saved, i); j != i || label == "" || label != m.labelOf(&m.shown, i) {
			return false
		}
	}
	return true
}
