package schema

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Limits on one version's shape.
const (
	MaxTables = 1024
	MaxFields = 1024 // in one table
)

// check returns an error if v, which c has just taken in, breaks an invariant of the catalog.
func (c *Catalog) check(v *Version) error {
	if len(v.Slots) > MaxSlots || len(v.Tables) > MaxTables {
		return fmt.Errorf("a version may introduce %d slots and show %d tables", MaxSlots, MaxTables)
	}
	for i, def := range v.Slots {
		if err := c.checkSlot(MakeSlot(v.Number, i), def); err != nil {
			return fmt.Errorf("slot %q: %w", def.Name, err)
		}
	}
	history := c.History(v.Number, v.Parent)
	if err := history.adoptFor(v); err != nil {
		return err
	}
	// v's own lenses count as foreign until checkLensSlots reaches them, so that none can consume
	// what a later one introduces.
	history.addVersion(v, false)
	for i := range v.Tables {
		if err := c.checkTable(v, &v.Tables[i], v.Tables[:i]); err != nil {
			return fmt.Errorf("table %q: %w", v.Tables[i].Name, err)
		}
	}
	if err := cmp.Or(c.checkLensSlots(v, history), c.checkFormulaSlots(v)); err != nil {
		return err
	}
	for i := range v.Tables {
		if err := c.checkShown(v, &v.Tables[i], history); err != nil {
			return fmt.Errorf("table %q: %w", v.Tables[i].Name, err)
		}
	}
	if want := c.Fingerprint(v); v.Fingerprint != want {
		return fmt.Errorf("its fingerprint is given as %q, but is %s", v.Fingerprint, want)
	}
	return c.checkFunctions(v)
}

func (c *Catalog) checkSlot(slot Slot, def SlotDef) error {
	if def.Type.Kind == TableKind {
		if def.Table != slot || def.Default != nil || !def.Type.Equal(Type{Kind: TableKind}) {
			return errors.New("malformed table slot")
		}
		return nil
	}
	if !c.isTable(def.Table) {
		return errors.New("it belongs to no table")
	}
	if err := def.Type.check(0); err != nil || def.Default == nil {
		return err
	}
	if raw, err := value.Encode(def.Default); err != nil || !def.Type.Holds(raw) {
		return fmt.Errorf("its default is not of type %s", def.Type)
	}
	return nil
}

func (c *Catalog) isTable(slot Slot) bool {
	def := c.Slot(slot)
	return def != nil && def.Type.Kind == TableKind
}

// isField reports whether slot holds values in the records of table.
func (c *Catalog) isField(slot, table Slot) bool {
	def := c.Slot(slot)
	return def != nil && def.Table == table && slot != table
}

// checkTable checks the structure of t, given the tables that come before it.
func (c *Catalog) checkTable(v *Version, t *Table, before []Table) error {
	var parent *Table
	wanted := v.ParentOf(t)
	for i, other := range before {
		if other.Identity() == t.Identity() || other.Name == t.Name {
			return errors.New("it appears twice")
		} else if wanted == &before[i] && other.Slot == t.Link.Table {
			parent = wanted
		}
	}
	if err := c.checkRelations(v, t); err != nil {
		return err
	}
	slots := t.slots()
	switch {
	case !c.isTable(t.Slot):
		return errors.New("its slot is not a table's")
	case len(t.Fields) > MaxFields:
		return fmt.Errorf("it has more than %d fields", MaxFields)
	case hasDuplicates(slots) || slices.ContainsFunc(slots, func(s Slot) bool { return !c.isField(s, t.Slot) }):
		return errors.New("it shows a slot twice, or one that is not its own")
	case t.Link == nil && t.List == nil:
		return c.checkName(v, t)
	case parent == nil:
		return errors.New("its parent does not come before it")
	case !slices.Contains(slots, t.Link.Slot) || c.Slot(t.Link.Slot).Type.Kind != String:
		return errors.New("its link is not a string field")
	case t.List == nil:
		return c.checkName(v, t)
	case t.Name != parent.Name+"."+t.List.Path || strings.Count(t.Name, ".") > MaxNesting:
		return errors.New("its name is too deep, or is not its parent's followed by its path")
	case c.Slot(t.List.Order).Type.Kind != String:
		return errors.New("its order is not a string")
	case t.Source != nil || !slices.Contains([]ListForm{"", AsArray, AsFirst}, t.List.Form):
		return errors.New("a list is no source, and has a known form")
	case t.List.Scalar && (len(t.Fields) != 1 || t.Fields[0].Path != ScalarField):
		return fmt.Errorf("a scalar list has one field, %q", ScalarField)
	}
	return nil
}

