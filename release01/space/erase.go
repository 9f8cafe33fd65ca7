package space

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An erasure takes a space through three commands. Each is safe to repeat, and any node can carry on after any.
//
//  1. Add purges some records, and reserves their ids for ever. It is repeated until [PlanErasure] finds no more
//     records and no more files, so an edit that raced with the first is not missed.
//  2. Announce logs what is erased, which is how devices hear of it, and redacts the rows that Apply keeps. Each replica
//     then redacts its log, its pages and its conflicts in the background, and compacts them: see rewrite_erased.go.
//  3. Close forgets the work, once package routing has erased the files, and the same records in their earlier spaces.
//
// A record can have millions of children, which would not fit in one row or one answer. So the steps are taken in rounds
// of roundBytes. A round has the root, and other records only together with all that is below them. After a full round, Close
// forgets all but the root, and the erasure goes on from there. The root is announced only in the last round, since that redacts
// its conflicts, which may be all that names a child that was never created.
//
// An erased field is an entry in the catalog, after which every space goes through the same steps with no records.
// erasure.md has the alternatives.
const (
	erasureAdd = iota + 1
	erasureAnnounce
	erasureClose
	erasureCloseRound
)

// A round of an erasure is full once its records count for roundBytes. Each counts for its id, and for erasedRecordBytes more.
const roundBytes, erasedRecordBytes = 1 << 20, 64

func (r *ErasedRecord) size() int { return erasedRecordBytes + len(r.ID) }

// roomInRound returns how many more bytes a round with some records can take.
func roomInRound(records []ErasedRecord) int {
	room := roundBytes
	for i := range records {
		room -= records[i].size()
	}
	return room
}

// The first byte after the space in a key of kindErasure: what follows it, and what the value is.
const (
	erasureDone     = 'e' // position -> the Erasure that was announced there
	erasureFile     = 'f' // root, hash -> nothing: see erase_files.go
	erasureGiven    = 'g' // table, id -> givenItems
	erasureHolders  = 'h' // table, id, the hash of an item's id, and two numbers if the row is full -> holders
	erasureLateFile = 'l' // hash -> the subjects whose late edits have named it
	erasureOpen     = 'o' // table, id -> an Erasure that is under way
	erasureSummary  = 's' // -> erasures
	erasureID       = 't' // table, id -> how the record was erased
)

func (s spaceKeys) erasureKey(what byte) key { return append(s.key(kindErasure), what) }

// erasures says how far a space's erasures have got.
type erasures struct {
	announced uint64 // the position of the last
	slots     int    // how many of the catalog's erased slots they cover
}

func (s *erasures) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, s.announced), s.slots)
}
func (s *erasures) read(r *wire.Reader) { s.announced, s.slots = r.Uint(), int(r.Uint32()) }

// An Erasure is what one request erases in one space.
type Erasure struct {
	Root     wire.Key // the record that was asked for; zero if it erases only fields, files and items
	Subject  string
	Time     uint64 // Unix milliseconds
	Position uint64 // at which it was announced, or 0 if it has grown since
	Records  []ErasedRecord
	Slots    []schema.Slot
	Files    []string // hashes; an erasure that is under way has only those of this round
	HasItems bool     // it has marked some: see erase_items.go
}

// An ErasedRecord names a record, and the position through which its values are erased. That covers the whole log,
// unless the record has moved away and the space has since used its id for another.
type ErasedRecord struct {
	wire.Key
	Through  uint64
	Identity uint64 // if the erasure has come back from another space, and knows it: see namesake.go
}

const forEver = value.MaxSafeInt

// IsEmpty reports whether it erases nothing.
func (e *Erasure) IsEmpty() bool { return len(e.Records)+len(e.Slots)+len(e.Files) == 0 && !e.HasItems }

func (e *Erasure) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendString(e.Root.Append(b), e.Subject), e.Time), e.Position)
	b = wire.AppendList(b, e.Records, func(x *ErasedRecord, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(x.Key.Append(b), x.Through), x.Identity)
	})
	b = wire.AppendList(b, e.Slots, func(slot *schema.Slot, b []byte) []byte { return wire.AppendUint(b, *slot) })
	return wire.AppendBool(wire.AppendList(b, e.Files, appendText), e.HasItems)
}

