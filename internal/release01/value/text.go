package value

import (
	"bytes"
	"strconv"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// IsUnicodeJSON reports whether every string in valid JSON is well-formed Unicode. Package json would
// quietly turn anything else into U+FFFD, and so store what nobody wrote.
func IsUnicodeJSON(data []byte) bool {
	if !utf8.Valid(data) {
		return false
	}
	for {
		at := bytes.IndexByte(data, '\\')
		if at < 0 {
			return true
		}
		first, rest := cutEscape(data[at:])
		if utf16.IsSurrogate(first) {
			var second rune
			if second, rest = cutEscape(rest); utf16.DecodeRune(first, second) == unicode.ReplacementChar {
				return false
			}
		}
		data = rest
	}
}

// cutEscape takes an escape off the front of data. It returns its code unit if it is \uXXXX, or else 0.
func cutEscape(data []byte) (unit rune, rest []byte) {
	const short, long = len(`\n`), len(`\u0000`)
	if len(data) < long || data[0] != '\\' || data[1] != 'u' {
		return 0, data[min(short, len(data)):]
	}
	n, _ := strconv.ParseUint(string(data[short:long]), 16, 16)
	return rune(n), data[long:]
}
