package lower

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file lowers a write of a whole list to ops on its entries. It does so against the list as its author saw it,
// so the write leaves alone any entry that the author had not heard of.

// mintedIDBytes is how much of a hash makes the id of an entry that came without one.
const mintedIDBytes = 12

// A wholeList is a write of one parent's list. Each entry is given as an op's set.
type wholeList struct {
	*lens.Shape
	parent string
	wanted []map[string]any
	// base is the list as the author says that it saw it, or nil if it does not say.
	base []map[string]any
	// creates says that the write is in a create of a record which turns out to exist.
	creates bool
	// isRecalled says that a program's cursor tells which entries it saw, and that its base does not say otherwise.
	isRecalled bool
}

// An entryOp is an op on an entry of a whole list, with the path by which errors name it.
type entryOp struct {
	step
	path string
}

// entries returns the ops for the whole lists that the named op has.
func (b *builder) entries() (ops []entryOp, err error) {
	for _, list := range b.lists {
		path := list.List.Path
		said, isSaid := lens.LookUp(b.name.Base, path)
		if b.kind != lens.Create && !b.name.inCreate && list.List.Form == "" && !isSaid && b.saw == nil {
			return nil, fmt.Errorf("%s is a list, and replacing it could remove items that you have not seen: "+
				"create, update or delete each item, with collection %q and parent %s", path, list.Name, lens.Quote(b.op.ID))
		}
		w := wholeList{Shape: list.Shape, parent: b.op.ID, creates: b.kind == lens.Create || b.name.inCreate}
		if w.wanted, err = asEntries(list.Shape, list.value); err != nil {
			return nil, err
		} else if err := w.checkIDs(); err != nil {
			return nil, err
		}
		w.isRecalled = b.knewOf(b.op.Key) && !b.wasGone()
		if b.kind == lens.Create && !(b.Space != nil && (b.isOnShow(b.seen().Record(b.op.Table, b.op.ID)) || b.knew().Record(b.op.Table, b.op.ID).IsLive())) {
			ops = append(ops, b.createEntries(&w)...)
			continue
		} else if b.Space == nil {
			return nil, ErrNeedsRecords
		}
		if isSaid {
			if w.base, err = asEntries(list.Shape, said); err != nil {
				return nil, fmt.Errorf("the base: %w", err)
			}
		} else if err := b.checkSeenIsBack(path); err != nil {
			return nil, err
		}
		if b.IsResent && b.removesLostEntry(&w) {
			return nil, &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("the base has an item of %s that has yet to return after the restore", path)}
		}
		for _, n := range b.replace(&w) {
			ops = append(ops, entryOp{n, path})
		}
	}
	return ops, nil
}

// removesLostEntry reports whether a write leaves out an entry of its base that the list has never had. No op could remove that.
func (d *draft) removesLostEntry(w *wholeList) bool {
	had := map[string]int{}
	for id, r := range d.now().Children(w.Slot, w.Link.Slot, w.parent) {
		if fields, _ := d.DocumentOf(w.Shape, lens.Subject{ID: id, Record: r, Src: d.now()}); r.Deleted() {
			had[contentOf(w.Shape, fields)]++
		}
	}
	for _, fields := range w.wanted {
		had[contentOf(w.Shape, fields)]++
	}
	found, _ := w.pairEntries(w.base, d.entriesIn(w, d.now()))
	for i, fields := range w.base {
		isNamed := func(other map[string]any) bool { return other["id"] == fields["id"] }
		content := contentOf(w.Shape, fields)
		switch {
		case !isAnonymous(fields):
			if !d.now().Record(w.Slot, text(fields["id"])).Exists() && !slices.ContainsFunc(w.wanted, isNamed) {
				return true
			}
		case found[i] < 0 && had[content] == 0 && w.List.Form != schema.AsFirst:
			return true
		}
	}
	return false
}

func isAnonymous(fields map[string]any) bool {
	_, named := fields["id"].(string)
	return !named
}