func (e *Erasure) read(r *wire.Reader) {
	e.Root, e.Subject, e.Time, e.Position = wire.ReadKey(r), r.Text(), r.Uint(), r.Uint()
	e.Records = wire.ReadList(r, func(x *ErasedRecord, r *wire.Reader) { *x = ErasedRecord{wire.ReadKey(r), r.Uint(), r.Uint()} })
	e.Slots = wire.ReadList(r, func(slot *schema.Slot, r *wire.Reader) { *slot = schema.Slot(r.Uint32()) })
	e.Files, e.HasItems = wire.ReadList(r, readText), r.Bool()
}

// announcedOps is the most ops that announce an erasure in one edit, or in one step of a download.
const announcedOps = 2 * lens.MaxOps

// ops returns the ops that announce it. That of a record says which edits are for its namesakes, so that a device spares those.
func (e *Erasure) ops(spared func(wire.Key) wire.Spared, historyOf func(wire.Key) history) (ops []lens.Op) {
	for _, record := range e.Records {
		ops = append(ops, lens.Op{
			Kind: lens.Erase, Table: record.Table, ID: record.ID, Follows: spared(record.Key).Follows(), Meant: historyOf(record.Key).stays.Meant(),
		})
	}
	for _, slot := range e.Slots {
		ops = append(ops, lens.Op{Kind: lens.Erase, Table: slot})
	}
	for _, hash := range e.Files {
		ops = append(ops, lens.Op{Kind: lens.Erase, ID: hash})
	}
	return ops
}

// erasuresIn returns those that were announced after one position and through another.
func (v *View) erasuresIn(after, through uint64) []Erasure {
	return slices.Collect(v.eachErasure(after, through))
}

// ErasedAfter reports whether the space has announced an erasure after a position.
func (v *View) ErasedAfter(position uint64) bool {
	for range v.eachErasure(position, v.head) {
		return true
	}
	return false
}

// ErasedSince reports whether the space has announced the erasure of a record after a position.
func (v *View) ErasedSince(record wire.Key, position uint64) bool {
	if !v.IsErased(record) {
		return false
	}
	for e := range v.eachErasure(position, v.head) {
		if slices.ContainsFunc(e.Records, func(x ErasedRecord) bool { return x.Key == record }) {
			return true
		}
	}
	return false
}

func (v *View) eachErasure(after, through uint64) iter.Seq[Erasure] {
	prefix := v.erasureKey(erasureDone)
	return func(yield func(Erasure) bool) {
		for k, stored := range v.reader.scan(prefix, prefix.clone().number(after+1)) {
			if k.lastNumber() > through {
				return
			}
			var e Erasure
			if v.reader.fail(decode(string(stored), e.read)); !yield(e) {
				return
			}
		}
	}
}

// How a space came to erase a record.
const (
	erasedHere = 1 // it had the record, or had never had one with that id
	erasedGone = 2 // the record had left, and the erasure came back from the space to which it went
)

// erasedAs returns one of those, or 0.
func (v *View) erasedAs(record wire.Key) (how uint64) {
	v.reader.decode(v.erasureKey(erasureID).record(record), func(r *wire.Reader) { how = r.Uint() })
	return how
}

// IsErased reports whether a record has been erased.
func (v *View) IsErased(record wire.Key) bool { return v.erasedAs(record) != 0 }

func (v *View) isErased(record wire.Key) bool { return v.IsErased(record) }

func (s *state) isErased(record wire.Key) (found bool) {
	if _, exists := s.statuses.get(hashID(record.Table, record.ID)); s.aging.erased && !exists {
		s.err = cmp.Or(s.err, s.machine.recall(s.erasureKey(erasureID).record(record), func(r *wire.Reader) { found = r.Uint() != 0 }))
	}
	return found
}

// has reports whether the index has a record. Unlike its status, that does not depend on what an edit's author had seen.
func (s *state) has(record wire.Key) bool {
	status := s.Status(record.Table, record.ID)
	return status == lens.Live || status == lens.Deleted
}

