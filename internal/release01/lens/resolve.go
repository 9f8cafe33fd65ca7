package lens

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// mintedIDBytes is how much of a hash makes the id of an item that came without one.
const mintedIDBytes = 12

// A NamedOp is an op that uses one version's names in place of slots, as the HTTP API does.
type NamedOp struct {
	Op         string `json:"op"`
	Collection string `json:"collection"` // for an item of a list, the list's path
	ID         string `json:"id"`
	Parent     string `json:"parent,omitempty"`
	Position   string `json:"position,omitempty"`
	// Set holds only the fields to change. It may nest, and its keys may hold dots. The item of a
	// scalar list has one field, "value".
	Set map[string]any `json:"set,omitempty"`
	// Base is shaped like Set, and holds the values that the author saw. A field that has one can merge
	// with a write that the author had not seen, and is not written if it is unchanged. Whatever else it holds is ignored.
	Base map[string]any `json:"base,omitempty"`

	// Lowering may mark the ops that it makes. guessed says that the base lacks a value which the author has not said that it saw.
	// disputed says that the op undoes what its author had missed, although no merge could tell.
	guessed, disputed bool
}

// Resolve turns names into slots. The result still has to pass [Translator.Validate]. The same
// input always gives the same ops, so a repeated request is the same edit. Its error is an [*Error].
//
// Null for an object clears each of its fields. A create may hold whole lists, whose items become
// creates of their own. An update may not: it could not say what to do with items that its writer
// has not seen.
func (t *Translator) Resolve(version uint32, named []NamedOp) ([]Op, error) {
	return t.ResolveIn(version, named, nil, false)
}

// ResolveIn is [Translator.Resolve] that can also lower ops (lower.go), against the records of a space.
// blind says that the author may not have seen those records.
func (t *Translator) ResolveIn(version uint32, named []NamedOp, space Space, blind bool) ([]Op, error) {
	return (&draft{Translator: t, version: version, named: named, under: space, blind: blind}).resolveAll()
}

// ResolveAmongDeleted is [Translator.ResolveIn] for a blind author who has named an item that no record shows. It also looks in the
// records that a delete hides, so that the edit is rejected as any other edit to one of those is, and can be applied again.
func (t *Translator) ResolveAmongDeleted(version uint32, named []NamedOp, space Space) ([]Op, error) {
	return (&draft{Translator: t, version: version, named: named, under: space, blind: true, amongDeleted: true}).resolveAll()
}

func (d *draft) resolveAll() ([]Op, error) {
	t, version, named := d.Translator, d.version, d.named
	if d.ops = make([]Op, 0, len(named)); t.version(version) == nil {
		return nil, invalid("version %d is not published", version)
	}
	for i := range named {
		n := &named[i]
		if t.shapeNamed(version, n.Collection) == nil && t.composite(version, n.Collection) == nil {
			return nil, invalid("version %d has no collection %s; it has %s",
				version, quote(n.Collection), t.collectionNames(version))
		}
		err := d.resolve(n)
		if rejection, ok := errors.AsType[*Error](err); ok {
			return nil, rejection
		} else if err != nil {
			return nil, invalid("op %d, on %s %s at version %d: %v", i+1, n.Collection, quote(n.ID), version, err)
		}
	}
	return d.ops, nil
}

func (t *Translator) collectionNames(version uint32) string {
	var names []string
	for _, table := range t.catalog.Version(version).Tables {
		names = append(names, table.Collection())
	}
	return strings.Join(slices.Compact(names), ", ")
}

// A resolver builds the op for one record, and names the ops for the items of its lists.
type resolver struct {
	*draft
	shape *shape
	op    Op
	base  map[string]any // of the named op
	items []NamedOp
	paths []string // of each item, for errors
}

