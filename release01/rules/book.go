// Package rules decides whether an edit obeys the catalog's rules. rules.md is the normative text, and
// js/client/src/rules is the same thing in TypeScript.
//
// A rule names the fields of one version, but it is compiled to slots. To judge an op of any version, a [Judge]
// applies it to a copy of the record, and folds the copy through the lenses. So the rule sees what an app of its own
// version would see, and no lens is a way round it.
//
// The rules need only a few of a record's cells, which are its [Excerpt]. An op that writes none of the slots in an
// excerpt leaves it as it is, and a table that no rule concerns has none.
//
// A verdict depends only on the catalog, the edit, the token's claims and the excerpts, so every replica gives the
// same one. The package does no I/O. It leaves out where excerpts are kept, and what becomes of a held edit.
package rules

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A Book is the rules of a catalog, compiled. It never changes, and is safe for concurrent use.
type Book struct {
	// Misfits has the rules that do not fit the catalog's head. The ops that they may concern are held.
	Misfits []Misfit

	t       *lens.Translator
	catalog *schema.Catalog
	version *schema.Version        // nil if no rules were ever published
	tables  map[schema.Slot]*table // by stored table
}

// A Misfit says why a rule cannot be relied on.
type Misfit struct {
	Rule, Problem string
}

func (m Misfit) String() string {
	return fmt.Sprintf("rule %s does not fit, since %s", m.Rule, m.Problem)
}

// A table is what the rules need of one stored table.
type table struct {
	slot  schema.Slot
	name  string
	rules []*rule
	// parent is set if the rules may need a record's parent, whose id is in link. If the table is a list, a change
	// to an item is also an update of that parent.
	parent *table
	link   schema.Slot
	list   *schema.List

	// slots are those in an excerpt, in order: all on which the fields that the rules read can depend.
	slots   []schema.Slot
	since   uint64 // the revision since which they have been the same
	reading lens.Reading
	shown   []int // the indexes of those slots that the rules' version shows
	// enumsOnly marks those that no lens but an enum's leads to. Where such a lens gives a value, as it does by its
	// fallback, that is what its author meant, even if it is marked as untranslated.
	enumsOnly []bool
}

type rule struct {
	*schema.Rule
	program    *expr.Program
	collection *schema.Table
	fields     []schema.Slot // those of Rule.Fields, or else all of a part's
	part       []schema.Slot // the fields of its collection, if that is a part
	conditions []schema.Condition
	usesParent bool
	misfit     string
}

func (r *rule) readsValues() bool {
	return slices.ContainsFunc(r.Inputs, func(in schema.RuleInput) bool { return in.Slot != 0 })
}

// New compiles the rules of t's catalog. The book is empty if it has none. last, which may be nil, is an earlier book
// of the same catalog, and only saves time.
func New(t *lens.Translator, last *Book) (*Book, error) {
	b, err := compile(t)
	if err != nil || b.Empty() {
		return b, err
	}
	if last == nil || last.Revision() != b.Revision()-1 {
		if last, err = replay(b.catalog.Entries()[:b.Revision()-1]); err != nil {
			return nil, err
		}
	}
	// A migration may tie new slots to those of an excerpt, but no record has a cell of those yet.
	isNew := func(slot schema.Slot) bool { return last.catalog.Slot(slot) == nil }
	for slot, tb := range b.tables {
		if old := last.tables[slot]; old != nil && slices.Equal(old.slots, slices.DeleteFunc(slices.Clone(tb.slots), isNew)) {
			tb.since = old.since
		}
	}
	return b, nil
}

// replay returns the book after some entries.
func replay(entries []schema.Entry) (b *Book, err error) {
	catalog := schema.NewCatalog()
	b = &Book{catalog: catalog}
	for _, entry := range entries {
		if catalog, err = catalog.Apply(entry); err != nil {
			return nil, err
		} else if catalog.Rules() == nil {
			b = &Book{catalog: catalog}
			continue
		}
		t, err := lens.New(catalog)
		if err == nil {
			b, err = New(t, b)
		}
		if err != nil {
			return nil, err
		}
	}
	return b, nil
}

