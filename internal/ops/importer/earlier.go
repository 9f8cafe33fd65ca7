package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// writerPrefix begins the name under which each run writes, so a record's history shows what imports have given it.
const writerPrefix = "import-"

// judgeDifference notes whether a row that differs from its record brings values that no import has stored.
// One such row decides the run, so no further history is read.
func (r *run) judgeDifference(ctx context.Context, it *item) error {
	if len(it.differs) == 0 || r.hasUnwritten.Load() {
		return nil
	}
	imported, err := r.asImported(ctx, it)
	if err != nil {
		return err
	}
	changed := slices.Collect(maps.Keys(r.changes(it, imported)))
	if imported == nil || slices.ContainsFunc(it.differs, func(path string) bool { return slices.Contains(changed, path) }) {
		r.hasUnwritten.Store(true)
	}
	return nil
}

// asImported returns, by path, what imports last wrote to a row's record. It is nil unless the history shows that one created it.
func (r *run) asImported(ctx context.Context, it *item) (record map[string]any, err error) {
	err = r.eachEvent(ctx, it, func(event *model.Event) {
		if !strings.HasPrefix(event.Author, writerPrefix) || event.Translated == nil {
			return
		}
		op := event.Translated.NamedOp
		if record == nil && op.Op == lens.Create.String() && op.Collection == r.Collection {
			record = r.emptyRecord()
		}
		if record != nil {
			r.replay(record, op)
		}
	})
	return record, err
}

// leaveToFormulas takes out of some changes each empty cell whose field still follows a formula, as it would in a new record.
func (r *run) leaveToFormulas(ctx context.Context, it *item, changed map[string]any) error {
	following := slices.DeleteFunc(slices.Collect(maps.Keys(changed)), func(path string) bool {
		given, _ := valueAt(it.op.Set, path)
		return given != nil || r.computed[path] == nil
	})
	if len(following) == 0 {
		return nil
	}
	err := r.eachEvent(ctx, it, func(event *model.Event) {
		table := r.t.Catalog().Version(cmp.Or(event.Version, r.Version)).Table(event.Written.Collection)
		for i := 0; table != nil && i < len(table.Fields); i++ {
			if v, _ := valueAt(event.Written.Set, table.Fields[i].Path); v != nil {
				following = slices.DeleteFunc(following, func(path string) bool { return slices.Contains(r.computed[path], r.t.Slot(table.Fields[i].Slot)) })
			}
		}
	})
	for _, path := range following {
		delete(changed, path)
	}
	return err
}

// eachEvent visits the history of a row's record, oldest first.
func (r *run) eachEvent(ctx context.Context, it *item, visit func(*model.Event)) error {
	for after := new(model.Cursor); after != nil; {
		page, err := r.Client.History(ctx, it.space, r.Collection, it.op.ID, r.Version, after.Position)
		if admin.Is(err, model.NoRecord) {
			return nil
		} else if err != nil {
			return err
		}
		for i := range page.History {
			visit(&page.History[i])
		}
		after = page.Next
	}
	return nil
}

func (r *run) emptyRecord() map[string]any {
	record := map[string]any{}
	for _, field := range r.fields {
		if slot := r.slots[field.Path]; slot != nil {
			record[field.Path] = slot.Default
		} else if field.Kind == schema.JSON && r.isList(field.Path) {
			record[field.Path] = []any{}
		}
	}
	return record
}

// replay applies an import's op. It follows a list only while items are appended, and after that the list equals no row's.
func (r *run) replay(record map[string]any, op lens.NamedOp) {
	path, isItem := strings.CutPrefix(op.Collection, r.Collection+".")
	items, isFollowed := record[path].([]any)
	switch {
	case !isItem:
		for _, field := range r.fields {
			if v, given := valueAt(op.Set, field.Path); given {
				record[field.Path] = v
			}
		}
	case isFollowed && op.Op == lens.Create.String() && op.Position == "":
		item := map[string]any{"id": op.ID}
		maps.Copy(item, op.Set)
		record[path] = append(items, item)
	default:
		record[path] = nil
	}
}
