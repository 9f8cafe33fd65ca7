package machine

import (
	"fmt"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// All the transactions of an entry are checked first, and those that pass are then installed in one step. So the state, in memory
// and on the disk, is always that after some whole entry.

// A pendingEntry is what has been found of the entry that is being applied. Its memory serves the next.
type pendingEntry struct {
	passed []store.Checked
	// refusals is empty unless some group of a batch has been refused.
	refusals []byte
	spaces   map[string]bool // of a batch
}

// end forgets the entry, and returns its [command.Result.Groups].
func (e *pendingEntry) end() (groups string) {
	clear(e.passed)
	clear(e.spaces)
	groups, e.passed, e.refusals = wire.Freeze(e.refusals), e.passed[:0], nil
	return groups
}

// installOne applies an entry that is one transaction, or the join of one.
func (m *machine) installOne(index uint64, c command.Command) (command.Refusal, error) {
	refusal, err := m.check(c)
	if err == nil && refusal == command.NotRefused {
		m.installPassed(index)
	}
	return refusal, err
}

func (m *machine) installBatch(index uint64, batch command.Batch) error {
	e := &m.entry
	for i, group := range batch {
		before := len(e.passed)
		refusal, err := m.checkGroup(group)
		if err != nil {
			return err
		} else if refusal == command.NotRefused {
			continue
		} else if e.refusals == nil {
			e.refusals = make([]byte, len(batch))
		}
		clear(e.passed[before:])
		e.refusals[i], e.passed = byte(refusal), e.passed[:before]
	}
	if e.spaces == nil {
		e.spaces = map[string]bool{}
	}
	for _, t := range e.passed {
		if e.spaces[t.Space] {
			return fmt.Errorf("%w: it has two transactions on one space", store.ErrInvalid)
		}
		e.spaces[t.Space] = true
	}
	m.installPassed(index)
	return nil
}

func (m *machine) checkGroup(group command.Group) (command.Refusal, error) {
	for _, member := range group {
		c, err := command.Decode(member)
		if err != nil {
			return 0, err
		}
		if refusal, err := m.check(c); err != nil || refusal != command.NotRefused {
			return refusal, err
		}
	}
	return command.NotRefused, nil
}

// check adds a transaction, or the one that a join makes, to those that have passed. Otherwise it says why not.
func (m *machine) check(c command.Command) (command.Refusal, error) {
	t, err := m.transactionOf(c)
	if t == nil {
		return command.Stale, err
	} else if refusal := m.refusalFor(t.Space); refusal != command.NotRefused {
		return refusal, nil
	} else if f := m.replica.Facts(); t.Catalog != f.Revision() || t.Epochs != uint64(len(f.Epochs)) {
		return command.Stale, nil
	}
	checked, isCurrent, err := m.shard.Check(t)
	if isCurrent {
		m.entry.passed = append(m.entry.passed, checked)
	}
	return staleUnless(isCurrent), err
}

// transactionOf returns nil for a join that lacks some of its parts.
func (m *machine) transactionOf(c command.Command) (*command.Transaction, error) {
	switch c := c.(type) {
	case *command.Transaction:
		return c, nil
	case *command.Join:
		whole, err := m.shard.Join(c)
		if err != nil || whole == nil {
			return nil, err
		}
		joined, err := command.Decode(whole)
		if t, ok := joined.(*command.Transaction); ok && err == nil && t.Space == c.Space {
			return t, nil
		}
		return nil, fmt.Errorf("%w: its parts are no transaction of their space", store.ErrInvalid)
	}
	return nil, fmt.Errorf("%w: a batch has a %T", store.ErrInvalid, c)
}

func (m *machine) installPassed(index uint64) {
	for _, t := range m.entry.passed {
		m.replica.NoteInstalling(t.Transaction)
		m.replica.NoteChange(t.Space, index, len(t.Entries) > 0)
	}
	m.shard.Install(index, m.entry.passed)
	for _, t := range m.entry.passed {
		loose := 0
		for i := range t.Entries {
			e := &t.Entries[i]
			if m.store.config.Observer.Appended(m.id, t.Space, unsafe.Slice(unsafe.StringData(e.Frame), len(e.Frame))); e.Loose {
				loose++
			}
		}
		m.replica.NoteInstalled(t.Transaction)
		m.store.Note(m.id, t.Space, t.Header, len(t.Entries), loose)
	}
}
