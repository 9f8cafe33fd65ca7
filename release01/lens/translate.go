package lens

func (t *Translator) sets(set Set, f *field) bool {
	s := t.slot(set.Slot)
	return s != nil && s.sets(f.slot)
}

func (sh *shape) filter(keep func(*field) bool) (kept []*field) {
	for _, f := range sh.fields {
		if keep(f) {
			kept = append(kept, f)
		}
	}
	return kept
}
