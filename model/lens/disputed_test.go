package lens_test

import (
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
