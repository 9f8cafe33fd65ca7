package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Space reads and edits one space in the app's version.
type Space struct {
	client *Client
	name   string

	// The rest is guarded by client.mu.
	writer, seq  uint64 // of this launch, and its last edit
	denied       string // why the feed was refused
	isAsked      bool   // this launch has asked to follow it
	isCrowdedOut bool   // it is followed, and too many others come first
	hasFeed      bool   // the session has been told to follow it
	// lastForbidden is the id of the last edit that has left the screen because it was forbidden.
	lastForbidden uint64
	// forbidden has the edits that were rejected so, until a later one of their user's is applied.
	forbidden []*Edit
	// download is that of the replica, without its last step. It outlasts an event that cannot be saved: see staging.go.
	download replica.Download
	// isRefollowing says that its feed must start again, since damage has been found in its pages.
	isRefollowing bool
	reader        query.Reader
	watchers      map[*watcher]bool
	held
}

// held is what storage has of a space.
type held struct {
	// converted is how far release 0.1 had read the space. Its records stay on show until a download replaces them.
	converted lens.Cursor

	followed bool
	replica  *replica.Replica
	// spilled is a number below which the space may have pages that it does not use: see spill.go.
	spilled uint32
	// readers are the users who may see the replica: see readers.go. It has some unless it is empty.
	readers []string
	// isScope says that the replica has only what its one reader may read.
	isScope bool
	// former is nil unless the replica is from before a restore.
	former *former
	// left is how far the device had read the space when it left that with edits still to send, or nil.
	left *wire.Cursor
	// history has the applied edits that the replica has reached, oldest first: see restore.go.
	history      []*Edit
	historyBytes int
}

// Space returns a space. One that is not followed can be edited, but shows only pending edits.
func (c *Client) Space(name string) *Space {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.space(name)
}

func (c *Client) space(name string) *Space {
	if c.spaces[name] == nil {
		c.spaces[name] = &Space{client: c, name: name, writer: session.NewWriter(), held: held{replica: c.newReplica(name)}}
	}
	return c.spaces[name]
}

func (s *Space) shown() *pending.Space { return s.client.shown.Space(s.name) }

// Edit makes an atomic edit, and returns once it is safe on the device. An edit that is invalid
// for the app's version, or too large, or that creates or deletes a record which its collection hides, is an error, a *lens.Error.
// All else is for the server to decide.
//
// Only the values that differ from what the user saw are written. To save a form, give each op the record that the form
// showed as its Base. Its changes then merge or conflict with any write that has arrived since. With no Base, the user is
// taken to have seen what the device shows now. If such an op also repeats a value that is on show, it may be an old copy of
// the record, so to undo a colleague's change is then a conflict.
//
// Give the op the View of that [Record] too, or else pass the very map that [Space.Get] or [Space.List] returned. Any other copy may be from an earlier launch, so it can have a
// conflict with any value that the app's version cannot show. For a form's next save, the Base is the values that it has saved.
// Another save from the same Base may be that of a second form, so it repeats nothing and takes nothing back, even after a relaunch.
// What it may have meant besides is listed in [Client.Rejected], for [Client.Retry] to write. It is an error if it has nothing else
// to write, or if it changes a field in which it keeps only a part of the earlier save. docs/reference/sdk.md has the rule.
func (s *Space) Edit(named ...lens.NamedOp) (*Edit, error) {
	named = withoutBlanks(named...)
	return s.write(func(e *pending.Edit) error {
		_, err := s.shown().Save(e, named)
		return err
	}, named...)
}

// write queues an edit whose ops a function makes, perhaps from some named ones.
func (s *Space) write(build func(*pending.Edit) error, named ...lens.NamedOp) (edit *Edit, err error) {
	if err := wire.CheckSpace(s.name); err != nil {
		return nil, err
	}
	c := s.client
	defer c.session.Wake()
	err = c.update(func() error {
		e := s.newEdit(0, c.version.Number, c.version.Fingerprint)
		if err := build(&e.edit); err != nil {
			return err
		}
		e.repeats = s.repeatsOf(e.edit.Ops, named)
		s.flagProvisional(e.edit.Ops)
		if err := c.enqueue(s.withWithheld(e)); err != nil {
			return err
		}
		edit = e
		return nil
	})
	return edit, err
}

// Create makes a record.
func (s *Space) Create(collection, id string, set map[string]any) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Create.String(), Collection: collection, ID: id, Set: set})
}

