package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// repeatsAtOnce is how many records are erased side by side. Each waits for a search of its whole space, and those that begin together share one.
const repeatsAtOnce = 128

// A Repeater makes the erasure of a record or a field again, and takes the steps for a file. Erase must be safe for concurrent use.
type Repeater struct {
	Erase func(model.Erasure, model.Erase) error
	File  func(model.FileAgain) error
}

// Again repeats some listed erasures, and returns the error of each. It holds the files that were kept, until the records are erased.
func (r Repeater) Again(all []model.Erasure) []error {
	failures, isTaken := make([]error, len(all)), map[[2]string]bool{}
	for _, e := range all {
		isTaken[[2]string{e.Space, e.File}] = isTaken[[2]string{e.Space, e.File}] || !e.Kept
	}
	eachFile := func(step string) {
		for i, e := range all {
			if e.File != "" && isTaken[[2]string{e.Space, e.File}] == (step == model.EraseFile) {
				failures[i] = cmp.Or(failures[i], r.File(model.FileAgain{Space: e.Space, File: e.File, Step: step}))
			}
		}
	}
	eachFile(model.HoldFile)
	unheld := map[string]error{}
	for i, e := range all {
		unheld[e.Space] = cmp.Or(unheld[e.Space], failures[i])
	}
	for i, e := range all {
		failures[i] = cmp.Or(unheld[e.Space], unheld[e.Home])
	}
	r.eachRecord(all, failures)
	eachFile(model.EraseFile)
	eachFile(model.ReleaseFile)
	return failures
}

// eachRecord also does the fields. The list has each child that went with its parent, and a recovered cluster may give that parent others.
// So each record is erased alone, and one that is refused is tried again once others have gone.
func (r Repeater) eachRecord(all []model.Erasure, failures []error) {
	var due []int
	spared := map[[2]string][]string{} // the cluster may have a record in another space than the one where it gave an item away
	for i, e := range all {
		if e.File == "" && failures[i] == nil {
			due, spared[[2]string{e.Collection, e.ID}] = append(due, i), append(spared[[2]string{e.Collection, e.ID}], e.Spared...)
		}
	}
	for {
		var erasing sync.WaitGroup
		for count, i := range due {
			if count%repeatsAtOnce == 0 {
				erasing.Wait()
			}
			e := all[i]
			repeat := func() {
				failures[i] = r.Erase(e, model.Erase{
					Reserve: true, Home: e.Home, Succeeds: e.Succeeds,
					Epoch: e.Epoch, Inferred: e.Inferred, Childless: true, Spared: spared[[2]string{e.Collection, e.ID}],
				})
			}
			if e.Field != "" { // these are entries of the catalog, in order
				repeat()
			} else {
				erasing.Go(repeat)
			}
		}
		erasing.Wait()
		refused := slices.DeleteFunc(slices.Clone(due), func(i int) bool {
			problem, ok := errors.AsType[*model.Problem](failures[i])
			return !ok || problem.Code != model.Refused.Code || all[i].Field != ""
		})
		if len(refused) == len(due) {
			return
		}
		slices.Reverse(refused) // so that a chain takes few rounds, whichever end of it is listed first
		due = refused
	}
}

// OrderOf returns the order that a request gives.
func OrderOf(space string, record lens.Key, subject string, how model.Erase) Order {
	return Order{
		Space: space, Record: record, Home: how.Home, Subject: subject, Reserve: how.Reserve, Childless: how.Childless, Spared: how.Spared,
		Repeats: Origin{Epoch: how.Epoch, IsInferred: how.Inferred}, Succeeds: how.Succeeds,
		Patient: !how.Now && !how.Childless, // a repeat knows what the first erasure spared
	}
}

