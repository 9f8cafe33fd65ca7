package reads

import (
	"bytes"
	"cmp"
	standard "encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The feed of all spaces sends records as they are now. It reads a space's log only to learn which
// records to send, so it replays nothing, and what it sends is what a read of the record would give.
//
// Where the log cannot say that, the feed scans: it sends a collection again, one range of ids at a
// time. A first copy is a scan of every collection, and so is every repair. A scan may take many reads,
// during which the space goes on changing. That is harmless, since the mark stays where the scan began.
//
// A scan passes over a record that is too large to read, or over the whole of such a composite. The rest of the space
// goes on. The mark then says that the collection has gaps, and it is scanned again from time to time. The reader
// keeps what it had in a gap, unless that may hold erased values.

// A FeedQuestion is for one shard. [Stirred] and [Feed] each use the parts that they need.
type FeedQuestion struct {
	Question
	// Applied and Outlook are those of the last [Stirring], if there was one.
	Applied, Outlook uint64
	Places           []Place
	// Uncounted spares [Stirred] counting the records of each space.
	Uncounted bool `json:",omitempty"`
	// SaysAhead is for a replica of release 0.3, which leaves out [Mark.Ahead] without it.
	SaysAhead bool `json:",omitempty"`
	// Heads asks [Events] only where each log ends.
	Heads bool `json:",omitempty"`
}

// A Place is a space and a mark in it.
type Place struct {
	Space string
	Mark
	// Epoch is that of the cursor, for [Events], which uses no more of the mark than its position and time.
	Epoch uint64 `json:",omitempty"`
	// Revision is likewise that of the catalog through whose lenses the reader has made its copy, or 0.
	Revision uint64 `json:",omitempty"`
	// AtHead is set in an answer if the log has no more to send.
	AtHead bool `json:",omitempty"`
	// Checked says that the mark is known to be from the log's present history.
	Checked bool
	// Retry asks for the collections with gaps to be scanned again.
	Retry bool
	// Sent and Problem are set in an answer: how many records were sent, or why none could be.
	Sent    int
	Problem *model.Problem
}

// A Stirring is a page of the spaces that may have changed.
type Stirring struct {
	model.Spaces
	Applied, Outlook uint64
	Problem          *model.Problem
}

// Stirred lists the spaces after AfterKey that may have changed since an earlier answer, which may have
// come from another replica. If it cannot tell, it lists them all.
var Stirred = query.Read[FeedQuestion, Stirring]{Name: "stirred", Run: func(r *space.Reader, q FeedQuestion) (a Stirring, _ error) {
	if a.Problem = q.problem(r); a.Problem != nil {
		return a, nil
	}
	a.Applied, a.Outlook = r.Applied(), outlook(r.Translator().Catalog(), q.Version, q.Epoch)
	names := r.Spaces(q.AfterKey)
	if few, ok := r.SpacesSince(q.Applied); ok && a.Outlook == q.Outlook {
		names = slices.Values(slices.DeleteFunc(few, func(name string) bool { return name <= q.AfterKey }))
	}
	a.Spaces = describeSpaces(r, names, q.budget(), !q.Uncounted)
	return a, r.Covers(q.End)
}}

func (q *FeedQuestion) problem(r *space.Reader) *model.Problem {
	if version := r.Translator().Catalog().Version(q.Version); version == nil {
		return Unpublished(r.Translator().Catalog(), q.Version)
	} else if q.Fingerprint != "" && q.Fingerprint != version.Fingerprint {
		return Republished(q.Version)
	} else if r.Translator().Catalog().Retired(q.Version) && !q.EvenIfRetired {
		return Retired(r.Translator().Catalog(), q.Version)
	}
	return nil
}

// Fed has the new marks of the first few spaces that were asked about. Its bytes are a [model.FeedLine]
// for each whose mark has moved.
type Fed struct {
	Places  []Place
	Problem *model.Problem
	Long    bool `json:",omitempty"` // see [Question.Patient]
	query.Verbatim
}

// Feed reads what follows some marks, as far as one page goes.
var Feed = query.Read[FeedQuestion, Fed]{Name: "feed", Run: func(r *space.Reader, q FeedQuestion) (a Fed, _ error) {
	if a.Problem = q.problem(r); a.Problem != nil {
		return a, nil
	}
	s := &scene{Question: q.Question, t: r.Translator(), reader: r}
	present, dependencies, room := outlook(s.t.Catalog(), q.Version, q.Epoch), s.t.Dependencies(q.Version), s.budget()
	for _, place := range q.Places {
		if room.spent() {
			break
		}
		s.Space, s.View = place.Space, r.Space(place.Space)
		f := feeding{scene: s, room: &room, mark: place.Mark, first: len(a.Places) == 0, retry: place.Retry || !place.Checked}
		if s.Quarantined() {
			s.stopped = model.Quarantined.With("%v", space.ErrQuarantined)
		} else {
			f.advance(present, place.Checked, dependencies)
		}
		if s.tooLarge() || s.stopped == errLong {
			a.Long = f.first && s.stopped == errLong
			break // it may fit in a page of its own
		} else if place.Problem, s.stopped = s.stopped, nil; place.Problem != nil {
			s.write(&model.FeedLine{Space: place.Space, Problem: place.Problem})
		} else if place.Checked, place.Retry = true, f.retry; f.mark.String() != place.Mark.String() || len(f.changes) > 0 || f.passedOver {
			place.Mark, place.Sent = f.mark, f.sent
			if s.Head() > f.mark.Position {
				f.mark.Ahead = s.Head()
			}
			s.writeFeedLine(&model.FeedLine{Space: place.Space, Cursor: f.mark.String(), Changes: f.changes, Problem: f.mark.problem(), LastErasure: f.lastErasure()})
		}
		place.AtHead = place.Position == s.Head()
		a.Places = append(a.Places, place)
		room.take(len(place.Space))
	}
	a.Bytes = s.lines
	return a, s.err
}}

// writeFeedLine does not check records that it has just encoded.
func (s *scene) writeFeedLine(line *model.FeedLine) {
	lines, err := json.Append(s.lines, line, json.TrustRawMessage)
	s.lines, s.err = append(lines, '\n'), cmp.Or(s.err, err)
}

// A feeding is one line of the feed, as it is made.
type feeding struct {
	*scene
	room    *pageRoom
	mark    Mark
	changes []model.FeedChange
	sent    int

	first      bool // it is the first line of its page, so what is too large for it is too large for any
	retry      bool // the collections with gaps have yet to be scanned again
	passedOver bool
}

func (f *feeding) advance(outlook uint64, checked bool, dependencies *lens.Dependencies) {
	m, collections := &f.mark, f.t.Catalog().Version(f.Version).Collections()
	lost := m.Position > f.Head() || m.Position < f.Floor() && len(m.Scans) == 0 ||
		!checked && (replaced(f.View, m.Position, m.Time) || m.Position == f.Floor() && m.Time != 0)
	unknown := func(name string) bool { return !slices.Contains(collections, name) }
	afresh := func() Mark {
		return Mark{Position: f.Head(), Time: f.TimeAt(f.Head()), Outlook: outlook, Scans: collections, Whole: m.Whole}
	}
	if lost || m.Outlook != outlook {
		m.Whole = 0
	} else if m.isWhole() {
		m.Whole = m.Position
	}
	defer func() {
		if m.isWhole() {
			m.Whole = 0
		}
	}()
	if lost || m.Outlook != outlook || slices.ContainsFunc(slices.Concat(m.Scans, m.Gaps), unknown) {
		*m = afresh()
	} else if len(m.Scans) == 0 {
		f.follow(dependencies)
	}
	if f.tooLarge() && f.first { // a scan will find the record
		*m, f.changes, f.stopped, f.retry = afresh(), nil, nil, false
		return
	}
	if f.retry && len(m.Scans) == 0 && m.Position == f.Head() {
		m.Scans, m.Gaps = m.Gaps, nil
	}
	f.retry = f.retry && len(m.Gaps) > 0
	for first := len(f.changes) == 0; len(m.Scans) > 0 && f.stopped == nil && (first || !f.room.spent()); first = false {
		if !f.scan() {
			return
		}
	}
}

// follow sends the records that the next edits have changed.
func (f *feeding) follow(dependencies *lens.Dependencies) {
	tracer := dependencies.Tracer(bounded{f.scene}, f.sendRecord, f.rescan)
	for at := range f.entries(f.mark.Position) {
		for step := range at.Steps() {
			tracer.Trace(asDrop(step))
		}
		f.mark.Position, f.mark.Time = at.position(), at.change.Time
		if f.omitting() { // one edit has reached too many records to send, or even to find
			f.mark.Scans, f.mark.Gaps = f.t.Catalog().Version(f.Version).Collections(), nil
		}
		if f.work(len(at.Body)); f.room.spent() || f.worked > pageWork || f.omitting() {
			return
		}
	}
}

// bounded is a scene that finds no more records once its read has done too much.
type bounded struct{ *scene }

func (b bounded) Record(table schema.Slot, id string) *lens.Record {
	if b.omitting() {
		return nil
	}
	return b.scene.Record(table, id)
}

func (b bounded) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id, record := range b.scene.Children(table, link, parent) {
			if b.omitting() || !yield(id, record) {
				return
			}
		}
	}
}

