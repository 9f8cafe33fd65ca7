package decide

import (
	"bytes"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that was made with no user is inherited by the next one. If its device is then put back to a backup, another user may
// inherit it too. Receipts are kept for each subject apart, so a space also notes which subjects have written from each device.

// maxDeviceUsers is how many of a device's latest users are remembered.
const maxDeviceUsers = 256

// mayCountTwice ends the reason of each [lens.Forgotten]. A record knows a repeated op only from the same subject, and within its history.
const mayCountTwice = ": it may have been applied already, so a retry may count twice; look at the record first"

func (w *work) deviceUsers() (subjects []string) {
	w.tx.Decode(programRows, usersRow+w.request.Author, func(r *wire.Reader) {
		subjects = wire.ReadList(r, func(subject *string, r *wire.Reader) { *subject = r.Text() })
	})
	return subjects
}

// noteDeviceUser comes with the first verdicts of a device's writer that are not on a forbidden run, and may be repeated.
func (w *work) noteDeviceUser() {
	if subjects := w.deviceUsers(); !slices.Contains(subjects, w.request.Subject) {
		subjects = append(subjects[max(0, len(subjects)+1-maxDeviceUsers):], w.request.Subject)
		row := wire.AppendList(nil, subjects, func(subject *string, b []byte) []byte { return wire.AppendString(b, *subject) })
		w.tx.Put(programRows, usersRow+w.request.Author, wire.Freeze(row))
	}
}

// firstOwn returns the number before which the edits of a run that begins at another are rejected if the log cannot tell whether they
// are inherited. Anybody can give a device's name and a writer that the log shows. So that is the subject's own first number.
func (rs *receipts) firstOwn(from uint64) uint64 {
	if rs.next <= 1 {
		return math.MaxUint64
	} else if from >= rs.next {
		return 0
	} else if skipped := rs.rows(isGap, 1, 2); len(skipped) > 0 {
		return 1 + skipped[0].Count
	}
	return 0
}

// inheritedVerdicts returns, in order, those that the run's edits take from the receipts of the device's other users.
// The seats answer for the edits that were decided in other spaces.
func (w *work) inheritedVerdicts(bodies wire.Edits) (found []wire.Verdict) {
	from, to, subjects := w.run.Seq, w.run.Seq+uint64(w.run.Count()), w.deviceUsers()
	if from < w.firstOwn {
		subjects = append(subjects, w.earlierSubjects()...)
	}
	type user struct {
		receipts receipts
		verdicts []wire.Verdict
	}
	var others []user
	for _, subject := range subjects {
		if subject == w.request.Subject {
			continue
		} else if theirs := readReceipts(w.tx.View, subject, w.run.Writer); theirs.next > from {
			others = append(others, user{theirs, theirs.between(from, to)})
		}
	}
	if len(others) == 0 {
		return nil
	}
	var edit wire.Edit
	for i, body := range bodies.All {
		var receipts []seat.Receipt
		seq := from + uint64(i)
		for j := range others {
			if v := seek(&others[j].verdicts, seq); v != nil && v.Space == "" {
				receipts = append(receipts, seat.Receipt{Verdict: v.Of(seq), Made: w.keptTime(&others[j].receipts, seq)})
			}
		}
		if w.core.Yield(); len(receipts) == 0 || edit.Decode(body) != nil {
			continue
		} else if v, ok := w.inherit(&edit, receipts, seq < w.firstOwn); ok {
			found = wire.AddVerdict(found, v)
		}
	}
	return found
}

// inheritedOnSeat returns the verdict that the work's edit takes from the receipts of its seat's other guests.
func (w *work) inheritedOnSeat(anchor lens.Address, seq uint64) (_ wire.Verdict, ok bool) {
	visit, isBeforeOwn := w.request.Visit, seq < w.firstOwn
	if visit != nil && w.isGuest() {
		isBeforeOwn = visit.IsNewWriter || visit.Overtaken
	}
	if len(w.run.Drafts) > 0 || w.run.Forbidden || visit != nil && visit.IsPart && !isBeforeOwn {
		return wire.Verdict{}, false
	}
	var receipts []seat.Receipt
	for subject := range seat.Guests(w.tx.View, anchor) {
		if v, found := seat.Next(w.tx.View, anchor, subject, w.run.Writer, seq); found && v.Seq == seq && v.Via == w.run.Space {
			receipts = append(receipts, v)
		}
	}
	if len(receipts) == 0 {
		return wire.Verdict{}, false
	}
	own, found := seat.Next(w.tx.View, anchor, w.request.Subject, w.run.Writer, 1)
	return w.inherit(&w.edit, receipts, isBeforeOwn && (!found || own.Seq >= seq))
}

// inherit answers an edit from the receipts that other subjects have for its number, unless all are about other edits. Anybody can
// leave such a receipt, so one is repeated only if the log shows that it is about this very edit. If the log cannot tell, the edit is
// rejected, and its device keeps it. That leaves no receipt. Behind the subject's own first receipt, it takes an equal time to raise
// such doubt, or an edit that may have taken effect and whose time is no longer known. Only one from before that receipt can be so.
func (w *work) inherit(edit *wire.Edit, receipts []seat.Receipt, isBeforeOwn bool) (v wire.Verdict, ok bool) {
	for _, theirs := range receipts {
		if theirs.Code == lens.Forbidden { // which says nothing of this user
			continue
		}
		logged, change, isLogged := w.loggedEdit(&theirs.Verdict)
		made := theirs.Made
		if isLogged {
			made = seat.EditTime{Time: logged.Time, IsKnown: true}
		}
		if isLogged && change.Author != w.request.Author || made.Time != 0 && made.Time != edit.Time {
			continue // the server may rewrite an edit's ops, but never gives it another time
		} else if isLogged && change.Version == w.run.Version && theirs.Earlier == nil && bytes.Equal(logged.Append(nil), edit.Append(nil)) {
			return withoutReason(theirs.Verdict), true
		}
		mayHaveCounted := theirs.Code == "" || lens.IsHold(theirs.Code, theirs.Reason)
		isUntimed := made.IsKnown && made.Time == 0 && (isLogged || edit.Time != 0) // every device gives a time
		if !isBeforeOwn && (isUntimed || !isLogged && !mayHaveCounted) {
			continue
		}
		const reason = "another user may have sent this edit from the same device, and the server cannot tell" + mayCountTwice
		v, ok = wire.Verdict{Seq: theirs.Seq, Count: 1, Code: lens.Forgotten, Reason: reason}, true
	}
	if ok {
		w.standing.rejected = max(w.standing.rejected, w.position())
	}
	return v, ok
}

// An openChange is one from the log, with the bodies of its edits.
type openChange struct {
	*wire.Change
	bodies []string
}

// loggedEdit returns the edit of the run's writer that a verdict is about, with its change, if this space's log has it.
func (w *work) loggedEdit(v *wire.Verdict) (edit wire.Edit, _ *wire.Change, ok bool) {
	at, c := v.At.Position, &w.consulted
	if v.Inexact || v.Space != "" && v.Space != w.tx.Name() || at <= w.tx.Floor() {
		return edit, nil, false
	}
	if c.Change == nil || at < c.Position || at > c.Last() {
		*c = openChange{}
		for change := range w.tx.Log(at - 1) {
			edits, err := change.Edits.Unpack()
			if w.tx.Unreadable(err); err == nil {
				c.Change = change
				for _, body := range edits.All {
					c.bodies = append(c.bodies, body)
				}
			}
			break
		}
	}
	if c.Change == nil || at < c.Position || c.Writer != w.run.Writer || c.Seq+at-c.Position != v.Seq {
		return edit, nil, false
	}
	err := edit.Decode(c.bodies[at-c.Position])
	return edit, c.Change, err == nil
}

// withoutReason keeps from one user what another's edit said.
func withoutReason(v wire.Verdict) wire.Verdict {
	if v.Code != "" {
		v.Reason = "the edit was rejected when another user of this device sent it"
	}
	return v
}
