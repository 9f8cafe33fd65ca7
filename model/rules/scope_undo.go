package rules

import (
	"cmp"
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
	for _, change := range g.ownRelabellings(line) {
		then := g.scopes.lineageOf(line[0].Key, func(key lens.Key) *lens.Record { return g.before(key, change.Position) })
		if len(then) == 0 || g.shares(g.scopes.labelsOf(then)) {
			return g.isAllOwn(line[0].Key, change)
		}
	}
	return false
}

// ownRelabellings returns the ops in which the user has had a say in the labels of a lineage since anybody else has, latest first.
func (g *Guard) ownRelabellings(line lineage) []*PastStep {
	var own, others []*PastStep
	note := func(by *PastStep) {
		if by.Subject == g.Subject {
			own = append(own, by)
		} else {
			others = append(others, by)
		}
	}
	for _, r := range line {
		past, tb := g.History.Past(r.Key), g.scopes.tables[r.Table]
		isLabelling := func(c lens.Cell) bool { return tb.isLabelling(c.Slot) }
		note(&past.Birth)
		for _, c := range past.Start {
			if isLabelling(c) && c.Stamp != past.Birth.Stamp {
				note(&PastStep{Stamp: c.Stamp})
			}
		}
		for i := range past.Steps {
			if step := &past.Steps[i]; slices.ContainsFunc(step.Cells, isLabelling) {
				note(step)
			}
		}
	}
	own = slices.DeleteFunc(own, func(mine *PastStep) bool {
		return mine.Position == 0 || slices.ContainsFunc(others, func(other *PastStep) bool { return other.mayFollow(mine) })
	})
	slices.SortFunc(own, func(a, b *PastStep) int { return cmp.Compare(b.Position, a.Position) })
	own = slices.CompactFunc(own, func(a, b *PastStep) bool { return a.Position == b.Position })
	return own[:min(len(own), maxUndone)]
}

// before returns a record as it was before a position, or nil if it was missing. It may have moved away since.
func (g *Guard) before(key lens.Key, position uint64) *lens.Record {
	now := g.Record(key)
	if !now.Exists() && g.Departed != nil {
		if departed, left := g.Departed(key); position <= left {
			now = departed
		}
	}
	if !now.Exists() || now.CreatedAt() >= position {
		return nil
	}
	then, past := &lens.Record{Born: now.Born, FirstBorn: now.FirstBorn}, g.History.Past(key)
	then.Cells = slices.Clone(past.Start)
	for _, step := range slices.SortedStableFunc(slices.Values(past.Steps), func(a, b PastStep) int { return cmp.Compare(a.Position, b.Position) }) {
		then.Cells = append(then.Cells, step.Cells...)
	}
	then.Cells = slices.DeleteFunc(then.Cells, func(c lens.Cell) bool { return c.Position >= position })
	return then
}

// isAllOwn reports whether the user has made every change to a record, and below it, from an op on.
func (g *Guard) isAllOwn(key lens.Key, from *PastStep) bool {
	past, created := g.History.Past(key), g.Record(key).CreatedAt()
	isOthers := func(step PastStep) bool { return step.Subject != g.Subject && step.mayFollow(from) }
	hasExpired := func(c lens.Cell) bool { return c.Position != created && (&PastStep{Stamp: c.Stamp}).mayFollow(from) }
	isOthersNew := past.Birth.Position == 0 && created >= from.Position || past.Birth.Position != 0 && isOthers(past.Birth)
	return !isOthersNew && !slices.ContainsFunc(past.Steps, isOthers) && !slices.ContainsFunc(past.Start, hasExpired) && g.isAllOwnBelow(key, from)
}

func (g *Guard) isAllOwnBelow(key lens.Key, from *PastStep) bool {
	for _, link := range g.scopes.tables[key.Table].children {
		for _, id := range g.Children(link.Table, link.Slot, key.ID) {
			if child := (lens.Key{Table: link.Table, ID: id}); g.Record(child).Text(link.Slot) == key.ID && !g.isAllOwn(child, from) {
				return false
			}
		}
	}
	return true
}
