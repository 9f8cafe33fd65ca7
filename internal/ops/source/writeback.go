package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const (
	// roundRecords is about how many records one round of write-back takes.
	roundRecords = 1024
	// cursorsEvery is how often the cursors are stored while there is nothing to write back.
	cursorsEvery = time.Second
)

// A writeBack works in rounds, each of which has three stages:
//
//  1. It notes the version of each row whose record others may have changed, and sends a barrier through the stream.
//  2. Once that has come, the cluster has every change of those versions. It reads the records.
//  3. It writes what differs to the rows that still have those versions, with their shadows. The others wait for a later round.
type writeBack struct {
	// open is nil unless a round waits for its barrier, and next gathers the news meanwhile.
	open, next *round
	finished   time.Time
	// knowsLosses says that the feed has caught up once, and so has told of all that a restore has lost.
	knowsLosses bool
}

type round struct {
	leads   leads
	cursors map[string]string
	// own names the source's edits that the feed has brought, if some verdicts are open.
	own  []string
	asOf time.Time

	barrier string
	// rows has the version of each that exists, and earlier the details of those that were waiting already.
	rows    map[key]storedRow
	earlier map[key]string
}

func newWriteBack() writeBack { return writeBack{next: newRound()} }

func newRound() *round { return &round{leads: leads{}, cursors: map[string]string{}} }

func (w *writeBack) awaits(barrier string) bool { return w.open != nil && w.open.barrier == barrier }

// beginRound starts the next round, if it has work and the last has finished.
func (r *session) beginRound(ctx context.Context) (err error) {
	d := r.back.next
	if r.back.open != nil || len(d.leads) == 0 && time.Since(r.back.finished) < cursorsEvery {
		return nil
	}
	r.back.open, r.back.next = d, newRound()
	if len(d.leads) == 0 {
		return r.finishRound(ctx)
	}
	keys := slices.Collect(maps.Keys(d.leads))
	if d.earlier, err = r.details(ctx, toDatabase, keys); err != nil {
		return err
	}
	for k, detail := range d.earlier {
		d.leads[k] = decodeLead(detail).then(d.leads[k])
	}
	if d.rows, err = r.rowVersions(ctx, keys); err != nil {
		return err
	}
	d.barrier = rand.Text()
	return r.emit(ctx, d.barrier)
}

func (r *session) finishRound(ctx context.Context) error {
	d := r.back.open
	if err := r.noteApplied(ctx, d.own); err != nil {
		return err
	}
	candidates, err := r.readCandidates(ctx, d.leads)
	if err != nil {
		return err
	}
	var decisions []*decision
	for _, c := range candidates {
		decisions = append(decisions, c.decide())
	}
	failed, err := r.writeDecided(ctx, decisions, d.rows)
	if err != nil {
		return err
	}
	items, err := r.waitsOfItems(ctx, candidates)
	if err != nil {
		return err
	}
	c := r.begin()
	c.queue("SELECT set_config('synchronous_commit', 'off', true)") // if this is lost, the round is repeated and finds less to do
	r.updateLines(c, decisions, append(failed, items...))
	r.hurryHeld(c, decisions, d.earlier)
	for name, cursor := range d.cursors {
		r.space(name).Cursor = cursor
	}
	c.saveSpaces(slices.Collect(maps.Keys(d.cursors)))
	if r.back.open, r.back.finished = nil, time.Now(); !d.asOf.IsZero() {
		r.status.WrittenAsOf = d.asOf
	}
	return c.do(ctx)
}

// writeDecided makes parents before their children, and deletes them after. It returns the problems of the writes that took no effect.
func (r *session) writeDecided(ctx context.Context, decisions []*decision, rows map[key]storedRow) ([]problem, error) {
	var writes, removals []*write
	for _, d := range decisions {
		if d.write == nil {
			continue
		} else if d.write.version = rows[d.key].version; d.write.verb == remove {
			removals = append(removals, d.write)
		} else {
			writes = append(writes, d.write)
		}
	}
	if slices.Reverse(removals); len(writes)+len(removals) == 0 {
		return nil, nil
	} else if err := r.checkTables(ctx); err != nil { // or a write could undo a change that the stream has not brought
		return nil, err
	}
	return r.writeRows(ctx, append(writes, removals...))
}

