package replica

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Download is the steps of a snapshot that a device has set aside, still packed.
type Download struct {
	Resume string // continues it
	Steps  int    // how many it has taken

	keep   bool
	ranges []span // of the pages, in order of key
	log    []stretch
	piece  string // the front of a page that is coming in pieces
}

// A span is the part of a page's range that no later page covers.
type span struct {
	after, through Key
	page           *wire.Page
}

// A stretch is frames of the log, of which the edits after a position are wanted.
type stretch struct {
	frames  string
	after   uint64
	through Key // unless it is zero, only their ops on records up to this one
}

// Add takes the next step, and keeps its memory. A page that is damaged is an error, after which
// nothing has changed: the same step can be asked for again, of any node.
func (d *Download) Add(step *wire.Snapshot) error {
	if step.First {
		*d = Download{keep: step.Keep}
	}
	if !step.First && d.Resume == "" || step.Offset != 0 && step.Offset != uint64(len(d.piece)) {
		return errors.New("a step of a snapshot does not follow those that the device holds")
	}
	if encoded := d.piece[:step.Offset] + step.Page; uint64(len(encoded)) < step.PageBytes {
		d.piece = encoded
	} else if encoded != "" {
		page, err := wire.DecodePage(encoded)
		if err != nil {
			if step.Offset > 0 {
				d.Resume = "" // the damage may be in an earlier piece
			}
			return fmt.Errorf("a page: %w", err)
		}
		d.cover(&page)
	}
	for rest := step.Log; rest != ""; {
		var err error
		if _, rest, err = wire.NextFrame(rest); err != nil { // which checks a segment's checksum
			return err
		}
	}
	if step.Log != "" {
		d.log = append(d.log, stretch{step.Log, step.Cursor, step.Through})
	}
	d.Resume, d.Steps = step.Resume, d.Steps+1
	return nil
}

// cover lays a page over the ranges of earlier ones.
func (d *Download) cover(page *wire.Page) {
	first := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].through.Compare(page.After) > 0 })
	end := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].after.Compare(page.Through) >= 0 })
	spans := []span{{page.After, page.Through, page}}
	if first < end && d.ranges[first].after.Compare(page.After) < 0 {
		spans = slices.Insert(spans, 0, span{d.ranges[first].after, page.After, d.ranges[first].page})
	}
	if first < end && d.ranges[end-1].through.Compare(page.Through) > 0 {
		spans = append(spans, span{page.Through, d.ranges[end-1].through, d.ranges[end-1].page})
	}
	d.ranges, d.piece = slices.Replace(d.ranges, first, end, spans...), ""
}

// pageOf returns the last page that covered a key, or nil.
func (d *Download) pageOf(key Key) *wire.Page {
	i := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].through.Compare(key) >= 0 })
	if i == len(d.ranges) || d.ranges[i].after.Compare(key) >= 0 {
		return nil
	}
	return d.ranges[i].page
}

// Install replaces the records with those of a download that has taken its last step, and returns the
// conflicts that it found in the log. After an error only the download is gone.
func (r *Replica) Install(last *wire.Snapshot) (conflicts []lens.Conflict, err error) {
	d, state := r.Download, lens.NewState(r.Translator())
	r.Download, state.Chains = Download{}, lens.Chains{}
	defer func() { state.Chains = nil }()
	for key, record := range r.All {
		if d.keep && d.pageOf(key) == nil {
			state.Put(key.Table, key.ID, record.Clone())
		}
	}
	for _, s := range d.ranges {
		if err := s.unpackInto(state); err != nil {
			return nil, err
		}
	}
	for _, s := range d.log {
		err := wire.EachChange(s.frames, func(change *wire.Change) error {
			edits, err := decodeEdits(change)
			for i := range edits {
				from := change.Origin(i, &edits[i])
				for index := range edits[i].Ops {
					op := &edits[i].Ops[index]
					key := Key{Table: op.Table, ID: op.ID}
					if s.through != (Key{}) && key.Compare(s.through) > 0 {
						continue
					}
					page := d.pageOf(key)
					if from.Position > s.after && (page == nil || from.Position > page.AsOf) {
						conflicts = state.ApplyOp(op, index, from, conflicts)
					}
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	r.State, r.Cursor, r.Time = state, last.Cursor, last.Time
	return conflicts, nil
}

func (s span) unpackInto(state *lens.State) error {
	records, err := s.page.Unpack()
	for _, keyed := range records {
		if s.after.Compare(keyed.Key) < 0 && keyed.Compare(s.through) <= 0 {
			record := new(lens.Record)
			if err := wire.DecodeRecord(keyed.Body, record); err != nil {
				return fmt.Errorf("record %q: %w", keyed.ID, err)
			}
			state.Put(keyed.Table, keyed.ID, record)
		}
	}
	return err
}
