package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A row and its record can come to be in different spaces. If the record has moved, its row follows it. If the source has given
// the row another space, a new record there would be a twin, and would keep the first from ever moving there.

// maxMoves is how many moves of one record its row follows.
const maxMoves = 64

// seekAbsent decides on a row whose record its space does not show. An upsert's change follows a moved record, and is bad for a deleted one.
func (r *run) seekAbsent(ctx context.Context, space *spaceState, it *item, taken map[recordID]bool) error {
	if it.hasMadeID() {
		return r.judgeAbsence(ctx, it)
	}
	key := it.row.storedKey()
	deleted, err := r.Client.DeletedRecord(ctx, it.space, key.collection, key.id, r.Version)
	problem, _ := errors.AsType[*model.Problem](err)
	switch {
	case err != nil && !admin.Is(err, model.NoRecord):
		return err
	case err != nil && problem.MovedTo != "":
		it.movedTo = problem.MovedTo
		it.leftBehind, err = r.baseLeftBehind(ctx, it)
		return err
	}
	if record, _, err := r.Client.Record(ctx, it.space, key.collection, key.id, r.Version); err != nil {
		return err
	} else if record != nil {
		it.err = overtaken{errors.New("its record has come into the collection while the import ran: run that again")}
		return nil
	}
	whole := *it.row
	whole.values = maps.Clone(whole.values) // judgeAbsence leaves out the empty cells of formulas, of which only a record can tell
	if err := r.judgeAbsence(ctx, it); err != nil || it.err != nil {
		return err
	}
	hasChanged := it.baseOfRecord() != nil && !it.row.agrees(it.baseOfRecord())
	if restored := *it; deleted != nil {
		restored.row = &whole
		if restored.record, err = it.row.shape.read(it.row.id, withoutID(deleted)); err != nil {
			return err
		} else if hasChanged, err = r.hasChanged(ctx, space, restored, taken); err != nil && (r.Upsert || !errors.Is(err, errNoBases)) {
			return err
		}
	}
	if hasChanged {
		it.err = errGone(it.row.key())
	}
	return nil
}

func errGone(key recordID) error {
	return fmt.Errorf("it changes the record %.60q, which somebody has deleted or hidden: bring that back, or take the row out of the source", key.id)
}

// lookUpEverywhere finds what the cluster has of some rows, and gives each the space that its record is in now.
func (r *run) lookUpEverywhere(ctx context.Context, rows []*item) error {
	for moves := 0; len(rows) > 0; moves++ {
		if err := r.settleKinds(ctx, rows); err != nil {
			return err
		} else if err := r.inEachSpace(ctx, rows, r.lookUp); err != nil {
			return err
		}
		rows = slices.DeleteFunc(slices.Clone(rows), func(it *item) bool { return it.movedTo == "" })
		for _, it := range rows {
			it.space, it.movedTo, it.hasFollowed, it.exists, it.bases, it.unsaid, it.newcomers = it.movedTo, "", true, false, nil, nil, nil
			it.follow()
			if err := r.claim(it); err != nil {
				it.err = fmt.Errorf("its record has moved to %s, where %w", it.space, err)
			} else if moves == maxMoves {
				it.err = fmt.Errorf("its record has moved over %d times: give its row the space that it is in now", maxMoves)
			}
		}
	}
	return nil
}

// neighbourhood returns the text around the gaps in the names of the spaces in which the source may have had a row before: those that
// its rows could name, or else those of the group of its one space.
func (r *run) neighbourhood() []string {
	if group, _, _ := strings.Cut(r.Space, ":"); !placeholder.MatchString(r.Space) {
		return []string{group + ":", ""}
	}
	return placeholder.Split(r.Space, -1)
}

var errUnreadable = errors.New("the token may not read every space in which its id could be")

