package client

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device shows one copy of a record that moves, and shows that copy with all of its own edits.
//
// Suppose that Ana follows two spaces, and that a job moves from one to the other. Each space has its own feed, so
// her tablet may get the job in the new space before it has left the old one, and with or without the edit that she
// has just sent. The tablet therefore stores the new copy, but withholds it from the app, and sends a Sync, which is
// a barrier. Once the server has answered that:
//
//   - the old copy has gone, since a barrier waits for any move that is under way;
//   - an edit that had its verdict before the barrier is in the new copy;
//   - an edit that the log of its own space does not have yet is not in the new copy, and is shown on top of it.
//
// Any other edit is on its way between two spaces. The copy is then withheld until its verdict, and another barrier.
// A record of which the device has no other copy, and to which it has no edits, shows at once.
//
// A barrier may be long in coming. So the device asks for an early answer, for only the spaces that have a copy or an
// edit. And it needs none for a record that has arrived just as its old copy left. That shows the edits which the old
// copy showed, less those that the new space's log has brought since.
//
// The TypeScript SDK has the same rules, in sync/arrivals.ts. journal/one-copy.md has the alternatives.

// An arrival is the records that one move brought to a space, for as long as the device withholds them.
type arrival struct {
	Space    string        `json:"space"`
	Position uint64        `json:"position"`
	Keys     []replica.Key `json:"keys"`
	// Left says that they have left the space instead. It hides nothing, but a slower feed may yet bring an older copy.
	Left bool `json:"left,omitempty"`
	// Digest stands for what the records held as they arrived, or as they left. It is 0 if that is not known.
	Digest uint64 `json:"digest,omitempty"`
	// Exact says that the log has told of the step, and that Ended says which queued edits the records have taken in.
	Exact bool `json:"exact,omitempty"`
}

func (a *arrival) key() string { return fmt.Sprintf("%s/%s/%016x", kindArrival, a.Space, a.Position) }

// A journey is what the device knows of an edit whose records may have left its space.
type journey struct {
	// Away keeps the edit in the queue until a barrier has been passed that began after its verdict.
	Away bool `json:"away,omitempty"`
	// Left says that its space has told of the departure of one of its records, or of the parent of one.
	Left bool `json:"left,omitempty"`
	// Gone has those of its records, and of their parents, that have left its space. Its ops do not show on others that take their ids.
	Gone []replica.Key `json:"gone,omitempty"`
	// Identities has the identity of each of those, by which it is known if it arrives anywhere.
	Identities []uint64 `json:"identities,omitempty"`
	// Passed says that some log has had it as an edit that was forwarded there.
	Passed bool `json:"passed,omitempty"`
	// Over has, by space, the indexes of the ops that are shown on records which have arrived there.
	Over map[string][]int `json:"over,omitempty"`
	// Ended has the moving records whose cells are known to hold its ops, or that have left a space which did not show them.
	Ended []replica.Key `json:"ended,omitempty"`
}

func (j *journey) end(key replica.Key) {
	if !slices.Contains(j.Ended, key) {
		j.Ended = append(j.Ended, key)
	}
}

// leave notes that a record has left the edit's space. The edit is for the first with its id to do so. But one that the edit has
// itself created is not noted, since an older copy of its parent lacks it, and must still show it.
func (e *Edit) leave(key replica.Key, identity uint64) {
	creates := func(op lens.Op) bool { return op.Kind == lens.Create && keyOf(&op) == key }
	if j := &e.entry.journey; !slices.Contains(j.Gone, key) && !(e.entry.Logged && slices.ContainsFunc(e.ops, creates)) {
		j.Left, j.Gone, j.Identities = true, append(j.Gone, key), append(j.Identities, identity)
	}
}