// Update changes the fields that set names, and no others. To save a form, use [Space.Edit] with a Base.
func (s *Space) Update(collection, id string, set map[string]any) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Update.String(), Collection: collection, ID: id, Set: set})
}

// Increment adds a number to a field that has `merge: sum`, whatever its figure is by then. It is never a conflict.
func (s *Space) Increment(collection, id, field string, by float64) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Update.String(), Collection: collection, ID: id, Increment: map[string]float64{field: by}})
}

// Recount gives a field that has `merge: sum` a figure that was counted, where [Space.Update] would add the figure's difference from
// the one on show. To replace a change that the device has not seen is a conflict.
func (s *Space) Recount(collection, id, field string, figure float64) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Update.String(), Collection: collection, ID: id, Recount: map[string]float64{field: figure}})
}

// Delete hides a record and its children.
func (s *Space) Delete(collection, id string) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Delete.String(), Collection: collection, ID: id})
}

// Restore brings back what Delete hid.
func (s *Space) Restore(collection, id string) (*Edit, error) {
	return s.Edit(lens.NamedOp{Op: lens.Restore.String(), Collection: collection, ID: id})
}

// Get returns a record with its lists, or nil if the app's version shows none. It also returns the
// fields on the way to which a lens failed.
func (s *Space) Get(collection, id string) (map[string]any, []lens.Untranslated) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	doc, untranslated, _ := s.shown().Get(s.client.version.Number, collection, id)
	return doc, untranslated
}

// List returns the records of a collection, in order of id.
func (s *Space) List(collection string) []map[string]any {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.shown().List(s.client.version.Number, collection)
}

// Cursor returns the last position of the space's log that the device holds.
func (s *Space) Cursor() uint64 {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.replica.Cursor
}

// dropCopy empties the replica.
func (s *Space) dropCopy() {
	c := s.client
	c.shown.NotePlaces(func(_ lens.Key, in string) bool { return in == s.name })
	c.erasing = true // it will hear of no erasure there, so no old copy may stay in the file
	c.dropStaged(s)
	c.dropNotices(s.name)
	c.dropFilesOf(s.name)
	c.saveConflicts(s.name, s.replica, false)
	s.replica, s.readers, s.isScope, s.former, s.converted = &replica.Replica{Store: s.replica.Draft(nil), Author: c.identity.Author}, nil, false, nil, lens.Cursor{}
}

func (c *Client) hasEditsTo(space string) bool {
	return slices.ContainsFunc(c.queue, func(e *Edit) bool { return e.Space == space })
}

// cursor returns how far the replica is current.
func (s *Space) cursor() lens.Cursor {
	if s.former != nil {
		return s.former.Cursor
	} else if s.replica.Cursor == 0 {
		return s.converted
	}
	return lens.Cursor{Epoch: s.client.identity.Epoch, Position: s.replica.Cursor}
}

// showCopy puts the replica on show, after more than a change of its log has altered it.
func (s *Space) showCopy() {
	var shown pending.Copy
	if s.followed && !s.isHidden() {
		shown = pending.Copy{Records: s.readableCells(), Cursor: s.cursor()}
	} else if s.followed && s.denied == "" { // as if it had yet to be downloaded, so the user's applied edits stay on show until it has them
		shown = pending.Copy{Records: lens.NewState(s.client.translator)}
	}
	s.shown().SetCopy(shown)
}

// readableCells returns the replica's records, without the cells of a version that has the number
// of one that the app reads through but another fingerprint, or of any later one. Their slots mean other things.
func (s *Space) readableCells() pending.Records {
	c := s.client
	for _, read := range c.translator.Catalog().Versions() {
		var written string
		if s.former != nil {
			written = s.former.Fingerprints[read.Number]
		} else if v := c.catalog.Version(read.Number); v != nil {
			written = v.Fingerprint
		}
		if written == "" || written == read.Fingerprint {
			continue
		}
		foreign, state := schema.MakeSlot(read.Number, 0), lens.NewState(c.translator)
		for key, record := range s.replica.All {
			if key.Table < foreign {
				record = record.Clone()
				record.Conflicts = nil
				for _, slot := range slotsFrom(record, foreign) {
					record.EraseSlot(slot)
				}
				state.Put(key, record)
			}
		}
		return state
	}
	return s.replica.Store
}

func slotsFrom(r *lens.Record, least schema.Slot) (slots []schema.Slot) {
	for i := range r.Cells {
		for set := range r.Cells[i].All {
			if set.Slot >= least {
				slots = append(slots, set.Slot)
			}
		}
	}
	return slots
}
