// Package cells converts the records, writes and ops of release 0.1. It is pure, and serves the upgrades of both a server and the Go client.
package cells

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Converter converts what one space holds.
type Converter struct {
	Old *oldlens.Translator
	New *lens.Translator
	// Epoch is the old cluster's last, to which all that it stored now belongs.
	Epoch uint64
	// Program, if set, returns the number of an HTTP writer. That of a device is its launch.
	Program func(subject, author string) uint64

	record string // the id of the one that is being converted
}

// In returns the converter for the writes of the record with an id.
func (c Converter) In(record string) *Converter {
	c.record = record
	return &c
}

// Translator compiles an old catalog for this release.
func Translator(old *oldlens.Translator) (*lens.Translator, error) {
	var entries []schema.Entry
	encoded, err := json.Marshal(old.Catalog().Entries())
	if err := errors.Join(err, json.Unmarshal(encoded, &entries)); err != nil {
		return nil, err
	}
	catalog, err := schema.Replay(entries)
	if err != nil {
		return nil, err
	}
	return lens.New(catalog)
}

// Key converts the key of a record.
func Key(old oldwire.Key) lens.Key { return KeyOf(old.Table, old.ID) }

// KeyOf returns the key of the record with an id in an old table.
func KeyOf(table oldschema.Slot, id string) lens.Key {
	return lens.Key{Table: schema.Slot(table), ID: id}
}

// OldKey undoes [Key].
func OldKey(key lens.Key) oldwire.Key {
	return oldwire.Key{Table: oldschema.Slot(key.Table), ID: key.ID}
}

func setOf(old oldlens.Set) lens.Set {
	return lens.Set{Slot: schema.Slot(old.Slot), Value: value.Raw(old.Value)}
}

// Stamp converts a stamp. Release 0.1 did not store which op of an edit wrote a cell, so all have the index 0.
func (c *Converter) Stamp(old oldlens.Stamp) lens.Stamp {
	writer := old.Launch
	if writer == 0 && old.Author != "" && c.Program != nil {
		writer = c.Program(old.Subject, old.Author)
	}
	return lens.Stamp{
		Epoch: c.Epoch, Position: old.Position, Version: old.Version, Subject: old.Subject, Author: old.Author,
		Op: lens.OpKey{Writer: writer, Seq: old.Seq}, Time: old.Time,
	}
}

// Cells returns the cells of a record, as a server has them after its upgrade.
func (c *Converter) Cells(key lens.Key, old *oldlens.Record) []lens.Cell {
	originals, steps := c.History(key, old)
	r := lens.Record{Born: max(old.Born, 1), Cells: originals}
	for i := range steps {
		lens.Install(&r, &steps[i])
	}
	return r.Cells
}

// History converts the cells of a record into those with which it starts, and the steps that follow.
//
// A plain cell stays as it was written, so that an amendment still changes how it reads. From a field's first cell that cannot,
// each of its cells is a step of the history, which an amendment replays. The others are original cells, and so imply their claims.
func (c *Converter) History(key lens.Key, old *oldlens.Record) (originals []lens.Cell, steps []lens.Step) {
	c = c.In(key.ID)
	all, originals := make([]lens.Cell, 0, len(old.Cells)), make([]lens.Cell, 0, len(old.Cells))
	var replayed []*lens.Slot
	for i := range old.Cells {
		cell, s := &old.Cells[i], c.New.Slot(schema.Slot(old.Cells[i].Slot))
		if cell.Value == "" { // it has been erased
			continue
		}
		w := c.Write(cell.Set, old.Cells[:i], all)
		converted, isAsWritten := c.Fit(w.Set, cell.IsContested(), old.Cells[:i+1], all)
		converted.Stamp, converted.Fill = c.Stamp(cell.Stamp), isAsWritten && !cell.IsContested() && cell.IsFill()
		if all = append(all, converted); s == nil || isAsWritten && !cell.IsContested() && !slices.Contains(replayed, s.Field()[0]) {
			originals = append(originals, converted)
			continue
		}
		w.Fill, replayed = converted.Fill, append(replayed, s.Field()[0])
		step := lens.Step{Key: key, Op: c.replayable(w, cell), Stamp: converted.Stamp}
		if !isAsWritten {
			step.Effect = &lens.Effect{Omitted: []schema.Slot{w.Slot}, Cells: []lens.Cell{converted}}
		}
		steps = append(steps, step)
	}
	if old.Deleted {
		originals = append(originals, lens.Cell{Stamp: c.Stamp(old.Deletion), Set: Deletion(true)})
	}
	return originals, steps
}
