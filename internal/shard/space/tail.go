package space

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A tail is a stretch of a log, unpacked and indexed by record. It only grows, so the readers of a space share one, and each
// indexes just the entries that have come since the last. A reader passes over the steps that are later than its own head.
type tail struct {
	mu             sync.Mutex
	after, through uint64
	end            uint64             // see [command.Entry.End]
	last           map[lens.Key]int32 // the index of each record's last touch
	touches        []touch
	children       map[child][]string // the ids that have been given each parent
	usage          usages
	bytes          int
}

type child struct {
	link   schema.Slot
	parent string
}

// A touch is one step on one record. Its op stays encoded, in a tenth of the memory.
type touch struct {
	change   *wire.Change
	op       string // an edit that has only this op, or "" if the step has none
	effect   *lens.Effect
	note     *string
	key      lens.OpKey
	position uint64
	time     uint64
	index    int32 // of the op in its edit
	previous int32 // the index of the record's touch before, or -1
}

// step makes s the touch's step. Its op is in e, and valid until e is used again.
func (t *touch) step(record lens.Key, e *wire.Edit, s *lens.Step) (note string) {
	c := t.change
	*s = lens.Step{Key: record, Index: int(t.index), Effect: t.effect, Stamp: lens.Stamp{
		Epoch: c.Epoch, Position: t.position, Version: c.Version, Subject: c.Subject, Author: c.Author, Op: t.key, Time: t.time,
	}}
	if t.op != "" {
		_ = e.Decode(t.op) // it has been decoded before
		s.Op = &e.Ops[0]
	}
	if t.note == nil {
		return ""
	}
	return *t.note
}

func newTail(after uint64) *tail {
	return &tail{after: after, through: after, last: map[lens.Key]int32{}}
}

// readTail indexes the entries after a position for as long as wanted says so of each next one, in a tail that is not shared.
func (v *View) readTail(after uint64, wanted func(*command.Entry) bool) *tail {
	const mostExpected = 1 << 16
	t := newTail(after)
	t.touches = make([]touch, 0, min(v.head-after, mostExpected)) // most edits have one step
	v.extend(t, wanted, false)
	return t
}

func (v *View) extend(t *tail, wanted func(*command.Entry) bool, withChildren bool) {
	var entry wire.Entry
	for e := range v.Entries(t.through) {
		if !wanted(e) {
			return
		}
		before := t.bytes
		for _, c := range v.open(e) {
			v.Unreadable(c.Each(nil, &entry, func(entry *wire.Entry) error {
				if entry.Stamp.Position > t.through {
					v.index(t, c, entry, withChildren)
				}
				return nil
			}))
		}
		t.end = e.End
		v.Fail(v.Use(t.bytes - before))
	}
}

func (v *View) index(t *tail, c notedChange, entry *wire.Entry, withChildren bool) {
	const perRecord = 64 // in the map
	if t.through, t.bytes = entry.Stamp.Position, t.bytes+len(entry.Body); entry.Code != "" {
		return
	} else if !c.IsOwn() {
		t.usage.add(c.Version, 1)
	}
	for step := range entry.Steps() {
		if step.Key.Table == 0 || step.Key.ID == "" || step.Key.Compare(wire.LastKey) >= 0 { // as when a field or a file is erased
			continue
		}
		next := touch{change: c.Change, key: step.Stamp.Op, position: step.Stamp.Position, time: step.Stamp.Time, index: int32(step.Index), previous: -1}
		if step.Op != nil {
			if next.op = entry.Body; len(entry.Ops) > 1 {
				next.op = wire.Freeze(wire.AppendOp(step.Op, nil))
				t.bytes += len(next.op)
			}
		}
		if step.Effect != nil {
			next.effect, t.bytes = new(*step.Effect), t.bytes+effectBytes(step.Effect)
		}
		if note := c.notes.Of(entry.Index, step); note != "" {
			next.note, t.bytes = new(note), t.bytes+len(note)
		}
		if previous, ok := t.last[step.Key]; ok {
			next.previous = previous
		} else {
			t.bytes += perRecord
		}
		t.last[step.Key], t.touches, t.bytes = int32(len(t.touches)), append(t.touches, next), t.bytes+int(unsafe.Sizeof(next))
		if withChildren {
			v.indexParents(t, step)
		}
	}
}

// effectBytes is about how much memory an effect takes.
func effectBytes(e *lens.Effect) int {
	size := int(unsafe.Sizeof(*e)) + cellsBytes(e.Cells) + len(e.Opened)*2*int(unsafe.Sizeof(lens.Conflict{}))
	if e.Whole != nil {
		size += cellsBytes(e.Whole.Cells) + len(e.Whole.Conflicts)*2*int(unsafe.Sizeof(lens.Conflict{}))
	}
	return size
}

func cellsBytes(cells []lens.Cell) (size int) {
	for i := range cells {
		size += int(unsafe.Sizeof(cells[i])) + len(cells[i].Value)
	}
	return size
}

// indexParents notes the parents that a step may give its record.
func (v *View) indexParents(t *tail, step *lens.Step) {
	note := func(set lens.Set) {
		if v.Translator().IsLink(set.Slot) {
			if t.children == nil {
				t.children = map[child][]string{}
			}
			c := child{set.Slot, set.Value.Text()}
			t.children[c] = append(t.children[c], step.Key.ID)
		}
	}
	if step.Op != nil {
		for i := range step.Op.Writes {
			note(step.Op.Writes[i].Set)
		}
	}
	if e := step.Effect; e != nil {
		for i := range e.Cells {
			note(e.Cells[i].Set)
		}
		for i := 0; e.Whole != nil && i < len(e.Whole.Cells); i++ {
			note(e.Whole.Cells[i].Set)
		}
	}
}

// appendTouches appends a record's touches after one position and through another, in order. They never change, so they outlast the lock.
func (t *tail) appendTouches(own []*touch, record lens.Key, after, through uint64) []*touch {
	first := len(own)
	i, ok := t.last[record]
	for ; ok && i >= 0 && t.touches[i].position > after; i = t.touches[i].previous {
		if t.touches[i].position <= through {
			own = append(own, &t.touches[i])
		}
	}
	slices.Reverse(own[first:])
	return own
}

// eachTail calls f with the tail of what is committed, and then with that of the transaction's own entries. Each is locked
// meanwhile, and comes with the last of its positions that the view can see.
func (v *View) eachTail(f func(t *tail, through uint64)) {
	if v.rows.Head > v.layout.Folded {
		v.withSharedTail(f)
	}
	if len(v.appended) > 0 {
		if v.tails[1] == nil {
			v.tails[1] = newTail(v.rows.Head)
		}
		if v.tails[1].through < v.head {
			v.extend(v.tails[1], func(*command.Entry) bool { return true }, true)
		}
		f(v.tails[1], v.head)
	}
}

func (v *View) withSharedTail(f func(t *tail, through uint64)) {
	name, isShared := cacheKey{what: cachedTail, number: v.facts.Revision()}, true
	if v.tails[0] == nil {
		shared, _ := v.recall(name).(*tail)
		if v.tails[0] = shared; shared == nil || shared.after != v.layout.Folded {
			v.tails[0], isShared = newTail(v.layout.Folded), shared == nil || shared.after < v.layout.Folded
		}
	}
	t := v.tails[0]
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.through < v.rows.Head {
		if v.extend(t, func(e *command.Entry) bool { return e.Last <= v.rows.Head }, true); isShared {
			v.keep(name, t, t.bytes)
		}
	}
	f(t, v.rows.Head)
}
