package space

import (
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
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

var unbounded = Bounds{hashes, hashes, hashes}

func (b *Bounds) append(out []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(out, b[Frozen]), b[Closed]), b[Purged])
}

func (b *Bounds) read(r *wire.Reader) { *b = Bounds{r.Uint(), r.Uint(), r.Uint()} }

func (b *Bounds) reached(stage Stage, space string) bool {
	return b[stage] < hashes && uint64(Hash(space)) >= b[stage]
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

func (m *machine) restartImport(attempt string) error {
	if err := m.commit(); err != nil {
		return err
	}
	if err := m.purge(0); err != nil {
		return err
	}
	return m.setImported(importState{backup: attempt, unfinished: true})
}
