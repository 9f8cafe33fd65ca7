package array_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A person uses one device at random, and tells the judge what was on its screen.
type person struct {
	*story.Device
	run            *run
	version        uint32
	writer         uint64
	known          changes // those that the device has read
	former         []changes
	forms          []*form
	bin            *binned
	risky, retried map[*pending.Edit]bool
}

type form struct {
	values object
	view   *pending.View // nil once the form has been saved
	screen screen
}

// binned is an item that was taken out, and that an undo may put back.
type binned struct {
	job  string
	item any
}

func (p *person) pull() {
	if p.Copy().Cursor.Epoch != p.run.Head().Epoch {
		p.former = append(p.former, p.known)
	}
	p.Pull()
	p.known = maps.Clone(p.run.made)
}

func (p *person) upgrade() {
	p.version, p.forms, p.bin = pick[uint32](p.run, 1, 2), nil, nil
	p.Relaunch()
}

// screenOf returns what is on show of a job. A pending edit may hide what has arrived since it was made.
func (p *person) screenOf(job string) screen {
	s := screen{known: p.known, former: p.former, under: map[lens.OpKey]changes{}}
	for _, e := range p.Edits {
		op := &e.Ops[0]
		if e.Verdict != nil || op.ID != job && (op.Move == nil || op.Move.To.ID != job) {
			continue
		}
		if w := p.run.itemsWrite(op); w != nil || op.Move != nil || op.Settle != nil && op.Settle.Lost {
			under, bringsBack := p.run.screens[e.Key(0)], op.Settle != nil && op.Settle.Conflict.Kind == lens.Hidden && op.Settle.Conflict.Item != ""
			if maps.Copy(s.under, under.under); op.ID != job {
				maps.Copy(s.under, under.destination.under)
				s.isVague = s.isVague || under.destination.isVague
			}
			if s.under[e.Key(0)] = under.known; w != nil && w.Items != nil && len(w.Items.Returned) > 0 || bringsBack {
				s.under[e.Key(0)] = nil
			}
			s.isVague = s.isVague || under.isVague
		}
	}
	return s
}

func (p *person) note(e *pending.Edit, s screen) {
	if e.Writer != p.writer { // no form outlasts a launch
		p.writer, p.forms = e.Writer, nil
	}
	s.turn = len(p.run.screens)
	p.run.screens[e.Key(0)], p.risky[e] = s, p.run.chance(0.25) && (!e.Ops[0].Create || e.Ops[0].ID == "n")
	p.run.log("  ", e.Key(0), "v", e.Version, describe(p.Translator(), &e.Ops[0]))
}

func (p *person) apply(version uint32, n lens.NamedOp, isCopy bool, s screen, from ...*pending.View) {
	p.note(must.Get(p.Edit(version, []lens.NamedOp{n}, isCopy, from...)), s)
}

func (p *person) fresh(name string, shown any) any {
	r := p.run
	r.tokens++
	switch text, _ := shown.(string); {
	case name == "done":
		return shown != true
	case name == "grade" && text != "" && r.chance(0.4): // the band stays
		return fmt.Sprint(text[:len(text)-1], (int(text[len(text)-1]-'0')+1+r.IntN(9))%10)
	case name == "grade" || name == "band":
		return fmt.Sprint(r.tokens, "5")
	case name == "text" && text != "Spare" && r.chance(0.1): // so that some items are twins
		return "Spare"
	case name == "remark" && text != "" && r.chance(0.15):
		return nil
	}
	return fmt.Sprintf("<%d>", r.tokens)
}

func fieldsOf(version uint32, isStep bool) []string {
	if isStep {
		return []string{"text", "done", "photo"}[:min(version, 2)+1]
	} else if version == 1 {
		return []string{"text", "done", "remark", "grade"}
	}
	return []string{"text", "done", "remark", "band", "photo"}
}

func (p *person) newItem(version uint32, isStep bool) any {
	item := object{"done": false}
	for _, name := range fieldsOf(version, isStep) {
		if name == "text" || p.run.chance(0.15) {
			item[name] = p.fresh(name, nil)
		}
	}
	if !isStep && p.run.shape == withSteps && p.run.chance(0.4) {
		item["steps"] = []any{p.newItem(version, true), p.newItem(version, true)}
	}
	return item
}

