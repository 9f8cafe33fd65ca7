package space

import "slices"

// warm loads the id indexes of a replica that has just been loaded, one space at a time, between calls of Apply.
//
// Otherwise the first edits to each space would look their ids up on the disk one by one, and then wait for the whole
// index all the same. After a restart that happens in every space at once. Half of the store's room for ids is left
// for spaces that are really being edited. It gives up at the first error, which is left for Apply or a scrub to meet.
func (m *machine) warm(loading uint64) {
	var names []string
	err := m.readStored(func(r *Reader) error {
		names = slices.Collect(r.Spaces(""))
		return nil
	})
	for more := true; more && err == nil && len(names) > 0; names = names[1:] {
		more, err = m.warmSpace(loading, names[0])
	}
}

// warmSpace reports whether it is worth going on to the next.
func (m *machine) warmSpace(loading uint64, name string) (more bool, err error) {
	m.applying.Lock()
	defer m.applying.Unlock()
	if m.loading != loading || m.store.indexed.Load() >= m.store.config.IndexedIDs/2 {
		return false, nil
	}
	if s := m.spaces[name]; s != nil && s.weighed > maxStateWeight {
		return true, nil // only Apply can drop it
	}
	s, err := m.state(name, maxWholeIDs)
	if err != nil && s != nil {
		m.unload(s) // it has only a part of the index
	}
	return true, err
}
