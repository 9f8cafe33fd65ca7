package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A replay takes one space through its log, and stops at each position that somebody read.
type replay struct {
	*checker
	*space
	state    *reference.Space
	position uint64
	pending  map[*edit][]reference.Op // edits that a read has found pending, resolved
	touched  map[string][]*place      // by record id, the applied edits
	applied  map[reference.Key][]appliedOp
	// possible are the conflicts that may have been reported. Each says whether it must have been.
	possible []collision
	// neverCreated has, for records whose creates were turned away, the deleted records that did it.
	neverCreated map[reference.Key][]reference.Key
}

type appliedOp struct {
	reference.Op
	from *reference.Origin
}

// A collision is a conflict that the replay found.
type collision struct {
	reference.Conflict
	delete bool
}

// replay checks every verdict, read and conflict of s against the reference translator.
func (c *checker) replay(s *space) {
	r := &replay{checker: c, space: s, state: reference.NewSpace(),
		pending: map[*edit][]reference.Op{}, touched: map[string][]*place{}, applied: map[reference.Key][]appliedOp{},
		neverCreated: map[reference.Key][]reference.Key{}}
	unread := slices.SortedStableFunc(slices.Values(s.reads), func(a, b *read) int {
		return cmp.Compare(a.Cursor, b.Cursor)
	})
	var open []*read
	var edits, rejected int
	for ; ; r.position++ {
		for ; len(unread) > 0 && unread[0].Cursor == r.position; unread = unread[1:] {
			open = append(open, unread[0])
		}
		open = slices.DeleteFunc(open, r.checkRead)
		if r.position == s.audit.Head {
			break
		}
		p := s.log[r.position]
		r.step(p)
		if p.edit != nil {
			edits++
			if !p.applied() {
				rejected++
			}
		}
	}
	r.checkConflicts()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Edits += edits
	c.report.Rejected += rejected
	c.report.Reads += len(s.reads)
	for _, o := range r.possible {
		if o.Required {
			c.report.Conflicts++
		}
	}
}

// step decides the edit at p afresh, and applies it as the log says.
func (r *replay) step(p *place) {
	t := r.versions.latest()
	logged, invalid := r.resolve(p.Version, p.Ops)
	delete(r.pending, p.edit)
	if e := p.edit; e != nil && !bytes.Equal(e.Ops, p.Ops) {
		made, err := r.resolve(e.Version, e.Ops)
		kept := r.state.Kept(t, e.Version, made)
		for i := range min(len(kept), len(logged)) {
			logged[i].OnTop, logged[i].Disputed = kept[i].OnTop, kept[i].Disputed // which a witness is not shown
		}
		if !p.applied() {
			r.checkRejection(e, made, err)
			r.noteRefusal(p, made)
		} else if !r.loggedAsWritten(p, kept, logged) {
			r.fail(Durable, "an edit is not logged as it was written", e, p)
		} else if err == nil && e.Expect == "" && string(p.Ops) == "[]" {
			return // every op was rightly dropped
		}
	}
	if !p.applied() {
		return
	}
	if invalid != nil {
		r.fail(OneVerdict, "an invalid edit was applied: "+invalid.Error(), p)
		return
	}
	ground := r.state.Decide(t, p.Version, logged)
	if p.edit != nil {
		ground = cmp.Or(p.edit.Expect, ground)
	}
	if ground != "" {
		r.fail(OneVerdict, "an edit was applied that should have been rejected as "+ground, r.story(logged[0].ID, p)...)
	}
	saw := func(s reference.Stamp) bool {
		return s.Position == p.Position || !r.unseen(r.log[s.Position-1], p.Seen, p.Author, p.edit)
	}
	from := r.origin(p.stamp(), p.Seen, p.Revision, saw)
	for _, conflict := range r.state.Apply(t, logged, from) {
		r.possible = append(r.possible, collision{Conflict: conflict})
	}
	for _, op := range logged {
		r.applied[op.Key] = append(r.applied[op.Key], appliedOp{op, from})
		if places := r.touched[op.ID]; len(places) == 0 || places[len(places)-1] != p {
			r.touched[op.ID] = append(places, p)
		}
	}
}

func (p *place) stamp() reference.Stamp {
	return reference.Stamp{Position: p.Position, Version: p.Version, Author: p.Author, Launch: p.Launch}
}

func (r *replay) origin(at reference.Stamp, seen, revision uint64, saw func(reference.Stamp) bool) *reference.Origin {
	heads := r.versions.heads[min(revision, uint64(len(r.versions.heads)-1))]
	return &reference.Origin{Stamp: at, Seen: seen, Saw: saw, Head: heads[0], Latest: heads[1]}
}

// loggedAsWritten reports whether the log holds the ops that were made. A device may have left out a base for
// which the catalog, at the edit's place in the log, had no use. And the server may have taken rejected changes out of a write on top.
func (r *replay) loggedAsWritten(p *place, made, logged []reference.Op) bool {
	at := r.origin(p.stamp(), p.Seen, p.Revision, nil)
	return slices.EqualFunc(made, logged, func(made, logged reference.Op) bool {
		made.Sets = slices.Clone(made.Sets)
		if p.Launch == 0 {
			made.Sets = r.withoutSentBack(p, made, logged)
		}
		for i, set := range made.Sets {
			if i < len(logged.Sets) && logged.Sets[i].Base == nil && p.Launch != 0 && !r.versions.latest().UsesBase(set.Slot, made.OnTop, at) {
				made.Sets[i].Base = nil
			} else if i < len(logged.Sets) && made.OnTop && !reflect.DeepEqual(set, logged.Sets[i]) &&
				reference.IsWithoutRejected(set, logged.Sets[i], r.pastOf(p, made.Key, set.Slot)) {
				made.Sets[i] = logged.Sets[i]
			}
		}
		if len(made.Sets) == 0 && len(logged.Sets) == 0 {
			made.Sets = logged.Sets
		}
		return reflect.DeepEqual(made, logged)
	})
}

