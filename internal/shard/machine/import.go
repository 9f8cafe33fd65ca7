package machine

import (
	"fmt"
	"io"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

func (m *machine) handOver(index uint64, h *command.HandOver) (command.Refusal, error) {
	f := *m.replica.Facts()
	if f.Importing {
		return command.Restoring, nil
	} else if f.Bounds[h.Stage] <= uint64(h.From) {
		return command.NotRefused, nil
	}
	for stage := range h.Stage + 1 {
		f.Bounds[stage] = min(f.Bounds[stage], uint64(h.From))
	}
	if h.Stage != command.Purged {
		defer m.store.config.Observer.Skipped(m.id)
		return command.NotRefused, m.setState(index, f)
	}
	return command.NotRefused, m.purge(index, h.From, f)
}

// purge deletes the spaces from a hash on, and stores facts by which nobody reads them.
func (m *machine) purge(index uint64, from uint32, f space.Facts) error {
	m.adopt(f)
	if err := m.shard.Purge(index, from, encodeState(&f)); err != nil {
		return err
	}
	return m.load()
}

// compactHandedOver rids the disk of the spaces that have gone to another shard, which could not erase their values here.
func (m *machine) compactHandedOver() {
	from := m.replica.Facts().Bounds[command.Purged]
	if s := m.store; from != space.Unbounded[command.Purged] {
		s.background.Go(func() {
			if err := m.shard.CompactFrom(s.ctx, uint32(from)); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Error("spaces that have left a shard stay in its files until it is next loaded", "shard", m.id, "error", err)
			}
		})
	}
}

func (m *machine) takeIn(index uint64, c *command.Import) (command.Refusal, error) {
	f := *m.replica.Facts()
	switch {
	case c.Step == command.ImportBegin && f.Backup == "" && f.Revision() == 0,
		c.Step == command.ImportRestart && (f.Backup == "" || f.Importing && f.Backup < c.Backup):
		f.Backup, f.Importing, f.Epochs = c.Backup, true, nil
		return command.NotRefused, m.purge(index, 0, f)
	case c.Backup != f.Backup:
		return command.Occupied, nil
	case f.Importing && c.Step == command.ImportItems:
		return command.NotRefused, m.shard.Import(index, c.Pieces)
	case f.Importing && c.Step == command.ImportEnd:
		f.Importing, f.Epochs = false, c.Epochs
		if err := m.shard.SetFacts(index, encodeState(&f)); err != nil {
			return 0, err
		}
		return command.NotRefused, m.load()
	}
	return command.NotRefused, nil
}

// ReadItems calls f with each item in what [Store.Backup] wrote, and returns the shard's lineage. Those of [space.Own] are for
// the caller to place or to drop. The checksum comes last, so nothing can be trusted until it has returned nil.
func ReadItems(r io.Reader, f func(command.Item) error) (epochs []uint64, err error) {
	err = store.ReadBackup(r, func(fact store.Fact) error {
		if fact.Name != factState {
			return nil
		}
		state, err := decodeState(fact.Value)
		epochs = state.Epochs
		return err
	}, f)
	return epochs, err
}

// ReadBackup is [ReadItems] for bytes from outside the cluster. An item that no replica could have held is an error: once
// imported, it would look like damage to all of them.
func ReadBackup(r io.Reader, f func(command.Item) error) (epochs []uint64, err error) {
	return ReadItems(r, func(item command.Item) error {
		if err := space.Check(item); err != nil {
			return fmt.Errorf("key %.80q of %q: %w", item.Key, item.Space, err)
		}
		return f(item)
	})
}
