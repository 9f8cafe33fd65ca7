package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestAWriteThatAServerDisputesHasTheValueThatItWouldHaveMergedTo(t *testing.T) {
	for seed := range uint64(100) {
		var player story.Player
		for _, step := range lenstest.WordsHistory(rand.New(rand.NewPCG(seed, 9722)).IntN, 20) {
			if step.Do == story.Edit && len(step.Ops) == 1 && step.Ops[0].Kind == lens.Update {
				if checkDisputed(t, player.State, &step); t.Failed() {
					t.Fatalf("with seed %d, at %d", seed, step.Position)
				}
			}
			must.Get(player.Do(step))
		}
	}
}

// checkDisputed compares an update with the form in which a server would log it, if it disputed each of its writes.
func checkDisputed(t *testing.T, state *lens.State, step *story.Step) {
	translator, op := state.Translator(), &step.Ops[0]
	writes, slots := map[*lens.Set]bool{}, []schema.Slot(nil)
	for i, set := range op.Sets {
		writes[&op.Sets[i]], slots = translator.PiecedField(&set, step.Origin()) != 0, append(slots, set.Slot)
	}
	disputed := translator.Disputed(step.Ops, writes, step.Origin(), state)
	if disputed == nil {
		return
	}
	merged, logged := state.Record(op.Table, op.ID).Clone(), state.Record(op.Table, op.ID).Clone()
	translator.Apply(merged, op, 0, step.Origin(), nil)
	if told := translator.Unmerged(translator.Apply(logged, &disputed[0], 0, step.Origin(), nil)...); len(told) == 0 {
		t.Error("it is no conflict")
	}
	if got, want := translator.Values(op.ID, logged, nil, slots), translator.Values(op.ID, merged, nil, slots); !reflect.DeepEqual(got, want) {
		t.Errorf("the field has %v, want %v", got, want)
	}
}

// refillAfter has Bo clear a seal's quantity, and some others add items unaware of that. Ana, whose removal of the seal has been
// rejected, then adds it with a quantity. It returns those who have lost to her.
func refillAfter(others int) (told []string) {
	seal := map[string]any{"id": "seal", "qty": 1.0}
	c := newCrew(map[string]any{"parts": []any{seal}}, "{create: c, fields: {parts: {type: array, of: {id: string, qty: int}}}}",
		"{alter: c.parts, type: list}", "{rename: c.parts.qty, to: count}")
	tablets := make([]*tablet, others)
	for i := range tablets {
		tablets[i] = c.tablet(fmt.Sprint("tablet-", i), 1)
	}
	c.write(c.tablet("bo", 3), "update", map[string]any{"parts": []any{map[string]any{"id": "seal"}}})
	for _, other := range tablets {
		c.write(other, "update", map[string]any{"parts": []any{seal, map[string]any{"id": other.name}}})
	}
	ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{{
		Op: "update", Collection: "c", ID: "r", Base: map[string]any{"parts": []any{}},
		Set: map[string]any{"parts": []any{map[string]any{"id": "seal", "qty": 3.0}}},
	}}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: 1, Seq: 1, Shown: true})
	for _, conflict := range c.Translator().Unmerged(must.Get(c.Edit(ops, c.lateEditOf("ana")))...) {
		told = append(told, conflict.Lost.Author)
	}
	return told
}

// lateEditOf returns the origin of the next edit, which is of version 1, and whose author has seen only the create.
func (c *crew) lateEditOf(author string) *lens.Origin {
	return &lens.Origin{Seen: 1, Revision: c.Translator().Catalog().Revision(),
		Stamp: lens.Stamp{Position: c.position + 1, Version: 1, Author: author, Launch: 1, Seq: 2}}
}

// disputeAfter has some people add words in small letters to a text that version 1 cannot tell from capitals. Ana then adds one in
// that version. It returns the text of version 2 if a server disputes her write, and if it does not.
func disputeAfter(others int) (disputed, merged any) {
	const text = "{f: {type: string, merge: text}}"
	c := newCrew(map[string]any{"f": "pump"}, "{create: c, fields: "+text+"}",
		"{convert: c.f, to: "+text+", up: f.upperAscii(), down: f.lowerAscii()}")
	tablets := make([]*tablet, others)
	for i := range tablets {
		tablets[i] = c.tablet(fmt.Sprint("tablet", i), 2)
	}
	for _, other := range tablets {
		c.write(other, "update", map[string]any{"f": "PUMP " + other.name})
	}
	ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{{
		Op: "update", Collection: "c", ID: "r", Base: map[string]any{"f": "pump"}, Set: map[string]any{"f": "pump leaks"},
	}}))
	from := c.lateEditOf("ana")
	after := func(ops []lens.Op) any {
		copied := c.tablet("office", 2)
		must.Get(copied.Edit(ops, from))
		return copied.read()["f"]
	}
	return after(c.Translator().Disputed(ops, map[*lens.Set]bool{&ops[0].Sets[0]: true}, from, c.State)), after(ops)
}
