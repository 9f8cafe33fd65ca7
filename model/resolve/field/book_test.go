package field

import "testing"

func TestAJournalForgetsWhatADiscardedCopyAdded(t *testing.T) {
	var kept journal[replacement]
	kept.add(replacement{1, 10})
	draft := kept
	draft.add(replacement{1, 20})
	draft.find(1)
	if last, _ := kept.last(1); last.position != 10 {
		t.Errorf("it has the entry at %d", last.position)
	}
	kept.add(replacement{2, 30})
	if last, _ := kept.last(1); last.position != 10 {
		t.Errorf("after another entry, it has the one at %d", last.position)
	}
}
