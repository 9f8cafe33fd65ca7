package resolve_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// raggedTrees each have a version that shows one text as w, and others that show its parts.
var raggedTrees = []struct {
	translator *lens.Translator
	fields     [][]string // by version
}{
	{translator(`{create: c, fields: {w: string}}`, `{split: c.w, into: [a, b, c], separator: ","}`), [][]string{{"w"}, {"a", "b", "c"}}},
	{translator(`{create: c, fields: {a: string, b: string}}`, `{merge: c, from: [a, b], into: w, separator: ","}`, `{split: c.w, into: [c, d, e], separator: ","}`),
		[][]string{{"a", "b"}, {"w"}, {"c", "d", "e"}}},
	{translator(`{create: c, fields: {a: string, b: string, c: string}}`, `{merge: c, from: [a, b, c], into: w, separator: ","}`, `{split: c.w, into: [d, e], separator: " "}`),
		[][]string{{"a", "b", "c"}, {"w"}, {"d", "e"}}},
}

var raggedWord = regexp.MustCompile(`\w+`)

// Parts hold separators and are cleared, so no lens cuts these texts cleanly and nobody can say what the right merge is.
func TestNoWordOfARaggedTextGoesOrComesBackInSilence(t *testing.T) { holdTo(t, 400, playRagged) }

// Only one history in thousands has a clash that ends no claim on what anybody typed.
func TestAClashInARaggedTextIsToldThoughItEndsNoClaim(t *testing.T) {
	for _, seed := range []int{3854, 17871} {
		if broken := try(&trial{seed: seed}, playRagged); broken != nil {
			t.Errorf("seed %d breaks the law that %s", seed, broken.law)
		}
	}
}

func playRagged(t *trial) {
	tree := pick(t.dice, raggedTrees...)
	t.server = story.NewSpace(tree.translator)
	whole := uint32(1 + slices.IndexFunc(tree.fields, func(fields []string) bool { return fields[0] == "w" }))
	read := func(version uint32, field string) any {
		doc, _ := t.server.Public.Get(version, "c", "r")
		return doc[field]
	}
	first := t.server.NewDevice("first")
	must.Get(first.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r"}}, false))
	first.Sync()
	type person struct {
		*story.Device
		version uint32
		pulled  uint64 // the position at its last pull
		typed   []string
	}
	var people []*person
	for _, name := range []string{"ana", "bo", "cy"} {
		people = append(people, &person{Device: t.server.NewDevice(name), version: uint32(1 + t.IntN(len(tree.fields))), pulled: t.server.Head().Position})
	}
	for step := range 30 {
		p := pick(t.dice, people...)
		if t.chance(0.6) {
			p.Pull()
			p.pulled, p.typed = t.server.Head().Position, nil
		}
		field, word := pick(t.dice, tree.fields[p.version-1]...), fmt.Sprint("x", step)
		shown, _, _ := p.Get(p.version, "c", "r")
		base, missedNothing := text(shown[field]), p.pulled == t.server.Head().Position
		v := retype(t.dice, base, word)
		must.Get(p.Edit(p.version, update("c", "r", map[string]any{field: v}), false))
		before := text(read(whole, "w"))
		t.send(p.Device, "")
		after := text(read(whole, "w"))
		t.tell("%s, having read to %d, changes %s from %q to %q, and so %q to %q", p.Name, p.pulled, field, base, v, before, after)
		law(!missedNothing || read(p.version, field) == v, "a write that missed nothing reads as typed")
		law(v == nil || countOf(word, after) > 0, "a new word is there")
		isTold := slices.ContainsFunc(t.server.Record(t.server.Keys()[0].Table, "r").Conflicts, func(c lens.Conflict) bool {
			return c.Won.Author == p.Name && c.Won.Position > p.pulled
		})
		for _, w := range raggedWord.FindAllString(before+" "+after, -1) {
			gained, meant := countOf(w, after)-countOf(w, before), countOf(w, text(v))-countOf(w, base)
			law(gained == 0 || gained*meant > 0 || isTold || slices.Contains(p.typed, w), lossesAreTold, w)
		}
		p.typed = append(p.typed, word)
	}
}

// retype clears a text, or puts a new word in the place of one of its words or beside that.
func retype(d dice, base, word string) any {
	places := raggedWord.FindAllStringIndex(base, -1)
	if len(places) == 0 {
		return word
	} else if d.chance(0.08) {
		return nil
	}
	at := pick(d, places...)
	old := base[at[0]:at[1]]
	return base[:at[0]] + pick(d, word, word, old+" "+word, old+","+word, word+","+old) + base[at[1]:]
}

func countOf(word, in string) int {
	words := raggedWord.FindAllString(in, -1)
	return len(words) - len(without(words, []string{word}))
}
