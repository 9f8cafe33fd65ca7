// Package command is what travels in a shard's Raft log, and what comes back from it.
//
// Replicas run no logic. Nearly every command is a [Transaction], which the leader has computed and which a replica installs
// if nothing has changed since, or a [Batch] of them. The others keep the shard's own books: its catalog, its epochs, splits and imports.
// Every command is idempotent, because a proposal that timed out may still be applied.
package command

import (
	"encoding/json"
	"errors"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The first byte of a command.
const (
	kindTransaction = iota + 1
	kindUrgentTransaction
	kindPart
	kindJoin
	kindCatalog
	kindEpochs
	kindHandOver
	kindImport
	kindBatch
)

// A Command is one of this package's types, by pointer.
type Command interface {
	// Encode returns the bytes to propose. The result of the proposal is a [Result].
	Encode() []byte
	read(*wire.Reader)
}

// Decode returns a command that shares the bytes, which must never change.
func Decode(encoded []byte) (Command, error) {
	if len(encoded) == 0 {
		return nil, wire.ErrMalformed
	}
	var c Command
	switch encoded[0] {
	case kindTransaction, kindUrgentTransaction:
		c = &Transaction{Urgent: encoded[0] == kindUrgentTransaction}
	case kindPart:
		c = new(Part)
	case kindJoin:
		c = new(Join)
	case kindCatalog:
		c = new(Catalog)
	case kindEpochs:
		c = new(Epochs)
	case kindHandOver:
		c = new(HandOver)
	case kindImport:
		c = new(Import)
	case kindBatch:
		c = new(Batch)
	default:
		return nil, errors.New("unknown command: a newer release wrote it")
	}
	r := wire.NewReader(wire.Freeze(encoded[1:]))
	c.read(&r)
	return c, r.End()
}

// MayWait reports whether a command is to wait while its shard outpaces a copy of it.
func MayWait(encoded []byte) bool {
	return len(encoded) > 0 && (encoded[0] == kindTransaction || encoded[0] == kindBatch)
}

// A Catalog command appends an entry to the shard's catalog. The shard ignores any but the next.
type Catalog struct {
	JSON string // of a schema.Entry
}

// CatalogEntry encodes the [Catalog] command for an entry.
func CatalogEntry(entry schema.Entry) ([]byte, error) {
	encoded, err := json.Marshal(entry)
	return (&Catalog{wire.Freeze(encoded)}).Encode(), err
}

// Encode implements [Command].
func (c *Catalog) Encode() []byte      { return wire.AppendString([]byte{kindCatalog}, c.JSON) }
func (c *Catalog) read(r *wire.Reader) { c.JSON = r.Text() }

// An Epochs command appends, to the shard's lineage, those of some epochs that it lacks.
type Epochs []uint64

// Recovered encodes the command that tells a shard of the epoch which an unsafe recovery has begun.
func Recovered(epoch uint64) []byte { return (&Epochs{epoch}).Encode() }

// Encode implements [Command].
func (e *Epochs) Encode() []byte { return e.Append([]byte{kindEpochs}) }

// Append appends the epochs.
func (e *Epochs) Append(b []byte) []byte {
	return wire.AppendList(b, *e, func(epoch *uint64, b []byte) []byte { return wire.AppendUint(b, *epoch) })
}

// Read reads what Append wrote.
func (e *Epochs) Read(r *wire.Reader) {
	*e = wire.ReadList(r, func(epoch *uint64, r *wire.Reader) { *epoch = r.Uint() })
}

func (e *Epochs) read(r *wire.Reader) { e.Read(r) }

// A Stage is how far a shard has got in handing the upper part of its range to another. None is ever undone,
// so a command that comes late changes nothing.
type Stage int

// The stages.
const (
	Frozen Stage = iota // nothing changes those spaces, so any copy of them is the last
	Closed              // nobody reads them here, so their new shard may change them
	Purged              // they are deleted
)

// A HandOver command takes the spaces from a hash on through a stage.
type HandOver struct {
	Stage Stage
	From  uint32 // never 0
}

// Encode implements [Command].
func (h *HandOver) Encode() []byte {
	return wire.AppendUint(wire.AppendUint([]byte{kindHandOver}, h.Stage), h.From)
}

func (h *HandOver) read(r *wire.Reader) {
	if h.Stage, h.From = Stage(r.Uint32()), r.Uint32(); h.Stage > Purged || h.From == 0 {
		r.Fail()
	}
}

// A Refusal is a reason for which a command has changed nothing.
type Refusal uint32

// The refusals.
const (
	NotRefused Refusal = iota
	Stale              // the transaction was computed from a state that has since changed
	Restoring          // the shard is taking in a backup
	Moved              // the space is going to another shard, or has gone
	Occupied           // an import met other data
	Invalid            // no leader should have proposed it
)

// A Result is what became of a command.
type Result struct {
	Refusal  Refusal
	Revision uint64 // of the shard's catalog
	// Groups is empty unless some group of a [Batch] was refused. It then has a byte for each, with its refusal.
	Groups string
}

// groupsTag is that of the later field [Result.Groups].
const groupsTag = 1

// Of returns the refusal of a group of the batch that was proposed.
func (res Result) Of(group int) Refusal {
	if group < len(res.Groups) {
		return Refusal(res.Groups[group])
	}
	return res.Refusal
}

// Encode returns the bytes of the result.
func (res Result) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(make([]byte, 0, 8), res.Refusal), res.Revision)
	if res.Groups != "" {
		b = wire.AppendString(wire.AppendUint(b, groupsTag), res.Groups)
	}
	return b
}

// DecodeResult decodes the result of a proposal.
func DecodeResult(encoded []byte) (Result, error) {
	r := wire.NewReader(wire.Freeze(encoded))
	res := Result{Refusal: Refusal(r.Uint32()), Revision: r.Uint()}
	if later := r; later.More() && later.Uint() == groupsTag {
		res.Groups = later.Text()
	}
	return res, r.End()
}
