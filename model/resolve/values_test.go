package resolve_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Several people edit one record, on the versions of a random [family], with stale forms, rejections, retries and amendments.
// The judge knows nothing of cells, claims or routes. It knows the facts, what each person had on screen, and the order of the verdicts.

const (
	valuesAreRight   = "every version shows each change that stands, and nothing else"
	lossesAreTold    = "whoever loses a change unseen is told"
	conflictsAreReal = "no conflict is needless"
)

func TestEveryEditDoesWhatItsAuthorMeantOnAnySchema(t *testing.T) { holdTo(t, 60, playValues) }

// A colleague's part shows beside a pending write. The split is then rolled back, and the next write replaces the whole knowingly.
func TestAPartThatShowedThroughIsSeenAfterARollback(t *testing.T) {
	if broken := try(&trial{seed: 50102}, playValues); broken != nil {
		t.Error(broken.law, broken.detail)
	}
	if broken := try(&trial{seed: 50102, bug: seesEverything}, playValues); broken == nil || broken.law != lossesAreTold {
		t.Errorf("with losses that nobody is told of, the judge says %v", broken)
	}
}

// In each, the server cuts a write by a split that has been rolled back. journal/tracing-four-seeds.md has the stories.
func TestAWriteThatAWithdrawnSplitCutsHoldsToTheLaws(t *testing.T) {
	for _, seed := range []int{9311254, 9311496} {
		if broken := try(&trial{seed: seed}, playValues); broken != nil {
			t.Error(seed, broken.law, broken.detail)
		}
	}
}

func TestTheLawsOfValuesCatchPlantedBugs(t *testing.T) {
	catch(t, playValues,
		plantedBug{"a write replaces the whole value", hasNoBase, valuesAreRight},
		plantedBug{"everything counts as seen", seesEverything, lossesAreTold},
		plantedBug{"nothing counts as seen", seesNothing, conflictsAreReal},
		plantedBug{"a pending write hides nothing", func(_ *story.Space, op *lens.Op) { op.Seen.Except = nil }, lossesAreTold})
}

// knowledge bounds what a person had seen. They had not seen what arrived under a pending write of theirs.
type knowledge struct {
	cursor, surely uint64
	atMost         map[*fact]uint64
	// typed are the facts that those writes had changed. The others in their fields may show through.
	typed map[*fact]bool
}

type fieldChange struct {
	name         string
	shown, value any
}

// A meaning is what the author of an edit changed and knew.
type meaning struct {
	author  string
	version uint32
	changes []fieldChange
	knew    knowledge
	at      uint64
	number  int // in the order of saving
}

// An owner has made a change that stands.
type owner struct {
	author          string
	at              uint64
	spelling        *spelling
	value           string
	version         uint32
	whole, doubtful bool
}

// known is what the judge knows of one fact, sum, text or set.
type known struct {
	values           map[*spelling][]string
	owners, everyone []*owner
	entries          []sumEntry
	removers         map[string]*meaning // the last of each member
	cutters          map[string][]string // all who have removed each
}

type loss struct {
	loser string
	at    uint64
}

type valuesJudge struct {
	*family
	lenient   bool // a lens has been wrong, so an author may have seen any value
	facts     map[*fact]*known
	must, may map[loss]bool
}

func (j *valuesJudge) of(f *fact) *known {
	if j.facts[f] == nil {
		j.facts[f] = &known{values: map[*spelling][]string{}, removers: map[string]*meaning{}, cutters: map[string][]string{}}
	}
	return j.facts[f]
}

// allowed returns the values that a spelling may have: one, unless a change was too fine to be sure to reach it.
func (j *valuesJudge) allowed(s *spelling) (values []string) {
	if values := j.of(s.fact).values[s]; values != nil {
		return values
	} else if s.parent == nil {
		return []string{""}
	}
	for _, v := range j.allowed(s.parent) {
		values = append(values, through(s.up, v))
	}
	return values
}

func (j *valuesJudge) lose(f *fact, o *owner, edit *meaning, surely bool) {
	if o.author == edit.author {
		return
	} else if o.at > edit.knew.surely {
		j.may[loss{o.author, edit.at}] = true
	}
	if atMost, ok := edit.knew.atMost[f]; surely && !o.doubtful && (o.at > edit.knew.cursor || ok && o.at > atMost) {
		j.must[loss{o.author, edit.at}] = true
	}
}

