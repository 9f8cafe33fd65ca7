package scope

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// sliceBytes is about how many bytes of records a step has, unpacked, if the request asks for small ones.
	sliceBytes = 8 << 10
	// pieceBytes is the most of one page that a frame carries. Only an enormous record makes a page larger.
	pieceBytes = 8 << 20
	// plainBytes is the size below which a change is not packed. Each device gets its own, and to pack a record or two doubled the work.
	plainBytes = 2 << 10
)

// An Answer is frames for a device, and where that stands once it has them.
type Answer struct {
	Frames       []byte
	Cursor, Mark uint64
	Resume       string
	// IsDownload says that the frames are steps of one, and HasDrops that they are a change which takes records from the device.
	IsDownload, HasDrops bool
	// Interests are those under which [Index.News] lists anything for the device.
	Interests []uint32
}

// A sender encodes one plan.
type sender struct {
	*Plan
	view   *space.View
	frames []byte
	// stepBytes is about how many bytes of records go in one step, and room how many more of frames in the answer.
	stepBytes, room int
	record          lens.Record // scratch
}

// Send encodes a plan. The view is the one with which the index was level when the plan was made.
func (p *Plan) Send(v *space.View) Answer {
	s := sender{Plan: p, view: v, stepBytes: p.tuning.StepBytes, room: p.tuning.AnswerBytes}
	if p.Sliced {
		s.stepBytes, s.room = min(s.stepBytes, sliceBytes), min(s.room, 2*sliceBytes)
	}
	answer := Answer{Cursor: p.position, Mark: p.markThere, Interests: p.interests}
	if p.form != asChange || !s.sendChange() {
		if answer.IsDownload = true; !s.sendDownload() {
			answer.Cursor, answer.Mark, answer.Resume = p.Cursor, p.Mark, s.token(p.Opening)
		}
	}
	answer.Frames, answer.HasDrops = s.frames, !answer.IsDownload && p.hasDrops()
	return answer
}

// sendChange takes the device to the head with one change, unless that would be too large.
func (s *sender) sendChange() (ok bool) {
	if s.from == s.position {
		return true
	}
	erasures, _, isAll := s.nextErasures()
	if !isAll || !s.isRoundSmall() {
		return false
	}
	var e effects
	e.add(erasures...)
	e.add(s.notices()...)
	s.addItems(&e, s.changes)
	s.frames = s.appendChange(nil, &e, s.from, s.position)
	return true
}

// isRoundSmall reports whether the changes fit in one step. A larger frame might outlast every connection, and only a whole one is kept.
func (s *sender) isRoundSmall() bool {
	return !s.isRoundCut && len(takeBytes(s.changes, s.stepBytes)) == len(s.changes)
}

// takeBytes returns the first items, up to the one with which they reach a size.
func takeBytes(items []item, bytes int) []item {
	for i := range items {
		if bytes -= items[i].size + len(items[i].ID); bytes <= 0 {
			return items[:i+1]
		}
	}
	return items
}

// sendDownload sends the next steps of a download, and reports whether they end it.
func (s *sender) sendDownload() (isDone bool) {
	if s.form == asRebased {
		s.checkPages()
	}
	if s.form != asResumed {
		s.send(wire.Snapshot{First: true, Keep: s.form != asNewCopy, Total: uint64(len(s.pages))})
	}
	if !s.sendPages() || !s.sendErasures() || !s.sendRound() {
		return false
	}
	if notices := s.notices(); len(notices) > 0 {
		var e effects
		e.add(notices...)
		s.send(wire.Snapshot{Log: wire.Freeze(s.appendChange(nil, &e, s.position-1, s.position)), Cursor: s.position})
	}
	s.frames = wire.AppendFrame(s.frames, &wire.Snapshot{Space: s.view.Name(), Cursor: s.position, Time: s.markThere})
	return true
}

