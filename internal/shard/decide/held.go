package decide

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that the rules cannot judge is held. It is rejected, so that it blocks nothing, and kept with its token's claims. So is an edit
// that needs a record which a held edit would create. Once the catalog has changed, or that record is no longer awaited, the edit is due.
// It is then decided again under its own stamp, as of the position at which it was held. If that rejects it, nothing is logged.
//
// An edit that lacks a record or a conflict which a restore has lost is held too, and is due once that has returned, or its seat has left.
// One from before the restore that lacks an item, or is refused by a rule, is due only when another such edit has been applied.
// No space hears of what returns in another, so an edit whose record has left is tried from time to time: see [HeldAfar].
//
// An admin's reapply is the same, but for any kept edit, and as of now. In both, each op keeps its key, and so counts only once.

// HeldRows is the kind of row that a space has only while it holds edits.
var HeldRows = seat.HeldRows

// The rows of that kind, besides [seat.ChangerRows].
const (
	heldRow    = "h" // a position -> the catalog's revision at which the edit was last tried, or 0, and the record that it awaits
	creatorRow = "c" // a record, the position of a held edit that would create it -> nothing
	waiterRow  = "w" // a record, the position of a held edit that awaits it -> nothing
)

func rowsAbout(kind string, record lens.Key) string {
	return wire.Freeze(wire.AppendKey([]byte(kind), record))
}

// ops returns those of a kept edit, or none if it cannot be read.
func (k *Kept) ops() []lens.Op {
	var edit wire.Edit
	if edit.Decode(k.Body) != nil {
		return nil
	}
	return edit.Ops
}

// rowsOf returns the rows that say what an op of a held edit would do.
func (k *Kept) rowsOf(op *lens.Op) (rows []string) {
	if op.Create {
		rows = append(rows, rowsAbout(creatorRow, op.Key)+space.Number(k.Position))
	}
	if op.Program {
		rows = append(rows, seat.ChangerRows(op.Key)+space.Number(ProgramOf(k.Subject, k.Author))+space.Number(k.Position))
	}
	return rows
}

// ProgramOf returns the number by which every space knows a subject's program.
func ProgramOf(subject, name string) uint64 {
	return 1 + xxh3.Hash(wire.AppendString(wire.AppendString(nil, subject), name))%(value.MaxSafeInt-1)
}

// mustAskHolders reports whether spaces that a record has left may hold the program's edits to it, and no carrier has asked them.
// If one has found none, the seat forgets those spaces, so that the program's next edit need not wait for them.
func (w *work) mustAskHolders(a lens.Address) bool {
	if len(w.run.Drafts) == 0 {
		return false
	}
	stay := w.seatOf(a).Stay
	if stay == 0 {
		return false
	}
	past, program, visit := seat.PastOf(w.tx.View, a), ProgramOf(w.request.Subject, w.request.Author), w.request.Visit
	if past.Holders(program) == nil {
		return false
	} else if visit == nil {
		return true
	}
	wasAsked := stay <= visit.Stay && slices.Contains(visit.Named, seat.Rebase(a, w.tx.Name(), ""))
	if wasAsked && !slices.ContainsFunc(visit.Held, func(h HeldElsewhere) bool { return h.Key == a.Key }) {
		past.ForgetHolders(program)
		seat.PutPast(w.tx, a, past)
	}
	return false
}

// heldWrites returns what the run's program has written to a record in edits that are held, here or where the record was before, in order.
func (w *work) heldWrites(record lens.Key) (all []HeldWrite) {
	if visit := w.request.Visit; visit != nil {
		if i := slices.IndexFunc(visit.Held, func(h HeldElsewhere) bool { return h.Key == record }); i >= 0 {
			all = visit.Held[i].writes()
		}
	}
	if w.holdsAny() {
		all = append(all, heldWrites(w.tx.View, ProgramOf(w.request.Subject, w.request.Author), record)...)
	}
	return all
}

func heldWrites(v *space.View, program uint64, record lens.Key) (all []HeldWrite) {
	var positions []uint64
	for row := range v.Rows(HeldRows, seat.ChangerRows(record)+space.Number(program), "") {
		positions = append(positions, lastNumber(row))
	}
	// Each has put back what those before it had written, so a program that saves one form over and over needs only the last few.
	const most = 64
	for _, position := range positions[max(len(positions)-most, 0):] {
		kept := cmp.Or(KeptAt(v, position), new(Kept))
		for _, op := range kept.ops() {
			for i := 0; op.Key == record && i < len(op.Writes); i++ {
				all = append(all, HeldWrite{op.Writes[i], kept.Version})
			}
		}
	}
	return all
}

