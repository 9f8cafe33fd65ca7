package lenstest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// WordsHistory is a [History] of one text or set, in which backlogs add and remove words that often repeat. Some of their
// edits never reach the log, as if they had been rejected. A second version may spell the words otherwise.
func WordsHistory(d Dice, edits int) []story.Step { return wordsHistory(d, edits, false) }

// RetriedWordsHistory is a [WordsHistory] in which the rejected edits are made again later.
func RetriedWordsHistory(d Dice, edits int) []story.Step { return wordsHistory(d, edits, true) }

func wordsHistory(d Dice, edits int, retries bool) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}
	isSet := d.oneIn(3)
	field, lenses := object{"type": "string", "merge": "text"}, [][2]string{{"f", "f"}, {"f.upperAscii()", "f.lowerAscii()"}}
	if isSet {
		field, lenses[1] = object{"type": "array", "of": "string", "merge": "set"}, [2]string{"f.map(w, w.upperAscii())", "f.map(w, w.lowerAscii())"}
	}
	g.publish(1, 0, []object{{"create": "c", "fields": object{"f": field}}})
	if functions := choose(d, lenses...); d.oneIn(2) {
		g.publish(2, 1, []object{{"convert": "c.f", "to": object{"f": field}, "up": functions[0], "down": functions[1]}})
	}
	type tablet struct {
		step    story.Step
		shows   value.Raw
		follows lens.Follows
	}
	tablets, away := make([]*tablet, choose(d, 3, 3, 90)), choose(d, 4, 40)
	var rejected []story.Step
	for n := range edits {
		if retries && len(rejected) > 0 && d.oneIn(4) {
			step := rejected[0]
			step.Position, g.edits, rejected = g.edits+1, g.edits+1, rejected[1:]
			g.steps = append(g.steps, step)
		}
		who := d(len(tablets))
		isNew := tablets[who] == nil || d.oneIn(away)
		if isNew {
			step := story.Step{Do: story.Edit, Version: uint32(1 + d(int(g.catalog.Latest()))), Author: fmt.Sprint("tablet-", who), Launch: 1, Seen: g.edits}
			tablets[who] = &tablet{step: step}
		}
		t := tablets[who]
		t.step.Position, t.step.Revision = g.edits+1, g.catalog.Revision()
		table := g.catalog.Version(t.step.Version).Tables[0]
		op := lens.Op{Kind: lens.Update, Table: table.Slot, ID: ids[0], Sets: []lens.Set{{Slot: table.Fields[0].Slot}}, Follows: t.follows}
		if isNew {
			t.shows = story.BaseOf(g.translator, story.ShownTo(&t.step, g.translator, g.steps, op.Table, op.ID), op.Sets[0].Slot)
		}
		base := t.shows
		t.shows = d.changeWords(base.Decode(), fmt.Sprint("w", n), isSet)
		t.follows = lens.MakeFollows(lens.Followed{Launch: 1, Seq: g.edits + 1, Shown: true})
		if op.Sets[0].Value = t.shows; n == 0 {
			op.Kind = lens.Create
		} else if d.oneIn(6) {
			op.Sets[0].Base, op.Follows = value.MakeDiff(base, t.shows), lens.MakeFollows(lens.Followed{Launch: uint64(n)})
			rejected = append(rejected, t.step)
			rejected[len(rejected)-1].Ops = []lens.Op{op}
			continue
		} else if !isNew || !d.oneIn(8) {
			op.Sets[0].Base = value.MakeDiff(base, t.shows)
		}
		t.step.Ops = []lens.Op{op}
		g.edits, g.steps = g.edits+1, append(g.steps, t.step)
	}
	return g.steps
}

// MixedWordsHistory is a [WordsHistory] in which one writer uses HTTP, and some edits of another are held ones that are applied at last.
func MixedWordsHistory(d Dice, edits int) []story.Step {
	steps := WordsHistory(d, edits)
	for i := range steps {
		if step := &steps[i]; step.Author == "tablet-0" {
			step.Launch, step.Ops[0].Follows = 0, ""
		} else if step.Author == "tablet-1" && d.oneIn(2) {
			step.Launch = lens.RetryLaunch
		}
	}
	return steps
}

// LongWordsHistory is a [WordsHistory] whose new words are so long that a text soon forgets its additions.
func LongWordsHistory(d Dice, edits int) []story.Step {
	padding := strings.Repeat("0", 3000)
	lengthen := func(raw value.Raw) value.Raw {
		if raw.Tag() == value.TagString {
			raw, _ = value.Encode(strings.NewReplacer("w", "w"+padding, "W", "W"+padding).Replace(raw.Text()))
		}
		return raw
	}
	steps := WordsHistory(d, edits)
	for _, step := range steps {
		for _, op := range step.Ops {
			set, short := &op.Sets[0], op.Sets[0].Value
			if set.Value = lengthen(short); set.Base != "" {
				set.Base = value.MakeDiff(lengthen(set.Base.Apply(short)), set.Value)
			}
		}
	}
	return steps
}

// changeWords adds a word to a text or a set, or removes one, or does both.
func (d Dice) changeWords(old any, fresh string, isSet bool) value.Raw {
	text, _ := old.(string)
	words := strings.Fields(text)
	members, _ := old.([]any)
	for _, member := range members {
		words = append(words, member.(string))
	}
	choice := d(8)
	if choice < 3 && len(words) > 0 {
		at := choose(d, d(len(words)), len(words)-1)
		words = slices.Delete(words, at, at+1)
	}
	if word := choose(d, fresh, fresh, "gas", "the"); choice > 1 && !(isSet && slices.Contains(words, word)) {
		words = slices.Insert(words, choose(d, d(len(words)+1), len(words)), word)
	}
	raw, _ := value.Encode(strings.Join(words, " ")) // any text can be encoded
	if members = []any{}; isSet {
		for _, word := range words {
			members = append(members, word)
		}
		raw, _ = value.Encode(members)
	}
	return raw
}
