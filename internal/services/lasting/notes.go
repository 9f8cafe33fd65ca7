package lasting

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
)

// A request notes its decision in the file store before it succeeds. But its node may die first, or be of a release that noted less, and
// the decision then stands all the same. So before each confirmation the store is given whatever it lacks.

const noteMethod = "lasting.note"

// notedLists are those that the node knows the store to have.
type notedLists struct {
	mu     sync.Mutex
	isRead bool
	model.Lists
}

// lists returns all that the cluster has decided.
func (k *Keeper) lists(ctx context.Context) (all model.Lists, err error) {
	if _, err := k.Revocations.Latest(ctx); err != nil {
		return all, err
	}
	all = k.revoked()
	if _, all.Orders, err = k.Orders(ctx); err != nil {
		return all, err
	}
	for from := new(erasure.Place); from != nil; {
		erased, next, err := k.Eraser.List(ctx, *from)
		if err != nil {
			return all, err
		}
		all.Erased, from = append(all.Erased, erased...), next
	}
	return all, nil
}

func (k *Keeper) noteWhatIsLacking(ctx context.Context) error {
	all, err := k.lists(ctx)
	if err != nil {
		return err
	}
	k.inStore.mu.Lock()
	defer k.inStore.mu.Unlock()
	if !k.inStore.isRead && !all.IsEmpty() {
		if k.inStore.Lists, err = k.noted(ctx, false); err != nil && !isDamage(err) {
			return err
		}
		k.inStore.isRead = true
	}
	lacking := all.Without(&k.inStore.Lists)
	if lacking.IsEmpty() {
		return nil
	} else if err := k.Files.Note(ctx, lacking); err != nil {
		return err
	}
	k.inStore.Add(lacking)
	return nil
}

// shareNotes lets a node that has no store, as while that setting is being rolled out, have the others write its notes.
func (k *Keeper) shareNotes() {
	const failed, written = "failed", "written"
	k.Cluster.Peers().Handle(noteMethod, func(ctx context.Context, offered []byte) ([]byte, error) {
		var lists model.Lists
		if err := json.Unmarshal(offered, &lists); err != nil || k.Files.Store == nil {
			return nil, err
		} else if k.Files.Note(ctx, lists) != nil {
			return []byte(failed), nil
		}
		return []byte(written), nil
	})
	k.Files.NoteElsewhere = func(ctx context.Context, lists model.Lists) error {
		offer, _ := json.Marshal(lists) // it has only text, times and whole numbers
		answers := k.callOthers(ctx, noteMethod, offer)
		anySays := func(text string) bool {
			return slices.ContainsFunc(answers, func(answer []byte) bool { return string(answer) == text })
		}
		if anySays(failed) && !anySays(written) {
			return errors.New("this node has no file store, and the others cannot write to theirs")
		}
		return nil
	}
}
