package client

import (
	"encoding/json"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/client/internal/upgrade"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// loadConverted returns all that the storage holds. If that is of release 0.1, it first converts it, in one commit.
func (c *Client) loadConverted() (map[string][]byte, error) {
	stored, err := c.config.Storage.Load()
	if err != nil || json.Unmarshal(stored[kindIdentity], &c.identity) != nil || c.identity.Format >= format {
		return stored, err
	}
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
	c.identity.Format = format
	c.saveIdentity()
	for name, s := range old.Spaces {
		at := place{Converted: s.Cursor}
		if s.Former != nil {
			at.Former = &former{s.Cursor, s.Former}
		}
		c.saveJSON(kindSpace+"/"+name, at)
		c.saveState(name, s.Records, true)
	}
	for _, e := range old.Edits {
		kept := notes{User: e.User, Fingerprint: e.Fingerprint, Aside: e.Aside, InCopy: e.InCopy}
		c.saveEdit(&Edit{Space: e.Space, Version: e.Version, id: e.ID, edit: e.Edit, body: e.Body(), notes: kept, isAbsorbed: e.InCopy && e.Verdict != nil})
	}
	for name := range old.Dismissed {
		c.unsaved[kindDismissed+"/"+name] = []byte{1}
	}
}

// flagProvisional marks those of a new edit's ops that were made on a copy from release 0.1.
func (s *Space) flagProvisional(ops []lens.Op) {
	isOld := func(c lens.Cursor) bool { return c.Epoch == s.converted.Epoch && c.Position <= s.converted.Position }
	for i := 0; s.converted.Position != 0 && i < len(ops); i++ {
		ops[i].Provisional = isOld(s.cursor()) || isOld(ops[i].Seen.Cursor)
	}
}

// wasDismissed reports whether the app dismissed a conflict in release 0.1.
func (c *Client) wasDismissed(conflict *lens.Conflict) bool {
	lost, won := &conflict.Lost.Stamp, &conflict.Won.Stamp
	return c.dismissed[upgrade.NameOfEdits(lost, won)] || c.dismissed[upgrade.NameOfEdits(won, lost)]
}