// checkReach returns [errUnreadable] unless the token may read all such spaces. Only a pattern that allows any name allows a random one,
// so the answer tells of no real space.
func (r *run) checkReach(ctx context.Context) error {
	parts := r.neighbourhood()
	room := (wire.MaxSpaceBytes - len(strings.Join(parts, ""))) / (len(parts) - 1)
	gap := strings.ToLower(rand.Text()[:min(max(room, 1), 12)])
	if !strings.Contains(r.Space, ":") { // a column has the group too
		gap = gap[:len(gap)/2] + ":" + gap[min(len(gap)/2+1, len(gap)):]
	}
	_, err := r.Client.HasRecords(ctx, strings.Join(parts, gap), r.Collection, r.Version)
	if admin.Is(err, model.Forbidden) {
		return errUnreadable
	}
	return err
}

// findNeighbours returns those spaces. Even one that shows no record may have had a row's.
func (r *run) findNeighbours(ctx context.Context) ([]string, error) {
	if err := r.checkReach(ctx); err != nil {
		return nil, err
	}
	parts := r.neighbourhood()
	for i := range parts {
		parts[i] = regexp.QuoteMeta(parts[i])
	}
	isNeighbour := regexp.MustCompile("^" + strings.Join(parts, ".+") + "$")
	var spaces []string
	for event, err := range r.Client.Events(ctx, model.Follow{Feed: model.Feed{Version: r.Version}, Heads: true}) {
		if err != nil {
			return nil, err
		} else if event.Cursor != "" && event.Space != r.Space && isNeighbour.MatchString(event.Space) {
			spaces = append(spaces, event.Space)
		}
	}
	return spaces, nil
}

// findNamesakes gives each new row the other spaces that have a record with its id, even a deleted or erased one.
func (r *run) findNamesakes(ctx context.Context, rows []*item) error {
	byID := map[string][]*item{}
	for _, it := range rows {
		if r.Twins != NewRecord && it.err == nil && !it.exists && !it.hasMadeID() {
			byID[it.row.id] = append(byID[it.row.id], it)
		}
	}
	if len(byID) == 0 {
		return nil
	}
	spaces, err := r.neighbours()
	if errors.Is(err, errUnreadable) {
		for _, it := range slices.Concat(slices.Collect(maps.Values(byID))...) {
			it.err = fmt.Errorf("%w: use one that may read %s, or give --twins %s if the row is a new record", err, strings.Join(r.neighbourhood(), "*"), NewRecord)
		}
		return nil
	} else if err != nil {
		return err
	}
	held, err := r.heldIn(ctx, spaces, slices.Collect(maps.Keys(byID)))
	for i, ids := range held {
		for _, id := range ids {
			for _, it := range byID[id] {
				it.namesakes = append(it.namesakes, spaces[i])
			}
		}
	}
	return err
}

// heldIn returns, for each space, those of some ids whose records it has had and that have not left it, and for which the source has yet to have a row.
func (r *run) heldIn(ctx context.Context, spaces, ids []string) ([][]string, error) {
	held := make([][]string, len(spaces))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Requests)
	for i, space := range spaces {
		group.Go(func() error {
			taken, err := r.known(ctx, space, r.Collection, ids)
			for _, id := range slices.DeleteFunc(taken, func(id string) bool { return r.hasRow(space, id) }) {
				_, err := r.Client.DeletedRecord(ctx, space, r.Collection, id, r.Version)
				if problem, _ := errors.AsType[*model.Problem](err); err != nil && !admin.Is(err, model.NoRecord) {
					return err
				} else if err == nil || problem.MovedTo == "" {
					held[i] = append(held[i], id)
				}
			}
			return err
		})
	}
	return held, group.Wait()
}

func (r *run) hasRow(space, id string) bool {
	return r.lines[keyOf(space, recordID{r.Collection, id})] != 0
}

// refuseNamesakes makes a new row bad if another space has a record with its id, for which the whole source has no row.
func (r *run) refuseNamesakes() {
	for _, it := range r.later {
		for _, space := range it.namesakes {
			if it.err == nil && !r.hasRow(space, it.row.id) {
				it.err = fmt.Errorf("%s has a record with the id %.60q, or has deleted or erased one: move that to %s with `shapeshift space move`, "+
					"take the row out of the source, or give --twins %s if this is another",
					space, it.row.id, it.space, NewRecord)
			}
		}
	}
}
