package rules

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// What has been hidden stays hidden until rules that are able to name it leave it out. So the hidden slots follow from all the catalog's
// rules files, and not only from the last.

// A hiding is a [schema.Hiding], compiled, or what is left of one from an earlier file.
type hiding struct {
	*schema.Hiding
	unless *expr.Program
	// table is the stored table, and fields are those that the file has named, or that no later file has been able to name.
	table  schema.Slot
	fields []schema.Slot
	// slots are all that it hides. secret leaves out those that it hides only for as long as it is a misfit.
	slots, secret []schema.Slot
	misfit        string
	isFormer      bool
}

func (h *hiding) binds(claims map[string]any) bool {
	if h.unless == nil {
		return true
	}
	result, _ := evaluate(h.unless, claims)
	return result != true
}

// A rulesFile is one that has been published, with the highest versions that there were when it came into force and when it ended.
type rulesFile struct {
	*schema.Rules
	first, latest uint32
	catalogs      catalogs
}

// catalogs are the present one, and those before each amendment since some rules were published. A formula that no longer reads a hidden
// field may have stored values that did, so what any of them hides stays hidden.
type catalogs []*schema.Catalog

// union returns, in order, the slots that a function gives under any of them.
func (all catalogs) union(of func(*schema.Catalog) []schema.Slot) (slots []schema.Slot) {
	for _, catalog := range all {
		slots = append(slots, of(catalog)...)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func rulesFiles(catalog *schema.Catalog) (files []rulesFile) {
	var latest uint32
	for _, e := range catalog.Entries() {
		if e.Kind == schema.SetRules {
			files = append(files, rulesFile{Rules: e.Rules, first: latest, catalogs: catalogs{catalog}})
			if n := len(files); n > 1 && reflect.DeepEqual(e.Rules, files[n-2].Rules) { // as when a restore confirms them
				files[n-1].catalogs = slices.Clone(files[n-2].catalogs)
			}
		} else if e.Amends() && len(files) > 0 {
			then := catalog.Unamended(e.Revision)
			for i := range files {
				files[i].catalogs = append(files[i].catalogs, then)
			}
		}
		if latest = max(latest, e.Number); len(files) > 0 {
			files[len(files)-1].latest = latest
		}
	}
	return files
}

func (s *Scopes) addHidings() error {
	s.everHidden, s.everAltered = map[schema.Slot]bool{}, map[schema.Slot]bool{}
	for _, file := range rulesFiles(s.t.Catalog()) {
		former := s.hidings
		s.hidings = nil
		for i := range file.Hide {
			h, err := s.compileHiding(file, &file.Hide[i])
			if err != nil {
				return err
			}
			s.hidings = append(s.hidings, h)
		}
		own := slices.Clip(s.hidings)
		for _, h := range former {
			if h = s.leftOf(h, file, own); len(h.fields) > 0 {
				s.hidings = append(s.hidings, h)
			}
		}
		for _, h := range s.hidings {
			for _, slot := range h.slots {
				s.everHidden[slot], s.everAltered[s.t.Catalog().Slot(slot).Table] = true, true
			}
		}
	}
	return nil
}

// compileHiding hides the named slots, what is inside them or may replace them, and all from which their values could be told.
func (s *Scopes) compileHiding(file rulesFile, from *schema.Hiding) (h hiding, err error) {
	catalog := s.t.Catalog()
	b := s.bookAt(file.Version)
	collection := b.version.TableBySlot(from.Table)
	if from.Unless != nil {
		if h.unless, err = expr.Compile(from.Unless); err != nil {
			return h, err
		}
	}
	named := append([]schema.Slot{collection.Slot}, from.Fields...)
	h.Hiding, h.table, h.fields, h.misfit = from, collection.Slot, from.Fields, b.lacks(named)

	fields := slices.DeleteFunc(catalog.Within(file.Rules, from), func(slot schema.Slot) bool { return slot.Version() > file.latest })
	revealing := func(more []schema.Slot) []schema.Slot {
		return file.catalogs.union(func(c *schema.Catalog) []schema.Slot {
			return c.Revealing(slices.Concat(more, fields, c.Exposing(b.version, fields, c.HiddenWith(file.Rules, from)))...)
		})
	}
	var lastLacking uint32
	for _, v := range catalog.Versions() {
		if v.Number > file.Version && v.Number <= file.latest && b.lacksIn(v, named) != "" {
			lastLacking = v.Number
		}
	}
	h.slots = revealing(s.replacements(collection, file.Version, lastLacking))
	if h.secret = h.slots; h.misfit != "" {
		h.secret = revealing(nil)
	}
	return h, nil
}

// replacements returns the fields that versions after one and through another have added to a collection, to its lists, and as new
// tables below it. Suppose that a migration removes `price` and adds `cost`. Nothing connects the two, and the new field may be the same
// secret. A field that a lens makes from older ones is not new.
func (s *Scopes) replacements(collection *schema.Table, after, through uint32) (slots []schema.Slot) {
	catalog, isBelow := s.t.Catalog(), map[schema.Slot]bool{collection.Slot: true}
	for _, v := range catalog.Versions() {
		if v.Number <= after || v.Number > through {
			continue
		}
		for _, t := range v.Tables { // parents come before their children
			isListOrNew := t.List != nil || t.Slot.Version() > after
			if t.Name == collection.Name || isListOrNew && slices.ContainsFunc(t.Parents(), func(l schema.Link) bool { return isBelow[l.Table] }) {
				isBelow[t.Slot] = true
			}
			for _, f := range t.Fields {
				if isBelow[t.Slot] && f.Slot.Version() == v.Number && !s.t.IsStructure(f.Slot) && !s.isMadeFromOlder(f.Slot, after) {
					slots = append(slots, f.Slot)
				}
			}
		}
	}
	return slots
}

// isMadeFromOlder reports whether a lens introduces a slot, and is connected to one that a version or those before it have.
func (s *Scopes) isMadeFromOlder(slot schema.Slot, version uint32) bool {
	catalog := s.t.Catalog()
	introduces := func(l schema.Lens) bool { return slices.Contains(l.Introduces, slot) }
	return slices.ContainsFunc(catalog.Version(slot.Version()).Lenses, introduces) && catalog.Connected(slot)[0].Version() <= version
}

// leftOf returns what still holds of a hiding under the next file: its fields of then that the file cannot name, and does not itself hide
// from the same users. A formula's result that the file names is the file's to show.
func (s *Scopes) leftOf(h hiding, next rulesFile, own []hiding) hiding {
	catalog := s.t.Catalog()
	left := hiding{Hiding: h.Hiding, unless: h.unless, table: h.table, isFormer: true}
	for _, slot := range h.slots {
		wasField := slot.Version() <= next.first && catalog.Version(slot.Version()).Shows(slot)
		takesOver := func(other hiding) bool {
			return slices.Contains(other.slots, slot) && (other.Unless == nil || reflect.DeepEqual(other.Unless, h.Unless))
		}
		if wasField && !slices.ContainsFunc(own, takesOver) && !s.t.Reaches(slot, next.Version) {
			left.fields = append(left.fields, slot)
		}
	}
	var named []schema.Slot
	for _, other := range own {
		named = append(named, catalog.Connected(other.fields...)...)
	}
	connected := catalog.Connected(left.fields...)
	revealing := next.catalogs.union(func(c *schema.Catalog) []schema.Slot { return c.Revealing(left.fields...) })
	left.slots = slices.DeleteFunc(revealing, func(slot schema.Slot) bool {
		return slices.Contains(named, slot) && !slices.Contains(connected, slot)
	})
	left.secret = left.slots
	return left
}

// DropZeros takes out of an op the zeros that its device has written to hidden fields, and reports whether there were any. To a device
// a hidden field has never been set, so if it is required, a save of the whole record passes back the zero that showed in its place.
func (g *Guard) DropZeros(op *lens.Op) bool {
	isPassedBack := func(w lens.Write) bool {
		if !g.hides(w.Slot) || w.Fill || w.Increment {
			return false
		}
		def := g.scopes.t.Catalog().Slot(w.Slot)
		isUnchanged := w.Base == "" && op.Create || w.Base != "" && slices.Contains([]value.Raw{value.Null, w.Value}, w.Base.Apply(w.Value))
		return def.Required && isUnchanged && reflect.DeepEqual(w.Value.Decode(), def.Type.Zero()) && g.Record(op.Key).Exists()
	}
	count := len(op.Writes)
	op.Writes = slices.DeleteFunc(op.Writes, isPassedBack)
	return len(op.Writes) < count
}
