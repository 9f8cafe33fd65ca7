package resolve_test

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A crew edits a few jobs on three versions, with stale forms, whole copies, increments, deletes, racing creates, settlements,
// rejections, retries, held edits, an amendment and restores, all at once.

func TestEveryEditDoesWhatItsAuthorMeantWhateverBefallsIt(t *testing.T) {
	holdTo(t, 100, playLifecycle)
}

func TestTheLawsOfTheLifecycleCatchPlantedBugs(t *testing.T) {
	again := func(spoil func(*lens.Again)) func(*story.Space, *lens.Op) {
		return func(_ *story.Space, op *lens.Op) {
			if op.Again != nil {
				spoil(op.Again)
			}
		}
	}
	catch(t, playLifecycle,
		plantedBug{"a copy is trusted", func(_ *story.Space, op *lens.Op) { op.WholeCopy = false }, copiesAreTold},
		plantedBug{"the last arrival wins", again(func(a *lens.Again) { a.First = lens.Cursor{} }), lateIsTold},
		plantedBug{"a sum is trusted", func(s *story.Space, op *lens.Op) {
			for i, w := range op.Writes {
				op.Writes[i].Increment = w.Base != "" && w.Slot != lens.DeletedSlot && units[s.Translator().NameWrite(&lens.Stamp{}, w.Set).Field] != 0
			}
		}, doubtsAreTold},
		plantedBug{"a delete has seen everything", func(s *story.Space, op *lens.Op) {
			if op.Kind() == lens.Delete {
				seesEverything(s, op)
			}
		}, deletesAreTold},
		plantedBug{"everything counts as seen", seesEverything, lossesAreTold},
		plantedBug{"an earlier launch counts as a stranger", func(_ *story.Space, op *lens.Op) { op.Seen.Mine = nil }, conflictsAreReal})
}

const (
	firstJobs = `{create: jobs, fields: {address: string, status: string, used: {type: int, merge: sum}, crew: {type: array, of: string, merge: set},
		notes: {type: string, merge: text}, parts: {type: list, of: {label: string}}}}`
	secondJobs = `{split: jobs.address, into: [street, city, post], separator: "|"}, {convert: jobs.used, to: {boxes: int}, up: used / 12, down: boxes * 12}`
	thirdJobs  = `{convert: jobs.post, to: {zone: string}, up: 'post.substring(0, size(post) - 1)', down: 'zone + "0"'}`
)

var jobFields = [][]string{
	{"address", "status", "used", "crew", "notes"},
	{"street", "city", "post", "status", "boxes", "crew", "notes"},
	{"street", "city", "zone", "status", "boxes", "crew", "notes"},
}

type crew struct {
	*trial
	deeds           map[lens.OpKey]*deed
	parents         map[string]string // of each part
	backups         []*story.Backup
	refusal         lens.Code
	isCalm, isWrong bool
	tokens          int
	// firsts has, by position, where a late op was first applied or held.
	firsts map[uint64]uint64
	// ends has the last position before each restore.
	ends []uint64
	// wrongUntil is the last position before the amendment.
	wrongUntil uint64
	// mixedWords has the records whose notes were beyond judging in a lost history. A replay in turn brings that back.
	mixedWords map[string]bool
}

type worker struct {
	*story.Device
	version uint32
	trace   map[string]opSet             // the ops in its copy of each record
	passed  map[string]map[uint64]uint64 // by record and writer, the last edit that the copy has passed
	forms   []jobForm
	held    []*pending.Edit
}

type jobForm struct {
	id      string
	version uint32
	view    *pending.View
	screen  *screen
}

func (c *crew) key(id string) lens.Key {
	return lens.Key{Table: c.server.Translator().Catalog().Version(1).Table(c.collection(id)).Slot, ID: id}
}

func (c *crew) collection(id string) string {
	if c.parents[id] != "" {
		return "jobs.parts"
	}
	return "jobs"
}

