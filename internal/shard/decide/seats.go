package decide

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// addressesIn ranges over the addresses that an op spells out. The loop may change them.
func addressesIn(op *lens.Op) iter.Seq[*lens.Address] {
	return func(yield func(*lens.Address) bool) {
		more := yield(&op.Address)
		if more && op.Move != nil {
			more = yield(&op.Move.To)
		}
		if more && op.Settle != nil && op.Settle.In.ID != "" {
			more = yield(&op.Settle.In)
		}
		for i := 0; more && i < len(op.Parents); i++ {
			more = yield(&op.Parents[i].Address)
		}
		for i := 0; more && i < len(op.Ties); i++ {
			more = yield(&op.Ties[i].Child) && yield(&op.Ties[i].Parent)
		}
	}
}

// writtenBy ranges over the records whose values an op may change.
func writtenBy(op *lens.Op) iter.Seq[lens.Address] {
	return func(yield func(lens.Address) bool) {
		for a := range addressesIn(&lens.Op{Address: op.Address, Move: op.Move, Settle: op.Settle}) {
			if !yield(*a) {
				return
			}
		}
	}
}

// named returns the records that must be in one space for an op to be applied, beginning with its own.
func (w *work) named(op *lens.Op) []lens.Address {
	all := slices.Collect(writtenBy(op))
	if parent, _ := w.parentOf(op); parent.ID != "" {
		all = append(all, parent.Address)
	}
	return all
}

// localize makes the edit's addresses relative to this space. It reports whether any has its home in another.
func (w *work) localize(e *edit) (hasForeign bool, _ *lens.Error) {
	changed := w.shareFirstEntries()
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if w.isGuest() {
			if parent, isSpelled := w.parentOf(op); parent.ID != "" && !isSpelled {
				op.Parents = append(slices.Clip(op.Parents), parent)
			}
			for _, parent := range w.referencesOf(op) {
				if !slices.Contains(op.Parents, parent) {
					op.Parents = append(slices.Clip(op.Parents), parent)
				}
			}
		}
		for a := range addressesIn(op) {
			if a.Home == "" && !w.isGuest() {
				continue
			} else if a.Home != "" && wire.CheckSpace(a.Home) != nil {
				return false, rejection(lens.Invalid, "op %d names a record whose home is no space", i+1)
			}
			local := seat.Rebase(*a, w.run.Space, w.tx.Name())
			*a, changed, hasForeign = local, changed || local != *a, hasForeign || local.Home != ""
		}
		changed = w.dropForeignCursor(op) || changed
	}
	if changed {
		w.rewrite(e)
	}
	return hasForeign, nil
}

func (w *work) seatOf(a lens.Address) seat.Seat { return w.seats.Read(w.tx.View, a.Key).Of(a.Home) }

// anchor returns the record whose seat decides the edit: that of its first op. A program's ops depend on the space in which they
// are made, and so does the home of a list's first entry. So for such a visitor it is the one that its carrier has found.
func (w *work) anchor() (_ lens.Address, ok bool) {
	var first lens.Address
	if ok = len(w.edit.Ops) > 0; ok {
		first = w.edit.Ops[0].Address
	}
	if visit := w.request.Visit; visit != nil && len(visit.Named) > 0 {
		if found := visit.Named[0]; len(w.run.Drafts) > 0 || found.Key == first.Key && lens.IsFirstEntry(first.Key) {
			return seat.Rebase(found, "", w.tx.Name()), true
		}
	}
	return first, ok
}

