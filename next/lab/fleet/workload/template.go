package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A template appends a fresh text.
type template func(b []byte, rng *rand.Rand) []byte

// parseTemplate reads text with gaps in it:
//
//	{1..200}       a whole number        {0.0..9.9}  a number with as many decimals as are written
//	{words 3..8}   that many words       {Name}      a word with a capital
//	{hex 16}       that many digits      {time}      a timestamp
//	{a|b|c}        one of these
func parseTemplate(text string) (template, error) {
	var parts []template
	for text != "" {
		literal, rest, opened := strings.Cut(text, "{")
		parts = append(parts, oneOf(literal))
		gap, rest, closed := strings.Cut(rest, "}")
		if opened {
			part := parseGap(gap)
			if part == nil || !closed {
				return nil, fmt.Errorf("cannot read {%s}", gap)
			}
			parts = append(parts, part)
		}
		text = rest
	}
	return sequence(parts...), nil
}

func parseGap(gap string) template {
	var least, most int
	if _, err := fmt.Sscanf(gap, "words %d..%d", &least, &most); err == nil && 0 <= least && least <= most {
		return words(least, most)
	}
	if _, err := fmt.Sscanf(gap, "hex %d", &most); err == nil {
		return func(b []byte, rng *rand.Rand) []byte {
			for left := most; left > 0; left -= 16 {
				b = appendHex(b, rng.Uint64(), min(left, 16))
			}
			return b
		}
	}
	switch {
	case gap == "Name":
		return name
	case gap == "time":
		return timestamp
	case strings.Contains(gap, "|"):
		return oneOf(strings.Split(gap, "|")...)
	}
	first, last, _ := strings.Cut(gap, "..")
	low, lowErr := strconv.ParseFloat(first, 64)
	high, highErr := strconv.ParseFloat(last, 64)
	if lowErr != nil || highErr != nil || low > high {
		return nil
	}
	_, decimals, _ := strings.Cut(last, ".")
	return number(low, high, len(decimals))
}

func sequence(parts ...template) template {
	return func(b []byte, rng *rand.Rand) []byte {
		for _, part := range parts {
			b = part(b, rng)
		}
		return b
	}
}

func oneOf(texts ...string) template {
	return func(b []byte, rng *rand.Rand) []byte { return append(b, texts[rng.IntN(len(texts))]...) }
}

func number(low, high float64, decimals int) template {
	scale := 1.0
	for range decimals {
		scale *= 10
	}
	first, steps := int64(low*scale), int64((high-low)*scale)+1
	return func(b []byte, rng *rand.Rand) []byte {
		return strconv.AppendFloat(b, float64(first+rng.Int64N(steps))/scale, 'f', -1, 64)
	}
}

func words(least, most int) template {
	return func(b []byte, rng *rand.Rand) []byte {
		for i := range least + rng.IntN(most-least+1) {
			if i > 0 {
				b = append(b, ' ')
			}
			b = word(b, rng)
		}
		return b
	}
}

func word(b []byte, rng *rand.Rand) []byte {
	return append(b, vocabulary[rng.Uint32()%vocabularyWords]...)
}

func name(b []byte, rng *rand.Rand) []byte {
	first := len(b)
	b = word(b, rng)
	b[first] -= 'a' - 'A'
	return b
}

func timestamp(b []byte, rng *rand.Rand) []byte {
	const from, span = 1_767_225_600, 365 * 24 * 60 * 60 // the seconds of 2026
	return time.Unix(from+rng.Int64N(span), 0).UTC().AppendFormat(b, time.RFC3339)
}

// appendHex appends the last digits of n.
func appendHex(b []byte, n uint64, digits int) []byte {
	for shift := 4 * (digits - 1); shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[n>>shift&15])
	}
	return b
}

// vocabularyWords is enough that text compresses about as well as prose. A short list of real
// words would flatter any disk or network that compresses.
const vocabularyWords = 8192

var vocabulary = func() (all [vocabularyWords]string) {
	onsets := strings.Fields("b br c ch cl d dr f g gr h l m n p pl r s sh st t th tr v w")
	rhymes := strings.Fields("a al an ar ay e ed el en er est i ick ill in ing o ock old on or ow u um y")
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range all {
		for range 1 + min(rng.IntN(4), 1) {
			all[i] += onsets[rng.IntN(len(onsets))] + rhymes[rng.IntN(len(rhymes))]
		}
	}
	return all
}()