// HeldElsewhere is what a program has written to a record in edits that are held in spaces which the record has left.
type HeldElsewhere struct {
	lens.Key
	// Writes joins what [EncodeHeld] has returned in each of those spaces.
	Writes string
}

// EncodeHeld returns what a program has written to a record in the edits that a space holds.
func EncodeHeld(v *space.View, program uint64, record lens.Key) (b []byte) {
	for _, held := range heldWrites(v, program, record) {
		edit := wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: record}, Writes: []lens.Write{held.Write}}}}
		b = wire.AppendString(wire.AppendUint(b, held.Version), wire.Freeze(edit.Append(nil)))
	}
	return b
}

func (h *HeldElsewhere) writes() (all []HeldWrite) {
	for r := wire.NewReader(h.Writes); r.More(); {
		var edit wire.Edit
		if version := r.Uint32(); edit.Decode(r.Text()) == nil {
			all = append(all, HeldWrite{edit.Ops[0].Writes[0], version})
		}
	}
	return all
}

func (h *HeldElsewhere) append(b []byte) []byte {
	return wire.AppendString(wire.AppendKey(b, h.Key), h.Writes)
}

func (h *HeldElsewhere) read(r *wire.Reader) { *h = HeldElsewhere{wire.ReadKey(r), r.Text()} }

// hasValues reports whether any op of a kept edit would do something.
func (k *Kept) hasValues() bool {
	return slices.ContainsFunc(k.ops(), func(op lens.Op) bool { return !op.IsBare() })
}

// hold notes that an edit has been tried at a revision, and what it awaits, which may be zero.
func hold(tx *lead.Tx, kept *Kept, tried uint64, awaited lens.Key) {
	if kept.Body+kept.Text == "" { // it had expired before an upgrade
		return
	}
	setWait(tx, kept.Position, tried, awaited)
	for _, op := range kept.ops() {
		for _, row := range kept.rowsOf(&op) {
			tx.Put(HeldRows, row, "")
		}
	}
}

func setWait(tx *lead.Tx, position, tried uint64, awaited lens.Key) {
	at := space.Number(position)
	endWait(tx, position)
	if tx.Put(HeldRows, heldRow+at, wire.Freeze(wire.AppendKey(wire.AppendUint(nil, tried), awaited))); awaited.ID != "" {
		tx.Put(HeldRows, rowsAbout(waiterRow, awaited)+at, "")
	}
}

func endWait(tx *lead.Tx, position uint64) {
	at := space.Number(position)
	tx.Decode(HeldRows, heldRow+at, func(r *wire.Reader) {
		if _, awaited := r.Uint(), wire.ReadKey(r); awaited.ID != "" {
			tx.Delete(HeldRows, rowsAbout(waiterRow, awaited)+at)
		}
	})
	tx.Delete(HeldRows, heldRow+at)
}

// unhold undoes hold, and reports whether that makes other edits due.
func unhold(tx *lead.Tx, kept *Kept) (unblocks bool) {
	endWait(tx, kept.Position)
	for _, op := range kept.ops() {
		for _, row := range kept.rowsOf(&op) {
			tx.Delete(HeldRows, row)
		}
		unblocks = op.Create && wake(tx, op.Key) || unblocks
	}
	return unblocks
}

// wake makes the edits that await a record due, and reports whether there are any.
func wake(tx *lead.Tx, record lens.Key) bool { return makeDue(tx, record, 0) }

func waitersOf(tx *lead.Tx, record lens.Key) (positions []uint64) {
	for row := range tx.Rows(HeldRows, rowsAbout(waiterRow, record), "") {
		positions = append(positions, lastNumber(row))
	}
	return positions
}

func makeDue(tx *lead.Tx, record lens.Key, tried uint64) bool {
	waiters := waitersOf(tx, record)
	for _, position := range waiters {
		setWait(tx, position, tried, lens.Key{})
	}
	return len(waiters) > 0
}

