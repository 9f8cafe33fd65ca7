package threeway

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

// sentence returns words of which many begin with another, as "then" does with "the".
func sentence(random *rand.Rand) string {
	all := strings.Fields("a all an and the then there I It no not noted valve valves 1 12 é ét👍")
	words := make([]string, 2+random.IntN(5))
	for i := range words {
		words[i] = all[random.IntN(len(all))]
	}
	return strings.Join(words, " ")
}

// An input that is tied to a record makes an edit of each key. Such a backlog meets a colleague's
// sentence in the very same place, and so passes through words that the colleague has too.
func TestABacklogOfKeystrokesKeepsBothSentences(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		head, tail := []string{"", "Seal worn. "}[seed%2], []string{"", "\nPump hot."}[seed/2%2]
		theirs, ours := sentence(random), sentence(random)
		var merged any = head + theirs + tail
		typed := ""
		for _, key := range ours {
			merged, _, _ = Text(head+typed+tail, merged, head+typed+string(key)+tail)
			typed += string(key)
		}
		if want := head + theirs + " " + ours + tail; merged != want {
			t.Errorf("seed %d: got %q, want %q", seed, merged, want)
		}
	}
}

// Three people each make a few edits offline, and send them in turn. They add, replace and remove words and marks, so
// that marks come to stand side by side. No word is used twice, which makes the right answer plain. No word may
// ever be lost, and none may be doubled or come back unless a merge clashes.
func TestBacklogsKeepEveryWordOnceAndEveryRemoval(t *testing.T) {
	const start = "Valve four leaks badly. Seal was replaced, pump runs hot! Call depot, then Sam?"
	token, word := regexp.MustCompile(`\w+|\S`), regexp.MustCompile(`\w+`)
	tidy := strings.NewReplacer(" .", ".", " ,", ",", " !", "!", " ?", "?")
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 1))
		// To add equal marks, or to move words, leaves several ways to line the texts up. Only then is a clash allowed.
		addsMarks, moves := seed%3 == 1, seed%3 == 2
		merged, want, clashed := start, word.FindAllString(start, -1), false
		for _, who := range []string{"ana", "bo", "cy"} {
			base := start
			for n := range 2 + random.IntN(3) {
				tokens := token.FindAllString(base, -1)
				insert := func(more ...string) { tokens = slices.Insert(tokens, random.IntN(len(tokens)+1), more...) }
				from := random.IntN(len(tokens))
				to := min(from+random.IntN(4), len(tokens))
				cut, fresh := slices.Clone(tokens[from:to]), []string{fmt.Sprint(who, n)}[:min(random.IntN(3), 1)]
				tokens, want = slices.Replace(tokens, from, to, fresh...), append(want, fresh...)
				if moves && random.IntN(2) == 0 {
					insert(cut...)
				} else {
					want = slices.DeleteFunc(want, func(w string) bool { return slices.Contains(cut, w) })
				}
				if addsMarks {
					insert(".")
					insert(",")
				}
				ours := tidy.Replace(strings.Join(tokens, " "))
				result, clash, _ := Text(base, merged, ours)
				base, merged, clashed = ours, result.(string), clashed || clash
			}
		}
		got := word.FindAllString(merged, -1)
		slices.Sort(got)
		slices.Sort(want)
		isLost := func(w string) bool { return !slices.Contains(got, w) }
		if slices.ContainsFunc(want, isLost) || !clashed && !slices.Equal(got, want) || clashed && !addsMarks && !moves {
			t.Errorf("seed %d: got %q, want the words %q, and clashed is %v", seed, merged, want, clashed)
		}
	}
}

// A merge gives a word new neighbours, and the next merge must still find it. So a word must be
// cut in the same way wherever a merge can put it.
func TestAWordDoesNotDependOnItsNeighbours(t *testing.T) {
	texts, all := []string{""}, map[string]bool{}
	for i := 0; utf8.RuneCountInString(texts[i]) < 4; i++ {
		for _, key := range "a., 漏。" {
			texts = append(texts, texts[i]+string(key))
			for word := range words(texts[i] + string(key)) {
				all[word] = true
			}
		}
	}
	for first := range all {
		for second := range all {
			want := []string{first, " ", second}
			if standsApart(second, 0) {
				want = []string{first, second}
			}
			if got := slices.Collect(words(strings.Join(want, ""))); !slices.Equal(got, want) {
				t.Fatalf("%q are cut as %q", want, got)
			}
		}
	}
}

