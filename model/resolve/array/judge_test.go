package array_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// The judge knows the facts that people edit, and which changes were on each screen. It uses no claim, cursor or lens.
// It works out every value and every conflict that is due. Which items a list has, and their order, it takes from the server and
// checks by the laws in lists_test.go.

func law(holds bool, name string, detail ...any) {
	if !holds {
		panic(fmt.Sprintf("%s: %v", name, detail))
	}
}

// A change is what one op did to one item, or with no item to its record.
type change struct {
	op   lens.OpKey
	item string
}

type changes map[change]bool

// A screen is what an author had on show.
type screen struct {
	known changes                // what the device had read
	under map[lens.OpKey]changes // what it had read when it made each pending edit
	// former is what it had read of each history that a restore has since lost.
	former []changes
	turn   int // how many edits anybody had made before
	// isVague says that the judge cannot tell which view the device took, so that known may have too much.
	isVague bool
	// destination is that of the job to which the op moves an item.
	destination *screen
}

func (s screen) isSure(c change) bool {
	for _, earlier := range s.under {
		if !earlier[c] {
			return false
		}
	}
	return s.known[c] && !s.isVague
}

// An event is an op that the server has applied.
type event struct {
	op    *lens.Op
	stamp lens.Stamp
	held  uint64
	// isWrong says that it was decided by the wrong lens, and hadRows that the array had been extracted.
	isWrong, hadRows bool
	before           []conflict
	effects          []lens.Effect
	after            *snapshot
	open             []conflict
}

// An actor is an op, as it acts on items.
type actor struct {
	screen
	key    lens.OpKey
	author string
	first  uint64
	// strayed is what first was while the change waited for its item, and landed is the position at which that arrived.
	strayed, landed uint64
	// isOdd says that the op did not arrive in its author's order.
	isOdd, isCopy bool
}

// An owner is a change that stands.
type owner struct {
	*actor
	change
	holds    func(any) bool
	isBirth  bool
	isShared bool // it is the birth of an item in a create
}

// A truth is an item, which is named by its row's id, and a slash and its own id if it is a step.
type truth struct {
	job      string
	isLive   bool
	facts    object
	past     map[string][]any
	owners   map[string][]owner // by fact, or "added", "removed", "guessed" or "placed"
	takenOut map[string]any     // by author and version
	removals []removal          // even those that have been undone
	// overruled are the removals whose authors were told when the item last came back.
	overruled []lens.OpKey
	// movedAt is the first position of the latest move that brought it to its job, or found it there already.
	movedAt uint64
}

type judge struct {
	server       *story.Space
	table, hours schema.Slot
	counts       map[string]int
	screens      map[lens.OpKey]screen
	isRetried    map[lens.OpKey]bool
	hasStrayed   map[lens.OpKey]bool
	// givenUp has, for each keep, its conflict.
	givenUp map[lens.OpKey]conflict
	// overrulers are the ops that have replaced a plain list, and so may have removed items that they do not name.
	overrulers map[lens.OpKey]bool
	// isCalm says that no op is ever late and nothing expires, so no conflict may be needless.
	isCalm bool
	// hasExpired says that the retention has passed at least once.
	hasExpired bool
	// needless are the conflicts that have had no grounds. They fail a history only at its end, so that they hide no loss.
	needless []string

	events  []*event
	made    changes
	truths  map[string]*truth
	aliases map[string]string
	firsts  map[lens.OpKey]uint64
	waiting map[string][]*waiting     // by job
	moves   map[lens.OpKey]string     // the destinations of those that were strays
	leftFor map[string]string         // by job and item
	wanted  map[[2]string]bool        // the pairs of items that an author has put in that order
	saved   map[lens.OpKey][][]string // the lists as each op had them
	totals  map[string]float64
	counted map[string][]owner // the differences in each total
	work    map[string][]owner // the visits of each job
	now     *snapshot
	// unrepaired are the conflicts that were due under the wrong lens.
	unrepaired []due
}

func newJudge(s *story.Space, counts map[string]int) *judge {
	jobs := s.Translator().Catalog().Version(1).Table("jobs")
	j := &judge{server: s, table: jobs.Slot, hours: jobs.Field("hours").Slot, counts: counts, screens: map[lens.OpKey]screen{},
		isRetried: map[lens.OpKey]bool{}, overrulers: map[lens.OpKey]bool{}, hasStrayed: map[lens.OpKey]bool{}, givenUp: map[lens.OpKey]conflict{}}
	j.rewind(nil)
	return j
}

func (j *judge) count(name string) { j.counts[name]++ }

// rewind goes back to an earlier history.
func (j *judge) rewind(events []*event) {
	j.events, j.made, j.truths, j.aliases, j.firsts = slices.Clone(events), changes{}, map[string]*truth{}, map[string]string{}, map[lens.OpKey]uint64{}
	j.waiting, j.moves, j.totals, j.work, j.now, j.unrepaired = map[string][]*waiting{}, map[lens.OpKey]string{}, map[string]float64{}, map[string][]owner{}, &snapshot{}, nil
	counts := j.counts
	j.leftFor, j.wanted, j.counted = map[string]string{}, map[[2]string]bool{}, map[string][]owner{}
	j.counts, j.saved = map[string]int{}, map[lens.OpKey][][]string{}
	for _, e := range events {
		j.try(e)
	}
	j.counts = counts
}

