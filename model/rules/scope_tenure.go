package rules

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A token with a part may change a record only if its user holds it, has made it, or has held it. A record's history says which labels it
// has had. The labels of her earlier tokens are known from the leases that the space has given her for them.

// A Lease says when a subject's devices may have been sent the records of one label, which a token gave her.
type Lease struct {
	// Position and Revision are those of the log and the catalog at her first such download. They are 0 if she may have had an earlier one.
	Position, Revision uint64
	// Until is in Unix milliseconds.
	Until uint64
	// Away is the last stretch in which her downloads were without the label. It has no say in what she has held.
	Away Gap
}

// Leases are those of one subject in one space.
type Leases map[uint64]Lease

// The keys of the leases for a token that holds all of a space, while the rules have scopes and before they have had any.
const WholeSpace, BeforeScopes uint64 = 0, 2

// BeforeLeases is the key of a lease which says that she came under a release that gave none. It has the position at which that ended,
// and a time by which she had come.
const BeforeLeases uint64 = 4

// LeaseKeys returns those of the token's labels, and of the slots that it is not sent in records which may be entries of lists.
func (a *Audience) LeaseKeys() (keys []uint64) {
	for _, l := range a.Labels {
		keys = append(keys, a.scopes.leaseKey(l))
	}
	for _, slot := range a.Hidden {
		if _, isChild := a.scopes.Parent(a.scopes.t.Catalog().Slot(slot).Table); isChild && len(a.Labels) > 0 {
			keys = append(keys, hidingKey(slot))
		}
	}
	return keys
}

// leaseKey stands for the claim that has given a label, so that it outlasts rules of other versions, and matches in another order.
func (s *Scopes) leaseKey(l Label) uint64 {
	if l.Value == "" { // `match: all`
		return uint64(l.Collection)<<1 | 1
	}
	sc := s.scopes[slices.IndexFunc(s.scopes, func(sc *scope) bool { return sc.Table == l.Collection })]
	return xxh3.HashStringSeed(l.Value, sc.tokenHashes[l.Match]) | 1
}

func hashOf(tree *expr.Node) uint64 {
	text, _ := json.Marshal(tree) // it came from JSON
	return xxh3.Hash(text)
}

// maxFormerScopes is under how many of the last changes to the scopes, or to the lenses that they read, a subject's tenures count.
const maxFormerScopes = 8

// formerScopes are those of earlier rules or lenses, with the entry that replaced them.
type formerScopes struct {
	*Scopes
	next *schema.Entry
}

func (s *Scopes) compileFormers() (formers []formerScopes) {
	catalog := s.t.Catalog()
	entries := catalog.Entries()
	for i, e := range slices.Backward(entries) {
		if e.Kind != schema.SetRules && !e.Amends() || len(formers) == maxFormerScopes {
			continue
		}
		before := lastRules(entries[:i])
		if !before.HasScopes() || e.Kind == schema.SetRules && reflect.DeepEqual(before.Scopes, e.Rules.Scopes) {
			continue
		}
		t, err := s.t, error(nil)
		if slices.ContainsFunc(entries[i:], schema.Entry.Amends) {
			t, err = lens.New(catalog.Unamended(e.Revision))
		}
		if err != nil { // they have compiled before, as have the scopes
			continue
		} else if former, err := labelling(t, before); err == nil && (!e.Amends() || former.readsThrough(e.Version)) {
			formers = append(formers, formerScopes{former, &e})
		}
	}
	return formers
}

func lastRules(entries []schema.Entry) *schema.Rules {
	for _, e := range slices.Backward(entries) {
		if e.Kind == schema.SetRules {
			return e.Rules
		}
	}
	return nil
}

// readsThrough reports whether a version's lenses or formulas have a say in any record's labels.
func (s *Scopes) readsThrough(v *schema.Version) bool {
	for _, tb := range s.tables {
		hasLens := slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool { return slices.ContainsFunc(l.Introduces, tb.isLabelling) })
		if hasLens || slices.ContainsFunc(v.Formulas, func(f schema.Formula) bool { return tb.isLabelling(f.Slot) }) {
			return true
		}
	}
	return false
}

// Tenures tells a guard what the space knows of its user's past.
type Tenures interface {
	Leases() Leases
	// Met returns the first position after the space met her, and a time by which it had. Both are 0 if the space cannot know when she came.
	Met() (position, time uint64)
	// TimeOf returns when the server applied an op to a record, or an earlier time.
	TimeOf(record lens.Key, op *lens.Stamp) uint64
	// Testimony returns that of the space to which the edit was sent, if that is another.
	Testimony(record lens.Key) Testimony
}

