package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An edit takes at most editRows rows, and ends once its JSON has editBytes. Both are well within the cluster's limits.
const editRows, editBytes = 1024, 256 << 10

// A planning turns some events into a batch.
type planning struct {
	*session
	batch   *batch
	shadows shadows
	// before has what the cluster has of each row that an event names, and touched has those rows in order.
	before  map[key]values
	touched []touch
	// together joins the families that must be in one edit, if they are in one space.
	together map[key]key
	problems []problem
	planned  []step
	// writes has what is to be committed, and basis is the store's shadowCommits when the shadows were read.
	writes *commit
	basis  int64
}

type touch struct {
	key
	table *table
	// transactions are those that have changed the row.
	transactions []uint64
	// wasHeld says that the cluster has refused the row before.
	wasHeld bool
	// firstSpace is where its step must be sent, if that is not where its parent is. See [planning.findFirstSpaces].
	firstSpace string
	// change is nil unless it could be worked out from this row alone.
	change *change
}

// A change has the ops for one record as JSON, and the values that they replace.
type change struct {
	ops []string
	was values
}

func changeOf(t *table, id string, before values, row *shadow) *change {
	c := &change{was: replaced(before, row.Values)}
	if len(c.was) > 0 {
		for _, op := range opsFor(t, id, before, row, c.was) {
			c.ops = append(c.ops, encode(op))
		}
	}
	return c
}

// A step is what one row adds to a batch.
type step struct {
	*touch
	space    string
	ops      []string // as JSON
	was      values
	isDelete bool
	// family is the first ancestor of the row.
	family key
}

// plan works out a batch that has the net change of each row. It changes nothing, so it may run while the last batch is being sent.
func (r *session) plan(ctx context.Context, events []event) (*planning, error) {
	p := &planning{
		session: r, batch: &batch{number: r.state.Batches + 1}, basis: r.shadowCommits, writes: r.begin(),
		shadows: shadows{}, before: make(map[key]values, len(events)), together: map[key]key{},
	}
	if err := p.apply(ctx, events); err != nil {
		return nil, err
	} else if err := p.loadAncestors(ctx, p.shadows, p.known); err != nil {
		return nil, err
	} else if err := p.findFirstSpaces(ctx); err != nil {
		return nil, err
	}
	p.adoptRecordsElsewhere()
	steps, level := p.steps()
	p.planned = steps
	p.gather(steps)

	var all []key
	ended := map[problemKind][]key{toCluster: level}
	for _, row := range p.touched {
		all = append(all, row.key)
		for _, kind := range p.linesEnded(row.key) {
			ended[kind] = append(ended[kind], row.key)
		}
	}
	p.writes.saveShadows(p.shadows, all)
	for kind, keys := range ended {
		p.writes.resolve(kind, keys)
	}
	p.writes.saveBatch(p.batch)
	return p, nil
}

// linesEnded returns the kinds of problem that a row can no longer have, since it has been deleted or inserted.
func (p *planning) linesEnded(k key) []problemKind {
	switch s := p.shadows[k]; {
	case s.Values[lifeOf] != live && p.before[k][lifeOf] == live:
		return []problemKind{deleted, restored, moved}
	case s.Values[lifeOf] != live:
		return []problemKind{deleted}
	case s.stored == "" && p.status.Problems > 0:
		return []problemKind{noRow}
	}
	return nil
}

// isCurrent reports whether the shadows and the numbers are still those from which the batch was planned.
func (p *planning) isCurrent() bool {
	return p.basis == p.shadowCommits && p.batch.number == p.state.Batches+1
}

// commit stores the batch, with the shadows and the state. It may have no edits.
func (p *planning) commit(ctx context.Context) error {
	if err := p.tellOfShortSums(ctx, p.planned); err != nil {
		return err
	}
	for _, s := range p.planned {
		if s.was[lifeOf] == gone && p.tables.writesBackBelow(s.table) { // the feed does not name the children that come back with it
			p.doubt(s.space)
		}
	}
	p.state.Batches = p.batch.number
	numbers := p.batch.numbers()
	for name, span := range numbers {
		p.space(name).Planned = span[1]
	}
	p.report(p.writes, p.problems)
	p.writes.saveSpaces(slices.Collect(maps.Keys(numbers)))
	p.writes.saveState()
	return p.writes.do(ctx)
}

