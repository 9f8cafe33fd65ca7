package client

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Conflict says that two edits collided, because one author had not seen the other's. This device
// made one of the two.
type Conflict struct {
	Space string
	lens.NamedConflict

	key string
}

// A conflict is a [Conflict] in slots, as the log had it.
type conflict struct {
	space string
	lens.Conflict
}

// Conflicts returns the conflicts in collections that the app's version has, in each space's log
// order. They are kept until they are dismissed.
func (c *Client) Conflicts() (all []Conflict) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, found := range c.conflicts {
		space := c.space(found.space).replica
		for each := range c.translator.Expand(found.Conflict, space) {
			named, ok := c.translator.TranslateConflict(space.Record(each.Table, each.ID), each, c.version.Number)
			if ok && each.Concerns(c.identity.Author) {
				all = append(all, Conflict{Space: found.space, NamedConflict: named, key: key})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Conflict) int { return cmp.Compare(a.key, b.key) })
	return all
}

// DismissConflict forgets a conflict, and any others that the same delete caused by hiding work.
func (c *Client) DismissConflict(dismissed Conflict) error {
	return c.update(func() error {
		if _, ok := c.conflicts[dismissed.key]; ok {
			delete(c.conflicts, dismissed.key)
			c.unsaved[dismissed.key] = nil
		}
		return nil
	})
}

// keepConflicts stores the conflicts that concern this device. One that comes twice has one key.
func (c *Client) keepConflicts(space string, conflicts []lens.Conflict) {
	var losses []lens.Conflict
	for _, found := range conflicts {
		losses = append(losses, found.Losses()...)
	}
	for _, found := range losses {
		if !found.Concerns(c.identity.Author) {
			continue
		}
		key := fmt.Sprintf("%s/%s/%016x.%016x.%x.%x.%x.%s", kindConflict, space,
			found.Position(), found.Lost.Position, found.Won.Slot, found.Lost.Slot, found.Table, found.ID)
		// An edit that writes one field twice can collide twice with one write, and only one of those may show.
		encoded := wire.AppendConflict(&found, nil)
		key += fmt.Sprintf(".%x", crc32.ChecksumIEEE(encoded))
		c.conflicts[key], c.unsaved[key] = conflict{space, found}, encoded
	}
}
