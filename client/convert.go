package client

import (
	"encoding/json"
	"maps"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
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

// flagProvisional marks those of a new edit's ops that were made on a copy from release 0.1.
func (s *Space) flagProvisional(ops []lens.Op) {
	isOld := func(c lens.Cursor) bool { return c.Epoch == s.converted.Epoch && c.Position <= s.converted.Position }
	for i := 0; s.converted.Position != 0 && i < len(ops); i++ {
		ops[i].Provisional = isOld(s.cursor()) || isOld(ops[i].Seen.Cursor)
	}
}