// compile returns a book that trusts no earlier excerpt.
func compile(t *lens.Translator) (*Book, error) {
	b := &Book{t: t, catalog: t.Catalog(), tables: map[schema.Slot]*table{}}
	published := b.catalog.Rules()
	if published == nil {
		return b, nil
	}
	b.version = b.catalog.Version(published.Version)
	for i := range published.List {
		if err := b.add(&published.List[i]); err != nil {
			return nil, fmt.Errorf("rule %s: %w", published.List[i].Name, err)
		}
	}
	for _, tb := range b.tables {
		if len(tb.slots) == 0 {
			continue
		}
		tb.slots = b.related(tb.slots)
		tb.reading = t.Reading(tb.slots)
		for i, slot := range tb.slots {
			tb.enumsOnly = append(tb.enumsOnly, b.onlyEnumsTouch(b.related([]schema.Slot{slot})))
			if slices.ContainsFunc(b.version.Tables, func(t schema.Table) bool { return t.PathOf(slot) != "" }) {
				tb.shown = append(tb.shown, i)
			}
		}
	}
	return b, nil
}

// Empty reports whether there are no rules.
func (b *Book) Empty() bool { return len(b.tables) == 0 }

// Revision returns that of the catalog.
func (b *Book) Revision() uint64 { return b.catalog.Revision() }

// Trusts reports whether a table's excerpts have had the same slots ever since a revision. One that was last written
// at an earlier revision may lack a slot, or have missed a write.
func (b *Book) Trusts(stored schema.Slot, revision uint64) bool {
	return b.tables[stored] != nil && b.tables[stored].since <= revision && revision <= b.Revision()
}

// Concerns reports whether an op on a stored table must be judged. None need be if the rules ask only which of its records are live.
func (b *Book) Concerns(stored schema.Slot) bool {
	tb := b.tables[stored]
	return tb != nil && (len(tb.rules) > 0 || len(tb.slots) > 0 || tb.list != nil)
}

// Limit returns [MaxExcerptBytes] if the excerpts of a stored table have the cells of a slot, and otherwise 0.
func (b *Book) Limit(stored, slot schema.Slot) int {
	if tb := b.tables[stored]; tb != nil && tb.index(slot) >= 0 {
		return MaxExcerptBytes
	}
	return 0
}

func (b *Book) add(from *schema.Rule) (err error) {
	collection := b.version.TableBySlot(from.Table)
	r := &rule{Rule: from, collection: collection, fields: from.Fields, conditions: b.catalog.Conditions(b.version, collection)}
	if r.program, err = expr.Compile(from.Test); err != nil {
		return err
	}
	for i := 0; collection.Part != nil && i < len(collection.Fields); i++ {
		r.part = append(r.part, collection.Fields[i].Slot)
	}
	if len(r.fields) == 0 {
		r.fields = r.part
	}
	tb := b.cover(collection)
	tb.rules = append(tb.rules, r)
	if r.misfit = b.misfit(r); r.misfit != "" {
		b.Misfits = append(b.Misfits, Misfit{r.Name, r.misfit})
		// Another collection may have taken the name of the rule's own.
		if heir := b.head().Table(collection.Name); heir != nil && heir.Slot != collection.Slot {
			b.table(heir).rules = append(b.table(heir).rules, r)
		}
		return nil
	}
	for _, slot := range slices.Concat(r.fields, r.part) {
		if collection.PathOf(slot) != "" {
			tb.slots = append(tb.slots, slot)
		}
	}
	for _, condition := range r.conditions {
		tb.slots = append(tb.slots, condition.Slot)
	}
	for _, in := range r.Inputs {
		owner := tb
		if in.From == schema.FromParent {
			owner, r.usesParent = b.tie(collection), true
		}
		if in.Slot != 0 {
			owner.slots = append(owner.slots, in.Slot)
		}
	}
	return nil
}

