package decide

import (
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

func (w *work) deviceUsers() (subjects []string) {
	w.tx.Decode(programRows, usersRow+w.request.Author, func(r *wire.Reader) {
		subjects = wire.ReadList(r, func(subject *string, r *wire.Reader) { *subject = r.Text() })
	})
	return subjects
}

// noteDeviceUser comes with the first verdicts of a device's writer.
func (w *work) noteDeviceUser() {
	if subjects := w.deviceUsers(); !slices.Contains(subjects, w.request.Subject) {
		subjects = append(subjects[max(0, len(subjects)+1-maxDeviceUsers):], w.request.Subject)
		row := wire.AppendList(nil, subjects, func(subject *string, b []byte) []byte { return wire.AppendString(b, *subject) })
		w.tx.Put(programRows, usersRow+w.request.Author, wire.Freeze(row))
	}
}

// firstOwn returns the number before which a run that begins at another may inherit verdicts. Anybody can give a device's name and a
// writer that the log shows. So only the numbers before the subject's own first count.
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

// inheritedVerdicts returns, in order, those that the run's edits have had under the device's other users.
func (w *work) inheritedVerdicts() (found []wire.Verdict) {
	from, to := w.run.Seq, min(w.run.Seq+uint64(w.run.Count()), w.firstOwn)
	if from >= to {
		return nil
	}
	noted := w.deviceUsers()
	unnoted := slices.DeleteFunc(w.earlierSubjects(), func(subject string) bool { return slices.Contains(noted, subject) })
	for i, subject := range slices.Concat(unnoted, noted) {
		if subject == w.request.Subject {
			continue
		}
		theirs := readReceipts(w.tx.View, subject, w.run.Writer)
		for _, v := range theirs.between(from, to) {
			if i >= len(unnoted) || v.Space == "" && w.mayBeOfDevice(&v) {
				found, from = append(found, withoutReason(v)), v.Seq+v.Count
			}
		}
	}
	return found
}

// inheritedOnSeat returns the verdict that an edit has had as a guest, under another user of its device.
func (w *work) inheritedOnSeat(anchor lens.Address, seq uint64) (_ wire.Verdict, ok bool) {
	mayInherit := seq < w.firstOwn
	if visit := w.request.Visit; visit != nil && w.isGuest() {
		mayInherit = len(w.run.Drafts) == 0 && (visit.IsNewWriter || visit.Overtaken)
	}
	if !mayInherit || w.run.Forbidden {
		return wire.Verdict{}, false
	} else if own, found := seat.Next(w.tx.View, anchor, w.request.Subject, w.run.Writer, 1); found && own.Seq < seq {
		return wire.Verdict{}, false
	}
	for subject := range seat.Guests(w.tx.View, anchor) {
		if v, found := seat.Next(w.tx.View, anchor, subject, w.run.Writer, seq); found && v.Seq == seq && v.Via == w.run.Space && w.mayBeOfDevice(&v.Verdict) {
			return withoutReason(v.Verdict), true
		}
	}
	return wire.Verdict{}, false
}

// mayBeOfDevice judges a verdict whose subject is not a noted user of the device. The log tells, for as long as it has the edit.
func (w *work) mayBeOfDevice(v *wire.Verdict) bool {
	if v.Code == lens.Forbidden {
		return false
	} else if !v.Inexact && (v.Space == "" || v.Space == w.tx.Name()) && v.At.Position > w.tx.Floor() {
		for change := range w.tx.Log(v.At.Position - 1) {
			return change.Author == w.request.Author
		}
	}
	return true
}

// withoutReason keeps from one user what another's edit said.
func withoutReason(v wire.Verdict) wire.Verdict {
	if v.Code != "" {
		v.Reason = "the edit was rejected when another user of this device sent it"
	}
	return v
}
