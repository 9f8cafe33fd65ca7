package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/internal/upgrade"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// loadConverted returns all that the storage holds. If that is of an earlier release, it first converts it.
func (c *Client) loadConverted() (map[string][]byte, error) {
	stored, err := c.readStorage()
	if err != nil || c.isSealed || json.Unmarshal(stored[kindIdentity], &c.identity) != nil {
		return stored, err
	}
	if c.identity.Format < unsealedFormat {
		if stored, err = c.convertRelease01(stored); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(stored, func(key string, _ []byte) bool { return strings.HasPrefix(key, kindReserve) })
	c.unsaved, c.identity.Format = stored, unpagedFormat
	c.saveIdentity()
	_ = c.config.Storage.Commit(sealed(c.unsaved)) // with no room it must still send its edits, so it goes on as it is until the next launch
	c.unsaved = map[string][]byte{}
	return c.readStorage()
}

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