// Sentences often end alike. Each side removes, adds or corrects one, and may change another place too. That must
// not move its change onto the equal words of a neighbour.
func TestSentencesThatEndAlikeKeepTheirOwnWords(t *testing.T) {
	base := []string{"Job 7.", "Pump not ok.", "Seal not ok.", "Valve not ok."}
	type change struct {
		at   int
		make func(sentence string) string
	}
	var changes []change
	for at := 1; at < len(base); at++ {
		changes = append(changes,
			change{at, func(string) string { return "" }},
			change{at, func(s string) string { return s + " Hose not ok." }},
			change{at, func(s string) string { return strings.Replace(s, "not ok", "now ok", 1) }})
	}
	apply := func(start string, changes ...change) string {
		sentences := slices.Clone(base)
		for _, c := range changes {
			sentences[c.at] = c.make(sentences[c.at])
		}
		return strings.Join(strings.Fields(start+strings.Join(sentences, " ")), " ")
	}
	for i, far := range changes {
		for j, near := range changes {
			want := apply("Urgent! ", far, near)
			if i == j {
				want = apply("Urgent! ", far)
			} else if i%3 == j%3 && i%3 == 1 || far.at == near.at && (i%3 == 0 || j%3 == 0) {
				continue // what was meant is not plain
			} else if far.at == near.at && i%3 == 1 {
				want = apply("Urgent! ", near, far)
			}
			a, b := apply("Urgent! ", far), apply("", near)
			for _, sides := range [][2]string{{a, b}, {b, a}} {
				if got, _, _ := Text(apply(""), sides[0], sides[1]); strings.TrimSpace(got.(string)) != want {
					t.Errorf("%q and %q give %q, want %q", sides[0], sides[1], got, want)
				}
			}
		}
	}
}

// Two people remove the same words, and one of them also writes those words elsewhere. No comparison of texts can tell that from a
// move. So it is a clash, whose sides are theirs and the result, and one of those has the words as they were written.
func TestWordsThatMayBeNewAreNeverDroppedInSilence(t *testing.T) {
	for _, c := range []struct{ base, rewritten, corrected, written string }{
		{"Seal not ok", "Seal ok but pump not fine", "Seal ok", "not fine"},
		{"Seal not ok. Old pump in bay 4 fine.", "Seal fine. Old pump in bay 4 not ok.", "Seal fine. Old pump in bay 4 fine.", "4 not ok"},
		{"Bolts 12 nuts 8 in stock", "Bolts 10 nuts 8 in stock washers 12", "Bolts 11 nuts 8 in stock", "washers 12"},
	} {
		if got, clashed, _ := Text(c.base, c.rewritten, c.corrected); !clashed {
			t.Errorf("%q and then %q give %q, with no clash", c.rewritten, c.corrected, got)
		}
		if got, clashed, _ := Text(c.base, c.corrected, c.rewritten); !clashed || !strings.Contains(got.(string), c.written) {
			t.Errorf("%q and then %q give %q, and clashed is %v", c.corrected, c.rewritten, got, clashed)
		}
	}
}

// Notes use a few words again and again. Two people change different sentences, each of which starts with a name of its own. Unless
// the merge clashes, the result is exactly the text with both changes: every word as often as it should be, and in its order.
func TestRepeatedWordsKeepTheirNumberAndOrder(t *testing.T) {
	vocabulary, clashes := strings.Fields("not ok the seal is"), 0
	const seeds = 20_000
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 2))
		some := func(most int) (words []string) {
			for range random.IntN(most + 1) {
				words = append(words, vocabulary[random.IntN(len(vocabulary))])
			}
			return words
		}
		var base, theirs, ours, want string
		for _, name := range []string{"Pump", "Valve", "Hose", "Tank"} {
			old := some(4)
			from := random.IntN(len(old) + 1)
			changed := slices.Replace(slices.Clone(old), from, min(from+random.IntN(3), len(old)), some(2)...)
			sentence := func(isChanged bool) string {
				return strings.Join(append([]string{name}, map[bool][]string{false: old, true: changed}[isChanged]...), " ") + ". "
			}
			who := random.IntN(3)
			base, theirs, ours, want = base+sentence(false), theirs+sentence(who == 1), ours+sentence(who == 2), want+sentence(who > 0)
		}
		if got, clashed, _ := Text(base, theirs, ours); clashed {
			clashes++
		} else if got != want {
			t.Errorf("seed %d: from %q,\n%q and\n%q give\n%q, want\n%q", seed, base, theirs, ours, got, want)
		}
	}
	if clashes > seeds/100 {
		t.Errorf("%d merges of changes to different sentences clash", clashes)
	}
}