func (j *valuesJudge) apply(change fieldChange, edit *meaning) {
	for f, k := range j.facts {
		for _, o := range k.owners {
			if o.whole {
				j.lose(f, o, edit, false)
			}
		}
	}
	switch c := j.fields[change.name]; c.kind {
	case "sum":
		j.of(c.thing).entries = append(j.of(c.thing).entries, sumEntry{edit.at, c.unit, number(change.shown), number(change.value)})
	case "facts":
		j.setFacts(change, edit)
	default:
		bag, gone := j.of(c.thing), without(members(change.shown), members(change.value))
		stood := slices.Clone(bag.owners)
		bag.owners = slices.DeleteFunc(bag.owners, func(o *owner) bool {
			if slices.Contains(gone, o.value) {
				j.lose(c.thing, o, edit, true)
			}
			return slices.Contains(gone, o.value)
		})
		for _, member := range gone {
			wasGone := !slices.ContainsFunc(stood, func(o *owner) bool { return o.value == member })
			if c.kind == "text" && wasGone && len(without(members(change.value), members(change.shown))) > 0 {
				j.allowRivals(c.thing, member, edit)
			}
			bag.cutters[member] = append(bag.cutters[member], edit.author)
			bag.removers[member] = edit
		}
		for _, member := range without(members(change.value), members(change.shown)) {
			if last := bag.removers[member]; c.kind != "text" && last != nil && last.author == edit.author && last.number > edit.number &&
				!slices.ContainsFunc(bag.owners, func(o *owner) bool { return o.value == member }) {
				continue // this is a retry, and its author has since changed her mind
			}
			bag.owners = append(bag.owners, &owner{author: edit.author, at: edit.at, value: member})
		}
	}
}

func (j *valuesJudge) setFacts(change fieldChange, edit *meaning) {
	c := j.fields[change.name]
	piece := func(v any, s *spelling) string { return pieceOf(v, slices.Index(c.spellings, s)) }
	isLeft := func(group []*spelling) bool {
		return !slices.ContainsFunc(group, func(s *spelling) bool { return piece(change.shown, s) != piece(change.value, s) }) && len(c.spellings) > 1
	}
	surely, perhaps := j.involved(c, edit)
	doc, _ := j.server.Public.Get(edit.version, "c", "r")
	wasCut := doc[change.name] != change.value // a write that stays whole leaves its very value
	written := slices.Concat(slices.DeleteFunc(j.groups(change.name, perhaps), isLeft)...)
	for _, group := range slices.DeleteFunc(j.groups(change.name, surely), isLeft) {
		isStale := slices.ContainsFunc(group, func(s *spelling) bool { return !slices.Equal(j.allowed(s), []string{piece(change.shown, s)}) })
		for _, s := range group {
			isAlone := slices.ContainsFunc(j.groups(change.name, perhaps), func(g []*spelling) bool { return len(g) == 1 && g[0] == s })
			own := &owner{author: edit.author, at: edit.at, spelling: s, value: piece(change.value, s), version: edit.version, whole: len(group) > 1, doubtful: !slices.Contains(written, s)}
			j.setFact(own, piece(change.shown, s), isStale && !(isAlone && wasCut), edit)
		}
	}
}

// involved returns the version of a write, and those of the standing changes to its field that its author had missed.
func (j *valuesJudge) involved(c *column, edit *meaning) (surely, perhaps []uint32) {
	surely, perhaps = []uint32{edit.version}, []uint32{edit.version}
	linked := j.linked(c)
	for f, k := range j.facts {
		isOwn := slices.ContainsFunc(c.spellings, func(s *spelling) bool { return s.fact == f })
		for _, o := range k.everyone {
			if o.at > edit.knew.surely && linked[f] {
				perhaps = append(perhaps, o.version)
			}
			if isOwn && o.author != edit.author && o.at > edit.knew.cursor && !o.doubtful && slices.Contains(k.owners, o) {
				surely = append(surely, o.version)
			}
		}
	}
	return surely, perhaps
}