func (f *feeding) rescan(collection string) {
	if !slices.Contains(f.mark.Scans, collection) && !slices.Contains(f.mark.Gaps, collection) {
		f.mark.Scans = append(f.mark.Scans, collection)
	}
}

func (f *feeding) sendRecord(table *schema.Table, id string) {
	if f.omitting() || slices.Contains(f.mark.Scans, table.Name) {
		return
	}
	i := slices.IndexFunc(f.changes, func(c model.FeedChange) bool { return c.Collection == table.Name })
	if i < 0 {
		i, f.changes = len(f.changes), append(f.changes, model.FeedChange{Collection: table.Name})
	}
	change := &f.changes[i]
	document, _ := f.t.Document(f.Version, table.Identity(), id, f.Record(table.Slot, id), f.scene)
	size := len(id)
	if document == nil {
		change.Removed = append(change.Removed, id)
	} else {
		encoded, err := json.Append(make([]byte, 0, weigh(document)), document, json.SortMapKeys)
		change.Records, size, f.err = append(change.Records, encoded), len(encoded), cmp.Or(f.err, err)
	}
	f.shown += size
	f.fit(f.shown)
	f.room.take(size)
}

// scan sends the next page of the first collection in Scans, and reports whether the line may go on.
func (f *feeding) scan() bool {
	m, written, alone := &f.mark, len(f.lines), f.worked+f.swept == 0
	f.Collection, f.AfterKey, f.table = m.Scans[0], m.After, f.t.Catalog().Version(f.Version).Table(m.Scans[0])
	f.oversized = ""
	page := f.records(f.room)
	if f.stopped != nil {
		if f.lines = f.lines[:written]; f.tooLarge() && f.first {
			if f.stopped = nil; alone {
				f.passOver()
			}
		}
		return false
	}
	change := model.FeedChange{Collection: f.Collection, Range: &model.IDRange{After: m.After, Through: page.Next}}
	for record := range bytes.Lines(bytes.Clone(f.lines[written:])) {
		change.Records = append(change.Records, standard.RawMessage(record[:len(record)-1]))
	}
	f.lines, f.changes, f.sent = f.lines[:written], append(f.changes, change), f.sent+len(change.Records)
	if m.After = ""; page.Next != nil {
		m.After, f.room.items = *page.Next, 0
	} else {
		m.Scans = m.Scans[1:]
	}
	return true
}

