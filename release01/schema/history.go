package schema

import (
	"errors"
	"fmt"
	"slices"
)

// A History says what the catalog has done with each slot, as far as that limits a new version.
type History struct {
	consumed map[Slot]uint32 // by a lens of this ancestor
	foreign  map[Slot]uint32 // introduced by a lens of this version, which is no ancestor
	lensed   map[Slot]uint32 // consumed or introduced by a lens of this version, on any branch
	links    map[Slot]bool   // links or orders records, on any branch
	computed map[Slot]bool   // has a formula
	shared   map[Slot]bool   // a table whose records were split between collections
	catalog  *Catalog
}

// History returns the history before version number, a child of parent. It leaves out later
// versions, so that a file which compiled once always does.
func (c *Catalog) History(number, parent uint32) *History {
	h := &History{
		consumed: map[Slot]uint32{}, foreign: map[Slot]uint32{}, lensed: map[Slot]uint32{},
		links: map[Slot]bool{}, computed: map[Slot]bool{}, shared: map[Slot]bool{}, catalog: c,
	}
	ancestors := map[uint32]bool{}
	for _, v := range c.Ancestry(parent) {
		ancestors[v.Number] = true
	}
	for _, v := range c.Versions() {
		if v.Number < number {
			h.addVersion(v, ancestors[v.Number])
		}
	}
	return h
}

func (h *History) addVersion(v *Version, ancestor bool) {
	if ancestor {
		_ = h.adoptFor(v) // it passed when v was published
	}
	for _, l := range v.Lenses {
		h.addLens(v.Number, l, ancestor)
	}
	for _, f := range v.Formulas {
		h.computed[f.Slot] = true
		for _, in := range f.Inputs {
			h.links[in.Via] = h.links[in.Via] || in.From == FromChildren
		}
	}
	for i := range v.Tables {
		t := &v.Tables[i]
		for _, slot := range t.structure() {
			h.links[slot] = true
		}
		h.shared[t.Slot] = h.shared[t.Slot] || t.Shape != 0 || len(t.Where) > 0
	}
}

func (h *History) addLens(version uint32, l Lens, ancestor bool) {
	for _, slot := range l.Consumes {
		h.lensed[slot] = version
		if ancestor {
			h.consumed[slot] = version
		}
	}
	for _, slot := range l.Introduces {
		h.lensed[slot] = version
		if ancestor {
			delete(h.foreign, slot)
		} else {
			h.foreign[slot] = version
		}
	}
}

// Adopt takes over the lenses of another branch that a slot comes through, so that the new version may show it. It is how
// a second try gets what only a rolled-back lens's new side held. Adopt returns the slots that those lenses consume.
func (h *History) Adopt(slot Slot) (consumed []Slot, _ error) {
	number, foreign := h.foreign[slot]
	if !foreign {
		return nil, nil
	}
	lenses := h.catalog.Version(number).Lenses
	l := lenses[slices.IndexFunc(lenses, func(l Lens) bool { return slices.Contains(l.Introduces, slot) })]
	for _, input := range l.Consumes {
		earlier, err := h.Adopt(input)
		if err != nil {
			return nil, err
		} else if err = h.canKeep(input); err != nil {
			return nil, fmt.Errorf("a lens of version %d makes it from %s, and %w", number, h.catalog.Slot(input).Name, err)
		}
		consumed = append(append(consumed, earlier...), input)
	}
	h.addLens(number, l, true)
	return consumed, nil
}

// adoptFor adopts the lenses behind each slot that v shows or consumes.
func (h *History) adoptFor(v *Version) error {
	for _, slot := range v.used() {
		if _, err := h.Adopt(slot); err != nil {
			return fmt.Errorf("%s: %w", h.catalog.Slot(slot).Name, err)
		}
	}
	return nil
}

// canKeep is CanShow for a slot that has never been hidden. Where two collections split a table's
// records, a lens of one consumes the slot and the other goes on showing it, as on a fork.
func (h *History) canKeep(slot Slot) error {
	if n, ok := h.consumed[slot]; ok && !h.shared[h.catalog.Slot(slot).Table] {
		return fmt.Errorf("a lens of version %d consumed it", n)
	}
	if n, ok := h.foreign[slot]; ok {
		return fmt.Errorf("a lens of version %d introduced it, and that version is not an ancestor", n)
	}
	return nil
}

// CanConsume returns an error if no lens of the new version may consume slot.
func (h *History) CanConsume(slot Slot) error {
	if h.links[slot] {
		return errors.New("it ties records to their parent, so no lens may consume it")
	}
	return h.canKeep(slot)
}

// CanLink returns an error if slot may not tie records to their parent. A server reads links to
// decide edits, and it never runs a lens.
func (h *History) CanLink(slot Slot) error {
	if n, ok := h.lensed[slot]; ok {
		return fmt.Errorf("a lens of version %d translates it, so it cannot tie records to their parent", n)
	}
	if h.computed[slot] {
		return errors.New("it starts from other values, so it cannot tie records to their parent")
	}
	return nil
}

// structure returns the slots that link and order the records of t.
func (t *Table) structure() (slots []Slot) {
	for _, parent := range t.Parents() {
		slots = append(slots, parent.Slot)
	}
	if t.Position != 0 {
		slots = append(slots, t.Position)
	}
	if t.List != nil {
		slots = append(slots, t.List.Order)
	}
	return slots
}