func (s *state) markErased(record wire.Key, how uint64) {
	s.machine.remember(s.erasureKey(erasureID).record(record), wire.AppendUint(nil, how))
}

// addedRecords is the most that one command purges, while its shard's other edits wait.
const addedRecords = 1024

func (m *machine) erase(r *wire.Reader) (result Result, err error) {
	var given Erasure
	step, name := r.Uint(), r.Text()
	given.read(r)
	absent := step == erasureAdd && r.Bool()
	var items []string
	if step == erasureAdd && r.More() {
		items = wire.ReadList(r, readText)
	}
	reserves := step == erasureAdd && r.More() && r.Bool()
	var files WaitingFiles
	if step == erasureAnnounce && r.More() {
		files.read(r)
	}
	partial := step == erasureAnnounce && r.More() && r.Bool()
	if refusal := m.unavailable(name); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	open, k := Erasure{Root: given.Root, Time: given.Time}, spaceKeys{m.shard, name}.erasureKey(erasureOpen).record(given.Root)
	if err := errors.Join(m.recall(k, open.read), m.commit()); err != nil {
		return result, err
	}
	s, err := m.state(name, 0)
	if err != nil {
		return result, err
	}
	switch {
	case step == erasureAdd:
		result.Refusal = s.addToErasure(&given, absent)
		for i := 0; i < len(given.Records) && reserves && result.Refusal == NotRefused; i++ {
			s.addStays(given.Records[i].Key, s.head, lens.AnyLost)
		}
		for i := 0; i < len(items) && result.Refusal == NotRefused; i++ {
			s.beginErasing()
			s.markErased(itemMark(items[i]), goesWith(given.Root))
		}
	case partial && roomInRound(open.Records) > 0:
		result.Refusal = Changed // another node has closed that round, and this one would pass for the last
	case step == erasureAnnounce && open.Position == 0:
		if err = s.takeFiles(&open, &files); err == nil && !open.IsEmpty() {
			err = s.announce(&open, given.Time)
			m.remember(k, open.append(nil))
		}
	case step < erasureClose || open.Position == 0 || open.Position != given.Position:
	case open.Root == wire.Key{} || step == erasureClose && roomInRound(open.Records) > 0:
		m.forget(k)
	default:
		open.Position, open.Files, open.HasItems = 0, nil, false
		open.Records = slices.DeleteFunc(open.Records, func(record ErasedRecord) bool { return record.Key != open.Root })
		if m.remember(k, open.append(nil)); open.IsEmpty() {
			m.forget(k)
		}
	}
	return result, cmp.Or(err, s.err)
}

// addToErasure purges the records of a plan that was read at more.Position. absent says that it did not find the root.
//
// A record may have children that the plan missed, or that a later command takes. A missing parent would not hide those. So, as
// when it expires, an empty deleted record stands in for it. That is not in the index, and it is purged before the announcement.
func (s *state) addToErasure(more *Erasure, absent bool) Refusal {
	s.seen = s.head
	if absent && s.has(more.Root) {
		return Changed
	}
	var purges []lens.Op
	for _, record := range more.Records {
		op, address := lens.Op{Kind: lens.Purge, Table: record.Table, ID: record.ID}, s.address(record.Key)
		switch {
		case record.Through != forEver || s.isErased(record.Key):
		case len(address) > 0 && address[len(address)-1] > more.Position:
			return Changed
		case s.moves.leaving.ID != "" && s.isFrozen(&op):
			return Leaving
		default:
			purges = append(purges, op)
		}
	}
	for _, record := range more.Records {
		s.eraseTenures(record)
	}
	records, hows, given := make([]wire.Key, len(purges)), make([]uint64, len(purges)), make([]givenItems, len(purges))
	for i := range purges {
		if records[i], hows[i] = recordOf(&purges[i]), erasedHere; !s.has(records[i]) && len(s.address(records[i])) > 0 {
			hows[i] = erasedGone
		}
		given[i] = s.givenBy(records[i])
	}
	var standIns []lens.Op
	for _, record := range records {
		if s.has(record) && s.machine.links.Load().needsStandIn(record.Table) {
			standIns = append(standIns, lens.Op{Kind: lens.Create, Table: record.Table, ID: record.ID}, lens.Op{Kind: lens.Delete, Table: record.Table, ID: record.ID})
		}
	}
	s.endStays(records)
	s.unindex(records)
	for i, record := range records {
		s.forgetExcerpt(rulesKey(record), s.head+1)
		s.forgetItems(record)
		s.setGivenBy(record, given[i]) // the rest of the erasure needs it
		s.markErased(record, hows[i])
	}
	if len(purges) > 0 {
		s.beginErasing()
		s.logOwn(more.Time, append(purges, standIns...))
		s.weigh()
	}
	s.extendErasure(more)
	return NotRefused
}

