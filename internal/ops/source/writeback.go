package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
)

const (
	// roundRecords is about how many records one round of write-back takes.
	roundRecords = 1024
	// cursorsEvery is how often the cursors are stored while there is nothing to write back.
	cursorsEvery = time.Second
)

// A writeBack works in rounds, each of which has three stages:
//
//  1. It notes the version of each row whose record others have changed, and sends a barrier through the stream.
//  2. Once that has come, the cluster has every change of those versions. It reads the records.
//  3. It writes what differs to the rows that still have those versions, with their shadows. The others wait for a later round.
type writeBack struct {
	// open is nil unless a round waits for its barrier, and next gathers the news meanwhile.
	open, next *round
	finished   time.Time
}

type round struct {
	changed map[key]changed
	cursors map[string]string
	// own names the source's edits that the feed has brought, if some may have been undecided.
	own  []string
	asOf time.Time

	barrier string
	// versions has the xmin of each row that exists.
	versions map[key]string
}

func newWriteBack() writeBack { return writeBack{next: newRound()} }

func newRound() *round { return &round{changed: map[key]changed{}, cursors: map[string]string{}} }

func (d *round) add(k key, c changed) { d.changed[k] = d.changed[k].then(c) }

func (w *writeBack) awaits(barrier string) bool { return w.open != nil && w.open.barrier == barrier }

// beginRound starts the next round, if it has work and the last has finished.
func (r *session) beginRound(ctx context.Context) error {
	d := r.back.next
	if r.back.open != nil || len(d.changed) == 0 && time.Since(r.back.finished) < cursorsEvery {
		return nil
	}
	r.back.open, r.back.next = d, newRound()
	if len(d.changed) == 0 {
		return r.finishRound(ctx)
	}
	keys := slices.Collect(maps.Keys(d.changed))
	earlier, err := r.details(ctx, toDatabase, keys)
	if err != nil {
		return err
	}
	for k, detail := range earlier {
		d.changed[k] = decodeChanged(detail).then(d.changed[k])
	}
	if d.versions, err = r.rowVersions(ctx, keys); err != nil {
		return err
	}
	d.barrier = rand.Text()
	return r.emit(ctx, d.barrier)
}

// A candidate is a record as it now is, with all that decides what is written to its row.
type candidate struct {
	key
	table   *table
	changed changed
	record  model.Document // nil if there is none
	space   string
	// isInParent says that the record is an item of the list of [changed.Parent].
	isInParent bool
	shadow     *shadow
	// lost has the row's values when a restore lost edits that it had, or is nil.
	lost values
	// isUndecided says that the cluster still holds one of the source's edits to the record.
	isUndecided bool
}

func (r *session) finishRound(ctx context.Context) error {
	d := r.back.open
	candidates, err := r.readCandidates(ctx, d)
	if err != nil {
		return err
	}
	var writes []*write
	var problems []problem
	settled := map[problemKind][]key{}
	for _, c := range candidates {
		w, mustWait := c.decide()
		if mustWait {
			problems = append(problems, c.waits(""))
		} else {
			settled[toDatabase] = append(settled[toDatabase], c.key)
		}
		if w != nil {
			w.version = d.versions[c.key]
			writes = append(writes, w)
		}
		if c.record != nil {
			settled[deleted] = append(settled[deleted], c.key)
		} else if c.changed.IsDeleted && c.shadow.Values[lifeOf] == live && w == nil && !mustWait {
			problems = append(problems, problem{key: c.key, kind: deleted, reason: "its record has been deleted. Restore the record, or delete the row"})
		}
		if c.lost != nil && c.hasReturned() {
			settled[restored] = append(settled[restored], c.key)
		}
	}
	failed, err := r.writeRows(ctx, writes)
	if err != nil {
		return err
	}
	items, err := r.itemsOfStale(ctx, candidates)
	if err != nil {
		return err
	}
	problems = joinWaits(slices.Concat(failed, problems, items))
	isWaiting := map[key]bool{}
	for _, p := range problems {
		isWaiting[p.key] = isWaiting[p.key] || p.kind == toDatabase
	}
	settled[toDatabase] = slices.DeleteFunc(settled[toDatabase], func(k key) bool { return isWaiting[k] })

	c := r.begin()
	c.queue("SELECT set_config('synchronous_commit', 'off', true)") // if this is lost, the round is repeated and finds less to do
	for kind, keys := range settled {
		c.resolve(kind, keys)
	}
	if len(d.own) > 0 {
		c.queue("DELETE FROM @.problems WHERE kind = $1 AND detail = ANY($2)", undecided, d.own)
	}
	if r.status.Problems > 0 && slices.ContainsFunc(candidates, func(c *candidate) bool { return c.changed.IsCreated && c.lost != nil }) {
		c.queue("UPDATE @.problems SET retry = now(), tries = 0 WHERE kind = $1 AND detail = $2", toCluster, awaitsRecord)
	}
	r.report(c, problems)
	for name, cursor := range d.cursors {
		r.space(name).Cursor = cursor
	}
	c.saveSpaces(slices.Collect(maps.Keys(d.cursors)))
	if r.back.open, r.back.finished = nil, time.Now(); !d.asOf.IsZero() {
		r.status.WrittenAsOf = d.asOf
	}
	return c.do(ctx)
}

