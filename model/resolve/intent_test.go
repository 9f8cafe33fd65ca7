package resolve_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// These laws owe nothing to the specification. To a technician a record is some facts: each part of an address, a status, a depth,
// a stock, and each word of some notes and of a set of hazards. An edit changes one fact, and whatever versions and lenses lie between:
const (
	readsOwnWrite = "the author's version then reads the new value"
	changesOne    = "no other fact changes, in any version"
	addsExactly   = "an addition changes the stock by just that much, in every version that counts as finely"
)

// Whoever loses a value unseen is told, and nobody is told if nobody else had touched what the author has changed. An address is one value
// until a version takes it apart. While none does, a write may also replace the other facts in it, but their authors must be told.

func TestEveryEditChangesOneFact(t *testing.T) { holdTo(t, 40, playIntents) }

func TestTheLawsOfIntentCatchPlantedBugs(t *testing.T) {
	catch(t, playIntents,
		plantedBug{"a write replaces the whole value", hasNoBase, changesOne},
		plantedBug{"a figure replaces the sum", hasNoBase, addsExactly},
		plantedBug{"everything counts as seen", seesEverything, lossesAreTold},
		plantedBug{"nothing counts as seen", seesNothing, conflictsAreReal})
}

// A layout says how a version shows the facts.
type layout struct {
	parts, numbered bool // the address is split, and its last part is an int
	states          bool // the status has other values
	millimetres     bool
	pack            int  // how many units of the stock count as one
	marked          bool // the notes start with a mark
	upper           bool // the hazards are in capitals
}

// next returns a step that a version of this layout can take, and takes it. Packs only get smaller, and only in
// the version that has the smallest so far: a second try that starts afresh cannot see what the first had left over.
func (l *layout) next(d dice, smallest int) string {
	switch choice := d.IntN(8); {
	case choice <= 1 && !l.parts:
		l.parts = true
		return `{split: c.s, into: [p0, p1, p2], separator: ","}`
	case choice == 0 && !l.numbered:
		l.parts = false
		return `{merge: c, from: [p0, p1, p2], into: s, separator: ","}`
	case choice == 1 && !l.numbered:
		l.numbered = true
		return "{convert: c.p2, to: {p2: int}, up: int(p2), down: string(p2)}"
	case choice == 2 && !l.states:
		l.states = true
		return "{enum: c.status, values: {open: [open], working: [working], escalated: [working], closed: [done, cancelled]}}"
	case choice == 3 && !l.millimetres:
		l.millimetres = true
		return "{convert: c, from: [depth, unit], to: {depth: int, unit: string}, up: {depth: depth * 10, unit: unit}, down: {depth: depth / 10, unit: unit}}"
	case choice == 4 && l.pack > 1 && l.pack == smallest:
		l.pack /= 6
		return "{convert: c.stock, to: {stock: int}, up: stock * 6, down: stock / 6}"
	case choice == 5 && !l.marked:
		l.marked = true
		return `{convert: c.notes, to: {notes: string}, up: '"# " + notes', down: notes.substring(2)}`
	case choice == 6 && !l.upper:
		l.upper = true
		return "{convert: c.hazards, to: {hazards: {type: array, of: string}}, up: 'hazards.map(h, h.upperAscii())', down: 'hazards.map(h, h.lowerAscii())'}"
	}
	return "{alter: c.status, required: true}"
}

// An office plays one history, and remembers what each edit was meant to do.
type office struct {
	*trial
	layouts  []layout // by version
	files    []string
	smallest int
	tablets  [4]*person
	changes  []factChange
	// racing is the position of the last figure that has raced another.
	racing uint64
}

type factChange struct {
	fact, author string
	version      uint32
	position     uint64
}

// facts are the values that one version reads. A word is a fact of its own.
type facts map[string]string

func factsOf(doc map[string]any) facts {
	all := facts{}
	for _, name := range []string{"p0", "p1", "p2", "status", "depth", "stock"} {
		if n, isNumber := doc[name].(float64); isNumber {
			all[name] = strconv.Itoa(int(n))
		} else if doc[name] != nil {
			all[name] = text(doc[name])
		}
	}
	for i, part := range strings.Split(text(doc["s"]), ",") {
		if doc["s"] != nil {
			all[fmt.Sprint("p", i)] = part
		}
	}
	for _, name := range []string{"notes", "hazards"} {
		for _, word := range without(members(doc[name]), []string{"#"}) {
			all[name+" "+strings.ToLower(word)] += "there" // so that a doubled word shows
		}
	}
	return all
}

func (o *office) views() (all []facts) {
	for version := range o.layouts {
		doc, _ := o.server.Public.Get(uint32(version), "c", "r")
		all = append(all, factsOf(doc))
	}
	return all
}

