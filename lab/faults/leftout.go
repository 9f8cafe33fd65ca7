package faults

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The dice sometimes draw the value that a field shows already, and the client may then leave that out. Only the device knows what
// it showed, so it checks that here, and the history has the op without the value.

// recordsOf returns what the device shows of each op's record.
func (d *device) recordsOf(space string, ops []lens.NamedOp) (records []map[string]any) {
	for _, op := range ops {
		record, _ := d.client.Space(space).Get(op.Collection, op.ID)
		records = append(records, record)
	}
	return records
}

// madeOf returns the op that a client has made of each that it was asked for. For one that it has left out, that is an empty update.
func madeOf(asked []lens.NamedOp, edit *client.Edit) (made []lens.NamedOp) {
	rest := edit.Ops()
	for _, wanted := range asked {
		at := slices.IndexFunc(rest, func(op lens.NamedOp) bool {
			for path, v := range wanted.Set {
				if written, ok := valueAt(op.Set, path); ok && !reflect.DeepEqual(written, v) {
					return false
				}
			}
			return op.ID == wanted.ID && op.Op == wanted.Op && (len(op.Set) == 0 || len(withoutLeftOut(wanted.Set, op)) > 0)
		})
		if at < 0 {
			made = append(made, lens.NamedOp{Op: lens.Update.String(), Collection: wanted.Collection, ID: wanted.ID})
		} else {
			made, rest = append(made, rest[at]), slices.Delete(rest, at, at+1)
		}
	}
	return made
}

// withoutLeftOut returns the values, by their paths, that an op still has as the client has made it.
func withoutLeftOut(asked map[string]any, made lens.NamedOp) map[string]any {
	kept := maps.Clone(asked)
	maps.DeleteFunc(kept, func(path string, v any) bool {
		_, isWritten := valueAt(made.Set, path)
		return made.Op == lens.Update.String() && !isWritten && (made.Parent == "" || v != any(made.Parent))
	})
	return kept
}

// checkLeftOut fails if an edit lacks a value, or has it only as a fill, although the device did not show it just before or after.
// It cannot judge if a change has arrived meanwhile, or if an earlier op of the edit has the same record.
func (d *device) checkLeftOut(edit *client.Edit, asked []lens.NamedOp, before []map[string]any, cursor uint64) error {
	for i, made := range madeOf(asked, edit) {
		kept := withoutLeftOut(asked[i].Set, made)
		for path, v := range asked[i].Set {
			base, hasBase := valueAt(made.Base, path)
			if _, isKept := kept[path]; isKept && !(made.Op == lens.Create.String() && hasBase && reflect.DeepEqual(base, v)) {
				continue
			}
			shows := func(record map[string]any) bool {
				held, _ := valueAt(record, path)
				if record == nil {
					return true // it may be there, and hidden by a delete
				}
				return reflect.DeepEqual(held, v)
			}
			isRepeat := func(op lens.NamedOp) bool { return op.ID == made.ID }
			// A deleted record may hold the number that the dice have drawn, but only once in a million times.
			if _, isNumber := v.(float64); isNumber && before[i] == nil && !slices.ContainsFunc(asked[:i], isRepeat) {
				if d.hiddenNumbers++; d.hiddenNumbers > 1 {
					return fmt.Errorf("%s left out %s = %v of %s, which it did not show, and has done so before", d.name, path, v, made.ID)
				}
			}
			if !shows(before[i]) && !shows(d.recordsOf(edit.Space, asked[i:i+1])[0]) && !slices.ContainsFunc(asked[:i], isRepeat) &&
				d.client.Space(edit.Space).Cursor() == cursor {
				return fmt.Errorf("%s left out %s = %v of %s, which it showed as %v", d.name, path, v, made.ID, before[i])
			}
		}
	}
	return nil
}

func valueAt(record map[string]any, path string) (v any, found bool) {
	first, rest, isNested := strings.Cut(path, ".")
	if v, found = record[first]; !isNested {
		return v, found
	}
	inner, _ := v.(map[string]any)
	return valueAt(inner, rest)
}
