package rules

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// Records is what a judge needs to know of a space.
type Records interface {
	lens.Index
	// Excerpt returns that of a record which exists. Nil makes the judge give up, as if it had run out of steps.
	Excerpt(Key) *Excerpt
}

// A Verdict is what the rules make of an edit. The zero Verdict allows it.
type Verdict struct {
	Code   lens.Code // [lens.RuleRefused] or [lens.RuleUndecided]
	Rule   string
	Reason string // it begins with the rule's name
	// Claim is set if the rule refused the edit because the token lacks this claim.
	Claim string
}

// A Judge judges edits, one after another, for one goroutine.
type Judge struct {
	Book    *Book
	Records Records
	// Claims are those of the writer's token. An admin is bound only by the rules about values.
	Claims map[string]any
	Admin  bool
	// Steps is how much work the judge may still do, in the steps of package expr and the bytes of excerpts.
	// Once it is negative, the last verdict is void.
	Steps int
	// Corrections are those of the last edit, if it was allowed.
	Corrections []Correction

	touched map[Key]version // the records as the ops so far have left them
	orphans []orphan
	verdict Verdict
	args    []any
	sets    []lens.Set
}

// ruleSteps is what it costs to consider a rule.
const ruleSteps = 16

// The reasons for which a rule's input has no value.
const (
	errLens      expr.Failure = "a lens failed on a field that it reads"
	errOversized expr.Failure = "the fields that the rules read hold more than 64 KiB"
)

// A version is one state of a record.
type version struct {
	*Excerpt
	id      string
	exists  bool // it is live or deleted
	live    bool
	parent  string
	written bool // the edit has changed the excerpt
	created bool // the edit has created the record
}

// A change is what one op does to one record.
type change struct {
	table         *table
	before, after version
	// Either the op is on the record itself, and writes these slots, or it is on an item of this list.
	sets []lens.Set
	list schema.Slot
	// moves says that the record is gone because it has moved, and that there are rules for that.
	moves bool
	// unborn says that the record does not exist yet, so that a rule has none of its values to read.
	unborn bool
	// raced is a sum that others have changed, so that no rule which reads its value before is asked: see correction.go.
	raced schema.Slot
}

// An orphan is an item whose parent does not exist. An app that shows the list as a collection can make one.
type orphan struct {
	list   *table
	parent string
}

// Edit judges the ops of an edit that [lens.Decide] has accepted. Each op is judged by itself, after those before it.
// A refusal by one rule outweighs another's failure to decide.
func (j *Judge) Edit(ops []lens.Op, from *lens.Origin) Verdict {
	if j.verdict = (Verdict{}); len(j.touched) > 8 || j.touched == nil {
		j.touched = map[Key]version{}
	}
	clear(j.touched)
	j.orphans, j.Corrections = j.orphans[:0], j.Corrections[:0]
	restates := false
	for i := 0; i < len(ops) && j.verdict.Code != lens.RuleRefused && j.Steps >= 0; i++ {
		restates = restates || j.Book.t.IsRestatement(from.Version, &ops[i])
		if tb := j.Book.tables[ops[i].Table]; tb != nil {
			j.op(tb, &ops[i], i, from, restates)
		}
	}
	for _, o := range j.orphans {
		// It will be one of its parent's first items. A later op may have created that parent.
		outer := change{table: o.list.parent, after: j.current(o.list.parent, o.parent), list: o.list.slot}
		outer.unborn, outer.after.live = !outer.after.exists, true
		j.judge(&outer)
		j.judgeParents(&outer)
	}
	return j.verdict
}

// Written ranges, in no order, over the excerpts that the last edit would change.
func (j *Judge) Written() iter.Seq2[Key, *Excerpt] {
	return func(yield func(Key, *Excerpt) bool) {
		for key, v := range j.touched {
			if v.written && !yield(key, v.Excerpt) {
				return
			}
		}
	}
}

