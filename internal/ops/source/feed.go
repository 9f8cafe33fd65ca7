package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A changed says how others may have changed a record. Its values are read later, so it may say too much.
type changed struct {
	Space    string `json:"space"`
	Position uint64 `json:"position"`
	// Fields are those that were written. IsStale says that any other may have changed too.
	Fields  []string `json:"fields,omitempty"`
	IsStale bool     `json:"isStale,omitempty"`
	// Parent is that of an item of a list.
	Parent    string `json:"parent,omitempty"`
	IsCreated bool   `json:"isCreated,omitempty"`
	IsDeleted bool   `json:"isDeleted,omitempty"`
	IsMoved   bool   `json:"isMoved,omitempty"`
	// HasMissed says that the feed has skipped edits, so that an item which is not in its list may have been deleted.
	HasMissed bool `json:"hasMissed,omitempty"`
	// Misses counts the writes that found the row changed.
	Misses int `json:"misses,omitempty"`
}

// then returns two changes as one.
func (a changed) then(b changed) changed {
	return changed{
		Space: cmp.Or(b.Space, a.Space), Position: max(a.Position, b.Position), Parent: cmp.Or(b.Parent, a.Parent), Misses: max(a.Misses, b.Misses),
		Fields:  slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Fields, b.Fields)))),
		IsStale: a.IsStale || b.IsStale, IsCreated: a.IsCreated || b.IsCreated, IsDeleted: a.IsDeleted || b.IsDeleted, IsMoved: a.IsMoved || b.IsMoved,
		HasMissed: a.HasMissed || b.HasMissed,
	}
}

// names reports whether a field, or the object that it is in, was written.
func (a changed) names(path string) bool {
	return slices.ContainsFunc(a.Fields, func(field string) bool { return field == path || strings.HasPrefix(path, field+".") })
}

// news is one line of the feed.
type news struct {
	space, cursor string
	changed       map[key]changed
	// own names one of the source's edits by its space and its number.
	own string
	// gap is the code of one, and trouble why the space cannot be read.
	gap     string
	trouble error
	asOf    time.Time
}

func (r *session) feedRequest() model.Follow {
	cursors := map[string]string{}
	for name, s := range r.spaces {
		if s.Cursor != "" {
			cursors[name] = s.Cursor
		}
	}
	return model.Follow{Feed: model.Feed{Version: r.Version, Fingerprint: r.state.Fingerprint, Spaces: r.tables.patterns(), Cursors: cursors}}
}

