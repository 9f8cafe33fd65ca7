package query

import (
	"cmp"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// pieceBytes is the most of one page, or of its conflicts, that a frame carries. Only an enormous record makes a page larger.
	pieceBytes = 8 << 20
	// looseStepBytes is about how much of the loose entries a frame carries.
	looseStepBytes = 4 << 10
	// sliceBytes is about how many bytes of records a step has, unpacked, if the pull asks for small ones.
	sliceBytes = 8 << 10
	// passedPageBytes is what passing over an unchanged page counts toward an answer, which bounds the
	// work of one that finds little to send.
	passedPageBytes = 8 << 10
	// maxDownloadCopies is how many times its space a download may have sent, and still go on when the
	// log has left it behind. After that it is not gaining, and a device keeps every step until the last.
	maxDownloadCopies = 4
)

// A download is how far a device has got with replacing its copy of a space. The device carries it
// from step to step, as a token. The server holds nothing open, so any replica can go on with it,
// however much later, and sends pages and entries of the log as they lie on its disk.
//
//  1. The device is sent, in order of key, each page that has changed since its cursor, with those of the page's conflicts
//     that concern it.
//  2. Every range of its new copy is then right at some position from exact on. It is sent the log
//     after exact, and applies each step to the ranges that lack it, until it has reached the goal.
//  3. It is sent its notices, and told of every erasure, since its cursor. The log may no longer have those, and the device may have the values outside its copy.
//
// The goal is fixed once the pages have been sent, so the download ends however busy the space is.
// If the log is being trimmed, it is sent between the pages too, for the ranges that have gone so far. So
// exact stays in the log whenever the link is faster than the writers. If the log is trimmed past it all the
// same, step 1 comes again, for the pages that have changed since.
type download struct {
	cursor  uint64   // the device's, without which the rest means nothing
	since   uint64   // the device lacks the pages that are as of a later position
	after   lens.Key // it has been sent those through this key
	exact   uint64   // the earliest fold that any of them came from, and then how far the log has been sent
	goal    uint64   // no page is as of a later position
	sent    uint64   // bytes of pages and of the log
	logged  uint64   // how far the log has been sent between the pages. No later page may be from before that
	told    uint64   // the position through which it has been told of erasures
	noticed uint64   // and that through which it has been sent its notices

	// Of the page that follows after, the device has offset bytes, if that and its conflicts still have this checksum.
	// Past the page's end, offset counts the further parts of the conflicts.
	offset, checksum uint64
}

// numbers lists what a token holds, between its scope and its key.
func (d *download) numbers() []*uint64 {
	return []*uint64{&d.cursor, &d.since, &d.exact, &d.goal, &d.sent, &d.logged, &d.told, &d.noticed, &d.offset, &d.checksum}
}

func (d *download) token(scope string) string {
	b := []byte(scope)
	for _, n := range d.numbers() {
		b = wire.AppendUint(b, *n)
	}
	return wire.Freeze(wire.AppendKey(b, d.after))
}

func (d *download) parse(scope, token string) bool {
	token, ok := strings.CutPrefix(token, scope)
	r := wire.NewReader(token)
	for _, n := range d.numbers() {
		*n = r.Uint()
	}
	d.after = wire.ReadKey(&r)
	return ok && r.End() == nil && d.after.Compare(wire.LastKey) <= 0
}

// A sender answers one pull with the next steps of a download.
type sender struct {
	download
	space.Layout
	view       *space.View
	pull       *Pull
	scope      string // how the tokens that the pull can use begin
	frames     []byte
	room       int // bytes
	pieceBytes int
	records    []lens.Key // those in the frames, if the pull is sliced
	hasLog     bool       // the frames have more than pages
}

// sendDownload takes up the download in a pull's token, or else begins one. Unless whole is set, a new
// one leaves out the pages that have not changed since the device's cursor.
func (server *Server) sendDownload(v *space.View, pull *Pull, whole bool, answer *Pulled) (frames []byte) {
	s := &sender{view: v, Layout: v.Layout(), pull: pull, scope: "\x00", room: pullBytes, pieceBytes: cmp.Or(server.PieceBytes, pieceBytes)}
	if pull.Lone { // its store may be an older copy when it is next opened
		s.scope = wire.Freeze(wire.AppendUint(nil, server.opening))
	}
	if pull.Sliced {
		if p := server.pins.find(v, pull); p != nil {
			answer.Resume = p.resume
			return []byte(p.frames)
		}
		s.room = 2 * sliceBytes
	}
	const lastStep = 64 << 10
	s.frames = make([]byte, 0, min(s.PageBytes+v.TailBytes(), uint64(s.room))+lastStep)
	if !s.parse(s.scope, pull.Resume) || s.cursor != pull.Cursor || max(s.since, s.exact, s.goal) > v.Head() ||
		s.after != wire.LastKey && s.logged > s.Folded {
		s.begin(whole)
	}
	answer.IsLosing = pull.WantsTime && s.sent > maxDownloadCopies/2*max(s.PageBytes, pullBytes)+v.TailBytes()
	for s.room > 0 && v.Err() == nil {
		if s.after != wire.LastKey {
			if s.keepAheadOfTrimming(); s.room > 0 {
				s.sendPages()
			}
			if pull.Sliced && s.room < -sliceBytes && !s.hasLog { // a large record has ended the answer
				answer.Resume = s.token(s.scope)
				server.pins.keep(v, pull, &pin{frames: string(s.frames), resume: answer.Resume, records: s.records})
				return s.frames
			}
		} else if s.exact < s.Floor {
			s.goRoundAgain()
		} else if s.exact < s.goal {
			s.sendLog()
		}
		if s.after == wire.LastKey && s.exact >= max(s.goal, s.Floor) && !s.sendNotices() && !s.sendErasures() {
			s.finish()
			answer.Cursor = s.exact
			return s.frames
		}
	}
	answer.Resume = s.token(s.scope)
	return s.frames
}

