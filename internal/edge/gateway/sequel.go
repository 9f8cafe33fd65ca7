package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Two downloads are read at different moments. A record that moves in between, to the space that was read first, is in neither.
// So a download that is waiting gets a sequel: more steps, with its log as that is read after the other has ended.
// Those logs have departures too, so the sequels are cut together, each before the first whose arrival the device would lack.
//
// A brief connection goes without, since the next must be able to continue the same bytes (P13). So does a part of a space,
// whose token may not read the whole log.

const (
	// noResume is the token of a sequel. No shard knows it, so a device that has stopped just there downloads the space again.
	noResume = "-"
	// maxSequelBytes is how much may be held for a connection before its sequels stop at the pages that they have.
	maxSequelBytes = 8 << 20
)

// A sequel is the log that has been read behind a waiting download. It is guarded by conn.mu.
type sequel struct {
	pages   []sequelPage
	through uint64 // the last position in those
	bytes   int    // of those, which conn.fetched includes
	// passages are the moves in the pages, in order. The device gets the log through the first kept of them, and none after.
	passages []passage
	kept     int

	// readAfter is what downloadsEnded was when the space was last read.
	readAfter int
	// These count the readings: those begun, those finished, and those that other feeds want finished.
	begun, finished, wanted int
	// complete is the last reading that left no move unread, or 0.
	complete int
}

// A sequelPage has frames of the log, of which the device wants the changes after a position.
type sequelPage struct {
	log   string
	after uint64
}

// A passage is an entry in which records arrive from one space, or leave for another.
type passage struct {
	from, to       string
	position, time uint64
	page, end      int // where its frame ends

	// A departure's arrival comes in a round of the destination's feed, or in a reading of its sequel. Each is 0 unless it was asked for.
	destination    *follow
	round, reading int
}

func (p passage) isArrival() bool { return p.from != "" }

// lacksSequel reports whether the feed's download is waiting, and its log is due to be read. The caller holds conn.mu.
func (f *follow) lacksSequel() bool {
	isDue := f.sequel.readAfter < f.conn.downloadsEnded || f.sequel.finished < f.sequel.wanted
	return f.lastStep != "" && f.part == nil && isDue && !f.conn.out.IsBrief()
}

// readSequel reads the log as far as the head that its first page finds. If that fails, the round that the feed owes brings the log.
// The caller holds conn.mu.
func (f *follow) readSequel() {
	s, ended := &f.sequel, f.conn.downloadsEnded
	s.begun++
	goal, ok := f.readSequelPage()
	for ok && s.through < goal {
		_, ok = f.readSequelPage()
	}
	if f.lastStep == "" {
		return
	}
	if ok {
		s.complete = s.begun
	}
	if s.readAfter < ended { // a reading that was only asked for asks for none, so that they end
		f.askForArrivals()
	}
	s.readAfter, s.finished = ended, s.begun
}

// readSequelPage returns a position after which the log has no moves yet. The caller holds conn.mu.
func (f *follow) readSequelPage() (goal uint64, ok bool) {
	c, s := f.conn, &f.sequel
	if isFull := len(s.pages) > 0 && c.fetched >= maxSequelBytes; isFull || f.left || len(c.early) > 0 {
		return 0, false
	}
	pull := query.Pull{Space: f.next.Space, Subject: f.next.Subject, Author: f.next.Author, Payer: f.next.Payer, Cursor: s.through}
	var page query.Pulled
	var err error
	f.fetchBegan = time.Now()
	c.unlocked(func() { page, err = c.fetch(c.ctx, &pull) })
	f.fetchBegan = time.Time{}
	if err != nil || f.lastStep == "" || f.part != nil || wire.IsSnapshot(page.Frames) || !c.afford(len(page.Frames)) {
		return 0, false
	} else if !page.HasMoves {
		return s.through, true
	}
	c.evolveLocked()
	log := expose(page.Frames, s.through, func(changes string) bool { return len(passagesIn(changes, 0)) > 0 })
	s.passages = append(s.passages, passagesIn(log, len(s.pages))...)
	s.pages, s.through = append(s.pages, sequelPage{log, s.through}), page.Cursor
	s.bytes, c.fetched = s.bytes+len(log), c.fetched+len(log)
	return page.Head, true
}