func (s *state) beginErasing() {
	if !s.aging.erased {
		s.aging.erased = true
		s.machine.set(s.key(kindAging), s.aging.append(nil))
	}
}

// extendErasure adds to an erasure that is under way, or begins it.
func (s *state) extendErasure(more *Erasure) {
	open, k := Erasure{Root: more.Root, Subject: more.Subject, Time: more.Time}, s.erasureKey(erasureOpen).record(more.Root)
	s.err = cmp.Or(s.err, s.machine.recall(k, open.read))
	open.Records, open.Slots = union(open.Records, more.Records), union(open.Slots, more.Slots)
	open.HasItems = open.HasItems || more.HasItems
	for _, hash := range more.Files {
		s.machine.set(s.waitingKey(more.Root).rest(hash), nil)
	}
	if open.Position = 0; !open.IsEmpty() {
		s.machine.remember(k, open.append(nil))
	}
}

// union appends those of b that a lacks.
func union[T comparable](a, b []T) []T { return append(a, without(b, a)...) }

func without[T comparable](all, known []T) []T {
	had := make(map[T]bool, len(known))
	for _, item := range known {
		had[item] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return had[item] })
}

// logOwn logs an edit of the server's own. Such a change is sealed and folded at once.
func (s *state) logOwn(now uint64, ops []lens.Op) {
	m, body := s.machine, wire.Freeze((&wire.Edit{Seen: s.head, Ops: ops}).Append(nil))
	m.log(s, &wire.Change{Time: now, Version: m.catalog().Head(), Edits: wire.MakeEdits(body)})
	m.set(s.key(kindName), wire.AppendUint(nil, s.records))
}

func (s *state) purgeStandIns(records []ErasedRecord, now uint64) {
	var purges []lens.Op
	for _, record := range records {
		if record.Through == forEver && s.machine.links.Load().needsStandIn(record.Table) && s.isErased(record.Key) && !s.has(record.Key) {
			purges = append(purges, lens.Op{Kind: lens.Purge, Table: record.Table, ID: record.ID})
		}
	}
	for some := range slices.Chunk(purges, addedRecords) {
		s.logOwn(now, some)
	}
}

// holds reports whether the space has a record, and not just the empty one that stands in for it during its erasure.
func (v *View) holds(k wire.Key) bool {
	record := v.Record(k.Table, k.ID)
	return record != nil && !(record.Deleted && len(record.Cells) == 0 && v.IsErased(k))
}

