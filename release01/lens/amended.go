package lens

import (
	"math"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/schema/itemwise"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
)

// A write to converted items may have been made under a lens that has since been amended, even if it is logged after the
// amendment. So a lens over items keeps its former functions, and a merge asks which of them the write's base fits.

// A form is what one direction of a lens over items has been from some entry of the catalog on.
type form struct {
	since int
	run   function // is nil if that is the present function
}

// compileFormer gives both directions of a lens over items all their forms, oldest first.
func (t *Translator) compileFormer(version uint32, l *schema.Lens, up, down *hop) error {
	for n, e := range t.catalog.Entries() {
		if e.Version == nil || e.Number != version || l.Items == nil {
			continue
		}
		for _, was := range e.Version.Lenses {
			if !slices.Equal(was.Introduces, l.Introduces) {
				continue
			}
			forth, back := form{since: n}, form{since: n}
			if !reflect.DeepEqual(was.Up, l.Up) || !reflect.DeepEqual(was.Down, l.Down) {
				wasUp, wasDown, err := itemwise.Compile(&was, up.from[0].def.Type, up.to[0].def.Type)
				if err != nil {
					return err
				}
				forth.run, back.run = wasUp.Run, wasDown.Run
			}
			up.forms, down.forms = append(up.forms, forth), append(down.forms, back)
		}
	}
	return nil
}

// former returns the function that a hop had just before an entry of the catalog, or else its first. That is nil if it is the present one.
func (h *hop) former(entry int) (run function) {
	for i, f := range h.forms {
		if i == 0 || f.since < entry {
			run = f.run
		}
	}
	return run
}

// amendments returns what the items beyond each amended lens of the family come to in the cell's slot, now and before each amendment.
func (t *trial) amendments() (all []threeway.Amendment) {
	var entries []int
	for _, h := range t.own.route {
		for i := 1; i < len(h.forms) && slices.Contains(t.items, h.to[0]); i++ {
			entries = append(entries, h.forms[i].since)
		}
	}
	slices.Sort(entries)
	entries = slices.Compact(entries)
	for _, h := range t.own.route {
		for _, entry := range entries {
			if slices.Contains(t.items, h.to[0]) && h.back.former(entry) != nil {
				all = append(all, threeway.Amendment{Now: t.bringBack(h, math.MaxInt), Former: t.bringBack(h, entry)})
			}
		}
	}
	return all
}

// bringBack returns what the items beyond a hop come to in the cell's slot, by the lenses as they were just before an entry of the catalog.
func (t *trial) bringBack(h *hop, entry int) any {
	v, _ := t.at(t.before, h.to[0]).value.([]any)
	for v != nil {
		in, out, run := make([]any, len(h.to)), make([]any, len(h.from)), h.back.former(entry)
		if in[0] = v; run == nil {
			run = h.back.run
		}
		run(in, out)
		earlier := t.own.route[:slices.Index(t.own.route, h)]
		i := slices.IndexFunc(earlier, func(nearer *hop) bool { return nearer.to[0] == h.from[0] })
		if v, _ = out[0].([]any); i < 0 {
			break
		}
		h = earlier[i]
	}
	return v
}

// amend returns the cell's change as its author would have made it under the present lenses, and a trial of the record with
// the ids that the author knows. That is nil if no lens of the family has been amended.
func (t *trial) amend(base, ours any) (threeway.Amended, *trial) {
	amendments := t.amendments()
	if len(amendments) == 0 {
		return threeway.Amended{}, nil
	}
	change, amended := threeway.Amend(base, t.at(t.before, t.own).value, ours, amendments), *t
	amended.before = slices.Clone(t.before)
	for _, s := range t.items {
		if items, _ := t.at(t.before, s).value.([]any); s.def.Type.Keyed && change.IDs != nil && len(items) == len(change.IDs) {
			items = slices.Clone(items)
			for i, id := range change.IDs {
				items[i] = withID(items[i], id)
			}
			amended.before[slices.Index(t.from, s)].value = items
		}
	}
	return change, &amended
}

// mergeAmended is [trial.mergeItems] for that change.
func (t *trial) mergeAmended(base, ours any) (after world, clashed, ok bool) {
	change, amended := t.amend(base, ours)
	if amended == nil {
		return t.mergeItems()
	}
	amended.base = t.write(amended.before, t.own, change.Base)
	amended.ours = t.write(amended.base, t.own, change.Ours)
	after, clashed, ok = amended.mergeItems()
	return after, clashed || change.InDoubt, ok
}
