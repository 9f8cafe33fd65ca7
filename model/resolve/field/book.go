package field

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Book is what the server remembers of one field, besides its values. The zero Book is empty.
//
// A Book is a value, and [Graph.Resolve] returns a new one in a time that does not depend on the field's past. The two share memory.
// So a Book stays good while those that come from it are tried and thrown away, but resolving against it again spoils them.
type Book struct {
	claims []claim // oldest first
	// removed has the words and members that were taken out, and replaced the values that the field has held.
	removed  journal[removal]
	replaced journal[replacement]
	tallies  []tally
	cuts     []oddCut // oldest first
	// hasMetRevert is set if any claim is a revert's. It saves reading the actor of each.
	hasMetRevert bool
}

const (
	// maxClaimants is how many writers keep a claim on one thing, before each takes the place of an earlier launch of its own device.
	maxClaimants = 64
	// maxPrograms is how many writers keep one before a program's takes the place of its subject's oldest program's, since a program may
	// have a new name for each request. That subject is still told of the loss. No device loses its claim to another.
	maxPrograms = 1024
	// maxOddCuts is how many former cuts of a text a field remembers.
	maxOddCuts = 16
)

type kind uint8

// The kinds of claim. The first three are on a slot's value.
const (
	exact  kind = iota // the author wrote the value
	vague              // the author wrote a whole, and may or may not have changed this part of it
	side               // the author's change to another part altered this one
	share              // the author's change was merged into the slot
	member             // the author added a member
	words              // the author added a run of words
)

// A claim is a change that still stands.
type claim struct {
	by       *Actor
	value    value.Raw // of a slot, or of a member
	slot     uint32
	from, to int32 // the bytes of the words
	kind     kind
	// original says that the value is the first that is known, so no copy can be older.
	original bool
	// slid says that a merge put text into the part which its writer did not type there.
	slid bool
	// ofWhole says that the claim is on a part or on words, and that its author wrote the whole.
	ofWhole bool
	// onRejected says, of a share in a text, that its writer may have typed on top of a rejected change.
	onRejected bool
	// hasLost says, of words, that their author has been told of a rival replacement. Release 0.3 forgets it, and so tells her again.
	hasLost bool
}

// A removal is an op that took a word or a member out of a slot.
type removal struct {
	hash   uint64
	by     *Actor
	extent extent
}

// An extent says which copies of a word a removal was meant for.
type extent uint8

const (
	everyCopy   extent = iota
	presentCopy        // its author left another copy, and the text had one to cut
	absentCopy         // its author left another copy, and the text lacked the one to cut
)

func (r removal) key() uint64 { return r.hash }

// lastRemovals returns, in order, each writer's last removals of a piece: the one that was applied last, and any that rank later
// or in another epoch, or had read further.
// Late ops have no one order, so an addition may have to give way to any of them.
func (b Book) lastRemovals(hash uint64) []removal { return b.appendLastRemovals(nil, hash) }

func (b Book) appendLastRemovals(all []removal, hash uint64) []removal {
	start, writers := len(all), make([]uint64, 0, maxClaimants)
	for place := b.removed.find(hash); place >= 0 && len(writers) < maxClaimants; place = b.removed.before(place) {
		r := b.removed.list[place]
		outdates := func(next removal) bool {
			return next.by.Op.Writer == r.by.Op.Writer && !next.by.Made().Before(r.by.Made()) &&
				next.by.Made().Epoch == r.by.Made().Epoch && compareCursors(next.by.Seen.Cursor, r.by.Seen.Cursor) >= 0
		}
		if first := slices.Index(writers, r.by.Op.Writer); first < 0 || !slices.ContainsFunc(all[start+first:], outdates) {
			all, writers = append(all, r), append(writers, r.by.Op.Writer)
		}
	}
	slices.Reverse(all[start:])
	return all
}

