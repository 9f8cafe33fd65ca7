package upgrade

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

// A queue converts one user's edits in order, each on top of those before it.
type queue struct {
	*reader
	shown   *pending.Device
	records map[lens.Address]*edited
}

// An edited is a record that some edit names.
type edited struct {
	key   lens.Key
	space *pending.Space // that shows it
	// was are its old cells, with those of the pending ops so far.
	was []oldlens.Cell
	// create is the key of the pending create without which it would be missing, and parents are those that this named.
	create  lens.OpKey
	parents []lens.Parent
	// edits has the last pending edit of each launch.
	edits map[uint64]uint64
}

func (e *edited) record() *lens.Record { return e.space.Record(e.key.Table, e.key.ID) }

func (r *reader) newQueue() *queue {
	q := &queue{reader: r, shown: pending.New(r.New), records: map[lens.Address]*edited{}}
	q.shown.SetEpoch(r.Epoch)
	for name, s := range r.Spaces {
		q.shown.Space(name).SetCopy(pending.Copy{Records: s.Records, Cursor: s.Cursor})
	}
	return q
}

// convert returns the ops of an edit. Unless it is shown, it leaves no trace in the queue.
func (q *queue) convert(c *cells.Converter, old *entry, isShown bool) (ops []lens.Op) {
	for i := range old.body.Ops {
		from := &old.body.Ops[i]
		at, record := q.find(old, cells.KeyOf(from.Table, from.ID), from.Meant.Record())
		op, before := q.op(c, old, i, at, record), *record
		// A move was a removal and an addition. All that is left of the second is any change to the item.
		if i > 0 && ops[i-1].Move != nil && op.Writes[0].Base.Apply(op.Writes[0].Value) == op.Writes[0].Value {
			if op.Writes = nil; i == len(old.body.Ops)-1 {
				break
			}
		}
		parents := q.nameParents(c, old, from, &op, record)
		if op.Create && record.record() == nil {
			record.create, record.parents = lens.OpKey{Writer: old.Launch, Seq: old.Seq, Index: uint32(i)}, parents
			if op.Again != nil {
				record.create = op.Again.Key
			}
		}
		record.edits = maps.Collect(maps.All(record.edits))
		record.edits[old.Launch] = old.Seq
		for _, set := range from.Sets {
			others := slices.DeleteFunc(slices.Clone(record.was), func(c oldlens.Cell) bool { return c.Position == 0 && c.Slot == set.Slot })
			record.was = append(others, oldlens.Cell{Set: oldlens.Set{Slot: set.Slot, Value: set.Value}})
		}
		layer := &pending.Edit{Space: old.Space, Writer: old.Launch, Seq: old.Seq, Version: old.Version, Ops: []lens.Op{op}}
		if c == &q.Converter {
			q.shown.Add(layer)
		}
		if ops = append(ops, op); !isShown {
			defer func() { *record = before; q.shown.Remove(layer) }()
		}
	}
	return ops
}

// find returns the address of a record that an edit names, as far as the device can tell.
func (q *queue) find(old *entry, key lens.Key, named oldlens.Named) (lens.Address, *edited) {
	at, space, isGone := lens.Address{Key: key}, old.Space, slices.Contains(old.Gone, cells.OldKey(key))
	if !isGone && q.arrived[identified{key, named.Identity}] == "" {
		named.Identity = q.oldRecord(space, key).Identity(space)
	}
	if to := q.arrived[identified{key, named.Identity}]; to != "" || isGone && named.Identity != 0 && !named.New {
		at.Home = homeOf(named.Identity)
		space = cmp.Or(to, at.Home)
	}
	name := lens.Address{Key: key, Home: cmp.Or(at.Home, old.Space)}
	if q.records[name] == nil {
		q.records[name] = &edited{key: key, space: q.shown.Space(space), was: q.oldRecord(space, key).Clone().Cells}
	}
	return at, q.records[name]
}

func (q *queue) op(c *cells.Converter, old *entry, index int, at lens.Address, record *edited) lens.Op {
	from, shown := &old.body.Ops[index], record.record().Clone()
	origin := &oldlens.Origin{Stamp: oldlens.Stamp{Version: old.Version, Launch: old.Launch}, Seen: old.body.Seen}
	op := c.Op(from, at, origin, record.was, shown.Cells)
	op.Provisional, op.Seen = true, sight(old, from, op.Seen, record)
	if !op.Create {
		op.Needs = record.create
	} else if shown.Arrived != 0 { // its id can no longer be created, and this create only changes it
		op.Create, op.Writes = false, slices.DeleteFunc(op.Writes, func(w lens.Write) bool { return w.Fill })
	}
	if from.Repeats() != 0 {
		op.Again = &lens.Again{Key: retried(old, from)}
		op.Again.Key.Index = uint32(index)
	}
	for i := 0; c == &q.Converter && i < len(op.Writes); i++ {
		if s := q.New.Slot(op.Writes[i].Slot); s != nil && s.HasItems() && op.Writes[i].Base != "" {
			matchItems(s, &op.Writes[i], op.ID, q.valueOf(record, s), q.movedItem(old, index-1))
		}
	}
	if c == &q.Converter && q.movedItem(old, index) >= 0 {
		q.makeMove(old, index, &op)
	}
	return op
}

// sight completes what an op had seen.
func sight(old *entry, from *oldlens.Op, seen lens.Sight, record *edited) lens.Sight {
	last := maps.Collect(maps.All(record.edits))
	for _, e := range seen.Mine {
		last[e.Writer] = max(last[e.Writer], oldlens.Untag(e.Writer, e.Seq))
	}
	delete(last, old.Launch)
	seen.Mine = nil
	for _, writer := range slices.Sorted(maps.Keys(last)) {
		seen.Mine = append(seen.Mine, lens.Numbered{Writer: writer, Seq: last[writer]})
	}
	if old.Outdated || seen.Cursor.Position == 0 { // a restore has left only its bases
		seen.Cursor, seen.Except = lens.Cursor{}, []lens.Exception{{NoCursor: true}}
	} else if from.Cursor() > seen.Cursor.Position { // a pending edit had kept a write off the screen
		seen.Except = []lens.Exception{{Cursor: seen.Cursor}}
		seen.Cursor.Position = from.Cursor()
	}
	return seen
}

// nameParents gives an op the parents that it must spell out. It returns all that it writes.
func (q *queue) nameParents(c *cells.Converter, old *entry, from *oldlens.Op, op *lens.Op, record *edited) (written []lens.Parent) {
	table := c.New.Catalog().Version(old.Version).TableBySlot(op.Table)
	if table == nil {
		return nil
	}
	for _, link := range table.Parents() {
		if id := op.Text(link.Slot); id != "" {
			at, parent := q.find(old, lens.Key{Table: link.Table, ID: id}, from.Meant.Parent(oldschema.Slot(link.Slot)))
			if written = append(written, lens.Parent{Slot: link.Slot, Address: at, Needs: parent.create}); at.Home != "" || !parent.create.IsZero() {
				op.Parents = append(op.Parents, written[len(written)-1])
			}
		}
	}
	for _, parent := range record.parents {
		if !op.Needs.IsZero() && op.Find(parent.Slot) == nil {
			op.Parents = append(op.Parents, parent)
		}
	}
	return written
}
