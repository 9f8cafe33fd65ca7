// Package scope serves the devices that hold only a part of a space. docs/scopes.md is the guide.
//
// Nothing about a scope is stored. A replica that is asked builds an [Index] of the space in memory, from its pages and its tail, and
// keeps that level with the log. For each label the index has the records that bear it, a digest of their keys, and a short history of
// those that have entered, changed or left. A device is sent whole records, and never the log.
//
// With its cursor a device keeps a mark: a digest of the keys that it then holds, and of the slots hidden from it. If the index cannot
// reproduce the mark at that cursor, the device downloads its scope. That is the only recovery, for a new token, filter, lens or leader.
//
// Invariants:
//
//   - A record has a row exactly when it has labels, and a child's labels are its parent's.
//   - Each step on a record that has a row, and each change of its labels, is an event of all the labels concerned.
//   - A record's values leave the package only through [rules.Audience.Show], or as a body which that would not change.
//
// A guide to the files: index.go and label.go hold the index, build.go fills it from pages, and replay.go from the log. plan.go chooses
// what a device is sent, and send.go and notices.go encode that. recall.go lets a download outlast an index. news.go tells gateways whom to wake, and files.go who may fetch a file. pool.go holds a node's indexes within its bound,
// and keep.go keeps them level between reads.
package scope