// noteFirst notes the first position of an op that has just been applied, which may have been held, or applied in a lost history.
func (c *crew) noteFirst(e *pending.Edit, at, held uint64) {
	if again := e.Ops[0].Again; again != nil && again.First.Position != 0 {
		held = again.First.Position
	}
	c.firsts[at] = held
}

func (c *crew) pull(w *worker) {
	w.Pull()
	w.trace, w.passed = map[string]opSet{}, map[string]map[uint64]uint64{}
	for i := range c.server.Log {
		for step := range c.server.Log[i].Read().Steps() {
			if w.trace[step.Key.ID] == nil {
				w.trace[step.Key.ID], w.passed[step.Key.ID] = opSet{}, map[uint64]uint64{}
			}
			w.trace[step.Key.ID][step.Stamp.Op] = true
			if step.Op != nil {
				notePassed(w.passed[step.Key.ID], step)
			}
		}
	}
}

// notePassed notes the edits that were sent no later than a step's.
func notePassed(passed map[uint64]uint64, step *lens.Step) {
	for _, n := range step.Op.Seen.Mine {
		passed[n.Writer] = max(passed[n.Writer], n.Seq)
	}
	if key := step.Stamp.Op; step.Op.Again == nil {
		passed[key.Writer] = max(passed[key.Writer], key.Seq)
	}
}

// hasPassed reports whether a worker's copy of a record holds an edit, or one that was sent after it. The edit then does not show.
func (w *worker) hasPassed(id string, e *pending.Edit) bool {
	return w.trace[id][e.Key(0)] || w.passed[id][e.Writer] >= e.Seq
}

// look returns the ops that a worker has on screen. A pending write may hide what has arrived under it.
func (c *crew) look(w *worker, id string) *screen {
	s := &screen{sure: opSet{}, any: opSet{}, stored: w.trace[id], hidden: map[string]opSet{}, typed: map[string]bool{}}
	maps.Copy(s.sure, w.trace[id])
	maps.Copy(s.any, w.trace[id])
	var own []*deed
	for _, e := range w.Edits {
		if d := c.deeds[e.Key(0)]; e.Verdict == nil && d.id == id && !w.hasPassed(id, e) && (e.Ops[0].Again == nil || e.Ops[0].Again.Rejected == "") {
			own = append(own, d)
			maps.DeleteFunc(s.sure, func(key lens.OpKey, _ bool) bool { return !d.screens[id].sure[key] })
		}
	}
	if len(own) == 0 && !slices.ContainsFunc(w.Edits, func(e *pending.Edit) bool { return e.Verdict == nil && e.Ops[0].ID == id && !w.hasPassed(id, e) }) {
		needBareCopy(w.Device, w.version, c.collection(id), id)
	}
	for _, d := range own {
		s.sure[d.key], s.any[d.key] = true, s.any[d.key] || d.settle == nil // a pending settlement does not show
		for _, change := range d.changes {
			for _, x := range change.intents() {
				s.typed[x.topic] = true
			}
			for _, topic := range append(topicsOf(change.name), change.name) {
				s.hidden[topic] = maps.Clone(d.screens[id].hidden[topic])
				if s.hidden[topic] == nil {
					s.hidden[topic] = maps.Clone(d.screens[id].any)
				}
			}
		}
	}
	for _, under := range s.hidden {
		for _, d := range own {
			under[d.key] = under[d.key] || d.settle == nil
		}
	}
	return s
}

func (c *crew) fresh(name string, shown any) any {
	token := func() string { c.tokens++; return fmt.Sprint(c.tokens, "5") }
	switch name {
	case "address":
		pieces := []string{pieceOf(shown, 0), pieceOf(shown, 1), pieceOf(shown, 2)}
		for i := range pieces {
			if pieces[i] == "" || c.chance(0.45) {
				pieces[i] = token()
			}
		}
		return strings.Join(pieces, "|")
	case "used", "boxes":
		return float64(cmp.Or(number(shown), 48000) + pick(c.dice, -2, 1, 1, 2, 5, 490))
	case "crew":
		member := fmt.Sprint("m", c.IntN(3))
		if slices.Contains(members(shown), member) {
			return asArray(without(members(shown), []string{member}))
		}
		return asArray(append(members(shown), member))
	case "notes":
		return strings.Join(append(slices.DeleteFunc(members(shown), func(string) bool { return c.chance(0.3) }), "w"+token()), " ")
	}
	return token()
}