// checkIDs refuses a list in which two entries have one id.
func (w *wholeList) checkIDs() error {
	met := map[string]bool{}
	for _, fields := range w.wanted {
		id := text(fields["id"])
		if met[id] && id != "" {
			return fmt.Errorf("two items of %s have the same id, %s", w.Name, lens.Quote(id))
		}
		met[id] = true
	}
	return nil
}

// asEntries returns the entries of a whole list, each as an op's set.
func asEntries(sh *lens.Shape, v any) ([]map[string]any, error) {
	if sh.List.Form == schema.AsFirst && v != nil {
		v = []any{v}
	}
	raw, err := value.Encode(v)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sh.List.Path, err)
	}
	values, ok := raw.Decode().([]any)
	if !ok && v != nil {
		return nil, fmt.Errorf("%s must be a list, not %s", sh.List.Path, lens.Quote(v))
	}
	sets := make([]map[string]any, len(values))
	for i, v := range values {
		if sh.List.Scalar {
			sets[i] = map[string]any{sh.Shown[0].Path: v}
		} else if sets[i], ok = v.(map[string]any); !ok {
			return nil, fmt.Errorf("%s.%d must be an object, not %s", sh.List.Path, i, lens.Quote(v))
		}
	}
	return sets, nil
}

// createEntries returns the creates for the list of a new record. A program may post one create twice, so its entries take their
// ids from their content. A device never lowers an edit twice, so its entries are its own.
func (d *draft) createEntries(w *wholeList) (ops []entryOp) {
	equals, salt := map[string]int{}, ""
	if !d.Program && d.Seed != 0 {
		salt = fmt.Sprint("/", d.nextSeed())
	}
	placed := make([]string, len(w.wanted))
	if d.Space != nil && slices.ContainsFunc(w.wanted, func(set map[string]any) bool {
		r := d.now().Record(w.Slot, text(set["id"]))
		return r.Exists() && r.Text(w.Link.Slot) != w.parent // it may move here, with an old position
	}) {
		placed = numbered(len(placed))
	}
	for i, set := range w.wanted {
		id, named := set["id"].(string)
		if !named && w.List.Form == schema.AsFirst {
			id = firstID(w.Shape, w.parent, func(string) bool { return false })
		} else if content := expr.ToJSON(set); !named {
			id = mintID(w.Shape, w.parent+salt+content, equals[content])
			equals[content]++
		}
		for _, n := range d.arrival(w, id, set) {
			d.noteID(w, i, n.ID)
			if n.Position = placed[i]; n.Op != lens.Restore.String() || d.now().Record(w.Slot, n.ID).Text(w.Link.Slot) != w.parent { // a repeated create brings nothing back
				ops = append(ops, entryOp{n, fmt.Sprint(w.List.Path, ".", i)})
			}
		}
	}
	return ops
}

func (d *draft) noteID(w *wholeList, at int, id string) {
	if key := (lens.Key{Table: w.Slot, ID: w.parent}); d.EntryIDs != nil {
		if len(d.EntryIDs[key]) != len(w.wanted) {
			d.EntryIDs[key] = make([]string, len(w.wanted))
		}
		d.EntryIDs[key][at] = id
	}
}

// WithEntryIDs returns a value that an author has given a list of a record, in which each entry has the id that [Edit] noted for it.
func WithEntryIDs(ids map[lens.Key][]string, list *lens.Shape, parent string, given any) any {
	entries, isArray := given.([]any)
	if noted := ids[lens.Key{Table: list.Slot, ID: parent}]; isArray && !list.List.Scalar && len(noted) == len(entries) {
		entries = slices.Clone(entries)
		for i, id := range noted {
			if fields, ok := entries[i].(map[string]any); ok && id != "" {
				fields = lens.WithValue(fields, "id", id)
				for _, inner := range list.Lists {
					if v, isGiven := lens.LookUp(fields, inner.List.Path); isGiven {
						fields = lens.WithValue(fields, inner.List.Path, WithEntryIDs(ids, inner, id, v))
					}
				}
				entries[i] = fields
			}
		}
		return entries
	}
	return given
}

func mintID(list *lens.Shape, parent string, index int) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%d/%s", list.Slot, index, parent))
	return hex.EncodeToString(sum[:mintedIDBytes])
}