// linked returns the facts that a chain of lenses ties to those of a field. The server keeps one book for them all.
func (j *valuesJudge) linked(c *column) map[*fact]bool {
	facts := map[*fact]bool{}
	for next := []*column{c}; len(next) > 0; next = next[1:] {
		for _, s := range next[0].spellings {
			if facts[s.fact] {
				continue
			}
			facts[s.fact] = true
			for _, other := range j.fields {
				if slices.ContainsFunc(other.spellings, func(o *spelling) bool { return o.fact == s.fact }) {
					next = append(next, other)
				}
			}
		}
	}
	return facts
}

// allowRivals allows an edit that replaces a word which is gone to conflict with the unseen words of those who have cut that word too.
func (j *valuesJudge) allowRivals(f *fact, word string, edit *meaning) {
	for _, o := range j.of(f).owners {
		if slices.Contains(j.of(f).cutters[word], o.author) {
			j.lose(f, o, edit, false)
		}
	}
}

func pieceOf(v any, index int) string {
	if pieces := strings.Split(text(v), "|"); index < len(pieces) {
		return pieces[index]
	}
	return ""
}

// setFact makes the change of a new owner. One who is doubtful may or may not have written the fact.
// isStale says that some fact which is written with it may not have had the value that was on show.
func (j *valuesJudge) setFact(own *owner, shown string, isStale bool, edit *meaning) {
	s, value, whole := own.spelling, own.value, own.whole
	k, old := j.of(s.fact), map[*spelling][]string{}
	for _, other := range s.fact.spellings {
		old[other] = j.allowed(other)
	}
	if own.doubtful {
		k.spread(s, nil, append([]string{value}, old[s]...), old)
	} else if j.lenient || len(without(old[s], []string{value})) > 0 {
		k.spread(s, nil, []string{value}, old)
	}
	// Where facts have been joined, or split in two ways, a write that really clashes may also be told to its neighbours.
	for f, other := range j.facts {
		for i := 0; s.fact.tangled && f.tangled && len(without(old[s], []string{shown})) > 0 && i < len(other.everyone); i++ {
			j.lose(f, other.everyone[i], edit, false)
		}
	}
	k.owners = slices.DeleteFunc(k.owners, func(o *owner) bool {
		values := j.allowed(o.spelling)
		stays := slices.Contains(values, o.value)
		if !stays || len(values) > 1 {
			showedThrough := (!whole || !isStale) && o.at <= edit.knew.cursor && !edit.knew.typed[s.fact] && o.spelling == s && o.value == shown
			j.lose(s.fact, o, edit, !stays && !showedThrough && (!o.whole || !slices.Contains(old[s], shown)))
		}
		o.doubtful = o.doubtful || !stays || len(values) > 1 || whole && o.whole || j.lenient && o.spelling != s
		return !stays && !o.whole
	})
	k.owners, k.everyone = append(k.owners, own), append(k.everyone, own)
}

// spread gives a spelling some values, and passes them on to its neighbours. If it may be unchanged, so may they.
func (k *known) spread(s, from *spelling, values []string, old map[*spelling][]string) {
	k.values[s] = slices.Compact(slices.Sorted(slices.Values(values)))
	for _, next := range s.fact.spellings {
		function, passed := next.up, []string(nil)
		if next == from || next.parent != s && s.parent != next {
			continue
		} else if s.parent == next {
			function = s.down
		}
		for _, v := range values {
			passed = append(passed, through(function, v))
		}
		if len(without(values, old[s])) < len(values) {
			passed = append(passed, old[next]...)
		}
		k.spread(next, s, passed, old)
	}
}

func (j *valuesJudge) check() {
	for i, fields := range j.versions {
		doc, _ := j.server.Public.Get(uint32(i+1), "c", "r")
		for _, name := range fields {
			j.checkField(name, doc[name])
		}
	}
}

func (j *valuesJudge) checkField(name string, v any) {
	c := j.fields[name]
	var bag []string
	if c.thing != nil {
		for _, o := range j.of(c.thing).owners {
			bag = append(without(bag, []string{o.value}), o.value)
		}
	}
	switch c.kind {
	case "sum":
		total := j.total(c.thing)
		law(number(v) == total/c.unit, valuesAreRight, name, "is", v, "of", total)
	case "first":
		law(v == nil || slices.Contains(bag, text(v)), valuesAreRight, name, "is", v, "and not among", bag)
	case "text", "set":
		law(sameMembers(members(v), bag), valuesAreRight, name, "is", v, "and not", bag)
	}
	for i, s := range c.spellings {
		if law(slices.Contains(j.allowed(s), pieceOf(v, i)), valuesAreRight, name, "is", v, "whose piece", i, "is not", j.allowed(s)); !j.lenient {
			j.of(s.fact).values[s] = []string{pieceOf(v, i)}
		}
	}
}

