// Package letters reduces text to what people type for it, as the TypeScript SDK does.
package letters

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// typed has the apostrophes, and the letters that Unicode does not take apart.
var typed = strings.NewReplacer(
	"\u02bc", "'", "\u2018", "'", "\u2019", "'",
	"ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ø", "o", "đ", "d", "ð", "d", "ł", "l", "ħ", "h", "ı", "i", "ς", "σ",
)

// Plain returns text in lower case, with straight apostrophes and no accents. It does not depend on the device's language.
func Plain(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > '~' }) {
		return strings.ToLower(text)
	}
	return typed.Replace(strings.Map(withoutAccent, strings.ToLower(norm.NFKD.String(text))))
}

func withoutAccent(r rune) rune {
	if r >= 0x300 && r <= 0x36f {
		return -1
	}
	return r
}
