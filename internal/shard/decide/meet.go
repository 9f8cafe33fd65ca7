package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A writer can lie about what it has seen, so somebody who joins a crew after a job has left could follow that job into another
// crew's space. To prevent that, a space notes when it first meets each subject that may write to it: at its first read or edit.

// Meet notes that the space had met a subject by the time that its log ended at head.
func Meet(tx *lead.Tx, subject string, head uint64) {
	if s := readStanding(tx, subject); s.met == 0 || head+1 < s.met {
		s.met = head + 1
		s.save(tx, subject)
	}
}

// HadMet reports whether a space had met a subject before its log reached a position.
func HadMet(v *space.View, subject string, position uint64) bool {
	var s standing
	v.Decode(standingRows, subject, s.read)
	return s.met != 0 && s.met <= position
}

// meet has the space meet the subject of the edit that is being decided, if that was sent here with a token that may write here.
func (w *work) meet() {
	if w.standing.met == 0 && w.request.Subject != "" && !w.run.Forbidden && !w.isGuest() && w.run.Redo == nil {
		w.standing.met = w.position()
	}
}