// steps returns one for each row whose record can be changed, and the rows that need none. The changes of any others are held.
func (p *planning) steps() (steps []step, level []key) {
	for _, row := range p.touched {
		if shadow := p.shadows[row.key]; len(shadow.Deferred) > 0 {
			defer shadow.aimAtPart(p.before[row.key], p.batch.number)()
		}
	}
	onAllCores(len(p.touched), func(i int) {
		row := &p.touched[i]
		if shadow := p.shadows[row.key]; row.table.parent == nil && shadow.Values[lifeOf] == live {
			row.change = changeOf(row.table, row.id, p.before[row.key], shadow)
		}
	})
	for i := range p.touched {
		row := &p.touched[i]
		shadow := p.shadows[row.key]
		switch s, err := p.stepFor(row); {
		case err != nil:
			shadow.hold(replaced(p.before[row.key], shadow.Values), p.batch.number)
			p.problems = append(p.problems, problem{key: row.key, kind: toCluster, reason: err.Error()})
		case s != nil:
			steps = append(steps, *s)
		case len(shadow.Deferred) > 0:
			shadow.Deferred = shadow.Deferred[1:]
			p.problems = append(p.problems, problem{key: row.key, kind: toCluster})
		default:
			level = append(level, row.key)
		}
	}
	return steps, level
}

// apply brings the shadows up to the events.
func (p *planning) apply(ctx context.Context, events []event) error {
	var keys []key
	for _, e := range events {
		if keys = append(keys, key{e.table.name, e.id}); e.formerID != "" {
			keys = append(keys, key{e.table.name, e.formerID})
		}
	}
	if err := p.loadShadows(ctx, p.shadows, keys); err != nil {
		return err
	}
	isAlone := p.listRows(events)
	before, twins := make([]values, len(p.touched)), make([][]twin, len(p.touched))
	onAllCores(len(p.touched), func(i int) {
		s := p.shadows[p.touched[i].key]
		before[i], p.touched[i].wasHeld = s.known(), len(s.Held)+len(s.Unreadable)+len(s.Deferred) > 0
		s.Held, twins[i] = nil, s.Twins
	})
	for i := range p.touched {
		p.before[p.touched[i].key] = before[i]
	}
	onAllCores(len(events), func(i int) {
		events[i].table.convert(events[i].row, p.Zone)
		if isAlone[i] {
			p.applyOne(&events[i])
		}
	})
	for i := range events {
		if !isAlone[i] {
			p.applyOne(&events[i])
		}
	}
	for i := range events {
		if k := (key{events[i].table.name, events[i].id}); events[i].action != retried {
			p.shadows[k].checkArrival(p.before[k], p.state.Epoch)
		}
	}
	for i, row := range p.touched {
		p.shadows[row.key].updateUnshared(row.table, before[i], p.swaps.newTo(row.key, twins[i], p.state.NewSums))
	}
	return nil
}

// checkArrival is for a row that the stream has brought since a move was written to it. If that has another space after all,
// as when a trigger has kept the old one, the record must be fetched from where it went. A restore may have lost the move, so it is then the row's own.
func (s *shadow) checkArrival(known values, epoch uint64) {
	if s.ArrivedIn != epoch {
		s.Arrived, s.ArrivedIn = "", 0
	} else if s.Arrived != "" && s.Arrived != s.Values[spaceOf] {
		known[spaceOf], s.Arrived = s.Arrived, ""
	}
}

// listRows lists the rows that some events name. It reports which events depend on no earlier one, and so can be applied in any order.
func (p *planning) listRows(events []event) (isAlone []bool) {
	isAlone, p.touched = make([]bool, len(events)), make([]touch, 0, len(events))
	at := make(map[key]int, len(events))
	note := func(e *event, id string) (isFirst bool) {
		k := key{e.table.name, id}
		i, isKnown := at[k]
		if !isKnown {
			i = len(p.touched)
			at[k], p.touched = i, append(p.touched, touch{key: k, table: e.table})
		}
		p.touched[i].transactions = append(p.touched[i].transactions, e.transaction)
		return !isKnown
	}
	for i := range events {
		e := &events[i]
		isAlone[i] = note(e, e.id)
		if e.formerID != "" {
			note(e, e.formerID)
			isAlone[i] = false
		}
	}
	return isAlone
}

