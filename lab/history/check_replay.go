package history

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A trial installs the logs of some spaces as a device would, and has a judge watch. It has one space, or all between which records
// move. A record's positions rise through its moves, so taking all the logs in order of position takes each record through its life.
type trial struct {
	*checker
	judge   *judge.Judge
	replays map[string]*replay
	touched map[string][]*place // by record id, the applied edits
	applied map[lens.OpKey]bool // the creates
	claimed map[lens.Key]string // the home that creates have given an id, even if they were rejected
	moves
}

// A replay takes one space through its log, and stops at each position that somebody read.
type replay struct {
	// notices are those in the log so far.
	notices map[notice]bool

	*trial
	*space
	state        *lens.State
	position     uint64
	unread, open []*read
}

// replay checks every verdict, decision, read and conflict of some spaces.
func (c *checker) replay(spaces ...*space) {
	t := &trial{checker: c, replays: map[string]*replay{}, touched: map[string][]*place{}, applied: map[lens.OpKey]bool{}}
	t.claimed, t.moves = map[lens.Key]string{}, findMoves(spaces)
	var names []string
	var head uint64
	for _, s := range spaces {
		unread := slices.SortedStableFunc(slices.Values(s.reads), func(a, b *read) int { return cmp.Compare(a.Cursor, b.Cursor) })
		t.replays[s.name] = &replay{trial: t, space: s, state: lens.NewState(c.versions.latest()), unread: unread}
		names, head = append(names, s.name), max(head, s.audit.Head)
	}
	t.judge = judge.New(c.judging(strings.Join(names, ", "), c.versions.latest()))
	for _, s := range spaces {
		t.brief(s)
	}
	for position := range head + 1 {
		for _, s := range spaces {
			if position <= s.audit.Head {
				t.replays[s.name].advance(position)
			}
		}
	}
	t.conclude()
}

// brief tells the judge of a space's edits. It takes a program's from the log, since the leader has made its ops.
func (t *trial) brief(s *space) {
	var edits, rejected, forwarded int
	for _, p := range s.log {
		if p.Author == "" {
			continue
		}
		number, body := lens.Numbered{Writer: p.writer, Seq: p.Seq}, p.body
		if p.edit != nil {
			if edits, body = edits+1, cmp.Or(string(p.edit.Body), body); p.Code != "" {
				rejected++
			}
		}
		if p.Space != p.In {
			forwarded++
		}
		t.judge.Made(p.Author, number, p.Version, body)
		t.judge.Decided(number, p.Position, p.Code != "")
	}
	t.count(func(r *Report) {
		r.Edits, r.Rejected, r.Forwarded, r.Reads = r.Edits+edits, r.Rejected+rejected, r.Forwarded+forwarded, r.Reads+len(s.reads)
	})
}

// conclude checks what the spaces hold at the end.
func (t *trial) conclude() {
	records := lens.NewState(t.versions.latest())
	for _, r := range t.replays {
		r.checkConflicts()
		r.checkEnd()
		for key, record := range r.state.All {
			records.Put(key, record)
		}
	}
	for _, author := range t.judge.Authors() { // each device has been held to the conflicts in these records
		t.judge.Told(author, records)
	}
	tally := t.judge.Judge(records)
	t.count(func(r *Report) {
		r.Conflicts, r.Moves = r.Conflicts+tally.Conflicts, r.Moves+t.moveCount
		r.Judged.Add(tally)
	})
}

// advance installs the entry at a position, and checks the reads that may be as of that.
func (r *replay) advance(position uint64) {
	if r.position = position; position > 0 && r.log[position-1].frame != "" {
		r.install(r.log[position-1])
	}
	for ; len(r.unread) > 0 && r.unread[0].Cursor == position; r.unread = r.unread[1:] {
		r.open = append(r.open, r.unread[0])
	}
	r.open = slices.DeleteFunc(r.open, r.checkRead)
}

