package space

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A Stage is how far a shard has got in handing the upper part of its range to another. None is ever undone,
// so a command that comes late changes nothing. Package routing takes a shard through them.
type Stage int

// The stages.
const (
	Frozen Stage = iota // nothing but a restore point changes those spaces, so any copy of them is the last
	Closed              // nobody reads them here, so their new shard may change them
	Purged              // they are deleted
)

// Bounds has the hash at which each stage begins.
type Bounds [Purged + 1]uint64

var unbounded = Bounds{placement.Hashes, placement.Hashes, placement.Hashes}

func (b *Bounds) append(out []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(out, b[Frozen]), b[Closed]), b[Purged])
}

func (b *Bounds) read(r *wire.Reader) { *b = Bounds{r.Uint(), r.Uint(), r.Uint()} }

func (b *Bounds) reached(stage Stage, space string) bool {
	return b[stage] < placement.Hashes && uint64(Hash(space)) >= b[stage]
}

// ErrMoved is a shard's answer about a space that it is handing over, or has handed over. It is a delay.
var ErrMoved = errors.New("the space is moving to a new shard")

// Is reports whether err, which may have crossed the network as text, is target.
func Is(err, target error) bool { return err != nil && strings.Contains(err.Error(), target.Error()) }

// A Holding is what a shard says of itself.
type Holding struct {
	Applied  uint64
	Bounds   Bounds
	Imported bool // it has taken in a backup, or its part of another shard
}

// Holds reads that.
var Holds = Read[struct{}, Holding]{Name: "holds", Run: func(r *Reader, _ struct{}) (Holding, error) {
	var imported importState
	r.decode(shardKey(r.shard, kindImport), imported.read)
	return Holding{r.applied(), r.bounds, imported.backup != ""}, nil
}}

// Covers returns ErrMoved unless the shard answers for every hash of its range before end.
func (r *Reader) Covers(end uint64) error {
	if r.bounds[Closed] < end {
		return ErrMoved
	}
	return nil
}

// HandOverCommand encodes the command that takes the spaces from a hash on through a stage.
func HandOverCommand(stage Stage, from uint64) []byte {
	return wire.AppendUint(wire.AppendUint([]byte{commandHandOver}, stage), from)
}

func (m *machine) handOver(encoded []byte) error {
	r := wire.NewReader(wire.Freeze(encoded))
	stage, from := Stage(r.Uint32()), uint64(r.Uint32())
	if stage > Purged {
		r.Fail()
	}
	if err := r.Done(); err != nil || m.bounds[stage] <= from {
		return err
	}
	bounds := m.bounds
	for s := range stage + 1 {
		bounds[s] = min(bounds[s], from)
	}
	if err := m.commit(); err != nil {
		return err
	}
	return m.swap(func() error {
		if stage == Purged {
			if err := m.purge(uint32(from)); err != nil {
				return err
			}
		}
		m.set(shardKey(m.shard, kindBounds), bounds.append(nil))
		if err := m.commit(); err != nil {
			return err
		}
		return m.load()
	})
}

// purge deletes the spaces from a hash on. No fold may be running.
func (m *machine) purge(from uint32) error {
	r, err := m.newReader()
	if err != nil {
		return err
	}
	for name := range r.Spaces("") {
		if Hash(name) >= from {
			m.delete(spaceKeys{m.shard, name}.key(kindName))
		}
	}
	for kind := byte('A'); kind <= kindPage; kind++ {
		if k := shardKey(m.shard, kind); kind != kindName && !slices.Contains(shardsOwnKinds, kind) {
			_ = m.batch.DeleteRange(binary.BigEndian.AppendUint32(k.clone(), from), k.end(), nil) // as with set
		}
	}
	return r.close()
}

// ReadHandover calls f with each item that a new shard needs, from what [Store.Backup] wrote of a shard that has
// frozen the spaces from a hash on. Subjects' standings go too, since they hold some verdicts.
func ReadHandover(r io.Reader, from uint64, f func(Item) error) error {
	return readTransfer(bufio.NewReaderSize(r, transferBufferBytes), func(k, stored []byte) error {
		item := Item{Key: string(k[len(shardKey(0, 0))-1:])}
		if kind := item.Key[0]; kind != kindStanding && (slices.Contains(shardsOwnKinds, kind) || uint64(Hash(item.Space())) < from) {
			return nil
		}
		item.Value = string(stored)
		return f(item)
	})
}

// Restart begins to fill a new shard from another, and drops what an earlier attempt left. Replicas store one space
// in different ways, so two attempts must never mix: of two ids, the greater is taken to be the later.
func (id Import) Restart() []byte { return id.command(importRestart) }

func (m *machine) restartImport(attempt string) error {
	if err := m.commit(); err != nil {
		return err
	}
	if err := m.purge(0); err != nil {
		return err
	}
	return m.setImported(importState{backup: attempt, unfinished: true})
}
