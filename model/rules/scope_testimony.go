package rules

import "github.com/shapeshift-sync/shapeshift/model/lens"

// An edit that follows its record is judged in a space which has neither its author's leases nor the parents that the record has left behind.
// So the space to which it was sent says what it knows.

// A Testimony is about a user and a record that has left a space. The zero value says nothing.
type Testimony struct {
	// HasHeld says that she made the record, or held it there.
	HasHeld bool
	// NoneBefore is 0, or the position at which the record left, if she is known not to have held it by then.
	NoneBefore uint64
}

// Testify returns that about a record which left the guard's space at a position.
func (g *Guard) Testify(key lens.Key, left uint64) Testimony {
	record, at := g.Departed(key)
	if !record.Exists() || at != left || g.Record(key).Exists() { // no copy is kept, or the id is another's
		return Testimony{}
	}
	p := g.past()
	if p.leases[WholeSpace].Position >= left {
		delete(p.leases, WholeSpace)
	}
	if g.hasMade(key) || p.met <= left && g.hasHeld(&p, key, record, stretch{through: left}) {
		return Testimony{HasHeld: true}
	} else if p.met == 0 {
		return Testimony{}
	}
	return Testimony{NoneBefore: left}
}
