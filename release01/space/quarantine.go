package space

import (
	"errors"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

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
	return Result{}, nil
}

// Quarantined reports whether an operator has set the space aside.
func (v *View) Quarantined() bool { return v.ledger().quarantined }
