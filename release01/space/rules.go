package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Rules read records, and Apply must not: a record may lie in a page of megabytes, behind a long tail, and every other
// space of the shard would wait. So Apply keeps a small row for each record, with the [rules.Excerpt] of it, and
// updates that row whenever an edit writes one of its slots. rules.md has the alternatives.
//
// Records that are older than the rules have no row, and a row is void once the rules read other fields. When a run needs
// such rows, Apply decides none of it and names them. The proposer reads the records at the writer's expense, and proposes
// the batch again with their excerpts. Those cannot be out of date: an edit that changed one meanwhile needed the row
// too, so the row now exists, and Apply leaves it alone.

// What a run may spend on rules, in the steps of a [rules.Judge]. Its price in package budget covers the first three.
// A run that needs more is decided as far as they go, and the rest is proposed again as Prepaid.
const (
	runSteps     = 16 << 10
	opSteps      = 512
	byteSteps    = 8
	prepaidSteps = 1 << 20
)

// One proposal brings at most so many excerpts, and about so many bytes of them.
const (
	maxUnread = 1024
)

// A Caller is the author of a batch, as the rules see it.
type Caller struct {
	Claims value.Raw // an object; empty if the proposer knew of no rules
	Admin  bool      // it is bound only by the rules about values
}

func (c *Caller) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendString(b, string(c.Claims)), c.Admin)
}

func (c *Caller) read(r *wire.Reader) {
	if c.Claims, c.Admin = value.Raw(r.Text()), r.Bool(); c.Claims != "" && c.Claims.Check() != nil {
		r.Fail()
	}
}

// An excerptRow is what is stored of a record for the rules.
type excerptRow struct {
	revision uint64 // 0 if the excerpt must be read again, at or after the position in since
	since    uint64
	rules.Excerpt
}

func (x *excerptRow) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, x.revision), x.since), x.Oversized)
	return wire.AppendRecord(b, &x.Record)
}

func (x *excerptRow) read(r *wire.Reader) {
	if x.revision, x.since, x.Oversized = r.Uint(), r.Uint(), r.Bool(); wire.DecodeRecord(r.Rest(), &x.Record) != nil {
		r.Fail()
	}
}

func (s spaceKeys) excerptKey(record rules.Key) key {
	return s.key(kindExcerpt).record(wire.Key(record))
}

// forgetExcerpt must be called by whatever changes a record at a position without the rules' having judged it.
func (s *state) forgetExcerpt(record rules.Key, position uint64) {
	if s.machine.catalog().Rules() != nil {
		s.machine.remember(s.excerptKey(record), (&excerptRow{since: position}).append(nil))
	}
}

// An Excerpt is a record's row, on its way from a read to Apply.
type Excerpt struct {
	rules.Key
	row string
}

func (x *Excerpt) append(b []byte) []byte { return wire.AppendString(appendKey(&x.Key, b), x.row) }

func (x *Excerpt) read(r *wire.Reader) {
	readKey(&x.Key, r)
	if x.row = r.Text(); decode(x.row, new(excerptRow).read) != nil {
		r.Fail()
	}
}

func appendKey(k *rules.Key, b []byte) []byte {
	return wire.AppendString(wire.AppendUint(b, k.Table), k.ID)
}
func readKey(k *rules.Key, r *wire.Reader) { k.Table, k.ID = schema.Slot(r.Uint32()), r.Text() }

// A ruling is what the rules need while one run is decided. It implements [rules.Records].
type ruling struct {
	*state
	judge    rules.Judge
	prepaid  bool
	excerpts map[rules.Key]*rules.Excerpt
	written  map[rules.Key]struct{}
}

// Excerpt returns nil for one that the run has not loaded.
func (g *ruling) Excerpt(record rules.Key) *rules.Excerpt { return g.excerpts[record] }

func allowance(edit *wire.Edit, body string) int { return opSteps*len(edit.Ops) + byteSteps*len(body) }

// prepareRules loads the excerpts for the run's edits from number next, or says why it cannot.
func (d *decision) prepareRules(next uint64, isFirst bool) (_ Refusal, err error) {
	book := d.book.Load()
	if book.Empty() {
		return NotRefused, nil
	}
	g := &ruling{state: d.space, judge: rules.Judge{Book: book, Steps: runSteps}, prepaid: isFirst && d.of.Prepaid}
	if g.prepaid {
		g.judge.Steps += prepaidSteps
	}
	if isFirst {
		if err := d.space.storeExcerpts(book, d.of.Excerpts); err != nil {
			return 0, err
		}
	}
	room, concerned := g.judge.Steps, false
	load := func(record rules.Key) {
		if _, known := g.excerpts[record]; !known && room >= 0 && err == nil && len(d.unread) < maxUnread {
			var weight int
			weight, err = d.loadExcerpt(g, record)
			room -= weight
		}
	}
	for i, body := range d.bodies.All {
		if d.run.Seq+uint64(i) < next || d.edit.Decode(body) != nil {
			continue
		}
		room += allowance(&d.edit, body)
		for i := range d.edit.Ops {
			concerned = concerned || book.Concerns(d.edit.Ops[i].Table)
			book.Needs(&d.edit.Ops[i], g, load)
		}
		if room < 0 || err != nil {
			break
		}
	}
	switch {
	case err != nil || !concerned:
		return NotRefused, err
	case d.caller.Claims == "":
		return Unclaimed, nil
	case len(d.unread) > 0:
		return Unread, nil
	}
	g.judge.Claims, _ = d.caller.Claims.Decode().(map[string]any)
	g.judge.Records, g.judge.Admin, d.ruling = g, d.caller.Admin, g
	return NotRefused, nil
}

