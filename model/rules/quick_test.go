package rules_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
)

var seeds = flag.Uint64("seeds", 40, "how many random histories to judge")

// Devices that seldom hear of each other play a random history on a random catalog. Each edit is judged under several random books, with
// and without summaries, which are kept from edit to edit as a leader keeps them.
func TestTheQuickStepsGiveTheVerdictsOfTheFullOnes(t *testing.T) {
	var all tally
	for seed := range *seeds {
		c := &court{t: t, seed: seed, dice: rand.New(rand.NewPCG(seed, 1)).IntN, tally: &all}
		c.play()
	}
	if t.Logf("%+v", all); all.unread < 2000 || all.refused < 2000 || all.merged < 200 || all.advanced < 200 || all.settled < 200 ||
		all.created < 200 || all.projected < 200 {
		t.Error("the histories are too dull")
	}
}

// A tally counts verdicts: those that a rule allowed with no record read, those that were not allowed, and those on results with cells.
// It also counts the summaries that were brought up to date without their records, and the verdicts on edits that settle conflicts.
// created counts the creates that were judged, and projected the arrays that were read across a lens without running it.
type tally struct{ unread, refused, merged, advanced, settled, created, projected int }

type court struct {
	t       *testing.T
	seed    uint64
	dice    storytest.Dice
	server  *story.Space
	devices [3]*story.Device
	books   []*keptBook
	// isOfItems says that the history is of one array.
	isOfItems bool
	*tally
}

// A keptBook has the summaries that are still valid, and the fields that its rules compare with claims.
type keptBook struct {
	*rules.Book
	source    string
	claimed   map[string]schema.Slot
	summaries map[lens.Key]rules.Summary
}

func (c *court) play() {
	c.server = story.NewSpace(must.Get(lens.New(schema.NewCatalog())))
	for i := range c.devices {
		c.devices[i] = c.server.NewDevice(fmt.Sprint("tablet ", i))
	}
	steps := storytest.History(c.dice, 40)
	if kinds := storytest.WideStepKinds; c.dice(2) == 0 {
		steps = storytest.WideHistory(c.dice, 40, kinds[c.dice(len(kinds))])
	} else if c.isOfItems = c.dice(2) == 0; c.isOfItems {
		steps = storytest.ItemsHistory(c.dice, 40)
	}
	var past []story.Step
	for _, step := range steps {
		if step.Entry != nil {
			must.Do(c.t, c.server.Migrate(*step.Entry))
			c.books = nil
		} else if len(step.Named) > 0 {
			past = append(past, step)
			c.edit(step.Version, step.Named)
			for range 4 {
				c.writeAgain(past[c.dice(len(past))])
			}
			c.settle(step.Version)
		}
	}
}

// writeAgain writes one field of an earlier step.
func (c *court) writeAgain(step story.Step) {
	op := step.Named[c.dice(len(step.Named))]
	if fields := slices.Sorted(maps.Keys(op.Set)); len(fields) > 0 {
		field := fields[c.dice(len(fields))]
		c.edit(step.Version, []lens.NamedOp{{Op: "update", Collection: op.Collection, ID: op.ID, Set: map[string]any{field: op.Set[field]}}})
	}
}

// settle settles a conflict of one record, if that has any.
func (c *court) settle(version uint32) {
	c.send(func(d *story.Device) (*pending.Edit, error) {
		d.Pull()
		keys := c.server.Keys()
		for i := 0; i < 4 && len(keys) > 0; i++ {
			key := keys[c.dice(len(keys))]
			if open := d.Record(key.Table, key.ID).Clone().Conflicts; len(open) > 0 {
				return d.Settle(version, key, open[c.dice(len(open))].ID(), c.dice(4) > 0)
			}
		}
		return nil, nil
	})
}

func (c *court) edit(version uint32, named []lens.NamedOp) {
	c.send(func(d *story.Device) (*pending.Edit, error) { return d.Edit(version, named, false) })
}

