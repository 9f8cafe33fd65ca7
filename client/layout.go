package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// format is the number of the layout below. A change that another release would misread needs a new one.
// Storage from oldestFormat on is read as it is, and gets the present number.
const format, oldestFormat = 3, 1

// The first part of each key in storage, and what follows it.
const (
	kindIdentity = "identity" // an identity, as JSON
	kindEntry    = "catalog"  // /revision: a catalog entry, as JSON
	kindBundle   = "bundle"   // /version.fingerprint: a bundle, as JSON
	kindEdit     = "edit"     // /id: a queued or rejected entry, as JSON
	kindSpace    = "space"    // /space: a place, as JSON, if the space is followed
	kindRecord   = "record"   // /space/table/id: a record's body
	kindStaged   = "staged"   // /space/number: a step of an unfinished snapshot, as on the wire
	kindArrival  = "arrival"  // /space/position: an arrival, as JSON
	kindConflict = "conflict" // /space/...: a conflict, as on the wire
	kindSettled  = "settled"  // /number: the lasting name of a conflict that has been dismissed
	kindReserve  = "~reserve" // /number: a part of the reserve. It sorts after all else
)

// An identity is who the device is, and to whom.
type identity struct {
	Format   int               `json:"format"`
	Author   string            `json:"author"`
	Cluster  uint64            `json:"cluster"`
	Epoch    uint64            `json:"epoch"`
	Subjects map[string]string `json:"subjects"` // of each user's tokens
	Taken    []takenCreate     `json:"taken,omitempty"`
	// Left has a hash for each of the last records that have left a space.
	Left []uint32 `json:"left,omitempty"`
	// Adopted says that the epoch last changed because the device went over to another cluster, whose records have other identities.
	Adopted bool `json:"adopted,omitempty"`
}

// A place is how far the device has got in a space.
type place struct {
	Cursor       uint64            `json:"cursor"`
	Time         uint64            `json:"time,omitempty"`
	Former       map[uint32]string `json:"former,omitempty"`
	Restored     []uint64          `json:"restored,omitempty"`
	FormerCursor uint64            `json:"formerCursor,omitempty"`
	FormerEpoch  uint64            `json:"formerEpoch,omitempty"`
	Downloaded   uint64            `json:"downloaded,omitempty"`
}

func entryKey(revision uint64) string { return fmt.Sprintf("%s/%016x", kindEntry, revision) }
func editKey(id uint64) string        { return fmt.Sprintf("%s/%016x", kindEdit, id) }

func stagedKey(space string, step int) string {
	return fmt.Sprintf("%s/%s/%016x", kindStaged, space, step)
}

func recordKey(space string, key replica.Key) string {
	return fmt.Sprintf("%s/%s/%x/%s", kindRecord, space, key.Table, key.ID)
}

// commit saves what is unsaved. If that fails while there are edits to get through, it is given the reserve.
func (c *Client) commit() error {
	err := c.commitBesideReserve()
	if err != nil && c.hasEdits() && c.setReserve(false) == nil {
		return c.commitBesideReserve()
	}
	return err
}

// commitEntries saves the catalog's new entries too. If they find no room, they hold up no other commit.
func (c *Client) commitEntries() error {
	maps.Copy(c.unsaved, c.unsavedEntries)
	err := c.commit()
	if err == nil {
		clear(c.unsavedEntries)
	}
	for key := range c.unsavedEntries {
		delete(c.unsaved, key)
	}
	return err
}

// commitEditsFirst saves the queue's unsaved edits a few at a time, and then the rest, for a storage that has no room for all at once.
func (c *Client) commitEditsFirst() error {
	for rest, count := c.queue, 64; len(rest) > 0 && count > 0; {
		some, writes := rest[:min(count, len(rest))], map[string][]byte{}
		for _, e := range some {
			if data := c.unsaved[editKey(e.id)]; data != nil && !e.entry.InFormer { // which is true only with the rest
				writes[editKey(e.id)] = data
			}
		}
		if c.config.Storage.Commit(writes) != nil {
			count /= 2
			continue
		}
		for key := range writes {
			delete(c.unsaved, key)
		}
		rest = rest[len(some):]
	}
	return c.commit()
}

// hasEdits reports whether the queue has any, or had at the last commit.
func (c *Client) hasEdits() bool {
	for key := range c.unsaved {
		if strings.HasPrefix(key, kindEdit) {
			return true
		}
	}
	return len(c.queue) > 0
}

