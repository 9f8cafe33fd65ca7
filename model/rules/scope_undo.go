package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Offline, Ana gives her job to Bo, and then corrects that to Cleo. When the second edit arrives she can no longer read the job, and the
// edit must count all the same. But it must show her nothing that she has not had, and must not outlast her right to the job.
// So she may change who reads a record if all of these hold:
//
//   - The last changes to who reads it are hers.
//   - Her present token could read it before one of them, or she created it then.
//   - Its history, and those of the records below it, have nothing by anybody else since. What has left a history counts as another's.

// maxUndone is how many of her latest changes count.
const maxUndone = 16

// onlyUndoes reports whether those hold for the first record of a lineage.
func (g *Guard) onlyUndoes(line lineage) bool {
	for _, position := range g.ownRelabellings(line) {
		then := g.scopes.lineageOf(line[0].Key, func(key lens.Key) *lens.Record { return g.before(key, position) })
		if len(then) == 0 || g.shares(g.scopes.labelsOf(then)) {
			return g.isAllOwn(line[0].Key, position)
		}
	}
	return false
}

// ownRelabellings returns the positions at which the user has had a say in the labels of a lineage since anybody else has, latest first.
func (g *Guard) ownRelabellings(line lineage) (own []uint64) {
	var others uint64
	note := func(by *lens.Stamp) {
		if by.Subject == g.Subject {
			own = append(own, by.Position)
		} else {
			others = max(others, by.Position)
		}
	}
	for _, r := range line {
		past, tb := g.History.Past(r.Key), g.scopes.tables[r.Table]
		note(&past.Birth)
		for c := range past.cells {
			if tb.isLabelling(c.Slot) {
				note(&c.Stamp)
			}
		}
	}
	own = slices.DeleteFunc(own, func(position uint64) bool { return position <= others })
	slices.Sort(own)
	own = slices.Compact(own)
	slices.Reverse(own)
	return own[:min(len(own), maxUndone)]
}

// cells ranges over all that the record has been given, in order.
func (p *Past) cells(yield func(*lens.Cell) bool) {
	all := func(cells []lens.Cell) bool {
		for i := range cells {
			if !yield(&cells[i]) {
				return false
			}
		}
		return true
	}
	for i, more := 0, all(p.Start); more && i < len(p.Steps); i++ {
		more = all(p.Steps[i].Cells)
	}
}

// before returns a record as it was before a position, or nil if it was missing.
func (g *Guard) before(key lens.Key, position uint64) *lens.Record {
	now := g.Record(key)
	if !now.Exists() || now.CreatedAt() >= position {
		return nil
	}
	then, past := &lens.Record{Born: now.Born}, g.History.Past(key)
	for c := range past.cells {
		if c.Position < position {
			then.Cells = append(then.Cells, *c)
		}
	}
	return then
}

// isAllOwn reports whether the user has made every change to a record, and below it, from a position on.
func (g *Guard) isAllOwn(key lens.Key, from uint64) bool {
	past, created := g.History.Past(key), g.Record(key).CreatedAt()
	isOthers := func(step PastStep) bool { return step.Position >= from && step.Subject != g.Subject }
	hasExpired := func(c lens.Cell) bool { return c.Position >= from && c.Position != created }
	isOthersNew := created >= from && (past.Birth.Position == 0 || past.Birth.Subject != g.Subject)
	return !isOthersNew && !slices.ContainsFunc(past.Steps, isOthers) && !slices.ContainsFunc(past.Start, hasExpired) && g.isAllOwnBelow(key, from)
}

func (g *Guard) isAllOwnBelow(key lens.Key, from uint64) bool {
	for _, link := range g.scopes.tables[key.Table].children {
		for _, id := range g.Children(link.Table, link.Slot, key.ID) {
			if child := (lens.Key{Table: link.Table, ID: id}); g.Record(child).Text(link.Slot) == key.ID && !g.isAllOwn(child, from) {
				return false
			}
		}
	}
	return true
}
