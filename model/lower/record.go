package lower

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A builder makes the op for one record.
type builder struct {
	*draft
	shape *lens.Shape
	kind  lens.OpKind
	name  *step
	op    lens.Op

	given []given
	lists []givenList
	// repeats is set once the named op is found to repeat something that is on show.
	repeats bool
	// shown has the record's values, once they have been read. It stays nil if the author saw no record.
	shown  lens.Values
	born   uint64
	isRead bool
}

// given is a value that a named op has for a field.
type given struct {
	*lens.Field
	value any
}

type givenList struct {
	*lens.Shape
	value any
}

func (d *draft) newBuilder(sh *lens.Shape, kind lens.OpKind, n *step) *builder {
	op := lens.Op{Address: lens.Address{Key: lens.Key{Table: sh.Slot, ID: n.ID}}, Create: kind == lens.Create && sh.Part == nil, Needs: n.needs, Seen: lens.Sight{Except: n.missed}}
	return &builder{draft: d, shape: sh, kind: kind, name: n, op: op}
}

func (b *builder) build() error {
	sh := b.shape
	if err := cmp.Or(b.object("", b.name.Set), b.place()); err != nil {
		return err
	}
	switch {
	case b.kind >= lens.Delete && len(b.given)+len(b.lists) > 0:
		return errors.New("only create and update can set fields")
	case b.kind == lens.Delete && sh.Part != nil: // the record belongs to another collection, so this only clears its fields
		for _, f := range sh.Shown {
			b.given = append(b.given, given{f, clearedValue(f)})
		}
	case b.kind == lens.Delete:
		b.op.Writes = []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.True}, Base: value.MakeDiff(lens.False, lens.True)}}
		b.noteUnseen()
	case b.kind == lens.Restore:
		b.op.Writes = []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.False}, Base: value.MakeDiff(lens.True, lens.False)}}
	}
	slices.SortStableFunc(b.given, func(x, y given) int { return cmp.Compare(x.ID, y.ID) })
	// To say the same thing twice is harmless.
	b.given = slices.CompactFunc(b.given, func(x, y given) bool { return x.Field == y.Field && equal(x.value, y.value) })
	for i, g := range b.given {
		if i > 0 && g.Field == b.given[i-1].Field {
			return fmt.Errorf("%s is set twice", g.Path)
		} else if err := b.write(g); err != nil {
			return fmt.Errorf("%s: %w", g.Path, err)
		}
	}
	if err := b.sums(); err != nil {
		return err
	}
	if b.kind == lens.Update && b.repeats && !b.Program && !b.isForm() {
		b.restate()
	} else if b.kind == lens.Create {
		sh.Fill(&b.op)
	}
	if b.wasGone() {
		b.op.Seen.Except = append(b.op.Seen.Except, lens.Exception{})
	}
	if b.op.Create && len(sh.Siblings) > 1 {
		b.op.Through = sh.Identity()
	}
	slices.SortFunc(b.op.Writes, func(x, y lens.Write) int { return cmp.Compare(x.Slot, y.Slot) })
	if b.noteWholeCopy(); b.name.isGuess {
		b.noteGuess()
	}
	if len(sh.Siblings) > 1 { // validation cannot tell which of them was named
		if problem := sh.CheckOp(&b.op, nil); problem != "" {
			return errors.New(problem)
		}
	}
	return nil
}

// restate writes the given values that are on show, but whose formulas the op's other writes would change. It leaves them to their
// formulas if any other field is given as it is, since the values are then a copy of the record.
func (b *builder) restate() {
	if !b.read() {
		return
	}
	before := b.seen().Record(b.op.Table, b.op.ID)
	after, restated := before.WithOwnCells(), []lens.Write(nil)
	for _, w := range b.op.Writes {
		after.Cells = append(after.Cells, lens.Cell{Set: w.Set})
	}
	for _, g := range b.given {
		if b.op.Find(g.ID) != nil {
			continue
		} else if !g.IsStarted() || b.IsWritten(g.Slot, before.Cells) || g.HasItems() {
			return
		} else if shown := lens.Encoded(b.shown[g.Index].Value); lens.Encoded(b.Values(b.op.ID, after, b.seen(), []schema.Slot{g.ID})[0]) != shown {
			restated = append(restated, lens.Write{Set: lens.Set{Slot: g.ID, Value: lens.Encoded(g.value)}, Base: value.MakeDiff(shown, lens.Encoded(g.value))})
		}
	}
	b.op.Writes = append(b.op.Writes, restated...)
}

func (b *builder) isForm() bool { return b.saw != nil || b.name.Base != nil }