func (c *Client) commitBesideReserve() error {
	if len(c.unsaved) == 0 {
		return nil
	}
	if err := c.config.Storage.Commit(c.unsaved); err != nil {
		return fmt.Errorf("save to the device's storage: %w", err)
	}
	c.unsaved = map[string][]byte{}
	// The commit stands even if this fails, and the next one tries again.
	if storage, ok := c.config.Storage.(Compactor); ok && c.erasing {
		c.erasing = storage.Compact() != nil
	}
	return nil
}

func (c *Client) saveJSON(key string, v any) {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // only this file's plain structs come here
	}
	c.unsaved[key] = data
}

func (c *Client) saveIdentity()    { c.saveJSON(kindIdentity, c.identity) }
func (c *Client) saveEdit(e *Edit) { c.saveJSON(editKey(e.id), e.entry) }

func (c *Client) saveSpace(s *Space) {
	if key := kindSpace + "/" + s.name; s.followed {
		c.saveJSON(key, place{s.replica.Cursor, s.replica.Time, s.former, s.restored, s.formerCursor, s.formerEpoch, s.downloaded})
	} else {
		c.unsaved[key] = nil
	}
}

func (c *Client) dropStaged(s *Space) {
	for step := range s.replica.Download.Steps {
		c.unsaved[stagedKey(s.name, step)] = nil
	}
	s.replica.Download = replica.Download{}
}

// installSnapshot replaces a space's records with its download, of which last is the last step.
func (c *Client) installSnapshot(s *Space, last *wire.Snapshot) error {
	old := *s.replica
	c.installs++
	found, err := s.replica.Install(last)
	for step := range old.Download.Steps {
		c.unsaved[stagedKey(s.name, step)] = nil
	}
	if err != nil {
		return err
	}
	var left []replica.Key
	for key, record := range old.All {
		c.unsaved[recordKey(s.name, key)] = nil
		if s.former == nil && !record.Deleted && s.stored(key) == nil { // what a restore has lost has not left
			left = append(left, key)
		}
	}
	s.noteLeft(left)
	for key, record := range s.replica.All {
		c.unsaved[recordKey(s.name, key)] = wire.AppendRecord(nil, record)
	}
	if s.former != nil {
		c.forgetFormer(s)
	}
	s.former, s.restored, s.downloaded = nil, slices.Clone(last.Restored), last.Cursor
	c.keepConflicts(s.name, found)
	return nil
}

func (c *Client) dropSpace(s *Space) {
	for _, e := range slices.Backward(c.queue) {
		if e.Space == s.name && e.entry.Verdict == nil && s.replica.Cursor > 0 {
			e.entry.Read = &place{Cursor: s.replica.Cursor, Time: s.replica.Time}
			c.saveEdit(e)
			break
		}
	}
	c.dropStaged(s)
	c.erasing = c.erasing || s.followed          // it will hear of no erasure there, so no old copy may stay in the file
	_ = c.installSnapshot(s, new(wire.Snapshot)) // with no steps there is nothing to fail
	s.followed = false
	c.forgetArrivals(s)
	c.saveSpace(s)
	c.settle(s)
}

// load reads the whole of storage, and gives a new device its id.
func (c *Client) load() error {
	stored, err := c.config.Storage.Load()
	if err != nil {
		return err
	}
	c.identity = identity{Format: format, Author: rand.Text()[:20], Subjects: map[string]string{}}
	if data, ok := stored[kindIdentity]; !ok {
		c.saveIdentity()
	} else if err := json.Unmarshal(data, &c.identity); err != nil || c.identity.Format < oldestFormat || c.identity.Format > format {
		return cmp.Or(err, fmt.Errorf("it has format %d, and this client reads %d", c.identity.Format, format))
	} else if c.identity.Format != format {
		c.identity.Format = format
		c.saveIdentity()
	}
	delete(stored, kindIdentity)
	if err := c.setCatalog(schema.NewCatalog()); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if err := c.loadKey(key, stored[key]); err != nil {
			return fmt.Errorf("%q: %w", key, err)
		}
	}
	if err := c.setCatalog(c.catalog); err != nil {
		return err
	}
	return c.commit()
}

