package array

import (
	"cmp"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Book is what the server remembers of the items in one field, besides their values. The zero Book is empty.
// It is a value: a write returns a new one, which shares all that the write did not touch.
//
// An item that nobody has touched since the book was started has no entry.
type Book struct {
	// buckets divide the entries, so that a write copies few of them. A small book has only one.
	buckets []bucket
	// origin is the last write before the book was started. Its author stands for those of the items that have no entry.
	origin    birth
	isStarted bool
	// wholes has, by family, the last write that replaced all its items at once.
	wholes map[schema.Slot]whole
	// hasAliases saves the search for them.
	hasAliases bool
}

const (
	// Once a bucket has more than maxUndivided entries, its book gets growth times as many buckets, up to maxBuckets.
	maxUndivided, growth, maxBuckets = 32, 16, 4096
	// maxClaimants is how many authors keep a claim on one thing, before a program's takes the place of its subject's oldest program's.
	// No device loses its claim to another.
	maxClaimants = 64
	// maxPast is how many former values of its fields an item remembers.
	maxPast = 64
)

// An entryKey names an outermost item.
type entryKey struct {
	family schema.Slot // its oldest form
	id     string
}

func (k entryKey) compare(other entryKey) int {
	if k.family != other.family {
		return cmp.Compare(k.family, other.family)
	}
	return strings.Compare(k.id, other.id)
}

// A bucket is some entries, in order of key.
type bucket []keyedEntry

type keyedEntry struct {
	key entryKey
	*entry
}

// find returns where a key is, or would be.
func (b bucket) find(key entryKey) (int, bool) {
	return slices.BinarySearchFunc(b, key, func(e keyedEntry, key entryKey) int { return e.key.compare(key) })
}

// An entry is an outermost item, with the items inside it.
type entry struct {
	// born stands for the claims of the write that added the item, until something else touches it and they are cut. It has no nodes until then.
	born  birth
	isCut bool
	nodes byName[*node]
	// An item that has been reordered before it arrives has a place already.
	places byName[placement]
	// strays wait for the item, or for one inside it.
	strays []stray
	// aliases lead from ids that a device may still use to those that the items have, by the name that each would have.
	aliases map[string]string
	// leftFor is the record to which the item has moved, if it has. Nothing may add the item here again, and only a settlement follows it.
	leftFor lens.Address
}

type birth struct {
	by   *field.Actor
	slot schema.Slot
}

// A whole is a write to a slot from which a convert computes the items, if they could not be told apart or could not be computed.
type whole struct {
	by     *field.Actor
	slot   schema.Slot
	stands bool
}

// A node is one item, at any depth.
type node struct {
	slot   schema.Slot // the form that path is in
	path   path
	claims []claim // oldest first
	// past has hashes of the values that the item's fields have held, oldest first.
	past []uint64
	// ghost is nil unless the item is removed. It then has each form as it would be if the item were all that it held.
	ghost []savedForm
	// among has the ids that were around a removed item, and its own.
	among []string
}

type claimKind uint8

// The kinds of claim.
const (
	wrote        claimKind = iota // a field
	added                         // the item, or put it back or moved it here
	removed                       // the item
	placed                        // the item among the others
	guessed                       // that an item in a deep copy was this one
	guessedPlace                  // the same, in a write that also added, removed or reordered
	overruled                     // a removal that its author chose, and that was undone with a conflict
	displaced                     // a reordering in a plain list that was undone with a conflict
)

// A claim is a change that still stands. It has no value, since it is dropped when the value changes.
type claim struct {
	by     *field.Actor
	slot   schema.Slot // the form of field or shown
	field  string      // in a claim of kind wrote
	shown  any         // in one of kind removed: the item as its author had it, or nil
	passed []string    // in one of kind displaced: the item and those that it was taken past, as its author left them
	kind   claimKind
	// vague says that the op may only have repeated what was there, or that several creates share the item.
	vague bool
	// atBirth says that the op added the item.
	atBirth bool
	// carried says that the op moved the item from another record.
	carried bool
	// discarded says that its author has since chosen to remove the item, and waived that whoever last removed it knew of this claim.
	discarded, waived bool
}

// isWork reports whether a removal would hide something that the claim's author cares about.
func (c *claim) isWork() bool { return c.kind == wrote || c.kind == added }

// A stray is a change to an item that the record does not have. Its base and value are parts, in one form.
type stray struct {
	by          *field.Actor
	slot        schema.Slot
	path        path
	base, value any
	isGuess     bool
	isPresumed  bool
	// to is where the change moves the item. Its id is empty for any other change.
	to lens.Address
}

func (s *stray) conflict() lens.ConflictID {
	return lens.ConflictID{Kind: lens.Stray, Lost: s.by.Op, Won: s.by.Op, Item: s.path.top()}
}

// IsStarted reports whether [Book.Start] has been called.
func (b Book) IsStarted() bool { return b.isStarted }

// Start returns the book of a field whose last cell has this author and slot. The author is nil if it has no cell.
func (b Book) Start(by *field.Actor, slot schema.Slot) Book {
	b.origin, b.isStarted = birth{by, slot}, true
	return b
}

// Join returns the book of a field that a new lens has made of two.
func (b Book) Join(other Book) Book {
	if !b.isStarted {
		return other
	}
	e := b.edit()
	for key, entry := range other.entries() {
		e.set(key, entry)
	}
	for family, w := range other.wholes {
		e.setWhole(family, w)
	}
	e.hasAliases = e.hasAliases || other.hasAliases
	return e.Book
}

// Work ranges over the ops whose work stands in items that are not removed. An op may come more than once.
func (b Book) Work(yield func(*field.Actor) bool) {
	for _, e := range b.entries() {
		if !e.work(yield) {
			return
		}
	}
}

func (e *entry) work(yield func(*field.Actor) bool) bool {
	if e.born.by != nil {
		return yield(e.born.by)
	}
	for _, n := range e.live("") {
		for _, c := range n.claims {
			if c.isWork() && !yield(c.by) {
				return false
			}
		}
	}
	return true
}

// Dismiss returns the book without the changes that wait under a conflict. If one moves an item, it also returns where to.
func (b Book) Dismiss(id lens.ConflictID) (_ Book, to lens.Address) {
	if id.Kind != lens.Stray || b.buckets == nil {
		return b, to
	}
	editor := b.edit()
	for _, e := range b.buckets[b.bucketOf(entryKey{id: id.Item})] {
		for _, s := range slices.Backward(e.strays) {
			if s.conflict() == id {
				to = s.to
				editor.entry(e.key).strays = slices.DeleteFunc(slices.Clone(e.strays), func(s stray) bool { return s.conflict() == id })
				break
			}
		}
	}
	return editor.Book, to
}

func (e *entry) hasLeft() bool { return e != nil && e.leftFor.ID != "" }

func (b Book) bucketOf(key entryKey) int {
	if len(b.buckets) <= 1 {
		return 0
	}
	return int(maphash.String(bucketSeed, key.id) % uint64(len(b.buckets)))
}

// bucketSeed is secret, since writers choose the ids.
var bucketSeed = maphash.MakeSeed()

func (b Book) get(key entryKey) *entry {
	if b.buckets == nil {
		return nil
	}
	own := b.buckets[b.bucketOf(key)]
	if i, ok := own.find(key); ok {
		return own[i].entry
	}
	return nil
}

// sorted returns all the entries in a list of the caller's own.
func (b Book) sorted() bucket {
	all := slices.Concat(b.buckets...)
	if len(b.buckets) > 1 {
		slices.SortFunc(all, func(a, b keyedEntry) int { return a.key.compare(b.key) })
	}
	return all
}

// entries ranges over all the entries, in order of key.
func (b Book) entries() iter.Seq2[entryKey, *entry] {
	all := b.sorted()
	return func(yield func(entryKey, *entry) bool) {
		for i := 0; i < len(all) && yield(all[i].key, all[i].entry); i++ {
		}
	}
}

// Size returns about how many bytes the book takes when it is encoded.
func (b Book) Size() (size int) {
	const perEntry, perClaim, perID, perHash = 32, 24, 12, 8
	for _, own := range b.buckets {
		for _, e := range own {
			size += perEntry
			for _, n := range e.nodes.all {
				size += perClaim*len(n.claims) + perHash*len(n.past) + perID*len(n.among)
				for _, form := range n.ghost {
					size += sizeOf(form.value)
				}
			}
			size += perID * len(e.aliases)
			for range e.places.all {
				size += perID * reach
			}
			for _, s := range e.strays {
				size += sizeOf(s.base) + sizeOf(s.value)
			}
		}
	}
	return size
}

// sizeOf returns about how many bytes a value takes when it is encoded.
func sizeOf(v any) int {
	if item, ok := v.(*items.Packed); ok {
		return len(item.Encoded())
	}
	text, _ := v.(string)
	size := 4 + len(text)
	for _, item := range list(v) {
		size += sizeOf(item)
	}
	for name, inner := range items.Open(v) {
		size += len(name) + sizeOf(inner)
	}
	return size
}

// below ranges, in order of name, over the node with a name and those inside it.
func (e *entry) below(name string) iter.Seq2[string, *node] {
	return func(yield func(string, *node) bool) {
		for _, name := range e.nodes.below(name) {
			if !yield(name, e.nodes.get(name)) {
				return
			}
		}
	}
}

// live is [entry.below] without the items that are removed, or are inside one that is.
func (e *entry) live(name string) iter.Seq2[string, *node] {
	return func(yield func(string, *node) bool) {
		var gone *string
		for name, n := range e.below(name) {
			if gone != nil && strings.HasPrefix(name, *gone) {
				continue
			} else if n.ghost != nil {
				gone = &name
			} else if !yield(name, n) {
				return
			}
		}
	}
}

// An editor changes a book, and copies each part of it before the first change.
type editor struct {
	Book
	ownsList   bool // of buckets
	ownBuckets owned[bucket]
	ownEntries owned[entry]
	ownNodes   owned[node]
}

// owned is the parts that an editor has copied. A write has few, so those need no map.
type owned[T any] struct {
	few   [8]*T
	count int
	all   map[*T]bool // nil while they are few
}

func (o *owned[T]) has(part *T) bool {
	if o.all != nil {
		return o.all[part]
	}
	return slices.Contains(o.few[:o.count], part)
}

func (o *owned[T]) add(part *T) {
	if o.count < len(o.few) {
		o.few[o.count] = part
		o.count++
		return
	} else if o.all == nil {
		o.all = lens.SetOf(o.few[:])
	}
	o.all[part] = true
}

func (b Book) edit() *editor { return &editor{Book: b} }

// set stores an entry, or with nil deletes it.
func (e *editor) set(key entryKey, to *entry) {
	if !e.ownsList {
		own := make([]bucket, max(len(e.buckets), 1))
		copy(own, e.buckets)
		e.buckets, e.ownsList = own, true
	}
	own := &e.buckets[e.bucketOf(key)]
	if !e.ownBuckets.has(own) {
		*own = append(make(bucket, 0, len(*own)+1), *own...)
		e.ownBuckets.add(own)
	}
	switch i, ok := own.find(key); {
	case ok && to == nil:
		*own = slices.Delete(*own, i, i+1)
	case ok:
		(*own)[i].entry = to
	case to != nil:
		*own = slices.Insert(*own, i, keyedEntry{key, to})
	}
	if len(*own) > maxUndivided && len(e.buckets) < maxBuckets {
		e.divide()
	}
}

// divide spreads the entries over more buckets. Each of those is filled from one of the former, and so is in order.
func (e *editor) divide() {
	former := e.buckets
	e.buckets = make([]bucket, growth*len(former))
	for _, each := range slices.Concat(former...) {
		n := e.bucketOf(each.key)
		e.buckets[n] = append(e.buckets[n], each)
	}
}

// entry returns an entry that may be changed. Its slices may only be replaced or appended to.
func (e *editor) entry(key entryKey) *entry {
	old := e.get(key)
	if e.ownEntries.has(old) {
		return old
	}
	copied := &entry{}
	if old != nil {
		*copied = *old
		copied.strays = slices.Clip(old.strays)
		copied.nodes, copied.aliases, copied.places = old.nodes.clone(), maps.Clone(old.aliases), old.places.clone()
	}
	e.ownEntries.add(copied)
	e.set(key, copied)
	return copied
}

// node returns a node that may be changed, in an entry that may be.
func (e *editor) node(in *entry, name string) *node {
	old := in.nodes.get(name)
	if e.ownNodes.has(old) {
		return old
	}
	copied := &node{}
	if old != nil {
		*copied = *old
		copied.claims, copied.past = append(make([]claim, 0, len(old.claims)+1), old.claims...), slices.Clip(old.past)
	}
	in.nodes.set(name, copied)
	e.ownNodes.add(copied)
	return copied
}

func (e *editor) setWhole(family schema.Slot, w whole) {
	wholes := map[schema.Slot]whole{}
	maps.Copy(wholes, e.wholes)
	wholes[family], e.wholes = w, wholes
}

// add adds a claim, in place of an earlier one that the same device has on the same thing.
func (n *node) add(c claim) { n.addBeside(c, nil) }

// addBeside is [node.add], but leaves the author's claims for which stays is true, unless that is nil.
func (n *node) addBeside(c claim, stays func(*claim) bool) {
	kept, count, first := 0, 0, -1
	for i := range n.claims {
		other := &n.claims[i]
		if other.kind == c.kind && (c.kind != wrote || other.slot == c.slot && other.field == c.field) {
			if !other.by.IsColleague(c.by) && !c.by.First.Before(other.by.First) && (stays == nil || !stays(other)) {
				continue
			}
			if count++; first < 0 && c.by.IsLikeProgram(other.by) {
				first = kept
			}
		}
		if kept++; kept <= i {
			n.claims[kept-1] = *other
		}
	}
	if n.claims = slices.Delete(n.claims, kept, len(n.claims)); count >= maxClaimants && first >= 0 {
		n.claims = slices.Delete(n.claims, first, first+1)
	}
	n.claims = append(n.claims, c)
}

// drop takes away the claims of one kind.
func (n *node) drop(kind claimKind) {
	n.claims = slices.DeleteFunc(n.claims, func(c claim) bool { return c.kind == kind })
}

// hashOf identifies a value of a field. A collision can only cause a needless conflict.
func hashOf(name string, v any) uint64 { return hashOfBytes(name, encode(v)) }

func hashOfBytes(name string, v value.Raw) uint64 {
	var room [128]byte
	return xxh3.Hash(append(append(room[:0], name...), v...)) & value.MaxSafeInt
}

// remember notes that a field has held the value that it has in an item.
func (n *node) remember(name string, item any) {
	if hash := hashOfBytes(name, items.EncodedField(item, name)); !slices.Contains(n.past, hash) {
		n.past = append(n.past[max(len(n.past)+1-maxPast, 0):], hash)
	}
}
