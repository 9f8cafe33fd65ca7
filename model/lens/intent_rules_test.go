package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// These laws are those of intent_test.go, for fields that merge and for deletes. To a storekeeper a record is a stock, and the
// words of some notes and of a set of hazards. Whatever versions and lenses lie between:
//
//  1. an addition changes the stock by just that much, in every version that counts as finely, and nobody is told;
//  2. to add or remove a word does that in every version, and changes nothing else;
//  3. but one who removes a word leaves a colleague's unseen addition of it, or else there is a conflict. If a lens may have spelled
//     it otherwise for the colleague, that holds only for one who takes back an addition that nobody has removed since;
//  4. nobody is told unless two have added or removed one word, or one takes back a word that a lens may have spelled otherwise for a colleague;
//  5. a delete is a conflict with the last writer of each field that has changed unseen, and with nobody if none has.

func TestEveryMergingEditDoesWhatItsAuthorMeant(t *testing.T) {
	for seed := range *intentHistories {
		d := newDepot(seed)
		for range 60 {
			if err := d.step(); err != nil {
				t.Errorf("seed %d: %v, after\n%s", seed, err, strings.Join(d.story, "\n"))
				break
			}
		}
	}
}

// A layout says how a version shows the stock and the words.
type layout struct {
	pack   int  // how many units it counts as one
	marked bool // the notes start with a mark
	upper  bool // the hazards are in capitals
}

// next returns a step that a version of this layout can take, and takes it. Packs only get smaller, and only in
// the version that has the smallest so far: a second try that starts afresh cannot see what the first had left over.
func (l *layout) next(random *rand.Rand, smallest int) string {
	switch choice := random.IntN(4); {
	case choice <= 1 && l.pack > 1 && l.pack == smallest:
		l.pack /= 6
		return "{convert: c.stock, to: {stock: int}, up: stock * 6, down: stock / 6}"
	case choice == 2 && !l.marked:
		l.marked = true
		return `{convert: c.notes, to: {notes: string}, up: '"# " + notes', down: notes.substring(2)}`
	case choice == 3 && !l.upper:
		l.upper = true
		return "{convert: c.hazards, to: {hazards: {type: array, of: string}}, up: 'hazards.map(h, h.upperAscii())', down: 'hazards.map(h, h.lowerAscii())'}"
	}
	return "{alter: c.notes, required: true}"
}

// A depot plays one history. It borrows an office's catalog and its list of changes, in which a fact is a field and a word.
type depot struct {
	office
	layouts  map[uint32]layout
	tablets  [4]*tablet
	smallest int // of the packs
}

func newDepot(seed uint64) *depot {
	first := "{create: c, fields: {stock: {type: int, merge: sum}, notes: {type: string, merge: text}, hazards: {type: array, of: string, merge: set}}}"
	created := map[string]any{"stock": 1_000_001, "notes": "pump", "hazards": []any{"height"}}
	return &depot{office: office{crew: newCrew(created, first), random: rand.New(rand.NewPCG(seed, 9))}, layouts: map[uint32]layout{1: {pack: 36}}, smallest: 36}
}

func (d *depot) tell(format string, args ...any) {
	d.story = append(d.story, fmt.Sprintf(format, args...))
}

func (d *depot) step() error {
	if head := d.catalog().Head(); d.random.IntN(8) == 0 && len(d.layouts) < 5 {
		number, l := d.catalog().Latest()+1, d.layouts[head]
		text := fmt.Sprintf("{version: %d, parent: %d, steps: [%s]}", number, head, l.next(d.random, d.smallest))
		d.layouts[number], d.smallest = l, min(d.smallest, l.pack)
		d.tell("%s", text)
		d.enter(migration.Publish(d.catalog(), file(text)))
	} else if head > 1 && d.random.IntN(40) == 0 {
		d.tell("roll back %d", head)
		d.enter(migration.Rollback(d.catalog(), head, nil))
	}
	who := d.random.IntN(len(d.tablets))
	if d.tablets[who] == nil || d.random.IntN(5) == 0 {
		d.tablets[who] = d.tablet(fmt.Sprint("tablet-", who), 1+d.random.Uint32N(d.catalog().Latest()))
		d.tell("tablet-%d syncs", who)
	}
	t := d.tablets[who]
	if err := d.tryDelete(t); err != nil {
		return err
	} else if choice := d.random.IntN(3); choice > 0 {
		return d.toggle(t, []string{"notes", "hazards"}[choice-1])
	}
	return d.add(t, []int{-2, -1, 1, 2, 7}[d.random.IntN(5)])
}

// change makes an edit, and returns each version's view before and after it, and the authors who are told that they lost.
func (d *depot) change(t *tablet, field string, to any) (before, after map[uint32]map[string]any, told []string) {
	views := func() map[uint32]map[string]any {
		all := map[uint32]map[string]any{}
		for version := range d.layouts {
			all[version], _ = d.Get(version, "c", "r")
		}
		return all
	}
	before, d.shown = views(), nil
	was := t.read()[field]
	d.write(t, "update", map[string]any{field: to})
	for _, c := range d.shown {
		told = append(told, c.Lost.Author)
	}
	d.tell("%d: %s at version %d changes %s from %v to %v, and %v lose", d.position, t.name, t.version, field, was, to, told)
	return before, views(), told
}

