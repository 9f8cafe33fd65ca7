package space

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

const (
	// pieceBytes is the most of one page that a frame carries. Only an enormous record makes a page larger.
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
	// maxSharedMarks is how many marks a download has for each other subject, since anybody can claim a device's id.
	maxSharedMarks = 4096
	// maxChainBytes is the most of a record's cells that a conflict takes to a device. Only a record far over the usual
	// quota has more, and the device is then sent the overwrites that have not merged.
	maxChainBytes = 24 << 20
)

// A download is how far a device has got with replacing its copy of a space. The device carries it
// from step to step, as a token. The server holds nothing open, so any replica can go on with it,
// however much later, and sends pages and entries of the log as they lie on its disk.
//
//  1. The device is sent, in order of key, each page that has changed since its cursor, and before
//     them its conflicts up to the checkpoint.
//  2. Every range of its new copy is then right at some position from exact on. It is sent the log
//     after exact, and applies each op to the ranges that lack it, until it has reached the goal.
//
// The goal is fixed once the pages have been sent, so the download ends however busy the space is.
// If the log is being trimmed, it is sent between the pages too, for the ranges that have gone so far. So
// exact stays in the log whenever the link is faster than the writers. If the log is trimmed past it all the
// same, step 1 comes again, for the pages that have changed since.
type download struct {
	cursor uint64   // the device's, without which the rest means nothing
	since  uint64   // the device lacks the pages that are as of a later position
	after  wire.Key // it has been sent those through this key
	exact  uint64   // the earliest checkpoint that any of them came from, and then how far the log has been sent
	goal   uint64   // no page is as of a later position
	sent   uint64   // bytes of pages and of the log
	logged uint64   // how far the log has been sent between the pages. No later page may be from before that
	erased uint64   // the device may hold values that erasures after this position have erased

	// The device has been told of the erasures before the one at position told, and of so many of its ops.
	told, toldOps uint64

	// Of the page that follows after, the device has offset bytes, if it still has this checksum.
	offset, checksum uint64

	// The device has its conflicts before this place, and so many of those at it.
	conflicts place
	within    uint64
}

// numbers lists what a token holds, between its scope and its two keys.
func (d *download) numbers() []*uint64 {
	return []*uint64{&d.cursor, &d.since, &d.exact, &d.goal, &d.sent, &d.offset, &d.checksum, &d.conflicts.position, &d.within, &d.erased}
}

func (d *download) token(scope string) string {
	b := []byte(scope)
	for _, n := range d.numbers() {
		b = wire.AppendUint(b, *n)
	}
	if b = d.conflicts.record.Append(d.after.Append(b)); d.told != 0 || d.logged != 0 {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, d.told), d.toldOps), d.logged)
	}
	return wire.Freeze(b)
}

func (d *download) parse(scope, token string) bool {
	token, ok := strings.CutPrefix(token, scope)
	r := wire.NewReader(token)
	for _, n := range d.numbers() {
		*n = r.Uint()
	}
	if d.after, d.conflicts.record = wire.ReadKey(&r), wire.ReadKey(&r); r.More() {
		d.told, d.toldOps, d.logged = r.Uint(), r.Uint(), r.Uint()
	}
	return ok && r.Done() == nil && d.after.Compare(wire.LastKey) <= 0
}

// scopeOf returns how the tokens that a pull can use begin. A lone replica's store may be an older
// copy when it is next opened.
func (v *View) scopeOf(pull *Pull) string {
	var opening uint64
	if pull.Lone {
		opening = v.reader.machine.store.opening
	}
	return wire.Freeze(wire.AppendUint(nil, opening))
}

// A sender answers one pull with the next steps of a download.
type sender struct {
	*View
	download
	pull   *Pull
	scope  string
	frames []byte
	room   int       // bytes
	opened *openPage // that it is sending in slices
}

