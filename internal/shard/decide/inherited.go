package decide

import (
	"slices"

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

// inheritedVerdicts returns, in order, those that the run's edits have had under the device's other users. Anybody can give a device's
// name and a writer that the log shows. So only the numbers before the subject's own first count, and no reason is passed on.
func (w *work) inheritedVerdicts(rs *receipts) (found []wire.Verdict) {
	from, to := w.run.Seq, w.run.Seq+uint64(w.run.Count())
	if rs.next > 1 {
		if from >= rs.next {
			return nil
		}
		skipped := rs.rows(isGap, 1, 2)
		if len(skipped) == 0 {
			return nil
		}
		to = min(to, 1+skipped[0].Count)
	}
	for _, subject := range w.deviceUsers() {
		if subject == w.request.Subject {
			continue
		}
		theirs := readReceipts(w.tx.View, subject, w.run.Writer)
		for _, v := range theirs.between(from, to) {
			if v.Code != "" {
				v.Reason = "the edit was rejected when another user of this device sent it"
			}
			found, from = append(found, v), v.Seq+v.Count
		}
	}
	return found
}
