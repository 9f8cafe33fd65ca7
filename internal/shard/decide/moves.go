package decide

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
)

// JudgeMove has the rules judge the move of a live record out of a transaction's space.
func (d *Decider) JudgeMove(shard uint32, tx *lead.Tx, by Caller, record lens.Key) (rules.Verdict, error) {
	book, err := d.Book(shard, tx)
	if err != nil || book.Empty() {
		return rules.Verdict{}, err
	}
	judge := rules.Judge{Book: book, Admin: by.Admin, Claims: map[string]any{}, Record: func(k lens.Key) *lens.Record { return tx.Record(k.Table, k.ID) }}
	if by.Claims != "" {
		judge.Claims, _ = by.Claims.Decode().(map[string]any)
	}
	return judge.Move(record), nil
}

// IsFull reports whether a transaction's space has no room for records that a subject moves there.
func (d *Decider) IsFull(shard uint32, tx *lead.Tx, subject string, metered bool) bool {
	quotas := &d.config.Quotas
	return quota.Reaches(quotaBytes(tx.View), quotas.Space) ||
		metered && quota.Reaches(d.meter.Add(time.Now(), shard, subject, 0), quotas.Subject)
}

// Charge counts records that have moved to a shard towards a subject's daily quota.
func (d *Decider) Charge(shard uint32, subject string, records, bytes int) {
	d.meter.Add(time.Now(), shard, subject, uint64(quota.RunBytes+records*quota.OpBytes+bytes))
}
