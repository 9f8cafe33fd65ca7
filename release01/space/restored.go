package space

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A space remembers where its log ended in each backup from which it was restored, and at each unsafe recovery. A position up to the first of those still means
// what it did. That helps with an op that has no known identity to go by, such as a create: see identity.go.

// maxRestores is how many restores a space remembers.
const maxRestores = 64

// restores says where a space's log ended each time that it was restored.
type restores struct {
	points numbers // in order
	atHead bool    // there is one more, and the log has not grown since
}

func (s spaceKeys) readRestores(r *Reader) (all restores) {
	r.decode(s.movesKey(movesRestores), all.points.read)
	_, all.atHead = r.get(s.movesKey(movesRestored))
	return all
}

// before returns the last point before a position, in a log that ends at head. It is 0 if there is none.
func (all *restores) before(position, head uint64) uint64 {
	if all.atHead && head < position {
		return head
	} else if i, _ := slices.BinarySearch(all.points, position); i > 0 {
		return all.points[i-1]
	}
	return 0
}

// after returns the first point after a position, or forEver.
func (all *restores) after(position uint64) uint64 {
	if i, _ := slices.BinarySearch(all.points, position+1); i < len(all.points) {
		return all.points[i]
	}
	return forEver
}

// mayBeRestored reports whether the space may have lost a history. One that was not in the backup has no restore point.
func (s *state) mayBeRestored() bool {
	return s.machine.imported.backup != "" || s.restores.atHead || len(s.restores.points) > 0
}

func (m *machine) recovered(r *wire.Reader) error {
	epoch, k := r.Uint(), shardKey(m.shard, kindEpoch)
	var last uint64
	if err := errors.Join(r.Done(), m.recall(k, func(r *wire.Reader) { last = r.Uint() }), m.commit()); err != nil || epoch == last {
		return err
	}
	if m.remember(k, wire.AppendUint(nil, epoch)); m.imported.unfinished {
		return m.setImported(importState{backup: m.imported.backup, unfinished: true, recovered: true})
	}
	return m.noteRestore()
}

// noteRestore gives each space a restore point. One that is frozen for a split gets it too, since its new shard may be filled
// from here later. To get it in both shards does no harm, for the log does not grow in between.
func (m *machine) noteRestore() error {
	return m.read(func(r *Reader) error {
		for name := range r.Spaces("") {
			m.set(spaceKeys{m.shard, name}.movesKey(movesRestored), wire.AppendUint(nil, 1))
			if s := m.spaces[name]; s != nil {
				s.restores.atHead = true
			}
		}
		return nil
	})
}

// fixRestorePoint comes before the log grows.
func (s *state) fixRestorePoint() {
	if all := &s.restores; all.atHead {
		all.points, all.atHead = append(all.points[max(len(all.points)+1-maxRestores, 0):], s.head), false
		s.machine.set(s.movesKey(movesRestores), all.points.append(nil))
		s.machine.delete(s.movesKey(movesRestored))
	}
}