// checkRelations checks what ties t to other tables, and to those that show the same records.
func (c *Catalog) checkRelations(v *Version, t *Table) error {
	shows := func(slot Slot) bool {
		return c.isField(slot, t.Slot) && c.Slot(slot).Type.Kind == String &&
			slices.ContainsFunc(t.Fields, func(f Field) bool { return f.Slot == slot })
	}
	whole := v.TableBySlot(t.Slot)
	switch {
	case t.Shape != 0 && (!c.isTable(t.Shape) || t.Shape == t.Slot):
		return errors.New("its shape is not a table's slot")
	case whole == nil || whole.Slot != t.Slot || whole.Part != nil:
		return errors.New("no table shows the whole of its records")
	case t.Part != nil && (t.Link != nil || t.List != nil):
		return errors.New("it is part of another's records, so it has no link of its own")
	case t.Part == nil && (!reflect.DeepEqual(t.Link, whole.Link) || (t.List == nil) != (whole.List == nil)):
		return errors.New("its link is not that of the other tables of its records")
	case t.Position != 0 && !shows(t.Position):
		return errors.New("its position is not a string field")
	}
	for at, depth := t, 0; at != nil && at.Link != nil; at, depth = v.TableBySlot(at.Link.Table), depth+1 {
		if depth > len(v.Tables) {
			return errors.New("its links go round in a circle")
		}
	}
	for _, ref := range t.Refs {
		if target := v.TableBySlot(ref.Table); !shows(ref.Slot) || target == nil || target.Slot != ref.Table {
			return errors.New("a reference is not a string field, or is to a table that the version lacks")
		}
	}
	for _, condition := range t.Where {
		if !c.isField(condition.Slot, t.Slot) || c.Slot(condition.Slot).Type.Kind != Bool || c.Formula(condition.Slot) == nil {
			return errors.New("a condition is not a boolean slot with a formula")
		}
	}
	return nil
}

// checkShown checks the paths within a record of t, and that v may show the slots that it does.
func (c *Catalog) checkShown(v *Version, t *Table, history *History) error {
	var paths []string
	for _, f := range t.Fields {
		paths = append(paths, f.Path)
		if err := history.canKeep(f.Slot); err != nil {
			return fmt.Errorf("field %q: %w", f.Path, err)
		}
		if !f.Merge.Suits(&c.Slot(f.Slot).Type) || f.Merge != "" && t.Link != nil && f.Slot == t.Link.Slot {
			return fmt.Errorf("field %q cannot merge by %q", f.Path, f.Merge)
		}
	}
	for _, child := range v.ListsOf(t) {
		paths = append(paths, child.List.Path)
	}
	if t.Part != nil && t.Part.Owner != "" {
		paths = append(paths, t.Part.Owner)
	}
	if t.List != nil && t.List.Scalar && len(paths) > 1 {
		return errors.New("a scalar list holds no list")
	}
	for _, slot := range t.structure() {
		if err := history.CanLink(slot); err != nil {
			return err
		}
	}
	return checkPaths(paths)
}

func checkPaths(paths []string) error {
	taken := make(map[string]bool, len(paths))
	for _, path := range paths {
		if err := CheckPath(path); err != nil {
			return err
		} else if taken[path] {
			return fmt.Errorf("%q appears twice", path)
		}
		taken[path] = true
	}
	for _, path := range paths {
		for i := range len(path) {
			if path[i] == '.' && taken[path[:i]] {
				return fmt.Errorf("%q is inside %q, which is not an object", path, path[:i])
			}
		}
	}
	return nil
}

// checkLensSlots checks which slots each lens of v consumes and introduces, and adds them to the
// history.
func (c *Catalog) checkLensSlots(v *Version, history *History) error {
	touched := map[Slot]bool{}
	for i, l := range v.Lenses {
		slots := slices.Concat(l.Consumes, l.Introduces)
		if len(l.Consumes) == 0 || len(l.Introduces) == 0 || hasDuplicates(slots) || c.Slot(slots[0]) == nil {
			return fmt.Errorf("lens %d: it must consume and introduce slots, each once", i+1)
		}
		for j, slot := range slots {
			var err error
			switch {
			case !c.isField(slot, c.Slot(slots[0]).Table):
				err = errors.New("it is not a field of the lens's table")
			case j < len(l.Consumes):
				err = history.CanConsume(slot)
			case slot.Version() != v.Number || touched[slot]:
				err = errors.New("it is not new")
			}
			if err != nil {
				return fmt.Errorf("lens %d, slot %d: %w", i+1, slot, err)
			}
			touched[slot] = true
		}
		history.addLens(v.Number, l, true)
	}
	return nil
}
