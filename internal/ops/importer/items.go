package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An item that one row drops and another lists has moved, and keeps the fields that the source does not have. The other row may
// come anywhere, so an upsert puts off each row that drops an item or claims one until it has read them all.

// putOff notes which items a row drops from its record, and which it claims from others. It reports whether there are any.
func (r *run) putOff(space *spaceState, it *item, record, changed map[string]any) bool {
	for path, want := range changed {
		if !r.isList(path) {
			continue
		}
		have, _ := valueAt(record, path)
		list, wanted := r.Collection+"."+path, idsOf(want)
		for _, id := range idsOf(have) {
			if id != "" && !slices.Contains(wanted, id) {
				it.drops = append(it.drops, recordID{list, id})
			}
		}
		for _, id := range wanted {
			if holder := space.holders[recordID{list, id}]; holder != "" && holder != it.op.ID {
				it.claims = append(it.claims, recordID{list, id})
			}
		}
	}
	it.isPutOff = len(it.drops)+len(it.claims) > 0
	return it.isPutOff
}

// noteHolder notes the items of a stored record's lists.
func (r *run) noteHolder(space *spaceState, id string, record map[string]any) {
	for _, field := range r.fields {
		if list, _ := valueAt(record, field.Path); field.Kind == schema.JSON && r.isList(field.Path) {
			for _, item := range slices.DeleteFunc(idsOf(list), func(id string) bool { return id == "" }) {
				space.holders[recordID{r.Collection + "." + field.Path, item}] = id
			}
		}
	}
}

// sendPutOff moves the items that have changed rows, and then sends the rows that were put off.
func (r *run) sendPutOff(ctx context.Context) error {
	type placed struct {
		space string
		recordID
	}
	dropped, moved := map[placed]bool{}, map[placed]bool{}
	for _, it := range r.later {
		for _, id := range it.drops {
			dropped[placed{it.space, id}] = true
		}
	}
	for _, it := range r.later {
		if i := slices.IndexFunc(it.claims, func(id recordID) bool { return !dropped[placed{it.space, id}] }); i >= 0 {
			it.err = errItemTaken(it.claims[i])
		} else if err := r.moveClaimed(ctx, it); err != nil {
			return fmt.Errorf("%s, line %d: %w", it.space, it.line, err)
		}
		for _, id := range it.claims {
			moved[placed{it.space, id}] = it.err == nil
		}
	}
	for _, it := range r.later {
		for _, id := range it.drops {
			if line := r.lines[keyOf(it.space, id)]; line != 0 && !moved[placed{it.space, id}] && it.err == nil {
				it.err = fmt.Errorf("its item %.60q of %s cannot go to line %d, which is bad", id.id, id.collection, line)
			}
		}
		it.isPutOff, r.spaces[it.space].records = false, nil
	}
	r.hasReadAll = true
	return r.send(ctx, r.later, 1)
}

func (r *run) moveClaimed(ctx context.Context, it *item) error {
	if len(it.claims) == 0 || r.DryRun {
		return nil
	}
	space := r.spaces[it.space]
	space.edits++
	edit := model.Edit{Seq: space.edits, Seen: it.seen}
	for _, id := range it.claims {
		edit.Ops = append(edit.Ops, lens.NamedOp{Op: lens.Update.String(), Collection: id.collection, ID: id.id, Parent: it.op.ID})
	}
	verdicts, err := r.Client.Submit(ctx, it.space, model.Edits{Version: r.Version, Fingerprint: r.version.Fingerprint, Writer: r.writer, Edits: []model.Edit{edit}})
	if err == nil && verdicts[0].Status != model.Applied {
		it.err = errors.New(verdicts[0].Reason)
	}
	return err
}

func errItemTaken(id recordID) error {
	return fmt.Errorf("the space has an item of %s with the id %.60q already: %s", id.collection, id.id, itemAdvice)
}
