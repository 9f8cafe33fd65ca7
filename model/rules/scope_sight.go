package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Holds reports whether a record is in the token's part, so that its devices are sent it. read returns a record of the space, or nil.
func (a *Audience) Holds(key lens.Key, read func(lens.Key) *lens.Record) bool {
	return a.shares(a.scopes.labelsOf(a.scopes.lineageOf(key, read)))
}

// A Sight says what the rules may have kept from a writer when she made an edit. That may have been under another token, and other rules.
type Sight struct{ scopes *Scopes }

// newSight returns nil if no rules have ever had scopes. scopes are those of the present rules, or nil.
func newSight(t *lens.Translator, scopes *Scopes) (*Sight, error) {
	if scopes != nil {
		return &Sight{scopes}, nil
	} else if !slices.ContainsFunc(t.Catalog().Entries(), func(e schema.Entry) bool { return e.Rules.HasScopes() }) {
		return nil, nil
	}
	scopes = &Scopes{t: t}
	return &Sight{scopes}, scopes.addPast()
}

// MayHaveHidden reports whether any rules have hidden a slot from any token.
func (s *Sight) MayHaveHidden(slot schema.Slot) bool { return s != nil && s.scopes.everHidden[slot] }

// MayHaveHiddenIn is [Sight.MayHaveHidden] for all the slots of a stored table.
func (s *Sight) MayHaveHiddenIn(table schema.Slot) bool {
	return s != nil && s.scopes.everAltered[table]
}

// A Reader is a subject whose device has read a space as far as a cursor.
type Reader struct {
	Tenures Tenures
	// Part is that of her present token, or nil if that holds the whole space.
	Part *Audience
	// Time is that of the cursor, in Unix milliseconds.
	Cursor, Time uint64
	// Had, unless it is zero, is a record that the device is known to have had there.
	Had lens.Key
}

// WasSent reports whether her device had a record at the cursor: it goes with one that she had, or her present token gives it,
// and so did the leases that she had then.
// then returns a record as it was there, or nil.
func (s *Sight) WasSent(r Reader, key lens.Key, then func(lens.Key) *lens.Record) bool {
	p := past{leases: r.Tenures.Leases()}
	p.met, p.metBy = r.Tenures.Met()
	scopes := s.scopesAt(&p, r.Time)
	_, cameBeforeScopes := p.leases[BeforeScopes]
	hadAll := !p.leases.HaveLabels() || r.had(&p, WholeSpace, r.Part == nil) || cameBeforeScopes && r.Time < s.scopes.began()
	if r.Part == nil && (hadAll || scopes.tables == nil) {
		return true
	}
	line := scopes.lineageOf(key, then)
	if len(line) == 0 || scopes.tables[line[len(line)-1].Table] == nil {
		return false
	}
	root := line[len(line)-1]
	if own := scopes.lineageOf(r.Had, then); len(own) > 0 && own[len(own)-1].Key == root.Key {
		return true
	}
	labels, _ := scopes.Place(nil, root.Key, root.Record, int64(r.Time))
	if r.Part != nil {
		hers := scopes.labelsFor(r.Part.claims)
		labels = slices.DeleteFunc(labels, func(l Label) bool { return !slices.Contains(hers, l) })
	}
	return slices.ContainsFunc(labels, func(l Label) bool {
		key := scopes.leaseKey(l)
		if lease := p.leases[key]; scopes != s.scopes && lease.Away == (Gap{r.Cursor, openEnd}) { // the label has ended with its scopes
			lease.Away = Gap{}
			p.leases[key] = lease
		}
		return hadAll || r.had(&p, key, r.Part != nil)
	})
}

// scopesAt returns the scopes under which a subject may have read the space as it was at a time.
func (s *Sight) scopesAt(p *past, time uint64) *Scopes {
	scopes := s.scopes
	for _, former := range s.scopes.formers() {
		for _, lease := range p.leases {
			if time < uint64(former.next.Time) && lease.Revision != 0 && p.precedes(lease, former.next) {
				scopes = former.Scopes
			}
		}
	}
	return scopes
}

// began returns when the first rules with scopes were published.
func (s *Scopes) began() uint64 {
	entries := s.t.Catalog().Entries()
	return uint64(entries[slices.IndexFunc(entries, func(e schema.Entry) bool { return e.Rules.HasScopes() })].Time)
}

// had reports whether she had a lease when she read as far as the cursor.
func (r Reader) had(p *past, key uint64, isPresent bool) bool {
	lease := p.leaseOf(key, isPresent, false)
	return lease.Until > r.Time && lease.Position <= r.Cursor && (p.met == 0 || !lease.Away.has(r.Cursor))
}
