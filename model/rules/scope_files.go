package rules

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// NamesFile reports whether a record has a file's hash in what a subject with the token would be sent of it.
func (a *Audience) NamesFile(record *lens.Record, subject, hash string) bool {
	return a.showsFile(record.Cells, hash) || slices.ContainsFunc(record.Conflicts, func(c lens.Conflict) bool {
		return (c.Lost.Subject == subject || c.Won.Subject == subject) && a.offersFile(&c, hash)
	})
}

func (a *Audience) showsFile(cells []lens.Cell, hash string) bool {
	for i := range cells {
		for set := range cells[i].All {
			if !a.hidesSet(set) && hasHash(set, hash) {
				return true
			}
		}
	}
	return false
}

func (a *Audience) offersFile(c *lens.Conflict, hash string) bool {
	return !a.HidesConflict(c) && slices.ContainsFunc(slices.Concat(c.Lost.Sets, c.Won.Sets), func(set lens.Set) bool { return hasHash(set, hash) })
}

// hasHash must find no hash that [Guard.FilesOf] does not.
func hasHash(set lens.Set, hash string) (has bool) {
	if strings.Contains(string(set.Value), hash) {
		schema.EachLoneHash(string(set.Value), func(found string) { has = has || found == hash })
	}
	return has
}

// FilesOf returns, in order, whatever looks like a file's hash in the values that a step leaves in its record, or in a conflict.
func (g *Guard) FilesOf(step *lens.Step) []string {
	hashes := map[string]bool{}
	note := func(set lens.Set) {
		schema.EachLoneHash(string(set.Value), func(hash string) { hashes[hash] = true })
	}
	g.cells = step.AppendCells(g.cells[:0])
	for i := range g.cells {
		for set := range g.cells[i].All {
			note(set)
		}
	}
	for i := 0; step.Effect != nil && i < len(step.Effect.Opened); i++ {
		for _, side := range [...]*lens.Side{&step.Effect.Opened[i].Lost, &step.Effect.Opened[i].Won} {
			for j := 0; side.Subject == g.Subject && j < len(side.Sets); j++ {
				note(side.Sets[j])
			}
		}
	}
	return slices.Sorted(maps.Keys(hashes))
}

// Taken returns the records out of which the edit has taken items.
func (g *Guard) Taken() []lens.Key { return g.taken }

// HadFile reports whether a record named a file before the edit, in a value that is not hidden from the user.
func (g *Guard) HadFile(key lens.Key, hash string) bool {
	record := g.Record(key)
	return record.Exists() && (g.showsFile(record.Cells, hash) ||
		slices.ContainsFunc(g.Conflicts(key), func(c lens.Conflict) bool { return g.offersFile(&c, hash) }))
}

// CouldFetch reports whether a record gave the user a file at a position, which has a time.
func (g *Guard) CouldFetch(key lens.Key, hash string, position, time uint64) bool {
	then := func(key lens.Key) *lens.Record { return g.before(key, position+1) }
	record := then(key)
	if record == nil || !g.showsFile(g.scopes.t.Prune(key.Table, record.Cells), hash) {
		return false
	}
	p := g.past()
	if p.met > position+1 {
		return false
	} else if time < g.wholeUntil(&p) {
		return true
	}
	if _, scopes := g.scopes.scopesOf(g.scopes.lineageOf(key, then)); slices.ContainsFunc(scopes, func(sc *scope) bool { return sc.LookUp }) {
		return true
	}
	return slices.ContainsFunc(append([]formerScopes{{Scopes: g.scopes}}, g.scopes.formers()...), func(s formerScopes) bool {
		present := s.labelsFor(g.claims)
		return slices.ContainsFunc(s.labelsOf(s.lineageOf(key, then)), func(l Label) bool {
			lease := p.leaseUnder(s, l, present)
			return lease.Position <= position && time < lease.Until
		})
	})
}