// forget is the passing of the retention.
func (j *judge) forget() {
	for id, x := range j.truths {
		if x.owners, x.takenOut, x.movedAt = map[string][]owner{}, map[string]any{}, 0; j.now.items[id] == nil {
			delete(j.truths, id)
		}
	}
	j.hasExpired = true
	clear(j.waiting)
	clear(j.moves)
	clear(j.leftFor)
	clear(j.aliases)
	clear(j.work)
	clear(j.wanted)
}

func (j *judge) openConflicts() (all []conflict) {
	for _, id := range jobIDs {
		for _, c := range j.server.Public.Record(j.table, id).Clone().Conflicts {
			all = append(all, conflict{c, lens.Key{Table: j.table, ID: id}})
		}
	}
	return all
}

func (j *judge) observe(e *event, log func(...any)) {
	e.after, e.open = j.look(), j.openConflicts()
	log("     ", e.after.lists)
	for _, c := range e.opened() {
		log("      conflict", c.record.ID, kindNames[c.Kind], c.Item, c.Lost.Author, c.Lost.Op, c.Won.Author, c.Won.Op, story.Show(c.Lost.Sets), story.Show(c.Won.Sets))
	}
	j.events = append(j.events, e)
	j.try(e)
}

// opened returns the conflicts that are new, and have not just come with an item from another record.
func (e *event) opened() []conflict {
	return slices.DeleteFunc(slices.Clone(e.open), func(c conflict) bool {
		return max(c.Lost.Position, c.Won.Position) != e.stamp.Position
	})
}

func (j *judge) itemsWrite(op *lens.Op) *lens.Write {
	for i, w := range op.Writes {
		if s := j.server.Translator().Slot(w.Slot); s != nil && s.HasItems() {
			return &op.Writes[i]
		}
	}
	return nil
}

// A due is a conflict that must be open. Only the loser's author is named, since each keeps one claim on a value.
type due struct {
	law    string
	lost   string
	won    lens.OpKey
	item   string
	fact   string // unless it is empty, the conflict must be able to bring back a value that holds
	holds  func(any) bool
	isLens bool // it depends on the lens
}

// A trial is the judging of one event.
type trial struct {
	*judge
	*event
	dues []due
	// may has the pairs of ops that may conflict, the loser first.
	may map[[2]lens.OpKey]bool
	// entered and left are the items that the event may bring into sight, and take out of it.
	entered, left map[string]bool
	lists         []listChange
	isSimple      bool // it is one write, after which no stray lands
}

func (j *judge) try(e *event) {
	t, op := &trial{judge: j, event: e, may: map[[2]lens.OpKey]bool{}, entered: map[string]bool{}, left: map[string]bool{}, isSimple: true}, e.op
	by := &actor{screen: j.screens[e.stamp.Op], key: e.stamp.Op, author: e.stamp.Author, first: e.stamp.Position, isCopy: op.WholeCopy}
	if op.Again != nil && op.Again.First.Position != 0 {
		by.first = op.Again.First.Position
	}
	if e.held != 0 {
		by.first = min(by.first, e.held)
	}
	by.isOdd, by.isVague = op.Again != nil, by.isVague || slices.ContainsFunc(op.Seen.Except, func(x lens.Exception) bool { return x.NoCursor })
	law(j.firsts[by.key] == 0, "an op counts twice", by.key)
	j.firsts[by.key], j.made[change{op: by.key}] = by.first, true

	switch w := j.itemsWrite(op); {
	case op.Settle != nil:
		t.settle(by)
	case op.Move != nil:
		id, order := items.RowID(op.ID, op.Move.Item), slices.Clone(op.Move.Order)
		for i := range order {
			order[i] = items.RowID(op.Move.To.ID, order[i])
		}
		t.want(by.key, order, []string{id})
		t.move(by, op.ID, id, op.Move.To.ID)
	case w != nil:
		edit := &edit{trial: t, by: by, job: op.ID, version: e.stamp.Version, creates: op.Create}
		if w.Items != nil {
			edit.ItemNotes = *w.Items
		}
		var base any
		if w.Base != "" {
			base = w.Base.Apply(w.Value).Decode()
		}
		if edit.replacesOwnCreate(w) {
			base, edit.creates = edit.renderAll(), false
			edit.replaceHours()
		}
		edit.list("", base, w.Value.Decode())
	}
	t.record(by)
	t.checkLists(by)
	j.checkValues(e.after, e.isWrong)
	t.checkConflicts()
	j.now = e.after
}

