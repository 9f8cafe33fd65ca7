package expr

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
)

func parseJSON(text string) any {
	checkJSON(text)
	require(json.Valid([]byte(text)), errSyntax)
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber() // so that a number which a repeated key replaces is never judged
	var v any
	require(decoder.Decode(&v) == nil, errSyntax)
	return readNumbers(v)
}

// checkJSON fails on the two things about which parsers differ: deep nesting, and an escape for
// half of a surrogate pair.
func checkJSON(text string) {
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\' && utf16.IsSurrogate(escapeAt(text, i)):
			require(utf16.DecodeRune(escapeAt(text, i), escapeAt(text, i+6)) > 0xffff, errSyntax)
			i += 7
		case c == '\\':
			i++
		case !quoted && (c == '[' || c == '{'):
			depth++
			require(depth <= maxValueDepth, errRange)
		case !quoted && (c == ']' || c == '}'):
			depth--
		}
	}
}

// escapeAt returns the code unit of the \u escape at i, or 0.
func escapeAt(text string, i int) rune {
	if i+6 > len(text) || text[i:i+2] != `\u` {
		return 0
	}
	unit, _ := strconv.ParseUint(text[i+2:i+6], 16, 16)
	return rune(unit)
}

func readNumbers(v any) any {
	switch v := v.(type) {
	case json.Number:
		x, err := v.Float64()
		require(err == nil, errRange)
		return x
	case []any:
		return MapItems(v, readNumbers)
	case map[string]any:
		for key, item := range v {
			v[key] = readNumbers(item)
		}
	}
	return v
}

// toJSON writes a value with no spaces and with its keys in order, so equal values give equal text.
func toJSON(v any) string { return string(appendJSON(nil, v)) }

func appendJSON(out []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(out, "null"...)
	case string, time.Time, time.Duration:
		return appendQuoted(out, toString(v))
	case []any:
		out = append(out, '[')
		for i, item := range v {
			out = appendJSON(append(out, ","[:min(i, 1)]...), item)
		}
		return append(out, ']')
	case map[string]any:
		out = append(out, '{')
		for i, key := range slices.Sorted(maps.Keys(v)) {
			out = appendQuoted(append(out, ","[:min(i, 1)]...), key)
			out = appendJSON(append(out, ':'), v[key])
		}
		return append(out, '}')
	}
	return append(out, toString(v)...)
}

// appendQuoted escapes what ECMAScript's JSON.stringify does. encoding/json escapes more.
func appendQuoted(out []byte, text string) []byte {
	out = append(out, '"')
	for _, c := range []byte(text) {
		if i := strings.IndexByte("\"\\\b\f\n\r\t", c); i >= 0 {
			out = append(out, '\\', `"\bfnrt`[i])
		} else if c < ' ' {
			out = fmt.Appendf(out, `\u%04x`, c)
		} else {
			out = append(out, c)
		}
	}
	return append(out, '"')
}

// appendDescendants adds v and all that is inside it, each before its contents.
func appendDescendants(all []any, v any) []any {
	all = append(all, v)
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			all = appendDescendants(all, item)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			all = appendDescendants(all, v[key])
		}
	}
	return all
}

// with returns entries with the changes made. Null takes a key away.
func with(entries, changes map[string]any) map[string]any {
	changed := maps.Clone(entries)
	for key, v := range changes {
		if changed[key] = v; v == nil {
			delete(changed, key)
		}
	}
	return changed
}

func fromEntries(pairs []any) any {
	for _, pair := range pairs {
		require(len(as[[]any](pair)) == 2, errRange)
	}
	return object(nil, appendFlat(nil, pairs, 1))
}