// A child's seat leaves for its parent's space just before its create is decided there, and that space knows of no edit that is held here.
// So such an edit stays due for departureTries tries, which come about a second apart. Its row counts them down to noMoreTries, which is
// beyond every revision.
const departureTries, noMoreTries = 60, 1 << 40

// Farewell follows the departure of some seats from a transaction's space. It makes the edits due that await their records,
// or that name them and await any return.
func Farewell(tx *lead.Tx, seats []lens.Key) (o Ordering) {
	if !holdsAny(tx.View) {
		return o
	}
	hasLeft := map[lens.Key]bool{}
	for _, key := range seats {
		o.hasUnblocked, hasLeft[key] = makeDue(tx, key, noMoreTries+departureTries) || o.hasUnblocked, true
	}
	o.hasUnblocked = makeNamersDue(tx, hasLeft, noMoreTries+departureTries) || o.hasUnblocked
	return o
}

// makeNamersDue is makeDue for the edits that await any return, and name any of some records.
func makeNamersDue(tx *lead.Tx, records map[lens.Key]bool, tried uint64) (areAny bool) {
	for _, position := range waitersOf(tx, resolve.AnyReturn) {
		if kept := KeptAt(tx.View, position); kept != nil && kept.namesAny(records) {
			setWait(tx, position, tried, lens.Key{})
			areAny = true
		}
	}
	return areAny
}

func (k *Kept) namesAny(records map[lens.Key]bool) bool {
	for _, op := range k.ops() {
		for a := range addressesIn(&op) {
			if records[a.Key] {
				return true
			}
		}
	}
	return false
}

// triedNow returns what a held edit's row is to say once it has been tried in vain, at a revision which may be 0 for the shard's own.
func triedNow(tx *lead.Tx, position, revision uint64) uint64 {
	stored, _ := tx.Get(HeldRows, heldRow+space.Number(position))
	if tried := new(wire.NewReader(stored)).Uint(); tried > noMoreTries+1 {
		return tried - 1
	}
	return cmp.Or(revision, tx.Facts().Revision())
}

// holding remembers whether a space holds any edit.
type holding struct{ isKnown, hasAny bool }

func (w *work) holdsAny() bool {
	if !w.holding.isKnown {
		w.holding = holding{isKnown: true, hasAny: holdsAny(w.tx.View)}
	}
	return w.holding.hasAny
}

func holdsAny(v *space.View) bool {
	for range v.Rows(HeldRows, heldRow, "") {
		return true
	}
	return false
}

// noteCreates wakes the held edits that await what the edit just applied has brought or overtaken, and amends those whose creates it withdraws.
func (w *work) noteCreates() {
	if w.restsOnLostHistory() && w.holdsAny() && wake(w.tx, resolve.AnyReturn) {
		w.hasUnblocked = true
	}
	for i := range w.edit.Ops {
		if op := &w.edit.Ops[i]; (op.Create || op.Transfer != nil) && w.holdsAny() && wake(w.tx, op.Key) {
			w.hasUnblocked = true
		} else if op.Withdraws() {
			w.withdraw(*op)
		}
	}
	w.noteHandovers()
}

// noteHandovers wakes the held edits that name a record which the edit just applied may have given to somebody else. A restore may have
// lost the assignment on which they rest, and an office that makes that again does not say that it has returned.
func (w *work) noteHandovers() {
	if w.book.Scopes == nil || !w.holdsAny() {
		return
	}
	relabelled := map[lens.Key]bool{}
	isNew := func(op *lens.Op) bool { // a create may also meet a record, as an import's does
		return op.Create && (!w.marks.Exists(op.Key) || w.marks.Cells(op.Key).CreatedAt() == w.stamp.Position)
	}
	for i := range w.edit.Ops {
		if op := &w.edit.Ops[i]; w.book.Scopes.Relabels(op) && !isNew(op) {
			relabelled[op.Key] = true
		}
	}
	w.hasUnblocked = len(relabelled) > 0 && makeNamersDue(w.tx, relabelled, 0) || w.hasUnblocked
}

// noteConflicts wakes the held settlements of the records on which the edit just applied has opened conflicts.
func (w *work) noteConflicts(effects []lens.Effect) {
	for _, effect := range effects {
		if len(effect.Opened)+len(effect.Overwrote) > 0 && w.holdsAny() && wake(w.tx, cmp.Or(effect.Record.Key, w.edit.Ops[effect.Op].Key)) {
			w.hasUnblocked = true
		}
	}
}