// send has some device make an edit and send it, and then judges that under each book.
func (c *court) send(makeEdit func(*story.Device) (*pending.Edit, error)) {
	d := c.devices[c.dice(len(c.devices))]
	if d.PullCatalog(); c.dice(2) == 0 {
		d.Pull()
	}
	before := c.records()
	if made, err := makeEdit(d); err != nil || made == nil || d.Send(made, "").Code != "" {
		return
	}
	for len(c.books) < 6 {
		c.addBook()
	}
	e, after := c.server.Log[len(c.server.Log)-1].Read(), c.records()
	c.checkProjections(e.Ops[0].Key, after[e.Ops[0].Key])
	for _, book := range c.books {
		for _, seen := range []map[lens.Key]*lens.Record{before, after} {
			c.judge(book, e.Ops, e.Effects, e.Stamp, before, seen)
		}
		for step := range e.Steps() {
			c.advance(book, step)
		}
		for key, kept := range book.summaries {
			if want := book.Summarize(key, after[key]); kept != "" && kept != want {
				c.t.Fatalf("seed %d, edit %d: the summary of %v is %q, want %q\n%s", c.seed, e.Stamp.Position, key, kept, want, book.source)
			}
		}
	}
}

// checkProjections compares each field of the items in a record's arrays, in every version, with what the lenses give.
func (c *court) checkProjections(key lens.Key, record *lens.Record) {
	t := c.server.Translator()
	if !record.Exists() {
		return
	}
	for i := max(len(record.Cells)-2, 0); i < len(record.Cells); i++ {
		for s := range slices.Values(cmp.Or(t.Slot(record.Cells[i].Slot), new(lens.Slot)).Field()) {
			for name := range cmp.Or(s.Def.Type.Of, new(schema.Type)).Fields {
				p := t.Projection(s.ID, []string{name})
				if p == nil {
					continue
				}
				got, ok := p.OfLast(record.Cells[i : i+1])
				want := t.Reading([]schema.Slot{s.ID}).Of(key.ID, &lens.Record{Born: 1, Cells: record.Cells[:i+1]})[0]
				if ok && (want.Untranslated || !reflect.DeepEqual(column(got.Decode(), name), column(want.Value, name))) {
					c.t.Fatalf("seed %d: %s in slot %d is projected from %v, and read as %v", c.seed, name, s.ID, got.Decode(), want)
				} else if ok && s.ID != record.Cells[i].Slot {
					c.projected++
				}
			}
		}
	}
}

func column(array any, name string) (values []any) {
	for _, item := range array.([]any) {
		v, has := item.(map[string]any)[name]
		values = append(values, v, has)
	}
	return values
}

// advance keeps a summary up to date.
func (c *court) advance(book *keptBook, step *lens.Step) {
	outdates := func(cell lens.Cell) bool { return book.Outdates(step.Key.Table, &cell) }
	switch was := book.summaries[step.Key]; {
	case step.Effect != nil && step.Effect.Kind != lens.Resolve:
		delete(book.summaries, step.Key)
	case was != "" && slices.ContainsFunc(step.AppendCells(nil), outdates):
		if book.summaries[step.Key] = book.Advance(step.Key.Table, was, step.AppendCells(nil)); book.summaries[step.Key] != "" {
			c.advanced++
		}
	}
}

func (c *court) records() map[lens.Key]*lens.Record {
	all := map[lens.Key]*lens.Record{}
	for key, record := range c.server.Public.All {
		all[key] = record.Clone()
	}
	return all
}

