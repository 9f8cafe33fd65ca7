package schema

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

const fingerprintBytes = 8

// Fingerprint computes the fingerprint that v has as a version of c. Two versions with the same
// one agree on what every slot means, so each can read what the other wrote. It leaves out what an
// amendment may change, what is only for people, and the order of an enum's values.
//
// Apps in the field carry fingerprints, so what is hashed here can never change.
func (c *Catalog) Fingerprint(v *Version) string {
	h := sha256.New()
	fmt.Fprintf(h, "version %d %d\n", v.Number, v.Parent)
	for _, n := range v.sources() {
		if source := c.Version(n); source != nil {
			fmt.Fprintf(h, "source %s\n", source.Fingerprint)
		}
	}
	memories := v.ItemMemories()
	for i, def := range v.Slots {
		if slices.Contains(memories, MakeSlot(v.Number, i)) {
			continue
		}
		fallback, _ := value.Encode(def.Default) // Apply refuses a default that is not a value
		fmt.Fprintf(h, "slot %d %t %x ", def.Table, def.Required, string(fallback))
		def.Type.hash(h)
	}
	for _, t := range v.Tables {
		t.hash(h)
	}
	for _, l := range v.Lenses {
		if l.convertsItems() {
			l.Consumes, l.Introduces = l.Consumes[:1], l.Introduces[:1]
		}
		fmt.Fprintf(h, "lens %d %d\n", sorted(l.Consumes), sorted(l.Introduces))
	}
	var computed []Slot
	for _, f := range v.Formulas {
		computed = append(computed, f.Slot)
	}
	if len(computed)+len(v.Narrows) > 0 {
		fmt.Fprintf(h, "formulas %d %d\n", sorted(computed), sorted(v.Narrows))
	}
	return hex.EncodeToString(h.Sum(nil)[:fingerprintBytes])
}

// ItemMemories returns the memories of the lenses that convert items. No edit names one, and the first release had none.
// So they come after v's other slots, and are no part of its fingerprint.
func (v *Version) ItemMemories() (slots []Slot) {
	for _, l := range v.Lenses {
		if l.convertsItems() {
			slots = append(slots, l.Consumes[1], l.Introduces[1])
		}
	}
	return slots
}

func (l *Lens) convertsItems() bool {
	return l.Kind == Itemwise && len(l.Consumes) == 2 && len(l.Introduces) == 2
}

// StoresLike reports whether a write leaves the same cells under v as under another version with its fingerprint.
// That depends on which lenses over items have memories, and on which arrays are lists.
func (v *Version) StoresLike(other *Version) bool {
	memories := func(l Lens) int {
		if l.Kind != Itemwise {
			return 0
		}
		return len(l.Consumes) + len(l.Introduces) - 2
	}
	return slices.EqualFunc(v.Lenses, other.Lenses, func(a, b Lens) bool { return memories(a) == memories(b) }) &&
		slices.EqualFunc(v.Tables, other.Tables, func(a, b Table) bool {
			return slices.EqualFunc(a.Fields, b.Fields, func(a, b Field) bool { return a.Merge == b.Merge })
		})
}

// Names are hashed in hex, which unlike Go's quoting does not depend on a version of Unicode.
func (t Type) hash(h io.Writer) {
	fmt.Fprintf(h, "(%x %x", string(t.Kind), slices.Sorted(slices.Values(t.Values)))
	if t.Keyed {
		fmt.Fprint(h, " keyed")
	}
	if t.Of != nil {
		t.Of.hash(h)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
		fmt.Fprintf(h, " %x", name)
		t.Fields[name].hash(h)
	}
	fmt.Fprint(h, ")\n")
}

func (t *Table) hash(h io.Writer) {
	fmt.Fprintf(h, "table %d %x\n", t.Slot, t.Name)
	if t.Link != nil {
		fmt.Fprintf(h, "link %d %d\n", t.Link.Table, t.Link.Slot)
	}
	if t.List != nil {
		fmt.Fprintf(h, "list %x %d %t\n", t.List.Path, t.List.Order, t.List.Scalar)
	}
	if t.Shape != 0 || t.Position != 0 {
		fmt.Fprintf(h, "shape %d %d\n", t.Shape, t.Position)
	}
	if t.List != nil && t.List.Form != "" {
		fmt.Fprintf(h, "form %x\n", string(t.List.Form))
	}
	if s := t.Source; s != nil {
		fmt.Fprintf(h, "source %x %x %x %x %d\n", s.Collection, string(s.Kind), s.Parent, s.Position, s.Fixed)
	}
	if t.Part != nil {
		fmt.Fprintf(h, "part %x\n", t.Part.Owner)
	}
	for _, ref := range t.Refs {
		fmt.Fprintf(h, "ref %d %d %t\n", ref.Slot, ref.Table, ref.Cascade)
	}
	for _, condition := range t.Where {
		fmt.Fprintf(h, "where %d %t\n", condition.Slot, condition.Is)
	}
	for _, f := range t.Fields {
		fmt.Fprintf(h, "field %x %d\n", f.Path, f.Slot)
		if f.Merge == MergeList { // a list of plain values once had the rule of a set
			f.Merge = MergeSet
		}
		if f.Merge != "" {
			fmt.Fprintf(h, "merge %x\n", string(f.Merge))
		}
	}
}

func sorted(slots []Slot) []Slot { return slices.Sorted(slices.Values(slots)) }

// sources returns, oldest first, v's parent and the other versions whose slots v uses. Those
// outside its ancestry are there because it restored something of theirs.
func (v *Version) sources() []uint32 {
	numbers := map[uint32]bool{v.Parent: true}
	for _, t := range v.Tables {
		for _, s := range append(t.slots(), t.Slot, t.Shape) {
			numbers[s.Version()] = true
		}
		for _, condition := range t.Where {
			numbers[condition.Slot.Version()] = true
		}
	}
	for _, f := range v.Formulas {
		for _, in := range f.Inputs {
			if in.Slot.Version() > v.Parent { // it was restored from a version that was rolled back
				numbers[in.Slot.Version()] = true
			}
		}
	}
	for _, l := range v.Lenses {
		for _, s := range l.Consumes {
			numbers[s.Version()] = true
		}
	}
	for _, def := range v.Slots {
		numbers[def.Table.Version()] = true
	}
	delete(numbers, 0)
	delete(numbers, v.Number)
	return slices.Sorted(maps.Keys(numbers))
}

// slots returns each slot that a write to t may set.
func (t *Table) slots() []Slot {
	var slots []Slot
	for _, f := range t.Fields {
		slots = append(slots, f.Slot)
	}
	if t.List != nil && t.Link != nil {
		slots = append(slots, t.Link.Slot, t.List.Order)
	}
	return slots
}