// do makes an edit of one op, and notes what it meant.
func (c *crew) do(w *worker, d *deed, op lens.NamedOp, from *pending.View) {
	op.Collection, op.ID, d.user = c.collection(d.id), d.id, w.Name
	if d.screens == nil {
		d.screens = map[string]*screen{d.id: c.look(w, d.id)}
	}
	if len(d.changes) > 0 {
		d.key = must.Get(w.Edit(w.version, []lens.NamedOp{op}, d.isCopy, from)).Key(0)
		c.deeds[d.key], d.number = d, len(c.deeds)
	}
}

// save saves the values that differ from those on show.
func (c *crew) save(w *worker, d *deed, shown, values map[string]any, from *pending.View) {
	op := lens.NamedOp{Op: map[bool]string{true: "create", false: "update"}[d.isCreate], Set: values, Parent: c.parents[d.id]}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !reflect.DeepEqual(values[name], shown[name]) {
			d.changes = append(d.changes, fieldChange{name, shown[name], values[name]})
		}
	}
	c.do(w, d, op, from)
}

func (c *crew) typeIn(shown map[string]any, fields ...string) map[string]any {
	values := map[string]any{}
	for _, name := range fields {
		values[name] = c.fresh(name, shown[name])
	}
	return values
}

func (c *crew) open(w *worker) jobForm {
	id := pick(c.dice, "p", "p", "p", "q", "n")
	if doc, _, view := w.Get(w.version, "jobs", id); doc != nil {
		return jobForm{id, w.version, view, c.look(w, id)}
	}
	return jobForm{}
}

func (c *crew) saveForm(w *worker, f jobForm) {
	if fields := jobFields[w.version-1]; f.version == w.version {
		shown := f.view.Document()
		c.save(w, &deed{id: f.id, screens: map[string]*screen{f.id: f.screen}}, shown, c.typeIn(shown, pick(c.dice, fields...), pick(c.dice, fields...)), f.view)
	}
}

func (c *crew) saveCopy(w *worker, f jobForm) {
	if shown, _, _ := w.Get(w.version, "jobs", f.id); f.version == w.version && shown != nil {
		values := maps.Clone(f.view.Document())
		maps.Copy(values, c.typeIn(values, pick(c.dice, jobFields[w.version-1]...)))
		delete(values, "parts")
		c.save(w, &deed{id: f.id, isCopy: true}, shown, values, nil)
	}
}

func (c *crew) create(w *worker, id string) {
	hasCreated := slices.ContainsFunc(w.Edits, func(e *pending.Edit) bool { return e.Ops[0].Create && e.Ops[0].ID == id })
	if !hasCreated && !w.Record(c.key(id).Table, id).Exists() {
		c.save(w, &deed{id: id, isCreate: true}, nil, c.typeIn(nil, jobFields[w.version-1]...), nil)
	}
}

func (c *crew) increment(w *worker) {
	name := jobFields[w.version-1][slices.IndexFunc(jobFields[w.version-1], func(name string) bool { return units[name] != 0 })]
	if shown, _, _ := w.Get(w.version, "jobs", "p"); shown != nil {
		change := fieldChange{name, shown[name], float64(number(shown[name]) + 2)}
		c.do(w, &deed{id: "p", isIncrement: true, changes: []fieldChange{change}}, lens.NamedOp{Op: "update", Increment: map[string]float64{name: 2}}, nil)
	}
}