func (j *Judge) op(tb *table, op *lens.Op, index int, from *lens.Origin, restates bool) {
	c := change{table: tb, before: j.current(tb, op.ID), sets: op.Sets}
	c.after = j.apply(tb, c.before, op, index, from)
	j.touched[Key{tb.slot, op.ID}] = c.after
	// To make room for an item, a device gives new positions to others that its user never touched.
	onlyPlaces := tb.list != nil && op.Kind == lens.Update && len(op.Sets) == 1 && op.Sets[0].Slot == tb.list.Order
	// The ops from the first restatement on together change nothing, and come with a write to the same record that has been judged.
	if !onlyPlaces && !restates {
		j.judge(&c)
		j.judgeRelink(c)
		j.findCorrections(&c, op, index, from)
	}
	j.judgeParents(&c)
	switch {
	case !c.after.written || c.after.Weight() <= MaxExcerptBytes:
	case j.Admin:
		c.after.Excerpt = &Excerpt{Oversized: true}
		j.touched[Key{tb.slot, op.ID}] = c.after
	case j.verdict.Code == "":
		j.verdict = Verdict{Code: lens.RuleUndecided, Reason: fmt.Sprintf("the rules cannot judge %s %.60q: %v", tb.name, op.ID, errOversized)}
	}
}

// judgeRelink judges an item as deleted if it leaves a live parent for none, and as created if it does the reverse.
func (j *Judge) judgeRelink(c change) {
	if c.table.list == nil || !c.before.live || !c.after.live || c.before.parent == c.after.parent {
		return
	}
	c.before.live, c.after.live = j.current(c.table.parent, c.before.parent).live, j.current(c.table.parent, c.after.parent).live
	if c.before.live {
		c.after.parent = c.before.parent // a delete has only the one parent
	}
	if c.before.live != c.after.live {
		j.judge(&c)
	}
}

// judgeParents judges a change to an item as an update of the record whose list it is in, or leaves.
func (j *Judge) judgeParents(c *change) {
	if c.table.list == nil {
		return
	}
	for _, id := range c.parents() {
		if parent := j.current(c.table.parent, id); parent.exists {
			parent.live = true // a deleted one may be restored, with the item
			outer := change{table: c.table.parent, before: parent, after: parent, list: c.table.slot}
			outer.before.live = !parent.created // the first items of a record are part of its creation
			j.judge(&outer)
			j.judgeParents(&outer)
		} else if id != "" && id == c.after.parent && c.after.live {
			j.orphans = append(j.orphans, orphan{c.table, id})
		}
	}
}

// parents returns the id of the record's parent, or of both if it moves.
func (c *change) parents() []string {
	if c.before.parent == c.after.parent || !c.before.live {
		return []string{c.after.parent}
	}
	return []string{c.before.parent, c.after.parent}
}

// current returns a record as it is after the ops that have been judged.
func (j *Judge) current(tb *table, id string) version {
	key := Key{tb.slot, id}
	if v, ok := j.touched[key]; ok {
		return v
	}
	status := j.Records.Status(tb.slot, id)
	v := version{id: id, exists: exists(status), live: status == lens.Live}
	if exists(status) && tb.parent != nil {
		v.parent = j.Records.Parent(tb.slot, id, tb.link)
	}
	if !exists(status) || len(tb.slots) == 0 {
		v.Excerpt = new(Excerpt)
	} else if v.Excerpt = j.Records.Excerpt(key); v.Excerpt == nil {
		v.Excerpt, j.Steps = new(Excerpt), -1
	}
	return v
}

// apply returns a record as an op leaves it.
func (j *Judge) apply(tb *table, v version, op *lens.Op, index int, from *lens.Origin) version {
	v.created = v.created || op.Kind == lens.Create && !v.live
	v.exists, v.live = true, op.Kind != lens.Delete
	if parent, moves := tb.parentIn(op); moves {
		v.parent = parent
	}
	j.sets = j.sets[:0]
	for _, set := range op.Sets {
		if tb.index(set.Slot) >= 0 {
			j.sets = append(j.sets, set)
		}
	}
	switch {
	case len(tb.slots) == 0 || len(j.sets) == 0 && op.Kind != lens.Create:
		return v
	case v.Oversized:
		v.Excerpt = &Excerpt{Oversized: true, Stale: true}
	default:
		part := lens.Op{Kind: op.Kind, Table: op.Table, ID: op.ID, Sets: j.sets, Follows: op.Follows}
		v.Excerpt = &Excerpt{Record: *v.Clone()}
		j.Book.t.Update(&v.Record, &part, index, from)
		j.Steps -= v.Weight()
	}
	v.written = true
	return v
}