// rewind takes a space back to what storage holds, after a frame of its feed could not be saved.
// The app must not be shown the frame: if it were killed now, its view would go back. The queue is
// as it was before the frame settled any of it. Verdicts stand, since they would only come again.
func (c *Client) rewind(s *Space, queue []*Edit) error {
	stored, err := c.config.Storage.Load()
	if err != nil {
		return err
	}
	c.forgetArrivals(s)
	s.replica, s.overlay, c.unsaved = replica.New(c.translator), nil, map[string][]byte{}
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		kind, rest, _ := strings.Cut(key, "/")
		if name, _, _ := strings.Cut(rest, "/"); name == s.name && kind != kindEdit && kind != kindEntry {
			err = errors.Join(err, c.loadKey(key, stored[key]))
		}
	}
	c.queue = slices.DeleteFunc(queue, func(e *Edit) bool {
		var was entry
		if data, kept := stored[editKey(e.id)]; !kept || json.Unmarshal(data, &was) != nil {
			return e.Space == s.name // the commit that seemed to fail was made after all
		} else if e.Space != s.name && !e.entry.Away {
			return false
		}
		e.entry.Logged, e.entry.ShownUntil, e.entry.journey = was.Logged, was.ShownUntil, was.journey
		lacksOnlyVerdict := e.isWhollyApplied() && bytes.Equal(e.entry.Body, was.Body)
		if c.saveEdit(e); lacksOnlyVerdict || bytes.Equal(c.unsaved[editKey(e.id)], stored[editKey(e.id)]) {
			delete(c.unsaved, editKey(e.id)) // or no commit would fit until the whole queue fits twice
		}
		return false
	})
	return err
}

func (c *Client) loadKey(key string, data []byte) (err error) {
	kind, rest, _ := strings.Cut(key, "/")
	name, within, _ := strings.Cut(rest, "/")
	switch kind {
	case kindEntry:
		var entry schema.Entry
		if err = json.Unmarshal(data, &entry); err == nil {
			c.catalog, err = c.catalog.Apply(entry)
		}
		return err
	case kindBundle:
		var bundle schema.Bundle
		err = json.Unmarshal(data, &bundle)
		c.bundles[key] = bundle
		return err
	case kindEdit:
		return c.loadEdit(rest, data)
	case kindSpace:
		var at place
		err = json.Unmarshal(data, &at)
		s := c.space(name)
		s.followed, s.replica.Cursor, s.replica.Time, s.former, s.restored = true, at.Cursor, at.Time, at.Former, at.Restored
		s.formerCursor, s.formerEpoch, s.downloaded = at.FormerCursor, at.FormerEpoch, at.Downloaded
		return err
	case kindRecord:
		return loadRecord(c.space(name).replica, within, data)
	case kindStaged:
		c.loadStep(c.space(name), key, data)
		return nil
	case kindArrival:
		c.arrivals[key] = new(arrival)
		return json.Unmarshal(data, c.arrivals[key])
	case kindReserve:
		c.reserved = true
		return nil
	case kindSettled:
		c.lastSettled, err = strconv.ParseUint(rest, 16, 64)
		c.settled = append(c.settled, string(data))
		return err
	case kindConflict:
		found, r := conflict{space: name}, wire.NewReader(string(data))
		found.read(&r)
		c.conflicts[key] = found
		return r.Done()
	}
	return wire.ErrMalformed
}

func (c *Client) loadEdit(id string, data []byte) (err error) {
	var stored entry
	if c.lastID, err = strconv.ParseUint(id, 16, 64); err != nil {
		return err
	}
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	e, err := c.newEdit(c.lastID, stored)
	if stored.Verdict != nil {
		c.decidedID = c.lastID
	}
	if stored.Verdict != nil && !stored.Verdict.Applied() && (stored.Parts == nil || stored.Settled) {
		c.rejected = append(c.rejected, e)
	} else {
		c.queue = append(c.queue, e)
	}
	return err
}

// loadStep drops a step that is damaged, and those after it, which the server will send again.
func (c *Client) loadStep(s *Space, key string, data []byte) {
	frame, _, _ := wire.NextFrame(string(data))
	step, ok := frame.(*wire.Snapshot)
	if !ok || key != stagedKey(s.name, s.replica.Download.Steps) || s.replica.Download.Add(step) != nil {
		c.unsaved[key] = nil
	}
}

func loadRecord(into *replica.Replica, name string, data []byte) error {
	slot, id, _ := strings.Cut(name, "/")
	table, err := strconv.ParseUint(slot, 16, 32)
	key, record := replica.Key{Table: schema.Slot(table), ID: id}, new(lens.Record)
	if err = cmp.Or(err, wire.DecodeRecord(string(data), record)); err != nil {
		return err
	}
	into.Put(key.Table, key.ID, record)
	return nil
}