// replace returns the ops for a write of a whole list.
func (d *draft) replace(w *wholeList) (ops []step) {
	d.nameCopies(w)
	seen := d.seenEntries(w)
	if w.List.Form == schema.AsFirst {
		ops = d.replaceFirst(w, seen)
		for i := range ops {
			ops[i].byBase = len(w.base) > 0 && isAnonymous(w.base[0]) && !w.isRecalled
		}
		return ops
	}
	found, doubted := w.pairEntries(w.wanted, seen)
	for i, fields := range w.wanted { // another record's entry stands for the copy that an earlier write has made of it
		if id, named := fields["id"].(string); named && found[i] < 0 {
			if copied, set := d.copyIfTaken(w, id, fields); copied != id {
				if at := slices.IndexFunc(seen, func(s seenEntry) bool { return s.id == copied }); at >= 0 && !slices.Contains(found, at) {
					found[i], w.wanted[i] = at, set
				}
			}
		}
	}
	stays, removed := make([]bool, len(seen)), map[string][]string{}
	placers, astray := map[int]int{}, 0 // by entry, the op that can give it a position
	if d.Program && w.base == nil && slices.Contains(found, items.Unpaired) {
		removed = d.unseenRemovals(w)
	}
	var dropped []map[string]any
	for i, fields := range w.wanted {
		var was seenEntry
		if found[i] >= 0 {
			was, stays[found[i]] = seen[found[i]], true
		}
		isGuess := slices.Contains(doubted, found[i])
		switch id := text(fields["id"]); {
		case was.isListed() && w.creates && !isGuess && (!d.Program || w.base == nil && !w.isRecalled):
			ops = append(ops, step{NamedOp: lens.NamedOp{Op: lens.Create.String(), Collection: w.Name, ID: was.id, Parent: w.parent, Set: fields}})
		case was.fields != nil && !was.isListed() && len(changesIn(w.Shape, was.fields, "", fields)) == 0:
			continue // a colleague has removed it, and the author has not worked on it
		case was.id != "": // in the list, out of sight, or where the entry now is
			ops = append(ops, w.change(was.id, was.fields, fields))
		case id != "":
			ops = append(ops, d.arrival(w, id, fields)...)
		case len(removed[contentOf(w.Shape, fields)]) > 0: // to restore it is a conflict with its remover
			ids := removed[contentOf(w.Shape, fields)]
			ops, removed[contentOf(w.Shape, fields)] = append(ops, d.arrival(w, ids[0], fields)...), ids[1:]
		default:
			if was.fields != nil {
				dropped = append(dropped, was.fields)
			}
			id = mintID(w.Shape, fmt.Sprint(w.parent, "/", d.nextSeed()), i)
			ops = append(ops, step{NamedOp: lens.NamedOp{Op: lens.Create.String(), Collection: w.Name, ID: id, Parent: w.parent, Set: fields}})
		}
		n := &ops[len(ops)-1]
		d.noteID(w, i, n.ID)
		if n.isGuess = isGuess; was.isListed() || n.Parent != "" {
			placers[i] = len(ops) - 1
		}
		if found[i] < 0 && d.now().Record(w.Slot, n.ID).Exists() {
			astray = i + 1
		}
	}
	placed := positions(found, seen, astray, d.hasHeldOrder(w, found))
	for i, at := range placers {
		ops[at].Position = placed[i]
	}
	var kept []string
	for at, was := range seen {
		switch {
		case stays[at] && was.isListed():
			kept = append(kept, was.id)
		case stays[at]:
		case !was.isListed() && d.wasTakenAway(w, was.id):
			n := w.removal(was.id, was.fields)
			n.missed = []lens.Exception{{Slot: w.Link.Slot}}
			ops = append(ops, n)
		case !was.isListed():
			dropped = append(dropped, was.fields)
		case was.isSure && !d.movesAway(w, was.id):
			n := w.removal(was.id, was.fields)
			n.isGuess = slices.Contains(doubted, at)
			ops = append(ops, n)
		}
	}
	return append(ops, d.overrule(w, kept, dropped)...)
}

