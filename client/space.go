package client

import (
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Space reads and edits one space in the app's version.
type Space struct {
	client *Client
	name   string

	// The rest is guarded by client.mu.
	followed bool
	denied   string // why the feed was refused
	replica  *replica.Replica
	overlay  *overlay // nil until a read needs it
	seq      uint64   // of this launch's last edit
	// former has the fingerprints of the versions that wrote the replica, while that is from before a restore.
	former       map[uint32]string
	formerCursor uint64 // how far the device had read then
	formerEpoch  uint64 // and in which epoch
	// restored says where its log had ended in each backup from which it was restored, as of its last download.
	restored []uint64
	// downloaded is the position of that download. The device has read every change since.
	downloaded uint64
	// dismissed has the last writes of the rejected edits that this launch has dismissed, since an open form may show one.
	dismissed []rejectedWrite
}

// Space returns a space. One that is not followed can be edited, but shows only pending edits.
func (c *Client) Space(name string) *Space {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.space(name)
}

func (c *Client) space(name string) *Space {
	if c.spaces[name] == nil {
		c.spaces[name] = &Space{client: c, name: name, replica: replica.New(c.translator)}
	}
	return c.spaces[name]
}

// Edit makes an atomic edit, and returns once it is safe on the device. An edit that is invalid
// for the app's version, or too large, or that creates or deletes a record which its collection hides, is an error, a *lens.Error.
// All else is for the server to decide.
//
// To save a form, give each op the record that the form showed as its Base. Only the values that differ from that are written,
// and they merge or conflict with any write that has arrived since. With no Base, the user is taken to have seen what the
// device shows now. An unchanged value is then left out if it comes among other fields, or stands for more than this version shows.
func (s *Space) Edit(named ...lens.NamedOp) (edit *Edit, err error) {
	if err := wire.CheckSpace(s.name); err != nil {
		return nil, err
	}
	c := s.client
	defer c.session.Wake()
	err = c.update(func() error {
		hasCopy := s.followed && (s.replica.Cursor > 0 || s.former != nil)
		ops, stale, err := c.translator.ResolveOn(c.version.Number, named, &lens.Device{
			Space: s.view(), HasCopy: hasCopy, PendingFrom: pendingBase, Salt: fmt.Sprint(c.launch, " ", s.seq, " ", s.name),
		})
		if err == nil {
			err = c.translator.Validate(c.version.Number, ops)
		}
		if err == nil {
			edit, err = c.enqueue(s, ops, stale)
		}
		return err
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
	return s.client.translator.Get(s.client.version.Number, collection, id, s.view())
}

// List returns the records of a collection, in order of id.
func (s *Space) List(collection string) []map[string]any {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.client.translator.List(s.client.version.Number, collection, s.view())
}

// Cursor returns the last position of the space's log that the device holds.
func (s *Space) Cursor() uint64 {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.replica.Cursor
}

// Denied returns why the server refuses to send the space, or "" if it does not.
func (s *Space) Denied() string { return locked(s.client, &s.denied) }

func (s *Space) view() *overlay {
	if c := s.client; s.overlay == nil {
		s.overlay = &overlay{Overlay: lens.Overlay{Under: c.serverCells(s), Top: lens.NewState(c.merger(s))},
			space: s.name, position: pendingBase, elsewhere: map[replica.Key]bool{}, subject: c.identity.Subjects[c.config.User]}
		for key := range s.withheld {
			s.overlay.Top.Put(key.Table, key.ID, new(lens.Record))
		}
		for _, e := range c.queue {
			switch {
			case !c.own(e) || e.entry.Aside || !c.canRead(e):
			case e.Space == s.name && !e.entry.Logged && (!e.entry.InFormer || s.former == nil):
				s.overlay.apply(e.shown())
			case e.entry.Over[s.name] != nil:
				s.overlay.apply(e.over(s.name).shown())
			}
		}
	}
	return s.overlay
}

// shown returns an edit without its ops that have been rejected, or whose records have been erased.
func (e *Edit) shown() *Edit {
	if e.entry.Erased == nil && e.entry.Parts == nil {
		return e
	}
	rest, rejected := *e, e.rejectedParts()
	rest.ops = slices.DeleteFunc(slices.Clone(e.ops), func(op lens.Op) bool {
		return slices.Contains(e.entry.Erased, keyOf(&op)) || rejected[wire.Key(keyOf(&op))] != ""
	})
	return &rest
}

// An overlay is the server's cells followed by the queue's.
type overlay struct {
	lens.Overlay // its top has copies of the records that queued edits touch
	space        string
	position     uint64 // of the last edit applied
	subject      string // as the server names the user
	pending      pendingWrites
	elsewhere    map[replica.Key]bool // the records that queued edits create, and that have gone with their parents
}

// pendingBase puts queued edits after any position that the server's cells can have, even those
// left from before a restore, when the cursor is 0.
const pendingBase = 1 << 40

// apply shows an edit, which may be on its way here from the space that it was sent to.
func (o *overlay) apply(e *Edit) {
	o.pending.add(e)
	for _, op := range e.ops {
		if o.Top.Record(op.Table, op.ID) == nil {
			o.Top.Put(op.Table, op.ID, o.Under.Record(op.Table, op.ID).Clone())
		}
	}
	o.position++
	from := lens.Origin{Revision: math.MaxUint64, Stamp: lens.Stamp{
		Position: o.position, Version: e.Version, Subject: o.subject, Author: e.client.identity.Author,
		Launch: e.entry.Launch, Seq: e.entry.Seq, Time: e.time,
	}}
	for i := range e.ops {
		op := &e.ops[i]
		if isTombstone(o.Record(op.Table, op.ID)) {
			continue
		} else if !e.isFor(op, o) || e.isElsewhere(op, o) {
			o.elsewhere[keyOf(op)] = o.elsewhere[keyOf(op)] || op.Kind == lens.Create
			continue
		}
		if from.Seen = e.seen; e.entry.Saw != nil {
			from.Seen = e.seenOf(o.Under.Record(op.Table, op.ID))
		}
		op = o.Top.Translator().FollowItems(op, &from, o.Under, o, func(moved *lens.Op) {
			informed := from
			informed.Seen = from.Position
			o.Top.Put(moved.Table, moved.ID, o.Record(moved.Table, moved.ID).Clone())
			o.Top.ApplyOp(moved, i, &informed, nil)
		})
		if ground := o.Top.Translator().Ground(op, &from, o); len(ground.Sets) > 0 {
			o.Top.ApplyOp(&ground, i, &from, nil)
		}
		o.Top.ApplyOp(op, i, &from, nil)
	}
	// A record that it creates under one which has left the space will be created where that is.
	for i := 0; i < len(e.ops) && (e.entry.Away || e.entry.Left || len(o.elsewhere) > 0); i++ {
		op := &e.ops[i]
		parents := slices.DeleteFunc(e.client.parentsIn(e, op), func(parent replica.Key) bool { return parent.ID == "" })
		if len(parents) == 0 || o.Record(op.Table, op.ID).Born <= pendingBase*lens.MaxOps || o.Record(parents[0].Table, parents[0].ID).Status() != lens.Missing {
			continue
		} else if e.entry.Away || e.entry.Left || o.elsewhere[parents[0]] {
			o.Top.Put(op.Table, op.ID, new(lens.Record))
			o.elsewhere[keyOf(op)] = true
		}
	}
}