func (s *state) announce(open *Erasure, now uint64) error {
	m, e := s.machine, *open
	if roomInRound(e.Records) <= 0 {
		e.Records = slices.DeleteFunc(slices.Clone(e.Records), func(record ErasedRecord) bool { return record.Key == e.Root })
	}
	s.purgeStandIns(e.Records, now)
	ops := e.ops(s.spared, s.historyOf)
	for ; len(ops) > announcedOps; ops = ops[announcedOps:] {
		s.logOwn(now, ops[:announcedOps])
	}
	s.logOwn(now, ops)
	e.Position, open.Position = s.head, s.head
	m.set(s.erasureKey(erasureDone).number(s.head), e.append(nil))

	var summary erasures
	err := m.recall(s.erasureKey(erasureSummary), summary.read)
	all := m.catalog().Erased()
	fresh := Erasure{Records: e.Records, Slots: without(e.Slots, all[:min(summary.slots, len(all))]), HasItems: e.HasItems}
	if e.Root == (wire.Key{}) {
		fresh.Records = nil // they have been erased before: see [decision.finishErased]
	}
	for summary.slots < len(all) && slices.Contains(e.Slots, all[summary.slots]) {
		summary.slots++
	}
	summary.announced = s.head
	m.remember(s.erasureKey(erasureSummary), summary.append(nil))
	if err != nil || fresh.IsEmpty() { // a late edit has caused it, and no writer should make Apply read every row
		return err
	}
	return m.read(func(r *Reader) error {
		x, known := newRedaction(m.catalog(), fresh), map[wire.Key]history{}
		for _, record := range fresh.Records {
			known[record.Key] = s.historyOf(record.Key)
		}
		x.erasedFor = func(edit *wire.Edit) func(wire.Key) (erased, sure bool) {
			namings := r.links.namings(edit)
			return func(record wire.Key) (erased, sure bool) {
				n := namings[record]
				n.Identity = cmp.Or(s.remadeAs(record, n), n.Identity)
				return known[record].erased(n, edit.Reached(), true)
			}
		}
		v := r.Space(s.name)
		x.isErasedItem, x.pasts = v.isErasedItem, s
		x.isNamesakes = func(record wire.Key, position uint64) bool { return s.tenuresOf(record).sparedAt(position) != 0 }
		s.redactRows(v, x)
		return nil
	})
}

// erasedReason replaces the reason for a rejection, which may have quoted a value.
const erasedReason = "the reason has been erased, with some of what the edit held"

func erasedRecordReason(id string) string { return fmt.Sprintf("record %.60q has been erased", id) }

// mayQuote reports whether the reason for a rejection can quote a value.
func mayQuote(code lens.Code) bool {
	return code == lens.Invalid || code == lens.RuleUndecided || code == lens.PartlyApplied
}

// redactRows redacts the rows that Apply keeps: rejected and held edits, their verdicts, where items have gone, and the rules' excerpts.
func (s *state) redactRows(v *View, x *redaction) {
	m, redacted, keeps := s.machine, map[uint64]bool{}, map[uint64]bool{}
	for kept := range v.KeptAfter(0) {
		keeps[kept.Position] = true
		draft := kept.Draft
		if !x.draft(&draft, kept.Version, kept.Position) {
			continue
		}
		// A held edit that has lost only a field goes on waiting. One that has lost an op would no longer be whole.
		if len(x.slots) == 0 {
			s.release(kept)
		}
		others := s.keptBytes(kept.Subject) - kept.size()
		if kept.Draft = draft; kept.Claims == "" {
			kept.Reason, redacted[kept.Position] = erasedReason, true
		}
		if kept.Code == lens.RuleUndecided && kept.Claims == "" {
			kept.Code = lens.RecordErased
		}
		if draft == (Draft{}) {
			m.delete(s.key(kindKept).number(kept.Position))
			s.setKeptBytes(kept.Subject, others)
		} else {
			s.keep(kept)
			s.setKeptBytes(kept.Subject, others+kept.size())
		}
	}
	for k, stored := range v.reader.scan(s.key(kindRejections), nil) {
		receipt, changed := v.readRejected(Writer{}, stored), false
		var verdicts []wire.Rejection
		for _, j := range receipt {
			// If the edit is not kept, nobody can tell whose value its reason quotes.
			if redacted[j.Position] || mayQuote(j.Code) && j.Reason != erasedReason && !keeps[j.Position] {
				j.Reason, changed = erasedReason, true
			}
			verdicts = append(verdicts, j.Rejection)
		}
		if changed {
			m.set(k, appendReceipt(receipt[0].Time, receipt[0].Version, receipt[0].Position, verdicts))
		}
	}
	if len(x.slots) > 0 {
		s.forgetErasedItems(v)
	}
	prefix := s.key(kindExcerpt)
	for k, stored := range v.reader.scan(prefix, nil) {
		if len(x.slots) == 0 {
			break
		}
		var row excerptRow
		if v.reader.fail(decode(string(stored), row.read)); x.cells(&row.Cells, false) {
			s.forgetExcerpt(rulesKey(k.recordKey(len(prefix))), s.head)
		}
	}
}

