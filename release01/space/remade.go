package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// markRemade has the creates among the ops of an applied edit say which edits to a lost record their records take. Devices then
// show those edits while they are pending. It reports whether it has changed any op.
func (d *decision) markRemade(ops []lens.Op) (_ []lens.Op, marked bool) {
	for i := 0; i < len(ops) && (d.targets != nil || d.space.moves.departed != 0 || d.space.mayReuseRemade()); i++ {
		if ops[i].Kind != lens.Create {
			continue
		} else if from, isNews := d.takesFrom(recordOf(&ops[i])); isNews {
			if !marked {
				ops, marked = slices.Clone(ops), true
			}
			ops[i].Meant = ops[i].Meant.WithRemade(from)
		}
	}
	return ops, marked
}

// takesFrom returns the [lens.Record.Remade] of a record that has just taken in a create, if that may have changed.
func (d *decision) takesFrom(record wire.Key) (position uint64, isNews bool) {
	s := d.space
	if s.moves.departed != 0 && (len(s.tenuresOf(record)) > 0 || s.hasMadeNamesake(record)) {
		return lens.Successor, true
	} else if !d.targets[record].restored && !s.mayReuseRemade() {
		return 0, false
	}
	m := s.remadeOf(record)
	if m.identity == 0 && m.made == asSuccessor {
		return lens.Successor, true
	} else if !d.targets[record].restored {
		return 0, false
	}
	// It goes by an edit from another epoch than the create had made a record in. In that one, either record says that it is a successor.
	const another = lens.SeveralEpochs + 1
	if s.remadeAs(record, naming{Named: lens.Named{Identity: m.identity}, restored: true, before: forEver, readIn: another}) == 0 {
		return 0, m.identity != 0
	}
	return lens.RemadeAfter(m.readIn, m.before), true
}

// mayReuseRemade reports whether a record that was made again after a restore may have expired, and left its id to another.
func (s *state) mayReuseRemade() bool { return s.aging.tombstones && s.mayBeRestored() }
