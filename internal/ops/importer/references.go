package importer

import "fmt"

// doubtfulReferences returns the records to which a row refers by what looks like an id that a program has spoiled.
func (r *run) doubtfulReferences(it *item) (doubtful []recordID) {
	if r.shape.table == nil {
		return nil
	}
	for _, ref := range r.shape.table.Refs {
		id, _ := it.row.values[r.shape.table.PathOf(ref.Slot)].(string)
		if to := r.version.TableBySlot(ref.Table); to != nil && (floatID.MatchString(id) || roundedID.MatchString(id) || failedFormula.MatchString(id)) {
			doubtful = append(doubtful, recordID{to.Name, id})
		}
	}
	return doubtful
}

// checkReferences refuses such a reference, unless the space or the source has that very id.
func (r *run) checkReferences(it *item, taken map[recordID]bool) error {
	for _, to := range r.doubtfulReferences(it) {
		if !taken[to] && r.lines[keyOf(it.space, to)] == 0 {
			return fmt.Errorf("%s has no record %q, which looks like an id that a program has spoiled: format its column as text, and take the id from the original", to.collection, to.id)
		}
	}
	return nil
}