// judgeTrespass refuses a step that [Guard.trespasses]. It holds it while the rules do not say whose such records are.
func (g *Guard) judgeTrespass(step *lens.Step) Verdict {
	if len(g.scopes.unclear) > 0 && !g.scopes.Covers(step.Key.Table) {
		return g.hold(ScopeGuard, step.Key, "the rules must first name a parent for each collection that has several")
	}
	return g.refusal(ScopeGuard, step.Key, "it changes or adds to a record that this user is not known to have held")
}

// trespasses reports whether a step changes a record that the user has never held, or puts one below such a record.
func (g *Guard) trespasses(step *lens.Step) bool {
	switch op := step.Op; {
	case op == nil && len(g.cells) == 0: // it only opens or closes conflicts
		return false
	case op == nil && len(g.cells) == 1 && (&lens.Record{Cells: g.cells}).Deleted() && g.Record(step.Key).Deleted(): // an entity stays deleted
		return false
	case op != nil && op.Settle != nil && !g.settlesForOthers(op): // her work may be below a record of another's
		return false
	case !g.mayChange(step.Key):
		return true
	}
	link, hasParent := g.scopes.Parent(step.Key.Table)
	return hasParent && slices.ContainsFunc(g.cells, func(c lens.Cell) bool {
		if c.Slot != link.Slot {
			return false
		}
		parent := lens.Key{Table: link.Table, ID: c.Value.Text()}
		return !g.isParentNow(step.Key, link.Slot, parent.ID) && !g.mayChange(parent) && !g.MayLookUp(parent, g.Record)
	})
}

func (g *Guard) settlesForOthers(op *lens.Op) bool {
	return slices.ContainsFunc(g.Conflicts(op.Key), func(c lens.Conflict) bool {
		return c.ID() == op.Settle.Conflict && c.Lost.Subject != g.Subject && c.Won.Subject != g.Subject
	})
}

// mayChange reports whether a record is new, or the user has made it, holds it or has held it.
func (g *Guard) mayChange(key lens.Key) bool {
	if g.held[key] || !g.Record(key).Exists() {
		return true
	}
	isHers := g.HasHadArrivals && g.Record(key).Arrived != 0 || g.Holds(key, g.Record) || g.hasMade(key) || g.hasHeldAnywhere(key)
	if isHers {
		if g.held == nil {
			g.held = map[lens.Key]bool{}
		}
		g.held[key] = true
	}
	return isHers
}

func (g *Guard) hasMade(key lens.Key) bool {
	birth := g.History.Past(key).Birth
	return birth.Position != 0 && birth.Subject == g.Subject
}

// A past is what is known of the tokens that a user has had.
type past struct {
	leases     Leases
	met, metBy uint64
}

// leaseOf returns that of a label, which her present token may have. For a time in which she had no leases, that token is all there is to go by.
func (p *past) leaseOf(key uint64, isPresent, isFormer bool) Lease {
	lease, isGiven := p.leases[key]
	_, cameBeforeLeases := p.leases[BeforeLeases]
	if isUnknown := p.met == 0 || len(p.leases) == 0 || cameBeforeLeases && (isFormer || len(p.leases) == 1); isPresent && (isGiven || isUnknown) {
		lease.Until = math.MaxUint64
	}
	if p.met == 0 {
		lease.Position, lease.Revision = 0, 0
	}
	return lease
}

// precedes reports whether she had a lease before an entry of the catalog.
func (p *past) precedes(lease Lease, e *schema.Entry) bool {
	if lease.Revision != 0 {
		return lease.Revision < e.Revision
	}
	return p.metBy < uint64(e.Time)
}

// leaseUnder returns her lease on a label for as long as some scopes were in force. present are the labels that those give her token.
func (p *past) leaseUnder(s formerScopes, l Label, present []Label) Lease {
	lease := p.leaseOf(s.leaseKey(l), slices.Contains(present, l), s.next != nil)
	if s.next == nil {
		return lease
	} else if !p.precedes(lease, s.next) {
		return Lease{}
	}
	lease.Until = min(lease.Until, uint64(s.next.Time))
	return lease
}

func (g *Guard) past() past {
	p := past{leases: g.Tenures.Leases()}
	p.met, p.metBy = g.Tenures.Met()
	if before, cameBefore := p.leases[BeforeLeases]; cameBefore {
		p.metBy = min(p.metBy, before.Until)
	}
	return p
}

func (g *Guard) hasHeldAnywhere(key lens.Key) bool {
	testimony := g.Tenures.Testimony(key)
	return testimony.HasHeld || g.hasHeld(new(g.past()), key, g.Record(key), stretch{testimony.NoneBefore, math.MaxUint64})
}