func (b *builder) noteWholeCopy() {
	if !b.Program {
		b.op.WholeCopy = b.repeats && b.kind == lens.Update && !b.isForm()
	}
}

// clearedValue returns a field's default, or else its zero if it is required, or else null.
func clearedValue(f *lens.Field) any {
	if f.Fallback == value.Null && f.Def.Required {
		return f.Def.Type.Zero()
	}
	return f.Bare(f.Fallback.Decode())
}

// isOnShow reports whether an op is compared with a record, which may be nil. A device that creates a deleted record was not showing
// it. A program may have read it before it was deleted.
func (b *builder) isOnShow(r *lens.Record) bool {
	return r.IsLive() || r.Exists() && (!b.op.Create || b.Program)
}

// read reports whether the author saw the record, and reads it the first time.
func (b *builder) read() bool {
	if src := b.seen(); !b.isRead && src != nil {
		if r := src.Record(b.op.Table, b.op.ID); b.isOnShow(r) {
			b.shown, b.born = b.Fold(b.op.Table, b.StartedCells(b.shape, lens.Subject{ID: b.op.ID, Record: r, Src: src})), r.Born
			for i := 0; b.Program && len(b.named) > 1 && i < len(b.shape.Shown); i++ {
				b.rereads.Add(b.op.Key, b.shape.Shown[i].Slot, r.Cells, false)
			}
		}
	}
	b.isRead = true
	return b.shown != nil
}

// write adds the write of one field, unless the field is to stay as its author saw it.
func (b *builder) write(g given) error {
	raw, err := value.Encode(g.value)
	if err != nil {
		return err
	} else if g.HasItems() && b.Space == nil && !b.op.Create {
		return ErrNeedsRecords
	}
	var shown lens.Value
	isShown := (!b.Program || g.HasItems()) && b.read()
	if isShown {
		shown = b.shown[g.Index]
	}
	if b.isSentBack(g, raw) {
		return nil
	}
	said, isSaid := lens.LookUp(b.name.Base, g.Path)
	isUndated := b.Program && isShown && !isSaid
	if isUndated {
		if err := b.checkSeenIsBack(g.Path); err != nil {
			return err
		}
	}
	if b.Program && isShown {
		if known, isKnown := b.recalled(g.Field); isKnown && (!isSaid || showsAs(g.Slot, b.shape.Display(g.Field, known.Value, b.born), said)) {
			if shown, isUndated = known, false; !isSaid {
				shown.Value = b.fieldAsRead(g, known.Value, b.knew())
			}
		}
	}
	w, base, isStale := lens.Write{Set: lens.Set{Slot: g.ID, Value: raw}}, shown.Value, false
	var doubtful []string
	if isSaid = isSaid && (isShown || !b.op.Create || b.Program); isSaid {
		saidRaw, err := value.Encode(said)
		if err != nil {
			return fmt.Errorf("the base: %w", err)
		}
		if isStale = !isShown || lens.Encoded(g.Bare(b.shape.Display(g.Field, base, b.born))) != saidRaw; isStale {
			base, doubtful = b.recall(g.Slot, shown.Value, saidRaw.Decode())
		}
	}
	if b.Import && g.HasItems() && isSaid && equal(said, g.value) { // it tells the ledger what its row has
		w.Value, w.Base = lens.Encoded(base), value.MakeDiff(lens.Encoded(base), lens.Encoded(base))
		b.op.Writes = append(b.op.Writes, w)
		b.sawOnlyBase(isStale, g.ID)
		return nil
	} else if g.HasItems() {
		w.Value, w.Items = b.give(g.Slot, base, raw.Decode(), doubtful, b.op.Create && !isShown)
	}
	hasBase := isShown || isSaid
	if seen := b.shape.Display(g.Field, base, b.born); hasBase && b.isForm() && !b.Program && !g.HasItems() && items.Equal(g.Def.Type, seen, raw.Decode()) {
		w.Value = lens.Encoded(seen) // an app's types may spell an object's absent field as null
	}
	if hasBase && (w.Value == lens.Encoded(b.shape.Display(g.Field, base, b.born)) || w.Value == value.Null && base == nil && !g.Def.Required) {
		// A required field shows a zero in place of nothing, so to write that zero can be a change.
		standsIn := base == nil && g.Def.Required && !b.isForm() && !shown.Untranslated
		clears := b.kind == lens.Delete     // a part loses even what shows as clear, which may be all that this version can show of a value
		replaces := b.IsResent && isUndated // what it had removed may have yet to return, and must then meet this write
		if !standsIn && !clears && !replaces && !(b.asksForZeros() && (base == nil || !isShown) && !(b.Program && isSaid)) {
			if b.repeats = true; b.op.Create {
				b.op.Writes = append(b.op.Writes, lens.Write{Set: w.Set, Fill: true, Retyped: true})
			}
			return nil
		}
		hasBase = isShown && !clears
	}
	if hasBase {
		w.Base = value.MakeDiff(lens.Encoded(base), w.Value)
		w.Increment = b.Program && isSaid && !b.AfterRejection && g.value != nil && b.MergeRule(g.Slot, b.Version) == schema.MergeSum
	}
	if isSaid {
		b.sawOnlyBase(isStale, g.ID)
	}
	b.op.Writes, b.op.WholeCopy = append(b.op.Writes, w), b.op.WholeCopy || isUndated
	return nil
}

