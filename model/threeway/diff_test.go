package threeway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// plainMatches is the algorithm of Myers as he gives it, with every path of one length before any longer one.
func plainMatches(a, b []string) (found [][2]int) {
	rows := [][]int{{-1, 0}} // each has, at i+1, how far along a the best path gets that has i deletions
	for n := 0; n <= maxDiffSteps && min(len(a), len(b)) > 0; n++ {
		last, next := rows[n], slices.Repeat([]int{-1}, min(n, len(a))+3)
		rows = append(rows, next)
		for i := range min(n, len(a)) + 1 {
			x := max(last[i]+1, last[i+1])
			y := x + n - 2*i
			for x < len(a) && y < len(b) && a[x] == b[y] {
				x, y = x+1, y+1
			}
			if next[i+1] = x; x != len(a) || y != len(b) {
				continue
			}
			for ; n >= 0; n-- {
				for x := rows[n+1][i+1] - 1; x >= max(rows[n][i]+1, rows[n][i+1]); x-- {
					found = append(found, [2]int{x, x + n - 2*i})
				}
				if rows[n][i] >= rows[n][i+1] {
					i--
				}
			}
			slices.Reverse(found)
			return found
		}
	}
	return nil
}

// Of several longest subsequences, a device and a server must find the same one, in every release.
func TestWordsAreLinedUpAsByThePlainAlgorithm(t *testing.T) {
	given, longest := 0, 0
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 0))
		vocabulary := []int{2, 6, 40, 2000}[seed%4]
		some := func(count int) (words []string) {
			for range count {
				words = append(words, fmt.Sprint("w", random.IntN(vocabulary)))
			}
			return words
		}
		sizes := []int{3, 12, 30, 30, 30, 2 * maxShortWords, 300, 600}
		a := some(random.IntN(sizes[random.IntN(len(sizes))]))
		b := slices.DeleteFunc(slices.Clone(a), func(string) bool { return random.IntN(8) < int(seed%9) })
		for _, word := range some(random.IntN(sizes[random.IntN(len(sizes))])) {
			b = slices.Insert(b, random.IntN(len(b)+1), word)
		}
		d := newAligner()
		for list, words := range map[*wordList][]string{&d.a: a, &d.b: b} {
			for i, word := range words {
				list.add(word, i)
			}
		}
		got, want := d.matches(), plainMatches(a, b)
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		} else if longest = max(longest, len(want)); want == nil && len(a)+len(b) > maxDiffSteps {
			given++
		}
		aligners.Put(d)
	}
	if given == 0 || longest < 300 {
		t.Errorf("%d searches were given up, and the longest match had %d words", given, longest)
	}
}

// oddText returns words, marks, spaces and Chinese characters in any order.
func oddText(random *rand.Rand, count int) string {
	all := []string{"a", "an", "and", "1", "12", "é", "弁", "。", ".", ",", " ", " ", " ", " ", " ", "\n", "\t", "seal", "pump"}
	var text strings.Builder
	for range count {
		text.WriteString(all[random.IntN(len(all))])
	}
	return text.String()
}

func TestWordsAreFoundTogetherAsTheyAreAlone(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text, wanted := oddText(random, random.IntN(80)), Surplus(oddText(random, 20), "")
		found := Among(text, wanted)
		for i, word := range wanted {
			if found[i] != HasWord(text, word) {
				t.Fatalf("seed %d: %q in %q is %t", seed, word, text, found[i])
			}
		}
	}
}

func TestARivalrysWordsAreSearchedAsTheyAreListed(t *testing.T) {
	answers := map[bool]int{}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		theirs := oddText(random, 120)
		for _, place := range NewTexts(oddText(random, 30), theirs, oddText(random, 30)).Rivalries() {
			listed := place.Theirs()
			for range 60 { // the later ones meet the index
				from := random.IntN(len(theirs))
				some := theirs[from:min(from+random.IntN(8), len(theirs))]
				want := slices.ContainsFunc(Words(some), func(w Word) bool { return slices.Contains(listed, w.Text) })
				if answers[want]++; place.SharesAWord(some, from) != want {
					t.Fatalf("seed %d: %q and %q: want %t", seed, some, listed, want)
				}
			}
		}
	}
	if min(answers[true], answers[false]) < 1000 {
		t.Errorf("the answers were %v", answers)
	}
}

func TestTextsAreCutAndComparedAsByThePlainRules(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text, other := oddText(random, random.IntN(60)), oddText(random, random.IntN(60))
		end := 1
		for end < len(text) && !isSpace(text[0]) && !(mayStandApart[text[end]] && standsApart(text, end)) {
			end++
		}
		if got := firstWord(text); got != text[:min(end, len(text))] {
			t.Fatalf("seed %d: %q starts with %q", seed, text, got)
		}
		var want []string
		counts := map[string]int{}
		for _, word := range Words(other) {
			counts[word.Text]++
		}
		for _, word := range Words(text) {
			if counts[word.Text]--; counts[word.Text] < 0 && word.Text != "" {
				want = append(want, word.Text)
			}
		}
		if got := Surplus(text, other); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %q over %q gives %q, and not %q", seed, text, other, got, want)
		}
	}
}