// joinWaits makes one problem of all for which a record waits to be written, since only one is stored.
func joinWaits(problems []problem) (joined []problem) {
	at := map[key]int{}
	for _, p := range problems {
		if i, isThere := at[p.key]; isThere && p.kind == toDatabase {
			first := &joined[i]
			first.reason, first.detail = cmp.Or(first.reason, p.reason), encode(decodeChanged(first.detail).then(decodeChanged(p.detail)))
			continue
		} else if p.kind == toDatabase {
			at[p.key] = len(joined)
		}
		joined = append(joined, p)
	}
	return joined
}

// readCandidates returns the round's records, parents first.
func (r *session) readCandidates(ctx context.Context, d *round) (candidates []*candidate, _ error) {
	if len(d.changed) == 0 {
		return nil, nil
	}
	keys, all := slices.Collect(maps.Keys(d.changed)), shadows{}
	if err := r.loadShadows(ctx, all, keys); err != nil {
		return nil, err
	}
	lost, err := r.details(ctx, restored, keys)
	if err != nil {
		return nil, err
	}
	held, err := r.details(ctx, undecided, keys)
	if err != nil {
		return nil, err
	}
	for _, k := range keys {
		c := &candidate{key: k, table: r.tables.named(k.table), changed: d.changed[k], shadow: all[k], isUndecided: held[k] != ""}
		if detail, isLost := lost[k]; isLost {
			_ = json.Unmarshal([]byte(detail), &c.lost) // an operator may have spoiled it, which is as good as deleting it
		}
		candidates = append(candidates, c)
	}
	slices.SortFunc(candidates, func(a, b *candidate) int { return a.table.depth() - b.table.depth() })
	return candidates, inParallel(ctx, candidates, r.readRecord)
}

func (r *session) readRecord(ctx context.Context, c *candidate) error {
	t := c.table
	record, space, at, err := r.Client.Locate(ctx, c.changed.Space, t.shape.Name, c.id, r.Version)
	if err != nil {
		return err
	} else if at.Cursor.Epoch != r.state.Epoch {
		return errRestored
	} else if c.record, c.space = record, space; space != c.changed.Space {
		c.changed.Space, c.changed.Position = space, at.Cursor.Position
	}
	if record == nil || t.shape.List == nil || c.changed.Parent == "" || c.changed.Parent == c.shadow.Values[parentOf] && c.shadow.Values[lifeOf] == live {
		return nil
	}
	parent, _, err := r.Client.Record(ctx, space, t.parent.shape.Name, c.changed.Parent, r.Version)
	c.isInParent = slices.Contains(itemsIn(parent, t), c.id)
	return err
}

// itemsIn returns the ids in one of a record's lists.
func itemsIn(record model.Document, list *table) (ids []string) {
	items, _ := valueAt(record, list.shape.List.Path).([]any)
	for _, item := range items {
		fields, _ := item.(map[string]any)
		ids = append(ids, values(fields).text("id"))
	}
	return ids
}

// itemsOfStale has later rounds look at the items that have entered or left the lists of stale records, or differ from their rows.
func (r *session) itemsOfStale(ctx context.Context, candidates []*candidate) (problems []problem, _ error) {
	for _, c := range candidates {
		for _, list := range r.tables.listsOf(c.table) {
			if c.record == nil || !c.changed.IsStale {
				continue
			}
			rows, _ := r.conn.Query(ctx, r.sql(`SELECT id FROM @.shadows WHERE "table" = $1 AND parent = $2`), list.name, c.id)
			ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
			if err != nil {
				return nil, err
			}
			var keys []key
			for _, id := range slices.Compact(slices.Sorted(slices.Values(append(ids, itemsIn(c.record, list)...)))) {
				keys = append(keys, key{list.name, id})
			}
			waiting, err := r.details(ctx, toDatabase, keys)
			if err != nil {
				return nil, err
			}
			for _, k := range keys {
				how := changed{Space: c.space, Position: c.changed.Position, Parent: c.id, IsStale: true, IsCreated: true, HasMissed: c.changed.HasMissed}
				problems = append(problems, problem{key: k, kind: toDatabase, detail: encode(decodeChanged(waiting[k]).then(how))})
			}
		}
	}
	return problems, nil
}