// changePart adds a part to a job, or relabels one.
func (c *crew) changePart(w *worker) {
	id := pick(c.dice, append(slices.Sorted(maps.Keys(c.parents)), "")...)
	if shown, _, _ := w.Get(w.version, "jobs.parts", id); shown != nil {
		c.save(w, &deed{id: id}, shown, c.typeIn(shown, "label"), nil)
	} else if job := c.open(w); job.view != nil && len(c.parents) < 6 {
		id = fmt.Sprint("part", len(c.parents))
		c.parents[id] = job.id
		c.save(w, &deed{id: id, isCreate: true}, nil, c.typeIn(nil, "label"), nil)
	}
}

// remove deletes a job or a part, or undeletes one.
func (c *crew) remove(w *worker) {
	id := pick(c.dice, append(slices.Sorted(maps.Keys(c.parents)), "p", "q", "q", "n")...)
	d := &deed{id: id, changes: []fieldChange{{name: "deleted"}}, screens: map[string]*screen{id: c.look(w, id)}}
	if r := w.Record(c.key(id).Table, id); r.Deleted() {
		c.do(w, d, lens.NamedOp{Op: "restore"}, nil)
	} else if r.Exists() {
		for part, job := range c.parents {
			if job == id {
				d.screens[part] = c.look(w, part)
			}
		}
		d.changes[0].value = "yes"
		c.do(w, d, lens.NamedOp{Op: "delete"}, nil)
	}
}

func (c *crew) keep(w *worker) {
	var open []*deed
	for key, conflict := range w.Conflicts {
		if !c.passesOver(conflict) {
			open = append(open, &deed{id: key.ID, user: w.Name, settle: &lens.Settlement{Conflict: conflict.ID()}})
		}
	}
	if len(open) == 0 || c.isWrong {
		return
	}
	slices.SortFunc(open, func(a, b *deed) int { return cmp.Compare(fmt.Sprint(a.settle), fmt.Sprint(b.settle)) })
	d := pick(c.dice, open...)
	d.settle.Lost, d.screens = c.chance(0.75), map[string]*screen{d.id: c.look(w, d.id)}
	d.key = must.Get(w.Settle(w.version, c.key(d.id), d.settle.Conflict, d.settle.Lost)).Key(0)
	c.deeds[d.key], d.number = d, len(c.deeds)
}

func (c *crew) retry(w *worker) {
	rejected := slices.DeleteFunc(slices.Clone(w.Edits), func(e *pending.Edit) bool { return e.Verdict == nil || e.Verdict.Code == "" })
	if len(rejected) > 0 {
		w.Retry(pick(c.dice, rejected...), 1)
	}
}

func (c *crew) push(w *worker) bool {
	if w.Copy().Cursor.Epoch != c.server.Head().Epoch {
		c.pull(w)
	}
	head := c.server.Head().Position
	e, verdict := c.send(w.Device, map[bool]lens.Code{true: c.refusal}[c.chance(0.25)])
	if verdict.At.Position <= head { // the backup had its receipt
		return e != nil
	}
	d := c.deeds[e.Key(0)]
	c.tell("%d: %v %s v%d %s %v copy=%v %v seen=%v again=%v %s", verdict.At.Position, d.key, w.Name, e.Version, d.id, d.changes, d.isCopy, d.settle, e.Ops[0].Seen, e.Ops[0].Again, verdict.Code)
	if c.noteFirst(e, verdict.At.Position, 0); verdict.Code == lens.RuleUndecided {
		w.held = append(w.held, e)
	}
	return true
}

// release decides a worker's held edits again. Its device is not told, so for it they stay rejected.
func (c *crew) release(w *worker) {
	for _, e := range w.held {
		head, held := c.server.Head().Position, c.server.Receipt(e)
		if verdict := c.server.Release(w.Name, e); verdict.At.Position > head {
			c.tell("%d: %v is released %s", verdict.At.Position, e.Key(0), verdict.Code)
			c.noteFirst(e, verdict.At.Position, held.At.Position)
		}
	}
	w.held = nil
}

func (c *crew) amend() {
	if c.isWrong {
		c.tell("amend")
		c.isWrong, c.wrongUntil = false, c.server.Head().Position
		must.Get(0, c.server.Migrate(entryOf(migration.Amend(c.server.Translator().Catalog(), migrationFile(2, 1, secondJobs)))))
	}
}

