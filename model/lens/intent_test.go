package lens_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	values "github.com/shapeshift-sync/shapeshift/model/value"
)

// These laws owe nothing to the specification. To a technician a record is some facts: each part of an address, a status,
// a depth, and the caption of each photo. An edit changes one fact, and whatever versions and lenses lie between:
//
//  1. its author's version then reads the new value;
//  2. no other fact changes, in any version;
//  3. if it replaced a value that its author had not seen, whoever wrote that is told, or whoever has carried it since;
//  4. if nobody else had touched what its author has changed, nobody is told.
//
// An address or an array is one value until a version takes it apart. While none does, a write may also replace the
// other facts in it, but their authors must be told.

var intentHistories = flag.Uint64("intents", 24, "how many random histories to hold to their authors' intent")

func TestEveryEditDoesWhatItsAuthorMeant(t *testing.T) {
	for seed := range *intentHistories {
		o := newOffice(seed)
		edits, syncs := 80, 5
		if seed%40 == 0 { // a long chain, in which somebody is always behind
			edits, syncs = 250, 40
		}
		for range edits {
			if err := o.step(syncs); err != nil {
				t.Errorf("seed %d: %v, after\n%s", seed, err, strings.Join(o.story[max(len(o.story)-400, 0):], "\n"))
				break
			}
		}
	}
}

// A form says how a version shows the facts.
type form struct {
	parts, numbered bool // the address is split, and its last part is an int
	states          bool // the status has other values
	millimetres     bool
	rows            bool // the photos are a collection
}

// next returns a step that a version of this form can take, and takes it.
func (f *form) next(random *rand.Rand) string {
	switch choice := random.IntN(6); {
	case choice <= 1 && !f.parts:
		f.parts = true
		return `{split: c.s, into: [p0, p1, p2], separator: ","}`
	case choice == 0 && !f.numbered:
		f.parts = false
		return `{merge: c, from: [p0, p1, p2], into: s, separator: ","}`
	case choice == 1 && !f.numbered:
		f.numbered = true
		return "{convert: c.p2, to: {p2: int}, up: int(p2), down: string(p2)}"
	case choice == 2 && !f.states:
		f.states = true
		return "{enum: c.status, values: {open: [open], working: [working], escalated: [working], closed: [done, cancelled]}}"
	case choice == 3 && !f.millimetres:
		f.millimetres = true
		return "{convert: c, from: [depth, unit], to: {depth: int, unit: string}, up: {depth: depth * 10, unit: unit}, down: {depth: depth / 10, unit: unit}}"
	case choice == 4 && !f.rows:
		f.rows = true
		return "{extract: c.photos, into: photos, parent: job, key: url}"
	}
	return "{alter: c.status, required: true}"
}

// isApart reports whether the form shows a fact apart from those that can share a field with it.
func (f form) isApart(fact string) bool {
	return map[string]bool{"s": f.parts, "photos": f.rows, "status": true, "depth": true}[fieldOf(fact)]
}

func fieldOf(fact string) string {
	if strings.HasSuffix(fact, ".jpg") {
		return "photos"
	} else if fact[0] == 'p' {
		return "s"
	}
	return fact
}

// An office plays one history, and remembers what each edit was meant to do.
type office struct {
	*crew
	random  *rand.Rand
	forms   map[uint32]form
	files   map[uint32]string
	workers [4]*worker
	changes []change
	now     views // after the last edit
	story   []string
}

type worker struct {
	*tablet
	undo map[string]string // the fact that it changed last, with its value before that
}

type change struct {
	fact, author string
	version      uint32
	position     uint64
}

func newOffice(seed uint64) *office {
	first := "{create: c, fields: {s: string, status: {type: enum, values: [open, working, done, cancelled]}, depth: int, unit: string, " +
		"photos: {type: array, of: {url: string, caption: string}}}}"
	created := map[string]any{"s": "a,b,0", "status": "open", "depth": 1, "unit": "m", "photos": []any{}}
	return &office{crew: newCrew(created, first), random: rand.New(rand.NewPCG(seed, 8)), forms: map[uint32]form{1: {}}, files: map[uint32]string{}}
}

func (o *office) catalog() *schema.Catalog { return o.Translator().Catalog() }

func (o *office) enter(e schema.Entry, _ bool, err error) {
	o.SetTranslator(must.Get(lens.New(must.Get(o.catalog().Apply(must.Get(e, err))))))
}

func file(text string) migration.File { return must.Get(migration.Parse("test.yaml", []byte(text))) }