func (p *planning) applyOne(e *event) {
	s := p.shadows[key{e.table.name, e.id}]
	if e.formerID != "" { // the new row has the large values of the old
		former := p.shadows[key{e.table.name, e.formerID}]
		s.Values, s.Locators, s.Unreadable = maps.Clone(former.Values), maps.Clone(former.Locators), maps.Clone(former.Unreadable)
		former.Values[lifeOf], former.Unreadable = gone, nil
	}
	switch e.action {
	case stored:
		s.take(e.table, e.row, p.Zone)
		s.Twins = e.twins
	case removed:
		s.Values[lifeOf], s.Unreadable = gone, nil
	}
}

// loadAncestors loads the shadows of the rows' parents, old and new, and of theirs.
func (r *session) loadAncestors(ctx context.Context, rows shadows, known func(key) values) error {
	for _, t := range slices.Backward(r.tables) {
		if t.parent == nil {
			continue
		}
		var parents []key
		for k, s := range rows {
			if k.table == t.name {
				parents = append(parents, t.parentKeyIn(s.Values), t.parentKeyIn(known(k)))
			}
		}
		if err := r.loadShadows(ctx, rows, parents); err != nil {
			return err
		}
	}
	return nil
}

// known returns what the cluster has of a row, before this batch.
func (p *planning) known(k key) values {
	if before := p.before[k]; before != nil {
		return before
	}
	return p.shadows[k].known()
}

// locate returns the first ancestor of a record, and the space in which it is before this batch's moves, or is to be created.
func (p *planning) locate(t *table, id string) (root key, space string) {
	k := key{t.name, id}
	at := p.known(k)
	if at[lifeOf] == nil {
		at = p.shadows[k].Values
	}
	if t.parent == nil {
		return k, at.text(spaceOf)
	}
	root, space = p.locate(t.parentIn(at))
	return root, cmp.Or(space, p.known(k).text(spaceOf))
}

// stepFor returns nil if the record needs no change, and an error if it cannot be given the change that it needs.
func (p *planning) stepFor(row *touch) (_ *step, err error) {
	t, shadow, before := row.table, p.shadows[row.key], p.before[row.key]
	after := shadow.Values
	if len(shadow.Unreadable) > 0 {
		return nil, errors.New(strings.Join(slices.Sorted(maps.Values(shadow.Unreadable)), "; "))
	} else if after[lifeOf] != live && before[lifeOf] != live {
		if shadow.Values = before; before[lifeOf] == taken {
			before[lifeOf] = nil
		}
		return nil, nil
	}
	s := &step{touch: row, isDelete: after[lifeOf] != live}
	root, space := p.locate(t, row.id)
	if s.space = space; p.quarantined[space] && len(replaced(before, after)) > 0 {
		return nil, errQuarantined(space)
	} else if t.parent != nil && !s.isDelete {
		newRoot, newSpace := p.locate(t.parentIn(after))
		if newSpace == "" {
			return nil, fmt.Errorf("its parent %.80q is not in the cluster", t.parentKeyIn(after).id)
		} else if before[lifeOf] == gone && before[parentOf] == nil {
			// A deleted record that never had a row may have moved with its parent, or be another. If it is not here, [correctLife] has it made.
			before[spaceOf], s.space, space, root = newSpace, newSpace, newSpace, newRoot
		} else if before[lifeOf] != nil && newSpace != space {
			return nil, fmt.Errorf("its new parent is in %s, and a child cannot leave %s without its parent. Give the row a new key", newSpace, space)
		}
		after[spaceOf] = cmp.Or(before.text(spaceOf), space)
		p.join(root, newRoot)
	}
	if s.isDelete { // the record keeps what it had
		after = maps.Clone(before)
		after[lifeOf] = gone
		shadow.Values = after
	}
	c := row.change
	if c == nil {
		c = changeOf(t, row.id, before, shadow)
	}
	if len(c.was) == 0 {
		return nil, nil
	} else if space == "" { // an edit to no space would stay in the journal, and stop all others
		return nil, errors.New("the source does not know which space has its record")
	} else if slices.ContainsFunc(c.ops, func(op string) bool { return len(op) > admin.BodyBytes-editBytes }) {
		return nil, errors.New("the change is too large for one edit")
	}
	s.ops, s.was, s.space = c.ops, c.was, cmp.Or(row.firstSpace, space)
	if to := after.text(spaceOf); t.parent == nil && to != space {
		delete(s.was, spaceOf)
		p.batch.Moves = append(p.batch.Moves, move{Table: t.name, ID: row.id, From: space, To: to, IsMade: shadow.Arrived == to})
		shadow.Arrived = ""
	}
	if !row.wasHeld { // which goes alone, so that it spoils no other
		for _, transaction := range row.transactions {
			p.join(root, key{space, fmt.Sprint(transaction)})
		}
		s.family = root
	}
	return s, nil
}

