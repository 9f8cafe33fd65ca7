package resolve_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A family is a random tree of versions. It knows the facts that people edit, such as a street, a count or a word,
// and how each version's fields spell them. Each field has a name of its own.
type family struct {
	*trial
	fields   map[string]*column
	versions [][]string // the fields of each
	wrong    []migration.File
}

type column struct {
	kind string // facts, sum, text, set, or the first member of a set
	// Facts are digits, joined by "|". Each lossy lens gives a fact another spelling.
	spellings []*spelling
	joins     []string
	splits    []uint32 // the versions that split it
	isAdded   bool
	unit      int
	isLoud    bool
	// thing is what a sum, a text or a set is a form of.
	thing *fact
}

type fact struct {
	spellings []*spelling
	// tangled says that it has been joined to others, or split in two ways.
	tangled bool
	finest  int // of a sum's units
}

type spelling struct {
	fact     *fact
	parent   *spelling
	up, down func(int) int
}

func through(f func(int) int, digits string) string {
	if digits == "" {
		return ""
	}
	return strconv.Itoa(f(must.Get(strconv.Atoi(digits))))
}

func (f *family) add(c column) string {
	name := fmt.Sprint("f", len(f.fields))
	f.fields[name] = &c
	return name
}

func (f *family) addFacts(count int) string {
	c := column{kind: "facts"}
	for range count {
		s := &spelling{fact: &fact{}}
		s.fact.spellings, c.spellings = []*spelling{s}, append(c.spellings, s)
	}
	return f.add(c)
}

// firstVersion returns the steps of the first version.
func (f *family) firstVersion() string {
	f.fields = map[string]*column{}
	f.versions = [][]string{{
		f.addFacts(3), f.addFacts(2), f.addFacts(1), f.addFacts(1), f.add(column{kind: "sum", unit: 1000, thing: &fact{finest: 1000}}),
		f.add(column{kind: "text", thing: &fact{}}), f.add(column{kind: "set", thing: &fact{}}),
	}}
	return `{create: c, fields: {f0: string, f1: string, f2: string, f3: string, f4: {type: int, merge: sum},
		f5: {type: string, merge: text}, f6: {type: array, of: string, merge: set}}}`
}

// groups returns the facts of a field in groups. A group is one value, since no version shows its facts apart. A withdrawn one counts if
// one of some apps' versions has its lens.
func (f *family) groups(name string, apps []uint32) (groups [][]*spelling) {
	c := f.fields[name]
	catalog := f.server.Translator().Catalog()
	counts := func(split uint32) bool {
		return !catalog.Withdrawn(split) || slices.ContainsFunc(apps, func(app uint32) bool { return catalog.IsAncestor(split, app) })
	}
	if slices.ContainsFunc(c.splits, counts) {
		return slices.Collect(slices.Chunk(c.spellings, 1))
	}
	for _, part := range c.joins {
		groups = append(groups, f.groups(part, apps)...)
	}
	if groups == nil {
		return [][]*spelling{c.spellings}
	}
	return groups
}

// publish adds a version, perhaps after a rollback. If mayBeWrong is set, its lenses may need an amendment.
func (f *family) publish(mayBeWrong bool) {
	if catalog := f.server.Translator().Catalog(); catalog.Head() > 1 && f.chance(0.25) {
		line := catalog.Ancestry(catalog.Head())
		withdrawn := pick(f.dice, line[:len(line)-1]...).Number
		f.tell("roll back %d", withdrawn)
		must.Get(0, f.server.Migrate(entryOf(migration.Rollback(catalog, withdrawn, nil))))
	}
	parent := f.server.Translator().Catalog().Head()
	shown := slices.Clone(f.versions[parent-1])
	var right, published []string
	for range 1 + f.IntN(3) {
		step, wrong, from, to := f.step(shown, pick(f.dice, shown...))
		if step == "" {
			continue
		} else if wrong == "" || !mayBeWrong || !f.chance(0.3) {
			wrong = step
		}
		shown, right, published = append(without(shown, from), to...), append(right, step), append(published, wrong)
	}
	if len(right) == 0 {
		return
	}
	f.versions = append(f.versions, shown)
	file := func(steps []string) migration.File {
		return migrationFile(uint32(len(f.versions)), parent, strings.Join(steps, ", "))
	}
	if !slices.Equal(right, published) {
		f.wrong = append(f.wrong, file(right))
	}
	f.tell("version %d, after %d: %v", len(f.versions), parent, published)
	must.Get(0, f.server.Migrate(entryOf(migration.Publish(f.server.Translator().Catalog(), file(published)))))
}

func (f *family) amend() {
	last := f.wrong[len(f.wrong)-1]
	f.tell("amend %d", last.Version)
	must.Get(0, f.server.Migrate(entryOf(migration.Amend(f.server.Translator().Catalog(), last))))
	f.wrong = f.wrong[:len(f.wrong)-1]
}