// change makes one change to a list, as a person would.
func (p *person) change(version uint32, list []any, isStep bool) []any {
	r := p.run
	roll, i := r.IntN(13), r.IntN(max(len(list), 1))
	switch {
	case roll < 2 && len(list) < 5:
		return slices.Insert(list, r.IntN(len(list)+1), p.newItem(version, isStep))
	case len(list) == 0:
	case roll < 3:
		return slices.Delete(list, i, i+1)
	case roll < 5:
		item := list[i]
		list = slices.Delete(list, i, i+1)
		return slices.Insert(list, r.IntN(len(list)+1), item)
	case roll < 7 && !isStep && r.shape == withSteps:
		steps, _ := list[i].(object)["steps"].([]any)
		list[i].(object)["steps"] = append([]any{}, p.change(version, steps, true)...)
	default:
		name := pick(r, append(fieldsOf(version, isStep), "done")...)
		list[i].(object)[name] = p.fresh(name, list[i].(object)[name])
	}
	return list
}

func (p *person) fillIn(job object) {
	if delete(job, "visits"); p.run.chance(0.2) {
		hours, _ := job["hours"].(float64)
		job["hours"] = hours + pick(p.run, -2.0, 1, 5)
	}
	for range pick(p.run, 1, 1, 1, 2, 3) {
		job["items"] = append([]any{}, p.change(p.version, itemsOf(job), false)...)
	}
}

func (p *person) look() *form {
	id := pick(p.run, "p", "p", "p", "q", "n")
	if doc, _, view := p.Get(p.version, "jobs", id); doc != nil {
		return &form{doc, view, p.screenOf(id)}
	}
	return nil
}

func update(job object) lens.NamedOp {
	return lens.NamedOp{Op: "update", Collection: "jobs", ID: job["id"].(string), Set: job}
}

func (p *person) draft() {
	f := p.look()
	if f == nil {
		return
	}
	shown, job := f.view.Draft(), deepCopy(f.view.Draft())
	p.fillIn(job)
	if b := p.bin; b != nil && b.job == job["id"] && items.Index(shown["items"], items.ID(b.item)) < 0 && p.run.chance(0.4) {
		job["items"], p.bin = slices.Insert(itemsOf(job), p.run.IntN(len(itemsOf(job))+1), b.item), nil
	}
	for _, item := range itemsOf(shown) {
		if items.Index(job["items"], items.ID(item)) < 0 {
			p.bin = &binned{job["id"].(string), item}
		}
	}
	n := update(job)
	n.Exact = true
	p.apply(p.version, n, false, f.screen, f.view)
}

func (p *person) open() {
	if f := p.look(); f != nil {
		p.forms = append(p.forms[max(len(p.forms)-2, 0):], f)
	}
}

func (p *person) someForm() *form {
	if len(p.forms) == 0 || p.run.chance(0.4) {
		return p.look()
	}
	f := pick(p.run, p.forms...)
	if doc, _, _ := p.Get(p.version, "jobs", f.values["id"].(string)); doc == nil {
		return nil
	}
	return f
}

// saveForm saves a deep copy. A form that is saved again gives the values that it saved, by which the device must find its view.
func (p *person) saveForm() {
	f := p.someForm()
	if f == nil {
		return
	}
	job, s := deepCopy(f.values), f.screen
	p.fillIn(job)
	n := update(job)
	if n.Base = f.values; f.view == nil {
		s = screen{known: p.known, isVague: true}
	}
	p.apply(p.version, n, false, s, f.view)
	f.values, f.view = job, nil
}

// saveCopy saves a whole copy of any age, without what it showed.
func (p *person) saveCopy() {
	if f := p.someForm(); f != nil {
		job := deepCopy(f.values)
		p.fillIn(job)
		p.apply(p.version, update(job), true, p.screenOf(job["id"].(string)))
	}
}

func (p *person) create(id string) {
	if p.Record(p.run.table, id).Exists() {
		return
	}
	list := []any{p.newItem(p.version, false), p.newItem(p.version, false), p.newItem(p.version, false)}
	if id == "n" {
		list[0], list[1] = task("Valve"), task("Seal")
	}
	p.apply(p.version, lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: object{"items": list, "hours": 0}}, false, p.screenOf(id))
}

func (p *person) someRow() object {
	if p.Translator().Catalog().Latest() < rows {
		return nil
	} else if all := p.List(rows, "checks"); len(all) > 0 {
		return pick(p.run, all...)
	}
	return nil
}

