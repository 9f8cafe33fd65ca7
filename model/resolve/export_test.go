package resolve

import "github.com/shapeshift-sync/shapeshift/model/schema"

// AllClaims returns the bytes of everything that a record derives from its history.
func (res *Resolver) AllClaims(table schema.Slot, r *Record) string {
	all := *res.claimsOf(table, r)
	all.offset = 0 // it depends on when the record was pruned
	return all.encode()
}