// isSentBack reports whether a program that gives no base has only repeated what a field shows, although to write that would change
// what another version shows, now or after an amendment. An op that sets nothing else does mean that.
func (b *builder) isSentBack(g given, raw value.Raw) bool {
	_, isSaid := lens.LookUp(b.name.Base, g.Path)
	mayRepeat := b.Program && !isSaid && b.kind <= lens.Update && !g.HasItems()
	if !mayRepeat || b.setsOneThing() && !b.repeats {
		return false
	} else if b.repeatsFormerView(g, raw) {
		return true
	} else if len(g.Route()) == 0 || !b.read() {
		return false
	} else if raw != lens.Encoded(g.Bare(b.shape.Display(g.Field, b.shown[g.Index].Value, b.born))) {
		return false
	} else if isTranslatedIn(g.Slot, b.seen().Record(b.op.Table, b.op.ID).Cells) {
		return true
	}
	after := slices.Clone(b.shown)
	b.Apply(b.op.Table, after, &lens.Cell{Set: lens.Set{Slot: g.ID, Value: raw}})
	return slices.ContainsFunc(g.Slot.Field(), func(s *lens.Slot) bool { return s != g.Slot && !after[s.Index].Equal(b.shown[s.Index]) })
}

// isTranslatedIn reports whether a slot has its value through a lens, after some cells.
func isTranslatedIn(s *lens.Slot, cells []lens.Cell) bool {
	for _, c := range slices.Backward(cells) {
		if c.Slot == s.ID {
			return c.Wide != nil
		} else if slices.ContainsFunc(s.Field(), func(other *lens.Slot) bool { return other.ID == c.Slot && (c.Wide != nil || other.Sets(s)) }) {
			return true
		}
	}
	return false
}

// sawOnlyBase notes that only a base shows what the author had seen of a slot, unless a cursor can be trusted to say that.
func (b *builder) sawOnlyBase(isStale bool, slot schema.Slot) {
	of := lens.Exception{Slot: slot, NoCursor: true}
	if (b.Program && (b.Cursor == (lens.Cursor{}) || b.name.byBase) || !b.Program && isStale) && !slices.Contains(b.op.Seen.Except, of) {
		b.op.Seen.Except = append(b.op.Seen.Except, of)
	}
}

// asksForZeros reports whether an op sets nothing but zeros that may stand in for values which its version cannot show. Its author
// has then singled them out, and they are written.
func (b *builder) asksForZeros() bool {
	return !slices.ContainsFunc(b.given, func(g given) bool {
		return !g.Def.Required || len(g.Route()) == 0 || !equal(g.value, g.Def.Type.Zero())
	})
}

// recall gives hidden ids to the items of a base that no remembered view has, by matching it with what is on show now.
// It also returns the ids that may be wrong: those that were guessed, and those of items that have since changed.
func (b *builder) recall(s *lens.Slot, shown, said any) (base any, doubtful []string) {
	if !s.HasItems() {
		return said, nil
	}
	t := s.Def.Type
	shown = b.withDeparted(s, shown, said)
	base, notes := items.Give(t, shown, said, items.Save{Keys: s.Keys(), Seed: b.nextSeed()})
	if b.Program && items.IsList(t) && len(notes.Guessed) > 0 { // the leader knows what each item has held, and need not guess
		array, _ := base.([]any)
		isGuessed, isWrong := lens.SetOf(notes.Guessed), map[string]bool{}
		for _, c := range items.Cut(t, shown, base) {
			isWrong[c.ID] = isGuessed[c.ID] && !items.Equal(*t.Of, c.Old, c.New)
		}
		for i, item := range array {
			if isWrong[items.ID(item)] {
				array[i] = items.Strip(*t.Of, item)
				delete(array[i].(items.Item), items.IDKey)
			}
		}
		base, _ = items.Give(t, shown, array, items.Save{Seed: b.nextSeed(), Exact: true})
	}
	if !b.Program && items.IsList(t) && !t.Keyed && s.Keys().At(t, nil) == "" {
		for _, c := range items.Cut(t, shown, base) {
			if c.Old != nil && c.New != nil && !items.Equal(*t.Of, c.Old, c.New) {
				notes.Guessed = append(notes.Guessed, c.ID)
			}
		}
	}
	return base, notes.Guessed
}

