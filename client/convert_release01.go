//go:build !norelease01

package client

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	"github.com/shapeshift-sync/shapeshift/release01/device/upgrade"
)

// convertRelease01 takes one commit.
func (c *Client) convertRelease01(stored map[string][]byte) (map[string][]byte, error) {
	old, err := upgrade.Read(stored, c.config.Bundle)
	if err == nil {
		c.saveConverted(old)
		if err = c.commitBesideReserve(); err != nil && c.setReserve(false) == nil {
			err = c.commitBesideReserve()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("it is of release 0.1 and could not be converted, so it has been left as it was: %w", err)
	}
	return c.config.Storage.Load()
}

func (c *Client) saveConverted(old *upgrade.Store) {
	for _, key := range old.Replaced {
		c.unsaved[key] = nil
	}
	c.identity.Format = unsealedFormat
	c.saveIdentity()
	for name, s := range old.Spaces {
		at := place{Converted: s.Cursor}
		if s.Former != nil {
			at.Former = &former{s.Cursor, s.Former}
		}
		c.saveJSON(kindSpace+"/"+name, at)
		c.saveConflicts(name, s.Records, true)
		for key, record := range s.Records.All {
			writer{c, name}.Loose(key, wire.AppendRecord(nil, record))
		}
	}
	for _, e := range old.Edits {
		kept := notes{User: e.User, Fingerprint: e.Fingerprint, Aside: e.Aside, InCopy: e.InCopy}
		c.saveEdit(&Edit{Space: e.Space, Version: e.Version, id: e.ID, edit: e.Edit, body: e.Body(), notes: kept, isAbsorbed: e.InCopy && e.Verdict != nil})
	}
	for name := range old.Dismissed {
		c.unsaved[kindDismissed+"/"+name] = []byte{1}
	}
}

// wasDismissed reports whether the app dismissed a conflict in release 0.1.
func (c *Client) wasDismissed(conflict *lens.Conflict) bool {
	lost, won := &conflict.Lost.Stamp, &conflict.Won.Stamp
	return c.dismissed[upgrade.NameOfEdits(lost, won)] || c.dismissed[upgrade.NameOfEdits(won, lost)]
}
