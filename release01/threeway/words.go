package threeway

// A Word is a word or a punctuation mark of a text, with the spaces before it. Spaces that end the text come before an empty word.
type Word struct{ Spaces, Text string }

// Words cuts a text as [Text] does.
func Words(s string) (all []Word) {
	start, at := 0, 0
	for word := range words(s) {
		if !isSpace(word[0]) {
			all, start = append(all, Word{s[start:at], word}), at+len(word)
		}
		at += len(word)
	}
	if start < len(s) {
		all = append(all, Word{s[start:], ""})
	}
	return all
}

// PairWords returns, for each word, its index among the former ones, or -1 if it is new.
func PairWords(words, former []Word) []int {
	pairs := make([]int, len(words))
	start, end := 0, 0
	for ; start < min(len(words), len(former)) && words[start].Text == former[start].Text; start++ {
		pairs[start] = start
	}
	for ; start+end < min(len(words), len(former)) && words[len(words)-1-end].Text == former[len(former)-1-end].Text; end++ {
		pairs[len(words)-1-end] = len(former) - 1 - end
	}
	var a, b []string
	for i := start; i < len(words)-end; i++ {
		a, pairs[i] = append(a, words[i].Text), -1
	}
	for _, word := range former[start : len(former)-end] {
		b = append(b, word.Text)
	}
	for _, m := range matches(a, b) {
		pairs[start+m[0]] = start + m[1]
	}
	return pairs
}

// NeedsSpace reports whether a word would run together with one that came straight before it.
func NeedsSpace(word string) bool { return word != "" && !standsApart(word, 0) }
