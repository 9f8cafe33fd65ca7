package upgrade

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/ops/upgrade/cells"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Both releases name an erased item by the start of the same hash of its id.
const oldHashDigits, hashDigits = 32, 16

// erasures converts the space's part of the list of erasures. The old code has already taken their values out of all that it gives.
func (c *converter) erasures(tx *lead.Tx) {
	for _, old := range c.view.Announced() {
		var erased []erase.Erasure
		for _, record := range old.Records {
			key := cells.Key(record.Key)
			home := homeOf(record.Identity)
			if home == "" {
				home = c.homeAt(key, min(record.Through, old.Position-1))
			}
			erased = append(erased, erase.Erasure{Address: lens.Address{Key: key, Home: home}})
		}
		for _, hash := range c.view.ErasedItems(old.Root) {
			if len(erased) > 0 && len(hash) == oldHashDigits {
				erased[0].Items = append(erased[0].Items, hash[:hashDigits])
			}
		}
		for _, slot := range old.Slots {
			erased = append(erased, erase.Erasure{Address: lens.Address{Key: lens.Key{Table: schema.Slot(slot)}}})
		}
		for _, hash := range old.Files {
			erased = append(erased, erase.Erasure{Address: lens.Address{Key: lens.Key{ID: hash}}})
		}
		erase.List(tx, old.Subject, old.Position, old.Time, erased)
	}
}

// files converts the rows of the space's files. Their bytes keep their names in the file store, and an unused one's wait starts again.
func (c *converter) files(tx *lead.Tx) error {
	rows, trash := c.view.FileRows()
	for _, old := range rows {
		if len(old.Owed) > 0 || old.InTransit() {
			return fmt.Errorf("the file %s has yet to follow a record to another space: %w", old.Hash, ErrUnsupported)
		}
		f := files.File{
			Hash: old.Hash, Generation: old.Generation, Size: old.Size, Offered: old.Offered, Stored: old.Stored, Erased: old.Erased,
			Mover: old.Mover, IsShared: len(old.Uploaders) > 1 || old.Entrusted != 0,
		}
		if len(old.Uploaders) > 0 {
			f.Uploader = old.Uploaders[0]
		}
		files.Put(tx, f)
	}
	for _, old := range trash {
		files.PutTrash(tx, files.Trash{File: files.File{Hash: old.Hash, Generation: old.Generation}})
	}
	return nil
}
