package space

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Replica is one shard of a store. Once its log has been applied, any number of its spaces may be read at once.
type Replica struct{ m *machine }

// Replica opens a shard, after filling it from a part of a backup if there is one.
func (s *Store) Replica(shard uint32, part io.Reader) (Replica, error) {
	m := &machine{store: s, shard: shard, spaces: map[string]*state{}}
	if part != nil {
		err := readTransfer(bufio.NewReader(part), func(k, stored []byte) error {
			if len(k) < kindEnd || shardOf(k) != shard {
				return wire.ErrMalformed
			}
			return s.db.Set(k, stored, pebble.NoSync)
		})
		if err != nil {
			return Replica{m}, err
		}
	}
	err := m.swap(m.load)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[shard] = m
	return Replica{m}, err
}

// Applied returns the index of the last entry of the shard's Raft log that the replica has applied.
func (e Replica) Applied() uint64 { return e.m.applied }

// Apply applies the next.
func (e Replica) Apply(index uint64, command []byte) error { return e.m.apply(index, command) }

// Close frees the replica's memory.
func (e Replica) Close() {
	e.m.applying.Lock()
	defer e.m.applying.Unlock()
	e.m.unloadAll()
	e.m.rows, e.m.pending = rows{}, pending{}
}

// Translator returns the shard's catalog, compiled.
func (e Replica) Translator() *lens.Translator { return e.m.translator.Load() }

// IsImporting reports whether a restore or a split is still filling the shard.
func (e Replica) IsImporting() bool { return e.m.imported.unfinished }

// End returns the hash from which the shard has handed its spaces over to others, which then have all of them.
func (e Replica) End() uint64 { return e.m.bounds[Closed] }

// Names returns, in order, every space that has any row and has not been handed over.
func (e Replica) Names() ([]string, error) {
	names := map[string]bool{}
	err := e.m.read(func(r *Reader) error {
		for kind := range byte(0xff) {
			prefix := shardKey(r.shard, kind)
			for from := prefix; from != nil && kind != kindName && !slices.Contains(shardsOwnKinds, kind); {
				var next key
				for k := range r.scan(prefix, from) {
					names[k.space()], next = true, spaceKeys{r.shard, k.space()}.key(kind).end()
					break
				}
				from = next
			}
		}
		return nil
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return e.m.bounds.reached(Closed, name) }), err
}

// Devices returns the last sighting of each device that the shard keeps.
func (e Replica) Devices() (all []Sighting, _ error) {
	err := e.m.read(func(r *Reader) error {
		all = slices.Collect(r.Sightings(Sighting{}))
		return nil
	})
	return all, err
}

// Read runs f on a space, once it is rid of the values whose erasure it has announced.
func (e Replica) Read(name string, f func(*View) error) error {
	for {
		var before header
		isRedacted := false
		err := e.m.read(func(r *Reader) error {
			v := r.Space(name)
			if before, isRedacted = v.header, !v.ErasedAfter(v.redacted); isRedacted {
				v.sweeping = true
				return f(v)
			}
			return nil
		})
		var after header
		for _, step := range []func(*rewrite){(*rewrite).seal, func(w *rewrite) { w.foldTo(w.sealedWeight) }, (*rewrite).redact} {
			if err != nil || isRedacted {
				return err
			}
			after, err = e.m.rewrite(name, step)
		}
		if err != nil || after.rewrites == before.rewrites {
			return cmp.Or(err, errors.New("its erased values cannot be taken out"))
		}
	}
}
