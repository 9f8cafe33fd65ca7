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

// Leases say until when, in Unix milliseconds, a subject's devices may have been sent the records of each label that a token gave her.
type Leases map[uint64]uint64

// WholeSpace is the key of the lease for a token that holds all of a space.
const WholeSpace uint64 = 0

// LeaseKeys returns those of the token's labels.
func (a *Audience) LeaseKeys() (keys []uint64) {
	for _, l := range a.Labels {
		keys = append(keys, a.scopes.leaseKey(l))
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

// maxFormerScopes is under how many of the last rules with other scopes a subject's tenures count.
const maxFormerScopes = 8

// formerScopes are those of earlier rules, which were replaced at a time in Unix milliseconds.
type formerScopes struct {
	*Scopes
	replaced uint64
}

func (s *Scopes) compileFormers() (formers []formerScopes) {
	var next *schema.Entry
	for _, e := range slices.Backward(s.t.Catalog().Entries()) {
		if e.Kind != schema.SetRules || len(formers) == maxFormerScopes {
			continue
		}
		if next != nil && e.Rules.HasScopes() && !reflect.DeepEqual(e.Rules.Scopes, next.Rules.Scopes) {
			if former, err := labelling(s.t, e.Rules); err == nil { // they have compiled before
				formers = append(formers, formerScopes{former, uint64(next.Time)})
			}
		}
		next = &e
	}
	return formers
}

// Tenures tells a guard what the space knows of its user's past.
type Tenures interface {
	Leases() Leases
	// HadMet reports whether the space had met her before a position. Otherwise a newcomer could edit what her crew once had.
	HadMet(position uint64) bool
	// TimeOf returns when the server applied an op to a record, or an earlier time.
	TimeOf(record lens.Key, op *lens.Stamp) uint64
}

// trespasses reports whether a step changes a record that the user has never held, or puts one below such a record.
func (g *Guard) trespasses(step *lens.Step) bool {
	switch op := step.Op; {
	case op == nil && len(g.cells) == 0: // it only opens or closes conflicts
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
	isHers := g.shares(g.scopes.labelsOf(g.scopes.lineageOf(key, g.Record))) || g.hasMade(key) || g.hasHeld(key)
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

func (g *Guard) hasHeld(key lens.Key) bool {
	leases := g.Tenures.Leases()
	if until := leases[WholeSpace]; until != 0 && g.Tenures.TimeOf(key, new(g.birthOf(key))) < until {
		return true
	}
	return g.hasHeldUnder(g.scopes, key, func(l Label) uint64 {
		if slices.Contains(g.Labels, l) {
			return math.MaxUint64
		}
		return leases[g.scopes.leaseKey(l)]
	}) || slices.ContainsFunc(g.scopes.formers(), func(f formerScopes) bool {
		return g.hasHeldUnder(f.Scopes, key, func(l Label) uint64 { return min(leases[f.leaseKey(l)], f.replaced) })
	})
}

// hasHeldUnder goes back through the labels that some scopes give a record, for as long as its history has them.
// until says until when a label was the user's, or gives 0.
func (g *Guard) hasHeldUnder(s *Scopes, key lens.Key, until func(Label) uint64) bool {
	for end, count := uint64(math.MaxUint64), 0; count <= maxTenures && g.Tenures.HadMet(end); count++ {
		line := s.lineageOf(key, func(key lens.Key) *lens.Record { return g.before(key, end) })
		if len(line) == 0 {
			break
		}
		relabelled, began := g.lastRelabelling(s, line)
		if slices.ContainsFunc(s.labelsOf(line), func(l Label) bool { return until(l) != 0 && g.Tenures.TimeOf(relabelled, &began) < until(l) }) {
			return true
		}
		end = began.Position
	}
	return false
}

func (g *Guard) birthOf(key lens.Key) lens.Stamp {
	return lens.Stamp{Position: g.Record(key).CreatedAt(), Time: g.History.Past(key).Birth.Time}
}

// lastRelabelling returns the last op that had a say in the labels of a lineage, and that op's record.
func (g *Guard) lastRelabelling(s *Scopes, line lineage) (record lens.Key, op lens.Stamp) {
	for _, r := range line {
		if birth := g.birthOf(r.Key); birth.Position > op.Position {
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
