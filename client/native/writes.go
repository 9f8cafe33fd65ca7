package native

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A written is an edit that is on disk, and for a save the record from which the next one starts.
type written struct {
	edit *client.Edit
	next *client.Record
}

func wrote(e *client.Edit, err error) (written, error) { return written{edit: e}, err }

// writing makes a verb that reports an edit, and then waits for its verdict.
func writing(write func(*call) (written, error)) func(*call) (any, error) {
	return func(c *call) (any, error) {
		w, err := write(c)
		if err != nil {
			return nil, err
		}
		described := describe(w.edit)
		described.Next, c.Ops, c.Set = w.next, nil, nil // the wait may last for weeks
		if err := c.send(described); err != nil {
			return nil, err
		}
		c.yield()
		return w.edit.Wait(c.ctx)
	}
}

func (c *call) edit() (written, error) {
	named := make([]lens.NamedOp, len(c.Ops))
	for i, o := range c.Ops {
		named[i] = lens.NamedOp{Op: o.Op, Collection: o.Collection, ID: o.ID, Parent: o.Parent, Set: c.fieldsOf(&o), Increment: o.Increment, Recount: o.Recount}
		if o.isTypedCreate() {
			var err error
			if named[i].Set, err = c.createdFields(&o); err != nil {
				return written{}, err
			}
		}
		if o.Shown != nil {
			named[i].Base, named[i].View = o.Shown.Fields, o.Shown.View
		}
	}
	return wrote(c.space().Edit(named...))
}

func (o *op) isTypedCreate() bool { return o.Op == lens.Create.String() && o.Unchanged != nil }

// createdFields returns what a typed create writes. The host leaves out each field that has its default, null or an empty list, since
// it cannot tell whether the app gave that. If a live record has another value there, either to write it or to leave it out could lose
// a value, so the create is refused. The app says that it means the value by setting it in the same edit.
func (c *call) createdFields(o *op) (map[string]any, error) {
	t, err := c.translator()
	if err != nil {
		return nil, err
	}
	sh := t.ShapeNamed(c.version.Number, o.Collection)
	if sh == nil {
		return o.Set, nil
	}
	fields := c.withWholeEntries(sh, o.Set, o.Unchanged)
	live, _ := c.space().Get(o.Collection, o.ID)
	for _, path := range typedPaths(sh) {
		fallback, present := lens.ValueAt(o.Unchanged, path), lens.ValueAt(live, path)
		given, isSet := c.lastSet(o, path)
		if _, isOwn := lens.LookUp(o.Set, path); live == nil && isSet && !isOwn && reflect.DeepEqual(given, fallback) {
			fields = lens.WithValue(fields, path, given) // to set it would change nothing here, but the server may have the record
		}
		if items, isList := present.([]any); present == nil || isList && len(items) == 0 && fallback == nil {
			continue
		} else if !reflect.DeepEqual(fallback, present) && !isSet {
			reason := fmt.Sprintf("%s %q exists, and create cannot tell whether to reset its %s to the default: use set or update", o.Collection, o.ID, path)
			return nil, &lens.Error{Code: lens.Invalid, Reason: reason}
		}
	}
	return fields, nil
}

// lastSet returns the last value that the edit gives a field of an op's record, other than through a form.
func (c *call) lastSet(o *op, path string) (_ any, isSet bool) {
	for _, by := range slices.Backward(c.Ops) {
		if v, isGiven := lens.LookUp(by.Set, path); isGiven && by.Collection == o.Collection && by.ID == o.ID && by.Shown == nil {
			return v, true
		}
	}
	return nil, false
}

// typedPaths returns those of a collection's fields and lists, but for the fields that get a value without the app's giving one.
func typedPaths(sh *lens.Shape) (paths []string) {
	for _, f := range sh.Shown {
		if !f.IsStarted() && f.Slot.ID != sh.Position {
			paths = append(paths, f.Path)
		}
	}
	for _, list := range sh.Lists {
		paths = append(paths, list.List.Path)
	}
	return paths
}