// judge gives the writer claims that equal the fields of the edit's first record, as that is in seen. So a wrong value changes a verdict.
func (c *court) judge(book *keptBook, ops []lens.Op, effects []lens.Effect, stamp lens.Stamp, before, seen map[lens.Key]*lens.Record) {
	key, reads := ops[0].Key, 0
	full := rules.Judge{Book: book.Book, Admin: c.dice(8) == 0, Claims: map[string]any{"sub": "sue"}}
	full.Record = func(key lens.Key) *lens.Record { reads++; return before[key] }
	full.Children = func(table, _ schema.Slot, _ string) (ids []string) {
		for key := range before {
			if key.Table == table {
				ids = append(ids, key.ID)
			}
		}
		return ids
	}
	for claim, slot := range book.claimed {
		if t := c.server.Translator(); t.Slot(slot).Def.Table == key.Table && seen[key] != nil {
			full.Claims[claim] = t.Reading([]schema.Slot{slot}).Of(key.ID, seen[key])[0].Value
		}
	}
	quick := full
	quick.Summary = func(key lens.Key) rules.Summary {
		if book.summaries[key] == "" {
			book.summaries[key] = book.Summarize(key, before[key])
		}
		return book.summaries[key]
	}
	got, isUnread := quick.Edit(ops, effects, stamp), reads == 0
	if want := full.Edit(ops, effects, stamp); got != want {
		c.t.Fatalf("seed %d, edit %d: got %+v, want %+v\n%s\n%+v\n%+v", c.seed, stamp.Position, got, want, book.source, ops, effects)
	}
	switch {
	case got.Code != "":
		c.refused++
	case isUnread && book.Concerns(&ops[0]):
		c.unread++
	}
	if ops[0].Create {
		c.created++
	}
	if ops[0].Settle != nil {
		c.settled++
	}
	if len(effects) > 0 && len(effects[0].Cells) > 0 {
		c.merged++
	}
}

var ruleShapes = []string{
	`on: update, allow: before.ONE == auth.one`,
	`on: update, allow: after.ONE == auth.one`,
	`on: update, allow: after.ONE != auth.one || before.TWO == auth.two`,
	`allow: before.ONE == after.ONE`,
	`fields: ONE, allow: after.ONE == auth.one`,
	`fields: ONE, allow: after.TWO == auth.two && before.ONE == auth.one`,
	`fields: [ONE, TWO], allow: id == "nobody's"`,
	`on: [create, delete], allow: has(auth.role)`,
	`valid: ONE != null`,
	`valid: ONE == null || TWO == null`,
	`allow: parent.OUTER != null`,
	`valid: parent.OUTER != null`,
	`on: create, allow: parent.OUTER == null`,
	`on: create, allow: after.ONE == auth.one && before.TWO == null`,
}

var itemRuleShapes = []string{
	`valid: "ONE.all(x, x.INNER != null)"`,
	`valid: "ONE == null || ONE.exists(x, !has(x.INNER))"`,
	`allow: "after.ONE.exists_one(x, x.INNER == auth.one[0].INNER)"`,
	`allow: "after.ONE.all(x, x == auth.one[0] || has(x.INNER))"`,
}

// addBook adds a book of one or two random rules, unless they do not compile.
func (c *court) addBook() {
	catalog := c.server.Translator().Catalog()
	v := catalog.Versions()[c.dice(len(catalog.Versions()))]
	book := &keptBook{claimed: map[string]schema.Slot{}, summaries: map[lens.Key]rules.Summary{}}
	var list []string
	for i := range min(1+c.dice(2), len(v.Tables)) {
		t, text := &v.Tables[c.dice(len(v.Tables))], ruleShapes[c.dice(len(ruleShapes))]
		if c.isOfItems && c.dice(4) > 0 {
			text = itemRuleShapes[c.dice(len(itemRuleShapes))]
		}
		for j, of := range []*schema.Table{t, t, v.ParentOf(t)} {
			if name := []string{"ONE", "TWO", "OUTER"}[j]; of != nil && len(of.Fields) > 0 {
				field, claim := of.Fields[c.dice(len(of.Fields))], fmt.Sprint(strings.ToLower(name), i)
				text = strings.NewReplacer(name, field.Path, "auth."+strings.ToLower(name), "auth."+claim).Replace(text)
				book.claimed[claim] = field.Slot
				if item := catalog.Slot(field.Slot).Type.Of; j == 0 && item != nil && len(item.Fields) > 0 {
					text = strings.ReplaceAll(text, "INNER", slices.Sorted(maps.Keys(item.Fields))[c.dice(len(item.Fields))])
				}
			}
		}
		list = append(list, fmt.Sprintf("{name: r%d, collection: %s, %s}", i, t.Name, text))
	}
	book.source = fmt.Sprintf("{version: %d, rules: [%s]}", v.Number, strings.Join(list, ", "))
	if entry, _, err := migration.Rules(catalog, "rules", []byte(book.source)); err == nil {
		book.Book = must.Get(rules.After(catalog, entry))
		c.books = append(c.books, book)
	}
}
