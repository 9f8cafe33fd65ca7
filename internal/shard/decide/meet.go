package decide

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A writer can lie about what it has seen, so somebody who joins a crew after a job has left could follow that job into another
// crew's space. To prevent that, a space notes when it first meets each subject that may write to it: at its first read or edit.

// A Meeting says that a subject which may write to a space has read it as far as Head.
type Meeting struct {
	Space, Subject string
	Head           uint64
	// HoldsAll says that it has downloaded the whole space.
	HoldsAll bool `json:",omitempty"`
}

// MeetMethod notes a meeting, and reports whether it has. A token may allow any number of empty spaces, so each of those counts against its quota.
var MeetMethod = lead.Method[Meeting, bool]{Name: "meet"}

func (d *Decider) noteMeeting(ctx context.Context, shard uint32, m Meeting) (isNoted bool, _ error) {
	if now := d.config.Now(); m.Head == 0 {
		if quota.Reaches(d.meter.Add(now, shard, m.Subject, 0), d.config.Quotas.Subject) {
			return false, nil
		}
		d.meter.Add(now, shard, m.Subject, quota.SpaceBytes)
	}
	return true, d.config.Leader.DoRegardless(ctx, shard, m.Space, func(tx *lead.Tx) error {
		beginLeases(tx, &m, d.config.endOfNoLeases(tx, d.config.Now()))
		Meet(tx, m.Subject, min(m.Head, tx.Head()))
		return nil
	})
}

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
	if w.request.Subject == "" || w.run.Forbidden || w.isGuest() || w.run.Redo != nil {
		return
	}
	isNewToScopes := w.standing.met == 0 && w.tx.Translator().Catalog().Rules().HasScopes()
	if !w.hasBegunLeases && (isNewToScopes || w.isGuarded()) {
		w.hasBegunLeases = true
		w.beginLeases()
	}
	if w.standing.met == 0 {
		w.standing.met = w.position()
	}
}