// passagesIn finds those of a page. It does not look inside segments, and the device reports any change that is malformed.
func passagesIn(log string, page int) (all []passage) {
	for end := 0; end < len(log); {
		frame, _, err := wire.CutFrame(log[end:])
		if err != nil {
			break
		}
		end += len(frame)
		var change wire.Change
		if _, err := wire.DecodeChange(frame, &change); err != nil || !change.IsOwn() {
			continue
		}
		p := passage{position: change.Last(), time: change.Time, page: page, end: end}
		_ = change.EachResult(func(result *wire.Result) {
			i := slices.IndexFunc(result.Effects, func(e lens.Effect) bool { return e.Space != "" })
			switch {
			case i < 0:
			case result.Effects[i].Kind == lens.Put:
				p.from = strings.Clone(result.Effects[i].Space)
			case result.Effects[i].Kind == lens.Drop:
				p.to = strings.Clone(result.Effects[i].Space)
			}
		})
		if p.from != "" || p.to != "" {
			all = append(all, p)
		}
	}
	return all
}

// askForArrivals has other feeds read again, if departures for them stand before an arrival in the sequel. The caller holds conn.mu.
func (f *follow) askForArrivals() {
	blocksArrival := false
	for i := range slices.Backward(f.sequel.passages) {
		p := &f.sequel.passages[i]
		blocksArrival = blocksArrival || p.isArrival()
		to := f.conn.follows[p.to]
		switch {
		case !blocksArrival || to == nil:
		case to.lastStep == "":
			p.destination, p.round, p.reading = to, to.askForRound(), 0
		case to.asOf <= p.time:
			to.sequel.wanted = to.sequel.begun + 1
			p.destination, p.round, p.reading = to, 0, to.sequel.wanted
		}
	}
}

// cutSequels keeps as much of each as leaves no record in neither space. The caller holds c.mu.
func (c *conn) cutSequels() {
	for _, f := range c.follows {
		f.sequel.kept = len(f.sequel.passages)
	}
	for isSettled := false; !isSettled; {
		isSettled = true
		for _, f := range c.follows {
			if i := slices.IndexFunc(f.sequel.passages[:f.sequel.kept], f.outrunsArrival); i >= 0 {
				f.sequel.kept, isSettled = i, false
			}
		}
	}
}

// outrunsArrival reports whether a passage is a departure for a followed space, of which the device may not be sent the arrival first
// or with it. The caller holds conn.mu.
func (f *follow) outrunsArrival(p passage) bool {
	to := f.conn.follows[p.to]
	switch {
	case to == nil || to.lastStep != "" && to.asOf > p.time:
		return false
	case to != p.destination:
		return true
	case to.lastStep == "":
		return p.round == 0 || to.finished < p.round
	}
	mayBeTheArrival := func(cut passage) bool { return cut.from == f.next.Space && cut.time <= p.time }
	return p.reading == 0 || to.sequel.complete < p.reading || slices.ContainsFunc(to.sequel.passages[to.sequel.kept:], mayBeTheArrival)
}

// takeSequel returns the steps that go before the download's last, and has that end where they do. The caller holds conn.mu.
func (f *follow) takeSequel() string {
	s := &f.sequel
	defer f.dropSequel()
	if s.complete > 0 && s.complete == s.begun && s.kept == len(s.passages) && !f.lacksSequel() {
		f.owed = 0
	}
	if s.kept == 0 {
		return ""
	}
	final := s.passages[s.kept-1]
	s.pages[final.page].log = s.pages[final.page].log[:final.end]
	var steps strings.Builder
	for _, page := range s.pages[:final.page+1] {
		steps.WriteString(encode(&wire.Snapshot{Space: f.next.Space, Log: page.log, Cursor: page.after, Resume: noResume}))
	}
	last := wire.Snapshot{Space: f.next.Space, Cursor: final.position, Time: final.time}
	f.lastStep, f.endsAt = encode(&last), final.position
	return steps.String()
}

// dropSequel lets go of the log that has been read. The caller holds conn.mu.
func (f *follow) dropSequel() {
	f.conn.fetched -= f.sequel.bytes
	f.sequel = sequel{}
}