// holdIfAwaited turns a rejection for want of a record into a hold, if a held edit would create that record, or if it may yet return.
func (w *work) holdIfAwaited(e *edit, problem *lens.Error) *lens.Error {
	if problem.Code == lens.Forbidden {
		return w.awaitsUndoneMove(e, problem)
	} else if problem.Code == lens.RecordMissing {
		if code := w.holdOfCreate(e, e.missing); code == lens.RuleUndecided {
			return rejection(code, "it depends on an earlier edit, which the rules cannot judge yet")
		} else if code != "" {
			return heldForReturn(problem)
		}
	} else if problem.Code == lens.RuleRefused && w.mayPassRulesLater() && !w.isOutdatedRefusal(e) {
		e.missing = resolve.AnyReturn
	}
	return w.awaitsReturn(e, problem)
}

// mayPassRulesLater reports whether the edit was applied before a restore or has been pending since then, and the rules are still
// those of the backup. If they refuse it now, an edit on which it rested may have yet to return.
func (w *work) mayPassRulesLater() bool {
	if !w.restsOnLostHistory() {
		return false
	}
	op := &w.edit.Ops[0]
	wasPending := !w.hasReturned() && (op.Again == nil || w.run.Redo != nil)
	return (wasPending || w.hasReturned() && resolve.WasApplied(op)) && !hasNewRules(w.tx.Translator().Catalog(), w.tx.Epoch())
}

// hasNewRules reports whether a catalog's rules have changed in an epoch. To confirm a backup's scopes is no change.
func hasNewRules(catalog *schema.Catalog, epoch uint64) bool {
	var last *schema.Rules
	for _, e := range catalog.Entries() {
		if e.Kind != schema.SetRules {
			continue
		} else if uint64(e.Time) >= epoch && !reflect.DeepEqual(e.Rules, last) {
			return true
		}
		last = e.Rules
	}
	return false
}

// holdOfCreate returns the code of a held edit before this one that would create a record, or "".
func (w *work) holdOfCreate(e *edit, record lens.Key) lens.Code {
	if !w.holdsAny() {
		return ""
	}
	for row := range w.tx.Rows(HeldRows, rowsAbout(creatorRow, record), "") {
		if lastNumber(row) < cmp.Or(e.first, w.position()) {
			return cmp.Or(KeptAt(w.tx.View, lastNumber(row)), &Kept{Code: lens.RuleUndecided}).Code
		}
	}
	return ""
}

// Held ranges over the positions of the held edits after one, in order, and says of each whether it is due.
func Held(v *space.View, after uint64) iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		for row, stored := range v.Rows(HeldRows, heldRow, heldRow+space.Number(after+1)) {
			r := wire.NewReader(stored)
			if tried, awaited := r.Uint(), wire.ReadKey(&r); !yield(lastNumber(row), tried != v.Facts().Revision() && tried != noMoreTries && awaited != resolve.AnyReturn) {
				return
			}
		}
	}
}

// HeldAfar is [Held], but says of each edit whether it waits for something to return in another space, to which its record has gone.
func HeldAfar(v *space.View, after uint64) iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		for row, stored := range v.Rows(HeldRows, heldRow, heldRow+space.Number(after+1)) {
			if !yield(lastNumber(row), new(wire.NewReader(stored)).Uint() == noMoreTries) {
				return
			}
		}
	}
}

