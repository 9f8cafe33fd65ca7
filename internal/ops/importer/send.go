package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// differencesShown is how many records that differ from their rows are named.
const differencesShown = 10

// A spaceState is what a run knows of one space.
type spaceState struct {
	name string
	// edits is the number of the last edit.
	edits uint64
	// records is nil until a row's id is found to be taken.
	records map[string]storedRecord
	// holders has, for an upsert, the record of each of their items.
	holders map[recordID]string
}

// send imports a window, keeping the order of the rows of each space, and reports on it.
func (r *run) send(ctx context.Context, window []*item, part float64) error {
	bySpace := map[string][]*item{}
	for _, it := range window {
		if it.err == nil {
			bySpace[it.space] = append(bySpace[it.space], it)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Requests)
	for space, items := range bySpace {
		state := cmp.Or(r.spaces[space], &spaceState{name: space})
		r.spaces[space] = state
		group.Go(func() error {
			for some := range slices.Chunk(items, model.MaxIDs) {
				if err := r.sendTo(ctx, state, some); err != nil {
					return fmt.Errorf("%s, from line %d: %w", space, some[0].line, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, it := range window {
		switch {
		case it.isPutOff:
			r.later = append(r.later, it)
		case it.err != nil:
			if r.counts.Bad++; r.Bad != nil {
				r.Bad(it.line, it.err)
			}
		case len(it.differs)+len(it.drops)+len(it.claims) > 0 && r.Upsert:
			r.counts.Updated++
		case len(it.differs) > 0:
			r.counts.Existing++
			r.counts.Differing++
			if r.counts.Differing <= differencesShown {
				r.notice("the record %.60q is left as it is, although its row has another %s", it.op.ID, strings.Join(it.differs, " and "))
			}
		case it.exists:
			r.counts.Existing++
		default:
			r.counts.Imported++
		}
	}
	r.counts.Unwritten = r.hasUnwritten.Load()
	if r.Progress != nil {
		r.Progress(part, r.counts)
	}
	return nil
}

// taken returns which of the ids of some rows, and of their items, a space has or has had.
func (r *run) taken(ctx context.Context, space string, items []*item) (map[recordID]bool, error) {
	asked, taken := map[string][]string{}, map[recordID]bool{}
	for _, it := range items {
		asked[r.Collection] = append(append(asked[r.Collection], it.op.ID), it.formerIDs...)
		for _, record := range it.listed {
			asked[record.collection] = append(asked[record.collection], record.id)
		}
	}
	for collection, ids := range asked {
		for some := range slices.Chunk(ids, model.MaxIDs) {
			known, err := r.Client.Known(ctx, space, collection, r.Version, some)
			if err != nil {
				return nil, err
			}
			for _, id := range known {
				taken[recordID{collection, id}] = true
			}
		}
	}
	return taken, nil
}

func (r *run) sendTo(ctx context.Context, space *spaceState, items []*item) error {
	taken, err := r.taken(ctx, space.name, items)
	var sent []*item
	for _, it := range items {
		if admin.Is(err, model.Forbidden) && space.name != r.Space {
			it.err = err
			continue
		} else if err != nil {
			return err
		}
		it.exists = slices.ContainsFunc(append(it.formerIDs, it.op.ID), func(id string) bool { return taken[recordID{r.Collection, id}] })
		if clash := slices.IndexFunc(it.listed, func(record recordID) bool { return taken[record] }); !it.exists && clash >= 0 {
			it.err = errItemTaken(it.listed[clash])
		} else if !it.exists {
			it.err = it.unfit
		} else if it.formerIDs == nil { // a row whose id is made from its values cannot have changed
			if err := r.compare(ctx, space, it); err != nil {
				return err
			}
		}
		if it.err == nil && !r.DryRun && !it.isPutOff && (!it.exists || r.Upsert && len(it.differs) > 0) {
			sent = append(sent, it)
		}
	}
	return r.submit(ctx, space, sent)
}

// submit sends items in order, in requests that a proxy will pass. Those that create are apart from those that update.
func (r *run) submit(ctx context.Context, space *spaceState, items []*item) error {
	for len(items) > 0 {
		request, bytes := model.Edits{Version: r.Version, Fingerprint: r.version.Fingerprint, Writer: r.writer, OnlyNew: !items[0].exists}, 0
		for i, it := range items {
			edit := model.Edit{Seq: space.edits + uint64(i) + 1, Seen: it.seen, Ops: it.listOps}
			if len(edit.Ops) == 0 {
				edit.Ops = []lens.NamedOp{it.op}
			}
			edit.Ops = append(it.moves(), edit.Ops...)
			encoded, _ := json.Marshal(edit) // it holds only JSON values
			if bytes += len(encoded); i > 0 && (bytes > admin.BodyBytes || it.exists != items[0].exists) {
				break
			}
			request.Edits = append(request.Edits, edit)
		}
		verdicts, err := r.Client.Submit(ctx, space.name, request)
		if admin.IsTooLarge(err) && len(request.Edits) == 1 {
			items[0].err = err
		} else if err != nil {
			return err
		}
		for i, verdict := range verdicts {
			if verdict.Status != model.Applied {
				items[i].err = errors.New(verdict.Reason)
			} else if items[i].op.Base != nil {
				if err := r.confirm(ctx, items[i]); err != nil {
					return err
				}
			}
		}
		space.edits, items = space.edits+uint64(len(verdicts)), items[len(request.Edits):]
	}
	return nil
}