// value returns what a slot of the table's excerpts holds in a record, or else an [expr.Failure].
func (j *Judge) value(tb *table, v version, slot int) any {
	if v.Oversized {
		return errOversized
	} else if v.values == nil {
		j.Steps -= v.Weight()
		v.values = tb.reading.Of(v.id, &v.Record)
	}
	if got := v.values[slot]; got.Untranslated && (!tb.enumsOnly[slot] || got.Value == nil) {
		return errLens
	}
	return v.values[slot].Value
}

// shows reports whether a rule's collection has a record. If a condition cannot be read, it may.
func (j *Judge) shows(r *rule, tb *table, v version) bool {
	return v.live && (r.misfit != "" || !slices.ContainsFunc(r.conditions, func(c schema.Condition) bool {
		held := j.value(tb, v, tb.index(c.Slot))
		return held != c.Is && !isFailure(held)
	}))
}

func isFailure(v any) bool {
	_, failed := v.(expr.Failure)
	return failed
}

func (j *Judge) judge(c *change) {
	for _, r := range c.table.rules {
		if j.Steps -= ruleSteps; j.Admin && !r.Valid || j.verdict.Code == lens.RuleRefused || j.Steps < 0 {
			continue
		}
		action := schema.OnUpdate
		switch was, is := j.shows(r, c.table, c.before), j.shows(r, c.table, c.after); {
		case !was && !is:
			continue
		case !was:
			action = schema.OnCreate
		case c.moves:
			action = schema.OnMove
		case !is:
			action = schema.OnDelete
		case r.part != nil && c.list == 0 && !slices.Contains(r.On, schema.OnUpdate):
			action = j.actionOnPart(r, c)
		}
		switch {
		case !slices.Contains(r.On, action) || !j.concerns(r, c, action) || c.raced != 0 && j.readsBefore(r, c.raced):
		case r.misfit != "":
			j.fail(r, c, action, lens.RuleUndecided, "it does not fit the schema, since "+r.misfit)
		case r.usesParent:
			for _, id := range c.parents() {
				j.test(r, c, action, j.current(c.table.parent, id))
			}
		default:
			j.test(r, c, action, version{})
		}
	}
}

// actionOnPart says what an update does to a part. To create a part is to fill it in, and to delete one is to clear it.
func (j *Judge) actionOnPart(r *rule, c *change) schema.Action {
	if r.misfit != "" { // its values cannot be read, so any write to them may be either
		if i := slices.IndexFunc(r.On, func(a schema.Action) bool { return a != schema.OnMove }); i >= 0 {
			return r.On[i]
		}
		return schema.OnUpdate
	}
	unwritten := version{Excerpt: new(Excerpt), id: c.after.id}
	isBlank := func(v version) bool {
		return !slices.ContainsFunc(r.part, func(field schema.Slot) bool {
			held := j.value(c.table, v, c.table.index(field))
			return isFailure(held) || held != nil && !reflect.DeepEqual(held, j.Book.catalog.Slot(field).Default) &&
				!reflect.DeepEqual(held, j.value(c.table, unwritten, c.table.index(field)))
		})
	}
	switch was, is := isBlank(c.before), isBlank(c.after); {
	case was == is:
		return schema.OnUpdate
	case was:
		return schema.OnCreate
	}
	return schema.OnDelete
}

// concerns reports whether a change is to any of the fields that a rule is limited to.
func (j *Judge) concerns(r *rule, c *change, action schema.Action) bool {
	switch {
	case c.list != 0:
		return len(r.fields) == 0 && !r.Valid && !(c.unborn && r.readsValues()) || slices.Contains(r.fields, c.list)
	case len(r.fields) == 0 || !c.after.live || r.Valid && action == schema.OnCreate:
		return true
	case r.misfit != "":
		// A field that the rules' version does not know may be the one that has replaced the rule's.
		return !c.before.live || action == schema.OnCreate && r.part == nil || slices.ContainsFunc(c.sets, func(set lens.Set) bool {
			return j.moves(set.Slot, r.fields...) || !j.Book.t.Reaches(set.Slot, j.Book.version.Number)
		})
	case action == schema.OnCreate:
		return j.changes(r, c, version{Excerpt: new(Excerpt), id: c.after.id})
	}
	return c.before.Excerpt != c.after.Excerpt && j.changes(r, c, c.before)
}

