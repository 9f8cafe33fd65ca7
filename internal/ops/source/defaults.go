package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A new row's defaults come round as the database's own change, although nobody has chosen them. If one replaces what somebody has
// typed meanwhile, the source settles that conflict for her. It does so before the batch counts as sent, so a crash cannot skip it.

// noteDefaults sets [shadow.Defaults] after an insert.
func (s *shadow) noteDefaults(w *write) {
	for _, c := range w.table.used {
		text := w.texts[c.name]
		if _, isGiven := w.columns[c.name]; isGiven || text == nil || c.path == "" || s.Values[c.path] != nil {
			continue
		} else if made, err := c.read(*text, w.zone); err == nil {
			if s.Defaults == nil {
				s.Defaults = values{}
			}
			s.Defaults[c.path] = made
		}
	}
}

// takeDefaults returns the paths at which a change, which replaces some values, only brings the row's defaults. No later one does.
func (s *shadow) takeDefaults(was values) (paths []string) {
	for path, v := range s.Defaults {
		if before, isChanged := was[path]; isChanged && before == nil && reflect.DeepEqual(s.Values[path], v) {
			paths = append(paths, path)
		}
	}
	s.Defaults = nil
	return paths
}

// withdrawDefaults keeps the lost side of each conflict that the batch has won with a default.
func (d *delivery) withdrawDefaults(ctx context.Context) error {
	var applied []int
	for i, v := range d.verdicts {
		if v != nil && v.Code == "" && v.At != nil && slices.ContainsFunc(d.Edits[i].Rows, func(row changedRow) bool { return len(row.Defaults) > 0 }) {
			applied = append(applied, i)
		}
	}
	return inParallel(ctx, applied, func(ctx context.Context, i int) error {
		err := d.withdrawDefaultsOf(ctx, d.Edits[i], cmp.Or(d.verdicts[i].Space, d.Edits[i].Space), *d.verdicts[i].At)
		if problem, ok := errors.AsType[*model.Problem](err); ok && problem.Status < http.StatusInternalServerError || admin.Is(err, model.Quarantined) {
			// To ask again would stop every row, so the conflict is left for people.
			return nil
		}
		return err
	})
}

func (d *delivery) withdrawDefaultsOf(ctx context.Context, e *edit, space string, at model.Cursor) error {
	var keeps []model.Edit
	before := at // a restored cluster takes no bare position
	before.Position--
	for after := &before; after != nil && after.Position <= at.Position; {
		page, err := admin.Get[model.Conflicts](ctx, d.Client, fmt.Sprintf("/v1/spaces/%s/conflicts?version=%d&after=%s", url.PathEscape(space), d.Version, after))
		if err != nil {
			return err
		}
		for _, c := range page.Conflicts {
			if c.Won.Position == at.Position && slices.ContainsFunc(e.Rows, func(row changedRow) bool { return d.isOverDefault(&c, &row) }) {
				keeps = append(keeps, model.Edit{Seq: uint64(len(keeps) + 1), Seen: at, Keep: &model.Keep{Conflict: c.Key, Side: "lost"}})
			}
		}
		after = page.Next
	}
	if len(keeps) == 0 {
		return nil
	}
	// The source's own numbers are the journal's, and its own edits are not written back.
	_, err := d.Client.Submit(ctx, space, model.Edits{Version: d.Version, Writer: "default-" + rand.Text(), Edits: keeps})
	return err
}

func (d *delivery) isOverDefault(c *model.Conflict, row *changedRow) bool {
	t := d.tables.named(row.Table)
	isChosen := func(path string) bool { return !slices.Contains(row.Defaults, path) }
	return t != nil && c.Collection == t.shape.Name && c.ID == row.ID && len(c.Fields) > 0 && !slices.ContainsFunc(c.Fields, isChosen)
}
