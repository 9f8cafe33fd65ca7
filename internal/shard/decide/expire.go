package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// expiredReason stands for the reason of a rejection that has outlived the retention.
const expiredReason = "the reason is no longer kept"

// ExpireReceipts takes the positions and the reasons out of the receipts that were given at or before a position. What is left of a
// writer is its next number, the last of those positions, and the codes of its rejections.
// So an edit that comes again is never applied twice, however late it is.
//
// It looks at so many writers after the one given, which is at first "", and returns the last unless there are no more.
func ExpireReceipts(tx *lead.Tx, through uint64, after string, most int) (last string) {
	for row := range tx.Rows(WriterRows, "", after+"\x00") {
		if most--; most < 0 {
			return last
		}
		key := wire.NewReader(row)
		rs, isOld := readReceipts(tx.View, key.Text(), key.Uint()), func(v wire.Verdict) bool { return v.At.Position+v.Count <= through+1 }
		last = row
		rs.expire(tx, isOld)
		for _, v := range rs.rows(isVerdict, 0, rs.next) {
			if v.Code != "" && v.At.Position != 0 && v.Space == "" && isOld(v) && len(v.Reason) > len(expiredReason) {
				v.Reason = expiredReason
				rs.put(tx, isVerdict, &v)
			}
		}
	}
	return ""
}

// expire drops the spans that are old. A row of them stays until all are.
func (rs *receipts) expire(tx *lead.Tx, isOld func(wire.Verdict) bool) {
	began := rs.expired
	drop := func(v wire.Verdict) { rs.expired = v.Of(v.Seq + v.Count - 1).At }
	for row, spans := range rs.spilled(0) {
		if len(spans) == 0 || !isOld(spans[len(spans)-1]) {
			break
		}
		drop(spans[len(spans)-1])
		tx.Delete(spanRows, row)
	}
	for ; len(rs.recent) > 0 && isOld(rs.recent[0]); rs.recent = rs.recent[1:] {
		drop(rs.recent[0])
	}
	if rs.expired != began {
		rs.save(tx, rs.time)
	}
}
