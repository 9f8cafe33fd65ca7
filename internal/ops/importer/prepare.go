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

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// prepare makes an op of a row, and checks it as the server will. encoded is the row's values.
func (r *run) prepare(it *item, row Row, encoded []byte) (err error) {
	if it.space, err = r.spaceOf(row); err != nil {
		return err
	}
	it.op = lens.NamedOp{Op: lens.Create.String(), Collection: r.Collection, Set: map[string]any{}}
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
		if text, _ := textOf(v); t.isID && rounded.MatchString(text) {
			return fmt.Errorf("%s: %w", column, errRounded(text))
		} else if hasID = hasID || t.isID; t.isID && !r.isNull(t, v) && strings.TrimSpace(text) != "" {
			it.op.ID = text
		}
		if t.Path == "" {
			continue
		} else if r.isNull(t, v) {
			it.emptied = append(it.emptied, t.Path)
		} else if _, twice := it.op.Set[t.Path]; twice {
			return fmt.Errorf("two columns fill %s", t.Path)
		} else if it.op.Set[t.Path], err = r.convert(t, v); err != nil {
			return fmt.Errorf("%s: %w", column, err)
		}
	}
	r.shape.withDefaults(it.op.Set)
	if !hasID && r.Upsert {
		return errUpsertNeedsID
	} else if !hasID {
		r.makeIDs(it, row, encoded)
	} else if it.op.ID == "" {
		return errors.New("it has no id")
	}
	if len(encoded) > windowBytes {
		return errTooLarge
	} else if it.unfit = r.check(it); it.unfit != nil && !r.Upsert {
		return it.unfit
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
func (r *run) makeIDs(it *item, row Row, encoded []byte) {
	meaning := r.meaning(it, row, func(t *target, v any) any { return r.shape.at(t.Path).canonical(canonical(t.Kind, v)) })
	it.op.ID, it.formerIDs = r.madeID(it.space, meaning), []string{r.madeID(it.space, encoded)}
	if former := r.meaning(it, row, func(t *target, v any) any { return canonical(t.Kind, v) }); !slices.Equal(former, meaning) {
		it.formerIDs = append(it.formerIDs, r.madeID(it.space, former))
	}
}

// meaning is the same for a row however a spreadsheet has spelled its headings and values. It has the columns that fill nothing,
// since they may be all that tells two rows apart, but not those with no heading, which number the rows.
func (r *run) meaning(it *item, row Row, respell func(*target, any) any) []byte {
	var parts []string
	for column, v := range row.Values {
		t := r.targets[column]
		if r.isNull(t, v) || t.Path == "" && r.unheaded[column] {
			continue
		} else if t.Path != "" {
			v = respell(t, it.op.Set[t.Path])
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
	key := xxh3.HashString128(string(content) + space)
	r.turns[key]++
	return fmt.Sprintf("%x", xxh3.Hash128Seed(content, uint64(r.turns[key])).Bytes())
}

var errTooLarge = fmt.Errorf("it is over the %d bytes that one edit may take", wire.MaxEditBytes)

// check validates an item's op, and notes the items of lists that it would create.
func (r *run) check(it *item) error {
	ops, err := r.t.Resolve(r.Version, []lens.NamedOp{it.op})
	if err == nil {
		err = r.t.Validate(r.Version, ops)
	}
	if err != nil && !errors.Is(err, lens.ErrNeedsRecords) {
		return err
	} else if len((&wire.Edit{Ops: ops}).Append(nil)) > wire.MaxEditBytes {
		return errTooLarge
	}
	for _, op := range ops {
		if table := r.version.TableBySlot(op.Table); table.List != nil && op.Kind() == lens.Create {
			it.listed = append(it.listed, recordID{table.Name, op.ID})
		}
	}
	return nil
}

// claim notes the ids of a row and of its items, unless the source has used one of them already.
func (r *run) claim(it *item) error {
	own := map[xxh3.Uint128]int{}
	for i, record := range append([]recordID{{r.Collection, it.op.ID}}, it.listed...) {
		key := keyOf(it.space, record)
		if first := cmp.Or(r.lines[key], own[key]); first != 0 && i == 0 {
			return fmt.Errorf("line %d has the same id, %.60q", first, record.id)
		} else if first != 0 {
			return fmt.Errorf("line %d has an item of %s with the same id, %.60q: %s", first, record.collection, record.id, itemAdvice)
		}
		own[key] = it.line
	}
	maps.Copy(r.lines, own)
	return nil
}

func keyOf(space string, record recordID) xxh3.Uint128 {
	return xxh3.HashString128(space + " " + record.collection + " " + record.id)
}

const itemAdvice = "give each item an id that no other in the space has, or none"
