package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	oldexpr "github.com/shapeshift-sync/shapeshift/release01/expr"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

// Release 0.1 merged the writes of several people into one cell, which has only the last one's stamp. Beside that it noted whose they
// were, and for a text, a set or an array of items, what each had added or changed. Those notes become claims, so that a later
// clash names the right person.

// attributions returns one for each of a record's fields that has such notes.
func (c *converter) attributions(old *oldlens.Record, r *lens.Record) (all []resolve.Attribution) {
	for i := len(old.Cells) - 1; i >= 0; i-- {
		cell, s := &old.Cells[i], c.New.Slot(schema.Slot(old.Cells[i].Slot))
		isMerged := cell.Merge != nil && cell.Merge.With.Position != 0
		if s == nil || cell.Value == "" || cell.Position == old.Born/lens.MaxOps || cell.Shares == nil && (!isMerged || c.New.MergeRule(s, cell.Version) == "") ||
			slices.ContainsFunc(all, func(a resolve.Attribution) bool { return slices.Contains(s.Field(), c.New.Slot(a.Slot)) }) {
			continue
		}
		var writers []oldlens.Stamp
		for _, other := range old.Cells {
			if !slices.Contains(s.Field(), c.New.Slot(schema.Slot(other.Slot))) || other.IsFill() {
				continue
			} else if other.Merge != nil && other.Merge.With.Position != 0 {
				writers = append(append(writers, other.Merge.Earlier...), other.Merge.With)
			}
			writers = append(writers, other.Stamp)
		}
		a, isExact := c.attribute(s, r, writers, cell.Shares.All())
		if !isExact {
			a, _ = c.attribute(s, r, writers, nil)
		}
		all = append(all, a)
	}
	return all
}

// attribute takes each share out of a field, the latest first. Any other writer has a claim on all that is left. It reports whether
// to put the shares back gives the present values, as it may not through a lens that loses something.
func (c *converter) attribute(s *lens.Slot, r *lens.Record, writers []oldlens.Stamp, shares []oldlens.Share) (_ resolve.Attribution, isExact bool) {
	a, supposed := resolve.Attribution{Slot: s.ID}, slices.Clip(r.Cells)
	read := func(s *lens.Slot, from []lens.Cell) any { return c.New.FoldField(s, from)[s.Index].Value }
	birth := lens.Stamp{Epoch: c.Epoch, Position: r.Born / lens.MaxOps}
	for _, share := range shares {
		form := c.New.Slot(schema.Slot(share.Slot))
		if form == nil {
			continue
		}
		after := read(form, supposed)
		before, isKnown := without(form, after, share.Pieces.Decode())
		if writers = slices.DeleteFunc(slices.Clone(writers), func(w oldlens.Stamp) bool { return w == share.Stamp }); !isKnown {
			writers = append(writers, share.Stamp)
		}
		if w := (lens.Write{Set: lens.Set{Slot: form.ID, Value: cells.Encode(after)}}); cells.Encode(before) != w.Value {
			w.Base = value.MakeDiff(cells.Encode(before), w.Value)
			op := &lens.Op{Seen: lens.Sight{Cursor: lens.Cursor{Epoch: c.Epoch, Position: share.Position - 1}}, Writes: []lens.Write{w}}
			a.Steps = slices.Insert(a.Steps, 0, lens.Step{Op: op, Stamp: c.Stamp(share.Stamp)})
			supposed = append(supposed, lens.Cell{Stamp: birth, Set: lens.Set{Slot: form.ID, Value: cells.Encode(before)}})
		}
	}
	a.Undone = slices.Clone(supposed[len(r.Cells):])
	slices.SortStableFunc(writers, func(a, b oldlens.Stamp) int { return cmp.Compare(a.Position, b.Position) })
	for _, w := range slices.Compact(writers) {
		a.Claimed = append(a.Claimed, lens.Cell{Stamp: c.Stamp(w), Set: lens.Set{Slot: s.ID, Value: cells.Encode(read(s, supposed))}})
	}
	supposed = append(supposed, a.Claimed...)
	for _, step := range a.Steps {
		supposed = append(supposed, lens.Cell{Set: step.Op.Writes[0].Set})
	}
	return a, a.Steps == nil || !slices.ContainsFunc(s.Field(), func(s *lens.Slot) bool {
		return !s.IsMemory() && !reflect.DeepEqual(read(s, supposed), read(s, r.Cells))
	})
}

// without returns a value without the pieces of a share, and whether those say all that its writer did.
func without(s *lens.Slot, v, pieces any) (_ any, isKnown bool) {
	text, isText := v.(string)
	list, _ := v.([]any)
	switch pieces := pieces.(type) {
	case bool: // its writer has only removed something
		return v, true
	case string:
		if isText {
			return withoutWords(text, strings.Fields(pieces)), pieces != ""
		}
	case []any:
		if list != nil && !s.HasItems() {
			return slices.DeleteFunc(slices.Clone(list), func(member any) bool {
				return slices.ContainsFunc(pieces, func(piece any) bool { return reflect.DeepEqual(piece, member) })
			}), true
		}
	case map[string]any:
		if changes, _ := pieces["changed"].([]any); list != nil && items.IsList(s.Def.Type) {
			return withoutChanges(s, list, changes), !slices.Contains(changes, "")
		}
	}
	return v, false
}

// withoutWords takes some words out of a text: the last run of them if there is one, and otherwise the last copy of each.
func withoutWords(text string, words []string) string {
	all := strings.Split(text, " ")
	for i := len(all) - len(words); i >= 0; i-- {
		if slices.Equal(all[i:i+len(words)], words) {
			return strings.Join(slices.Delete(all, i, i+len(words)), " ")
		}
	}
	for i := 0; i < len(words) && len(words) > 1; i++ {
		text = withoutWords(text, words[i:i+1])
	}
	return text
}

// withoutChanges takes out the items that some changes have added, and gives another value to the fields that they have set.
// A change is a hash of an item's key or id, and then perhaps a space and a field.
func withoutChanges(s *lens.Slot, list, changes []any) []any {
	before := []any{}
	for i, shown := range s.Bare(list).([]any) {
		item, _ := list[i].(items.Item)
		fields, _ := shown.(items.Item)
		item = maps.Clone(item)
		isAdded, name := false, oldexpr.KeyID(cmp.Or(fields[s.Keys().At(s.Def.Type, nil)], fields["id"]))
		for _, change := range changes {
			if of, field, _ := strings.Cut(fmt.Sprint(change), " "); of != name || item == nil {
				continue
			} else if t, ok := s.Def.Type.Of.Fields[field]; !ok {
				isAdded = isAdded || field == ""
			} else if item[field] = nil; fields[field] == nil {
				item[field] = t.Zero()
			}
		}
		if !isAdded {
			before = append(before, item)
		}
	}
	return before
}
