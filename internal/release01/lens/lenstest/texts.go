package lenstest

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// prose has few words, so that texts repeat them, and every way in which a word can end.
var prose = strings.Split("a |al |b |seal |pump |not |ok |12.5 |x|y| |. |, |.|,|\n|漏|れ|。|é👍 ", "|")

// Texts returns a script in which two people change one short text at once, so many times, with the answers of the
// Go implementation. They add, remove, replace and move words, which a [History] seldom does to the same ones.
func Texts(d Dice, merges int) (story.Script, error) {
	g := &generator{Dice: d, catalog: schema.NewCatalog()}
	g.publish(1, 0, []object{{"create": "c", "fields": object{"t": object{"type": "string", "merge": "text"}}}})
	table := &g.catalog.Version(1).Tables[0]
	encode := func(words []string) value.Raw { raw, _ := value.Encode(strings.Join(words, "")); return raw }
	write := func(author string, seen uint64, kind lens.OpKind, words, base []string) {
		set := lens.Set{Slot: table.Fields[0].Slot, Value: encode(words)}
		if base != nil {
			set.Base = value.MakeDiff(encode(base), set.Value)
		}
		g.edits++
		g.steps = append(g.steps, story.Step{
			Do: story.Edit, Version: 1, Position: g.edits, Author: author, Seen: seen, Launch: 1, Revision: 1,
			Ops: []lens.Op{{Kind: kind, Table: table.Slot, ID: "r", Sets: []lens.Set{set}}},
		})
	}
	for range merges {
		base := d.words(3 + d(7))
		write("cy", g.edits, lens.Create, base, nil)
		seen := g.edits
		write("bo", seen, lens.Update, d.reword(base), base)
		write("ana", seen, lens.Update, d.reword(base), base)
		g.steps = append(g.steps, story.Step{Do: story.Reads, Version: 1, Collection: "c", ID: "r"}, story.Step{Do: story.Conflicts})
	}
	script, player := story.Script{Name: "texts", Steps: g.steps}, story.Player{}
	for i, step := range script.Steps {
		var err error
		if script.Steps[i].Want, err = player.Do(step); err != nil {
			return script, err
		}
	}
	return script, nil
}

func (d Dice) words(count int) (words []string) {
	for range count {
		words = append(words, choose(d, prose...))
	}
	return words
}

// reword makes a few changes. Each cuts out some words, may put others in their place, and may paste them elsewhere.
func (d Dice) reword(words []string) []string {
	for range 1 + d(2) {
		from := d(len(words) + 1)
		to := min(from+d(3), len(words))
		cut := words[from:to]
		if words = slices.Concat(words[:from], d.words(d(3)/2), words[to:]); d.oneIn(2) {
			words = slices.Insert(words, d(len(words)+1), cut...)
		}
	}
	return words
}
