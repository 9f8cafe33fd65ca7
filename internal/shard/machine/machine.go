package machine

import (
	"errors"
	"fmt"
	"io"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// A machine is one replica of one shard. It implements [cluster.Machine].
type machine struct {
	store   *Store
	id      uint32
	replica *space.Replica // nil until it is open
	shard   *store.Shard
	digest  uint64 // of its catalog
	entry   pendingEntry
}

func (m *machine) Open() (applied uint64, err error) {
	if m.shard, err = m.store.disk.Shard(m.id); err != nil {
		return 0, err
	}
	m.replica = &space.Replica{Options: m.store.options, ID: m.id, Shard: m.shard}
	if err := m.load(); err != nil {
		return 0, errors.Join(err, m.Close())
	}
	m.store.open.Store(m.id, m.replica)
	return m.shard.Applied(), nil
}

func (m *machine) Close() error {
	if m.replica != nil {
		m.store.open.CompareAndDelete(m.id, m.replica)
		m.unload()
		m.shard.Close()
	}
	return nil
}

// unload has reads fail, until the replica is loaded again.
func (m *machine) unload() {
	m.replica.SetFacts(nil)
	m.store.Forget(m.id)
	m.store.config.Observer.Skipped(m.id)
}

func (m *machine) Sync() error { return m.store.disk.Sync() }
func (m *machine) Query(query []byte) ([]byte, error) {
	answer, err := m.store.queries.Answer(m.replica, query)
	if errors.Is(err, space.ErrStaged) {
		return nil, cluster.ErrBusy // which has it asked again
	}
	return answer, err
}

func (m *machine) Snapshot() (cluster.Snapshot, error) { return m.shard.Transfer() }

func (m *machine) Restore(r io.Reader) error {
	if err := m.shard.Restore(r, m.unload); err != nil {
		return err
	}
	if err := m.load(); err != nil {
		return err
	}
	m.store.config.Observer.Evolved(m.replica.Facts().Translator)
	return nil
}

func (m *machine) Apply(entries []cluster.Entry) error {
	for i := range entries {
		e := &entries[i]
		refusal, err := m.execute(e.Index, e.Command)
		groups := m.entry.end()
		switch {
		case errors.Is(err, store.ErrInvalid):
			m.store.config.Logger.Error("a command was refused", "shard", m.id, "entry", e.Index, "error", err)
			refusal, groups = command.Invalid, ""
		case errors.Is(err, store.ErrUnreadable): // this replica cannot go on, and another may
			return store.Corrupt(err)
		case err != nil:
			return fmt.Errorf("shard %d, entry %d: %w", m.id, e.Index, err)
		}
		m.shard.Pass(e.Index)
		e.Result = command.Result{Refusal: refusal, Revision: m.replica.Facts().Revision(), Groups: groups}.Encode()
	}
	return nil
}

func (m *machine) execute(index uint64, encoded []byte) (command.Refusal, error) {
	c, err := command.Decode(encoded)
	if err != nil {
		return 0, err
	}
	switch c := c.(type) {
	case *command.Transaction, *command.Join:
		return m.installOne(index, c)
	case *command.Batch:
		return command.NotRefused, m.installBatch(index, *c)
	case *command.Part:
		if refusal := m.refusalFor(c.Space); refusal != command.NotRefused {
			return refusal, nil
		}
		kept, err := m.shard.KeepPart(index, c)
		return staleUnless(kept), err
	case *command.Catalog:
		return command.NotRefused, m.evolve(index, c)
	case *command.Epochs:
		return m.addEpochs(index, *c)
	case *command.HandOver:
		return m.handOver(index, c)
	default:
		return m.takeIn(index, c.(*command.Import))
	}
}

func staleUnless(current bool) command.Refusal {
	if current {
		return command.NotRefused
	}
	return command.Stale
}

// refusalFor says why a space cannot be changed now, if it cannot.
func (m *machine) refusalFor(name string) command.Refusal {
	if f := m.replica.Facts(); f.Importing {
		return command.Restoring
	} else if f.Bounds.Reached(command.Frozen, name) {
		return command.Moved
	}
	return command.NotRefused
}