// Repeat makes those of some erasures that the cluster lacks.
func (e *Eraser) Repeat(ctx context.Context, wanted []model.Erasure) error {
	for from := new(Place); from != nil && len(wanted) > 0; {
		page, next, err := e.List(ctx, *from)
		if err != nil {
			return err
		}
		wanted, from = model.Due(page, wanted), next
	}
	file := func(again model.FileAgain) error { return e.RepeatFile(ctx, again) }
	erase := func(listed model.Erasure, how model.Erase) error {
		if listed.Field != "" {
			return e.Shards.Evolve(ctx, func(catalog *schema.Catalog) (schema.Entry, bool, error) {
				entry, changed, err := migration.Erase(catalog, listed.Version, listed.Field)
				entry.Time, entry.By = listed.Time.UnixMilli(), listed.Subject
				return entry, changed, err
			})
		}
		version := e.Shards.Translator().Catalog().Version(listed.Version)
		if version == nil || version.Table(listed.Collection) == nil {
			return fmt.Errorf("publish version %d again, which has %s", listed.Version, listed.Collection)
		}
		_, err := e.Erase(ctx, OrderOf(listed.Space, lens.Key{Table: version.Table(listed.Collection).Slot, ID: listed.ID}, listed.Subject, how))
		if _, isRefused := errors.AsType[*Refusal](err); isRefused {
			return model.Refused.With("%s %s %.80q: %v", listed.Space, listed.Collection, listed.ID, err)
		}
		return err
	}
	return errors.Join(Repeater{erase, file}.Again(wanted)...)
}

// RepeatFile takes one step for a file. A space takes a field's erasure in its own time, so it must do that before the file is released.
func (e *Eraser) RepeatFile(ctx context.Context, again model.FileAgain) error {
	if again.Step == model.ReleaseFile && len(e.Shards.Translator().Catalog().Erased()) > 0 {
		_, err := routing.Call(ctx, e.Shards, again.Space, finishMethod, again.Space)
		if err != nil && !space.Is(err, space.ErrQuarantined) {
			return err
		}
	}
	return e.Files.Repeat(ctx, again)
}

var readHoldsFiles = query.Read[struct{}, bool]{Name: "holds files", Run: func(r *space.Reader, _ struct{}) (bool, error) {
	for name := range r.SpacesWith(files.Rows) {
		v := r.Space(name)
		for hash := range files.Spared(v) {
			if files.IsHeld(v, hash) {
				return true, nil
			}
		}
	}
	return false, r.Err()
}}

// HoldsFiles reports whether any space holds a file for a [Repeater]. It is false until every node can answer.
func (e *Eraser) HoldsFiles(ctx context.Context) (bool, error) {
	if e.Cluster.Require(ConfirmGate) != nil {
		return false, nil
	}
	holds, err := askEveryShard(ctx, e.Shards, func(ctx context.Context, shard uint32) (bool, error) {
		return routing.Ask(ctx, e.Shards, shard, readHoldsFiles, struct{}{})
	})
	return slices.Contains(holds, true), err
}

// readUnclean returns the spaces that may show erased values. A quarantined one shows nothing.
var readUnclean = query.Read[struct{}, []string]{Name: "unclean spaces", Run: func(r *space.Reader, _ struct{}) (names []string, _ error) {
	for name := range r.Spaces("") {
		v := r.Space(name)
		if due := erase.Searches(v); !v.Quarantined() && (len(newFields(v)) > 0 || !due.IsEmpty()) {
			names = append(names, name)
		}
	}
	return names, nil
}}

// Clean returns once no space shows an erased value. A restore needs that, since it may bring in a field's erasure that no space has had.
func (e *Eraser) Clean(ctx context.Context) error {
	if err := e.retell(ctx); err != nil {
		return err
	}
	var shards errgroup.Group
	for shard := range uint32(e.Shards.Count()) {
		shards.Go(func() error {
			names, err := routing.Ask(ctx, e.Shards, shard, readUnclean, struct{}{})
			for i := 0; i < len(names) && err == nil; i++ {
				_, err = routing.Call(ctx, e.Shards, names[i], finishMethod, names[i])
			}
			return err
		})
	}
	return shards.Wait()
}