// sendDownload takes up the download in a pull's token, or else begins one. Unless whole is set, a new
// one leaves out the pages that have not changed since the device's cursor.
func (v *View) sendDownload(pull *Pull, whole bool, answer *Pulled) (frames []byte) {
	s := &sender{View: v, pull: pull, scope: v.scopeOf(pull), room: pullBytes}
	if pull.Sliced {
		s.room = 2 * sliceBytes
	}
	s.frames = make([]byte, 0, min(v.pageBytes+v.sealedBytes-v.foldedBytes, pullBytes)+2*segmentBytes)
	if !s.parse(s.scope, pull.Resume) || s.cursor != pull.Cursor || max(s.since, s.exact, s.goal) > v.head ||
		s.after != wire.LastKey && s.logged > v.folded {
		s.begin(whole)
	}
	if v.redacted < v.erasures().announced { // so what it sends may have some
		s.erased = min(s.erased, v.redacted)
	}
	for s.room > 0 && v.reader.err == nil {
		if s.after != wire.LastKey {
			if s.keepAheadOfTrimming(); s.room > 0 {
				s.sendPages()
			}
		} else if s.exact < v.floor {
			s.goRoundAgain()
		} else if s.exact < s.goal {
			s.sendLog()
		}
		if s.after == wire.LastKey && s.exact >= max(s.goal, v.floor) && s.finish() {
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
	step.Resume = s.token(s.scope)
	s.add(step)
}

func (s *sender) add(step *wire.Snapshot) {
	if len(step.Page) > pullBytes {
		// A subject's devices copy large records one at a time. The gateway charges the memory, and can wait for it.
		s.reader.essential = true
		s.reader.fail(s.reader.Use(len(step.Page)))
	}
	before := len(s.frames)
	step.Space = s.name
	s.frames = wire.AppendFrame(s.frames, step)
	s.room -= len(s.frames) - before
}

func (s *sender) begin(whole bool) {
	s.download = download{cursor: s.pull.Cursor, exact: s.folded, goal: s.head}
	if s.skipConflictsThrough(min(s.cursor, s.head)); !whole {
		s.since, s.erased = s.cursor, s.cursor
	}
	s.send(&wire.Snapshot{First: true, Keep: !whole, Total: s.Count()})
}

// goRoundAgain goes back to the pages, when the log that would bring them up to date has been trimmed.
func (s *sender) goRoundAgain() {
	if s.sent > maxDownloadCopies*max(s.pageBytes, pullBytes) {
		s.begin(true)
	} else {
		s.since, s.after, s.exact, s.told, s.toldOps, s.logged = s.exact, wire.Key{}, s.folded, 0, 0, 0
	}
}

// keepAheadOfTrimming brings the ranges that have been sent through the older half of the log. It goes no
// further, so that another replica, which may have folded less, can still send the rest of the pages.
func (s *sender) keepAheadOfTrimming() {
	from, half := max(s.exact, s.since), s.floor+(s.folded-s.floor)/2
	if s.floor == 0 || from < s.floor || from >= half || s.after == (wire.Key{}) || s.offset != 0 {
		return
	}
	for last, frame := range s.entries(from) {
		if from >= half || last > s.folded || s.room <= 0 {
			return
		}
		step := wire.Snapshot{Log: wire.Freeze(frame), Cursor: from, Through: s.after}
		from, s.exact, s.logged = last, last, last
		s.send(&step)
	}
}

// slice returns the first few records of a page that the device lacks, as a page of their own.
func (s *sender) slice(page storedPage) storedPage {
	after, through := page.After, page.Through
	if after.Compare(s.after) < 0 {
		after = s.after
	}
	if s.opened == nil || s.opened.Through != page.Through {
		s.opened = s.unpackInto(nil, page)
	}
	records := s.opened.records
	for len(records) > 0 && records[0].Compare(after) <= 0 {
		records = records[1:]
	}
	for i, size := 0, 0; i < len(records)-1; i++ {
		if size += len(records[i].Body); size >= sliceBytes {
			records, through = records[:i+1], records[i].Key
		}
	}
	slice := wire.PackPage(after, through, page.AsOf, records)
	return storedPage{slice, wire.Freeze(slice.Append(nil))}
}

func (s *sender) sendPages() {
	if s.after == (wire.Key{}) { // no range has gone yet, so none needs the log from an earlier checkpoint
		s.exact = s.folded
	}
	s.exact, s.goal = min(s.exact, s.folded), max(s.goal, s.conflicted())
	if !s.sendConflicts() {
		return
	}
	for page := range s.pagesFrom(successor(s.after)) {
		whole := page.Through
		if s.pull.Sliced && page.AsOf > s.since && len(page.encoded) <= s.reader.machine.store.config.pieceBytes {
			page = s.slice(page)
		}
		step := wire.Snapshot{Page: page.encoded, PageBytes: uint64(len(page.encoded))}
		if s.offset < step.PageBytes && s.checksum == uint64(page.checksum()) {
			step.Offset, step.Page = s.offset, step.Page[s.offset:]
		}
		if most := s.reader.machine.store.config.pieceBytes; page.AsOf > s.since && len(step.Page) > most {
			step.Page, s.offset, s.checksum = step.Page[:most], step.Offset+uint64(most), uint64(page.checksum())
			s.send(&step)
			return
		}
		s.after, s.offset, s.checksum = wire.Key{Table: page.Through.Table, ID: strings.Clone(page.Through.ID)}, 0, 0
		if s.after == wire.LastKey {
			s.exact = max(s.exact, s.since)
		}
		if page.AsOf > s.since {
			s.send(&step)
		} else {
			s.room -= passedPageBytes
		}
		if s.room <= 0 || page.Through != whole {
			return
		}
	}
}

// sendConflicts sends the device's conflicts that the pages have taken in, and reports whether that is done.
func (s *sender) sendConflicts() bool {
	if s.conflicts.position > s.conflicted() {
		return true
	}
	var encoded []byte
	send := func() {
		s.send(&wire.Snapshot{PackedConflicts: wire.PackQuickly(wire.Freeze(encoded))})
		s.room -= len(encoded) // since that is the work of finding them
	}
	if s.mayHaveConflicts() {
		s.arena = s.reader.memory()
		defer func() { s.arena = nil }()
		from, had := s.conflicts, s.within
		chains := chainSender{sender: s, read: lens.Chains{}, sent: lens.Chains{}}
		pause := func() bool {
			send()
			s.room -= chains.passed
			return false
		}
		s.within = 0
		for c := range s.encodedConflicts(from, s.pull.Author) {
			if c.place != s.conflicts {
				s.conflicts, s.within = c.place, 0
			}
			if len(encoded)+chains.passed >= s.room+chains.grace {
				return pause()
			}
			if encoded == nil {
				encoded = s.arena.Room(s.room + chunkBytes)
			}
			s.within++
			switch lacks := s.conflicts != from || s.within > had; {
			case c.isChained() && lacks:
				with, fits := chains.append(encoded, &c)
				if !fits {
					s.within--
					return pause()
				}
				encoded = with
			case c.isChained():
				chains.take(&c)
			case lacks:
				encoded = append(encoded, c.encoded...)
			}
		}
	}
	if s.skipConflictsThrough(s.conflicted()); len(encoded) > 0 {
		send()
	}
	return true
}

// A chainSender picks a device's chained conflicts for one step. They are a sequence of their own, so the step needs no other.
type chainSender struct {
	*sender
	read, sent lens.Chains
	passed     int // bytes that it has read
	// grace is room beyond the step's own. A step that ended with the first conflict of a large chain would leave
	// the next step to send the whole chain again.
	grace int
}

// take reads the next chained conflict, and returns it whole unless it has expired.
func (s *chainSender) take(found *foundConflict) (_ lens.Conflict, ok bool) {
	c := s.decodeConflict(found)
	known := len(s.read)
	chain := s.read.Of(&c)
	if len(s.read) > known {
		ok = s.readChain(chain, &c)
	} else {
		ok = chain.Read(&c)
	}
	return chain.Whole(c), ok
}

// append takes the next chained conflict, and appends it if it concerns the device. It returns false if that needs a step of its own.
func (s *chainSender) append(b []byte, found *foundConflict) (_ []byte, fits bool) {
	c, ok := s.take(found)
	if s.passed += len(found.encoded); !ok || !c.Concerns(s.pull.Author) {
		return b, true
	}
	sent := s.sent.Of(&c)
	with := wire.AppendConflict(new(sent.Write(c)), b)
	if size := len(with) - len(b); size <= maxChainBytes {
		s.grace = max(s.grace, size+min(2*size, pieceBytes))
		return with, true
	} else if len(b) > 0 {
		return nil, false
	}
	*sent = lens.Chain{}
	for _, loss := range s.reader.translator.Unmerged(c) {
		if len(b) > 2*maxChainBytes { // a frame holds little more
			loss.Lost.Value, loss.Won.Value, loss.Won.Base = "", "", ""
		}
		if loss.Concerns(s.pull.Author) {
			b = wire.AppendConflict(&loss, b)
		}
	}
	return b, true
}

func (s *sender) skipConflictsThrough(position uint64) {
	if s.conflicts.position <= position {
		s.conflicts, s.within = place{position: position + 1}, 0
	}
}

// mayHaveConflicts reports whether the space may hold a write of the device. A record that has moved in brings along
// the writes of devices that have sent nothing here.
func (s *sender) mayHaveConflicts() bool {
	for range s.reader.scan(s.movesKey(movesTenures), nil) {
		return true
	}
	return s.hasWritten(s.pull.Subject, s.pull.Author)
}

func (v *View) hasWritten(subject, author string) bool {
	for range v.writers(author) {
		return true
	}
	_, longAgo := v.reader.get(v.forgottenKey(Writer{Subject: subject, Author: author}))
	return longAgo
}

// sendLog sends entries for as long as there is room, past the goal too: the nearer that it ends to the
// head, the less of the log finish has to read. But there it stops at the device's own edits, which the
// gateway need not send back if they come as a change.
func (s *sender) sendLog() {
	var log []byte
	after := s.exact
	for last, frame := range s.entries(s.exact) {
		if s.exact >= s.goal && s.isOwn(frame) {
			if len(log) > 0 {
				s.send(&wire.Snapshot{Log: wire.Freeze(log), Cursor: after})
			}
			return
		}
		log, s.exact = append(log, frame...), last
		if last <= s.sealed || last == s.goal || last == s.head || len(log) >= looseStepBytes {
			s.send(&wire.Snapshot{Log: wire.Freeze(log), Cursor: after})
			if log, after = log[:0], last; s.room <= 0 {
				return
			}
		}
	}
	if s.exact < s.head {
		s.reader.fail(unreadable(wire.ErrMalformed))
	}
}

func (s *sender) isOwn(frame []byte) bool {
	var change wire.Change
	_, err := wire.DecodeChange(wire.Freeze(frame), &change)
	return err == nil && change.Author == s.pull.Author
}

// sendErasures tells the device what has been erased, since pages do not say. It returns what is left for the last
// step to tell, unless it has run out of room first.
func (s *sender) sendErasures() (log string, done bool) {
	var ops []lens.Op
	frame := func() string { // the device applies no edit at or before the cursor to records
		edits := wire.MakeEdits(wire.Freeze((&wire.Edit{Ops: ops}).Append(nil)))
		return wire.Freeze(wire.AppendFrame(nil, &wire.Change{Space: s.name, Position: s.exact, Edits: edits}))
	}
	for e := range s.eachErasure(max(s.erased+1, s.told)-1, s.exact) {
		for i, op := range e.ops(s.spared, s.historyOf) {
			if e.Position == s.told && uint64(i) < s.toldOps {
				continue
			} else if len(ops) == announcedOps {
				s.told, s.toldOps = e.Position, uint64(i)
				if s.send(&wire.Snapshot{Log: frame(), Cursor: s.exact}); s.room <= 0 {
					return "", false
				}
				ops = ops[:0]
			}
			ops = append(ops, op)
		}
	}
	if s.told != 0 { // a device takes fields out of its records only once it has them all
		ops = append(ops, (&Erasure{Slots: s.reader.translator.Catalog().Erased()}).ops(nil, nil)...)
	}
	if len(ops) == 0 {
		return "", true
	}
	return frame(), true
}

// finish sends the last steps, and reports whether there was room for them.
func (s *sender) finish() (done bool) {
	last := wire.Snapshot{Cursor: s.exact}
	if last.Log, done = s.sendErasures(); !done {
		return false
	}
	if s.exact == 0 {
		last.Time = wire.BeforeFirstChange
	} else if s.pull.Lone {
		last.Time = s.TimeAt(s.exact)
	}
	s.mark(&last)
	s.add(&last)
	return true
}

// mark says in the last step which edits the download holds, of every user of the device.
func (s *sender) mark(last *wire.Snapshot) {
	add := func(w Writer, next uint64) {
		if mark := (wire.Mark{Launch: w.Launch, Next: next}); w.Subject == s.pull.Subject {
			last.Marks = append(last.Marks, mark)
		} else {
			last.Shared = append(last.Shared, wire.SharedMark{Subject: w.Subject, Mark: mark})
		}
	}
	ahead := map[Writer]bool{} // the launches that have edits after the download
	shared := map[string]int{}
	for w, progress := range s.writers(s.pull.Author) {
		if w.Launch == 0 || progress.through <= s.cursor {
			continue
		}
		if w.Subject != s.pull.Subject {
			if shared[w.Subject]++; shared[w.Subject] > maxSharedMarks {
				continue
			}
		}
		if progress.through <= s.exact {
			add(w, progress.decided+1)
		} else {
			ahead[w] = true
		}
	}
	if len(ahead) > 0 {
		for change := range s.Log(s.exact) {
			if w := (Writer{change.Subject, change.Author, change.Launch}); change.Via == "" && ahead[w] {
				add(Writer{strings.Clone(w.Subject), s.pull.Author, w.Launch}, change.Seq)
				if delete(ahead, w); len(ahead) == 0 {
					break
				}
			}
		}
	}
	// Only a device that has been told of a restore needs this, and its cursor is then 0.
	if stored, ok := s.reader.get(s.forgottenKey(Writer{Subject: s.pull.Subject, Author: s.pull.Author})); ok && s.cursor == 0 {
		var f forgotten
		s.reader.fail(decode(string(stored), f.read))
		last.Forgotten = wire.Forgotten{Through: f.through, Made: f.made}
	}
	all := s.readRestores(s.reader)
	if last.Restored = all.points; all.atHead {
		last.Restored = append(last.Restored, s.head)
	}
}