// record judges what an op does besides items: a sum, a child record and a delete.
func (t *trial) record(by *actor) {
	op, job := t.op, t.op.ID
	if w := op.Find(t.hours); w != nil && w.Base != "" {
		figure := func(v any) float64 { n, _ := v.(float64); return n }
		t.counted[job] = append(t.counted[job], owner{actor: by, change: change{op: by.key}})
		t.totals[job] += figure(w.Value.Decode()) - figure(w.Base.Apply(w.Value).Decode())
	}
	if op.Table != t.table {
		job = op.Text(t.server.Translator().Catalog().Version(1).Table("jobs.visits").Link.Slot)
		t.work[job] = append(t.work[job], owner{actor: by, change: change{op: by.key}})
	}
	if op.Kind() != lens.Delete || !t.after.deleted[job] {
		return
	}
	work := t.work[job]
	for id, x := range t.truths {
		for fact, owners := range x.owners {
			if x.job == job && t.after.items[id] != nil && isWork(fact) {
				work = append(slices.Clip(work), owners...)
			}
		}
	}
	for _, o := range work {
		wasRead := slices.ContainsFunc(append(slices.Clip(by.former), by.known), func(known changes) bool {
			return t.couldSee(&actor{screen: screen{known: known}}, o)
		})
		if !o.isShared && o.author != by.author && !wasRead {
			t.dues = append(t.dues, due{law: "a deleted record hides work in silence", lost: o.author, won: by.key})
		}
	}
}

func isWork(fact string) bool { return fact != "removed" && fact != "guessed" && fact != "placed" }

func topOf(id string) string {
	top, _, _ := strings.Cut(id, "/")
	return top
}

// isMetBy reports whether a conflict is the one that is due.
func (d *due) isMetBy(c conflict) bool {
	isPair := c.Lost.Author == d.lost && c.Won.Op == d.won || d.fact == "guessed" && c.Won.Author == d.lost && c.Lost.Op == d.won
	if !isPair || d.item != "" && c.Item != "" && items.RowID(c.record.ID, c.Item) != topOf(d.item) {
		return false
	}
	return d.holds == nil || d.isIn(c.record.ID, c.Lost.Sets)
}

// isIn reports whether a side of a conflict in a job has the value.
func (d *due) isIn(job string, side []lens.Set) bool {
	return slices.ContainsFunc(side, func(set lens.Set) bool {
		item := flatten(job, set.Value.Decode(), nil)[d.item]
		if band, ok := item["band"].(string); ok && d.fact == "grade" {
			return d.holds(band + "0")
		}
		return item != nil && d.holds(item[d.fact])
	})
}

func (t *trial) checkConflicts() {
	opened := t.opened()
	for _, c := range opened {
		t.overrulers[c.Won.Op] = t.overrulers[c.Won.Op] || c.Kind == lens.Relisted
	}
	for _, d := range t.dues {
		if t.count("due: " + d.law); d.isLens && t.isWrong {
			t.unrepaired = append(t.unrepaired, d)
		} else {
			law(slices.ContainsFunc(opened, d.isMetBy), d.law, d.lost, d.won, d.item, d.fact)
		}
	}
	for _, c := range opened {
		t.count("conflicts: " + kindNames[c.Kind])
		isAboutRecord := c.Item == "" && (c.Kind == lens.Hidden || len(c.Lost.Sets) > 0 && (c.Lost.Sets[0].Slot == t.hours || c.Lost.Sets[0].Slot == lens.DeletedSlot))
		hasGrounds := isAboutRecord || c.Kind == lens.Hidden && t.overrulers[c.Won.Op] || t.may[[2]lens.OpKey{c.Lost.Op, c.Won.Op}]
		if t.isCalm && !t.isWrong && !hasGrounds {
			t.needless = append(t.needless, fmt.Sprint(kindNames[c.Kind], " ", c.Item, c.Lost.Op, c.Won.Op))
		}
	}
}

// checkRepaired checks the records once the lens is right. Conflicts that were due under the wrong one are now open.
func (j *judge) checkRepaired() {
	j.now = j.look()
	j.checkValues(j.now, false)
	for _, d := range j.unrepaired {
		if d.fact == "grade" && !slices.ContainsFunc(j.events, func(e *event) bool { return e.op.Settle != nil || e.op.Move != nil }) {
			law(slices.ContainsFunc(j.openConflicts(), d.isMetBy), "after an amendment, "+d.law, d.lost, d.won, d.item)
		}
	}
}

func (j *judge) checkValues(s *snapshot, isWrong bool) {
	for _, id := range slices.Sorted(maps.Keys(s.items)) {
		x, got := j.truths[id], s.items[id]
		law(x != nil && x.job == got["job"], "an item is in the wrong record", id)
		for _, fact := range []string{"text", "done", "remark", "photo", "grade"} {
			law(got[fact] == x.facts[fact] || isWrong && fact == "grade", "a value is wrong", id, fact, got[fact], x.facts[fact])
		}
		grade, _ := got["grade"].(string)
		law(isWrong || grade == "" && got["band"] == nil || got["band"] == bandOf(grade), "versions differ", id, got)
	}
	for _, job := range jobIDs {
		law(s.hours[job] == j.totals[job], "a sum is wrong", job, s.hours[job], j.totals[job])
	}
}

func bandOf(grade any) any {
	if text, _ := grade.(string); text != "" {
		return text[:len(text)-1]
	}
	return nil
}