// replaceFirst writes or deletes the first entry that its author saw, and leaves the others. A new one has an id that any
// writer would give it, so that two who both find the list empty make one entry, and not two.
func (d *draft) replaceFirst(w *wholeList, seen []seenEntry) []step {
	var id string
	var was map[string]any
	if len(seen) > 0 {
		id, was = seen[0].id, seen[0].fields
	}
	if len(w.base) > 0 {
		if was = w.base[0]; !isAnonymous(was) && d.seen().Record(w.Slot, text(was["id"])).Exists() {
			id = text(was["id"])
		}
	} else if w.base != nil { // the author saw no entry, and so none of its values
		was = map[string]any{}
		for _, f := range w.Shown {
			was[f.Path] = nil
		}
	}
	switch {
	case w.base != nil && lens.Same(w.base, w.wanted):
		return nil
	case id != "" && len(w.wanted) > 0:
		return []step{w.change(id, was, w.wanted[0])}
	case id != "" && w.List.Scalar && was[w.Shown[0].Path] == nil:
		return nil // an entry whose one field is null shows as null, so to send that back is not to remove it
	case id != "" && w.List.Scalar && w.Shown[0].Def.Nullable() && d.hiddenSlots(w.Shape, id) != nil: // it stays for its other values
		return []step{w.change(id, was, map[string]any{w.Shown[0].Path: nil})}
	case id != "" && !d.movesAway(w, id):
		n := w.removal(id, was)
		n.isGuess = w.List.Scalar // whoever clears a plain value does not know that there is more to its entry
		return []step{n}
	case len(w.wanted) == 0:
		return nil
	}
	if id = text(w.wanted[0]["id"]); id != "" {
		return d.arrival(w, id, w.wanted[0])
	}
	id = firstID(w.Shape, w.parent, func(id string) bool {
		r := d.seen().Record(w.Slot, id)
		return r.Exists() && (r.Deleted() || r.Text(w.Link.Slot) != w.parent || !d.Meets(w.Shape, lens.Subject{ID: id, Record: r, Src: d.seen()}))
	})
	n := step{NamedOp: lens.NamedOp{Op: lens.Create.String(), Collection: w.Name, ID: id, Parent: w.parent, Set: w.wanted[0]}}
	if !d.Program && d.saw != nil && d.now().Record(w.Slot, id).Exists() { // it has come since the form was opened
		n.missed = []lens.Exception{{}}
	}
	return []step{n}
}

// firstID returns the id for a new first entry of a list: "ada~4100", or else "ada~4100-1" and so on.
func firstID(list *lens.Shape, parent string, taken func(id string) bool) string {
	stem := fmt.Sprint(parent, lens.DerivedMark, list.Slot)
	id := stem
	for n := 1; taken(id); n++ {
		id = fmt.Sprint(stem, "-", n)
	}
	return id
}

// change returns an update of those fields of an entry that the author has changed.
func (w *wholeList) change(id string, was, wanted map[string]any) step {
	n := step{NamedOp: lens.NamedOp{Op: lens.Update.String(), Collection: w.Name, ID: id, Set: changesIn(w.Shape, was, "", wanted)}, inCreate: w.creates}
	if w.base != nil {
		n.Base = was
	}
	return n
}

// removal returns a delete of an entry, with what the author says that it saw of that.
func (w *wholeList) removal(id string, was map[string]any) step {
	n := w.change(id, was, nil)
	n.Op = lens.Delete.String()
	return n
}

// changesIn returns, by path, those of some values of a record that it did not have. Their own paths follow a prefix.
func changesIn(sh *lens.Shape, was map[string]any, prefix string, wanted map[string]any) map[string]any {
	set := map[string]any{}
	for key, v := range wanted {
		path := prefix + key
		if old, isKnown := lens.LookUp(was, path); path == "id" || isKnown && lens.Same(v, old) {
			continue
		} else if inner, _ := v.(map[string]any); len(inner) > 0 && !slices.Contains(pathsOf(sh), path) {
			maps.Copy(set, changesIn(sh, was, path+".", inner))
		} else {
			set[path] = v
		}
	}
	return set
}