// send adds a step, which leaves the device where the sender now stands.
func (s *sender) send(step *wire.Snapshot) {
	s.sent = min(s.sent+uint64(len(step.Page)+len(step.Log)), value.MaxSafeInt)
	step.Resume, s.hasLog = s.token(s.scope), s.hasLog || step.Log != ""
	s.add(step)
}

func (s *sender) add(step *wire.Snapshot) {
	before := len(s.frames)
	step.Space = s.view.Name()
	s.frames = wire.AppendFrame(s.frames, step)
	s.room -= len(s.frames) - before
}

func (s *sender) begin(whole bool) {
	if s.download = (download{cursor: s.pull.Cursor, exact: s.Folded, goal: s.view.Head()}); !whole {
		s.since, s.told, s.noticed = s.cursor, s.cursor, s.cursor
	}
	s.send(&wire.Snapshot{First: true, Keep: !whole, Total: s.Records})
}

// goRoundAgain goes back to the pages, when the log that would bring them up to date has been trimmed.
func (s *sender) goRoundAgain() {
	if s.sent > maxDownloadCopies*max(s.PageBytes, pullBytes) {
		s.begin(true)
	} else {
		s.since, s.after, s.exact, s.logged = s.exact, lens.Key{}, s.Folded, 0
	}
}

// keepAheadOfTrimming brings the ranges that have been sent through the older three quarters of the log, which is more than a fold trims.
func (s *sender) keepAheadOfTrimming() {
	from, safe := max(s.exact, s.since), s.Folded-(s.Folded-s.Floor)/4
	if s.Floor == 0 || from < s.Floor || from >= safe || s.after == (lens.Key{}) || s.offset != 0 {
		return
	}
	for e := range s.view.Entries(from) {
		if from >= safe || e.Last > s.Folded || s.room <= 0 {
			return
		}
		step := wire.Snapshot{Log: e.Frame, Cursor: from, Through: s.after}
		from, s.exact, s.logged = e.Last, e.Last, e.Last
		s.send(&step)
	}
}

// sendLog sends entries for as long as there is room, past the goal too. But there it stops at the device's own edits, which the
// gateway need not send back if they come as a change.
func (s *sender) sendLog() {
	var log []byte
	after := s.exact
	for e := range s.view.Entries(s.exact) {
		if s.exact >= s.goal && s.isOwn(e.Frame) {
			if len(log) > 0 {
				s.send(&wire.Snapshot{Log: wire.Freeze(log), Cursor: after})
			}
			return
		}
		log, s.exact = append(log, e.Frame...), e.Last
		if !e.Loose || e.Last == s.goal || e.Last == s.view.Head() || len(log) >= looseStepBytes {
			s.send(&wire.Snapshot{Log: wire.Freeze(log), Cursor: after})
			if log, after = log[:0], e.Last; s.room <= 0 {
				return
			}
		}
	}
	if s.exact < s.view.Head() {
		s.view.Unreadable(wire.ErrMalformed)
	}
}

func (s *sender) isOwn(frame string) bool {
	var change wire.Change
	_, err := wire.DecodeChange(frame, &change)
	return err == nil && change.Author == s.pull.Author
}

// sendNotices sends the next few that the device may have missed, and reports whether there were any.
func (s *sender) sendNotices() bool {
	effects, last := notice.Between(s.view, s.pull.Author, s.noticed, s.exact)
	if len(effects) > 0 {
		change := wire.OwnChange(effects...)
		change.Space, change.Position, s.noticed = s.view.Name(), last, last
		change.Epoch, change.Revision = s.view.Epoch(), s.view.Facts().Revision()
		s.send(&wire.Snapshot{Log: wire.Freeze(wire.AppendFrame(nil, &change)), Cursor: last})
	}
	return len(effects) > 0
}

// sendErasures sends the next few that the device may have missed, and reports whether there were any.
func (s *sender) sendErasures() bool {
	var some []erase.Erasure
	for e := range erase.After(s.view, s.told) {
		if e.Position > s.exact || len(some) >= erase.EntryEffects && e.Position != s.told {
			break
		}
		some, s.told = append(some, *e), e.Position
	}
	if len(some) > 0 {
		change := erase.Change(some)
		change.Space, change.Position, change.Time = s.view.Name(), s.told, some[len(some)-1].Time
		change.Epoch, change.Revision = s.view.Epoch(), s.view.Facts().Revision()
		s.send(&wire.Snapshot{Log: wire.Freeze(wire.AppendFrame(nil, &change)), Cursor: s.told - 1})
	}
	return len(some) > 0
}

// finish sends the last step.
func (s *sender) finish() {
	last := wire.Snapshot{Cursor: s.exact}
	if s.exact == 0 {
		last.Time = wire.BeforeFirstChange
	} else {
		last.Time = s.view.TimeAt(s.exact)
	}
	s.add(&last)
}