// resolve adds the ops for n to the draft.
func (d *draft) resolve(n *NamedOp) error {
	kind := slices.Index(opNames[:], n.Op)
	if kind <= 0 {
		return fmt.Errorf("op must be create, update, delete or restore, not %s", quote(n.Op))
	}
	sh := d.shapeNamed(d.version, n.Collection)
	if sh == nil {
		lowered, err := d.lower(d.composite(d.version, n.Collection), *n)
		for i := 0; i < len(lowered) && err == nil; i++ {
			err = d.resolve(&lowered[i])
		}
		return err
	}
	if err := d.checkShown(sh, OpKind(kind), n.ID); err != nil {
		return err
	}
	r := resolver{draft: d, shape: sh, base: n.Base, op: Op{Kind: OpKind(kind), Table: sh.Slot, ID: n.ID}}
	if err := cmp.Or(r.object("", n.Set), r.place(n)); err != nil {
		return err
	}
	if r.op.Kind == Create {
		sh.fill(&r.op)
	}
	if sh.Part != nil {
		r.asPart()
	}
	slices.SortFunc(r.op.Sets, func(a, b Set) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Value, b.Value))
	})
	r.op.Sets = slices.Compact(r.op.Sets) // saying the same thing twice is harmless
	for i, set := range r.op.Sets {
		f := sh.bySlot[set.Slot]
		if seen, ok := lookUp(n.Base, f.path); ok && set.Base == "" { // a fill has its own
			base, err := value.Encode(seen)
			if err != nil {
				return fmt.Errorf("the base of %s: %w", f.path, err)
			}
			if OpKind(kind) != Delete || base != set.Value { // a delete of a part clears even what shows as clear
				r.op.Sets[i].Base = value.MakeDiff(base, set.Value)
			}
		}
	}
	if r.op.Kind == Update && !d.asksForZeros(&r.op) {
		r.op.Sets = WithoutFills(r.op.Sets) // a value that equals its base has only been sent back
	}
	if len(sh.siblings) > 1 { // validation cannot tell which of them was named
		if problem := sh.checkOp(&r.op, nil); problem != "" {
			return errors.New(problem)
		}
	}
	d.compareWithShown(sh, OpKind(kind), &r.op, n.Base)
	if n.guessed { // such a base does not show that the writer has missed its own edits
		r.op.Follows = MakeFollows(Followed{Seq: 1})
	}
	for i := 0; n.disputed && i < len(r.op.Sets); i++ {
		r.op.Dispute(r.op.Sets[i].Slot)
	}
	d.ops = append(d.ops, r.op)
	for i := range r.items {
		if err := d.resolve(&r.items[i]); err != nil {
			return fmt.Errorf("%s: %w", r.paths[i], err)
		}
	}
	return nil
}

// cleared returns a set that gives a field its default, or else its zero if it is required, or else null.
func (f *field) cleared() Set {
	blank := f.fallback
	if blank == value.Null && f.def.Required {
		blank, _ = value.Encode(f.def.Type.Zero())
	}
	return Set{Slot: f.id, Value: blank}
}

// asPart turns a create or a delete into an update, since the record belongs to another collection.
// To delete a part is to clear its fields.
func (r *resolver) asPart() {
	if r.op.Kind == Delete && r.op.Sets == nil {
		for _, f := range r.shape.fields {
			r.op.Sets = append(r.op.Sets, f.cleared())
		}
		r.op.Kind = Update
	} else if r.op.Kind == Create {
		r.op.Kind = Update
	}
}

// lookUp finds a field in an object that may nest, and whose keys may hold dots. Null for an object
// stands for null in each of its fields.
func lookUp(object map[string]any, path string) (v any, found bool) {
	for i := 0; i < len(path) && !found; i++ {
		if outer, ok := object[path[:i]]; ok && path[i] == '.' {
			inner, _ := outer.(map[string]any)
			v, found = lookUp(inner, path[i+1:])
			found = found || outer == nil
		}
	}
	if direct, ok := object[path]; ok {
		return direct, true
	}
	return v, found
}

// place sets the link and the order. On a delete or a restore they only describe the record.
func (r *resolver) place(n *NamedOp) error {
	sh := r.shape
	switch {
	case n.Parent != "" && sh.Link == nil:
		return fmt.Errorf("records of %s have no parent", sh.Name)
	case n.Position != "" && sh.List == nil:
		return fmt.Errorf("%s is not a list, so its records have no position", sh.Name)
	case r.op.Kind >= Delete:
		return nil
	}
	if n.Parent != "" {
		if err := r.set(sh.bySlot[sh.Link.Slot], n.Parent); err != nil {
			return err
		}
	}
	if n.Position != "" {
		return r.set(sh.bySlot[sh.List.Order], n.Position)
	}
	return nil
}

func (r *resolver) object(prefix string, object map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if err := r.member(prefix+key, object[key]); err != nil {
			return err
		}
	}
	return nil
}