func (b *Book) head() *schema.Version { return b.catalog.Version(b.catalog.Head()) }

func (b *Book) table(of *schema.Table) *table {
	if b.tables[of.Slot] == nil {
		b.tables[of.Slot] = &table{slot: of.Slot, name: of.Name, since: b.Revision()}
	}
	return b.tables[of.Slot]
}

// cover returns the table of a collection, and makes sure that ops on the lists inside it lead there.
func (b *Book) cover(collection *schema.Table) *table {
	for _, list := range b.version.ListsOf(collection) {
		b.cover(list)
	}
	if collection.List != nil {
		b.tie(collection)
		b.table(collection).list = collection.List
	}
	return b.table(collection)
}

// tie lets the records of a collection be followed to their parents, whose table it returns.
func (b *Book) tie(child *schema.Table) *table {
	tb := b.table(child)
	tb.parent, tb.link = b.table(b.version.ParentOf(child)), child.Link.Slot
	return tb.parent
}

// misfit returns why a rule does not fit the catalog's head, or "".
//
// Suppose that a rule guards `approved`, and that a migration removes that field and adds `approval`. The rule could
// still be evaluated, but it would guard nothing that new apps write.
func (b *Book) misfit(r *rule) string {
	head, named := b.head(), append([]schema.Slot{r.collection.Slot}, r.Fields...)
	var read []schema.Slot
	for _, in := range r.Inputs {
		if in.Slot != 0 {
			read = append(read, in.Slot)
		}
	}
	for _, slot := range append(named, read...) {
		def := b.catalog.Slot(slot)
		if def.Table == slot && head.TableBySlot(slot) == nil || def.Table != slot && !b.t.Reaches(slot, head.Number) {
			return fmt.Sprintf("version %d no longer has %s", head.Number, b.nameOf(slot))
		}
	}
	for _, condition := range r.conditions {
		read = append(read, condition.Slot)
	}
	for _, slot := range b.related(read) {
		if f := b.catalog.Formula(slot); f != nil && slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return in.Via != 0 }) {
			return fmt.Sprintf("%s is computed from other records, which a rule cannot read", b.nameOf(slot))
		}
	}
	return ""
}

// nameOf returns what the rules' version calls a field or a table.
func (b *Book) nameOf(slot schema.Slot) string {
	for _, t := range b.version.Tables {
		if path := t.PathOf(slot); path != "" {
			return t.Name + "." + path
		} else if t.Slot == slot {
			return t.Name
		}
	}
	return b.catalog.Slot(slot).Name
}

// related returns, in order, some slots and all that lenses or their formulas tie them to. No cell of any other slot
// has a say in their values, or in how their cells are merged and pruned.
func (b *Book) related(slots []schema.Slot) []schema.Slot {
	set := map[schema.Slot]bool{}
	add := func(slots ...schema.Slot) {
		for _, slot := range slots {
			set[slot] = true
		}
	}
	add(slots...)
	for size := 0; size < len(set); {
		size = len(set)
		for _, v := range b.catalog.Versions() {
			for _, l := range v.Lenses {
				if ends := slices.Concat(l.Consumes, l.Introduces); slices.ContainsFunc(ends, func(s schema.Slot) bool { return set[s] }) {
					add(ends...)
				}
			}
			for _, f := range v.Formulas {
				for _, in := range f.Inputs {
					if set[f.Slot] && in.From == schema.FromRecord {
						add(in.Slot)
					}
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(set))
}

func (b *Book) onlyEnumsTouch(slots []schema.Slot) bool {
	return !slices.ContainsFunc(b.catalog.Versions(), func(v *schema.Version) bool {
		return slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool {
			return l.Kind != schema.Recode && l.Kind != schema.Alter && slices.Contains(slots, l.Consumes[0])
		})
	})
}

// index returns the place of a slot among those of an excerpt, or -1.
func (tb *table) index(slot schema.Slot) int {
	if i, found := slices.BinarySearch(tb.slots, slot); found {
		return i
	}
	return -1
}
