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
}

type touch struct {
	key
	table *table
	// transactions are those that have changed the row.
	transactions []uint64
	// wasHeld says that the cluster has refused the row before.
	wasHeld bool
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

// plan commits a batch that has the net change of each row, with the shadows and the state. It may have no edits.
func (r *session) plan(ctx context.Context, events []event) (*batch, error) {
	r.state.Batches++
	p := &planning{session: r, batch: &batch{number: r.state.Batches}, shadows: shadows{}, before: map[key]values{}, together: map[key]key{}}
	if err := p.apply(ctx, events); err != nil {
		return nil, err
	} else if err := p.loadAncestors(ctx); err != nil {
		return nil, err
	}
	p.adoptRecordsElsewhere()
	steps, level := p.steps()
	if err := p.tellOfShortSums(ctx, steps); err != nil {
		return nil, err
	}
	p.gather(steps)

	var removed, all []key
	for _, row := range p.touched {
		if all = append(all, row.key); p.shadows[row.key].Values[lifeOf] != live {
			removed = append(removed, row.key)
		}
	}
	c := r.begin()
	c.saveShadows(p.shadows, all)
	c.resolve(toCluster, level)
	c.resolve(deleted, removed)
	r.report(c, p.problems)
	c.saveBatch(p.batch)
	c.saveState()
	return p.batch, c.do(ctx)
}

// steps returns one for each row whose record can be changed, and the rows that need none. The changes of any others are held.
func (p *planning) steps() (steps []step, level []key) {
	for _, row := range p.touched {
		if shadow := p.shadows[row.key]; len(shadow.Deferred) > 0 {
			defer shadow.aimAtPart(p.before[row.key], p.batch.number)()
		}
	}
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
	onAllCores(len(events), func(i int) { events[i].table.convert(events[i].row, p.Zone) })
	at := make(map[key]int, len(keys))
	open := func(e *event, id string) *shadow {
		k := key{e.table.name, id}
		s := p.shadows[k]
		if p.before[k] == nil {
			p.before[k], at[k] = s.known(), len(p.touched)
			p.touched = append(p.touched, touch{key: k, table: e.table, wasHeld: len(s.Held)+len(s.Unreadable)+len(s.Deferred) > 0})
			s.Held = nil
		}
		p.touched[at[k]].transactions = append(p.touched[at[k]].transactions, e.transaction)
		return s
	}
	for i := range events {
		e := &events[i]
		s := open(e, e.id)
		if e.formerID != "" { // the new row has the large values of the old
			former := open(e, e.formerID)
			s.Values, s.Locators, s.Unreadable = maps.Clone(former.Values), maps.Clone(former.Locators), maps.Clone(former.Unreadable)
			former.Values[lifeOf], former.Unreadable = gone, nil
		}
		switch e.action {
		case stored:
			s.take(e.table, e.row)
		case removed:
			s.Values[lifeOf], s.Unreadable = gone, nil
		}
	}
	return nil
}

// loadAncestors loads the shadows of the rows' parents, old and new, and of theirs.
func (p *planning) loadAncestors(ctx context.Context) error {
	for _, t := range slices.Backward(p.tables) {
		if t.parent == nil {
			continue
		}
		var parents []key
		for k, s := range p.shadows {
			if k.table == t.name {
				parents = append(parents, key{t.parent.name, s.Values.text(parentOf)}, key{t.parent.name, p.known(k).text(parentOf)})
			}
		}
		if err := p.loadShadows(ctx, p.shadows, parents); err != nil {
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
	root, space = p.locate(t.parent, at.text(parentOf))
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
	if s.space = space; t.parent != nil && !s.isDelete {
		newRoot, newSpace := p.locate(t.parent, after.text(parentOf))
		if newSpace == "" {
			return nil, fmt.Errorf("its parent %.80q is not in the cluster", after.text(parentOf))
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
	if s.was = replaced(before, after); len(s.was) == 0 {
		return nil, nil
	}
	for _, op := range opsFor(t, row.id, before, after, s.was) {
		if s.ops = append(s.ops, encode(op)); len(s.ops[len(s.ops)-1]) > admin.BodyBytes-editBytes {
			return nil, errors.New("the change is too large for one edit")
		}
	}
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
func opsFor(t *table, id string, before, after, was values) []lens.NamedOp {
	op := lens.NamedOp{Op: lens.Update.String(), Collection: t.shape.Name, ID: id, Set: map[string]any{}, Base: map[string]any{}}
	for _, c := range t.used {
		_, isChanged := was[c.path]
		switch {
		case c.path == "":
		case after[lifeOf] != live:
			op.Base[c.path] = before[c.path]
		case before[lifeOf] != live:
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
	open := map[key]*edit{}
	for _, s := range steps {
		group := p.groupOf(s.family)
		e := open[group]
		if e == nil || s.wasHeld || e.Space != s.space || len(e.Rows) >= editRows || len(e.Ops) >= editBytes {
			numbers := p.space(s.space)
			numbers.Planned++
			e = &edit{Space: s.space, Seq: numbers.Planned, Ops: json.RawMessage("[]")}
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
		e.Rows = append(e.Rows, changedRow{Table: s.key.table, ID: s.id, Was: s.was, WasHeld: s.wasHeld})
		if parts := p.shadows[s.key].Deferred; len(parts) > 0 {
			e.Origin, e.Former = parts[0].Batch, parts[0].Places
		}
	}
}
