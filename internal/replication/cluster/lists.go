package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// directoryValue names the directory's state in the log.
const directoryValue = "directory"

// ErrConflict reports that a list does not have the length that Append was told.
var ErrConflict = errors.New("the list has changed")

// Append adds item to a named list in the directory, if the list has exactly after items. It also
// succeeds if that very item is already at that place. The item travels as JSON, so it may be up
// to about three quarters of MaxCommandBytes. Once Append has succeeded, [Node.Recall] finds the item after any restart.
func (n *Node) Append(ctx context.Context, list string, after uint64, item []byte) error {
	if err := n.commandDirectory(ctx, directory.Command{List: list, After: after, Item: item}); err != nil {
		return err
	}
	return n.SpreadLists(ctx)
}

// List returns a named list's items but the first after. It is linearizable.
func (n *Node) List(ctx context.Context, list string, after uint64) ([][]byte, error) {
	answer, err := n.queryDirectory(ctx, directory.Query{List: list, After: after})
	return answer.Items, err
}

func (n *Node) commandDirectory(ctx context.Context, c directory.Command) error {
	if err := n.await(ctx); err != nil {
		return err
	}
	cmd, err := json.Marshal(c)
	if err != nil {
		return err
	}
	accepted, err := n.propose(ctx, placement.Directory, cmd)
	if err == nil && len(accepted) == 0 {
		return ErrConflict
	}
	return err
}

func (n *Node) queryDirectory(ctx context.Context, q directory.Query) (answer directory.Answer, err error) {
	if err := n.await(ctx); err != nil {
		return answer, err
	}
	body, err := json.Marshal(q)
	if err == nil {
		body, err = n.query(ctx, placement.Directory, methodQuery, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

// directoryMachines gives the directory's group its Machine, whose state is a value in the log.
type directoryMachines struct{ node *Node }

func (d directoryMachines) Machine(uint32) Machine { return &directoryMachine{node: d.node} }
func (d directoryMachines) Discard(uint32) error   { return d.node.storage.setValue(directoryValue, nil) }

type directoryMachine struct {
	node *Node

	mu    sync.RWMutex
	state directory.State
}

func (d *directoryMachine) Open() (uint64, error) {
	stored := d.node.storage.log.Value(directoryValue)
	if len(stored) == 0 {
		return 0, nil
	}
	if err := json.Unmarshal(stored, &d.state); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.node.coordinator.applied.Store(d.state.Map)
	return d.state.Applied, nil
}

func (d *directoryMachine) Apply(entries []Entry) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, e := range entries {
		var c directory.Command
		if json.Unmarshal(e.Command, &c) == nil && d.state.Apply(c) {
			entries[i].Result = []byte{1}
		}
		d.state.Applied = e.Index
	}
	d.node.coordinator.applied.Store(d.state.Map)
	return nil
}

func (d *directoryMachine) answer(q directory.Query) directory.Answer {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.state.Answer(q)
}

func (d *directoryMachine) Query(req []byte) ([]byte, error) {
	var q directory.Query
	if err := json.Unmarshal(req, &q); err != nil {
		return nil, err
	}
	return json.Marshal(d.answer(q))
}

func (d *directoryMachine) encode() ([]byte, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return json.Marshal(d.state)
}

func (d *directoryMachine) Sync() error {
	encoded, err := d.encode()
	if err != nil {
		return err
	}
	return d.node.storage.setValue(directoryValue, encoded)
}

func (d *directoryMachine) Snapshot() (Snapshot, error) {
	encoded, err := d.encode()
	return encodedSnapshot{bytes.NewReader(encoded)}, err
}

func (d *directoryMachine) Restore(r io.Reader) error {
	var state directory.State
	if err := json.NewDecoder(r).Decode(&state); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.mu.Lock()
	d.state = state
	d.node.coordinator.applied.Store(state.Map)
	d.mu.Unlock()
	return d.Sync()
}

func (*directoryMachine) Close() error { return nil }

type encodedSnapshot struct{ *bytes.Reader }

func (encodedSnapshot) Close() error { return nil }