func (d *depot) add(t *tablet, count int) error {
	before, after, told := d.change(t, "stock", t.read()["stock"].(float64)+float64(count))
	d.changes = append(d.changes, change{"stock", t.name, t.version, d.position})
	pack := d.layouts[t.version].pack
	for version, l := range d.layouts {
		if got := int(after[version]["stock"].(float64) - before[version]["stock"].(float64)); l.pack <= pack && got != count*pack/l.pack {
			return fmt.Errorf("law 1: version %d gains %v", version, got)
		}
	}
	if len(told) > 0 {
		return fmt.Errorf("law 1: %v are told", told)
	}
	return nil
}

func wordsOf(v any) []string {
	return strings.Fields(strings.ToLower(strings.Trim(fmt.Sprint(v), "[#]")))
}

// toggle adds a word that the tablet does not show, or removes one that it does. Others may think of the same word.
func (d *depot) toggle(t *tablet, field string) error {
	l, words := d.layouts[t.version], wordsOf(t.read()[field])
	word := []string{"gas", fmt.Sprint("w", d.position), words[d.random.IntN(len(words))]}[d.random.IntN(3)]
	if word == words[0] || word == "gas" && field == "notes" {
		word = fmt.Sprint("w", d.position)
	}
	adds := !slices.Contains(words, word)
	if words = slices.DeleteFunc(words, func(w string) bool { return w == word }); adds {
		words = append(words, word)
	}
	var to any = map[bool]string{true: "# "}[l.marked] + strings.Join(words, " ")
	if field == "hazards" {
		var members []any
		for _, w := range words {
			members = append(members, map[bool]string{false: w, true: strings.ToUpper(w)}[l.upper])
		}
		to = members
	}
	fact := field + " " + word
	before, after, told := d.change(t, field, to)
	rival := func(c change) bool {
		return c.fact == fact && c.position > max(t.seen, d.last(fact+" goes").position) && c.author != t.name
	}
	isContested := !adds && slices.ContainsFunc(d.changes, rival)
	isOwn := func(c change) bool { return c.fact == fact && c.author == t.name && c.position > t.seen }
	takesBack := !adds && slices.ContainsFunc(d.changes, isOwn)
	isRespelled := field == "hazards" && slices.ContainsFunc(slices.Collect(maps.Values(d.layouts)), func(l layout) bool { return l.upper })
	hasGone := d.last(fact+" goes").position > t.seen
	for version := range d.layouts {
		want, got := wordsOf(before[version][field]), wordsOf(after[version][field])
		stays := slices.Contains(got, word)
		if want = slices.DeleteFunc(want, func(w string) bool { return w == word }); adds || stays && d.wasThere(t, fact) {
			want = append(want, word)
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			return fmt.Errorf("law 2: version %d reads %v, want %v", version, got, want)
		} else if isContested && (!isRespelled || takesBack && (!hasGone || isOwn(d.lastIn(field)))) && !stays && len(told) == 0 {
			return fmt.Errorf("law 3: nobody is told of losing %s", word)
		}
	}
	spellsAlike := func(author string) bool {
		return !slices.ContainsFunc(d.changes, func(c change) bool {
			adds := strings.HasPrefix(c.fact, "hazards") && !strings.HasSuffix(c.fact, " goes")
			return adds && c.author == author && c.position > t.seen && c.version != t.version && (l.upper || d.layouts[c.version].upper)
		})
	}
	if len(told) > 0 && word != "gas" && !(takesBack && isRespelled && !slices.ContainsFunc(told, spellsAlike)) {
		return fmt.Errorf("law 4: %v are told", told)
	} else if !adds {
		fact += " goes"
	}
	d.changes = append(d.changes, change{fact, t.name, t.version, d.position})
	return nil
}

// wasThere reports whether somebody else has added a word since a tablet synced.
func (d *depot) wasThere(t *tablet, fact string) bool {
	return slices.ContainsFunc(d.changes, func(c change) bool { return c.fact == fact && c.position > t.seen && c.author != t.name })
}

func (d *depot) lastIn(field string) (last change) {
	for _, c := range d.changes {
		if strings.HasPrefix(c.fact, field) {
			last = c
		}
	}
	return last
}

// tryDelete has a tablet delete a copy of the record.
func (d *depot) tryDelete(t *tablet) error {
	s := d.copyOf(d.State)
	ops := must.Get(d.Translator().Resolve(t.version, []lens.NamedOp{{Op: "delete", Collection: "c", ID: "r"}}))
	from := &lens.Origin{Seen: t.seen, Revision: d.catalog().Revision(), Stamp: lens.Stamp{Position: d.position + 1, Version: t.version, Author: t.name, Launch: 1}}
	told, hidden := map[string]bool{}, map[string]string{}
	for _, deletion := range must.Get(s.Edit(ops, from)) {
		for c := range d.Translator().Expand(deletion, s) {
			told[c.Lost.Author] = true
		}
	}
	for _, c := range d.changes {
		if c.position > t.seen && c.author != t.name {
			hidden[strings.Fields(c.fact)[0]] = c.author
		}
	}
	if len(hidden) == 0 && len(told) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(hidden)), func(author string) bool { return !told[author] }) {
		return fmt.Errorf("law 5: a delete by %s would hide the changes %v, and %v would be told", t.name, hidden, told)
	}
	return nil
}
