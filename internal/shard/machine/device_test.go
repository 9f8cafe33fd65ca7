package machine_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device keeps a copy of a space, as the protocol says.
type device struct {
	w       *world
	pull    query.Pull
	records map[lens.Key]*lens.Record
	// These belong to a download.
	next   map[lens.Key]*lens.Record
	pages  []wire.Page
	pieces string
	counts
}

// counts says what a device has been sent.
type counts struct{ downloads, kept, pages, pieces, between, bytes, largest int }

func (w *world) device(author string) *device {
	return &device{w: w, pull: query.Pull{Space: w.name, Author: author}, records: map[lens.Key]*lens.Record{}}
}

// step pulls once from a replica, takes at most so many frames, and reports whether the device has then caught up.
func (d *device) step(from *shardtest.Node, frames int) bool {
	pulled := must.Get(from.Pull(d.pull))
	rest := pulled.Frames
	for d.bytes += len(rest); rest != "" && frames > 0; frames-- {
		frame, after, err := wire.NextFrame(rest)
		d.w.expect("the error of a frame", err, nil)
		if step, ok := frame.(*wire.Snapshot); ok {
			d.take(step)
		} else {
			d.pull.Cursor = d.install(d.records, rest[:len(rest)-len(after)], d.pull.Cursor, func(lens.Key, uint64) bool { return true })
		}
		rest, d.largest = after, max(d.largest, len(rest)-len(after))
	}
	if rest == "" {
		d.w.expect("where the device stands", []any{d.pull.Cursor, d.pull.Resume == ""}, []any{pulled.Cursor, pulled.Resume == ""})
		d.pull.Resume = pulled.Resume // which is past the pages that needed no step
	}
	return d.pull.Cursor == pulled.Head && d.pull.Resume == ""
}

func (d *device) install(records map[lens.Key]*lens.Record, frames string, cursor uint64, lacks func(lens.Key, uint64) bool) uint64 {
	d.w.expect("the error of a change", wire.EachChange(frames, func(c *wire.Change) error {
		if c.Previous() > cursor {
			d.w.t.Fatalf("a change that follows %d came at %d", c.Previous(), cursor)
		}
		return c.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
			if e.Stamp.Position <= cursor {
				return nil
			}
			cursor = e.Stamp.Position
			for step := range e.Steps() {
				if lacks(step.Key, cursor) {
					records[step.Key] = cmp.Or(records[step.Key], new(lens.Record))
					lens.Install(records[step.Key], step)
				}
			}
			return nil
		})
	}), nil)
	return cursor
}

func (d *device) take(step *wire.Snapshot) {
	if step.First {
		if d.downloads, d.next, d.pages = d.downloads+1, map[lens.Key]*lens.Record{}, nil; step.Keep {
			d.kept++
			for k, r := range d.records {
				d.next[k] = r.Clone()
			}
		}
	}
	if step.Page != "" {
		d.takePiece(step)
	}
	for _, c := range must.Get(wire.UnpackConflicts(step.Conflicts)) {
		if !c.Concerns(d.pull.Author) {
			d.w.t.Fatalf("%s was sent a conflict of %s and %s", d.pull.Author, c.Lost.Author, c.Won.Author)
		}
		d.next[c.Record].Conflicts = append(d.next[c.Record].Conflicts, c.Conflict)
	}
	if step.Through != (lens.Key{}) {
		d.between++
	}
	d.install(d.next, step.Log, step.Cursor, func(k lens.Key, position uint64) bool {
		if step.Through != (lens.Key{}) && k.Compare(step.Through) > 0 {
			return false
		}
		for _, page := range slices.Backward(d.pages) {
			if page.Covers(k) {
				return page.AsOf < position
			}
		}
		return true
	})
	if d.pull.Resume = step.Resume; step.Resume == "" {
		d.records, d.pull.Cursor, d.pull.Snapshot = d.next, step.Cursor, false
	}
}

func (d *device) takePiece(step *wire.Snapshot) {
	if d.pieces = d.pieces[:step.Offset] + step.Page; uint64(len(d.pieces)) < step.PageBytes {
		d.counts.pieces++
		return
	}
	page := must.Get(wire.DecodePage(d.pieces))
	d.pages, d.counts.pages = append(d.pages, page), d.counts.pages+1
	maps.DeleteFunc(d.next, func(k lens.Key, _ *lens.Record) bool { return page.Covers(k) })
	for _, r := range must.Get(page.Unpack()) {
		d.next[r.Key] = new(lens.Record)
		d.w.expect("the error of a record", wire.DecodeRecord(r.Body, d.next[r.Key]), nil)
	}
}

// sync catches up from the leader, and compares the copy with the world.
func (d *device) sync() {
	for pulls := 0; !d.step(d.w.Leading(), 1<<30); pulls++ {
		if pulls > 1000 {
			d.w.t.Fatalf("%s never catches up", d.pull.Author)
		}
	}
	d.verify()
}

func (d *device) verify() {
	for _, k := range append(d.w.keys(), slices.Collect(maps.Keys(d.records))...) {
		d.w.expect(d.pull.Author+"'s copy of "+k.ID, shown(k, d.records[k], d.pull.Author), shown(k, d.w.records[k].Public(), d.pull.Author))
	}
}
