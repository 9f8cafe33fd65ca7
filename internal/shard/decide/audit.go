package decide

import (
	"cmp"
	"iter"
	"regexp"
	"sort"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A program learns that a restore has lost its edits from a gap in its numbers. But an edit that has followed its record has its number
// in one space and its effect in another, which may have been put back further. So at a program's first request of an epoch, its carrier
// asks those spaces how far their logs reach (routing/audit.go). The program then gets a gap at the first edit that one of them lacks.
//
// The later numbers stay used. A program that sends the same edits again with their former places gets their verdicts, and one that sends
// others gets a second gap, which takes it back to where it was. A mere retry gets no gap, since its edit could then come under a second number.

// An audit is what a space has found out about one program.
type audit struct {
	epoch uint64
	// resend is the number from which the program has yet to send its edits again, or 0.
	resend uint64
	// givenUp is the program's next number when it sent other edits instead, or 0.
	givenUp uint64
	// sentTo is the number that the last gap gave the program, or 0.
	sentTo uint64
}

func readAudit(rs *receipts) (a audit) {
	rs.view.Decode(programRows, auditRow+rs.row, func(r *wire.Reader) { a = audit{r.Uint(), r.Uint(), r.Uint(), r.Uint()} })
	return a
}

func (a *audit) save(tx *lead.Tx, rs *receipts) {
	b := wire.AppendUint(wire.AppendUint(nil, a.epoch), a.resend)
	tx.Put(programRows, auditRow+rs.row, wire.Freeze(wire.AppendUint(wire.AppendUint(b, a.givenUp), a.sentTo)))
}

// unaudited ranges, in order, over the verdicts that are in doubt. It leaves out those of an epoch after which the program has gone on.
func (rs *receipts) unaudited(audited uint64) iter.Seq[wire.Verdict] {
	if n := len(rs.recent); n > 0 && lens.CompareEpochs(rs.recent[n-1].At.Epoch, audited) > 0 {
		audited = rs.recent[n-1].At.Epoch
	}
	return func(yield func(wire.Verdict) bool) {
		for _, v := range rs.rows(isVerdict, 0, rs.next) {
			if rs.isInDoubt(&v) && lens.CompareEpochs(v.At.Epoch, audited) >= 0 && !yield(v) {
				return
			}
		}
	}
}

// The PostgreSQL source keeps track of such edits itself, and takes a gap to mean that the space has lost all that follows.
var sourceName = regexp.MustCompile("^" + lens.SourcePrefix + "[A-Z2-7]{12}$")

// checkAudit stops a program's run if its audit is due, or if it has yet to go back to an edit that is lost.
func (w *work) checkAudit(rs *receipts) Stop {
	if !rs.hasRows || len(w.tx.Epochs()) < 2 || w.run.Forbidden || sourceName.MatchString(w.request.Author) {
		return NotStopped
	}
	if w.audit = readAudit(rs); w.audit.epoch != w.tx.Epoch() && (w.config.MayAudit == nil || w.config.MayAudit()) {
		for range rs.unaudited(w.audit.epoch) {
			return MustAudit
		}
		w.audit.epoch = w.tx.Epoch()
		w.audit.save(w.tx, rs)
	}
	if w.audit.resend != 0 && w.run.Seq >= rs.next {
		w.audit.sentTo = w.audit.resend
		w.audit.save(w.tx, rs)
		rs.next = w.audit.resend // for the outcome alone, since a run that does not begin saves no receipts
		return Gap
	} else if w.startsAfresh(rs) && w.givesUpLost(rs) {
		return Gap
	}
	return NotStopped
}

// startsAfresh reports whether the run answers a gap with an edit that has no former place, although later numbers are used. Its edits are
// then new, even if they equal those that had their numbers.
func (w *work) startsAfresh(rs *receipts) bool {
	return w.run.Seq == w.audit.sentTo && w.run.Seq+1 < rs.next && w.config.HasFormer != nil && !w.config.HasFormer(w.run.Drafts[0].Text)
}

// givesUpLost is for a run that has other edits under used numbers. It reports whether a gap has sent its program back to those.
func (w *work) givesUpLost(rs *receipts) bool {
	if w.audit.resend != 0 {
		w.audit.resend, w.audit.givenUp = 0, rs.next
		w.audit.save(w.tx, rs)
	}
	return w.audit.givenUp == rs.next
}

// noteResent moves the gap past the edits of a run that have their verdicts, unless the run begins after it.
func (w *work) noteResent(rs *receipts) {
	if w.audit.resend == 0 || w.run.Seq > w.audit.resend || len(w.decided) == 0 {
		return
	}
	last := &w.decided[len(w.decided)-1]
	if w.audit.resend = max(w.audit.resend, last.Seq+last.Count); w.audit.resend >= rs.next {
		w.audit.resend = 0
	}
	w.audit.save(w.tx, rs)
}

// Reaches has, for each of some spaces and epochs, a position in that space's log.
type Reaches map[string]map[uint64]uint64

// Unaudited returns how far the logs of other spaces must reach to have all of a program's edits.
func Unaudited(v *space.View, subject string, writer uint64) Reaches {
	rs, needed := readReceipts(v, subject, writer), Reaches{}
	for verdict := range rs.unaudited(readAudit(&rs).epoch) {
		if needed[verdict.Space] == nil {
			needed[verdict.Space] = map[uint64]uint64{}
		}
		last := verdict.Of(verdict.Seq + verdict.Count - 1).At
		needed[verdict.Space][last.Epoch] = max(needed[verdict.Space][last.Epoch], last.Position)
	}
	return needed
}

// Reach returns how far a space's log has the entries of an epoch, up to a position. What it has trimmed counts as had.
func Reach(v *space.View, epoch, position uint64) uint64 {
	floor := min(v.Floor(), position)
	return floor + uint64(sort.Search(int(position-floor), func(i int) bool {
		for change := range v.Log(floor + uint64(i)) {
			return lens.CompareEpochs(change.Epoch, epoch) > 0
		}
		return true
	}))
}

// EndAudit takes in the [Reach] of each that was [Unaudited].
func EndAudit(tx *lead.Tx, subject string, writer uint64, reached Reaches) {
	rs := readReceipts(tx.View, subject, writer)
	a := readAudit(&rs)
	if a.epoch == tx.Epoch() {
		return
	}
	for v := range rs.unaudited(a.epoch) {
		reach, isKnown := reached[v.Space][v.At.Epoch]
		for seq := v.Seq; isKnown && seq < v.Seq+v.Count; seq++ {
			if v.Of(seq).At.Position > reach {
				a.resend = min(cmp.Or(a.resend, seq), seq)
			}
		}
	}
	a.epoch = tx.Epoch()
	a.save(tx, &rs)
}
