package erasure

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// One at a time, each child would wait for a search of the whole space.
func TestChildrenAreErasedAgainSideBySideAndThenTheirParent(t *testing.T) {
	const children = 20
	all := []model.Erasure{{Space: "crew", Collection: "jobs", ID: "parent"}}
	for i := range children {
		all = append(all, model.Erasure{Space: "crew", Collection: "notes", ID: fmt.Sprint(i)})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var begun, done atomic.Int32
	allBegun := make(chan struct{})
	erase := func(e model.Erasure, _ model.Erase) error {
		if e.ID == "parent" && done.Load() < children {
			return model.Refused.With("it has children")
		} else if e.ID == "parent" {
			return nil
		} else if begun.Add(1) == children {
			close(allBegun)
		}
		select {
		case <-allBegun:
			done.Add(1)
			return nil
		case <-ctx.Done():
			return errors.New("it was erased alone")
		}
	}
	if err := errors.Join(Repeater{Erase: erase}.Again(all)...); err != nil {
		t.Error(err)
	}
}