import (
	"container/heap"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// About how many bytes of memory each of these takes, besides its strings.
const indexBytes, rowBytes, labelBytes, memberBytes, eventBytes, keyBytes, sleeperBytes = 4096, 218, 300, 24, 40, 14, 28

// An Index is the scopes of one space under one catalog, as of one position. Its [Pool] guards it.
type Index struct {
	origin
	revision uint64
	scopes   *rules.Scopes
	tuning   *Tuning

	// The index can say what was true at each position from floor to through, where the log's change had the time written.
	floor, through, written uint64
	// recalled is for how many positions before floor it knows which rows have changed: see recall.go.
	recalled uint64
	// now is the latest time in the log, by which records leave devices.
	now int64
	// No erasure is later than erased, and no stored notice than noticed.
	erased, noticed uint64

	rows   map[lens.Key]*row
	labels map[rules.Label]*label
	due    expiries
	// keys has a hash of every record's key, so that a create need not look for its record. The value says that the log
	// may have a step on it which its page lacks.
	keys     map[uint32]bool
	sleepers sleepers
	authors  map[string]*author
	news     news

	// bodyBytes is the memory of the rows' bodies, and otherBytes that of all else. keepsBodies is false once bodies have been given up.
	bodyBytes, otherBytes int
	keepsBodies           bool
}

// An origin is what an index holds for. Under any other it must be built again.
type origin struct {
	loading, epoch uint64
	erasedFields   int
}

func originOf(v *space.View) origin {
	return origin{v.Facts().Loading, v.Epoch(), len(v.Translator().Catalog().Erased())}
}

// follow reports whether a view's log continues the index. It takes on the view's catalog, if that gives no record other labels.
// So an ordinary migration does not have every space of a node rebuilt at once.
func (x *Index) follow(v *space.View) bool {
	if x.origin != originOf(v) || x.through < v.Floor() || x.through > v.Head() || x.revision > v.Facts().Revision() {
		return false
	} else if x.revision == v.Facts().Revision() {
		return true
	}
	scopes, err := rules.NewScopes(v.Translator())
	if err != nil || !scopes.PlacesLike(x.scopes) {
		return false
	}
	x.scopes, x.revision = scopes, v.Facts().Revision()
	return true
}

// A row is a record that is on some device, or would be if a token had one of its labels.
type row struct {
	key      lens.Key
	parent   *row // nil for a root
	children []*row
	labels   []*label // never changed in place
	// body and conflicts are encoded, as of asOf or the index's position, whichever is later. They are empty if the index keeps none.
	body, conflicts string
	asOf            uint64
	earlier         uint64 // the last of its steps that the index has recalled, or 0
	size            int    // of the body, even then
	until           int64  // when a root leaves devices, or 0
	isInLog         bool   // [Index.keys] is known to say so
}

// An author is a device that has written to the space, or has conflicts there.
type author struct {
	interest
	// conflicts has the records on which it has had any, each with the position of its last. latest is the last of all.
	conflicts map[lens.Key]uint64
	latest    uint64
	released  release
	// stands are the last few that it has been given, if the shard has one replica.
	stands []stand
}

// A release is the last edit of an author that was applied at a later try, as a held one is.
type release struct {
	position uint64
	subject  string
	record   lens.Key
}

// A stand is a cursor with its mark.
type stand struct{ cursor, mark uint64 }

// maxStands allows for the answers that a device has not had when its connection ends.
const maxStands, standBytes = 16, 16

func hashOf(k lens.Key) uint64 { return xxh3.HashStringSeed(k.ID, uint64(k.Table)) }

func cloneKey(k lens.Key) lens.Key { return lens.Key{Table: k.Table, ID: strings.Clone(k.ID)} }

func (x *Index) labelsNamed(names []rules.Label) []*label {
	labels := make([]*label, len(names))
	for i, name := range names {
		if labels[i] = x.labels[name]; labels[i] == nil {
			name.Value = strings.Clone(name.Value)
			labels[i] = &label{interest: interest{hash: labelHash(name)}, roots: map[*row]struct{}{}}
			x.labels[name], x.otherBytes = labels[i], x.otherBytes+labelBytes+len(name.Value)
		}
	}
	return labels
}

func (x *Index) authorNamed(name string) *author {
	a := x.authors[name]
	if a == nil {
		a = &author{interest: interest{hash: authorHash(name)}}
		x.authors[strings.Clone(name)], x.otherBytes = a, x.otherBytes+labelBytes+len(name)
	}
	return a
}

// noteConflict notes a conflict of a record for the devices that made its sides.
func (x *Index) noteConflict(key lens.Key, c *lens.Conflict) {
	for _, name := range [...]string{c.Lost.Author, c.Won.Author} {
		a := x.authorNamed(name)
		if a.conflicts == nil {
			a.conflicts = map[lens.Key]uint64{}
		}
		if since := a.conflicts[key]; since == 0 {
			x.otherBytes += 2*memberBytes + len(key.ID)
		} else if since >= c.Since() {
			continue
		}
		a.conflicts[cloneKey(key)], a.latest = c.Since(), max(a.latest, c.Since())
		x.news.stir(&a.interest)
	}
}

// add gives a row to a record that is about to get labels.
func (x *Index) add(r *row) {
	x.rows[r.key], x.otherBytes, x.bodyBytes = r, x.otherBytes+rowBytes+len(r.key.ID), x.bodyBytes+len(r.body)+len(r.conflicts)
}

func (x *Index) setBody(r *row, body, conflicts string) {
	x.bodyBytes += len(body) + len(conflicts) - len(r.body) - len(r.conflicts)
	r.body, r.conflicts = body, conflicts
}

// shedBodies gives up the rows' bodies. Answers then read them from the pages.
func (x *Index) shedBodies() {
	for _, r := range x.rows {
		x.setBody(r, "", "")
	}
	x.keepsBodies = false
}

// recordBytes returns what the rows' bodies take, or would.
func (x *Index) recordBytes() (bytes int64) {
	for _, r := range x.rows {
		bytes += int64(r.size)
	}
	return bytes
}

func (r *row) setParent(parent *row) {
	if r.parent == parent {
		return
	} else if r.parent != nil {
		r.parent.children = slices.DeleteFunc(r.parent.children, func(child *row) bool { return child == r })
	}
	if r.parent = parent; parent != nil {
		parent.children = append(parent.children, r)
	}
}

// relabel gives labels to a row and all that is below it, at a position, which is 0 while the index is being built from pages.
// With no labels they lose their rows.
func (x *Index) relabel(r *row, labels []*label, position uint64) {
	if slices.Equal(r.labels, labels) {
		return
	}
	for _, l := range r.labels {
		if !slices.Contains(labels, l) {
			x.record(l, r, left, position)
		}
	}
	for _, l := range labels {
		if !slices.Contains(r.labels, l) {
			x.record(l, r, entered, position)
		}
	}
	r.labels = labels
	for _, child := range r.children {
		if x.relabel(child, labels, position); len(labels) == 0 {
			x.otherBytes += x.sleepers.add(hashOf(r.key), child.key)
		}
	}
	if len(labels) == 0 {
		x.setBody(r, "", "")
		delete(x.rows, r.key)
		r.children, r.until, x.otherBytes = nil, 0, x.otherBytes-rowBytes-len(r.key.ID)
	}
}

func (x *Index) setUntil(r *row, until int64) {
	if until != 0 && until != r.until {
		heap.Push(&x.due, expiry{until, r})
		x.otherBytes += memberBytes
	}
	r.until = until
}

// An expiry says when a root was to leave devices. It is void unless the row still says the same.
type expiry struct {
	at   int64
	root *row
}

// expiries is a heap, with the earliest first.
type expiries []expiry

func (h expiries) Len() int           { return len(h) }
func (h expiries) Less(i, j int) bool { return h[i].at < h[j].at }
func (h expiries) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *expiries) Push(e any)        { *h = append(*h, e.(expiry)) }
func (h *expiries) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

// sleepers are the children that have no labels, by a hash of their parent's key. Most records of an old space are such, so they
// are packed with no pointers. A list may have records that have since left that parent, and some twice.
type sleepers struct {
	last map[uint64]uint32 // 1 plus an index of all
	all  []sleeper
	ids  []byte
}

type sleeper struct {
	table    schema.Slot
	previous uint32 // as in last
	end      int    // of its id, which follows that of the one before it in all
}

// add returns how much memory that takes.
func (s *sleepers) add(parent uint64, child lens.Key) (bytes int) {
	s.ids = append(s.ids, child.ID...)
	s.all = append(s.all, sleeper{child.Table, s.last[parent], len(s.ids)})
	s.last[parent] = uint32(len(s.all))
	return sleeperBytes + len(child.ID)
}

// take returns the list of a parent, and empties it.
func (s *sleepers) take(parent uint64) (children []lens.Key) {
	for n := s.last[parent]; n != 0; n = s.all[n-1].previous {
		start := 0
		if n > 1 {
			start = s.all[n-2].end
		}
		children = append(children, lens.Key{Table: s.all[n-1].table, ID: string(s.ids[start:s.all[n-1].end])})
	}
	delete(s.last, parent)
	return children
}