// A valuesWorld is the people of one history.
type valuesWorld struct {
	*valuesJudge
	meant map[lens.OpKey]*meaning
	words int
}

type person struct {
	*story.Device
	version uint32
	forms   []form
}

type form struct {
	view    *pending.View
	version uint32
	knew    knowledge
}

// open returns the record as a person sees it.
func (w *valuesWorld) open(p *person) form {
	_, _, view := p.Get(p.version, "c", "r")
	cursor := p.Copy().Cursor.Position
	knew := knowledge{cursor, cursor, map[*fact]uint64{}, map[*fact]bool{}}
	isBare := true
	for _, e := range p.Edits {
		under := w.meant[e.Key(0)]
		if e.Verdict != nil || under.at != 0 && under.at <= cursor { // a second retry does not show on a copy that holds the first
			continue
		}
		knew.surely, isBare = min(knew.surely, under.knew.surely), false
		for _, change := range under.changes {
			c := w.fields[change.name]
			facts := []*fact{}
			for i, s := range c.spellings {
				facts = append(facts, s.fact)
				knew.typed[s.fact] = knew.typed[s.fact] || pieceOf(change.shown, i) != pieceOf(change.value, i)
			}
			if c.kind == "text" { // a pending change to a set hides nothing
				facts = append(facts, c.thing)
			}
			for _, f := range facts {
				if old, ok := knew.atMost[f]; !ok || under.knew.cursor < old {
					knew.atMost[f] = under.knew.cursor
				}
			}
		}
	}
	if isBare {
		needBareCopy(p.Device, p.version, "c", "r")
	}
	return form{view, p.version, knew}
}

// fresh returns what a person might type over a value.
func (w *valuesWorld) fresh(c *column, shown any) any {
	w.words++
	switch c.kind {
	case "sum":
		return float64(number(shown) + w.IntN(9) - 3)
	case "first":
		return pick[any](w.dice, nil, fmt.Sprint("m", w.words), fmt.Sprint("m", w.words), fmt.Sprint("m", w.words))
	case "text", "set":
		list, member := slices.DeleteFunc(members(shown), func(string) bool { return w.chance(0.2) }), fmt.Sprint("w", w.words)
		if c.kind == "set" {
			member = fmt.Sprint("pool", w.IntN(5))
		}
		if !slices.Contains(members(shown), member) {
			list = slices.Insert(list, w.IntN(len(list)+1), member)
		}
		if c.kind == "set" {
			return asArray(list)
		} else if c.isLoud {
			return strings.ToUpper(strings.Join(list, " "))
		}
		return strings.Join(list, " ")
	}
	pieces := strings.Split(text(shown), "|")
	isNew := shown == nil || len(c.spellings) == 1
	if isNew {
		pieces = make([]string, len(c.spellings))
	} else if len(pieces) != len(c.spellings) || slices.ContainsFunc(pieces, func(s string) bool { return s == "" || strings.Trim(s, "0123456789") != "" }) {
		return shown // a wrong lens has made it illegible
	}
	for i := range pieces {
		if isNew || w.chance(0.4) {
			pieces[i] = strconv.Itoa(w.IntN(pick(w.dice, 4, 40, 400)))
		}
	}
	return strings.Join(pieces, "|")
}

// save changes some fields of a form. A form with no view creates the record.
func (w *valuesWorld) save(p *person, f form) {
	fields, named, m := w.versions[f.version-1], update("c", "r", map[string]any{}), &meaning{author: p.Name, version: f.version, knew: f.knew, number: len(w.meant)}
	var shown map[string]any
	if f.view == nil {
		named[0].Op = "create"
	} else {
		shown, fields = f.view.Document(), slices.Compact([]string{pick(w.dice, fields...), pick(w.dice, fields...)})
	}
	for _, name := range fields {
		if v := w.fresh(w.fields[name], shown[name]); !reflect.DeepEqual(v, shown[name]) {
			named[0].Set[name], m.changes = v, append(m.changes, fieldChange{name, shown[name], v})
		}
	}
	if len(m.changes) > 0 {
		e := must.Get(p.Edit(f.version, named, false, f.view))
		w.meant[e.Key(0)] = m
	}
}