func (c *call) save() (written, error) {
	if len(c.Ops) != 1 || !c.Ops[0].isSave() {
		return written{}, &failure{badRequest, "a save is one update that only sets fields, with the record that was shown"}
	}
	o := c.Ops[0]
	e, next, err := c.space().Save(o.Collection, *o.Shown, c.fieldsOf(&o))
	return written{e, &next}, err
}

// isSave reports whether [client.Space.Save] would do all that the op says.
func (o *op) isSave() bool {
	onlySets := o.Op == lens.Update.String() && o.Parent == "" && len(o.Increment)+len(o.Recount) == 0
	return onlySets && o.Shown != nil && o.ID == o.Shown.ID()
}

// fieldsOf returns an op's Set, with whatever the user has left alone spelled as it was shown.
func (c *call) fieldsOf(o *op) map[string]any {
	if o.Shown == nil || o.Unchanged == nil {
		return o.Set
	}
	fields, _ := respell(o.Shown.Fields, o.Unchanged, o.Set).(map[string]any)
	shown := map[string]bool{}
	for _, each := range c.Ops {
		if each.Shown != nil {
			collectIDs(each.Shown.Fields, shown)
		}
	}
	isKnown := func(list, id string) bool { return shown[id] || c.hasEntry(list, id) }
	return sparing{c.version, isKnown}.object(o.Collection, "", fields, false)
}

// hasEntry reports whether the device has an entry of a list, in any record, even if it has been removed.
func (c *call) hasEntry(list, id string) bool {
	if id == "" {
		return false
	} else if live, _ := c.space().Get(list, id); live != nil {
		return true
	}
	removed, _ := c.space().Count(list, query.Query{Where: query.Where{"id": id}, Deleted: true})
	return removed > 0
}

// withWholeEntries returns the fields of a typed create, in which each entry that the device has already is as the whole record gives it.
// Its nulls and defaults are then not what a new entry would get anyway.
func (c *call) withWholeEntries(sh *lens.Shape, fields, whole map[string]any) map[string]any {
	for _, list := range sh.Lists {
		entries, _ := lens.ValueAt(fields, list.List.Path).([]any)
		wholes, _ := lens.ValueAt(whole, list.List.Path).([]any)
		if len(entries) == 0 || len(entries) != len(wholes) || list.List.Scalar {
			continue
		}
		entries = slices.Clone(entries)
		for i := range entries {
			entry, _ := entries[i].(map[string]any)
			all, _ := wholes[i].(map[string]any)
			if id, _ := entry["id"].(string); c.hasEntry(list.Name, id) {
				entries[i] = sparing{c.version, c.hasEntry}.object(list.Name, "", all, false)
			} else if entry != nil {
				entries[i] = c.withWholeEntries(list, entry, all)
			}
		}
		fields = lens.WithValue(fields, list.List.Path, entries)
	}
	return fields
}

func collectIDs(v any, ids map[string]bool) {
	object, _ := v.(map[string]any)
	items, _ := v.([]any)
	if id, ok := object["id"].(string); ok {
		ids[id] = true
	}
	for _, inner := range slices.AppendSeq(slices.Clip(items), maps.Values(object)) {
		collectIDs(inner, ids)
	}
}

// sparing leaves the null fields out of the entries that are new, as a host's create does. Its types have null for
// a field that the app has not given, which may start from a formula.
type sparing struct {
	version *schema.Version
	isKnown func(list, id string) bool
}

// object returns a copy of the fields of a record whose paths have a prefix.
func (s sparing) object(collection, prefix string, fields map[string]any, isNew bool) map[string]any {
	table, result := s.version.Table(collection), maps.Clone(fields)
	for name, v := range fields {
		path := prefix + name
		inner, isObject := v.(map[string]any)
		entries, isArray := v.([]any)
		switch {
		case table == nil:
		case table.Field(path) != nil:
			if v == nil && isNew {
				delete(result, name)
			}
		case isObject:
			result[name] = s.object(collection, path+".", inner, isNew)
		case isArray:
			entries = slices.Clone(entries)
			for i, entry := range entries {
				if entry, ok := entry.(map[string]any); ok {
					id, _ := entry["id"].(string)
					entries[i] = s.object(collection+"."+path, "", entry, !s.isKnown(collection+"."+path, id))
				}
			}
			result[name] = entries
		}
	}
	return result
}

