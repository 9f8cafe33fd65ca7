package client

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Conflict says that two edits collided, because one author had not seen the other's. This device
// made one of the two.
type Conflict struct {
	Space string
	lens.NamedConflict

	key  string
	part string // tells apart those that one chained conflict stands for
	name string // by what no move changes, unless it is a delete that hid work
	at   uint64 // the position of its later write
}

// maxSettled is how many dismissed conflicts are remembered. A record takes its conflicts along when it moves, so a
// download of its new space brings them again.
const maxSettled = 10_000

// lastingName names a conflict by what no move changes. An HTTP writer's number is a position, so the values stand in for that.
func lastingName(t *lens.Translator, found *lens.Conflict) string {
	name := fmt.Sprint(found.Kind, found.Table, crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q %q", found.ID, found.Lost.Value, found.Won.Value)))
	for _, write := range []*lens.Cell{&found.Lost, &found.Won} {
		name += fmt.Sprint(" ", write.Launch, min(write.Launch, 1)*lens.Untag(write.Launch, write.Seq), write.Time, write.Slot)
	}
	if found.Lost.Launch == 0 && len(found.Work) > 0 {
		var work []byte
		for _, op := range found.Work {
			work = fmt.Appendf(work, "%d %q", op.Table, op.ID)
			for _, set := range op.Sets {
				if !t.IsOrder(set.Slot) { // a move changes an item's position
					work = fmt.Appendf(work, "%d %q", set.Slot, set.Value)
				}
			}
		}
		name += fmt.Sprint(" ", crc32.ChecksumIEEE(work))
	}
	return name
}

// withoutCopies leaves one copy of each conflict that has not been dismissed.
func (c *Client) withoutCopies(all []Conflict) []Conflict {
	kept := map[string]Conflict{}
	for _, each := range all {
		kept[each.name] = each
	}
	for _, name := range c.settled {
		delete(kept, name)
	}
	shown := map[[2]string]bool{} // two may differ only in their reason, as a doubt and a race do
	return slices.DeleteFunc(all, func(each Conflict) bool {
		clash := [2]string{each.name, each.part}
		if each.name != "" && (kept[each.name].Space != each.Space || kept[each.name].at != each.at || shown[clash]) {
			return true
		}
		shown[clash] = true
		return false
	})
}

func (c *Client) noteSettled(name string) {
	key := func(number uint64) string { return fmt.Sprintf("%s/%016x", kindSettled, number) }
	c.lastSettled++
	if c.settled, c.unsaved[key(c.lastSettled)] = append(c.settled, name), []byte(name); len(c.settled) > maxSettled {
		c.settled, c.unsaved[key(c.lastSettled-maxSettled)] = c.settled[1:], nil
	}
}

// A conflict is a [Conflict] in slots, as the log had it.
type conflict struct {
	space string
	lens.Conflict

	// A chained conflict leaves out the cells of the one with the key after, and lists its parts that have been dismissed.
	after     string
	dismissed []string
}

func (c *conflict) append(b []byte) []byte {
	if b = wire.AppendConflict(&c.Conflict, b); c.Kind != lens.Chained {
		return b
	}
	return wire.AppendList(wire.AppendString(b, c.after), c.dismissed, func(part *string, b []byte) []byte { return wire.AppendString(b, *part) })
}

func (c *conflict) read(r *wire.Reader) {
	if wire.ReadConflict(&c.Conflict, r); c.Kind == lens.Chained {
		c.after, c.dismissed = r.Text(), wire.ReadList(r, func(part *string, r *wire.Reader) { *part = r.Text() })
	}
}

// Conflicts returns the conflicts in collections that the app's version has, in each space's log
// order. They are kept until they are dismissed.
func (c *Client) Conflicts() (all []Conflict) {
	c.mu.Lock()
	defer c.mu.Unlock()
	records := map[string]func(schema.Slot, string) *lens.Record{}
	show := func(key string, found conflict, losses ...lens.Conflict) {
		if records[found.space] == nil {
			records[found.space] = c.translator.Summaries(c.space(found.space).replica)
		}
		for _, each := range losses {
			named, ok := c.translator.TranslateConflict(records[found.space](each.Table, each.ID), each, c.version.Number)
			part := fmt.Sprint(each.Lost.Position, each.Lost.Slot)
			if ok && each.Concerns(c.identity.Author) && !slices.Contains(found.dismissed, part) {
				named = c.translator.ComposeConflict(named, c.version.Number, c.space(found.space).replica)
				shown := Conflict{Space: found.space, NamedConflict: named, key: key, part: part, at: each.Position()}
				if found.Kind != lens.Deletion {
					shown.name = lastingName(c.translator, &each)
				}
				all = append(all, shown)
			}
		}
	}
	for key, found := range c.conflicts {
		if found.Kind != lens.Chained {
			show(key, found, slices.Collect(c.translator.Expand(found.Conflict, c.space(found.space).replica))...)
		}
	}
	for _, last := range c.lastChained() {
		reader := c.translator.NewConflictReader()
		for _, key := range c.sequenceTo(last) {
			show(key, c.conflicts[key], reader.Losses(c.conflicts[key].Conflict)...)
		}
	}
	slices.SortStableFunc(all, func(a, b Conflict) int { return cmp.Compare(a.key, b.key) })
	return c.withoutCopies(all)
}

// DismissConflict forgets a conflict, and any others that the same delete caused by hiding work.
func (c *Client) DismissConflict(dismissed Conflict) error {
	return c.update(func() error {
		if dismissed.name != "" {
			c.noteSettled(dismissed.name)
		}
		if found, ok := c.conflicts[dismissed.key]; found.Kind == lens.Chained {
			found.dismissed = append(found.dismissed, dismissed.part)
			c.putConflict(dismissed.key, found)
		} else if ok && !c.mayProve(&found) {
			delete(c.conflicts, dismissed.key)
			c.unsaved[dismissed.key] = nil
		}
		return nil
	})
}

// keepConflicts stores the conflicts of a sequence that concern this device. One that comes twice has one key.
func (c *Client) keepConflicts(space string, conflicts []lens.Conflict) {
	read, written := lens.Chains{}, lens.Chains{}
	var last map[chainedRecord]string
	for _, found := range conflicts {
		if found.Kind != lens.Chained {
			for _, loss := range found.Losses() {
				if loss.Concerns(c.identity.Author) {
					c.putConflict(c.conflictKey(space, loss), conflict{space: space, Conflict: loss})
				}
			}
			continue
		} else if !read.Of(&found).Read(&found) {
			continue
		}
		whole := read.Of(&found).Whole(found)
		key := c.conflictKey(space, whole)
		if _, known := c.conflicts[key]; known || !whole.Concerns(c.identity.Author) {
			continue
		} else if last == nil {
			last = c.lastChained()
		}
		begun, record := len(written), chainedRecord{space, replica.Key{Table: found.Table, ID: found.ID}}
		chain := written.Of(&found)
		if len(written) > begun {
			for _, earlier := range c.sequenceTo(last[record]) {
				chain.Read(new(c.conflicts[earlier].Conflict))
			}
		}
		c.putConflict(key, conflict{space: space, Conflict: chain.Write(whole), after: last[record]})
		last[record] = key
	}
}

// maxOrderedRepeats is how many overwrites between the same two writes are numbered. The search for a free number is linear.
const maxOrderedRepeats = 10

func (c *Client) conflictKey(space string, found lens.Conflict) string {
	if found.Kind == lens.Chained {
		found.Before, found.Kept = nil, len(found.Before)
	}
	stem := fmt.Sprintf("%s/%s/%016x.%016x.%x.%x.%x.%s", kindConflict, space, found.Position(), found.Lost.Position,
		found.Won.Slot, found.Lost.Slot, found.Table, found.ID)
	// An edit that writes one field twice can collide twice with one write, and only one of those may show. If both are sure to, the later may say all.
	// Otherwise their keys keep the order of the log, so that of a race and a doubt the device shows the one that the server does.
	encoded := wire.AppendConflict(&found, nil)
	for n := 0; found.Kind == lens.Overwrite && n < maxOrderedRepeats; n++ {
		key := fmt.Sprint(stem, ".", n)
		earlier, known := c.conflicts[key]
		if !known || found.SaysAllOf(&earlier.Conflict) || bytes.Equal(encoded, wire.AppendConflict(&earlier.Conflict, nil)) {
			return key
		}
	}
	return fmt.Sprintf("%s.%x", stem, crc32.ChecksumIEEE(encoded))
}

func (c *Client) putConflict(key string, found conflict) {
	c.conflicts[key], c.unsaved[key] = found, found.append(nil)
}

// A chainedRecord is a record whose chained conflicts the device keeps, as one sequence.
type chainedRecord struct {
	space string
	replica.Key
}

// lastChained returns the key of each record's last chained conflict.
func (c *Client) lastChained() map[chainedRecord]string {
	followed, last := map[string]bool{}, map[chainedRecord]string{}
	for _, found := range c.conflicts {
		followed[found.after] = true
	}
	for key, found := range c.conflicts {
		if found.Kind == lens.Chained && !followed[key] {
			last[chainedRecord{found.space, replica.Key{Table: found.Table, ID: found.ID}}] = key
		}
	}
	return last
}

// sequenceTo returns, in order, the keys of the chained conflicts of which one is the last.
func (c *Client) sequenceTo(last string) (keys []string) {
	for ; c.conflicts[last].Kind == lens.Chained; last = c.conflicts[last].after {
		keys = append(keys, last)
	}
	slices.Reverse(keys)
	return keys
}