func (c *candidate) waits(reason string) problem {
	return problem{c.key, toDatabase, reason, encode(c.changed)}
}

// hasReturned reports whether the record has the values again that a restore had lost.
func (c *candidate) hasReturned() bool {
	if c.record == nil || c.lost[lifeOf] != live {
		return c.record == nil && c.lost[lifeOf] != live
	}
	return !slices.ContainsFunc(c.table.used, func(column *column) bool {
		return column.isWrittenBack && !importer.Same(column.fieldType, c.lost[column.path], valueAt(c.record, column.path))
	})
}

// decide returns what is to be written, or nil. Some of it must wait if the cluster has yet to take the row's own change of the same thing.
func (c *candidate) decide() (_ *write, mustWait bool) {
	life := c.shadow.Values[lifeOf]
	if _, isHeld := c.shadow.Held[lifeOf]; isHeld || c.isUndecided || len(c.shadow.Deferred) > 0 || !c.table.writesBack() {
		return nil, c.table.writesBack()
	}
	// What a restore has lost is written only when an edit names it, so that the row keeps its values until then.
	mayBeLost := c.lost != nil && len(c.changed.Fields) == 0
	isDeleted := c.changed.IsDeleted || c.changed.HasMissed && c.lost == nil && c.table.shape.List != nil
	switch {
	case c.record == nil && life == live && isDeleted && c.table.parent != nil:
		return &write{candidate: c, verb: remove, values: values{lifeOf: gone}}, false
	case c.record == nil || life != live && mayBeLost:
		return nil, false
	case life == gone || life == nil && c.changed.IsCreated:
		return c.insertion(), false
	case life == nil:
		return nil, false
	}
	return c.update()
}

func (c *candidate) insertion() *write {
	t := c.table
	w := &write{candidate: c, verb: insert, values: values{lifeOf: live, spaceOf: c.space}, columns: map[string]any{}}
	for _, column := range t.used {
		if v := valueAt(c.record, column.path); column.path != "" {
			if w.values[column.path] = v; v != nil { // so that the column has its default
				w.columns[column.name] = v
			}
		}
	}
	switch {
	case t.parent == nil:
		if w.locators = t.space.read(c.space); w.locators == nil {
			return nil
		}
	case t.shape.List == nil:
		w.values[parentOf] = w.values[t.parentKey[0].path]
	case c.isInParent:
		w.values[parentOf], w.locators = c.changed.Parent, keyOf(t.parentKey, c.changed.Parent)
	default: // a later edit has given it another parent
		return nil
	}
	return w
}

func (c *candidate) update() (_ *write, mustWait bool) {
	t, row := c.table, c.shadow
	w := &write{candidate: c, verb: update, values: values{}, columns: map[string]any{}}
	isFree := func(name, column string) bool {
		_, isHeld := row.Held[name]
		mustWait = mustWait || isHeld || row.Unreadable[column] != ""
		return !isHeld && row.Unreadable[column] == ""
	}
	for _, column := range t.used {
		v := valueAt(c.record, column.path)
		isChanged := column.isWrittenBack && (c.changed.names(column.path) || c.changed.IsStale && c.lost == nil)
		if isChanged && isFree(column.path, column.name) && !importer.Same(column.fieldType, row.Values[column.path], v) {
			w.values[column.path], w.columns[column.name] = v, v
		}
	}
	if t.parent == nil && c.changed.IsMoved && c.space != row.Values[spaceOf] && isFree(spaceOf, spaceOf) {
		w.locators = t.space.read(c.space)
	} else if c.isInParent && c.changed.Parent != row.Values[parentOf] && isFree(parentOf, parentOf) {
		w.values[parentOf], w.locators = c.changed.Parent, keyOf(t.parentKey, c.changed.Parent)
	}
	if len(w.columns) == 0 && len(w.locators) == 0 {
		return nil, mustWait
	}
	return w, mustWait
}