// checkPages resumes a rebased download if the device's pages are those that it would be sent now. Otherwise it begins a new copy, whose
// pages come with the next answer. An index is often lost between two brief connections, and a download must gain all the same (P13).
func (s *sender) checkPages() {
	var sum uint64
	for i := 0; i < len(s.doubted) && s.view.Err() == nil; i++ {
		sum = addDigest(sum, s.pageRecord(&s.doubted[i]))
	}
	if s.form = asResumed; sum != s.sent {
		s.form, s.paged, s.sent, s.pages, s.isPagesCut = asNewCopy, lens.Key{}, 0, nil, true
	}
}

// A pageRecord is a record as a page has it, with the conflicts that go beside the page.
type pageRecord struct {
	wire.KeyedRecord
	conflicts []byte
}

func (s *sender) pageRecord(it *item) pageRecord {
	r := pageRecord{KeyedRecord: wire.KeyedRecord{Key: it.Key, Body: it.body}}
	if !s.isShownAsItIs(it) {
		record := s.shown(it)
		r.Body = wire.Freeze(wire.AppendRecord(make([]byte, 0, it.size), record))
		for _, c := range record.Conflicts {
			r.conflicts = (&wire.KeyedConflict{Record: it.Key, Conflict: c}).Append(r.conflicts)
		}
	}
	return r
}

// addDigest gives the same sum in whatever order the records come.
func addDigest(sum uint64, r pageRecord) uint64 {
	return (sum + xxh3.HashSeed(r.conflicts, xxh3.HashStringSeed(r.Body, hashOf(r.Key)))%value.MaxSafeInt) % value.MaxSafeInt
}

// send adds a step, which leaves the device where the sender now stands.
func (s *sender) send(step wire.Snapshot) {
	before := len(s.frames)
	step.Space, step.Resume = s.view.Name(), s.token(s.Opening)
	s.frames = wire.AppendFrame(s.frames, &step)
	s.room -= len(s.frames) - before
}

func (s *sender) sendPages() (isDone bool) {
	for rest := s.pages; s.paged != wire.LastKey; {
		if s.room <= 0 || len(rest) == 0 && s.isPagesCut || s.view.Err() != nil {
			return false
		}
		some, through := takeBytes(rest, s.stepBytes), wire.LastKey
		if rest = rest[len(some):]; len(rest) > 0 || s.isPagesCut {
			through = some[len(some)-1].Key
		}
		s.sendPage(some, through)
	}
	return true
}

func (s *sender) sendPage(items []item, through lens.Key) {
	records, conflicts := make([]wire.KeyedRecord, len(items)), []byte(nil)
	sent := s.sent
	for i := range items {
		r := s.pageRecord(&items[i])
		records[i], conflicts, sent = r.KeyedRecord, append(conflicts, r.conflicts...), addDigest(sent, r)
	}
	page := wire.Freeze(new(wire.PackPage(s.paged, through, s.from, records)).Append(nil))
	step := wire.Snapshot{Page: page, PageBytes: uint64(len(page))}
	for ; len(step.Page) > pieceBytes; step.Page, step.Offset = step.Page[pieceBytes:], step.Offset+pieceBytes {
		s.send(wire.Snapshot{Page: step.Page[:pieceBytes], Offset: step.Offset, PageBytes: step.PageBytes})
	}
	if s.paged, s.sent = through, sent; len(conflicts) > 0 {
		step.Conflicts = wire.PackQuickly(wire.Freeze(conflicts))
	}
	s.send(step)
}

func (s *sender) sendErasures() (isDone bool) {
	for s.told < s.erased {
		if s.room <= 0 || s.view.Err() != nil {
			return false
		}
		erasures, last, _ := s.nextErasures()
		if s.told = last; len(erasures) > 0 {
			var e effects
			e.add(erasures...)
			s.send(wire.Snapshot{Log: wire.Freeze(s.appendChange(nil, &e, last-1, last)), Cursor: last - 1})
		}
	}
	return true
}