// hasJustRemoved reports whether an author is surely among the [Book.lastRemovals] of a piece. It looks only at the last few.
func (b Book) hasJustRemoved(hash uint64, author string) bool {
	var passed [4]uint64
	for n, place := 0, b.removed.find(hash); n < len(passed) && place >= 0; n, place = n+1, b.removed.before(place) {
		by := b.removed.list[place].by
		if by.Author == author {
			return !slices.Contains(passed[:n], by.Op.Writer)
		}
		passed[n] = by.Op.Writer
	}
	return false
}

// allRemovals returns the last removals of every piece.
func (b Book) allRemovals() []removal {
	removals := make([]removal, 0, b.removed.length)
	for _, r := range b.removed.latest() {
		removals = b.appendLastRemovals(removals, r.hash)
	}
	return removals
}

// A replacement says where a slot last ceased to hold a value, a word or a member.
type replacement struct{ hash, position uint64 }

func (r replacement) key() uint64 { return r.hash }

// hashOf identifies a value or a piece of a slot. A collision can only cause a needless conflict.
func hashOf[T ~string](slot uint32, s T) uint64 {
	return xxh3.HashStringSeed(string(s), uint64(slot)) & value.MaxSafeInt
}

// hashOfValue is hashOf for the bytes of a value.
func hashOfValue(slot uint32, v any) uint64 {
	var room [128]byte
	b, _ := value.Append(room[:0], v)
	return xxh3.HashSeed(b, uint64(slot)) & value.MaxSafeInt
}

// An oddCut is a text that the field has held, with parts that its lens might not give it.
type oddCut struct {
	slot  uint32 // of the first part
	whole string
	parts []string
}

// Imply returns the book with the claim of a cell whose base is unknown: that of a create, or one that is older than any history.
func (b Book) Imply(slot uint32, v value.Raw, by *Actor) Book {
	b.claims = append(slices.Clip(b.claims), claim{by: by, slot: slot, value: canonical(v), original: true})
	b.hasMetRevert = b.hasMetRevert || by.IsRevert()
	return b
}

// Join returns the book of a field that a new lens has made of two.
func (b Book) Join(other Book) Book {
	b.claims, b.tallies, b.cuts = slices.Concat(b.claims, other.claims), slices.Concat(b.tallies, other.tallies), slices.Concat(b.cuts, other.cuts)
	b.hasMetRevert = b.hasMetRevert || other.hasMetRevert
	for _, r := range other.removed.all() {
		b.removed.add(r)
	}
	for _, r := range other.replaced.all() {
		b.replaced.add(r)
	}
	return b
}

// Detached returns the same book, for use on another goroutine while this one is resolved against.
func (b Book) Detached() Book {
	b.removed, b.replaced, b.tallies = b.removed.detached(), b.replaced.detached(), slices.Clone(b.tallies)
	for i := range b.tallies {
		b.tallies[i].additions = b.tallies[i].additions.detached()
	}
	return b
}

// Claims ranges over the slot and the op of each claim, oldest first.
func (b Book) Claims() iter.Seq2[uint32, *Actor] {
	return func(yield func(uint32, *Actor) bool) {
		for i := 0; i < len(b.claims) && yield(b.claims[i].slot, b.claims[i].by); i++ {
		}
	}
}

// OwnBytes returns about how much of its memory the book does not share with the one that it came from.
func (b Book) OwnBytes() int { return cap(b.claims) * int(unsafe.Sizeof(claim{})) }

// Size returns about how many bytes the book takes when it is encoded.
func (b Book) Size() int {
	const perClaim, perRemoval, perReplacement, perAddition = 48, 16, 12, 40
	size := perClaim*len(b.claims) + perRemoval*b.removed.length + perReplacement*b.replaced.length
	for i := range b.claims {
		size += len(b.claims[i].value)
	}
	for _, t := range b.tallies {
		size += perAddition * t.additions.length
	}
	for _, cut := range b.cuts {
		size += 2 * len(cut.whole)
	}
	return size
}
