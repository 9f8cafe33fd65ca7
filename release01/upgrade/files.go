package upgrade

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A record can move before its device has uploaded its photo. In release 0.1 the old space then owed the new one a copy. In this
// release the new space fetches it, so it must find out where the photo's hash has come from.

// gatherAwaitedFiles finds the files for which the cluster, or an admin, has made room in the space, and whose bytes have not come.
func (c *converter) gatherAwaitedFiles() {
	c.sources = map[string][]string{}
	rows, _ := c.view.FileRows()
	for _, f := range rows {
		if f.Generation != 0 && !f.Stored && (f.Entrusted != 0 || f.Mover != "" || len(f.Uploaders) == 0) {
			c.sources[f.Hash] = nil
		}
	}
}

// noteSource notes that some encoded values have come from another space, unless that is "".
func (c *converter) noteSource(from, encoded string) {
	if from == "" || len(c.sources) == 0 {
		return
	}
	for hash := range (files.Mentions{}).Add(encoded) {
		if known, isAwaited := c.sources[hash]; isAwaited && !slices.Contains(known, from) {
			c.sources[hash] = append(known, from)
		}
	}
}

// files converts the rows of the space's files. Their bytes keep their names in the file store, and an unused one's wait starts again.
func (c *converter) files(tx *lead.Tx) {
	gone := map[string]bool{} // the spaces whose records have since moved on
	for key, guests := range c.view.Guests() {
		for i := 0; i < len(guests) && len(c.sources) > 0; i++ {
			if r := c.was.Record(key.Table, key.ID); r != nil {
				c.noteSource(guests[i].From, string(oldwire.AppendRecord(nil, r)))
			} else {
				gone[guests[i].From] = true
			}
		}
	}
	rows, trash := c.view.FileRows()
	for _, old := range rows {
		sources, isAwaited := c.sources[old.Hash]
		if isAwaited && sources == nil && len(old.Owed) > 0 { // the log no longer has the record that passed through
			sources = slices.Sorted(maps.Keys(gone))
		}
		f := files.File{
			Hash: old.Hash, Generation: old.Generation, Size: old.Size, Offered: old.Offered, Stored: old.Stored, Erased: old.Erased && !old.InTransit(),
			Sources: sources, Mover: old.Mover, IsLent: len(old.Owed) > 0, IsShared: len(old.Uploaders) > 1 || old.Entrusted != 0,
		}
		if len(old.Uploaders) > 0 {
			f.Uploader = old.Uploaders[0]
		}
		if files.Put(tx, f); old.InTransit() && !f.IsLent { // it has been copied, and must now be deleted
			files.Put(tx, files.File{Hash: f.Hash, Erased: true})
		}
	}
	for _, old := range trash {
		files.PutTrash(tx, files.Trash{File: files.File{Hash: old.Hash, Generation: old.Generation}})
	}
}
