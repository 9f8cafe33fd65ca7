package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Conflict says that two edits collided, because one author had not seen the other's. This device made one of the two.
// It stays open, for everybody, until somebody settles it with [Client.Keep]. Its loser is told even if that was
// somebody else who kept the winner, or if the record has left the space.
type Conflict struct {
	Space string
	lens.NamedConflict
	// Settled says that somebody else has kept the winner, so the lost side can no longer be kept.
	Settled bool `json:"settled,omitempty"`

	record lens.Key
	id     lens.ConflictID
	digest uint32
	at     uint64 // the position of its later side
}

// A Side is one of the two sides of a conflict.
type Side bool

// The sides.
const (
	Won  Side = false
	Lost Side = true
)

// conflictName names a conflict by what no move or restore changes. It holds no value.
func conflictName(record lens.Key, id lens.ConflictID) string {
	sum := sha256.Sum256(wire.AppendConflictID(&id, wire.AppendKey(nil, record)))
	return fmt.Sprintf("%x", sum[:16])
}

// Conflicts returns the open conflicts in collections that the app's version has, in each space's log order.
// It leaves out those that have been dismissed on this device.
func (c *Client) Conflicts() (all []Conflict) {
	c.mu.Lock()
	defer c.mu.Unlock()
	notices := maps.Clone(c.notices)
	for _, s := range c.spaces {
		shown := s.shown()
		for key, found := range shown.Conflicts {
			delete(notices, conflictName(key, found.ID()))
			if s.former != nil || c.dismissed[conflictName(key, found.ID())] || c.wasDismissed(found) {
				continue
			}
			if named, ok := c.translator.TranslateConflict(key, shown.Record(key.Table, key.ID), found, c.version.Number, shown); ok {
				all = append(all, Conflict{s.name, named, false, key, found.ID(), found.Digest, found.Position()})
			}
		}
	}
	for _, n := range notices {
		shown, key := c.shown.Space(n.space), n.Record.Key
		if named, ok := c.translator.TranslateConflict(key, shown.Record(key.Table, key.ID), &n.Conflict, c.version.Number, shown); ok && c.space(n.space).showsNotice(&n.Conflict) {
			all = append(all, Conflict{n.space, named, n.Settled, key, n.ID(), n.Digest, n.Position()})
		}
	}
	slices.SortStableFunc(all, func(a, b Conflict) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.at, b.at), a.record.Compare(b.record))
	})
	return all
}

// Keep settles a conflict for everybody. To keep the winner writes nothing. To keep the loser brings back its values, or the
// record that a delete hid, but never undoes later work: that makes a new conflict instead.
//
// Like any edit it works offline. It is rejected as [lens.ConflictClosed] if somebody has kept the other side first,
// or if a restore or an amendment has changed the conflict since it was listed. It is then listed again.
func (c *Client) Keep(conflict Conflict, side Side) (*Edit, error) {
	s, name := c.Space(conflict.Space), conflictName(conflict.record, conflict.id)
	settle := func(lost bool) (*Edit, error) {
		return s.write(func(e *pending.Edit) error {
			err := s.shown().Keep(e, conflict.record, conflict.id, lost)
			if problem, ok := errors.AsType[*lens.Error](err); ok && problem.Code == lens.ConflictClosed && c.notices[name] != nil {
				err = s.shown().KeepNoticed(e, c.notices[name].Record, &c.notices[name].Conflict, lost)
			}
			if err == nil {
				e.Ops[0].Settle.Digest = conflict.digest // it may have changed since the app listed it
			}
			return err
		})
	}
	edit, err := settle(bool(side))
	if stray, ok := errors.AsType[*pending.Elsewhere](err); ok {
		there := c.Space(stray.Space)
		if edit, err = there.write(func(e *pending.Edit) error { return there.shown().Redo(e, stray) }); err == nil {
			_, err = settle(false)
		}
	}
	if err == nil {
		_ = c.update(func() error { c.endNotice(name, conflict.digest); return nil }) // the edit is safe, and a notice that stays can be dismissed
	}
	return edit, err
}

// DismissConflict hides a conflict on this device. It stays open for everybody else.
func (c *Client) DismissConflict(conflict Conflict) error {
	return c.update(func() error {
		name := conflictName(conflict.record, conflict.id)
		c.dismissed[name], c.unsaved[kindDismissed+"/"+name] = true, []byte{1}
		c.setNotice(name, nil)
		return nil
	})
}

// maxDismissed is how many dismissed conflicts are remembered before those are forgotten that the device no longer has.
// One may come back with its record, or with a space that is followed again.
const maxDismissed = 10_000

func (c *Client) trimDismissed() {
	if len(c.dismissed) <= maxDismissed {
		return
	}
	open := map[string]bool{}
	for _, s := range c.spaces {
		for key, record := range s.replica.Notable {
			for i := range record.Conflicts {
				open[conflictName(key, record.Conflicts[i].ID())] = true
			}
		}
	}
	for name := range c.dismissed {
		if !open[name] {
			delete(c.dismissed, name)
			c.unsaved[kindDismissed+"/"+name] = nil
		}
	}
}