// isElsewhere reports whether an op's record, or the parent that a new one goes with, has left. Unless it is back, whatever
// has its id is another.
func (e *Edit) isElsewhere(op *lens.Op, o *overlay) bool {
	if e.entry.Gone == nil {
		return false
	}
	stayed := func(key replica.Key) bool { return !slices.Contains(e.entry.Gone, key) }
	gone := []replica.Key{keyOf(op)}
	if stayed(gone[0]) {
		gone = slices.DeleteFunc(e.needs(op), stayed)
	}
	return len(gone) > 0 && !slices.ContainsFunc(gone, func(key replica.Key) bool {
		return slices.Contains(e.entry.Identities, o.Record(key.Table, key.ID).Identity(o.space))
	})
}

// needs returns an op's record, and its parents if the op creates it.
func (e *Edit) needs(op *lens.Op) []replica.Key {
	if op.Kind != lens.Create {
		return []replica.Key{keyOf(op)}
	}
	return append(e.client.parentsIn(e, op), keyOf(op))
}

// watchDownload comes before a download is installed. The result notes which of the queued edits' records that has taken away.
func (c *Client) watchDownload(s *Space) (installed func()) {
	had := map[replica.Key]uint64{}
	edits := slices.DeleteFunc(slices.Clone(c.queue), func(e *Edit) bool { return e.Space != s.name || e.seen == 0 })
	for _, e := range edits {
		for i := range e.ops {
			for _, key := range e.needs(&e.ops[i]) {
				had[key] = s.stored(key).Identity(s.name)
			}
		}
	}
	return func() {
		for _, e := range edits {
			for i := range e.ops {
				for _, key := range e.needs(&e.ops[i]) {
					if had[key] != 0 && had[key] != s.stored(key).Identity(s.name) {
						e.leave(key, had[key])
						c.expireOver(e)
						c.saveEdit(e)
					}
				}
			}
		}
		s.overlay = nil
	}
}

func keyOf(op *lens.Op) replica.Key { return replica.Key{Table: op.Table, ID: op.ID} }

func (s *Space) stored(key replica.Key) *lens.Record {
	if record := s.replica.Record(key.Table, key.ID); record.Status() != lens.Missing {
		return record
	}
	return nil
}

func (c *Client) setArrival(key string, a *arrival) {
	if old := c.arrivals[key]; old != nil {
		c.space(old.Space).overlay = nil
	}
	if a == nil {
		delete(c.arrivals, key)
		c.unsaved[key] = nil
		return
	}
	c.arrivals[key], c.space(a.Space).overlay = a, nil
	c.saveJSON(key, a)
}

// withheld ranges over the records that a space holds and does not show: those of its arrivals, and any made below them since.
func (s *Space) withheld(yield func(replica.Key) bool) {
	since := map[replica.Key]uint64{} // when the record was born, or the one above it that arrived
	for _, a := range s.client.arrivals {
		for i := 0; i < len(a.Keys) && a.Space == s.name && !a.Left; i++ {
			if since[a.Keys[i]] = 0; s.stored(a.Keys[i]) != nil {
				since[a.Keys[i]] = s.stored(a.Keys[i]).Born
			}
		}
	}
	for count := 0; count < len(since); {
		count = len(since)
		links := map[schema.Slot][]schema.Link{}
		for _, table := range s.client.version.Tables {
			links[table.Slot] = append(links[table.Slot], table.Parents()...)
		}
		for key, r := range s.replica.All {
			for _, link := range links[key.Table] {
				if born, below := since[replica.Key{Table: link.Table, ID: r.Text(link.Slot)}]; below && r.Born > born {
					since[key] = born
				}
			}
		}
	}
	maps.Keys(since)(yield)
}

// seenBy returns how much of the log the author of some ops has seen, which is nothing of a withheld record.
func (s *Space) seenBy(ops []lens.Op) uint64 {
	seen := s.replica.Cursor
	for key := range s.withheld {
		if record := s.stored(key); record != nil && slices.ContainsFunc(ops, func(op lens.Op) bool { return keyOf(&op) == key }) {
			seen = min(seen, record.Born/lens.MaxOps-1)
		}
	}
	return seen
}

