package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// prepare makes an op of a row, and checks it as the server will. encoded is the row's values.
func (r *run) prepare(it *item, row Row, encoded []byte) (err error) {
	if it.space, err = r.spaceOf(row); err != nil {
		return err
	}
	it.row = r.shape.newNode("")
	set := map[string]any{} // by the path that each column fills
	hasID, names := r.IDColumn != "", slices.Sorted(maps.Keys(row.Values))
	for _, c := range row.Columns {
		if _, filled := row.Values[c.Name]; !filled && (!c.unheaded || r.isColumn(c.Name)) {
			names = append(names, c.Name)
		}
	}
	for _, column := range names {
		t, err := r.targetOf(column)
		if err != nil {
			return err
		}
		v := row.Values[column]
		if text, _ := textOf(v); t.isID && roundedID.MatchString(text) {
			return fmt.Errorf("%s: %w", column, errRounded(text))
		} else if t.isID && failedFormula.MatchString(text) {
			return fmt.Errorf("%s: %s is a spreadsheet's error, and no id", column, text)
		} else if hasID = hasID || t.isID; t.isID && !r.isNull(t, v) && strings.TrimSpace(text) != "" {
			it.row.id = text
		}
		if t.Path == "" {
			continue
		} else if r.isNull(t, v) {
			_ = it.row.take(t.Path, nil) // any column may be empty
			if text, isText := textOf(v); !isText && row.has(column) || strings.TrimSpace(text) != "" {
				it.row.noteNull(t.Path)
			}
		} else if _, twice := set[t.Path]; twice {
			return fmt.Errorf("two columns fill %s", t.Path)
		} else if set[t.Path], err = r.convert(t, v); err != nil {
			return fmt.Errorf("%s: %w", column, err)
		}
	}
	if len(encoded) > windowBytes {
		return errTooLarge
	} else if err := it.row.takeAll("", set); err != nil {
		return err
	} else if !hasID && r.Upsert {
		return errUpsertNeedsID
	} else if !hasID {
		r.makeIDs(it, row, set, encoded)
		r.addFormerIDs(it, row, encoded)
	} else if it.row.id == "" {
		return errors.New("it has no id")
	}
	nullErr := r.settleNulls(it.row)
	it.row.leaveOutEmpty(r.shape.implied...)
	create := it.row.op(lens.Create)
	create.Set = it.row.withItemIDs().whole()
	if it.ops, it.unfit = []lens.NamedOp{create}, r.check(create); it.unfit != nil && !r.Upsert {
		return it.unfit
	}
	if nullErr != nil {
		it.unfit, it.doubt = cmp.Or(it.unfit, nullErr), fmt.Sprint("records that are there already keep their values, although ", nullErr)
	}
	if !hasID && r.firstID != 0 {
		it.unfit = fmt.Errorf("it has no id, although line %d has one", r.firstID)
	}
	for item := range it.row.below() {
		it.unfit = cmp.Or(it.unfit, r.checkShown(item, nil))
	}
	if hasID { // a made id must not depend on the source's defaults
		it.row = it.row.as(r.shape.kindOf(it.row.values))
	}
	return r.claim(it)
}

func (r *run) spaceOf(row Row) (space string, err error) {
	space = placeholder.ReplaceAllStringFunc(r.Space, func(given string) string {
		given = strings.Trim(given, "{}")
		v, found := row.Values[given]
		for column, other := range row.Values {
			if !found && r.names(given, column) {
				v = other
			}
		}
		text, _ := textOf(v)
		if text = strings.TrimSpace(text); text == "" || r.isNull(&target{}, v) {
			err = fmt.Errorf("it has no %s to name its space", given)
		}
		return text
	})
	return space, cmp.Or(err, wire.CheckSpace(space))
}

// makeIDs gives an id to a row that has none, and works out those under which earlier releases stored it. Release 0.1 took the
// cells as they were written, and release 0.2 did so with the values inside them.
func (r *run) makeIDs(it *item, row Row, set map[string]any, encoded []byte) {
	respelled := func(t *target) any {
		if f := r.shape.fields[t.Path]; f != nil {
			return respell(f.Type, set[t.Path])
		}
		part, _ := r.shape.read("", map[string]any{t.Path: set[t.Path]}) // the whole row has been read
		return part.content(true)
	}
	meaning := r.meaning(row, true, respelled)
	it.row.id, it.otherIDs = r.madeID(it.space, meaning), []string{r.madeID(it.space, encoded)}
	if former := r.meaning(row, true, func(t *target) any { return canonical(t.Kind, set[t.Path]) }); !slices.Equal(former, meaning) {
		it.otherIDs = append(it.otherIDs, r.madeID(it.space, former))
	}
	prefer := func(id string) { it.row.id, it.otherIDs = id, append(it.otherIDs, it.row.id) }
	prefer(it.row.marked(it.row.id))
	it.marks = []string{it.row.mark()}
	if !r.ignoresColumns() {
		return
	}
	shared := r.meaning(row, false, respelled)
	if it.sharedID = it.row.marked(r.madeID(it.space, append(shared, SameRecord...))); r.Twins == SameRecord {
		prefer(it.sharedID)
	} else {
		it.otherIDs = slices.Insert(it.otherIDs, 0, it.sharedID)
	}
	turn := r.turns[turnKey(it.space, append(shared, SameRecord...))]
	it.bareIDs = []string{idOfTurn(shared, turn), idOfTurn(shared, turn+1)}
}

