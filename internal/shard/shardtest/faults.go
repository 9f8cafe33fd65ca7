package shardtest

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Crash cuts a replica's power, so that it loses every write that it has not synced, and starts it again.
// No transaction may be running on it.
func (s *Shard) Crash(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	config := s.nodes[i].config
	config.FS = config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	s.replace(i, s.open(config, nil))
}

// Refill replaces a replica with one on an empty disk, which is sent a copy of another.
func (s *Shard) Refill(i, from int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var stream bytes.Buffer
	snapshot, err := s.nodes[from].Machine.Snapshot()
	s.check(err)
	_, err = snapshot.WriteTo(&stream)
	s.check(errors.Join(err, snapshot.Close()))
	config := s.nodes[i].config
	config.FS = vfs.NewCrashableMem()
	s.replace(i, s.open(config, func(m cluster.Machine) uint64 {
		s.check(m.Restore(&stream))
		return uint64(len(s.log))
	}))
}

func (s *Shard) replace(i int, n *Node) {
	s.leading.CompareAndSwap(s.nodes[i], n)
	s.close(s.nodes[i])
	s.nodes[i] = n
}

// Digest returns the digest of a space, on which the replicas must agree.
func (s *Shard) Digest(name string) (digest uint64) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range s.nodes {
		first := digest
		if s.check(n.View(name, func(v *space.View) { digest = v.Digest() })); i > 0 && digest != first {
			s.t.Fatalf("replica %d holds other bytes of %q than replica 0", i, name)
		}
	}
	return digest
}