// Two people change one sentence of repeated words, in places that do not touch. Which of two equal words each has changed may be
// unclear. But unless the merge clashes, a word whose number only one of them has changed is there as often as that one meant.
func TestRepeatedWordsInOneSentenceKeepTheirNumber(t *testing.T) {
	vocabulary := strings.Fields("not ok the seal is")
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 3))
		some := func(least, most int) (words []string) {
			for range least + random.IntN(most-least+1) {
				words = append(words, vocabulary[random.IntN(len(vocabulary))])
			}
			return words
		}
		change := func(old []string) []string {
			from := random.IntN(len(old) + 1)
			return slices.Replace(slices.Clone(old), from, min(from+random.IntN(3), len(old)), some(0, 2)...)
		}
		head, middle, tail := some(0, 3), some(1, 3), some(0, 3)
		join := func(head, tail []string) string { return strings.Join(slices.Concat(head, middle, tail), " ") }
		base, sides := join(head, tail), [2]string{join(change(head), tail), join(head, change(tail))}
		got, clashed, _ := Text(base, sides[seed%2], sides[1-seed%2])
		for _, word := range vocabulary {
			gain := func(s string) int { return strings.Count(s, word) - strings.Count(base, word) }
			if a, b := gain(sides[0]), gain(sides[1]); !clashed && a*b == 0 && gain(got.(string)) != a+b {
				t.Errorf("seed %d: from %q, %q give %q", seed, base, sides, got)
			}
		}
	}
}

// Three people add, replace and cut words, in backlogs of which some edits are left out, as rejected ones are. Each text that they
// write has single spaces, and none before a mark or at either end of a line. So must every merge.
func TestAMergeLeavesNoStraySpace(t *testing.T) {
	stray, tidy := regexp.MustCompile(`(?m)^ | $|  | \.`), strings.NewReplacer(" \n ", "\n", " .", ".")
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 4))
		start := strings.Split([]string{"a b c d", "a b . c d .", "a b \n c d"}[seed%3], " ")
		join := func(words []string) string {
			return strings.NewReplacer(" \n", "\n", "\n ", "\n").Replace(tidy.Replace(strings.Join(words, " ")))
		}
		merged := join(start)
		for _, who := range []string{"ana", "bo", "cy"} {
			words := slices.Clone(start)
			for n := range 1 + random.IntN(3) {
				base, from := join(words), random.IntN(len(words)+1)
				words = slices.Replace(words, from, min(from+random.IntN(3), len(words)), []string{fmt.Sprint(who, n)}[:random.IntN(2)]...)
				if random.IntN(4) == 0 {
					continue
				}
				result, _, _ := Text(base, merged, join(words))
				if stray.MatchString(result.(string)) {
					t.Fatalf("seed %d: from %q, %q and %q give %q", seed, base, merged, join(words), result)
				}
				merged = result.(string)
			}
		}
	}
}

func TestAMergeKeepsTheSpacesThatASideHasWritten(t *testing.T) {
	for _, c := range [][4]string{
		{"a b", "x a b", "a b ", "x a b "},
		{"a b", "a b y", " a b", " a b y"},
		{"a b c", "a  b c", "a  b c d", "a  b c d"},
		{"a.  b.  c.  d.", "a.  c.  d.", "a.  b.  d.", "a.  d."},
		{"a\n  b\n  c\n  d", "a\n  c\n  d", "a\n  b\n  d", "a\n  d"},
		{"a\n  b\n  c", "a\n  c", "a\n  b\n    x\n  c", "a\n    x\n  c"},
		{"a\n - b\nc", "a\nc", "a\n - b\n - x\nc", "a\n - x\nc"},
		{"ça va", "oui ça va", "ça va ?", "oui ça va ?"},
	} {
		for _, sides := range [][2]string{{c[1], c[2]}, {c[2], c[1]}} {
			if got, _, _ := Text(c[0], sides[0], sides[1]); got != c[3] {
				t.Errorf("from %q, %q give %q, want %q", c[0], sides, got, c[3])
			}
		}
	}
}