// lastErasure returns the time of the space's, if the line has changes.
func (f *feeding) lastErasure() (at time.Time) {
	if len(f.changes) == 0 {
		return at
	} else if last := erase.ReadState(f.View).Last; last > 0 {
		for e := range erase.After(f.View, last-1) {
			return time.UnixMilli(int64(e.Time)).UTC()
		}
	}
	return at
}

// mayHaveErasedAfter reports whether the log has an erasure after a position, or is trimmed too far to tell.
func (s *scene) mayHaveErasedAfter(position uint64) (found bool) {
	if position < s.Floor() {
		for _, seats := range seat.All(s.View) {
			if owner, _ := seats.Owner(); owner.Erased {
				return true
			}
		}
	}
	for change := range s.Log(position) {
		if change.IsOwn() {
			s.Unreadable(change.EachResult(func(r *wire.Result) {
				found = found || slices.ContainsFunc(r.Effects, func(e lens.Effect) bool { return e.Kind == lens.Erase })
			}))
		}
	}
	return found
}

// passOver moves a scan past what it could not read.
func (f *feeding) passOver() {
	m := &f.mark
	if f.passedOver = true; !slices.Contains(m.Gaps, f.Collection) {
		m.Gaps = append(slices.Clip(m.Gaps), f.Collection)
	}
	if f.mayHaveErasedAfter(m.Whole) || m.Whole == 0 && len(f.t.Catalog().Erased()) > 0 {
		gap := &model.IDRange{After: m.After}
		if f.oversized != "" {
			gap.Through = new(f.oversized)
		}
		f.changes = append(f.changes, model.FeedChange{Collection: f.Collection, Range: gap})
	}
	if m.After = f.oversized; m.After == "" {
		m.Scans = m.Scans[1:]
	}
}