// nextErasures returns the first few that the device may have missed, which are all that there are through last.
// Every device is told, since it may keep edits to a record that has left it.
func (s *sender) nextErasures() (erasures []lens.Effect, last uint64, isAll bool) {
	if s.told >= s.erased {
		return nil, s.told, true
	}
	for e := range erase.After(s.view, s.told) {
		if len(erasures) >= min(s.tuning.Items, erase.EntryEffects) && e.Position != last {
			return erasures, last, false
		}
		erasures, last = append(erasures, lens.Effect{Kind: lens.Erase, Record: e.Address}), e.Position
	}
	return erasures, max(last, s.erased), true
}

// sendRound reports whether it has left every record right at the plan's position.
func (s *sender) sendRound() (isDone bool) {
	s.firstRound = cmp.Or(s.firstRound, s.position)
	if s.round == 0 && s.isRoundSmall() { // it ends the download however busy the scope is, so it may exceed the answer's room
		s.sendItems(s.changes)
		return true
	} else if s.round == 0 {
		s.round, s.roundMark = s.position, s.markThere
	}
	rest := s.changes
	for len(rest) > 0 && s.room > 0 && s.view.Err() == nil {
		some := takeBytes(rest, s.stepBytes)
		rest, s.logged = rest[len(some):], some[len(some)-1].Key
		s.sendItems(some)
	}
	if len(rest) > 0 || s.isRoundCut {
		return false
	}
	s.from, s.mark, s.round, s.roundMark, s.logged = s.round, s.roundMark, 0, 0, lens.Key{}
	if s.from < s.position {
		s.send(wire.Snapshot{}) // so that the device has the next round's token, even if its connection ends here
	}
	return s.from == s.position
}

func (s *sender) sendItems(items []item) {
	if len(items) > 0 {
		var e effects
		s.addItems(&e, items)
		s.send(wire.Snapshot{Log: wire.Freeze(s.appendChange(nil, &e, s.from, s.position)), Cursor: s.from})
	}
}

// effects are those of one change, encoded.
type effects struct {
	count   int
	encoded []byte
}

func (e *effects) add(more ...lens.Effect) {
	for i := range more {
		e.count, e.encoded = e.count+1, wire.AppendEffect(&more[i], e.encoded)
	}
}

func (s *sender) addItems(e *effects, items []item) {
	size := 0
	for i := range items {
		size += items[i].size + len(items[i].ID) + 16
	}
	e.encoded = slices.Grow(e.encoded, size)
	for i := range items {
		if it := &items[i]; it.isHeld {
			e.add(lens.Effect{Kind: lens.Put, Record: lens.Address{Key: it.Key}, Whole: s.shown(it)})
		} else {
			e.add(lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: it.Key}})
		}
	}
}

// appendChange appends a change of the server's own, which takes a device from one position to another.
func (s *sender) appendChange(b []byte, e *effects, after, position uint64) []byte {
	results := wire.Freeze(wire.AppendOnlyResult(nil, e.count, e.encoded))
	change := wire.Change{
		Space: s.view.Name(), Position: position, Skipped: position - after - 1, Epoch: s.view.Epoch(), Revision: s.view.Facts().Revision(),
		Time: s.markThere, Edits: wire.MakeEdits(""), Results: wire.Packed{Size: len(results), Data: results},
	}
	if len(results) >= plainBytes {
		change.Results = wire.PackQuickly(results)
	}
	return wire.AppendFrame(b, &change)
}

func (s *sender) isShownAsItIs(it *item) bool {
	return it.body != "" && it.conflicts == "" && !s.Alters(it.Table)
}

// shown returns a held record as the device is to have it. It is valid until the next is read.
func (s *sender) shown(it *item) *lens.Record {
	record := s.read(it)
	s.Show(it.Table, record, s.Author, func(key lens.Key) *lens.Record { return s.view.Record(key.Table, key.ID) })
	return record
}

func (s *sender) read(it *item) *lens.Record {
	if it.body != "" {
		s.view.Unreadable(decode(it.body, it.conflicts, &s.record))
	} else {
		s.record = *cmp.Or(s.view.WithConflicts(it.Key), new(lens.Record))
	}
	return &s.record
}
