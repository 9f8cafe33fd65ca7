package expr

import (
	"encoding/json"
	"errors"
	"slices"
)

const (
	maxInstructions = 2_000 // in one compiled pattern
	maxGroups       = 100   // in one pattern, counting the whole match
)

// The kinds of instruction. Each instruction is three numbers: its kind, the instruction that
// follows it, and an argument.
const (
	opFail   = iota
	opAccept // the pattern has matched
	opClass  // consume one code point of class number arg
	opBranch // go on, and if that fails, go to instruction arg instead
	opSave   // note the position in group boundary number arg
	opAssert // go on if the position has all the properties in arg, a syntax.EmptyOp
	opCount
)

// Pattern is a compiled regular expression. It is safe for concurrent use.
//
// Its source is parsed once, at publish, and the catalog carries the instructions. A device needs
// no parser and no Unicode tables, so it cannot disagree with the server about what \pL or (?i)
// means, whatever their ages.
type Pattern struct {
	code     patternCode
	branches []int // for each opBranch, its number among them
	width    int   // how many there are
}

// patternCode is a Pattern as the catalog carries it.
type patternCode struct {
	Source  string   `json:"source"` // for people only
	Names   []string `json:"names"`
	Start   int      `json:"start"`
	Code    []int    `json:"code"`
	Classes [][]rune `json:"classes"` // each a sorted list of inclusive ranges: low, high, low, ...
}

func newPattern(code patternCode) *Pattern {
	p := &Pattern{code: code, branches: make([]int, len(code.Code)/3)}
	for i := range p.branches {
		p.branches[i] = p.width
		if code.Code[3*i] == opBranch {
			p.width++
		}
	}
	return p
}

var errBadPattern = errors.New("pattern: malformed code")

// check makes sure that every number in the code points at something. It need not look for
// loops: the step budget ends them.
func (c *patternCode) check() error {
	count := len(c.Code) / 3
	within := func(i, limit int) bool { return i >= 0 && i < limit }
	if len(c.Code)%3 != 0 || count > maxInstructions || !within(c.Start, count) ||
		!within(len(c.Names)-1, maxGroups) {
		return errBadPattern
	}
	argLimits := [opCount]int{1, 1, len(c.Classes), count, 2 * len(c.Names), 64}
	for inst := range slices.Chunk(c.Code, 3) {
		if !within(inst[0], opCount) || !within(inst[1], count) || !within(inst[2], argLimits[inst[0]]) {
			return errBadPattern
		}
	}
	for _, class := range c.Classes {
		if len(class)%2 != 0 || !slices.IsSorted(class) {
			return errBadPattern
		}
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (p *Pattern) MarshalJSON() ([]byte, error) {
	return json.Marshal(p.code)
}

// UnmarshalJSON implements json.Unmarshaler. It refuses code that is not safe to run.
func (p *Pattern) UnmarshalJSON(data []byte) error {
	var code patternCode
	if err := json.Unmarshal(data, &code); err != nil {
		return err
	}
	if err := code.check(); err != nil {
		return err
	}
	*p = *newPattern(code)
	return nil
}

// Names returns each group's name, or "" if it has none. Group 0 is the whole match. The caller
// must not change the slice.
func (p *Pattern) Names() []string { return p.code.Names }

// Match matches the whole of text. It returns the start and end of each group, as byte offsets,
// with -1 for a group that took no part. It returns nil if there is no match within Budget.
func (p *Pattern) Match(text string) []int {
	return p.within(text, func(m *matcher) []int { return m.matchAt(0, true) })
}

// within runs a search on a budget of its own.
func (p *Pattern) within(text string, search func(*matcher) []int) (match []int) {
	r := run{left: Budget}
	r.attempt(func(r *run) any {
		match = search(newMatcher(r, text, p))
		return nil
	})
	return match
}