// member resolves one path, which may name a field, a list or an object.
func (r *resolver) member(path string, v any) error {
	sh := r.shape
	if id, _ := v.(string); path == "id" || sh.Part != nil && sh.Part.Owner != "" && path == sh.Part.Owner {
		if id == r.op.ID {
			return nil
		} else if path == "id" {
			return errors.New("id cannot be changed")
		}
		return fmt.Errorf("%s must be the same as id, since each record of %s has one of these", path, sh.whole.Name)
	}
	if i := slices.IndexFunc(sh.fields, func(f *field) bool { return f.path == path }); i >= 0 {
		return r.set(sh.fields[i], v)
	}
	if i := slices.IndexFunc(sh.lists, func(l *shape) bool { return l.List.Path == path }); i >= 0 {
		return r.list(sh.lists[i], v)
	}
	prefix, paths := path+".", sh.paths()
	if !slices.ContainsFunc(paths, func(p string) bool { return strings.HasPrefix(p, prefix) }) {
		return fmt.Errorf("there is no field %s; there are %s", quote(path), strings.Join(paths, ", "))
	}
	switch v := v.(type) {
	case map[string]any:
		return r.object(prefix, v)
	case nil:
		r.clear(prefix)
		return nil
	}
	return fmt.Errorf("%s must be an object, not %s", path, quote(v))
}

// paths returns the paths of the fields and lists of sh.
func (sh *shape) paths() (paths []string) {
	for _, f := range sh.fields {
		paths = append(paths, f.path)
	}
	for _, list := range sh.lists {
		paths = append(paths, list.List.Path)
	}
	return paths
}

func (r *resolver) set(f *field, v any) error {
	raw, err := value.Encode(v)
	if err == nil && f.def.Type.Keyed && f.def.Type.Holds(raw) {
		raw, err = value.Encode(expr.Identify(raw.Decode(), ""))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	r.op.Sets = append(r.op.Sets, Set{Slot: f.id, Value: raw})
	return nil
}

// clear puts each field of an object back to its default, or null. Lists inside it stay.
func (r *resolver) clear(prefix string) {
	for _, f := range r.shape.fields {
		if strings.HasPrefix(f.path, prefix) {
			r.op.Sets = append(r.op.Sets, Set{Slot: f.id, Value: f.fallback})
		}
	}
}

// list turns a whole list into ops on its items.
func (r *resolver) list(list *shape, v any) error {
	path, form := list.List.Path, list.List.Form
	if r.op.Kind != Create && form == "" {
		return fmt.Errorf("%s is a list, and replacing it could remove items that you have not seen: "+
			"create, update or delete each item, with collection %q and parent %s", path, list.Name, quote(r.op.ID))
	}
	sets, err := list.asItems(v)
	if err != nil {
		return err
	}
	w := wholeList{shape: list, parent: r.op.ID, wanted: sets, creates: r.op.Kind == Create}
	if !w.creates || list.needsPresentItems(sets) && r.look() == nil && r.Record(r.op.Table, r.op.ID).Status() == Live {
		if seen, said := lookUp(r.base, path); said {
			if w.base, err = list.asItems(seen); err != nil {
				return fmt.Errorf("the base: %w", err)
			}
		}
		items, err := r.replace(&w)
		r.items, r.paths = append(r.items, items...), append(r.paths, slices.Repeat([]string{path}, len(items))...)
		return err
	}
	equals := map[string]int{}
	for i, set := range sets {
		id, named := set["id"].(string)
		if !named && form == schema.AsFirst {
			id = firstID(list, r.op.ID, func(string) bool { return false })
		} else if !named {
			first := r.contentID(list, r.op.ID, 0, set)
			id = r.contentID(list, r.op.ID, equals[first], set)
			equals[first]++
		} else {
			id, set = r.copyIfTaken(&w, id, set)
		}
		r.items = append(r.items, NamedOp{Op: Create.String(), Collection: list.Name, ID: id, Parent: r.op.ID, Set: set})
		r.paths = append(r.paths, fmt.Sprint(path, ".", i))
	}
	return nil
}

func mintID(list *shape, parent string, index int) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%d/%s", list.Slot, index, parent))
	return hex.EncodeToString(sum[:mintedIDBytes])
}