// checkSeats finds out whether the edit is this space's to decide now, and whether its seats have a verdict on it or an objection to it.
func (w *work) checkSeats(e *edit) (*lens.Error, Stop) {
	hasForeign, problem := w.localize(e)
	visit := w.request.Visit
	if e.hasForeign = hasForeign; problem != nil || !hasForeign && visit == nil && w.seats.IsEmpty() {
		return problem, NotStopped
	} else if visit != nil && visit.IsTurnedAway {
		return w.objection(e, true), NotStopped
	}
	first, _ := w.anchor()
	anchor := w.seatOf(first)
	if visit != nil && (!anchor.IsHere() || anchor.Stay != visit.Stay || !w.isCoveredBy(visit)) {
		return nil, Moving
	}
	if anchor.Stay != 0 || w.isGuest() { // any other seat has never had a guest of this space's writers
		if w.findGuestReceipt(e, first); e.isRepeat && visit == nil && w.mayBeTorn(e) != nil {
			return nil, w.sendElsewhere(e)
		} else if e.isRepeat {
			return nil, NotStopped
		}
	}
	if visit == nil && w.missedRenumbering() {
		return nil, w.sendElsewhere(e)
	}
	isApart := false
	for i := range w.edit.Ops {
		if w.refersToFrozen(&w.edit.Ops[i]) {
			return nil, Moving
		}
		for _, a := range w.named(&w.edit.Ops[i]) {
			if s := w.seatOf(a); !s.IsHere() {
				isApart = true
			} else if s.Frozen != 0 {
				return nil, Moving
			}
		}
	}
	switch {
	case isApart && visit == nil && w.awaitsHeldCreate(e):
		return cmp.Or(w.objection(e, false), rejection(lens.RecordMissing, "%s does not exist", w.name(e.missing))), NotStopped
	case isApart && visit == nil:
		if !anchor.IsHere() && !anchor.Erased && !w.run.Forbidden {
			files.Lend(w.tx, w.unerasedPart(e))
		}
		return nil, w.sendElsewhere(e)
	case isApart && !visit.Apart:
		return nil, Moving
	case slices.ContainsFunc(w.edit.Ops, func(op lens.Op) bool { return w.mustAskHolders(op.Address) }):
		return nil, w.sendElsewhere(e)
	}
	e.isOvertaken = e.isOvertaken || visit != nil && visit.Overtaken
	return w.objection(e, isApart), NotStopped
}

// isCoveredBy reports whether a visit's carrier has looked for every record that the edit writes. Its permission is for those alone.
// A part of a torn edit is made by the carrier, and a program's ops by the leader, from the records that the visit names.
func (w *work) isCoveredBy(visit *Visit) bool {
	if visit.IsPart || len(w.run.Drafts) > 0 {
		return true
	}
	isNamed := make(map[lens.Key]bool, len(visit.Named))
	for _, a := range visit.Named {
		isNamed[a.Key] = true
	}
	for i := range w.edit.Ops {
		for a := range writtenBy(&w.edit.Ops[i]) {
			if !isNamed[a.Key] {
				return false
			}
		}
	}
	return true
}

func (w *work) findGuestReceipt(e *edit, anchor lens.Address) {
	v, found := seat.Next(w.tx.View, anchor, w.request.Subject, w.run.Writer, e.seq)
	if w.run.Redo != nil { // its ops count once by their keys, unless it was kept as text and has none
		if found && v.Seq == e.seq && v.Code == "" && (len(w.run.Drafts) > 0 || e.isInDoubt) {
			e.verdict, e.isRepeat = v.Verdict, true
		}
	} else if found && v.Space == w.run.Space && v.Via != w.run.Space {
		return // it was sent to another space, by a launch of release 0.1, which had one writer for all
	} else if found && v.Seq == e.seq && v.IsOfOther(w.run.Mark(e.index)) && !w.hasReturned() {
		return
	} else if found && v.Seq == e.seq {
		e.verdict, e.isRepeat = v.Verdict, true
	} else if theirs, ok := w.inheritedOnSeat(anchor, e.seq); ok {
		e.verdict, e.isRepeat, w.reply.IsInherited = theirs, true, w.isGuest()
	} else if found {
		e.isOvertaken = true
	}
}

// keepGuestReceipt puts the verdict on a guest on its seats.
func (w *work) keepGuestReceipt(e *edit) {
	if anchor, ok := w.anchor(); ok && w.isGuest() {
		receipt := &seat.Receipt{Subject: w.request.Subject, Writer: w.run.Writer, Verdict: e.verdict, Via: w.run.Space, Made: w.timeForSeat(e)}
		if w.run.Redo != nil {
			receipt.Via = cmp.Or(w.run.Redo.Via, w.run.Space)
		}
		if receipt.Code == lens.Invalid { // the reason may quote a value, and no erasure could follow it
			receipt.Reason = "the edit does not fit its version; its kept copy says how"
		}
		w.putOnSeats(e, anchor, receipt)
	}
}

func (w *work) sendElsewhere(e *edit) Stop {
	w.reply.Search = w.search()
	w.reply.Search.Doubted, w.reply.Search.Testimonies = w.mayBeTorn(e), w.testify(w.reply.Search.Sought())
	if e.hasForeign && !w.run.Forbidden {
		w.watch(w.reply.Search.Named)
	}
	return Elsewhere
}

// watch makes sure that the space hears when any of some records is erased, since it keeps an edit to them, or its log tells the
// device that has edited them. It lacks a row for one only if that has never been here, as when a restore has undone its move.
func (w *work) watch(named []lens.Address) {
	for _, a := range named {
		if a = seat.Rebase(a, "", w.tx.Name()); a.Home != "" && !w.seats.Read(w.tx.View, a.Key).Has(a.Home) && seat.IsSound(w.tx.View, a) {
			seat.Put(w.tx, a.Key, w.seatOf(a))
			erase.Ask(w.tx, a)
			w.written += quota.RunBytes + uint64(len(a.ID)+len(a.Home))
		}
	}
}