func playIntents(t *trial) {
	t.server = story.NewSpace(translator(`{create: c, fields: {s: string, status: {type: enum, values: [open, working, done, cancelled]}, depth: int, unit: string,
		stock: {type: int, merge: sum}, notes: {type: string, merge: text}, hazards: {type: array, of: string, merge: set}}}`))
	o, creator := &office{trial: t, layouts: []layout{{}, {pack: 36}}, files: []string{"", ""}, smallest: 36}, t.server.NewDevice("office")
	created := update("c", "r", map[string]any{"s": "a,b,0", "status": "open", "depth": 1, "unit": "m", "stock": 1_000_001, "notes": "pump", "hazards": []any{"height"}})
	created[0].Op = "create"
	must.Get(creator.Edit(1, created, false))
	creator.Sync()
	for range 100 {
		o.migrate()
		who := t.IntN(len(o.tablets))
		if o.tablets[who] == nil {
			o.tablets[who] = &person{Device: t.server.NewDevice(fmt.Sprint("tablet-", who)), version: 1}
		} else if t.chance(0.2) {
			o.tablets[who].Pull()
			o.tablets[who].version = 1 + t.Uint32N(t.server.Translator().Catalog().Latest())
		}
		o.edit(o.tablets[who])
	}
}

func (o *office) migrate() {
	catalog := o.server.Translator().Catalog()
	if head, choice := catalog.Head(), o.IntN(40); len(o.layouts) < 8 && (choice < 3 || head == 1 && choice < 20) {
		l := o.layouts[head]
		steps := l.next(o.dice, o.smallest)
		steps += ", " + l.next(o.dice, min(o.smallest, l.pack))
		o.layouts, o.files, o.smallest = append(o.layouts, l), append(o.files, steps), min(o.smallest, l.pack)
		o.tell("version %d: %s", catalog.Latest()+1, steps)
		must.Get(0, o.server.Migrate(entryOf(migration.Publish(catalog, migrationFile(catalog.Latest()+1, head, steps)))))
	} else if len(o.layouts) < 8 && choice == 3 && head > 1 {
		o.tell("roll back %d", head)
		must.Get(0, o.server.Migrate(entryOf(migration.Rollback(catalog, head, nil))))
	}
}

// choose returns a fact and its new value, which is empty to remove a word.
func (o *office) choose(l layout, saw facts) (fact, value string) {
	fresh := fmt.Sprint(100 + o.server.Head().Position)
	switch choice := o.IntN(12); {
	case choice == 0 && !l.numbered && o.chance(0.3):
		return "p2", "about" + fresh // which no int can hold
	case choice < 4:
		return fmt.Sprint("p", o.IntN(3)), fresh
	case choice == 4 && l.states:
		return "status", pick(o.dice, "open", "working", "escalated", "closed")
	case choice == 4:
		return "status", pick(o.dice, "open", "working", "done", "cancelled")
	case choice == 5:
		return "depth", fmt.Sprint(5 * o.IntN(6))
	case choice < 8:
		return "stock", fmt.Sprint(must.Get(strconv.Atoi(saw["stock"])) + pick(o.dice, -2, -1, 1, 2, 7))
	}
	words := slices.DeleteFunc(slices.Sorted(maps.Keys(saw)), func(fact string) bool { return !strings.Contains(fact, " w") })
	if fact = pick(o.dice, append(words, "notes w"+fresh, "notes w"+fresh, "hazards w"+fresh, "hazards gas")...); saw[fact] != "" {
		return fact, ""
	}
	return fact, "there"
}

// spell returns what an app would write to change a fact.
func (l layout) spell(doc map[string]any, fact, value string) map[string]any {
	name, word, isWord := strings.Cut(fact, " ")
	if l.upper && name == "hazards" {
		word = strings.ToUpper(word)
	}
	words := without(members(doc[name]), []string{word})
	if value != "" {
		words = append(words, word)
	}
	switch now := factsOf(doc); {
	case name == "hazards":
		return map[string]any{name: asArray(words)}
	case isWord:
		return map[string]any{name: strings.Join(words, " ")}
	case fact[0] == 'p' && !l.parts:
		now[fact] = value
		return map[string]any{"s": now["p0"] + "," + now["p1"] + "," + now["p2"]}
	case fact == "depth" || fact == "stock" || fact == "p2" && l.numbered:
		return map[string]any{fact: must.Get(strconv.Atoi(value))}
	}
	return map[string]any{fact: value}
}

// amendHead gives the newest version other lens functions.
func (o *office) amendHead(steps string) {
	catalog := o.server.Translator().Catalog()
	file := migrationFile(catalog.Head(), catalog.Version(catalog.Head()).Parent, steps)
	must.Get(0, o.server.Migrate(entryOf(migration.Amend(catalog, file))))
}