// respell undoes what a host's types do to a value, such as giving null for a field that is missing, which would be saved as a change.
// The host was given shown, made before of it, and has changed that to after.
func respell(shown, before, after any) any {
	if reflect.DeepEqual(before, after) {
		return shown
	}
	switch after := after.(type) {
	case map[string]any:
		shown, _ := shown.(map[string]any)
		before, _ := before.(map[string]any)
		result := make(map[string]any, len(after))
		for name, value := range after {
			_, wasShown := shown[name]
			if old, wasThere := before[name]; !wasThere {
				result[name] = value
			} else if wasShown || !reflect.DeepEqual(old, value) {
				result[name] = respell(shown[name], old, value)
			}
		}
		for name, value := range shown {
			_, wasThere := before[name]
			if _, isThere := after[name]; !wasThere && !isThere {
				result[name] = value
			}
		}
		return result
	case []any:
		shown, _ := shown.([]any)
		before, _ := before.([]any)
		result := slices.Clone(after)
		for i, was := range origins(before, after) {
			if was >= 0 && len(shown) == len(before) {
				result[i] = respell(shown[was], before[was], after[i])
			}
		}
		return result
	}
	return after
}

// origins returns the index that each item had, or -1. An object that has left its place is known by its id, or else by its value.
func origins(before, after []any) []int {
	first := make(map[string]int, len(before))
	for i, item := range slices.Backward(before) {
		first[identity(item)] = i
	}
	found := make([]int, len(after))
	for i, item := range after {
		_, isObject := item.(map[string]any)
		if i < len(before) && reflect.DeepEqual(before[i], item) {
			found[i] = i
		} else if was, ok := first[identity(item)]; ok && isObject {
			found[i] = was
		} else {
			found[i] = -1
		}
	}
	return found
}

func identity(item any) string {
	object, _ := item.(map[string]any)
	if id, ok := object["id"].(string); ok {
		return "#" + id
	}
	text, _ := json.Marshal(item) // it came as JSON
	return string(text)
}

func (c *call) move() (written, error) {
	return wrote(c.space().QueueMove(c.Collection, c.Record, c.To, c.Set))
}

func (c *call) retry() (w written, err error) {
	err = c.withEdit(c.client.Rejected(), func(e *client.Edit) error {
		w, err = wrote(c.client.Retry(e))
		return err
	})
	return w, err
}

func (c *call) dismiss() (any, error) {
	return nil, c.withEdit(append(c.client.Rejected(), c.client.Aside()...), c.client.Dismiss)
}

func (c *call) resend() (any, error)   { return nil, c.withEdit(c.client.Aside(), c.client.Resend) }
func (c *call) setAside() (any, error) { return nil, c.withEdit(c.client.Pending(), c.client.SetAside) }

func (c *call) withEdit(listed []*client.Edit, use func(*client.Edit) error) error {
	for _, e := range listed {
		if keyOf(e) == c.Key {
			return use(e)
		}
	}
	return &failure{notListed, "the edit is no longer listed"}
}

func (c *call) keep() (w written, err error) {
	err = c.withConflict(func(found client.Conflict) error {
		w, err = wrote(c.client.Keep(found, client.Side(c.Lost)))
		return err
	})
	return w, err
}

func (c *call) dismissConflict() (any, error) { return nil, c.withConflict(c.client.DismissConflict) }

func (c *call) withConflict(use func(client.Conflict) error) error {
	for _, found := range c.client.Conflicts() {
		if conflictKey(found) == c.Key {
			return use(found)
		}
	}
	return &failure{notListed, "the conflict has been settled, or has changed since it was listed"}
}
