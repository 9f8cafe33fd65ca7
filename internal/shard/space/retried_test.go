package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// retryFirst has the van write some texts, each on top of the last. The first edit is rejected, and is retried after the others.
func retryFirst(t *testing.T, byAdmin bool, texts ...string) *yard {
	y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {"+mergedText+"}}}")
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": texts[0]})))
	y.publishRules(closedNotes)
	first := y.edit(crew, rewriting(texts[0], texts[1], "notes", "refused"))
	verdict := y.gets(lens.RuleRefused, van, crew, first)
	for i := 2; i < len(texts); i++ {
		later := onTopOf(uint64(i-1), y.edit(crew, rewriting(texts[i-1], texts[i])))
		later.Seen = first.Seen
		y.gets("", van, crew, later)
	}
	if y.publishRules(); byAdmin {
		y.reapply(crew, y.keptIn(crew)[0])
	} else {
		y.gets("", van, crew, y.retried(van, crew, verdict, first))
	}
	return y
}

func TestARetryIsAConflictIfItsDeviceHasWrittenInTheSamePlaceOnTopOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		texts []string
		lost  string
	}{
		"the same word":    {[]string{"Seal is worn", "Seal is very worn", "Seal is very very worn"}, "Seal is very very worn"},
		"another after it": {[]string{"Seal is worn", "Seal is very worn", "Seal is very badly worn"}, "Seal is very badly worn"},
		"the other copy":   {[]string{"Seal is very very worn", "Seal is very worn", "Seal is worn"}, "Seal is very very worn"},
		"a replaced word":  {[]string{"Seal of the pump", "Seal of the left pump", "Seal of left pump", "Seal of left oil pump"}, "Seal of the pump"},
		"a copy beside it": {[]string{"the seal", "is the seal", "the is the seal"}, "the seal"},
		"elsewhere":        {[]string{"Seal is worn", "Seal is very worn", "Seal is very worn and very wet"}, ""},
		"a cut elsewhere":  {[]string{"the seal of the pump", "seal of the pump", "seal of pump"}, ""},
	} {
		for _, byAdmin := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", by an admin: ", byAdmin), func(t *testing.T) {
				y := retryFirst(t, byAdmin, c.texts...)
				conflicts := y.conflictsIn(crew)
				if c.lost == "" && len(conflicts) == 0 {
					y.holds(crew, "j", "f", c.texts[2])
				} else if len(conflicts) != 1 || conflicts[0].Lost.Value.Text() != c.lost {
					t.Errorf("the text is %q, and the conflicts are %v", y.field(crew, "j", "f"), conflicts)
				}
			})
		}
	}
}

// The van learns of the rejection, types the word again key by key, and retries all the same.
func TestARetryAddsNoWordThatItsDeviceHasTypedAgain(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {"+mergedText+"}}}")
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": "Seal is worn"})))
	y.publishRules(closedNotes)
	first := y.edit(crew, rewriting("Seal is worn", "Seal is very worn", "notes", "refused"))
	verdict := y.gets(lens.RuleRefused, van, crew, first)
	typed, finished := y.edit(crew, rewriting("Seal is worn", "Seal is ver worn")), y.edit(crew, rewriting("Seal is ver worn", "Seal is very worn"))
	y.gets("", van, crew, typed)
	y.gets("", van, crew, onTopOf(2, finished))
	y.publishRules()
	y.gets("", van, crew, y.retried(van, crew, verdict, first))
	if y.holds(crew, "j", "f", "Seal is very worn"); len(y.conflictsIn(crew)) > 0 {
		t.Errorf("the conflicts are %v", y.conflictsIn(crew))
	}
}

// The later edits only add words, since a retry rightly brings back one that they have cut.
func TestARetryEndsWithTheTextThatItsDeviceLastShowedOrIsAConflict(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, words := rand.New(rand.NewPCG(seed, 8)), []string{"a", "b", "c", "d"}
			texts := []string{strings.Join(words, " ")}
			for range 2 + random.IntN(3) {
				words = slices.Insert(words, random.IntN(len(words)+1), []string{"x", "y", "z"}[random.IntN(3)])
				texts = append(texts, strings.Join(words, " "))
			}
			y := retryFirst(t, seed%2 == 0, texts...)
			if got := y.field(crew, "j", "f"); !slices.Equal(strings.Fields(got), words) && len(y.conflictsIn(crew)) == 0 {
				t.Errorf("%q ends as %q", texts, got)
			}
		})
	}
}

// On top of a rejected addition, the van cuts the word before it. Each edit accounts for the space between the two.
func TestARetriedWordBringsNoStraySpace(t *testing.T) {
	retryFirst(t, false, "the old", "the old seal", "the seal").holds(crew, "j", "f", "the seal")
}
