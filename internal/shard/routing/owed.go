package routing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// Reads go on while a shard can store nothing, as when its disks are nearly full. Ana may then download her jobs, and be gone for days.
// Her work is taken only if the space knows of that download. So her node keeps the note on its own disk until the shard has stored it.

const (
	// maxOwed and maxOwedEach are how many notes a node keeps in all, and about one reader. It drops any more.
	maxOwed, maxOwedEach = 50_000, 8
	// payRest is the pause between two rounds of deliveries, and saveRest that between two saves.
	payRest, saveRest = time.Second, 100 * time.Millisecond
)

// OwedNotes are those that a node has yet to deliver, with each reader's in order.
type OwedNotes struct{ Notes []Note }

type owedNotes struct {
	mu        sync.RWMutex
	byReader  map[reader][]Note
	count     int
	isUnsaved bool
}

func (o *owedNotes) of(r reader) []Note {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return slices.Clone(o.byReader[r])
}

func (n Note) isLike(other Note) bool { return n.key() == other.key() }

// earliest returns the owed note that is like one, or else that one.
func (o *owedNotes) earliest(note Note) Note {
	own := o.of(note.reader())
	if i := slices.IndexFunc(own, note.isLike); i >= 0 {
		return own[i]
	}
	return note
}

func (o *owedNotes) add(note Note) {
	o.mu.Lock()
	defer o.mu.Unlock()
	own := o.byReader[note.reader()]
	if o.count == maxOwed || len(own) == maxOwedEach || slices.ContainsFunc(own, note.isLike) {
		return
	} else if o.byReader == nil {
		o.byReader = map[reader][]Note{}
	}
	o.byReader[note.reader()], o.count, o.isUnsaved = append(own, note), o.count+1, true
}

func (o *owedNotes) remove(note Note) {
	o.mu.Lock()
	defer o.mu.Unlock()
	own := o.byReader[note.reader()]
	if i := slices.Index(own, note); i >= 0 {
		o.byReader[note.reader()], o.count, o.isUnsaved = slices.Delete(own, i, i+1), o.count-1, true
		if len(own) == 1 {
			delete(o.byReader, note.reader())
		}
	}
}

func (o *owedNotes) readers() []reader {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return slices.Collect(maps.Keys(o.byReader))
}

// save stores the notes if they have changed, or if the last try has failed.
func (o *owedNotes) save(store func(OwedNotes) error) {
	var all OwedNotes
	o.mu.Lock()
	isUnsaved := o.isUnsaved
	if o.isUnsaved = false; isUnsaved {
		all.Notes = slices.Concat(slices.Collect(maps.Values(o.byReader))...)
	}
	o.mu.Unlock()
	if isUnsaved && store(all) != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.isUnsaved = true
	}
}

// Owe takes up the notes that the node had saved.
func (c *Client) Owe(saved OwedNotes) {
	for _, note := range saved.Notes {
		if (note.Meeting == nil) != (note.Renewal == nil) {
			c.owed.add(note)
		}
	}
}

// SaveOwed stores the owed notes whenever they change, and once more when ctx ends.
func (c *Client) SaveOwed(ctx context.Context, store func(OwedNotes) error) {
	for isLast := false; !isLast; c.owed.save(store) {
		isLast = !pause.For(ctx, saveRest)
	}
}

// PayOwed delivers the owed notes until ctx ends.
func (c *Client) PayOwed(ctx context.Context) {
	for pause.For(ctx, payRest) {
		hasFailed := map[uint32]bool{}
		for _, r := range c.owed.readers() {
			if shard := c.Of(r.space); !hasFailed[shard] {
				hasFailed[shard] = !c.payFor(ctx, r)
			}
		}
	}
}

// payFor delivers the notes about one reader, and reports whether it could.
func (c *Client) payFor(ctx context.Context, r reader) bool {
	return !slices.ContainsFunc(c.owed.of(r), func(note Note) bool {
		if c.Revision() == 0 { // see [Client.Meet]
			return true
		}
		_, err := c.deliver(ctx, note)
		return err != nil
	})
}

// payBefore delivers the notes by which a submission may be judged. It goes on without them, if they cannot be stored in a moment.
func (c *Client) payBefore(ctx context.Context, s *Submission) {
	for i := range s.Runs {
		if !c.payFor(ctx, reader{s.Runs[i].Space, s.Subject}) {
			return
		}
	}
}