func (j *Judge) moves(written schema.Slot, fields ...schema.Slot) bool {
	return slices.ContainsFunc(fields, func(field schema.Slot) bool { return j.Book.t.Moves(written, field) })
}

// changes reports whether any of a rule's fields is different after a change than it is in old.
//
// A lens can hide a change. If the rule's version reads both `escalated` and `in_progress` as `in_progress`, then a
// write of one over the other shows in none of its fields. It counts as a change to all that it reaches.
func (j *Judge) changes(r *rule, c *change, old version) bool {
	tb := c.table
	differs := func(slot int) bool {
		was, is := j.value(tb, old, slot), j.value(tb, c.after, slot)
		if isFailure(was) || isFailure(is) {
			return !old.live || slices.ContainsFunc(c.sets, func(set lens.Set) bool { return j.moves(set.Slot, tb.slots[slot]) })
		}
		return !reflect.DeepEqual(was, is)
	}
	return slices.ContainsFunc(r.fields, func(field schema.Slot) bool {
		return tb.index(field) >= 0 && differs(tb.index(field))
	}) || slices.ContainsFunc(c.sets, func(set lens.Set) bool {
		shows := func(slot int) bool { return j.moves(set.Slot, tb.slots[slot]) && differs(slot) }
		return j.moves(set.Slot, r.fields...) && differs(tb.index(set.Slot)) && !slices.ContainsFunc(tb.shown, shows)
	})
}

// test evaluates a rule.
func (j *Judge) test(r *rule, c *change, action schema.Action, parent version) {
	j.args = j.args[:0]
	for _, in := range r.Inputs {
		var arg any
		switch {
		case in.From == schema.FromToken:
			arg = j.Claims
		case in.From == schema.FromRecordID:
			arg = c.after.id
		case in.From == schema.FromBefore && action != schema.OnCreate:
			arg = j.value(c.table, c.before, c.table.index(in.Slot))
		case in.From == schema.FromAfter && action != schema.OnDelete && action != schema.OnMove:
			arg = j.value(c.table, c.after, c.table.index(in.Slot))
		case in.From == schema.FromParent && parent.live:
			arg = j.value(c.table.parent, parent, c.table.parent.index(in.Slot))
		}
		j.args = append(j.args, arg)
	}
	result, steps, err := r.program.Within(j.args, max(j.Steps, 0))
	if j.Steps -= steps; result == true {
		return
	} else if err == nil {
		j.fail(r, c, action, lens.RuleRefused, r.Message)
		return
	}
	lacking := slices.IndexFunc(r.Claims, func(claim string) bool { return j.Claims[claim] == nil })
	switch unread := slices.IndexFunc(j.args, isFailure); {
	case err == expr.ErrBudget:
		j.fail(r, c, action, lens.RuleUndecided, err.Error())
	case unread >= 0:
		j.fail(r, c, action, lens.RuleUndecided, j.args[unread].(error).Error())
	case r.Valid && slices.Contains(j.args, nil):
		// As with CHECK in SQL, a value that is absent is not invalid.
	case lacking >= 0:
		j.fail(r, c, action, lens.RuleRefused, strings.TrimSpace(r.Message+" (the token has no claim "+r.Claims[lacking]+")"))
		j.verdict.Claim = r.Claims[lacking]
	default:
		j.fail(r, c, action, lens.RuleUndecided, err.Error())
	}
}

func (j *Judge) fail(r *rule, c *change, action schema.Action, code lens.Code, why string) {
	if j.verdict.Code == code || j.verdict.Code == lens.RuleRefused {
		return
	}
	verb := "refuses"
	if code == lens.RuleUndecided {
		verb = "cannot judge"
	}
	reason := fmt.Sprintf("rule %s %s the %s of %s %.60q", r.Name, verb, nouns[action], r.collection.Name, c.after.id)
	if why != "" {
		reason += ": " + why
	}
	j.verdict = Verdict{Code: code, Rule: r.Name, Reason: reason}
}

var nouns = map[schema.Action]string{schema.OnCreate: "creation", schema.OnUpdate: "update", schema.OnDelete: "deletion", schema.OnMove: "move"}
