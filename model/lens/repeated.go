package lens

import "fmt"

// This file describes a device's edits in terms by which it can tell that one repeats another.

// PlacesAddedTo names the places where some valid ops would count twice if they were entered twice: each collection or list in
// which they create a record, and each field that they write and that merges.
func (t *Translator) PlacesAddedTo(version uint32, ops []Op) (places []string) {
	for _, op := range ops {
		if op.Create {
			parent := ""
			if sh := t.Shape(version, op.Table); sh != nil && sh.Link != nil {
				parent = op.Text(sh.Link.Slot)
			}
			places = append(places, fmt.Sprintln("below", op.Table, parent))
			continue
		}
		for _, w := range op.Writes {
			if s := t.Slot(w.Slot); s != nil && (s.hasItems || t.MergeRule(s, version) != "") {
				places = append(places, fmt.Sprintln("in", s.Field()[0].ID, op.ID))
			}
		}
	}
	return places
}