func (r *replay) install(p *place) {
	entry, t := p.entry(), r.versions.at(p.Revision)
	if p.edit != nil {
		r.checkDecision(p, entry.Ops)
	}
	for _, e := range entry.Effects { // nobody here retries an edit, so no op is skipped as a repeat
		if e.Kind == lens.Skip && (r.record(entry.Ops[e.Op].Key) != nil || !judge.OnlyPlaces(t, &entry.Ops[e.Op])) {
			r.fail(Durable, "an op of an applied edit was skipped", r.story(entry.Ops[e.Op].ID, p)...)
		}
	}
	var before *lens.Record
	steps, hidden := stepsOf(entry), map[lens.Key]lens.OpKey{}
	for i := range steps {
		step := &steps[i]
		if len(entry.Ops) == 0 {
			r.checkOwnStep(p, step)
			r.state.Install(step)
			continue
		}
		op := &entry.Ops[step.Index]
		if i == 0 || steps[i-1].Index != step.Index {
			if before = r.record(op.Key); before != nil {
				before = &lens.Record{Born: before.Born, Frozen: before.Frozen, Cells: slices.Clone(before.Cells)}
			}
		}
		if r.state.Install(step); i+1 == len(steps) || steps[i+1].Index != step.Index {
			key := lens.OpKey{Writer: p.writer, Seq: p.Seq, Index: uint32(step.Index)}
			r.judgeOp(t, p, op, key, before)
			if _, wasHidden := hidden[op.Key]; !r.record(op.Key).Deleted() {
				delete(hidden, op.Key)
			} else if !before.Deleted() || wasHidden && op.Kind() == lens.Delete {
				hidden[op.Key] = key
			}
		}
	}
	for record, by := range hidden { // an edit is applied whole, so only a delete that outlasts it hides anything
		r.judgeDelete(t, by, record)
	}
}

// judgeDelete shows the judge each record that a delete has hidden.
func (r *replay) judgeDelete(t *lens.Translator, by lens.OpKey, key lens.Key) {
	deleted := r.record(key)
	r.judge.Buried(t, by, deleted, key, deleted)
	for child, record := range r.children(key) {
		if record.IsLive() {
			r.judge.Buried(t, by, deleted, child, record)
		}
	}
}

// stepsOf returns an entry's steps, each with the index of the op that caused it.
func stepsOf(entry *wire.Entry) (steps []lens.Step) {
	for step := range entry.Steps() {
		if steps = append(steps, *step); step.Effect != nil {
			steps[len(steps)-1].Index = min(step.Effect.Op, max(len(entry.Ops)-1, 0))
		}
	}
	return steps
}

func (r *replay) record(key lens.Key) *lens.Record { return r.state.Record(key.Table, key.ID) }

// judgeOp shows the judge an op that has been installed with all its effects.
func (r *replay) judgeOp(t *lens.Translator, p *place, op *lens.Op, key lens.OpKey, before *lens.Record) {
	if before != nil && before.Frozen != 0 {
		r.fail(WorkIsKept, "an edit was applied to a record that was leaving its space", r.story(op.ID, p)...)
	}
	var above []*lens.Record
	after := r.record(op.Key)
	for _, link := range t.LinksOf(p.Version, op.Table) {
		above = append(above, r.state.Record(link.Table, after.Text(link.Slot)))
	}
	r.judge.Step(t, key, before, after, above)
	if places := r.touched[op.ID]; len(places) == 0 || places[len(places)-1] != p {
		r.touched[op.ID] = append(places, p)
	}
	if op.Create {
		r.applied[key] = true
	}
}

// children returns the records directly below one.
func (r *replay) children(parent lens.Key) map[lens.Key]*lens.Record {
	found := map[lens.Key]*lens.Record{}
	for _, link := range r.versions.latest().Below(parent.Table) {
		for id, child := range r.state.Children(link.Table, link.Slot, parent.ID) {
			found[lens.Key{Table: link.Table, ID: id}] = child
		}
	}
	return found
}

// storyEdits is how many of a record's last edits a violation shows.
const storyEdits = 3

// story returns the last few edits of a record, followed by more evidence.
func (r *replay) story(id string, more ...any) (evidence []any) {
	places := r.touched[id]
	for _, p := range places[max(0, len(places)-storyEdits):] {
		var named []Op
		for _, op := range opsIn(p.body) {
			named = append(named, r.versions.latest().Describe(p.Version, &op))
		}
		evidence = append(evidence, show(p)+" "+compact(named))
	}
	return append(evidence, more...)
}