// withoutSentBack returns an HTTP writer's sets as the log may have them. It may leave out of an update, or make a fill of in a
// create, one that equals its base, or that has none and equals what its version showed while the edit was on its way.
func (r *replay) withoutSentBack(p *place, made, logged reference.Op) (sets []reference.Set) {
	for _, set := range made.Sets {
		at := slices.IndexFunc(logged.Sets, func(other reference.Set) bool { return other.Slot == set.Slot })
		if at < 0 && made.Kind == reference.Update && r.isSentBack(p, made.Key, set) {
			continue
		} else if at >= 0 && made.Kind == reference.Create && set.Base == nil && logged.Sets[at].Base != nil && r.isSentBack(p, made.Key, set) {
			set.Base = &set.Value
		}
		sets = append(sets, set)
	}
	return sets
}

func (r *replay) isSentBack(p *place, record reference.Key, set reference.Set) bool {
	if set.Base != nil {
		return reflect.DeepEqual(*set.Base, set.Value)
	}
	ops, lastOwn := r.applied[record], 0
	for i, op := range ops {
		writes := func(other reference.Set) bool { return other.Slot == set.Slot && op.Kind == reference.Update }
		if r.log[op.from.Position-1].EditID.Writer() == p.edit.EditID.Writer() && slices.ContainsFunc(op.Sets, writes) {
			lastOwn = i
		}
	}
	return slices.ContainsFunc(slices.Compact(slices.Clone(r.versions.eras)), func(t *reference.Translator) bool {
		then := reference.NewSpace()
		for i, op := range ops {
			then.Apply(t, []reference.Op{op.Op}, op.from)
			if i < lastOwn {
				continue // to write this value undoes the writer's earlier edit, which may be of the same request
			} else if i+1 < len(ops) {
				if next := r.log[ops[i+1].from.Position-1]; next.part == p.edit.part && next.Time < p.edit.Start {
					continue // this state had passed before the edit was made
				}
			}
			if then.Shows(t, record, set) {
				return true
			}
		}
		return r.state.Shows(t, record, set)
	})
}

// pastOf returns what had become of a slot of a record before the edit at p, by the lenses that were then in force.
func (r *replay) pastOf(p *place, record reference.Key, slot schema.Slot) reference.Past {
	t, read := r.versions.eras[min(p.Revision, uint64(len(r.versions.entries)))], reference.NewSpace()
	for _, op := range r.applied[record] {
		if op.from.Position <= p.Seen || op.from.Author == p.Author {
			read.Apply(t, []reference.Op{op.Op}, op.from)
		}
	}
	return reference.Past{Sets: r.pastWrites(p, record, slot), Read: read.Value(t, record, slot), Present: r.state.Value(t, record, slot)}
}

// pastWrites returns the decided writes that an edit's author had made before it, in any space, to a slot of a record.
func (r *replay) pastWrites(p *place, record reference.Key, slot schema.Slot) (sets []reference.PastSet) {
	var past []*edit
	isRejected := func(e *edit) bool {
		if e.refusedElsewhere || e.partlyApplied { // it has followed its records, and only the log of this one tells
			return !slices.ContainsFunc(r.byAuthor[e.Author], func(part *edit) bool { return part.made == e && part.place.applied() })
		}
		return e.place != nil && !e.place.applied() || e.verdict != nil && e.verdict.Code != ""
	}
	order := func(a, b *edit) int { return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.Start, b.Start)) }
	for _, author := range r.authors {
		for _, e := range author.edits {
			if (e.place != nil || isRejected(e)) && e != p.edit && e.Author == p.Author && order(e, p.edit) <= 0 {
				past = append(past, e)
			}
		}
	}
	slices.SortStableFunc(past, order)
	for _, e := range past {
		ops, _ := r.resolve(e.Version, e.Ops) // an invalid edit has none
		for _, op := range ops {
			if at := slices.IndexFunc(op.Sets, func(set reference.Set) bool { return set.Slot == slot }); at >= 0 && op.Key == record {
				sets = append(sets, reference.PastSet{Set: op.Sets[at], IsRejected: isRejected(e)})
			}
		}
	}
	return sets
}

func (r *replay) checkRejection(e *edit, ops []reference.Op, invalid error) {
	ground, id := e.Expect, ""
	if ground == "" && invalid != nil {
		ground = reference.Invalid
	} else if ground == "" {
		t := r.versions.latest()
		ground, id = r.state.Decide(t, e.Version, r.state.Kept(t, e.Version, ops)), ops[0].ID
	}
	if ground == "" {
		r.fail(OneVerdict, "an edit was rejected on no ground", r.story(id, e, e.place, e.verdict)...)
	} else if e.verdict != nil && e.verdict.Code != "" && e.verdict.Code != ground {
		r.fail(OneVerdict, "an edit should have been rejected as "+ground, r.story(id, e, e.verdict)...)
	}
}

func (r *replay) resolve(version uint32, encoded json.RawMessage) ([]reference.Op, error) {
	var named []Op
	if err := json.Unmarshal(encoded, &named); err != nil {
		return nil, err
	}
	return r.versions.latest().Resolve(version, named)
}

// storyEdits is how many of a record's last edits a violation shows.
const storyEdits = 3

// story returns the last few edits of a record, followed by more evidence.
func (r *replay) story(id string, more ...any) (evidence []any) {
	places := r.touched[id]
	for _, p := range places[max(0, len(places)-storyEdits):] {
		evidence = append(evidence, p)
	}
	return append(evidence, more...)
}