// waitsOfItems has later rounds look at the items that have entered or left the lists of some records, or differ from their rows.
func (r *session) waitsOfItems(ctx context.Context, candidates []*candidate) ([]problem, error) {
	type group struct {
		space string
		table *table
	}
	groups, found := map[group][]shown{}, leads{}
	for _, c := range candidates {
		if g := (group{c.Space, c.table}); c.unread == nil {
			groups[g] = append(groups[g], shown{id: c.id, record: c.Record})
		}
	}
	for g, records := range groups {
		if err := (&comparison{session: r, name: g.space, leads: found}).compareLists(ctx, g.table, records); err != nil {
			return nil, err
		}
	}
	return r.waitsFor(ctx, found)
}

// updateLines makes the problems of a round's rows say how those now stand.
func (r *session) updateLines(c *commit, decisions []*decision, waits []problem) {
	var lines []problem
	var returned []*candidate // another restore may lose those values again
	ended := map[problemKind][]key{}
	for _, d := range decisions {
		if d.mustWait {
			waits = append(waits, d.waits(d.reason))
		}
		if d.unread != nil {
			continue
		}
		if d.isDeleted {
			lines = append(lines, problem{key: d.key, kind: deleted, reason: d.whyAbsent()})
		} else if d.Record != nil || d.write != nil {
			ended[deleted] = append(ended[deleted], d.key)
		}
		if d.isListed && (d.Record == nil || d.lead.names(lifeOf) && d.table.writesBack()) {
			ended[noRow] = append(ended[noRow], d.key)
		}
		if len(d.kept) < len(d.lost) {
			returned = append(returned, d.candidate)
		}
		if d.lost != nil && len(d.kept) == 0 {
			ended[restored] = append(ended[restored], d.key)
		} else if len(d.kept) < len(d.lost) {
			c.queue(`UPDATE @.problems SET detail = $4 WHERE ("table", id, kind) = ($1, $2, $3)`, d.table.name, c.charset.storedID(d.id), restored, c.charset.fit(encode(d.kept)))
		}
		if d.paysDelete {
			d.shadow.payDelete(r.state.Batches + 1)
			c.saveShadows(shadows{d.key: d.shadow}, []key{d.key})
			lines = append(lines, problem{key: d.key, kind: toCluster})
		} else if d.isForgotten() {
			d.shadow.Removed = nil
			c.saveShadows(shadows{d.key: d.shadow}, []key{d.key})
		} else if d.Absence == admin.Deleted && d.shadow.noteDeleted(d.table, d.Space) {
			c.saveShadows(shadows{d.key: d.shadow}, []key{d.key})
		}
	}
	c.savePositions(returned)
	waiting := joinWaits(waits)
	for _, d := range decisions {
		if _, isWaiting := waiting[d.key]; !isWaiting {
			ended[toDatabase] = append(ended[toDatabase], d.key)
		}
	}
	for kind, keys := range ended {
		c.resolve(kind, keys)
	}
	r.report(c, slices.AppendSeq(lines, maps.Values(waiting)))
}

// joinWaits makes one problem of all for which a record waits to be written, since only one is stored.
func joinWaits(waits []problem) map[key]problem {
	joined := map[key]problem{}
	for _, p := range waits {
		if first, isThere := joined[p.key]; isThere {
			p.reason, p.detail = cmp.Or(first.reason, p.reason), encode(decodeLead(first.detail).then(decodeLead(p.detail)))
		}
		joined[p.key] = p
	}
	return joined
}

func (c *candidate) waits(reason string) problem {
	return problem{c.key, toDatabase, reason, encode(c.lead)}
}

// hurryHeld has the rows that the cluster has refused tried again at once, if their records have just changed, or a lost one has returned.
func (r *session) hurryHeld(c *commit, decisions []*decision, earlier map[key]string) {
	var keys []key
	hasReturned := false
	for _, d := range decisions {
		if _, wasWaiting := earlier[d.key]; d.mustWait && !wasWaiting && len(d.shadow.Held) > 0 {
			keys = append(keys, d.key)
		}
		hasReturned = hasReturned || d.lost[lifeOf] != nil && d.lead.names(lifeOf)
	}
	if len(keys) > 0 {
		tables, ids := c.columnsOf(keys)
		c.queue(`UPDATE @.problems SET retry = now() WHERE kind = $1 AND ("table", id) IN (SELECT * FROM unnest($2::text[], $3::text[]))`, toCluster, tables, ids)
	}
	if hasReturned && r.status.Problems > 0 {
		c.queue("UPDATE @.problems SET retry = now(), tries = 0 WHERE kind = $1 AND detail = $2", toCluster, awaitsRecord)
	}
}
