// Package replica holds a device's copy of one space: the server's cells as of a cursor.
//
// It applies changes just as a server does, and so finds the same conflicts. It sets a snapshot's
// steps aside until the last has come, so a reader never sees half of one. It knows nothing of
// pending edits or of storage, and is not locked.
package replica

import (
	"fmt"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Key names a record within its space.
type Key = wire.Key

// A Replica is one space.
type Replica struct {
	*lens.State
	Cursor uint64
	Time   uint64 // of the change at the cursor: see [wire.Follow]
	// Download is the snapshot that is on its way, if its Resume is not empty.
	Download Download
}

// New returns an empty replica.
func New(t *lens.Translator) *Replica { return &Replica{State: lens.NewState(t)} }

// Advance applies a change that directly follows the cursor, and keeps none of its memory. It
// returns the records that it touched. After an error nothing has changed.
func (r *Replica) Advance(change *wire.Change) (touched []Key, conflicts []lens.Conflict, err error) {
	if change.Position != r.Cursor+1 {
		return nil, nil, fmt.Errorf("a change at %d does not follow %d", change.Position, r.Cursor)
	}
	edits, err := decodeEdits(change)
	if err != nil {
		return nil, nil, err
	}
	r.Time, r.Chains = change.Time, lens.Chains{}
	defer func() { r.Chains = nil }()
	own := *change
	own.Subject, own.Author = strings.Clone(change.Subject), strings.Clone(change.Author)
	for i, edit := range edits {
		r.Cursor++
		conflicts = append(conflicts, r.Apply(edit.Ops, own.Origin(i, &edit))...)
		for _, op := range edit.Ops {
			touched = append(touched, Key{Table: op.Table, ID: op.ID})
		}
	}
	return touched, conflicts, nil
}

// decodeEdits returns the edits of a change, in memory of their own.
func decodeEdits(change *wire.Change) ([]wire.Edit, error) {
	edits := make([]wire.Edit, change.Edits.Count)
	for i, body := range change.Edits.All {
		if body == "" {
			continue
		}
		if err := edits[i].Decode(strings.Clone(body)); err != nil {
			return nil, fmt.Errorf("the edit at %d: %w", change.Position+uint64(i), err)
		}
	}
	return edits, nil
}

// All ranges over the records, deleted ones included, in no order.
func (r *Replica) All(yield func(Key, *lens.Record) bool) {
	for table := range r.Tables() {
		for id, record := range r.Records(table) {
			if !yield(Key{Table: table, ID: id}, record) {
				return
			}
		}
	}
}
