package expr

import (
	"iter"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// marksPerStep prices the table of branches taken, which has a mark for each branch at each
// position.
const marksPerStep = 4

// matcher runs one pattern over one text by backtracking, but takes each branch at each position
// at most once: a second visit could only fail as the first did. So its time is linear in the
// text, and it finds the match that Perl and RE2 would.
type matcher struct {
	*Pattern
	run    *run
	text   string
	taken  []uint8 // a bit for each byte offset and branch
	groups []int
	trail  []retreat
}

// retreat is a way back: an instruction to try at a position or, if the instruction is negative,
// the earlier value of group boundary ^instruction.
type retreat struct{ instruction, position int }

func newMatcher(r *run, text string, p *Pattern) *matcher {
	r.spend(int(min(int64(length(text)+1)*int64(p.width)/marksPerStep, Budget+1)))
	return &matcher{
		Pattern: p,
		run:     r,
		text:    text,
		taken:   make([]uint8, (len(text)+1)*p.width/8+1),
		groups:  slices.Repeat([]int{-1}, 2*len(p.code.Names)),
		trail:   make([]retreat, 0, 32),
	}
}

// all yields up to limit matches that do not overlap. As in RE2, an empty match does not count
// where the previous match ended.
func (m *matcher) all(limit int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for from, previousEnd := 0, -1; limit > 0; {
			match := m.find(from)
			if match == nil {
				return
			}
			end := match[1]
			if end != previousEnd {
				limit--
				if !yield(match) {
					return
				}
			}
			from, previousEnd = end, end
			if end == match[0] {
				from = m.after(end)
			}
			m.forget(end)
		}
	}
}

// forget readies the matcher for another search after a match that ended at position. Marks
// further on still stand for failures, but those here may lie on the path that succeeded.
func (m *matcher) forget(position int) {
	m.run.spend(m.width + len(m.groups))
	for mark := position * m.width; mark < (position+1)*m.width; mark++ {
		m.taken[mark/8] &^= 1 << (mark % 8)
	}
	m.groups = slices.Repeat([]int{-1}, len(m.groups))
}

// after returns the position of the next code point, which is past the text at its end.
func (m *matcher) after(position int) int {
	_, size := utf8.DecodeRuneInString(m.text[position:])
	return position + max(size, 1)
}

func (m *matcher) find(from int) []int {
	for start := from; start <= len(m.text); start = m.after(start) {
		if match := m.matchAt(start, false); match != nil {
			return match
		}
	}
	return nil
}

func (m *matcher) matchAt(start int, toEnd bool) []int {
	m.trail = append(m.trail[:0], retreat{m.code.Start, start})
	for len(m.trail) > 0 {
		back := m.trail[len(m.trail)-1]
		m.trail = m.trail[:len(m.trail)-1]
		if back.instruction < 0 {
			m.groups[^back.instruction] = back.position
		} else if end := m.follow(back.instruction, back.position); end == len(m.text) || (end >= 0 && !toEnd) {
			m.groups[0], m.groups[1] = start, end
			return m.groups
		}
	}
	return nil
}

// follow runs from an instruction until it accepts, and returns the position, or fails, and
// returns -1.
func (m *matcher) follow(at, position int) int {
	for code := m.code.Code; ; at = code[3*at+1] {
		m.run.spend(1)
		switch arg := code[3*at+2]; code[3*at] {
		case opFail:
			return -1
		case opAccept:
			return position
		case opClass:
			c, size := utf8.DecodeRuneInString(m.text[position:])
			if size == 0 || !inClass(m.code.Classes[arg], c) {
				return -1
			}
			position += size
		case opBranch:
			mark := position*m.width + m.branches[at]
			if m.taken[mark/8]&(1<<(mark%8)) != 0 {
				return -1
			}
			m.taken[mark/8] |= 1 << (mark % 8)
			m.trail = append(m.trail, retreat{arg, position})
		case opSave:
			m.trail = append(m.trail, retreat{^arg, m.groups[arg]})
			m.groups[arg] = position
		case opAssert:
			if syntax.EmptyOp(arg)&^m.properties(position) != 0 {
				return -1
			}
		}
	}
}

func inClass(class []rune, c rune) bool {
	i, isBound := slices.BinarySearch(class, c)
	return isBound || i%2 == 1
}

// properties looks at single bytes, since every assertion is about ASCII.
func (m *matcher) properties(position int) syntax.EmptyOp {
	before, after := rune(-1), rune(-1)
	if position > 0 {
		before = rune(m.text[position-1])
	}
	if position < len(m.text) {
		after = rune(m.text[position])
	}
	return syntax.EmptyOpContext(before, after)
}
