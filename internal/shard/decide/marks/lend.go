package marks

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// Lend returns, by record, the heads that a fold can use in place of following their fields' writes again. The fold has a resolver,
// and takes the log through a position. Its view must be older than the transaction, so that whatever has changed the pages since,
// and has had the marks dropped, also keeps the fold from being installed.
func Lend(tx *lead.Tx, resolver *resolve.Resolver, through uint64) map[lens.Key][]resolve.Loan {
	s, ok := lead.FindMemo[*Space](tx)
	if !ok || s.layout.resolver != resolver || s.last < through {
		return nil
	}
	loans := map[lens.Key][]resolve.Loan{}
	for name, h := range s.heads.all {
		at := min(h.through, through)
		later, areOrdinary := s.tail.onField(at, s.records[name.record].lastStep, name.field)
		if !areOrdinary || at < s.folded || len(later) > 0 && h.through > through {
			continue
		} else if key := s.keyOf(name.record); h.encoded != "" {
			loans[key] = append(loans[key], resolve.LendEncoded(name.field, h.encoded, at))
		} else {
			loans[key] = append(loans[key], h.Lend(at))
		}
	}
	return loans
}