// A stretch has the positions at which a tenure may have ended.
type stretch struct{ from, through uint64 }

func (g *Guard) hasHeld(p *past, key lens.Key, record *lens.Record, within stretch) bool {
	hasHeldUnder := func(s formerScopes) bool { return g.hasHeldUnder(p, s, key, within) }
	return g.hasWorkedOn(p, key) || g.hasHeldAll(p, key, record) || hasHeldUnder(formerScopes{Scopes: g.scopes}) || slices.ContainsFunc(g.scopes.formers(), hasHeldUnder)
}

// hasWorkedOn reports whether she changed a record under a release that gave no leases, which is the only trace of her tokens of then.
func (g *Guard) hasWorkedOn(p *past, key lens.Key) bool {
	before, cameBefore := p.leases[BeforeLeases]
	return cameBefore && slices.ContainsFunc(g.History.Past(key).Steps, func(step PastStep) bool {
		return step.Subject == g.Subject && step.Position <= before.Position && len(step.Cells) > 0
	})
}

// hasHeldAll reports whether a record is older than the end of a token for the whole space.
func (g *Guard) hasHeldAll(p *past, key lens.Key, record *lens.Record) bool {
	until := g.wholeUntil(p)
	return until != 0 && g.Tenures.TimeOf(key, new(g.birthOf(key, record))) < until
}

// wholeUntil returns that end, or 0. Whoever came before there were scopes had such a token.
func (g *Guard) wholeUntil(p *past) uint64 {
	until, entries := p.leases[WholeSpace].Until, g.scopes.t.Catalog().Entries()
	first := uint64(entries[slices.IndexFunc(entries, func(e schema.Entry) bool { return e.Rules.HasScopes() })].Time)
	if _, isNoted := p.leases[BeforeScopes]; isNoted || p.met != 0 && p.metBy < first {
		until = max(until, first)
	}
	return until
}

// hasHeldUnder goes back through the labels that some scopes give a record, for as long as its history has them.
func (g *Guard) hasHeldUnder(p *past, s formerScopes, key lens.Key, within stretch) bool {
	present := s.labelsFor(g.claims)
	for end, count := within.through, 0; count <= maxTenures && end >= max(p.met, within.from); count++ {
		line := s.lineageOf(key, func(key lens.Key) *lens.Record { return g.before(key, end) })
		if len(line) == 0 {
			break
		}
		relabelled, began := g.lastRelabelling(s.Scopes, line)
		wasHers := func(l Label) bool {
			lease := p.leaseUnder(s, l, present)
			return lease.Until != 0 && lease.Position < end && g.Tenures.TimeOf(relabelled, &began) < lease.Until
		}
		if slices.ContainsFunc(s.labelsOf(line), wasHers) {
			return true
		}
		end = began.Position
	}
	return false
}

func (g *Guard) birthOf(key lens.Key, record *lens.Record) lens.Stamp {
	return lens.Stamp{Position: record.CreatedAt(), Time: g.History.Past(key).Birth.Time}
}

// lastRelabelling returns the last op that had a say in the labels of a lineage, and that op's record.
func (g *Guard) lastRelabelling(s *Scopes, line lineage) (record lens.Key, op lens.Stamp) {
	for _, r := range line {
		if birth := g.birthOf(r.Key, r.Record); birth.Position > op.Position {
			record, op = r.Key, birth
		}
		for _, c := range r.Cells {
			if c.Position >= op.Position && s.tables[r.Table].isLabelling(c.Slot) {
				record, op = r.Key, c.Stamp
			}
		}
	}
	return record, op
}

func (g *Guard) isParentNow(key lens.Key, link schema.Slot, id string) bool {
	record := g.Record(key)
	return record.Exists() && record.Text(link) == id
}

// keepsParent reports whether a step gives a child that the user has held only the parent that it has, as when she puts back an item.
func (g *Guard) keepsParent(step *lens.Step) bool {
	link, hasParent := g.scopes.Parent(step.Key.Table)
	relinks := func(set lens.Set) bool {
		return set.Slot == link.Slot && !g.isParentNow(step.Key, link.Slot, set.Value.Text())
	}
	if !hasParent || step.Op == nil || slices.ContainsFunc(step.Op.Writes, func(w lens.Write) bool { return relinks(w.Set) }) {
		return false
	}
	return !slices.ContainsFunc(g.cells, func(c lens.Cell) bool { return relinks(c.Set) }) && g.mayChange(step.Key)
}

// Relabels reports whether an op writes to a field that has a say in who reads its record.
func (s *Scopes) Relabels(op *lens.Op) bool {
	tb := s.tables[op.Table]
	return tb != nil && slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return tb.isLabelling(w.Slot) })
}