// digest stands for what some records hold. It leaves out the positions and numbers that a move changes.
func (s *Space) digest(keys []replica.Key) (sum uint64) {
	for _, key := range keys {
		hash, record := fnv.New64a(), s.stored(key)
		fmt.Fprintf(hash, "%q %v", key.ID, record.Status())
		for _, cell := range record.Cells {
			fmt.Fprintf(hash, " %d %q %d %d %q", cell.Slot, cell.Author, cell.Launch, cell.Time, cell.Value)
		}
		sum += hash.Sum64()
	}
	return sum
}

// showUnchanged follows a move's change, which has taken away the records in gone if any. It shows the records that
// have arrived just as they were when they left, if the device has no other copy, and knows which of its edits they
// hold. Nothing that the device has shown can then be newer.
func (c *Client) showUnchanged(gone *arrival) {
	for key, a := range c.arrivals {
		if a.Left || a.Digest == 0 {
			continue
		}
		departures := slices.DeleteFunc(append(slices.Collect(maps.Values(c.arrivals)), gone), func(other *arrival) bool {
			return !other.Left || other.Space == a.Space || !slices.ContainsFunc(other.Keys, func(k replica.Key) bool { return slices.Contains(a.Keys, k) })
		})
		differs := func(other *arrival) bool { return other.Digest != a.Digest }
		if len(departures) == 0 || slices.ContainsFunc(departures, differs) || c.holdsElsewhere(a) {
			continue
		}
		edits := c.editsTo(new(*a), nil)
		if len(edits) > 0 && !(a.Exact && slices.ContainsFunc(departures, func(other *arrival) bool { return other.Exact })) {
			continue
		}
		if slices.ContainsFunc(edits, func(on editOn) bool { return on.Space == a.Space && on.mayBeOvertaken() }) {
			continue
		}
		for _, on := range edits {
			on.ahead = slices.DeleteFunc(slices.Clone(on.indexes), func(i int) bool { return slices.Contains(on.entry.Ended, keyOf(&on.ops[i])) })
			c.showAhead(on, a.Space)
		}
		for _, other := range departures {
			c.setArrival(other.key(), nil)
		}
		c.setArrival(key, nil)
	}
}

// noteRemoved notes which of the records that had moved into a space its download has removed. They may have
// moved on, and a slower feed may yet bring an older copy.
func (c *Client) noteRemoved(s *Space, had []replica.Key) {
	had = slices.DeleteFunc(had, func(key replica.Key) bool { return s.stored(key) != nil })
	if left := (&arrival{Space: s.name, Keys: had, Left: true}); len(had) > 0 && len(c.spaces) > 1 {
		if earlier := c.arrivals[left.key()]; earlier != nil {
			left.Keys = append(left.Keys, earlier.Keys...)
		}
		c.setArrival(left.key(), left)
	}
}

