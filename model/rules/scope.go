package rules

import (
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A side of a match that gives more values than this gives none.
const MaxRecordLabels, MaxTokenLabels = 16, 256

// scopeSteps bounds one expression of a scope, in the steps of package expr.
const scopeSteps = expr.Budget / 16

// Scopes says who may read which records and fields, among the tokens that hold only a part of a space. spec/rules.md is the normative
// text. It never changes, and is safe for concurrent use.
//
// A record of a collection with a scope is a root, and gets labels from its own fields. Any other has the labels of its parent.
// A token gets labels from its claims, and may read the records with which it shares one.
type Scopes struct {
	t          *lens.Translator
	tables     map[schema.Slot]*scopedTable // by stored table, for those whose records can have labels
	order      []schema.Slot                // those tables, with parents before their children
	scopes     []*scope
	hidings    []hiding
	borrowings map[schema.Slot]borrowing
	// unclear are the stored tables that go to nobody, since they could go with any of several parents.
	unclear []schema.Slot
	formers func() []formerScopes
	// everHidden has the slots that these rules, or any before them, have hidden, and everAltered their stored tables.
	everHidden, everAltered map[schema.Slot]bool
}

// A Label is one value that one match gives. The one label of `match: all` has no value.
type Label struct {
	Collection schema.Slot
	Match      uint32
	Value      string
}

// A scopedTable has either scopes or a parent.
type scopedTable struct {
	scopes   []*scope
	parent   schema.Link
	children []schema.Link // each with the children's table
	// labelling are the slots whose cells have a say in a record's labels. placing also has those with a say in when it leaves devices.
	labelling, placing []schema.Slot
	// borrows says that a formula of the table reads other records.
	borrows bool
}

type scope struct {
	*schema.Scope
	collection *schema.Table
	conditions []schema.Condition
	shown      term // it has no program, and reads the conditions
	records    []term
	tokens     []*expr.Program
	// tokenHashes are those of their expressions.
	tokenHashes []uint64
	until       term
}

// A term is a [schema.Term], compiled.
type term struct {
	program *expr.Program
	inputs  []schema.Slot
	reading lens.Reading // of the inputs other than the id
	// enumsOnly is that of a [table], for each of those.
	enumsOnly []bool
	// isErased says that an input depends on erased values. The term then fails, since it would take them for null.
	isErased bool
}

const errErased expr.Failure = "it reads a field that has been erased"

// NewScopes compiles the scopes of t's catalog. If it has none, they give nobody anything.
func NewScopes(t *lens.Translator) (*Scopes, error) {
	s, err := labelling(t, t.Catalog().Rules())
	if err != nil || !t.Catalog().Rules().HasScopes() {
		return s, err
	}
	s.noteBorrowings()
	if err := s.addPast(); err != nil {
		return nil, err
	}
	return s, nil
}

// addPast adds what follows from all the rules that have been published.
func (s *Scopes) addPast() error {
	s.formers = sync.OnceValue(s.compileFormers)
	return s.addHidings()
}

// labelling compiles as much of some rules as gives records their labels.
func labelling(t *lens.Translator, published *schema.Rules) (*Scopes, error) {
	s := &Scopes{t: t, tables: map[schema.Slot]*scopedTable{}}
	if !published.HasScopes() {
		return s, nil
	}
	b := s.bookAt(published.Version)
	for i := range published.Scopes {
		if published.Scopes[i].With != 0 {
			continue
		} else if err := s.add(b, &published.Scopes[i]); err != nil {
			return nil, err
		}
	}
	s.addChildren(published)
	return s, nil
}

// book returns one with no rules, for what it knows of the rules' version.
func (s *Scopes) book() *Book { return s.bookAt(s.t.Catalog().Rules().Version) }

func (s *Scopes) bookAt(version uint32) *Book {
	return &Book{t: s.t, catalog: s.t.Catalog(), version: s.t.Catalog().Version(version)}
}

func (s *Scopes) add(b *Book, from *schema.Scope) (err error) {
	sc := &scope{Scope: from, collection: b.version.TableBySlot(from.Table)}
	sc.conditions = b.catalog.Conditions(b.version, sc.collection)
	var read []schema.Slot
	for _, condition := range sc.conditions {
		read = append(read, condition.Slot)
	}
	sc.shown = b.newTerm(slices.Clone(read))
	for _, m := range from.Matches {
		record := b.newTerm(m.Record.Inputs)
		if record.program, err = expr.Compile(m.Record.Value); err != nil {
			return err
		}
		token, err := expr.Compile(m.Token)
		if err != nil {
			return err
		}
		sc.tokenHashes = append(sc.tokenHashes, hashOf(m.Token))
		sc.records, sc.tokens, read = append(sc.records, record), append(sc.tokens, token), append(read, fieldsAmong(m.Record.Inputs)...)
	}
	if from.Until != nil {
		sc.until = b.newTerm(from.Until.Inputs)
		if sc.until.program, err = expr.Compile(from.Until.Value); err != nil {
			return err
		}
	}
	tb := s.tables[sc.collection.Slot]
	if tb == nil {
		tb, s.order = new(scopedTable), append(s.order, sc.collection.Slot)
	}
	tb.labelling = b.catalog.Related(append(read, tb.labelling...)...)
	tb.placing = b.catalog.Related(slices.Concat(tb.labelling, tb.placing, fieldsAmong(sc.until.inputs))...)
	s.tables[sc.collection.Slot], tb.scopes, s.scopes = tb, append(tb.scopes, sc), append(s.scopes, sc)
	return nil
}

func fieldsAmong(inputs []schema.Slot) []schema.Slot {
	return slices.DeleteFunc(slices.Clone(inputs), func(slot schema.Slot) bool { return slot == 0 })
}

func (b *Book) newTerm(inputs []schema.Slot) term {
	t, fields := term{inputs: inputs}, fieldsAmong(inputs)
	for _, slot := range fields {
		t.enumsOnly = append(t.enumsOnly, b.onlyEnumsTouch(b.catalog.Related(slot)))
	}
	if len(fields) > 0 {
		t.reading, t.isErased = b.t.Reading(fields), slices.ContainsFunc(fields, b.catalog.Erasures())
	}
	return t
}

// addChildren adds each table whose parents have labels.
func (s *Scopes) addChildren(published *schema.Rules) {
	inheritances, unclear := s.t.Catalog().Inheritances(published)
	s.unclear = unclear
	for _, in := range inheritances {
		link, above := in.Parent, s.tables[in.Parent.Table]
		s.tables[in.Table] = &scopedTable{parent: link, labelling: []schema.Slot{link.Slot}, placing: []schema.Slot{link.Slot}}
		above.children, s.order = append(above.children, schema.Link{Table: in.Table, Slot: link.Slot}), append(s.order, in.Table)
	}
}

// Edition is the revision of the catalog's last entry that can have changed who reads a record which existed by then.
func (s *Scopes) Edition() uint64 {
	for _, e := range slices.Backward(s.t.Catalog().Entries()) {
		if e.Kind != schema.Publish {
			return e.Revision
		}
	}
	return 0
}

// PlacesLike reports whether every record that could exist under an earlier revision of the catalog has the same labels under both,
// and keeps them until the same time. A new lens changes nothing that older cells give in older slots.
func (s *Scopes) PlacesLike(earlier *Scopes) bool {
	catalog, known := s.t.Catalog(), earlier.t.Catalog()
	if slices.ContainsFunc(catalog.Entries()[known.Revision():], schema.Entry.Amends) || !slices.EqualFunc(s.scopes, earlier.scopes, (*scope).isLike) {
		return false
	}
	isSame := func(table schema.Slot) bool {
		now, was := s.tables[table], earlier.tables[table]
		return known.Slot(table) == nil || now != nil && was != nil && now.parent == was.parent
	}
	return !slices.ContainsFunc(slices.Concat(s.order, earlier.order), func(table schema.Slot) bool { return !isSame(table) })
}

func (sc *scope) isLike(other *scope) bool {
	readsAlike := func(a, b term) bool { return slices.Equal(a.enumsOnly, b.enumsOnly) && a.isErased == b.isErased }
	return reflect.DeepEqual(sc.Scope, other.Scope) && slices.Equal(sc.conditions, other.conditions) &&
		slices.EqualFunc(sc.records, other.records, readsAlike) && readsAlike(sc.until, other.until) && readsAlike(sc.shown, other.shown)
}

// Tables returns the stored tables whose records can have labels, with parents before their children.
func (s *Scopes) Tables() []schema.Slot { return s.order }

// Covers reports whether any record of a stored table can have labels.
func (s *Scopes) Covers(table schema.Slot) bool { return s.tables[table] != nil }

// Parent returns the link by which the records of a stored table take their labels from others, if they do.
func (s *Scopes) Parent(table schema.Slot) (_ schema.Link, ok bool) {
	if tb := s.tables[table]; tb != nil {
		return tb.parent, tb.scopes == nil
	}
	return schema.Link{}, false
}

// goesWith reports whether the records of one stored table take their labels from those of another, at any distance.
func (s *Scopes) goesWith(table, above schema.Slot) bool {
	link, ok := s.Parent(table)
	return ok && (link.Table == above || s.goesWith(link.Table, above))
}

// HasLookUp reports whether any token with a part may look up some records of a stored table.
func (s *Scopes) HasLookUp(table schema.Slot) bool {
	tb := s.tables[table]
	return tb != nil && (slices.ContainsFunc(tb.scopes, func(sc *scope) bool { return sc.LookUp }) || tb.scopes == nil && s.HasLookUp(tb.parent.Table))
}

// HasChildren reports whether any records take their labels from those of a stored table.
func (s *Scopes) HasChildren(table schema.Slot) bool {
	return s.tables[table] != nil && len(s.tables[table].children) > 0
}

// Places reports whether a cell of a slot has a say in which devices hold a record of a table that [Scopes.Covers].
func (s *Scopes) Places(table, slot schema.Slot) bool {
	return slices.Contains(s.tables[table].placing, slot)
}

// Place appends the labels of a root that is still on devices at a time, in Unix milliseconds. It also returns when it next loses
// any, or 0 for never. A failed `until` is never.
func (s *Scopes) Place(labels []Label, key lens.Key, record *lens.Record, now int64) (_ []Label, until int64) {
	for _, sc := range s.tables[key.Table].scopes {
		end := sc.end(key.ID, record)
		if end != 0 && end <= now || !sc.shows(key.ID, record) {
			continue
		}
		if labels = sc.appendLabels(labels, key.ID, record); until == 0 || end != 0 && end < until {
			until = end
		}
	}
	return labels, until
}

func (sc *scope) end(id string, record *lens.Record) int64 {
	if sc.until.program == nil {
		return 0
	}
	result, _ := sc.until.of(id, record)
	text, _ := result.(string)
	if text == "" {
		return 0
	}
	layout := time.RFC3339Nano
	if len(text) == len(time.DateOnly) { // a date is its midnight in UTC
		layout = time.DateOnly
	}
	at, err := time.Parse(layout, text)
	if err != nil {
		return 0
	}
	return max(at.UnixMilli(), 1)
}

// shows reports whether the scope's collection has a record, or would if that were not deleted.
func (sc *scope) shows(id string, record *lens.Record) bool {
	for i, held := range sc.shown.args(id, record) {
		if held != sc.conditions[i].Is {
			return false
		}
	}
	return !sc.shown.isErased
}

func (sc *scope) appendLabels(labels []Label, id string, record *lens.Record) []Label {
	if sc.All {
		return append(labels, Label{Collection: sc.Table})
	}
	for i := range sc.records {
		result, _ := sc.records[i].of(id, record)
		labels = sc.appendValues(labels, i, result, MaxRecordLabels)
	}
	return labels
}

// appendValues appends a label for each different value that a side of a match has given.
func (sc *scope) appendValues(labels []Label, match int, result any, most int) []Label {
	values, isList := result.([]any)
	if !isList {
		values = []any{result}
	}
	for i, first := 0, len(labels); i < len(values) && len(values) <= most; i++ {
		label := Label{sc.Table, uint32(match), labelText(values[i])}
		if label.Value != "" && !slices.Contains(labels[first:], label) {
			labels = append(labels, label)
		}
	}
	return labels
}

// labelText lets the crew 12 match the crew "12", since identity providers differ in which they write.
func labelText(v any) string {
	switch v := v.(type) {
	case string:
		return v
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case bool:
		return strconv.FormatBool(v)
	}
	return ""
}

func (t *term) args(id string, record *lens.Record) []any {
	var values []lens.Value
	if len(t.enumsOnly) > 0 {
		values = t.reading.Of(id, record)
	}
	args, next := make([]any, len(t.inputs)), 0
	for i, slot := range t.inputs {
		if slot == 0 {
			args[i] = id
			continue
		}
		args[i], next = (&table{enumsOnly: t.enumsOnly}).asInput(next, values[next]), next+1
	}
	return args
}

func (t *term) of(id string, record *lens.Record) (any, error) {
	if t.isErased {
		return nil, errErased
	}
	return evaluate(t.program, t.args(id, record)...)
}

// evaluate returns nil with its error.
func evaluate(program *expr.Program, args ...any) (any, error) {
	result, _, err := program.Within(args, scopeSteps)
	if err != nil {
		return nil, err
	}
	return result, nil
}

// A lineage is a record and those above it, up to its root. It ends early at a record that is missing.
type lineage []ancestor

type ancestor struct {
	lens.Key
	*lens.Record
}

func (s *Scopes) lineageOf(key lens.Key, read func(lens.Key) *lens.Record) (line lineage) {
	for tb := s.tables[key.Table]; tb != nil && key.ID != ""; tb = s.tables[key.Table] {
		record := read(key)
		if !record.Exists() {
			break
		}
		line, key = append(line, ancestor{key, record}), lens.Key{Table: tb.parent.Table, ID: record.Text(tb.parent.Slot)}
	}
	return line
}

// scopesOf returns the root of a lineage, and the scopes whose collections have it.
func (s *Scopes) scopesOf(line lineage) (root ancestor, scopes []*scope) {
	if len(line) == 0 {
		return root, nil
	}
	root = line[len(line)-1]
	for _, sc := range s.tables[root.Table].scopes {
		if sc.shows(root.ID, root.Record) {
			scopes = append(scopes, sc)
		}
	}
	return root, scopes
}

// labelsOf returns the labels of a lineage, whatever the time.
func (s *Scopes) labelsOf(line lineage) (labels []Label) {
	root, scopes := s.scopesOf(line)
	for _, sc := range scopes {
		labels = sc.appendLabels(labels, root.ID, root.Record)
	}
	return labels
}
