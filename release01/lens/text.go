package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A splitter relates one string to its parts, which are strings or null.
type splitter interface {
	// split sets parts, which start as null.
	split(whole string, parts []any)
	// join is given at least one part that is not null.
	join(parts []any) string
}

func newSplitter(l *schema.TextLens) splitter {
	if l.Pattern != nil {
		return newByPattern(l)
	}
	return bySeparator{l}
}

func textFunctions(l *schema.TextLens) (split, join function) {
	s := newSplitter(l)
	split = func(in, out []any) { s.split(text(in[0]), out) }
	join = func(in, out []any) { out[0] = s.join(in) }
	return split, join
}

// present returns parts without the nulls at its end.
func present(parts []any) []any {
	for len(parts) > 0 && parts[len(parts)-1] == nil {
		parts = parts[:len(parts)-1]
	}
	return parts
}

// bySeparator is exact: joining what it split gives back the same text.
type bySeparator struct{ *schema.TextLens }

func (l bySeparator) split(whole string, parts []any) {
	surplus := strings.Count(whole, l.Separator) + 1 - len(parts)
	for i := range parts {
		skip := 0
		if i == l.Rest {
			skip = surplus
		}
		end := l.pieceEnd(whole, skip)
		if end < 0 {
			parts[i] = whole // even if it is empty, or joining would lose the last separator
			return
		}
		if end > 0 {
			parts[i] = whole[:end]
		}
		whole = whole[end+len(l.Separator):]
	}
}

// pieceEnd returns where in s the first separator after skip others starts, or -1.
func (l bySeparator) pieceEnd(s string, skip int) int {
	for at := 0; ; skip-- {
		i := strings.Index(s[at:], l.Separator)
		if i < 0 {
			return -1
		} else if skip <= 0 {
			return at + i
		}
		at += i + len(l.Separator)
	}
}

func (l bySeparator) join(parts []any) string {
	var whole strings.Builder
	for i, part := range present(parts) {
		if i > 0 {
			whole.WriteString(l.Separator)
		}
		whole.WriteString(text(part))
	}
	return whole.String()
}

// byPattern may change white space and add literals on the way back, but drops nothing else.
type byPattern struct {
	*schema.TextLens
	groups []int // the number of each part's group
}

func newByPattern(l *schema.TextLens) byPattern {
	p := byPattern{TextLens: l}
	for _, name := range l.Groups {
		p.groups = append(p.groups, slices.Index(l.Pattern.Names(), name))
	}
	return p
}

func (l byPattern) split(whole string, parts []any) {
	if match := l.Pattern.Match(whole); match != nil {
		for i, group := range l.groups {
			if start, end := match[2*group], match[2*group+1]; start < end {
				parts[i] = whole[start:end]
			}
		}
		if keepsText(l.format(parts), whole) {
			return
		}
	}
	clear(parts)
	parts[l.Rest] = whole
}

// join prefers a shorter form that splits into the same parts: text that never matched stays as it
// was, and an optional ending that is missing leaves no literal behind.
func (l byPattern) join(parts []any) string {
	if slices.Contains(parts, nil) {
		again := make([]any, len(parts))
		for _, whole := range []string{text(parts[l.Rest]), l.prefix(present(parts))} {
			clear(again)
			if l.split(whole, again); slices.Equal(again, parts) {
				return whole
			}
		}
	}
	return l.format(parts)
}

// prefix returns the parts, each after its literal.
func (l byPattern) prefix(parts []any) string {
	var whole strings.Builder
	for i, part := range parts {
		whole.WriteString(l.Literals[i])
		whole.WriteString(text(part))
	}
	return whole.String()
}

func (l byPattern) format(parts []any) string { return l.prefix(parts) + l.Literals[len(parts)] }

// keepsText reports whether every character of original, but for white space, is in joined, in order.
func keepsText(joined, original string) bool {
	for _, r := range original {
		if strings.ContainsRune(spaces, r) {
			continue
		}
		var found bool
		if _, joined, found = strings.Cut(joined, string(r)); !found {
			return false
		}
	}
	return true
}