// parentsInBackup returns the parents that queued edits name, if a space had them before its log parted from the one that the
// device has read. That was at the first restore which only one of them has been through, or else at the last, which has been repeated.
func (c *Client) parentsInBackup(s *Space, restored []uint64) (keys []replica.Key) {
	if len(restored) == 0 {
		return nil
	}
	parted := restored[len(restored)-1]
	for _, point := range slices.Concat(restored, s.restored) {
		if !slices.Contains(restored, point) || !slices.Contains(s.restored, point) {
			parted = min(parted, point)
		}
	}
	for _, e := range c.queue {
		for i := 0; i < len(e.ops) && e.Space == s.name; i++ {
			for _, key := range c.parentsIn(e, &e.ops[i]) {
				if record := s.stored(key); record != nil && record.Born/lens.MaxOps <= parted {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys
}

// noteReturned is for records that a restore cannot simply have lost, since they had moved in or were older than the backup.
// Those that the download lacks are elsewhere, so the children that edits give them are not shown here.
func (c *Client) noteReturned(s *Space, had []replica.Key) {
	c.hidePendingChildren(s, slices.DeleteFunc(had, func(key replica.Key) bool { return s.stored(key) != nil }))
}

// arrived returns the records that have moved into a space.
func (s *Space) arrived() (keys []replica.Key) {
	for key, record := range s.replica.All {
		if record.Arrived != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// noteDeparture comes before a move's change is applied, and returns the records that it takes away.
func (c *Client) noteDeparture(s *Space, change *wire.Change) *arrival {
	left := &arrival{Space: s.name, Position: change.Position, Left: true}
	var edit wire.Edit
	var all []replica.Key
	for _, body := range change.Edits.All {
		if edit.Decode(strings.Clone(body)) != nil {
			continue
		}
		for _, op := range edit.Ops {
			if record := s.stored(keyOf(&op)); op.Kind == lens.Purge && record != nil {
				if all = append(all, keyOf(&op)); record.Arrived != 0 {
					left.Keys = append(left.Keys, keyOf(&op))
				}
			}
		}
	}
	left.Exact = true
	for key := range s.withheld {
		left.Exact = left.Exact && !slices.Contains(all, key)
	}
	isDoubtful := false
	for _, on := range c.editsTo(&arrival{Space: s.name, Position: change.Position, Keys: all}, nil) {
		for _, i := range on.indexes {
			isShown := on.Space == s.name && !on.entry.Logged || slices.Contains(on.entry.Over[s.name], i)
			if left.Exact && !isShown {
				on.entry.end(keyOf(&on.ops[i]))
			}
			for _, key := range on.needs(&on.ops[i]) {
				if on.Space == s.name && slices.Contains(all, key) && on.seen != 0 {
					on.leave(key, s.stored(key).Identity(s.name))
				}
			}
			// Another copy did not show it. That one may have been later and held it, or earlier and not known of it.
			isDoubtful = isDoubtful || isShown && !on.entry.Passed && slices.Contains(on.entry.Ended, keyOf(&on.ops[i]))
		}
		on.entry.Left, left.Keys = true, all
		c.saveEdit(on.Edit)
	}
	left.Exact = left.Exact && !isDoubtful
	if left.Digest = s.digest(all); len(left.Keys) > 0 && len(c.spaces) > 1 {
		c.setArrival(left.key(), left)
	}
	return &arrival{Space: s.name, Position: change.Position, Keys: all, Left: true, Digest: left.Digest, Exact: left.Exact}
}

// noteArrivals withholds those of some records that the device may know from elsewhere. The ones that arrived at or
// before a position have been looked at already. They are withheld again only if edits are shown on them, since a
// download does not say whether it holds those.
func (c *Client) noteArrivals(s *Space, keys []replica.Key, known uint64, fromLog bool) {
	for key, a := range c.arrivals {
		if !fromLog && a.Space == s.name && !a.Left {
			a.Exact = false
			c.setArrival(key, a)
		}
	}
	moves := map[uint64][]replica.Key{}
	for _, key := range keys {
		if record := s.stored(key); record != nil && record.Arrived != 0 {
			moves[record.Arrived] = append(moves[record.Arrived], key)
		}
	}
	for position, keys := range moves {
		a := &arrival{Space: s.name, Position: position, Keys: keys, Digest: s.digest(keys), Exact: fromLog}
		edits := c.editsTo(a, nil)
		isUnsure := func(on editOn) bool { return position > known || on.entry.Over[s.name] != nil }
		if c.arrivals[a.key()] != nil || !slices.ContainsFunc(edits, isUnsure) && (position <= known || !c.knowsElsewhere(a)) {
			continue
		}
		for _, on := range edits {
			on.entry.Away = true
			c.saveEdit(on.Edit)
		}
		c.setArrival(a.key(), a)
	}
}

func (c *Client) holdsElsewhere(a *arrival) bool {
	for name, s := range c.spaces {
		if name != a.Space && slices.ContainsFunc(a.Keys, func(key replica.Key) bool { return s.stored(key) != nil }) {
			return true
		}
	}
	return false
}

func (c *Client) knowsElsewhere(a *arrival) bool {
	for _, key := range a.Keys {
		for _, other := range c.arrivals {
			if other.Left && other.Space != a.Space && slices.Contains(other.Keys, key) {
				return true
			}
		}
	}
	return c.holdsElsewhere(a)
}

// An editOn is an edit, and the indexes of its ops on the records of an arrival.
type editOn struct {
	*Edit
	indexes []int
	ahead   []int // those of them that the records are known to lack
}

// mayBeOvertaken reports whether the edit was sent to a space that the records had left already, and may still be following them.
func (on editOn) mayBeOvertaken() bool {
	return on.entry.Logged && on.entry.Verdict == nil && slices.ContainsFunc(on.indexes, func(i int) bool {
		op := &on.ops[i]
		return op.Meant.Record().Identity == 0 && !slices.Contains(on.entry.Gone, keyOf(op))
	})
}

// A placedKey names a record of one space.
type placedKey struct {
	space string
	replica.Key
}

// editsTo returns the queued edits that were made to an arrival's records before it, and adds to those records the
// children that the edits create. An op's names say which record it is for. Failing those, the spaces in level cannot hold an old copy of one, but only a namesake.
func (c *Client) editsTo(a *arrival, level map[string]bool) (edits []editOn) {
	known := map[replica.Key]bool{}
	for _, key := range a.Keys {
		known[key] = true
	}
	unrelated := map[placedKey]bool{} // the new children of namesakes, which a search with no level may have added to the records
	for _, e := range c.queue {
		if e.Space == a.Space && e.reached() >= a.Position {
			continue
		}
		// A pending create changes whichever record has had its id in its own space, unless a restore has come between.
		mayMerge := e.Space == a.Space || !e.isFromBefore() && (!level[e.Space] || e.entry.Left)
		has := func(named namedKey) bool {
			key := named.Key
			if !known[key] {
				return false
			}
			record := c.space(a.Space).stored(key)
			if named.Identity != 0 && record.Is(a.Space, named.Identity) {
				return true
			} else if named.Identity != 0 && record != nil && !isTombstone(record) && !(named.New && mayMerge) {
				return false
			} else if unrelated[placedKey{e.Space, key}] {
				return false
			}
			home := c.space(e.Space).stored(key)
			return !level[e.Space] || e.Space == a.Space || home == nil || home.Arrived > e.reached() || slices.Contains(e.entry.Gone, key)
		}
		on := editOn{Edit: e}
		for i := range e.ops {
			op := &e.ops[i]
			if op.Kind == lens.Create {
				parents := slices.DeleteFunc(c.namedParents(e, op), func(parent namedKey) bool { return !known[parent.Key] })
				if isBelow := slices.ContainsFunc(parents, has); !isBelow && len(parents) > 0 {
					unrelated[placedKey{e.Space, keyOf(op)}] = true
				} else if isBelow && !known[keyOf(op)] {
					known[keyOf(op)], a.Keys = true, append(slices.Clip(a.Keys), keyOf(op))
				}
			}
			if has(namedKey{keyOf(op), op.Meant.Record()}) {
				on.indexes = append(on.indexes, i)
			}
		}
		if on.indexes != nil {
			edits = append(edits, on)
		}
	}
	return edits
}

func (c *Client) parentsIn(e *Edit, op *lens.Op) (parents []replica.Key) {
	if !c.canRead(e) {
		return nil
	}
	for _, link := range c.translator.Catalog().Version(e.Version).TableBySlot(op.Table).Parents() {
		if i := slices.IndexFunc(op.Sets, func(set lens.Set) bool { return set.Slot == link.Slot }); i >= 0 {
			parents = append(parents, replica.Key{Table: link.Table, ID: op.Sets[i].Value.Text()})
		}
	}
	return parents
}

// noteForwarded takes in the device's own edits that have been forwarded to a space. Those ops that end there are in its cells now.
func (c *Client) noteForwarded(s *Space, change *wire.Change) {
	var bodies []string
	for _, body := range change.Edits.All {
		bodies = append(bodies, body)
	}
	first := lens.Untag(change.Launch, change.Seq)
	for e := range c.writtenBy(change.Via, change.Launch, first+uint64(len(bodies))) {
		if e.entry.Seq < first || c.identity.Subjects[e.entry.User] != change.Subject {
			continue
		}
		c.noteEnded(e, s.name, bodies[e.entry.Seq-first])
		e.entry.Away, e.entry.Passed = true, true
		c.saveEdit(e)
	}
}

// noteEnded takes in the body that a space has logged for an edit. The ops that it has not passed on are no longer shown on top there.
func (c *Client) noteEnded(e *Edit, space, body string) {
	var logged wire.Edit
	isRejected := wire.Rejected(body) || logged.Decode(body) != nil
	endsHere := func(i int) bool {
		return isRejected || slices.ContainsFunc(logged.Ops, func(op lens.Op) bool { return op.Kind != lens.Forward && keyOf(&op) == keyOf(&e.ops[i]) })
	}
	c.showOver(e, space, slices.DeleteFunc(slices.Clone(e.entry.Over[space]), endsHere))
	for i := range e.ops {
		if endsHere(i) {
			e.entry.end(keyOf(&e.ops[i]))
		}
	}
}

func (c *Client) showOver(e *Edit, space string, indexes []int) {
	if c.space(space).overlay = nil; len(indexes) == 0 {
		delete(e.entry.Over, space)
	} else if e.entry.Over == nil {
		e.entry.Over = map[string][]int{space: indexes}
	} else {
		e.entry.Over[space] = indexes
	}
}

// showAhead shows, on records that have arrived in a space, those of an edit's ops that they lack. The others may have
// been on show during an earlier stay there.
func (c *Client) showAhead(on editOn, space string) {
	indexes := slices.DeleteFunc(slices.Clone(on.entry.Over[space]), func(i int) bool { return slices.Contains(on.indexes, i) })
	c.showOver(on.Edit, space, slices.Sorted(slices.Values(append(indexes, on.ahead...))))
	on.entry.Away = on.entry.Away || len(on.ahead) > 0
	c.saveEdit(on.Edit)
}

// expireOver drops the views of other spaces that an edit is part of.
func (c *Client) expireOver(e *Edit) {
	for name := range e.entry.Over {
		c.space(name).overlay = nil
	}
}

// mayHaveGone reports whether an edit that a download holds may have been forwarded, which a download does not say.
func (s *Space) mayHaveGone(e *Edit) bool {
	return slices.ContainsFunc(e.ops, func(op lens.Op) bool {
		record := s.stored(keyOf(&op))
		return record == nil || record.Arrived > e.seen
	})
}

// over returns the part of an edit that is shown on the records that have arrived in a space, under the number that
// the log of that space will give it.
func (e *Edit) over(space string) *Edit {
	part := &Edit{Version: e.Version, client: e.client, time: e.time}
	part.entry.Launch, part.entry.Seq = e.entry.Launch, lens.Retag(e.entry.Launch, e.entry.Seq, e.Space, space)
	part.entry.Erased, part.entry.Parts, part.entry.Saw, part.entry.Behind = e.entry.Erased, e.entry.Parts, e.entry.Saw, e.entry.Behind
	part.entry.Gone, part.entry.Identities = e.entry.Gone, e.entry.Identities
	part.entry.Fingerprint, part.entry.Away, part.entry.Left = e.entry.Fingerprint, e.entry.Away, e.entry.Left
	for _, i := range e.entry.Over[space] {
		op := e.ops[i]
		op.Follows = op.Follows.Retag(e.Space, space)
		part.ops = append(part.ops, op)
	}
	return part
}

// A barrier is what the device had when it asked the server for one.
type barrier struct {
	level    map[string]bool // the spaces that it covers
	decided  map[*Edit]bool
	arrivals []string
	installs uint64
	// If it is the early answer to a Sync, these are the spaces that it lists, and the others that are followed.
	early, rest []string
}

func (c *Client) newBarrier() *barrier {
	b := &barrier{level: map[string]bool{}, decided: map[*Edit]bool{}, installs: c.installs}
	for name, s := range c.spaces {
		b.level[name] = s.followed && s.denied == ""
	}
	for _, e := range c.front() {
		b.decided[e] = e.entry.Verdict != nil
	}
	for key, a := range c.arrivals {
		if b.level[a.Space] || a.Left {
			b.arrivals = append(b.arrivals, key)
		}
	}
	return b
}

// earlyBarriers returns barriers over only some of the spaces that are followed, each of which would let the device
// show a record. They are named by those spaces.
func (c *Client) earlyBarriers() map[string]*barrier {
	barriers := map[string]*barrier{}
	for key, a := range c.arrivals {
		if a.Left {
			continue
		}
		b, concerned := c.newBarrier(), c.concerned(a)
		for _, name := range slices.Sorted(maps.Keys(b.level)) {
			if b.level[name] && concerned(name) {
				b.early = append(b.early, name)
			} else if b.level[name] {
				b.rest, b.level[name] = append(b.rest, name), false
			}
		}
		if _, _, ok := c.release(key, b); ok && b.level[a.Space] && b.rest != nil {
			name := strings.Join(b.early, " ")
			if barriers[name] == nil {
				barriers[name], b.arrivals = b, nil
			}
			barriers[name].arrivals = append(barriers[name].arrivals, key)
		}
	}
	return barriers
}

// concerned returns a test of whether a space has a copy of an arrival's records, or was sent an edit to them.
func (c *Client) concerned(a *arrival) func(space string) bool {
	edits := c.editsTo(new(*a), nil)
	return func(space string) bool {
		return space == a.Space || slices.ContainsFunc(edits, func(on editOn) bool { return on.Space == space }) ||
			slices.ContainsFunc(a.Keys, func(key replica.Key) bool { return c.space(space).stored(key) != nil })
	}
}

// release returns an arrival with the children that edits have given it, and the edits to it, with what to show after the barrier.
// It is not ok if the device cannot tell whether the records hold some edit.
func (c *Client) release(key string, b *barrier) (_ *arrival, edits []editOn, ok bool) {
	a := new(*c.arrivals[key])
	if a.Left {
		return a, nil, true
	}
	ok = true
	for _, on := range c.editsTo(a, b.level) {
		switch stored := &on.entry; {
		case b.decided[on.Edit]:
		case !stored.Logged && !stored.Passed && b.level[on.Space]:
			on.ahead = on.indexes
		case c.own(on.Edit) && !stored.Aside:
			ok = false
		}
		edits = append(edits, on)
	}
	return a, edits, ok
}

// needsBarrier reports whether one would let the device show a record, or let go of an edit.
func (c *Client) needsBarrier() bool {
	if slices.ContainsFunc(c.front(), func(e *Edit) bool { return e.entry.Away && e.entry.Verdict != nil }) {
		return true
	} else if len(c.arrivals) == 0 {
		return false
	}
	b := c.newBarrier()
	return slices.ContainsFunc(b.arrivals, func(key string) bool { _, _, ok := c.release(key, b); return ok })
}

// passBarrier waits until the device holds all that was acknowledged in its spaces before the call, and then shows what it can.
func (c *Client) passBarrier(ctx context.Context, b *barrier) (err error) {
	if b.early != nil {
		err = c.session.SyncSpaces(ctx, b.early)
	} else {
		err = c.session.Sync(ctx)
	}
	if err != nil {
		return err
	}
	return c.update(func() error {
		for name := range b.level {
			b.level[name] = b.level[name] && c.space(name).denied == ""
		}
		if b.installs != c.installs { // a download may hold edits that were decided after the barrier
			return nil
		}
		before := maps.Clone(c.arrivals)
		for _, key := range b.arrivals {
			if c.arrivals[key] == nil || b.rest != nil && slices.ContainsFunc(b.rest, c.concerned(c.arrivals[key])) {
				continue
			}
			a, edits, ok := c.release(key, b)
			if !ok {
				c.setArrival(key, a)
				continue
			}
			for _, on := range edits {
				c.showAhead(on, a.Space)
			}
			c.setArrival(key, nil)
		}
		homes := map[*Space]bool{}
		for _, e := range c.front() {
			if b.decided[e] && e.entry.Away && b.early == nil {
				c.expireOver(e)
				e.entry.journey, homes[c.space(e.Space)] = journey{Ended: e.entry.Ended}, true
				c.saveEdit(e)
			}
		}
		for s := range homes {
			c.settle(s)
		}
		err := c.commit()
		for key, a := range before {
			if err != nil && c.arrivals[key] == nil { // if the app were killed now, its view would go back
				c.setArrival(key, a)
			}
		}
		return err
	})
}

// passBarriers passes one whenever that is of use, until ctx ends.
func (c *Client) passBarriers(ctx context.Context) {
	for ctx.Err() == nil {
		c.mu.Lock()
		var b *barrier
		changed := c.changed
		if c.needsBarrier() {
			b = c.newBarrier()
		}
		c.mu.Unlock()
		if b == nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else {
			c.tryBarrier(ctx, b)
		}
	}
}

// passEarlyBarriers does the same for early ones. It waits for one at a time over each set of spaces.
func (c *Client) passEarlyBarriers(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	awaited := map[string]bool{} // guarded by c.mu
	for ctx.Err() == nil {
		c.mu.Lock()
		changed, began := c.changed, time.Now()
		for name, b := range c.earlyBarriers() {
			if awaited[name] {
				continue
			}
			awaited[name] = true
			all.Go(func() {
				c.tryBarrier(ctx, b)
				c.mu.Lock()
				defer c.mu.Unlock()
				delete(awaited, name)
				c.notify()
			})
		}
		c.mu.Unlock()
		select { // the search reads the queue once for each arrival, so it leaves most of the time to syncing
		case <-time.After(9 * time.Since(began)):
		case <-ctx.Done():
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// tryBarrier pauses after a failure, which is that of the storage unless ctx has ended.
func (c *Client) tryBarrier(ctx context.Context, b *barrier) {
	if c.passBarrier(ctx, b) != nil {
		select {
		case <-time.After(movePause):
		case <-ctx.Done():
		}
	}
}

// awaitArrivals waits until the device shows the records that it is withholding now.
func (c *Client) awaitArrivals(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	isWithheld := func(key string) bool {
		a := c.arrivals[key]
		return a != nil && !a.Left && c.space(a.Space).denied == ""
	}
	for awaited := slices.Collect(maps.Keys(c.arrivals)); slices.ContainsFunc(awaited, isWithheld); {
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		if c.mu.Lock(); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// doubtArrivals follows the news of a restore. What is withheld stays so for as long as the old records are on show.
func (c *Client) doubtArrivals() {
	for key, a := range c.arrivals {
		if a.Left {
			c.setArrival(key, nil)
		} else {
			c.setArrival(key, &arrival{Space: a.Space, Position: a.Position, Keys: a.Keys})
		}
	}
}

// forgetFormer is for a space whose records from before a restore have just been replaced.
func (c *Client) forgetFormer(s *Space) {
	c.forgetArrivals(s)
	for _, e := range c.queue {
		if e.entry.Over[s.name] != nil {
			c.showOver(e, s.name, nil)
			c.saveEdit(e)
		}
	}
}

// forgetArrivals shows all that a space withholds.
func (c *Client) forgetArrivals(s *Space) {
	for key, a := range c.arrivals {
		if a.Space == s.name {
			c.setArrival(key, nil)
		}
	}
}