// step changes the catalog now and then, and makes one edit. Its author syncs first, once in so many edits.
func (o *office) step(syncs int) error {
	head := o.catalog().Head()
	if choice := o.random.IntN(40); (choice < 3 || head == 1 && choice < 20) && len(o.forms) < 7 {
		number, f := o.catalog().Latest()+1, o.forms[head]
		o.files[number] = fmt.Sprintf("{version: %d, parent: %d, steps: [%s, %s]}", number, head, f.next(o.random), f.next(o.random))
		o.forms[number], o.story = f, append(o.story, o.files[number])
		o.enter(migration.Publish(o.catalog(), file(o.files[number])))
	} else if choice == 3 && head > 1 && len(o.forms) < 7 {
		o.story = append(o.story, fmt.Sprint("roll back ", head))
		o.enter(migration.Rollback(o.catalog(), head, nil))
	}
	who := o.random.IntN(len(o.workers))
	if o.workers[who] == nil || o.random.IntN(syncs) == 0 {
		o.workers[who] = &worker{tablet: o.tablet(fmt.Sprint("tablet-", who), 1+o.random.Uint32N(o.catalog().Latest()))}
		o.story = append(o.story, fmt.Sprint("tablet-", who, " syncs"))
	}
	w := o.workers[who]
	saw := o.facts(w.State, w.version)
	fact, value := o.choose(w, saw)
	before := o.now
	if len(before) < len(o.forms) {
		before = o.views()
	}
	if value == saw[fact] {
		return nil
	}
	if w.undo = nil; value != "" && (saw[fact] != "" || fieldOf(fact) == "photos") {
		w.undo = map[string]string{fact: saw[fact]}
	}
	own := o.copyOf(w.State)
	told := o.edit(w, saw, fact, value)
	o.story = append(o.story, fmt.Sprintf("%d: %s at version %d changes %s from %q to %q, and %v lose", o.position, w.name, w.version, fact, saw[fact], value, told))
	return o.judge(w, fact, value, before, own, told)
}

// choose returns a fact and its new value, which is empty to remove a photo.
func (o *office) choose(w *worker, saw map[string]string) (fact, value string) {
	if w.undo != nil && o.random.IntN(4) == 0 {
		fact = slices.Collect(maps.Keys(w.undo))[0]
		return fact, w.undo[fact]
	}
	f, fresh := o.forms[w.version], fmt.Sprint(100+o.position)
	photos := slices.DeleteFunc(slices.Sorted(maps.Keys(saw)), func(fact string) bool { return fieldOf(fact) != "photos" })
	switch choice := o.random.IntN(10); {
	case choice == 0 && !f.numbered && o.random.IntN(3) == 0:
		return "p2", "about" + fresh // which no int can hold
	case choice < 4:
		return fmt.Sprint("p", o.random.IntN(3)), fresh
	case choice == 4 && f.states:
		return "status", []string{"open", "working", "escalated", "closed"}[o.random.IntN(4)]
	case choice == 4:
		return "status", []string{"open", "working", "done", "cancelled"}[o.random.IntN(4)]
	case choice == 5:
		return "depth", fmt.Sprint(5 * o.random.IntN(6))
	case len(photos) == 0 || choice == 6 && len(photos) < 5:
		return fresh + ".jpg", fresh
	case choice == 7 && o.random.IntN(2) == 0:
		return photos[o.random.IntN(len(photos))], ""
	}
	return photos[o.random.IntN(len(photos))], fresh
}

func (o *office) facts(s *lens.State, version uint32) map[string]string {
	doc, _ := s.Get(version, "c", "r")
	facts := map[string]string{}
	for _, name := range []string{"p0", "p1", "p2", "status", "depth"} {
		if doc[name] != nil {
			facts[name] = fmt.Sprint(doc[name])
		}
	}
	if whole, ok := doc["s"].(string); ok {
		for i, part := range strings.Split(whole, ",") {
			facts[fmt.Sprint("p", i)] = part
		}
	}
	for _, photo := range o.photos(s, version) {
		facts[photo["url"].(string)] += photo["caption"].(string) // so that a doubled photo shows
	}
	return facts
}

func (o *office) photos(s *lens.State, version uint32) (photos []map[string]any) {
	if o.forms[version].rows {
		return s.List(version, "photos")
	}
	doc, _ := s.Get(version, "c", "r")
	for _, photo := range doc["photos"].([]any) {
		photos = append(photos, photo.(map[string]any))
	}
	return photos
}

// views are the facts as each version reads them.
type views map[uint32]map[string]string

func (o *office) views() views {
	all := views{}
	for version := range o.forms {
		all[version] = o.facts(o.State, version)
	}
	return all
}

// copyOf returns a tablet's record as it is now, under the present lenses.
func (o *office) copyOf(s *lens.State) *lens.State {
	table, copied := o.catalog().Version(1).Tables[0].Slot, lens.NewState(o.Translator())
	copied.Put(table, "r", s.Record(table, "r").Clone())
	return copied
}