// Again returns the run that decides a kept edit again, in the space that keeps it: one that releases it, or else one by which an admin
// applies it. Any first ops are put before its own, as part of it. A catalog must have the edit's version.
func (k *Kept) Again(space string, t *lens.Translator, release bool, first ...lens.Op) Run {
	run := Run{Redo: &Redo{Position: k.Position, Epoch: k.Epoch, Held: release, Via: k.Via}}
	if release {
		// What the guard of scopes waits for is an assignment, and an office can repeat that only as new work.
		run.Redo.Revision, run.Redo.WasRefused = t.Catalog().Revision(), k.Code == lens.RuleRefused && rules.Named(k.Code, k.Reason) != rules.ScopeGuard
	}
	run.Space, run.Writer, run.Seq, run.Version = space, k.Writer, k.Seq, k.Version
	run.Fingerprint, run.Edits = t.Catalog().Version(k.Version).Fingerprint, wire.MakeEdits(k.Body)
	var edit wire.Edit
	if k.Body == "" && k.Text != "" {
		run.Edits, run.Drafts = wire.Edits{}, []Draft{{Text: k.Text}}
	} else if edit.Decode(k.Body) == nil {
		for i := range edit.Ops {
			op := &edit.Ops[i]
			op.Again = cmp.Or(op.Again, &lens.Again{Key: lens.OpKey{Writer: k.Writer, Seq: k.Seq, Index: uint32(i)}})
			op.Again.Rejected = ""
		}
		for i := range first {
			first[i].Again = &lens.Again{Key: lens.OpKey{Writer: k.Writer, Seq: k.Seq, Index: uint32(len(edit.Ops) + i)}}
		}
		if !release && k.hasValues() { // what an erasure has left of the edit
			edit.Ops = slices.DeleteFunc(edit.Ops, func(op lens.Op) bool { return op.IsBare() })
		}
		edit.Ops = slices.Concat(first, edit.Ops)
		run.Edits = wire.MakeEdits(wire.Freeze(edit.Append(nil)))
	}
	return run
}

// redo decides a kept edit again. In the space that keeps it, it also brings that up to date, with its receipt.
func (w *work) redo(bodies wire.Edits) (outcome wire.Outcome) {
	redo, e := w.run.Redo, edit{seq: w.run.Seq, body: new(wire.NewReader(bodies.Joined())).Text()}
	if redo.Held {
		e.first, e.firstEpoch = redo.Position, redo.Epoch
	}
	kept := &Kept{}
	if !w.isGuest() {
		if kept = KeptAt(w.tx.View, redo.Position); kept == nil || kept.Reapplied != 0 && !kept.IsInDoubt(w.tx.Epoch()) || redo.Held && !kept.IsHeld() {
			w.reply.Stop = NotKept
			return outcome
		} else if kept.Code == lens.RecordErased && redo.Decided == nil && !kept.hasValues() {
			return wire.Outcome{Verdicts: []wire.Verdict{{Seq: e.seq, Count: 1, Code: kept.Code, Reason: kept.Reason}}}
		}
	}
	e.isInDoubt = kept.Reapplied != 0
	if w.log.begin(w.run, kept.Via); redo.Decided != nil {
		e.verdict = *redo.Decided
	} else if w.reply.Stop = w.decideEdit(&e); w.reply.Stop != NotStopped {
		return outcome
	}
	w.flush()
	if outcome.Verdicts = []wire.Verdict{e.verdict}; e.verdict.Code != "" && !redo.Held {
		return outcome // its first verdict stands
	}
	if w.isGuest() {
		w.keepGuestReceipt(&e)
	} else {
		w.updateKept(kept, &e)
	}
	return outcome
}

// updateKept records the new verdict on a kept edit.
func (w *work) updateKept(kept *Kept, e *edit) {
	v := e.verdict
	if lens.IsHold(v.Code, v.Reason) {
		tried := triedNow(w.tx, kept.Position, w.run.Redo.Revision)
		if w.run.Redo.Decided != nil && v.Code != lens.RuleUndecided {
			tried = max(tried, noMoreTries)
		}
		setWait(w.tx, kept.Position, tried, e.missing)
	} else if kept.IsHeld() {
		w.hasUnblocked = unhold(w.tx, kept) || w.hasUnblocked
		w.standing.kept, kept.Claims = w.standing.kept-min(uint64(len(kept.Claims)), w.standing.kept), ""
	}
	if v.Code == "" {
		kept.Reapplied, kept.ReappliedIn = slices.MinFunc(append(v.Earlier, v.At), byPosition).Position, v.Space
	} else {
		kept.Code, kept.Reason = v.Code, v.Reason
	}
	kept.save(w.tx)
	if kept.Via == "" {
		rs := readReceipts(w.tx.View, kept.Subject, kept.Writer)
		rs.replace(w.tx, &v)
		rs.save(w.tx, w.now)
	} else if v.Space == "" { // or else the space that decided it has the seat, and has done this
		v.Space = w.tx.Name()
		w.putOnSeats(e, w.edit.Ops[0].Address, &seat.Receipt{Subject: kept.Subject, Writer: kept.Writer, Verdict: v, Via: kept.Via, Made: w.timeForSeat(e)})
	}
}

func byPosition(a, b lens.Cursor) int { return cmp.Compare(a.Position, b.Position) }