// edit makes an edit. Some reach the server while a lens is wrong, and that is amended before anybody reads.
func (o *office) edit(p *person) {
	doc, _, _ := p.Get(p.version, "c", "r")
	saw, before := factsOf(doc), o.views()
	fact, value := o.choose(o.layouts[p.version], saw)
	if value == saw[fact] {
		return
	}
	must.Get(p.Edit(p.version, update("c", "r", o.layouts[p.version].spell(doc, fact, value)), false))
	right := o.files[o.server.Translator().Catalog().Head()]
	wrong := strings.NewReplacer(`separator: ","`, `separator: ";"`, "depth * 10", "depth * 7", "stock * 6", "stock * 5").Replace(right)
	amends := wrong != right && o.chance(0.05)
	if amends {
		o.amendHead(wrong)
	}
	_, verdict := o.send(p.Device, "")
	if amends {
		o.amendHead(right)
	}
	var told []string
	for _, c := range o.server.Record(o.server.Keys()[0].Table, "r").Conflicts {
		if c.Won.Position == verdict.At.Position {
			told = append(told, c.Lost.Author)
		}
	}
	o.tell("%d: %s v%d, having read to %d, changes %s from %q to %q, and %v lose", verdict.At.Position, p.Name, p.version, p.Copy().Cursor.Position, fact, saw[fact], value, told)
	o.judge(p, factChange{fact, p.Name, p.version, verdict.At.Position}, saw[fact], value, before, told)
}

func (o *office) judge(p *person, made factChange, shown, value string, before []facts, told []string) {
	after, fact, seen := o.views(), made.fact, p.Copy().Cursor.Position
	changed := map[string]bool{fact: true}
	for version, l := range o.layouts {
		for _, other := range slices.AppendSeq(slices.Collect(maps.Keys(before[version])), maps.Keys(after[version])) {
			changed[other] = changed[other] || before[version][other] != after[version][other]
		}
		if pack := o.layouts[p.version].pack; fact == "stock" && version > 0 && l.pack <= pack {
			gain := func(from, to string) int { return must.Get(strconv.Atoi(to)) - must.Get(strconv.Atoi(from)) }
			law(gain(before[version][fact], after[version][fact]) == gain(shown, value)*pack/l.pack, addsExactly, "version", version, "reads", after[version][fact])
		}
	}
	law(fact == "stock" || after[p.version][fact] == value, readsOwnWrite, after[p.version][fact])
	isApart := fact[0] != 'p' || o.isApart(p)
	rivals := func(fact string) []factChange {
		return slices.DeleteFunc(slices.Clone(o.changes), func(c factChange) bool { return c.fact != fact || c.position <= seen || c.author == p.Name })
	}
	hasClashed := len(rivals(fact)) > 0 && fact != "stock"
	if fact == "stock" && len(rivals(fact)) > 0 {
		was, typed, now := must.Get(strconv.Atoi(shown)), must.Get(strconv.Atoi(value)), must.Get(strconv.Atoi(before[p.version][fact]))
		followsRival := slices.Contains(rivals(fact), o.last(fact)) // each change to the stock is typed
		if last := o.last(fact); last.author == p.Name && last.position == o.racing && last.position > seen {
			followsRival = true // it takes over the conflict of her own
		}
		if followsRival && now != was {
			o.racing = made.position
		}
		hasClashed = followsRival && now != was || min(typed, now) >= 0 && now+typed-was < 0
		law(!hasClashed || slices.Equal(told, []string{p.Name}), doubtsAreTold, told)
	}
	for _, other := range slices.Sorted(maps.Keys(changed)) {
		if !changed[other] {
			continue
		}
		law(other == fact || !isApart && other[0] == 'p', changesOne, other)
		if last := o.last(other); other != "stock" && slices.Contains(rivals(other), last) {
			was := before[last.version][other]
			isTold := slices.ContainsFunc(o.changes, func(c factChange) bool { return c.position >= last.position && slices.Contains(told, c.author) })
			law(was == "" || other[0] == 'p' && was == shown || was == after[last.version][other] || isTold, lossesAreTold, last)
		}
		made.fact = other
		o.changes = append(o.changes, made)
	}
	// Somebody who wrote the address before it was split may or may not have changed this part of it.
	wasWhole := fact[0] == 'p' && slices.ContainsFunc(o.changes, func(c factChange) bool { return c.fact[0] == 'p' && c.position > seen && c.author != p.Name })
	law(len(told) == 0 || hasClashed || wasWhole && (!isApart || before[p.version][fact] != shown), conflictsAreReal, told)
}

// isApart reports whether the parts of the address merge in somebody's edit. A withdrawn split counts only if she is on that version,
// or had missed a change from there that still stands.
func (o *office) isApart(p *person) bool {
	isMissed := func(fact string) bool {
		last := o.last(fact)
		return o.layouts[last.version].parts && last.position > p.Copy().Cursor.Position && last.author != p.Name
	}
	catalog := o.server.Translator().Catalog()
	for version, l := range o.layouts {
		if l.parts && (!catalog.Withdrawn(uint32(version)) || uint32(version) == p.version) {
			return true
		}
	}
	return slices.ContainsFunc([]string{"p0", "p1", "p2"}, isMissed)
}

func (o *office) last(fact string) factChange {
	for _, c := range slices.Backward(o.changes) {
		if c.fact == fact {
			return c
		}
	}
	return factChange{}
}