// convert returns a step whose expressions have X for their input.
func convert(from, to, kind, up, down string) string {
	return fmt.Sprintf("{convert: c.%s, to: {%s: %s}, up: '%s', down: '%s'}", from, to, kind, strings.ReplaceAll(up, "X", from), strings.ReplaceAll(down, "X", to))
}

// step returns a step on a field, a wrong form of it if there is one, and the fields that it takes and gives.
func (f *family) step(shown []string, name string) (step, wrong string, from, to []string) {
	c := f.fields[name]
	next := *c
	from = []string{name}
	switch {
	case f.chance(0.08):
		added := f.addFacts(1)
		f.fields[added].isAdded = true
		return "{add: c." + added + ", type: string}", "", nil, []string{added}
	case c.kind == "text":
		next.isLoud, to = !c.isLoud, []string{f.add(column{kind: "text", thing: c.thing, isLoud: !c.isLoud})}
		spell := map[bool]string{true: "X.upperAscii()", false: "X.lowerAscii()"}
		return convert(name, to[0], "string", spell[next.isLoud], spell[c.isLoud]), "", from, to
	case c.kind == "set":
		to = []string{f.add(column{kind: "first", thing: c.thing})}
		return fmt.Sprintf("{unwrap: c.%s, into: %s}", name, to[0]), "", from, to
	case c.kind == "sum" && c.unit == c.thing.finest && c.unit > 1 && f.chance(0.5):
		c.thing.finest /= 10
		to = []string{f.add(column{kind: "sum", thing: c.thing, unit: c.thing.finest})}
		return convert(name, to[0], "int", "X * 10", "X / 10"), convert(name, to[0], "int", "X * 3", "X / 3"), from, to
	case c.kind == "sum":
		to = []string{f.add(column{kind: "sum", thing: c.thing, unit: c.unit * 12})}
		return convert(name, to[0], "int", "X / 12", "X * 12"), convert(name, to[0], "int", "X / 3", "X * 3"), from, to
	case c.kind != "facts":
		return "", "", nil, nil
	}
	others := slices.DeleteFunc(slices.Clone(shown), func(other string) bool {
		return other == name || len(f.fields[other].spellings) != 1 || f.fields[other].isAdded
	})
	if !c.isAdded && len(others) > 0 && f.chance(0.35) {
		return f.join(slices.Compact([]string{name, pick(f.dice, others...), pick(f.dice, others...)}))
	} else if len(c.spellings) > 1 {
		return f.split(name)
	}
	return f.respell(name)
}

func (f *family) join(parts []string) (step, wrong string, from, to []string) {
	joined := column{kind: "facts", joins: parts}
	for _, part := range parts {
		joined.spellings = append(joined.spellings, f.fields[part].spellings...)
	}
	for _, s := range joined.spellings {
		s.fact.tangled = true
	}
	to = []string{f.add(joined)}
	step = fmt.Sprintf("{merge: c, from: [%s], into: %s, separator: '|', rest: %s}", strings.Join(parts, ", "), to[0], parts[0])
	return step, strings.Replace(step, "'|'", "';'", 1), parts, to
}

func (f *family) split(name string) (step, wrong string, from, to []string) {
	c := f.fields[name]
	for _, s := range c.spellings {
		s.fact.tangled, to = s.fact.tangled || c.splits != nil, append(to, f.add(column{kind: "facts", spellings: []*spelling{s}}))
	}
	c.splits = append(c.splits, uint32(len(f.versions)+1))
	step = fmt.Sprintf("{split: c.%s, into: [%s], separator: '|', rest: %s}", name, strings.Join(to, ", "), to[0])
	return step, strings.Replace(step, "'|'", "';'", 1), []string{name}, to
}

func (f *family) respell(name string) (step, wrong string, from, to []string) {
	type function struct {
		text string
		run  func(int) int
	}
	times, over := function{"* 10", func(n int) int { return n * 10 }}, function{"/ 10", func(n int) int { return n / 10 }}
	pair := pick(f.dice, [2]function{times, over}, [2]function{over, times},
		[2]function{{"% 3", func(n int) int { return n % 3 }}, {"+ 3", func(n int) int { return n + 3 }}})
	c := f.fields[name]
	s := &spelling{fact: c.spellings[0].fact, parent: c.spellings[0], up: pair[0].run, down: pair[1].run}
	s.fact.spellings, to = append(s.fact.spellings, s), []string{f.add(column{kind: "facts", spellings: []*spelling{s}, isAdded: c.isAdded})}
	lens := func(up, down string) string {
		return convert(name, to[0], "string", "string(int(X) "+up+")", "string(int(X) "+down+")")
	}
	return lens(pair[0].text, pair[1].text), lens("* 7", "/ 5"), []string{name}, to
}
