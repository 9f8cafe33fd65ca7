package threeway

import (
	"cmp"
	"slices"
	"strings"
)

// follow makes our changes follow words that they seem to have moved. Say that the base is "old seal ordered", theirs
// is "ordered old seal", and ours is "old seal". Both sides have removed "ordered" from the end, and theirs has added it
// at the start. follow removes it there too.
//
// Nobody need have moved anything. A device merges its pending edits with the server's text, and the server merges them later,
// with a text that has changed again. The two can put concurrent insertions in different orders, and the device's order
// is the base of its next edit.
//
// But that is only a guess, for the word may just as well be a new one: "Seal not ok" becomes "Seal ok but pump not fine". So each word
// that both sides removed from one place and that a side adds is in doubt, whether or not a change has followed it. follow returns
// those words, each with the most times that a side adds it. They are a clash, unless both sides add them in the same places.
//
// The conflict then holds theirs and the result. So their changes never follow our words, which would be in neither.
func follow(old []string, sides [2][]hunk) (doubts map[string]int) {
	m := moves{old: old, sides: sides, added: map[string]*[2]addition{}}
	if m.findAdditions(); len(m.added) == 0 {
		return nil
	}
	m.clause = make([]int, len(old)+1)
	for i, word := range old {
		if m.clause[i+1] = m.clause[i]; endsClause(word) {
			m.clause[i+1]++
		}
	}
	for i := range sides[1] {
		m.carry(&sides[1][i])
	}
	for _, target := range m.targets {
		slices.SortFunc(target.splices, func(a, b splice) int { return cmp.Compare(a.from, b.from) })
		var out strings.Builder
		done := 0
		for _, s := range target.splices {
			out.WriteString(target.text[done:max(done, s.from)])
			out.WriteString(s.text)
			done = s.to
		}
		target.text = out.String() + target.text[done:]
	}
	doubts = map[string]int{}
	for word, a := range m.added {
		if count := max(a[0].count, a[1].count); count > 0 {
			doubts[word] = count
		}
	}
	return doubts
}

type moves struct {
	old    []string
	sides  [2][]hunk
	clause []int // for each word of the base, how many clauses have ended before it
	// removed says, for each side, which words of the base its hunks replace.
	removed [2][]bool
	// added has the content words that both sides removed from one place.
	added   map[string]*[2]addition
	targets map[*hunk]*target
}

// An addition says how often one side has added a word, and where it first did.
type addition struct {
	count int
	in    *target
	at    int
}

// A target is a hunk that adds such a word.
type target struct {
	*hunk
	endsClause bool
	splices    []splice
}

// A splice replaces some bytes of a hunk's text.
type splice hunk

// isContent reports whether a word is neither a space nor a punctuation mark.
func isContent(word string) bool {
	return len(word) > 1 || !isSpace(word[0]) && !strings.Contains(punctuation, word)
}

func endsClause(s string) bool {
	return strings.ContainsAny(s, punctuation+"\n") || strings.Contains(s, "、") || strings.Contains(s, "。")
}

func (m *moves) findAdditions() {
	for side, hunks := range m.sides {
		m.removed[side] = make([]bool, len(m.old))
		for _, h := range hunks {
			for i := h.from; i < h.to; i++ {
				if m.removed[side][i] = true; side == 1 && m.removed[0][i] && isContent(m.old[i]) {
					m.added[m.old[i]] = new([2]addition)
				}
			}
		}
	}
	m.targets = map[*hunk]*target{}
	for side, hunks := range m.sides {
		for i := 0; i < len(hunks) && len(m.added) > 0; i++ {
			h, at := &hunks[i], 0
			var in *target
			for word := range words(h.text) {
				if at += len(word); isSpace(word[0]) {
					continue
				} else if a := m.added[word]; a != nil {
					if in == nil {
						in = &target{hunk: h, endsClause: endsClause(h.text)}
						m.targets[h] = in
					}
					if a[side].count++; a[side].count == 1 {
						a[side].in, a[side].at = in, at-len(word)
					}
				}
			}
		}
	}
}

// carry makes our change h at the place to which they have taken all the words that h replaces, if there is a likely one.
func (m *moves) carry(h *hunk) {
	from, to := h.from, h.to
	for from < to && isSpace(m.old[from][0]) {
		from++
	}
	for from < to && isSpace(m.old[to-1][0]) {
		to--
	}
	if m.targets[h] != nil || from == to || slices.Contains(m.removed[0][from:to], false) {
		return
	}
	added, phrase := m.added[m.old[from]], m.old[from:to]
	if added == nil || added[0].count != 1 || added[1].count != 0 {
		return
	}
	a := added[0]
	target, s := a.in, splice{a.at, a.at + len(strings.Join(phrase, "")), strings.Trim(h.text, spaces)}
	overlaps := func(other splice) bool { return other.from < s.to && s.from < other.to }
	if !hasAt(target.text, a.at, phrase...) || slices.ContainsFunc(target.splices, overlaps) || !m.seemsMoved(from, to, a) {
		return
	}
	if s.text == "" && s.to < len(target.text) && target.text[s.to] == ' ' {
		s.to++
	} else if s.text == "" && s.from > 0 && target.text[s.from-1] == ' ' {
		s.from--
	}
	target.splices, h.text = append(target.splices, s), ""
}

// seemsMoved reports whether some words of the base, which they have removed, are likely to be the ones that they added.
// That is so if two content words have moved together, or if they have stayed within their clause.
func (m *moves) seemsMoved(from, to int, a addition) bool {
	old, text := m.old, a.in.text
	moved := func(i int) bool { return i >= 0 && i < len(old) && m.removed[0][i] && isContent(old[i]) }
	return slices.ContainsFunc(old[from+1:to], isContent) ||
		moved(from-2) && hasAt(text, a.at-len(old[from-2])-len(old[from-1]), old[from-2:from]...) ||
		moved(to+1) && hasAt(text, a.at, old[from:to+2]...) ||
		m.clause[from] == m.clause[a.in.from] && !a.in.endsClause
}
