package lower

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// hiddenSlots is [lens.Translator.HiddenSlots] of an entry as the edit has left it so far.
func (d *draft) hiddenSlots(sh *lens.Shape, id string) []lens.Exception {
	return d.HiddenSlots(sh, d.now().Record(sh.Slot, id))
}

// noteGuess makes a conflict of an op on an entry that may have been taken for another, if the entry has hidden values.
// A change is then set against the values that it replaces, and a removal against those that it takes with it.
func (b *builder) noteGuess() {
	hidden := b.hiddenSlots(b.shape, b.op.ID)
	if b.kind != lens.Delete && len(hidden) > 0 {
		hidden = []lens.Exception{{}}
	}
	b.op.Seen.Except = append(b.op.Seen.Except, hidden...)
}

func markGuessed(w *lens.Write, id string) {
	if w.Items == nil {
		w.Items = new(lens.ItemNotes)
	}
	if at, found := slices.BinarySearch(w.Items.Guessed, id); !found {
		w.Items.Guessed = slices.Insert(w.Items.Guessed, at, id)
	}
}
