package space

import (
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// ErrQuarantined is the answer about a space that an operator has set aside. It is a delay: devices keep
// their edits and their copies, and carry on when the space is released.
var ErrQuarantined = errors.New("an operator has quarantined the space")

// QuarantineCommand encodes the command that quarantines a space, or releases it. While it lasts, the shard
// decides none of the space's edits and does no work on it, except for an admin's reads and for backups.
func QuarantineCommand(space string, quarantined bool) []byte {
	return wire.AppendBool(wire.AppendString([]byte{commandQuarantine}, space), quarantined)
}

func (m *machine) quarantine(encoded []byte) (Result, error) {
	r := wire.NewReader(string(encoded))
	keys, quarantined := spaceKeys{m.shard, r.Text()}, r.Bool()
	if m.imported.unfinished {
		return Result{Refusal: Restoring}, nil
	} else if m.bounds.reached(Frozen, keys.name) {
		return Result{Refusal: Moved}, nil
	}
	var l ledger
	if err := errors.Join(r.Done(), m.recall(keys.key(kindLedger), l.read)); err != nil {
		return Result{}, err
	}
	l.quarantined = quarantined
	if m.remember(keys.key(kindLedger), l.append(nil)); quarantined {
		return Result{}, nil
	}
	// The background work that was put off reads only what Pebble has.
	if err := m.commit(); err != nil {
		return Result{}, err
	}
	m.writeBack()
	m.store.upkeep.released(spaceID{m, keys.name})
	return Result{}, nil
}

// Quarantined reports whether an operator has set the space aside.
func (v *View) Quarantined() bool { return v.ledger().quarantined }