func (w *valuesWorld) push(p *person, refusal lens.Code) bool {
	e, verdict := w.send(p.Device, refusal)
	if e == nil {
		return false
	}
	m := w.meant[e.Key(0)]
	w.tell("%d: %s v%d, having read to %d, %v %s", verdict.At.Position, p.Name, e.Version, m.knew.cursor, m.changes, verdict.Code)
	if verdict.Code == "" && m.at == 0 {
		m.at = verdict.At.Position
		for _, change := range m.changes {
			w.apply(change, m)
		}
	}
	if len(w.wrong) == 0 {
		w.check()
	}
	return true
}

func playValues(t *trial) {
	f := &family{trial: t}
	t.server = story.NewSpace(translator(f.firstVersion()))
	mayBeWrong := t.seed%3 == 0
	w := &valuesWorld{valuesJudge: &valuesJudge{f, mayBeWrong, map[*fact]*known{}, map[loss]bool{}, map[loss]bool{}}, meant: map[lens.OpKey]*meaning{}}
	people := []*person{{Device: t.server.NewDevice("ana"), version: 1}}
	w.save(people[0], form{version: 1})
	w.push(people[0], "")
	for _, name := range []string{"bo", "cy", "di", "ed"}[:1+t.IntN(4)] {
		people = append(people, &person{Device: t.server.NewDevice(name), version: 1})
	}
	lag := pick(t.dice, 0.05, 0.3, 0.9)
	for range pick(t.dice, 40, 80, 200, 400) {
		w.act(pick(t.dice, people...), lag, mayBeWrong)
	}
	for _, p := range people {
		for w.push(p, "") {
		}
	}
	for len(f.wrong) > 0 {
		f.amend()
	}
	w.check()
	w.checkConflicts()
	for _, p := range people {
		p.Pull()
		own, _, _ := p.Get(p.version, "c", "r")
		all, _ := t.server.Public.Get(p.version, "c", "r")
		law(reflect.DeepEqual(own, all), "devices agree", p.Name, own, all)
	}
}

func (w *valuesWorld) act(p *person, lag float64, mayBeWrong bool) {
	switch roll := w.IntN(100); {
	case roll < 38:
		w.save(p, w.open(p))
	case roll < 41:
		p.forms = append(p.forms, w.open(p))
	case roll < 47 && len(p.forms) > 0:
		if last := p.forms[len(p.forms)-1]; last.version == p.version {
			w.save(p, last)
		}
		p.forms = p.forms[:len(p.forms)-1]
	case roll < 72:
		for range pick(w.dice, 1, 1, 3, 30) {
			w.push(p, map[bool]lens.Code{true: lens.RuleRefused}[w.chance(0.08)])
		}
	case roll < 88 && !w.chance(lag):
		p.Pull()
	case roll < 88:
	case roll < 93:
		p.version = 1 + w.Uint32N(p.Translator().Catalog().Latest())
	case roll < 97 && len(w.versions) < 8:
		w.publish(mayBeWrong)
	case roll < 98:
		if i := slices.IndexFunc(p.Edits, func(e *pending.Edit) bool { return e.Verdict != nil && w.meant[e.Key(0)].at == 0 }); i >= 0 {
			p.Retry(p.Edits[i], 1)
		}
	case len(w.wrong) > 0:
		w.amend()
	}
}

func (w *valuesWorld) checkConflicts() {
	told := map[loss]bool{}
	for _, c := range w.server.Record(w.server.Keys()[0].Table, "r").Conflicts {
		if l := (loss{c.Lost.Author, c.Won.Position}); c.Lost.Author != c.Won.Author {
			told[l] = true
			law(w.may[l], conflictsAreReal, l, "lost at", c.Lost.Position, story.Show(c.Lost.Sets), story.Show(c.Won.Sets))
		}
	}
	for _, l := range slices.Collect(maps.Keys(w.must)) {
		law(told[l], lossesAreTold, l)
	}
}