// dropErasedFields takes erased fields out of a run before anything stores it. The rest of each edit is decided as usual.
func (d *decision) dropErasedFields() {
	if len(d.catalog().Erased()) == 0 {
		return
	}
	x := newRedaction(d.catalog(), Erasure{Slots: d.catalog().Erased()})
	found := x.edits(&d.bodies, 0)
	if found {
		d.run.Edits = d.bodies
		d.bodies, _ = d.bodies.Unpack() // they have just been packed
	}
	for i := range d.run.Drafts {
		if d.run.Drafts[i].isTooLargeToSearch(d.links.Load().tables) {
			continue // see erase_search.go
		} else if x.draft(&d.run.Drafts[i], d.run.Version, 0) && i < len(d.run.Refused) {
			d.run.Refused[i].Reason, found = erasedReason, true
		}
	}
	if found { // the device still has the values, and the space may never have announced the fields
		d.space.extendErasure(&Erasure{Time: d.time, Slots: x.slots})
		d.eraseFiles(x)
	}
}

// maxDraftLookups bounds the ids that one edit can make a replica look for among the erased. No valid edit comes near it.
const maxDraftLookups = 8 * lens.MaxOps

// dropErasedRecords takes the ops on erased records out of an edit, and returns the reason to reject it if there were
// any. A new record under an erased one is erased too, so that the edits which follow it leave nothing either.
// If the edit has been forwarded, it has another space's positions, and so only its ids count.
func (d *decision) dropErasedRecords(draft *Draft, forwarded bool) (reason string) {
	if draft.isTooLargeToSearch(d.links.Load().tables) {
		return "" // see erase_search.go
	}
	s, x := d.space, newRedaction(d.catalog())
	var edit wire.Edit
	if edit.Decode(draft.Body) != nil {
		edit = wire.Edit{}
	}
	isErased, lookups, hasOrphans := s.isErased, 0, false
	if !forwarded {
		isErased = d.erasedFor(&edit)
	}
	x.links, x.covers = d.links.Load(), func(record wire.Key, position uint64) bool {
		if lookups++; lookups > maxDraftLookups {
			return false
		}
		erased := isErased(record)
		if position != 0 { // it is that of an [itemNote]
			erased = s.tenuresOf(record).erasedAt(position, s.isErased(record))
		}
		if erased && reason == "" {
			reason = erasedRecordReason(record.ID)
		}
		return erased
	}
	if len(d.run.Drafts) <= len(d.run.Refused) { // otherwise the node has found the items, in another space
		x.pasts = s
		x.isErasedItem = func(id, mark string) bool {
			lookups++
			erased := lookups <= maxDraftLookups && s.isErased(itemMark(mark))
			if erased && reason == "" {
				reason = erasedRecordReason(id)
			}
			return erased
		}
	}
	for i := range edit.Ops {
		op := &edit.Ops[i]
		if op.Kind != lens.Create || !lens.IsID(op.ID) || !slices.ContainsFunc(d.links.Load().parentsIn(op), isErased) {
			continue
		}
		if hasOrphans = true; !s.has(recordOf(op)) && !d.livesElsewhere(op, forwarded) {
			s.markErased(recordOf(op), erasedHere)
			d.count(opBytes + len(op.ID))
		}
	}
	if x.draft(draft, d.run.Version, 0) {
		d.repack = true
		d.eraseFiles(x)
	}
	if lookups > maxDraftLookups { // the search was cut short
		*draft = Draft{}
	}
	// To give an erased item a position is no reason: [lens.Decide] drops such an op.
	version := d.catalog().Version(d.run.Version)
	writes := func(op lens.Op) bool {
		return isErased(recordOf(&op)) && !lens.OnlyPlaces(version.TableBySlot(op.Table), &op)
	}
	if reason != "" && !forwarded && edit.Ops != nil && !slices.ContainsFunc(edit.Ops, writes) && !hasOrphans {
		return ""
	}
	return reason
}