// search describes the edit for a carrier who must find its records.
func (w *work) search() Search {
	search, seen := Search{}, map[lens.Address]bool{}
	absolute := func(a lens.Address) lens.Address { return seat.Rebase(a, w.tx.Name(), "") }
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		for _, a := range w.named(op) {
			if !seen[a] {
				seen[a], search.Named = true, append(search.Named, absolute(a))
			}
		}
		if parent, _ := w.parentOf(op); op.Create && parent.ID != "" {
			search.Births = append(search.Births, Birth{absolute(op.Address), absolute(parent.Address)})
		} else if op.Create && op.Home == "" {
			search.Births = append(search.Births, Birth{absolute(op.Address), absolute(op.Address)})
		}
	}
	for parent := range w.parentsByID {
		if a := (lens.Address{Key: parent}); !seen[a] && w.seatOf(a).Left != 0 {
			seen[a], search.Parents = true, append(search.Parents, absolute(a))
		}
	}
	return search
}

// objection returns why the seats of the edit's records do not let it be applied, or nil. It takes erased values out of the edit.
func (w *work) objection(e *edit, isApart bool) *lens.Error {
	var taken *lens.Error
	isApart = w.leaveErasedParents(e) || isApart
	erased := w.blankErased(e)
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		// If the record is here, the resolver judges a create, once it knows whether the record has had that op.
		if seats := w.seats.Read(w.tx.View, op.Key); op.Create && (seats.Of(op.Home).Moved || seats.BoundToOther(op.Home)) && !w.openMarks().Exists(op.Key) {
			taken = cmp.Or(taken, rejection(lens.IDTaken, "%s is the id of a record that has moved to or from another space", w.name(op.Key)))
		}
	}
	switch {
	case w.request.Visit != nil && !w.request.Visit.Allowed:
		return rejection(lens.Forbidden, "a record of this edit is in another space, which this writer is cut off from")
	case erased == nil && isApart && !w.lacksItsCreate():
		return parted()
	}
	problem := cmp.Or(erased, taken)
	for i := 0; i < len(w.edit.Ops) && problem == nil; i++ {
		problem = cmp.Or(w.checkReferences(&w.edit.Ops[i]), w.checkFormerParents(&w.edit.Ops[i]))
	}
	return problem
}

func parted() *lens.Error {
	return rejection(lens.Parted, "the edit's records are in different spaces, so its ops must be retried one by one")
}

// lacksItsCreate reports whether the edit is one op on top of a create that has not been applied. The resolver rejects it for that,
// wherever the parent of its record is.
func (w *work) lacksItsCreate() bool {
	op := &w.edit.Ops[0]
	return len(w.edit.Ops) == 1 && !op.Needs.IsZero() && !w.openMarks().Exists(op.Key)
}

// awaitsHeldCreate reports whether the edit rests on a create that this space holds, and notes its record as missing. No other space
// can apply the edit before that create, so it is held behind it, wherever its other records are.
func (w *work) awaitsHeldCreate(e *edit) bool {
	for i := 0; !e.hasForeign && i < len(w.edit.Ops); i++ {
		if op := &w.edit.Ops[i]; !op.Needs.IsZero() && w.holdOfCreate(e, op.Key) != "" && new(w.seatOf(op.Address)).IsHere() && !w.openMarks().Exists(op.Key) {
			e.missing = op.Key
			return true
		}
	}
	return false
}

// condemnFiles has the files erased that only the erased part of a late edit named.
func (w *work) condemnFiles(before, after string) {
	lost, via := files.Mentions{}, ""
	if w.isGuest() {
		via = w.run.Space
	}
	if lost.AddLost(before, after); !w.run.Forbidden {
		files.Doom{Sender: cmp.Or(w.request.Subject, files.Nobody), Via: via, IsNew: true}.Put(w.tx, lost)
		w.written += uint64(len(lost) * quota.OpBytes)
	}
}

// bindCreated gives their ids for ever to the records that the edit just applied has created on seats which came here for that.
func (w *work) bindCreated() {
	for i := range w.edit.Ops {
		if op := &w.edit.Ops[i]; op.Create && !w.seats.IsEmpty() {
			if s := w.seatOf(op.Address); s.Stay != 0 && !s.Bound && !s.Erased {
				s.Bound = true
				seat.Put(w.tx, op.Key, s)
			}
		}
	}
}