// storeExcerpts keeps those that a command has brought, unless there is a better row.
func (s *state) storeExcerpts(book *rules.Book, excerpts []Excerpt) error {
	for _, x := range excerpts {
		var stored, brought excerptRow
		k := s.excerptKey(x.Key)
		if err := s.machine.recall(k, stored.read); err != nil {
			return err
		}
		_ = decode(x.row, brought.read) // it was checked with its command
		status := s.Status(x.Table, x.ID)
		if book.Trusts(x.Table, brought.revision) && !book.Trusts(x.Table, stored.revision) && brought.since >= stored.since &&
			(status == lens.Live || status == lens.Deleted) {
			s.machine.remember(k, []byte(x.row))
		}
	}
	return nil
}

// obey asks the rules about the ops of the edit just decoded. It returns a refusal if the edit must wait for another proposal.
func (d *decision) obey(ops []lens.Op, seq uint64, body string) (lens.Code, string, Refusal) {
	g := d.ruling
	if g == nil {
		return "", "", NotRefused
	}
	g.judge.Steps += allowance(&d.edit, body)
	verdict := g.judge.Edit(ops, d.origin(seq))
	switch {
	case g.judge.Steps >= 0:
		return verdict.Code, verdict.Reason, NotRefused
	case g.prepaid && seq == d.firstSeq:
		return lens.RuleUndecided, "the rules cannot judge the edit: that would take too many steps", NotRefused
	}
	return "", "", Costly
}

// origin returns that of the edit just decoded.
func (d *decision) origin(seq uint64) *lens.Origin {
	return &lens.Origin{
		Stamp: lens.Stamp{
			Position: d.positionOf(seq), Version: d.run.Version, Time: cmp.Or(d.edit.Time, d.time),
			Subject: d.writer.Subject, Author: d.writer.Author, Launch: d.run.Launch, Seq: d.loggedSeq(seq),
		},
		Seen: d.edit.Seen, Revision: d.catalog().Revision(),
	}
}

// loadExcerpts loads those that the rules need for some ops which the shard has added to an edit.
func (d *decision) loadExcerpts(ops []lens.Op) Refusal {
	for i := 0; d.ruling != nil && i < len(ops); i++ {
		d.ruling.judge.Book.Needs(&ops[i], d.ruling, func(record rules.Key) {
			if _, known := d.ruling.excerpts[record]; !known && len(d.unread) < maxUnread {
				_, err := d.loadExcerpt(d.ruling, record)
				d.space.err = cmp.Or(d.space.err, err)
			}
		})
	}
	if len(d.unread) > 0 {
		return Unread
	}
	return NotRefused
}

// loadExcerpt returns the weight of an excerpt, or notes that it must be read.
func (d *decision) loadExcerpt(g *ruling, record rules.Key) (weight int, err error) {
	if g.excerpts == nil {
		g.excerpts = map[rules.Key]*rules.Excerpt{}
	}
	row := new(excerptRow)
	if err = d.recall(g.excerptKey(record), row.read); !g.judge.Book.Trusts(record.Table, row.revision) {
		g.excerpts[record], d.unread = nil, append(d.unread, record)
		return 0, err
	}
	g.excerpts[record] = &row.Excerpt
	return row.Weight(), err
}

// disputeCorrections marks the [rules.Correction]s among the ops that the rules have last allowed. It reports whether there are any.
func (g *ruling) disputeCorrections(ops []lens.Op) bool {
	if g == nil {
		return false
	}
	for _, c := range g.judge.Corrections {
		ops[c.Op].Dispute(c.Slot)
	}
	return len(g.judge.Corrections) > 0
}

// accept takes in the edit that the rules have last allowed.
func (g *ruling) accept() {
	if g == nil {
		return
	}
	for record, x := range g.judge.Written() {
		if g.written == nil {
			g.written = map[rules.Key]struct{}{}
		}
		if g.excerpts == nil {
			g.excerpts = map[rules.Key]*rules.Excerpt{}
		}
		if g.excerpts[record], g.written[record] = x, struct{}{}; x.Stale {
			g.excerpts[record] = nil
		}
	}
}

// changeUnjudged is [state.forgetExcerpt] for a record of which the run may have an excerpt in memory.
func (d *decision) changeUnjudged(record rules.Key, position uint64) {
	if d.space.forgetExcerpt(record, position); d.ruling != nil {
		delete(d.ruling.excerpts, record)
		delete(d.ruling.written, record)
	}
}

// save writes the excerpts that the run has changed, once it is in the log.
func (g *ruling) save() {
	if g == nil {
		return
	}
	for record := range g.written {
		if x := g.excerpts[record]; x == nil {
			g.forgetExcerpt(record, g.head)
		} else {
			g.machine.remember(g.excerptKey(record), (&excerptRow{g.judge.Book.Revision(), g.head, *x}).append(nil))
		}
	}
}