// livesElsewhere reports whether a create under an erased parent has the id of a record that has left the space. That record
// is not new, so it is not erased with the parent. A create that has been forwarded from here has left too, but with its parent,
// and may have followed that back.
func (d *decision) livesElsewhere(op *lens.Op, forwarded bool) bool {
	address := d.space.address(recordOf(op))
	leftWith := func(parent wire.Key) bool { return slices.Contains(d.space.address(parent), address[len(address)-1]) }
	return len(address) > 0 && !((forwarded || d.isLate()) && slices.ContainsFunc(d.links.Load().parentsIn(op), leftWith))
}

// passesErased reports whether an edit names erased records, but only in ops that follow them to other spaces. It is then
// forwarded, so that the space at the end of the way reserves the ids of their new children.
func (d *decision) passesErased(body string) (passes bool) {
	s := d.space
	if s.moves.departed == 0 || len(body) > maxForwardedBytes || d.edit.Decode(body) != nil {
		return false
	}
	s.seen = d.edit.Reached()
	d.findTargets()
	d.beginForwarding()
	isErased := d.erasedFor(&d.edit)
	created, version := map[wire.Key]uint64{}, d.catalog().Version(d.run.Version)
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		if lens.OnlyPlaces(version.TableBySlot(op.Table), op) {
			continue
		}
		route, isNew := created[recordOf(op)]
		if !isNew {
			route = d.route(op, created)
		}
		if op.Kind == lens.Create {
			created[recordOf(op)] = route
		}
		if isErased(recordOf(op)) || op.Kind == lens.Create && slices.ContainsFunc(d.links.Load().parentsIn(op), isErased) {
			// A device that has heard of the erasure has emptied the op, which must then not be acknowledged.
			emptied := op.Kind <= lens.Update && len(op.Sets) == 0
			meant := s.tenuresOf(recordOf(op)).meantBy(d.reached(recordOf(op)))
			if passes = route != 0 && d.departureAt(route).to != "" && !emptied && (meant == nil || !meant.died); !passes {
				return false
			}
		}
	}
	return passes
}

// finishErased is for the part of an edit that a space with erased records has forwarded by a path, once the part has
// its verdict, which is nil if it was applied. Until then the space has kept no mention of the part's files.
func (d *decision) finishErased(body string, path uint64, verdict *wire.Rejection) {
	s, draft := d.space, Draft{Body: body}
	isErased := func(part wire.RejectedPart) bool { return part.Code == lens.RecordErased }
	if verdict != nil && (verdict.Code == lens.RecordErased || slices.ContainsFunc(verdict.Parts, isErased)) && d.dropErasedRecords(&draft, true) != "" {
		d.compactAgain(body)
	}
	var rest wire.Edit
	find := finding(s.mayHaveFile)
	if draft.Body == "" || find(draft.Body) == nil || rest.Decode(draft.Body) != nil {
		return
	}
	for i := range rest.Ops {
		for _, position := range s.address(recordOf(&rest.Ops[i])) {
			if d.pathOf(position) == path {
				find.mentionsIn(rest.Ops[i:i+1], position, s.keepMention)
			}
		}
	}
}

// compactAgain has one of an edit's erased records announced again. The store has held the edit in a delivery, and an
// announcement is what makes each replica compact that away.
func (d *decision) compactAgain(body string) {
	var open Erasure
	var edit wire.Edit
	s, more := d.space, Erasure{Time: d.time}
	s.err = cmp.Or(s.err, d.recall(s.erasureKey(erasureOpen).record(more.Root), open.read), edit.Decode(body))
	if i := slices.IndexFunc(edit.Ops, func(op lens.Op) bool { return s.isErased(recordOf(&op)) }); i >= 0 && len(open.Records) == 0 {
		more.Records = []ErasedRecord{{Key: recordOf(&edit.Ops[i]), Through: forEver}}
	}
	s.extendErasure(&more)
}