func (c *crew) restore() {
	if len(c.backups) > 0 {
		c.ends = append(c.ends, c.server.Head().Position)
		c.noteMixedWords()
		c.server.Restore(pick(c.dice, c.backups...))
		c.tell("restore, to %d entries", len(c.server.Log))
		c.isCalm = false
	}
}

type action struct {
	weight int
	do     func(*worker)
}

func (c *crew) actions() []action {
	some := func(weight int) int { return weight * pick(c.dice, 0, 1, 1, 2) }
	old := func(use func(*worker, jobForm)) func(*worker) {
		return func(w *worker) {
			if n := len(w.forms); n > 0 {
				use(w, w.forms[n-1])
				w.forms = w.forms[:n-1]
			}
		}
	}
	return []action{
		{20, func(w *worker) { c.saveForm(w, c.open(w)) }}, {7, func(w *worker) { w.forms = append(w.forms, c.open(w)) }}, {5, old(c.saveForm)},
		{22, func(w *worker) {
			for n := pick(c.dice, 1, 2, 30); n > 0 && c.push(w); n-- {
			}
		}},
		{pick(c.dice, 4, 14, 30), c.pull}, {some(3), old(c.saveCopy)}, {some(2), c.increment}, {some(4), c.changePart}, {some(2), c.remove},
		{some(2), func(w *worker) { c.create(w, "n") }}, {some(6), c.keep}, {some(3), c.retry}, {some(2), c.release},
		{some(2), func(w *worker) { w.version = 1 + c.Uint32N(3); w.Relaunch(); w.forms = nil }},
		{some(3), func(*worker) { c.refusal = pick(c.dice, "", "", lens.RuleRefused, lens.RuleUndecided) }},
		{some(2), func(*worker) { c.backups = append(c.backups, c.server.BackUp()) }},
		{some(1), func(*worker) { c.restore() }}, {some(1), func(*worker) { c.amend() }},
		{some(1), func(*worker) {
			// An amendment, and an op's return after a restore, need the history.
			if c.isCalm && len(c.backups) == 0 {
				c.tell("trim")
				c.server.Trim(c.Uint64N(c.server.Head().Position))
			}
		}},
	}
}

func playLifecycle(t *trial) {
	c := &crew{trial: t, deeds: map[lens.OpKey]*deed{}, parents: map[string]string{}, firsts: map[uint64]uint64{}, mixedWords: map[string]bool{}, tokens: 1000}
	second := secondJobs
	if c.isWrong = t.chance(0.3); c.isWrong {
		second = strings.NewReplacer("street, city, post", "post, city, street", "12", "3").Replace(second)
	}
	t.server, c.isCalm = story.NewSpace(translator(firstJobs, second, thirdJobs)), !c.isWrong
	var workers []*worker
	for _, name := range []string{"ana", "bo", "cy", "di"}[:2+t.IntN(3)] {
		w := &worker{Device: t.server.NewDevice(name), version: 1}
		c.create(w, "p")
		c.create(w, "q")
		for c.push(w) {
		}
		c.pull(w)
		w.version, workers = 1+t.Uint32N(3), append(workers, w)
	}
	var mix []func(*worker)
	for _, a := range c.actions() {
		mix = append(mix, slices.Repeat([]func(*worker){a.do}, a.weight)...)
	}
	for range pick(t.dice, 40, 120, 300) {
		pick(t.dice, mix...)(pick(t.dice, workers...))
	}
	c.refusal = ""
	c.amend()
	for _, w := range workers {
		for c.push(w) {
		}
		c.release(w)
	}
	c.judge()
	for _, w := range workers {
		w.Pull()
		law(reflect.DeepEqual(w.List(w.version, "jobs"), t.server.Public.List(w.version, "jobs")), "devices agree", w.Name)
		for _, e := range w.Edits {
			law(e.Verdict.Code != "" || c.deeds[e.Key(0)].isApplied, "an applied op is in the log", e.Key(0))
		}
	}
}