// opsFor returns the ops that take a record from some values to others, which replace those in was.
// An update may set nothing, since each move has an edit before it.
func opsFor(t *table, id string, before values, row *shadow, was values) []lens.NamedOp {
	after := row.Values
	op := lens.NamedOp{Op: lens.Update.String(), Collection: t.shape.Name, ID: id, Set: map[string]any{}, Base: map[string]any{}}
	for _, c := range t.used {
		_, isChanged := was[c.path]
		switch {
		case c.path == "":
		case after[lifeOf] != live:
			op.Base[c.path] = before[c.path]
		case before[lifeOf] != live, isChanged && row.givesFirstFigure(c.path, before):
			op.Set[c.path] = after[c.path]
		case isChanged:
			op.Set[c.path], op.Base[c.path] = after[c.path], before[c.path]
		}
	}
	if _, isNew := was[parentOf]; t.shape.List != nil && (isNew || before[lifeOf] == nil) {
		op.Parent = after.text(parentOf)
	}
	switch {
	case after[lifeOf] != live:
		op.Op = lens.Delete.String()
	case before[lifeOf] == nil:
		op.Op = lens.Create.String()
	case before[lifeOf] == gone:
		return []lens.NamedOp{{Op: lens.Restore.String(), Collection: op.Collection, ID: id}, op}
	}
	return []lens.NamedOp{op}
}

func (p *planning) groupOf(k key) key {
	for next, isJoined := p.together[k]; isJoined; next, isJoined = p.together[k] {
		if further, goesOn := p.together[next]; goesOn {
			p.together[k] = further
		}
		k = next
	}
	return k
}

func (p *planning) join(a, b key) {
	if a, b = p.groupOf(a), p.groupOf(b); a != b {
		p.together[a] = b
	}
}

// gather puts steps into edits. Transactions that share a family share an edit, in which parents are made first and deleted last.
// Rows that were refused before go alone, and in that order too.
func (p *planning) gather(steps []step) {
	rank := func(s step) int {
		if s.isDelete {
			return 2*len(p.tables) - s.table.depth()
		}
		return s.table.depth()
	}
	slices.SortStableFunc(steps, func(a, b step) int { return rank(a) - rank(b) })
	open, last := map[key]*edit{}, map[string]uint64{}
	for _, s := range steps {
		group := p.groupOf(s.family)
		e := open[group]
		if e == nil || s.wasHeld || e.Space != s.space || len(e.Rows) >= editRows || len(e.Ops) >= editBytes {
			if known := p.spaces[s.space]; known != nil {
				last[s.space] = max(last[s.space], known.Planned)
			}
			last[s.space]++
			e = &edit{Space: s.space, Seq: last[s.space], Ops: json.RawMessage("[]")}
			if p.batch.Edits = append(p.batch.Edits, e); !s.wasHeld {
				open[group] = e
			}
		}
		for _, op := range s.ops {
			if e.Ops = e.Ops[:len(e.Ops)-1]; len(e.Ops) > 1 {
				e.Ops = append(e.Ops, ',')
			}
			e.Ops = append(append(e.Ops, op...), ']')
		}
		e.Rows = append(e.Rows, changedRow{Table: s.key.table, ID: s.id, Was: s.was, WasHeld: s.wasHeld, Defaults: p.shadows[s.key].takeDefaults(s.was)})
		if parts := p.shadows[s.key].Deferred; len(parts) > 0 {
			e.Origin, e.Former = parts[0].Batch, parts[0].Places
		}
	}
}
