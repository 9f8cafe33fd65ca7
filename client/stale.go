package client

import (
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A form may be saved after a colleague's write has arrived. Its edit then says that it has seen the log only up to that write,
// so that the server merges the two, or lists a conflict. [lens.Translator.ResolveOn] finds such writes from the form's bases.

// seenWith returns how much of the log the author of some ops can have seen, given their stale bases. A base that no colleague's
// write accounts for may show something that the record has never held, so its ops are on top of the device's own edits.
func (s *Space) seenWith(ops []lens.Op, stale []lens.StaleBase) uint64 {
	if len(stale) == 0 {
		return math.MaxUint64
	}
	seen, onTop := s.replica.Cursor, map[replica.Key]bool{}
	for _, base := range stale {
		key, isExplained := replica.Key{Table: base.Table, ID: base.ID}, false
		known := s.seenByRejected(key, base.Saw)
		for _, cell := range base.Missed {
			write := cell.Stamp
			if s.client.hasWritten(&write) && cell.Merge != nil {
				write = cell.Merge.With // the colleague's cell has gone into the merged one
			}
			if write.Position > known && write.Position < pendingBase && !s.client.hasWritten(&write) {
				seen, isExplained = min(seen, write.Position-1), true
			}
		}
		onTop[key] = onTop[key] || !isExplained || known > 0
	}
	for i := range ops {
		if onTop[keyOf(&ops[i])] {
			ops[i] = lens.AfterRestore(ops[i : i+1])[0]
		}
		s.followLogged(&ops[i], seen, s.client.hasWritten)
	}
	return seen
}

func (c *Client) hasWritten(write *lens.Stamp) bool {
	return write.Author == c.identity.Author && (write.Position >= pendingBase || write.Subject == c.identity.Subjects[c.config.User])
}

// A rejectedWrite is the hash of a value that a rejected edit wrote to a field, with that edit's cursor and the epoch of that.
type rejectedWrite struct{ hash, seen, epoch uint64 }

// maxDismissed is how many of those a space remembers.
const maxDismissed = 1000

func hashOfWrite(key replica.Key, set lens.Set) uint64 {
	return xxh3.HashString(fmt.Sprintf("%d %q %d %s", key.Table, key.ID, set.Slot, set.Value))
}

func (s *Space) noteDismissed(rejected *Edit) {
	for i := 0; i < len(rejected.ops) && s.client.own(rejected); i++ {
		for _, set := range rejected.ops[i].Sets {
			s.dismissed = append(s.dismissed, rejectedWrite{hashOfWrite(keyOf(&rejected.ops[i]), set), rejected.seenSinceRestore(), s.client.identity.Epoch})
		}
	}
	s.dismissed = s.dismissed[max(0, len(s.dismissed)-maxDismissed):]
}

// seenByRejected returns the cursor of a rejected edit that wrote a value which a form has shown, or 0.
func (s *Space) seenByRejected(key replica.Key, saw lens.Set) (seen uint64) {
	wrote := func(op lens.Op) bool {
		return keyOf(&op) == key && slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return set.Slot == saw.Slot && set.Value == saw.Value })
	}
	for _, e := range s.client.rejected {
		if e.Space == s.name && s.client.own(e) && slices.ContainsFunc(e.ops, wrote) {
			seen = max(seen, e.seenSinceRestore())
		}
	}
	hash := hashOfWrite(key, saw)
	for _, write := range s.dismissed {
		if write.hash == hash && write.epoch == s.client.identity.Epoch {
			seen = max(seen, write.seen)
		}
	}
	return seen
}

// followLogged has an op follow those of the device's own writes that it replaces, and that the log has after a cursor.
func (s *Space) followLogged(op *lens.Op, seen uint64, isOwn func(*lens.Stamp) bool) {
	var followed []lens.Followed
	for _, cell := range s.storedCells(op) {
		for _, write := range cell.Writes() {
			own := lens.Followed{Launch: write.Launch, Seq: write.Seq}
			if write.Position > seen && s.replaces(op, cell.Slot) && isOwn(&write) && !slices.Contains(followed, own) {
				followed = append(followed, own)
			}
		}
	}
	followFirst(op, followed...)
}

// followFirst puts some entries before those that an op follows, as far as there is room.
func followFirst(op *lens.Op, followed ...lens.Followed) {
	followed = slices.AppendSeq(followed, op.Follows.All)
	op.Follows = lens.MakeFollows(followed[max(0, len(followed)-lens.MaxFollows):]...)
}