func (p *person) changeRow() {
	if row := p.someRow(); row != nil {
		name := pick(p.run, fieldsOf(rows, false)...)
		n := lens.NamedOp{Op: "update", Collection: "checks", ID: row["id"].(string), Set: object{name: p.fresh(name, row[name])}}
		if p.run.chance(0.15) {
			n.Op, n.Set = "delete", nil
		}
		p.apply(rows, n, false, p.screenOf(row["job"].(string)))
	}
}

func (p *person) move() {
	row, to := p.someRow(), pick(p.run, jobIDs...)
	if doc, _, _ := p.Get(1, "jobs", to); row != nil && doc != nil && row["job"] != to {
		s := p.screenOf(row["job"].(string))
		s.destination = new(p.screenOf(to))
		p.apply(rows, lens.NamedOp{Op: "update", Collection: "checks", ID: row["id"].(string), Set: object{"job": to}}, false, s)
	}
}

// visit adds a child record.
func (p *person) visit() {
	if f := p.look(); f != nil {
		who := p.fresh("who", nil).(string)
		p.apply(p.version, lens.NamedOp{Op: "create", Collection: "jobs.visits", ID: strings.Trim(who, "<>"), Parent: f.values["id"].(string), Set: object{"who": who}}, false, f.screen)
	}
}

func (p *person) deleteJob() {
	id := pick(p.run, jobIDs...)
	if r := p.Record(p.run.table, id); r.Exists() {
		p.apply(p.version, lens.NamedOp{Op: map[bool]string{false: "delete", true: "restore"}[r.Deleted()], Collection: "jobs", ID: id}, false, p.screenOf(id))
	}
}

// keep settles a conflict. Nobody does so under the wrong lens, whose conflicts the judge cannot know, or over a sum.
func (p *person) keep() {
	open := slices.DeleteFunc(conflictsOn(p.Device), func(c conflict) bool {
		return max(c.Lost.Position, c.Won.Position) <= p.run.expired || len(c.Lost.Sets) > 0 && c.Kind == lens.Overwrite && c.Lost.Sets[0].Slot == p.run.hours
	})
	if len(open) > 0 && !p.run.isWrong && p.Translator() == p.run.Translator() {
		c := pick(p.run, open...)
		s := p.screenOf(c.record.ID)
		e := must.Get(p.Settle(p.version, c.record, c.ID(), p.run.chance(0.75)))
		p.run.givenUp[e.Key(0)] = c
		p.note(e, s)
	}
}

func (p *person) retry() {
	for _, e := range p.Edits {
		if e.Verdict != nil && e.Verdict.Code != "" && e.Verdict.Code != lens.RuleUndecided && !p.retried[e] && p.run.chance(0.5) {
			p.retried[e], p.run.isRetried[e.Key(0)] = true, true
			p.risky[p.Retry(e, 1)], p.forms = p.risky[e], nil
			return
		}
	}
}

// describe spells an op, for a history that is printed.
func describe(t *lens.Translator, op *lens.Op) string {
	var older []string
	for _, x := range op.Seen.Except {
		older = append(older, fmt.Sprint(x.Cursor, x.NoCursor))
	}
	text := fmt.Sprint(op.Kind(), " ", op.ID, " copy=", op.WholeCopy, " seen=", op.Seen.Cursor, slices.Compact(slices.Sorted(slices.Values(older))))
	for _, w := range op.Writes {
		var base any
		if w.Base != "" {
			base = w.Base.Apply(w.Value).Decode()
		}
		if s := t.Slot(w.Slot); s == nil || !s.HasItems() {
			text += fmt.Sprint(" ", base, "->", w.Value.Decode())
			continue
		}
		text += fmt.Sprint(" ", items.IDs(w.Value.Decode()), " ", w.Items)
		for _, c := range items.Cut(t.Slot(w.Slot).Def.Type, base, w.Value.Decode()) {
			text += fmt.Sprint("\n     ", story.Show(c.Old), " -> ", story.Show(c.New), " ", c.Reordered)
		}
	}
	if op.Move != nil {
		text += fmt.Sprint(" moves ", op.Move.Item, " to ", op.Move.To.ID)
	} else if op.Settle != nil {
		text += fmt.Sprint(" settles ", *op.Settle)
	}
	return strings.NewReplacer(`\u003c`, "<", `\u003e`, ">", `"`, "").Replace(text)
}
