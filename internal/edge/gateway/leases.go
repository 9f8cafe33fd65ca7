package gateway

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
)

// A space with scopes must know what each writer has been sent, since her next token may hold only a part. Only a pull tells it, and
// a device that holds the whole space may go for days on live changes. So one of those is pulled from time to time.

// leaseRetry is how soon a renewal is checked. It may have failed.
const leaseRetry = time.Minute

// isLeaseDue reports whether the next change must be pulled. The caller holds conn.mu.
func (f *follow) isLeaseDue() bool {
	return f.part == nil && f.conn.gateway.hasScopes() && f.conn.grant.IsWriterOf(f.next.Space) && time.Now().After(f.leaseDue)
}

func (g *Gateway) hasScopes() bool { return g.Shards.Translator().Catalog().Rules().HasScopes() }

// noteLease follows a pull. An empty space gives no lease, nor does one that has yet to hear of the scopes.
func (f *follow) noteLease(page *query.Pulled) {
	g := f.conn.gateway
	if !f.next.MayWrite || page.Head == 0 || !g.hasScopes() {
		return
	} else if page.DueLeases != "" {
		f.leaseDue = time.Now().Add(leaseRetry)
	} else if page.Revision >= g.Shards.Revision() {
		f.leaseDue = time.Now().Add(decide.LeaseMargin / 2)
	}
}
