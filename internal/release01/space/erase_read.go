package space

import (
	"maps"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// erasuresListed is about how many erasures one answer lists.
const erasuresListed = 1024

// An ErasureQuestion asks what is left to do of one erasure in a space.
type ErasureQuestion struct {
	Space string
	Root  wire.Key
	// Resume asks only about an erasure that is under way. The root may be the id of a record that is to stay.
	Resume bool
	// Childless asks for a Child in place of a plan, if the erasure has yet to begin and there is one.
	Childless bool
	// Spared has the names of some items, which count as children.
	Spared []string
	// After, unless it is 0, is a position at which the root was in this space. Its next departure is then the one to
	// follow, whatever has its id here now.
	After uint64
	// Arriving asks only whether the space is Busy forwarding an edit that creates the root.
	Arriving bool
	// Next, if it is set, is a space that has erased Records. They are then erased here only if they went there from here.
	Next    string
	Records []wire.Key
	// Identities has, for each of those, the ones that have been erased. If it has none, the last to go there is meant.
	Identities [][]uint64
	// Items has the marks of the items that went with them, and of those that they had given away. If there is no Root,
	// it has the marks of items that are to be erased here.
	Items []string
}

// An ErasurePlan is the answer to an [ErasureQuestion].
type ErasurePlan struct {
	// Reserves is for the caller to set, if the erasure is also meant for any record with the id that a restore has lost.
	Reserves bool
	Head     uint64
	Open     Erasure      // what is under way
	More     Erasure      // what has yet to be added to that
	Items    []string     // and the marks of its items: see erase_items.go
	Waiting  WaitingFiles // what its announcement is to take
	Partial  bool         // Open is a full round, so the erasure goes on once that is closed
	Moved    Departure    // where the root has gone, if it is to be erased there first
	Origin   string       // if the root has only skipped this space, the one that forwarded the edit which creates it
	Child    wire.Key     // see [ErasureQuestion]
	Item     string       // likewise, the id of a spared item
	Unsure   bool         // that item only may be one
	Lost     bool         // the root has left or expired, and the space cannot tell what has become of it
	Absent   bool         // the space does not have the root
	Known    bool         // it has it, has erased it, or has some trace of it
	// Busy says that some of the values are on their way to another space, or that this replica has yet to redact its log.
	Busy     bool
	Sources  []string   // the spaces from which any record has come here
	Incomers []wire.Key // those of the records that may have come from them
	// Identities and ErasedItems are for the question about those.
	Identities  [][]uint64
	ErasedItems []string
	Received    []HeldItem // the erased items that other records have had before
}

// PlanErasure reads that. It goes through all of the space's history.
var PlanErasure = Read[ErasureQuestion, ErasurePlan]{Name: "erasure", Run: func(r *Reader, q ErasureQuestion) (p ErasurePlan, _ error) {
	v := r.Space(q.Space)
	if q.Arriving {
		return ErasurePlan{Busy: v.isForwardingCreate(q.Root)}, nil
	} else if v.Quarantined() && q.Next == "" {
		return p, ErrQuarantined
	}
	p.Head, p.More.Root, p.Absent = v.head, q.Root, !v.holds(q.Root)
	p.Open.Root = q.Root
	r.decode(v.erasureKey(erasureOpen).record(q.Root), p.Open.read)
	p.Waiting, p.Partial = v.waitingFiles(&p.Open), roomInRound(p.Open.Records) <= 0
	p.Known = !p.Absent || v.IsErased(q.Root)
	all := Erasure{Records: slices.Clone(p.Open.Records), Slots: p.Open.Slots, HasItems: p.Open.HasItems}
	hasNewItems := false
	var summary moves
	r.decode(v.movesKey(movesSummary), summary.read)
	switch erased := r.translator.Catalog().Erased(); {
	case q.Root == wire.Key{}:
		all.Slots = union(all.Slots, erased[min(v.erasures().slots, len(erased)):])
		hasNewItems = len(v.unmarked(setOf(q.Items), nil)) > 0
		all.HasItems = all.HasItems || hasNewItems
	case q.Next != "":
		// A record that has arrived there stays here too until its move is finished, and the move may be its parent's.
		p.Busy = summary.leaving.ID != "" && slices.ContainsFunc(q.Records, v.holds)
		wentThere := func(record wire.Key) bool { _, found := r.get(v.goneKey(q.Next, record)); return found }
		if !slices.ContainsFunc(q.Records, wentThere) {
			// An erasure that is under way here may be waiting for the one that asks, which must not close it.
			return ErasurePlan{Head: p.Head, Absent: p.Absent, Known: p.Known, Busy: p.Busy}, nil
		}
		all.Records = union(all.Records, v.leftFor(&q))
	case q.Resume:
	case (p.Absent || q.After != 0) && v.isForwardingCreate(q.Root):
		// The edit may skip the next space, which has no address for the record until the edit's [Trail] is laid.
		return ErasurePlan{Absent: true, Known: true, Busy: true}, nil
	case v.traceRoot(&q, &p):
		return p, nil
	case v.IsErased(q.Root):
	default:
		if q.Childless {
			if children := without(v.childrenOf(q.Root), []wire.Key{q.Root}); len(children) > 0 {
				return ErasurePlan{Known: true, Child: children[0]}, nil
			}
			if item, isSure := v.sparedItem(q.Root, q.Spared); item != "" {
				return ErasurePlan{Known: true, Item: item, Unsure: !isSure}, nil
			}
		}
		all.Records = append(all.Records, ErasedRecord{Key: q.Root, Through: forEver})
	}
	if p.Open.Position != 0 && len(all.Records) == len(p.Open.Records) && len(all.Slots) == len(p.Open.Slots) && !hasNewItems {
		p.Busy, p.Sources = p.Busy || v.redacted < p.Open.Position, v.sources()
		for _, record := range p.Open.Records {
			identities := v.tenuresOf(record.Key).erasedIdentities()
			if q.Root != (wire.Key{}) && (record.Through != forEver || identities != nil || !v.hasMadeNamesake(record.Key)) {
				p.Incomers, p.Identities = append(p.Incomers, record.Key), append(p.Identities, identities)
			}
		}
		if len(p.Sources) > 0 && len(p.Incomers) > 0 {
			p.ErasedItems = append(v.itemsErasedWith(q.Root), v.giftsOf(p.Open.Records)...)
		}
		p.Received = v.received(&p.Open)
		return p, nil
	} else if all.IsEmpty() {
		return p, nil
	} else if v.Quarantined() {
		return p, ErrQuarantined
	}
	if q.Root != (wire.Key{}) {
		all.Records = v.withDescendants(q.Root, all.Records)
	}
	x := newRedaction(r.translator.Catalog(), all)
	x.offered = sync.OnceValue(v.offeredFiles)
	found, items := v.searchWithItems(x, &q, all.Records)
	p.Items, p.Known = items, p.Known || found
	v.eachDelivered(func(body string) {
		_, held := x.edit(body, 1)
		p.Busy = p.Busy || held
	})
	p.More.Records, p.More.Slots = without(all.Records, p.Open.Records), without(all.Slots, p.Open.Slots)
	p.More.Records = p.More.Records[:min(len(p.More.Records), roundBytes/erasedRecordBytes)]
	p.More.Files = v.unheardOf(x, &p.Open)
	return p, nil
}}

// traceRoot reports whether the record that an erasure is after has gone from this space, and if so says in the plan
// where to. An id can be used again once its record has left, so the id alone does not say which record is meant.
func (v *View) traceRoot(q *ErasureQuestion, p *ErasurePlan) (gone bool) {
	var address numbers
	v.reader.decode(v.addressKey(q.Root), address.read)
	next, _ := slices.BinarySearch(address, q.After+1)
	if q.After == 0 {
		// The admin has named this space, and so means the last record that has had the id here.
		if next = len(address) - 1; !p.Absent || next < 0 || v.erasedAs(q.Root) == erasedHere {
			return false
		}
	}
	if next < len(address) {
		p.Moved = v.departureAt(address[next])
		p.Lost = p.Moved.To == ""
		v.reader.decode(v.originKey(q.Root), func(r *wire.Reader) { p.Origin = r.Text() })
		return true
	}
	var expired tombstone
	v.reader.decode(v.key(kindTombstone).record(q.Root), expired.read)
	p.Lost = !p.Absent && expired != reserved && uint64(expired) > q.After || v.lastLeft(q.Root) > q.After
	return p.Lost
}

// lastLeft returns the position of a record's last departure, even if its address has expired, or else 0.
func (v *View) lastLeft(record wire.Key) (position uint64) {
	prefix, suffix := v.movesKey(movesGone), string(key(nil).record(record))
	for k, stored := range v.reader.scan(prefix, nil) {
		rest := wire.NewReader(string(k[len(prefix):]))
		if rest.Text(); rest.Rest() == suffix {
			v.reader.fail(decode(string(stored), func(r *wire.Reader) { position = max(position, r.Uint()) }))
		}
	}
	return position
}

// isForwardingCreate reports whether an edit that creates a record is on its way from this space to another.
func (v *View) isForwardingCreate(record wire.Key) (found bool) {
	creates := func(op lens.Op) bool { return op.Kind == lens.Create && recordOf(&op) == record }
	v.eachDelivered(func(body string) {
		var edit wire.Edit
		found = found || edit.Decode(body) == nil && slices.ContainsFunc(edit.Ops, creates)
	})
	return found
}

func (v *View) sources() (spaces []string) {
	prefix := v.movesKey(movesReply)
	for k := range v.reader.scan(prefix, nil) {
		spaces = append(spaces, string(k[len(prefix):]))
	}
	return spaces
}

// leftFor returns those of a question's records that have moved to its next space, and are not yet erased here.
func (v *View) leftFor(q *ErasureQuestion) (left []ErasedRecord) {
	for i, record := range q.Records {
		var gone uint64
		if v.reader.decode(v.goneKey(q.Next, record), func(r *wire.Reader) { gone = r.Uint() }); gone == 0 {
			continue
		}
		all := v.tenuresOf(record)
		add := func(through, identity uint64) {
			hasHeir := slices.ContainsFunc(all, func(t tenure) bool { return t.until > through && !t.erased })
			if !v.holds(record) && !hasHeir && (v.Departure(record).Left <= through || v.IsErased(record)) {
				through = forEver
			}
			left = append(left, ErasedRecord{record, through, identity})
		}
		var identities []uint64
		if last := all.at(gone - 1); i < len(q.Identities) && q.Identities[i] != nil && last != nil {
			identities = q.Identities[i]
		} else if last != nil && last.until != forEver && last.identity != 0 {
			identities = []uint64{last.identity}
		} else if !v.hasErased(record, gone) { // it has only been created by an edit that went there
			add(gone, 0)
		}
		for _, identity := range identities {
			for _, t := range slices.Backward(all) {
				if !t.mayBe(identity) {
					continue
				} else if !t.erased && t.until != forEver { // a move that has yet to be finished keeps the plan busy
					add(t.until, identity)
				}
				break
			}
		}
	}
	return left
}

// withDescendants adds the records that are bound to some, at any depth. Those include records that exist only in the
// past: an item that has expired, or one whose create was rejected. Of those that only the root leads to, it adds only
// as many as the round has room for, the lowest first. So the root still leads to the rest.
func (v *View) withDescendants(root wire.Key, records []ErasedRecord) []ErasedRecord {
	if len(records) == 0 {
		return nil
	}
	formerly := map[wire.Key][]lineage{}
	for _, l := range v.lineages() {
		formerly[l.parent] = append(formerly[l.parent], l)
	}
	var note func(ops []lens.Op)
	note = func(ops []lens.Op) {
		for _, op := range ops {
			for i := 0; op.Carried != nil && i < len(op.Carried.Cells); i++ {
				op.Sets = append(slices.Clip(op.Sets), op.Carried.Cells[i].Set)
			}
			for _, parent := range v.reader.links.parentsIn(&op) {
				formerly[parent] = append(formerly[parent], lineage{position: forEver, record: recordOf(&op)})
			}
			note(op.Refused)
		}
	}
	for change := range v.Log(v.floor) {
		for _, edit := range v.edits(change) {
			note(edit.Ops)
		}
	}
	for kept := range v.KeptAfter(0) {
		if edit := new(wire.Edit); edit.Decode(kept.Body) == nil {
			note(edit.Ops)
		}
	}
	for c := range v.storedConflicts(place{}, "") {
		note(c.Work)
	}

	known := map[wire.Key]uint64{}
	for _, record := range records {
		known[record.Key] = max(known[record.Key], record.Through)
	}
	isNew := func(child ErasedRecord) bool { // see [redaction.orphans]
		return known[child.Key] < child.Through && lens.IsID(child.ID) && !v.hasErased(child.Key, child.Through)
	}
	childrenOf := func(parent ErasedRecord) (children []ErasedRecord) {
		if parent.Through == forEver {
			for _, child := range v.childrenOf(parent.Key) {
				children = append(children, ErasedRecord{Key: child, Through: forEver})
			}
		}
		for _, former := range formerly[parent.Key] {
			child := ErasedRecord{Key: former.record, Through: forEver}
			if former.position > parent.Through || known[child.Key] == forEver {
				continue
			} else if parent.Through != forEver || !v.isVacant(&former) {
				if child.Through = former.position; !former.expired { // if it has expired, another record may have its id now
					continue
				}
			}
			if isNew(child) {
				children = append(children, child)
			}
		}
		return children
	}
	room, visited := roomInRound(records), maps.Clone(known)
	addBelow := func(top ErasedRecord) {
		// The path is from the top down, since a writer can make the tree deeper than a stack.
		type step struct {
			record    ErasedRecord
			unvisited []ErasedRecord
		}
		for path := []step{{top, childrenOf(top)}}; len(path) > 0 && (room > 0 || top.Key != root); {
			last := &path[len(path)-1]
			if len(last.unvisited) == 0 {
				if done := last.record; isNew(done) {
					known[done.Key], records, room = done.Through, append(records, done), room-done.size()
				}
				path = path[:len(path)-1]
				continue
			}
			child := last.unvisited[0]
			if last.unvisited = last.unvisited[1:]; visited[child.Key] < child.Through {
				visited[child.Key], path = child.Through, append(path, step{child, childrenOf(child)})
			}
		}
	}
	given := slices.Clone(records)
	for _, isRoot := range []bool{false, true} {
		for _, record := range given {
			if isRoot == (record.Key == root) {
				addBelow(record)
			}
		}
	}
	return records
}

// childrenOf returns the records that are now bound to one.
func (v *View) childrenOf(parent wire.Key) (children []wire.Key) {
	for table, link := range v.reader.links.childrenOf(parent.Table) {
		for id := range v.childIDs(table, link, parent.ID) {
			children = append(children, wire.Key{Table: table, ID: id})
		}
	}
	return children
}

// isVacant reports whether no record has the id of a former child, but for the empty one that an expiry can leave.
func (v *View) isVacant(child *lineage) bool {
	record := v.Record(child.record.Table, child.record.ID)
	if record == nil {
		return v.Departure(child.record).To == ""
	}
	return child.expired && record.Deleted && len(record.Cells) == 0
}

// search tries a redaction of some records on all that the space holds, so that it notes the files. It reports
// whether any history would change.
func (v *View) search(x *redaction, records []ErasedRecord) (found bool) {
	for _, record := range records {
		if record.Through == forEver {
			cells := v.Record(record.Table, record.ID).Clone().Cells
			x.noteItems(record.Key, v.head, cells)
			x.cells(&cells, true)
		}
	}
	for page := range v.pagesFrom(successor(wire.Key{})) {
		if len(x.slots) == 0 {
			break
		}
		for _, record := range v.unpack(page).records {
			x.record(&record.Body)
		}
	}
	for change := range v.Log(v.floor) {
		found = x.edits(&change.Edits, change.Position) || found
	}
	for m := range v.mentions() {
		found = x.mention(m) || found
	}
	for c := range v.storedConflicts(place{}, "") {
		_, changed := x.conflict(&c)
		found = found || changed
	}
	for kept := range v.KeptAfter(0) {
		found = x.draft(&kept.Draft, kept.Version, kept.Position) || found
	}
	return found
}

// An OpenErasure names one that has yet to be finished.
type OpenErasure struct {
	Space string
	Root  wire.Key
}

// OpenErasures lists those in this node's replica of a shard, with each space that has yet to erase a field. It asks no
// other node, so the answer may be out of date.
func (s *Store) OpenErasures(shard uint32) (open []OpenErasure, err error) {
	err = s.replica(shard).readStored(func(r *Reader) error {
		if r.restoring {
			return nil
		}
		catalog, prefix := r.translator.Catalog(), shardKey(shard, kindErasure)
		// The spaces are looked through until none lacks a field's erasure, and then not until the next.
		current := [2]uint64{r.loading, uint64(len(catalog.Erased()))}
		if last := r.machine.fieldsErased.Load(); current[1] > 0 && (last == nil || *last != current) {
			for name := range r.Spaces("") {
				if r.Space(name).erasures().slots < len(catalog.Erased()) {
					open = append(open, OpenErasure{Space: name})
				}
			}
			if _, committed := r.get(shardKey(shard, kindCatalog).number(catalog.Revision())); committed && open == nil && r.err == nil {
				r.machine.fieldsErased.Store(&current)
			}
		}
		for from := prefix; from != nil; {
			var space spaceKeys
			for k := range r.scan(prefix, from) {
				space = spaceKeys{shard, k.space()}
				break
			}
			if from = nil; space.name != "" {
				under, roots := space.erasureKey(erasureOpen), r.rootsOfWaitingFiles(space)
				for k := range r.scan(under, nil) {
					roots = union(roots, []wire.Key{k.recordKey(len(under))})
				}
				for _, root := range roots {
					open = append(open, OpenErasure{space.name, root})
				}
				from = space.key(kindErasure).end()
			}
		}
		return nil
	})
	return open, err
}

// A ListedErasure is a record that has been erased in a space, at somebody's request or with its parent.
type ListedErasure struct {
	OpenErasure
	Subject string
	Time    uint64
	Spared  []string // the items that it had given to records which may stay: see [nameOfItem]
}

// ErasureList is some of a shard's erasures.
type ErasureList struct {
	Erasures []ListedErasure
	Next     []byte // nil at the end
}

// ListErasures reads the erased records of a shard, from the Next of the last answer on. It lists their children
// too, since a backup may be from before one was given to its parent.
var ListErasures = Read[[]byte, ErasureList]{Name: "erasures", Run: func(r *Reader, from []byte) (list ErasureList, _ error) {
	prefix, listed := shardKey(r.shard, kindErasure), map[OpenErasure]bool{}
	given := map[string]map[wire.Key][]string{} // by space
	for k, stored := range r.scan(prefix, append(prefix.clone(), from...)) {
		if len(list.Erasures) >= erasuresListed {
			list.Next = slices.Clone(k[len(prefix):])
			break
		}
		name := k.space()
		if k[len(prefix)+hashBytes+len(name)+1] != erasureDone || r.bounds.reached(Closed, name) {
			continue
		}
		var e Erasure
		r.fail(decode(string(stored), e.read))
		if given[name] == nil {
			given[name] = r.Space(name).givenAway()
		}
		// An erasure is announced again if more is added to it, as it is when two nodes carry it out at once.
		for _, record := range e.Records {
			if one := (OpenErasure{name, record.Key}); record.Through == forEver && !listed[one] {
				list.Erasures, listed[one] = append(list.Erasures, ListedErasure{one, e.Subject, e.Time, given[name][record.Key]}), true
			}
		}
	}
	return list, nil
}}

// An ErasedQuestion asks which of some records have been erased, for a device that does not follow their space.
type ErasedQuestion struct {
	PaidFor
	Space, Subject, Author string
	Reads                  bool // the subject may read the space. If not, the device must have written to it
	Records                []wire.Key
}

// ReadErased answers it.
var ReadErased = Read[ErasedQuestion, wire.Erased]{Name: "erased", Run: func(r *Reader, q ErasedQuestion) (a wire.Erased, _ error) {
	v := r.Space(q.Space)
	if !q.Reads && !v.hasWritten(q.Subject, q.Author) {
		return a, nil
	}
	if q.Reads {
		a.Last = v.erasures().announced
	}
	for _, record := range q.Records {
		if v.IsErased(record) || v.tenuresOf(record).anyErased() {
			times := v.spared(record)
			if times == nil {
				times = wire.Spared{0}
			}
			a.Stays = append(append(a.Stays, v.historyOf(record).stays), make([]lens.Stays, len(times)-1)...)
			a.Keys, a.Since = append(a.Keys, slices.Repeat([]wire.Key{record}, len(times))...), append(a.Since, times...)
		}
	}
	for _, slot := range r.Translator().Catalog().Erased() {
		a.Keys = append(a.Keys, wire.Key{Table: slot})
	}
	return a, nil
}}
