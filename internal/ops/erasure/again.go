package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Again has some listed erasures made again, and returns the error of each. The list has each child that went with its parent, and a
// recovered cluster may give that parent others. So each record is erased alone, and one that is refused is tried again once others have gone.
func Again(all []model.Erasure, erase func(model.Erasure, model.Erase) error) []error {
	failures, due := make([]error, len(all)), make([]int, len(all))
	spared := map[[2]string][]string{} // the cluster may have a record in another space than the one where it gave an item away
	for i, e := range all {
		due[i], spared[[2]string{e.Collection, e.ID}] = i, append(spared[[2]string{e.Collection, e.ID}], e.Spared...)
	}
	for {
		var refused []int
		for _, i := range due {
			e := all[i]
			failures[i] = erase(e, model.Erase{
				Reserve: true, Home: e.Home, Succeeds: e.Succeeds,
				Epoch: e.Epoch, Inferred: e.Inferred, Childless: true, Spared: spared[[2]string{e.Collection, e.ID}],
			})
			if problem, ok := errors.AsType[*model.Problem](failures[i]); ok && problem.Code == model.Refused.Code && e.Field == "" {
				refused = append(refused, i)
			}
		}
		if len(refused) == len(due) {
			return failures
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
	}
}

// Repeat makes those of some erasures that the cluster lacks.
func (e *Eraser) Repeat(ctx context.Context, wanted []model.Erasure) error {
	for from := new(Place); from != nil && len(wanted) > 0; {
		page, next, err := e.List(ctx, *from)
		if err != nil {
			return err
		}
		wanted, from = model.Lacking(page, wanted), next
	}
	return errors.Join(Again(wanted, func(listed model.Erasure, how model.Erase) error {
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
	})...)
}
