package expr

import (
	"slices"
	"strings"
)

// whitespace is Unicode's White_Space, written out so that no later Unicode changes it.
const whitespace = "\t\n\v\f\r \u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006" +
	"\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000"

// comparisonsPerStep prices a search for one text in another. It is priced at its worst case,
// since no runtime promises better than comparing every pair of code points.
const comparisonsPerStep = 64

// search pays for finding args[1] in args[0], and returns the two.
func search(r *run, args []any) (text, sought string) {
	text, sought = as[string](args[0]), as[string](args[1])
	r.spend(int(min(int64(length(text))*int64(length(sought))/comparisonsPerStep, Budget+1)))
	return text, sought
}

// searching makes a function of a search that takes up to most arguments.
func searching(most int, f func(text, sought string, rest []any) any) function {
	return function{arity{2, most}, func(r *run, args []any) any {
		text, sought := search(r, args)
		return f(text, sought, args[2:])
	}}
}

// offset returns the byte at which code point i starts, or len(s) if there is none.
func offset(s string, i int) int {
	for at := range s {
		if i == 0 {
			return at
		}
		i--
	}
	return len(s)
}

// startAt reads the optional code point at which a search starts, as a byte offset.
func startAt(text string, rest []any, otherwise int) int {
	if len(rest) == 0 {
		return otherwise
	}
	require(asInt(rest[0]) >= 0, errRange)
	return offset(text, limitAt(rest, 0))
}

func contains(text, sought string, _ []any) any {
	return strings.Contains(text, sought)
}

func indexOf(text, sought string, rest []any) any {
	start := startAt(text, rest, 0)
	at := strings.Index(text[start:], sought)
	if at < 0 {
		return -1.0
	}
	return float64(length(text[:start+at]))
}

func lastIndexOf(text, sought string, rest []any) any {
	end := min(startAt(text, rest, len(text))+len(sought), len(text))
	at := strings.LastIndex(text[:end], sought)
	if at < 0 {
		return -1.0
	}
	return float64(length(text[:at]))
}

func split(text, separator string, rest []any) any {
	pieces := strings.SplitN(text, separator, min(limitAt(rest, 0), strings.Count(text, separator)+1))
	return MapItems(pieces, func(piece string) any { return piece })
}

// repeat pays for count copies of s before they are made.
func (r *run) repeat(s string, count int) {
	r.spend(int(min(int64(length(s))*int64(count), Budget+1)))
}

func replace(r *run, args []any) any {
	text, sought := search(r, args)
	replacement := as[string](args[2])
	count := min(limitAt(args, 3), strings.Count(text, sought))
	r.repeat(replacement, count)
	return strings.Replace(text, sought, replacement, count)
}

func join(r *run, args []any) any {
	items, separator := as[[]any](args[0]), ""
	if len(args) > 1 {
		separator = as[string](args[1])
	}
	pieces := make([]string, len(items))
	for i, item := range items {
		pieces[i] = as[string](item)
	}
	r.repeat(separator, len(items))
	return strings.Join(pieces, separator)
}

func charAt(text string, at any) string {
	rest := text[offset(text, asIndex(at, length(text))):]
	return rest[:offset(rest, 1)]
}

func substring(_ *run, args []any) any {
	text := as[string](args[0])
	end := length(text)
	if len(args) > 2 {
		end = asIndex(args[2], end)
	}
	return text[offset(text, asIndex(args[1], end)):offset(text, end)]
}

func trim(text string) string {
	return strings.Trim(text, whitespace)
}

func lowerASCII(text string) string { return shiftLetters(text, 'A', 'a') }
func upperASCII(text string) string { return shiftLetters(text, 'a', 'A') }

func shiftLetters(text string, from, to rune) string {
	return strings.Map(func(c rune) rune {
		if c >= from && c < from+26 {
			return c - from + to
		}
		return c
	}, text)
}

// padding returns the copies of args[2], one code point, that bring args[0] to width args[1].
func padding(args []any) string {
	width, fill := asIndex(args[1], Budget), as[string](args[2])
	require(length(fill) == 1, errRange)
	return strings.Repeat(fill, max(0, width-length(as[string](args[0]))))
}

func reverse(v any) any {
	if text, ok := v.(string); ok {
		points := []rune(text)
		slices.Reverse(points)
		return string(points)
	}
	items := slices.Clone(as[[]any](v))
	slices.Reverse(items)
	return items
}

func matches(r *run, args []any) any {
	return newMatcher(r, as[string](args[0]), as[*Pattern](args[1])).find(0) != nil
}

// captured returns the text of a group of a match: empty if the group took no part in it.
func captured(text string, match []int, group int) string {
	start, end := match[2*group], match[2*group+1]
	if start < 0 || end < start {
		return ""
	}
	return text[start:end]
}

// extractions returns, for up to limit matches, the pattern's only group unless that is empty,
// or the whole match if it has no group.
func extractions(r *run, args []any, limit int) []any {
	text, pattern := as[string](args[0]), as[*Pattern](args[1])
	group := len(pattern.Names()) - 1
	require(group <= 1, "a pattern to extract has more than one group")
	found := []any{}
	for match := range newMatcher(r, text, pattern).all(limit) {
		if piece := captured(text, match, group); piece != "" || group == 0 {
			found = append(found, piece)
		}
	}
	return found
}

func extract(r *run, args []any) any    { return tryIndex(extractions(r, args, 1), 0.0) }
func extractAll(r *run, args []any) any { return extractions(r, args, Budget+1) }

func regexReplace(r *run, args []any) any {
	text, pattern, template := as[string](args[0]), as[*Pattern](args[1]), as[string](args[2])
	limit := limitAt(args, 3)
	var out strings.Builder
	copied := 0
	for match := range newMatcher(r, text, pattern).all(limit) {
		out.WriteString(text[copied:match[0]])
		expand(r, &out, template, text, match)
		copied = match[1]
	}
	return out.String() + text[copied:]
}

// expand writes template with \0 to \9 replaced by the groups of a match, and \\ by a backslash.
func expand(r *run, out *strings.Builder, template, text string, match []int) {
	r.spend(length(template))
	for {
		before, rest, found := strings.Cut(template, `\`)
		out.WriteString(before)
		if !found {
			return
		}
		require(rest != "", errSyntax)
		if rest[0] == '\\' {
			out.WriteByte('\\')
		} else {
			group := int(rest[0] - '0')
			require(group <= 9 && group < len(match)/2, errSyntax)
			piece := captured(text, match, group)
			r.spend(length(piece))
			out.WriteString(piece)
		}
		template = rest[1:]
	}
}