func readFeed(ctx context.Context, client *admin.Client, request model.Follow, writer string, tables mapping, to chan<- news) error {
	for line, err := range client.Events(ctx, request) {
		n := news{space: line.Space, cursor: line.Cursor}
		var problem model.Problem
		switch {
		case err != nil:
		case line.Type == model.EventProgress:
			n.asOf = line.Timestamp
		case line.Type == model.EventEdit:
			err = n.readEdit(line.Data, writer, tables)
		case line.Type == model.EventGap:
			err = json.Unmarshal(line.Data, &problem)
			n.gap = problem.Code
		case line.Type == model.EventProblem:
			err = json.Unmarshal(line.Data, &problem)
			n.trouble = fmt.Errorf("%s is not being written back: %w", line.Space, &problem)
		}
		if err != nil {
			return err
		}
		select {
		case to <- n:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (n *news) readEdit(data []byte, writer string, tables mapping) error {
	var origin struct {
		Author string `json:"author"`
		Via    string `json:"via"`
		Seq    uint64 `json:"seq"`
	}
	if _, err := json.Parse(data, &origin, 0); err != nil {
		return err
	} else if origin.Author == writer {
		n.own = fmt.Sprint(cmp.Or(origin.Via, n.space), " ", origin.Seq)
		return nil
	}
	var edit model.Change
	if err := json.Unmarshal(data, &edit); err != nil {
		return err
	}
	n.changed = map[key]changed{}
	note := func(t *table, id string, c changed) {
		c.Space, c.Position = n.space, edit.Position
		n.changed[key{t.name, id}] = n.changed[key{t.name, id}].then(c)
	}
	isMove := edit.MovedTo != "" || edit.MovedFrom != ""
	for _, op := range edit.Ops {
		if t := tables.filling(op.Collection); t != nil && isMove && t.parent == nil {
			isFromOutside := edit.MovedFrom != "" && t.space.read(edit.MovedFrom) == nil
			note(t, op.ID, changed{IsMoved: true, IsCreated: isFromOutside, IsStale: isFromOutside})
		} else if t != nil && !isMove {
			note(t, op.ID, changed{
				Fields: slices.Collect(maps.Keys(op.Set)), Parent: op.Parent,
				IsCreated: op.Op == lens.Create.String(), IsDeleted: op.Op == lens.Delete.String(),
			})
		}
	}
	for _, place := range edit.Stale { // a whole collection is named for the sake of its lists, whose items have ops of their own
		if t := tables.filling(place.Collection); t != nil && place.ID != "" && !isMove {
			note(t, place.ID, changed{IsStale: true})
		}
	}
	return nil
}

// takeNews adds what has come to the next round of write-back.
func (r *session) takeNews(ctx context.Context, n news, more <-chan news) error {
	for taken := 0; ; n, taken = <-more, taken+1 {
		if err := r.takeLine(ctx, n); err != nil || len(more) == 0 || taken == cap(more) || len(r.back.next.changed) >= roundRecords {
			return err
		}
	}
}

func (r *session) takeLine(ctx context.Context, n news) error {
	next := r.back.next
	if !n.asOf.IsZero() {
		next.asOf = n.asOf
	} else if n.trouble != nil {
		r.Observer.Trouble(n.trouble)
	}
	if n.cursor == "" {
		return nil
	}
	at, err := model.ParseCursor(n.cursor)
	if err != nil {
		return err
	} else if at.Epoch != r.state.Epoch {
		return errRestored
	}
	if n.own != "" && r.status.Problems > 0 {
		next.own = append(next.own, n.own)
	}
	for k, c := range n.changed {
		next.add(k, c)
	}
	switch next.cursors[n.space] = n.cursor; n.gap {
	case "":
		return nil
	case model.Restored.Code:
		return r.noteLosses(ctx, n.space, at)
	}
	return r.sweep(ctx, n.space, true)
}

// noteLosses lists the rows that have had edits written back which a space has lost. They keep their values, and the edits may return.
func (r *session) noteLosses(ctx context.Context, name string, kept model.Cursor) error {
	if r.space(name).Planned > 0 {
		if last, err := r.lastDecided(ctx, name); err != nil {
			return err
		} else if last < r.space(name).Decided {
			return errRestored
		}
	}
	rows, _ := r.conn.Query(ctx, r.sql(`SELECT "table", id FROM @.written WHERE space = $1 AND position > $2`), name, kept.Position)
	keys, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (k key, err error) {
		err = row.Scan(&k.table, &k.id)
		return k, err
	})
	all := shadows{}
	if err == nil {
		err = r.loadShadows(ctx, all, keys)
	}
	if err != nil {
		return err
	}
	var problems []problem
	for _, k := range keys {
		if t := r.tables.named(k.table); t != nil {
			const reason = "a restore has lost edits that the row has. They come back when their devices do"
			problems = append(problems, problem{k, restored, reason, encode(t.writtenBack(all[k].Values))})
		}
	}
	r.space(name).Cursor = kept.String()
	c := r.begin()
	r.report(c, problems)
	c.queue("DELETE FROM @.written WHERE space = $1 AND position > $2", name, kept.Position)
	c.saveSpaces([]string{name})
	return c.do(ctx)
}

// writtenBack returns those of a row's values that write-back can change.
func (t *table) writtenBack(all values) values {
	some := values{lifeOf: all[lifeOf]}
	for _, c := range t.used {
		if c.isWrittenBack && all[lifeOf] == live {
			some[c.path] = all[c.path]
		}
	}
	return some
}

// sweep compares all the records of a space with their shadows, and has write-back look at those that differ.
// If the feed has missed edits, so it does at the records that have no row, and at the items that have left their lists.
func (r *session) sweep(ctx context.Context, name string, hasMissed bool) error {
	for _, t := range r.tables {
		if t.shape.List != nil || !slices.ContainsFunc(r.tables, func(other *table) bool { return other.writesBack() && (other == t || other.descendsFrom(t)) }) {
			continue
		}
		for after := new(string); after != nil; {
			page, at, err := r.Client.Records(ctx, name, t.shape.Name, r.Version, *after)
			if err == nil {
				err = r.sweepPage(ctx, t, page.Records, changed{Space: name, Position: at.Cursor.Position, IsStale: true, IsCreated: hasMissed, IsMoved: hasMissed, HasMissed: hasMissed})
			}
			if err != nil {
				return err
			}
			after = page.Next
		}
	}
	return nil
}

func (r *session) sweepPage(ctx context.Context, t *table, records []model.Document, how changed) error {
	keys, all := t.keysOf(records), shadows{}
	if err := r.loadShadows(ctx, all, keys); err != nil {
		return err
	}
	waiting, err := r.details(ctx, toDatabase, keys)
	if err != nil {
		return err
	}
	var problems []problem
	for i, k := range keys {
		row := all[k].Values
		differs := func(c *column) bool {
			return c.isWrittenBack && !importer.Same(c.fieldType, row[c.path], valueAt(records[i], c.path))
		}
		if len(r.tables.listsOf(t)) > 0 || slices.ContainsFunc(t.used, differs) || how.IsMoved && row[spaceOf] != how.Space {
			problems = append(problems, problem{key: k, kind: toDatabase, detail: encode(decodeChanged(waiting[k]).then(how))})
		}
	}
	c := r.begin()
	r.report(c, problems)
	return c.do(ctx)
}

// listsOf returns the tables that fill the lists of a table's records, and are written back.
func (m mapping) listsOf(t *table) mapping {
	return slices.DeleteFunc(slices.Clone(m), func(other *table) bool { return other.parent != t || other.shape.List == nil || !other.writesBack() })
}

func decodeChanged(detail string) (c changed) {
	_ = json.Unmarshal([]byte(detail), &c) // a row with no problem has no detail
	return c
}

func valueAt(record map[string]any, path string) any {
	var v any = record
	for name := range strings.SplitSeq(path, ".") {
		object, _ := v.(map[string]any)
		v = object[name]
	}
	return v
}