// op returns what an app would write to change a fact.
func (o *office) op(w *worker, saw map[string]string, fact, value string) lens.NamedOp {
	f, op := o.forms[w.version], lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{fact: value}}
	photos := o.photos(w.State, w.version)
	i := slices.IndexFunc(photos, func(photo map[string]any) bool { return photo["url"] == fact })
	photo := map[string]any{"url": fact, "caption": value}
	switch field := fieldOf(fact); {
	case field == "depth" || fact == "p2" && f.numbered:
		op.Set[fact] = must.Get(strconv.Atoi(value))
	case field == "s" && !f.parts:
		now := maps.Clone(saw)
		now[fact] = value
		op.Set = map[string]any{"s": now["p0"] + "," + now["p1"] + "," + now["p2"]}
	case field != "photos":
	case !f.rows:
		array := slices.Clone(w.read()["photos"].([]any))
		if i < 0 {
			array = append(array, photo)
		} else if array[i] = photo; value == "" {
			array = slices.Delete(array, i, i+1)
		}
		op.Set = map[string]any{"photos": array}
	case i < 0:
		photo["job"] = "r"
		return lens.NamedOp{Op: "create", Collection: "photos", ID: fact, Set: photo}
	case value == "":
		return lens.NamedOp{Op: "delete", Collection: "photos", ID: photos[i]["id"].(string)}
	default:
		return lens.NamedOp{Op: "update", Collection: "photos", ID: photos[i]["id"].(string), Set: map[string]any{"caption": value}}
	}
	return op
}

// edit makes an edit, and returns the authors who are told that they lost to it. Some edits reach the server
// while a lens is wrong, and that is amended before anybody reads.
func (o *office) edit(w *worker, saw map[string]string, fact, value string) (told []string) {
	ops := must.Get(w.Translator().ResolveIn(w.version, []lens.NamedOp{o.op(w, saw, fact, value)}, w.State, false))
	for i := range ops[0].Sets { // as a device does
		set := &ops[0].Sets[i]
		base := w.Translator().Values("r", w.Record(ops[0].Table, "r"), nil, []schema.Slot{set.Slot})[0]
		set.Base = values.MakeDiff(must.Get(values.Encode(base)), set.Value)
	}
	right := o.files[o.catalog().Head()]
	wrong := strings.NewReplacer(`separator: ","`, `separator: ";"`, "depth * 10", "depth * 7").Replace(right)
	amends := wrong != right && o.random.IntN(30) == 0
	if amends {
		o.enter(migration.Amend(o.catalog(), file(wrong)))
	}
	o.position++
	from := &lens.Origin{Seen: w.seen, Revision: o.catalog().Revision(), Stamp: lens.Stamp{Position: o.position, Version: w.version, Author: w.name, Launch: 1}}
	must.Get(w.Edit(ops, from))
	conflicts := must.Get(o.Edit(ops, from))
	if amends {
		o.enter(migration.Amend(o.catalog(), file(right)))
	}
	for _, c := range o.Translator().Unmerged(conflicts...) {
		told = append(told, c.Lost.Author)
	}
	return told
}

func (o *office) judge(w *worker, fact, value string, before views, own *lens.State, told []string) error {
	after := o.views()
	o.now = after
	if got := after[w.version][fact]; got != value {
		return fmt.Errorf("law 1: the author reads %q", got)
	}
	changed := map[string]bool{fact: true}
	for version := range after {
		for _, other := range slices.AppendSeq(slices.Collect(maps.Keys(before[version])), maps.Keys(after[version])) {
			changed[other] = changed[other] || before[version][other] != after[version][other]
		}
	}
	maps.DeleteFunc(changed, func(_ string, is bool) bool { return !is })
	isApart := o.forms[o.catalog().Head()].isApart(fact) || o.forms[w.version].isApart(fact)
	for _, other := range slices.Sorted(maps.Keys(changed)) {
		if other != fact && (isApart || fieldOf(other) != fieldOf(fact)) {
			return fmt.Errorf("law 2: %s changed too", other)
		}
		last := o.last(other)
		was := before[last.version][other]
		isLost := last.position > w.seen && last.author != w.name && was != after[last.version][other] && was != o.facts(own, last.version)[other]
		if isLost && !o.isTold(last, told) {
			return fmt.Errorf("law 3: %s is not told of losing %s", last.author, other)
		}
		o.changes = append(o.changes, change{other, w.name, w.version, o.position})
	}
	if isApart && len(told) > 0 && !o.hasClashed(w) {
		return fmt.Errorf("law 4: %v are told", told)
	}
	return nil
}

func (o *office) last(fact string) change {
	for _, c := range slices.Backward(o.changes) {
		if c.fact == fact {
			return c
		}
	}
	return change{}
}

// isTold reports whether the author of a change is told of a conflict, or else one whose later write to that field carried it.
func (o *office) isTold(lost change, told []string) bool {
	return slices.ContainsFunc(o.changes, func(c change) bool {
		return c.position >= lost.position && fieldOf(c.fact) == fieldOf(lost.fact) && slices.Contains(told, c.author)
	})
}

// hasClashed reports whether, since a worker synced, it and another have changed one fact of the field that it has just written.
func (o *office) hasClashed(w *worker) bool {
	own, others, field := map[string]bool{}, map[string]bool{}, fieldOf(o.changes[len(o.changes)-1].fact)
	for _, c := range o.changes {
		if c.position > w.seen && fieldOf(c.fact) == field {
			own[c.fact], others[c.fact] = own[c.fact] || c.author == w.name, others[c.fact] || c.author != w.name
			if own[c.fact] && others[c.fact] {
				return true
			}
		}
	}
	return false
}