// give returns a saved value with the hidden ids of its items. To change a doubtful item is a guess.
func (b *builder) give(s *lens.Slot, base, saved any, doubtful []string, creates bool) (value.Raw, *lens.ItemNotes) {
	t := s.Def.Type
	v, notes := items.Give(t, base, saved, items.Save{Keys: s.Keys(), Seed: b.nextSeed(), Create: creates, Exact: b.name.Exact})
	if items.IsList(t) && len(doubtful) > 0 {
		isChanged := map[string]bool{}
		for _, c := range items.Cut(t, base, v) {
			isChanged[c.ID] = true
		}
		doubtful = slices.DeleteFunc(doubtful, func(id string) bool { return !isChanged[id] })
	}
	guessed := slices.Compact(slices.Sorted(slices.Values(append(notes.Guessed, doubtful...))))
	if len(guessed)+len(notes.Returned) == 0 {
		return lens.Encoded(v), nil
	}
	return lens.Encoded(v), &lens.ItemNotes{Guessed: guessed, Returned: notes.Returned}
}

// place takes the link and the order. On a delete or a restore they only describe the record.
func (b *builder) place() error {
	sh, n := b.shape, b.name
	switch {
	case n.Parent != "" && sh.Link == nil:
		return fmt.Errorf("records of %s have no parent", sh.Name)
	case n.Position != "" && sh.List == nil:
		return fmt.Errorf("%s is not a list, so its records have no position", sh.Name)
	case b.kind >= lens.Delete:
		return nil
	}
	if n.Parent != "" {
		b.given = append(b.given, given{sh.BySlot[sh.Link.Slot], n.Parent})
	}
	if n.Position != "" {
		b.given = append(b.given, given{sh.BySlot[sh.List.Order], n.Position})
	}
	return nil
}

func (b *builder) object(prefix string, object map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if err := b.member(prefix+key, object[key]); err != nil {
			return err
		}
	}
	return nil
}

// member takes one path, which may name a field, a list or an object.
func (b *builder) member(path string, v any) error {
	sh := b.shape
	if path == "id" || sh.Part != nil && sh.Part.Owner != "" && path == sh.Part.Owner {
		if b.repeats = true; text(v) == b.op.ID {
			return nil
		} else if path == "id" {
			return errors.New("id cannot be changed")
		}
		return fmt.Errorf("%s must be the same as id, since each record of %s has one of these", path, sh.Whole.Name)
	}
	if f := fieldAt(sh, path); f != nil {
		b.given = append(b.given, given{f, v})
		return nil
	}
	if i := slices.IndexFunc(sh.Lists, func(l *lens.Shape) bool { return l.List.Path == path }); i >= 0 {
		b.lists = append(b.lists, givenList{sh.Lists[i], v})
		return nil
	}
	prefix := path + "."
	if !slices.ContainsFunc(pathsOf(sh), func(p string) bool { return strings.HasPrefix(p, prefix) }) {
		return errLacks(sh, path)
	}
	switch v := v.(type) {
	case map[string]any:
		return b.object(prefix, v)
	case nil: // each field goes back to its default, or null, and lists stay
		for _, f := range sh.Shown {
			if strings.HasPrefix(f.Path, prefix) {
				b.given = append(b.given, given{f, f.Bare(f.Fallback.Decode())})
			}
		}
		return nil
	}
	return fmt.Errorf("%s must be an object, not %s", path, lens.Quote(v))
}

func fieldAt(sh *lens.Shape, path string) *lens.Field {
	if i := slices.IndexFunc(sh.Shown, func(f *lens.Field) bool { return f.Path == path }); i >= 0 {
		return sh.Shown[i]
	}
	return nil
}

func errLacks(sh *lens.Shape, path string) error {
	return fmt.Errorf("there is no field %s; there are %s", lens.Quote(path), strings.Join(pathsOf(sh), ", "))
}

// pathsOf returns the paths of the fields and lists of sh.
func pathsOf(sh *lens.Shape) (paths []string) {
	for _, f := range sh.Shown {
		paths = append(paths, f.Path)
	}
	for _, list := range sh.Lists {
		paths = append(paths, list.List.Path)
	}
	return paths
}
