package replica

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Download is the steps of a download that a device has set aside, still packed.
type Download struct {
	Resume string // continues it
	Steps  int    // how many it has taken

	keep   bool
	ranges []span // of the pages, in order of key
	last   *page
	log    []stretch
	piece  string // the front of a page that is coming in pieces
}

// A span is the part of a page's range that no later page covers.
type span struct {
	after, through lens.Key
	page           *page
}

// A page is a [wire.Page] with the conflicts that came with it.
type page struct {
	wire.Page
	conflicts []wire.Packed
}

// A stretch is frames of the log, of which the edits after a position are wanted.
type stretch struct {
	frames  string
	after   uint64
	through lens.Key // unless it is zero, only their ops on records up to this one
}

// Add takes the next step, and keeps its memory. A page that is damaged is an error, after which
// nothing has changed: the same step can be asked for again, of any node.
func (d *Download) Add(step *wire.Snapshot) error {
	if step.First {
		*d = Download{keep: step.Keep}
	}
	if !step.First && d.Resume == "" || step.Offset != 0 && step.Offset != uint64(len(d.piece)) {
		return errors.New("a step of a download does not follow those that the device holds")
	}
	for rest := step.Log; rest != ""; {
		var err error
		if _, rest, err = wire.NextFrame(rest); err != nil { // which checks a segment's checksum
			return err
		}
	}
	if encoded := d.piece[:step.Offset] + step.Page; uint64(len(encoded)) < step.PageBytes {
		d.piece = encoded
	} else if encoded != "" {
		decoded, err := wire.DecodePage(encoded)
		if err != nil {
			if step.Offset > 0 {
				d.Resume = "" // the damage may be in an earlier piece
			}
			return fmt.Errorf("a page: %w", err)
		}
		d.last = &page{Page: decoded}
		d.cover(d.last)
	}
	if step.Conflicts.Data != "" && d.last != nil {
		d.last.conflicts = append(d.last.conflicts, step.Conflicts)
	}
	if step.Log != "" {
		d.log = append(d.log, stretch{step.Log, step.Cursor, step.Through})
	}
	d.Resume, d.Steps = step.Resume, d.Steps+1
	return nil
}

// Clone returns a download to which a step can be added without changing this one.
func (d *Download) Clone() Download {
	clone := *d
	if clone.ranges, clone.log = slices.Clone(d.ranges), slices.Clip(d.log); d.last != nil {
		clone.last = &page{d.last.Page, slices.Clip(d.last.conflicts)}
	}
	for i := range clone.ranges {
		if clone.ranges[i].page == d.last {
			clone.ranges[i].page = clone.last
		}
	}
	return clone
}

// cover lays a page over the ranges of earlier ones.
func (d *Download) cover(page *page) {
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
func (d *Download) pageOf(key lens.Key) *page {
	i := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].through.Compare(key) >= 0 })
	if i == len(d.ranges) || d.ranges[i].after.Compare(key) >= 0 {
		return nil
	}
	return d.ranges[i].page
}

// Install replaces the records with those of a download that has taken its last step. Its news has only notices, what is erased and
// the device's own edits, since any record may have changed. After an error only the download is gone.
func (r *Replica) Install(last *wire.Snapshot) (news News, err error) {
	d := r.Download
	r.Download = Download{}
	var keeps func(lens.Key) bool
	if d.keep || r.Cursor > 0 { // or else the old records may be damaged, and even those that come again unchanged are replaced
		keeps = func(key lens.Key) bool { return d.keep && d.pageOf(key) == nil }
	}
	fresh := &Replica{Store: r.Draft(keeps), Author: r.Author}
	for _, s := range d.ranges {
		if err := s.unpackInto(fresh.Store); err != nil {
			return News{}, err
		}
	}
	for _, s := range d.log {
		isWanted := func(step *lens.Step) bool {
			after := s.after
			if page := d.pageOf(step.Key); page != nil {
				after = max(after, page.AsOf)
			} else if d.keep {
				after = max(after, r.Cursor)
			}
			return step.Stamp.Position > after && (s.through == lens.Key{} || step.Key.Compare(s.through) <= 0)
		}
		if err := wire.EachChange(s.frames, func(change *wire.Change) error { return fresh.read(change, &news, isWanted) }); err != nil {
			return News{}, err
		}
	}
	r.Store, r.Cursor, r.Time = fresh.Store, last.Cursor, last.Time
	return News{Applied: news.Applied, Erased: news.Erased, Notices: news.Notices, Ended: news.Ended, Closed: news.Closed, HasRelease: news.HasRelease}, nil
}

func (s span) has(key lens.Key) bool { return s.after.Compare(key) < 0 && key.Compare(s.through) <= 0 }

func (s span) unpackInto(state Store) error {
	records, err := s.page.Unpack()
	if err != nil {
		return err
	}
	for _, keyed := range records {
		if s.has(keyed.Key) {
			if err := state.PutBody(keyed.Key, keyed.Body); err != nil {
				return fmt.Errorf("record %q: %w", keyed.ID, err)
			}
		}
	}
	for _, packed := range s.page.conflicts {
		conflicts, err := wire.UnpackConflicts(packed)
		if err != nil {
			return fmt.Errorf("the conflicts of a page: %w", err)
		}
		for _, c := range conflicts {
			if record := state.Record(c.Record.Table, c.Record.ID); record != nil && s.has(c.Record) {
				record.Conflicts = append(record.Conflicts, c.Conflict)
				state.Put(c.Record, record)
			}
		}
	}
	return nil
}
