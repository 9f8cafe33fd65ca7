package threeway

import (
	"math/rand/v2"
	"strings"
	"testing"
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