func (it *item) hasMadeID() bool { return it.otherIDs != nil }

// meaning is the same for a row however a spreadsheet has spelled its headings and values. It can have the ignored columns,
// since they may be all that tells two rows apart, but not those with no heading, which number the rows.
func (r *run) meaning(row Row, withIgnored bool, valueOf func(*target) any) []byte {
	var parts []string
	for column, v := range row.Values {
		t := r.targets[column]
		if r.isNull(t, v) || t.Path == "" && r.unheaded[column] || t.ignored && !withIgnored {
			continue
		} else if t.Path != "" {
			v = valueOf(t)
		} else if text, isText := textOf(v); isText {
			v = strings.ToLower(withoutZeros(cmp.Or(readNumber(text, "point"), strings.TrimSpace(text))))
		}
		part, _ := json.Marshal([]any{fold(column), v})
		parts = append(parts, string(part))
	}
	slices.Sort(parts)
	return []byte(strings.Join(parts, ""))
}

// madeID returns an id for a row that has none. Equal rows are told apart by their turn.
func (r *run) madeID(space string, content []byte) string {
	key := turnKey(space, content)
	r.turns[key]++
	return idOfTurn(content, r.turns[key])
}

func turnKey(space string, content []byte) xxh3.Uint128 {
	return xxh3.HashString128(string(content) + space)
}

func idOfTurn(content []byte, turn int) string {
	return fmt.Sprintf("%x", xxh3.Hash128Seed(content, uint64(turn)).Bytes())
}

var errTooLarge = fmt.Errorf("it is over the %d bytes that one edit may take", wire.MaxEditBytes)

// check validates an edit, as far as that is possible with no records.
func (r *run) check(named ...lens.NamedOp) error {
	author := lower.Author{Version: r.Version}
	if len(named) == 0 {
		return nil
	} else if r.shape.table != nil && (len(named) > 1 || named[0].Op != lens.Create.String()) {
		author.Program, author.Space = true, lens.NewState(r.t)
	}
	ops, _, err := lower.Edit(r.t, &author, named)
	if err == nil {
		err = r.t.Validate(r.Version, ops)
	}
	if err != nil && !errors.Is(err, lower.ErrNeedsRecords) {
		return err
	} else if len((&wire.Edit{Ops: ops}).Append(nil)) > wire.MaxEditBytes {
		return errTooLarge
	}
	return nil
}

// checkShown refuses an item that its list's filter would hide, since the record could never equal its row. stored may be nil.
func (r *run) checkShown(item, stored *node) error {
	if len(item.table.Where) == 0 {
		return nil
	}
	create := lens.NamedOp{Op: lens.Create.String(), Collection: item.name, ID: "item", Set: map[string]any{}}
	if item.table.List != nil {
		create.Parent = "parent"
	}
	for path := range item.fields {
		if v, isGiven := item.values[path]; v != nil {
			create.Set[path] = v
		} else if !isGiven && stored != nil && stored.values[path] != nil {
			create.Set[path] = stored.values[path]
		}
	}
	ops, err := lower.Resolve(r.t, r.Version, []lens.NamedOp{create})
	if err != nil || stored != nil && item.agrees(stored) {
		return err
	}
	record := &lens.Record{Born: 1}
	for _, w := range ops[0].Writes {
		record.Cells = append(record.Cells, lens.Cell{Set: w.Set})
	}
	for _, c := range item.table.Where {
		if r.t.Values(item.id, record, lens.NewState(r.t), []schema.Slot{c.Slot})[0] == !c.Is {
			return fmt.Errorf("version %d would not show the item %.100s in %s: leave it out, or import at a version that shows it",
				r.Version, expr.ToJSON(item.content(true)), item.name)
		}
	}
	return nil
}

// claim notes the ids of a row and of its items, unless the source has used one of them already.
func (r *run) claim(it *item) error {
	own := map[xxh3.Uint128]int{}
	for i, record := range append([]recordID{it.row.key()}, it.listed()...) {
		key := keyOf(it.space, record)
		if first := cmp.Or(r.lines[key], it.line); own[key] != 0 {
			return fmt.Errorf("two items of %s have the same id, %.60q", record.collection, record.id)
		} else if first != it.line && i == 0 {
			return fmt.Errorf("line %d has the same id, %.60q", first, record.id)
		} else if first != it.line {
			return fmt.Errorf("line %d has an item of %s with the same id, %.60q: %s", first, record.collection, record.id, itemAdvice)
		}
		own[key] = it.line
	}
	maps.Copy(r.lines, own)
	return nil
}

// listed returns the items to which a row gives ids, each before those below it.
func (it *item) listed() (ids []recordID) {
	for item := range it.row.below() {
		if item.id != "" {
			ids = append(ids, item.key())
		}
	}
	return ids
}

func keyOf(space string, record recordID) xxh3.Uint128 {
	return xxh3.HashString128(space + " " + record.collection + " " + record.id)
}

const itemAdvice = "give each item an id that no other in the space has, or none"
