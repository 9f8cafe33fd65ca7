package resolve_test

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A court reads the server's whole log, and holds it to the deeds of a [crew].
type court struct {
	*crew
	verdictBook
	judges map[string]*jobJudge
	// public is the space just before the op that is being judged.
	public *lens.State
	// untold has each delete that says nothing of some work which the wrong lens had replaced, and that work.
	// Only an undelete before the amendment excuses it.
	untold [][2]*deed
}

func (c *crew) openCourt() *court {
	t := c.server.Translator()
	court := &court{crew: c, judges: map[string]*jobJudge{}, public: lens.NewState(t)}
	court.verdictBook = verdictBook{
		told: map[[2]lens.OpKey]*lens.Conflict{}, hid: map[[2]lens.OpKey]*lens.Conflict{}, may: map[[2]lens.OpKey]bool{},
		sideOf: court.lostSide, notesAfter: map[lens.OpKey][]string{}, isCalm: c.isCalm,
	}
	court.readConflicts()
	return court
}

func (c *crew) noteMixedWords() {
	for id, j := range c.openCourt().judges {
		c.mixedWords[id] = j.mixesWords
	}
}

func (c *crew) judge() {
	t, court := c.server.Translator(), c.openCourt()
	for _, d := range c.deeds {
		d.isApplied = false
	}
	for i := range c.server.Log {
		for step := range c.server.Log[i].Read().Steps() {
			if step.Op != nil {
				court.hear(step)
			}
			court.public.Install(step)
		}
	}
	for _, pair := range court.untold {
		law(false, deletesAreTold, pair[0].key, "hides", pair[1].key, "after the amendment")
	}
	for id, j := range court.judges {
		key := c.key(id)
		r := c.server.Public.Record(key.Table, id)
		law(r.Deleted() == (j.facts["deleted"] != ""), valuesAreRight, id, "is deleted:", r.Deleted())
		for version := range uint32(len(jobFields)) {
			doc, _ := t.View(version+1, key.Table, id, r, c.server.Public)
			j.check(id, doc)
		}
	}
	for pair, conflict := range court.told {
		lost, won, side := c.deeds[pair[0]], c.deeds[pair[1]], court.lostSide(conflict)
		// A retried change to a text is in doubt if its author has typed beside it since.
		isOverWords := slices.ContainsFunc(side, func(c fieldChange) bool { return c.name == "notes" }) &&
			(court.judges[won.id].mixesWords || lost.user == won.user && lost.key.Seq > won.key.Seq)
		c.needs(!c.isCalm || court.may[pair] || isOverWords, pair, side)
	}
	for pair, conflict := range court.hid {
		lost, won := c.deeds[pair[0]], court.deleteOf(c.deeds[pair[1]])
		wasSeen := conflict.Lost.Position < conflict.Won.Position && won.screens[lost.id] != nil && won.screens[lost.id].sure[lost.key]
		keep := c.deeds[pair[1]]
		isWinner := keep.settle != nil && conflict.Lost.Position < conflict.Won.Position && keep.settle.Conflict.Won == lost.key
		c.needs(!c.isCalm || !wasSeen && !isWinner, "a delete", pair)
	}
}

// readConflicts finds every conflict that the log has ever had open, and gives each record its judge.
func (c *court) readConflicts() {
	state := lens.NewState(c.server.Translator())
	for i := range c.server.Log {
		for step := range c.server.Log[i].Read().Steps() {
			id := step.Key.ID
			notes := func() []string {
				doc, _ := state.Translator().View(1, step.Key.Table, id, state.Record(step.Key.Table, id), state)
				return members(doc["notes"])
			}
			if c.judges[id] == nil {
				c.judges[id] = &jobJudge{facts: map[string]string{}, owners: map[string][]claimant{}, mixesWords: c.mixedWords[id]}
			}
			if d := c.deeds[step.Stamp.Op]; d != nil && state.Record(step.Key.Table, id).Exists() {
				for _, change := range d.changes {
					shown, there := members(change.shown), notes()
					if change.name == "notes" && !slices.Equal(without(shown, without(shown, there)), without(there, without(there, shown))) {
						c.judges[id].mixesWords = true
					}
				}
			}
			r := state.Install(step)
			if step.Op != nil {
				c.notesAfter[step.Stamp.Op] = notes()
			}
			if words := slices.Sorted(slices.Values(notes())); len(words) > len(slices.Compact(words)) {
				c.judges[id].mixesWords = true
			}
			// Whoever had kept a winner before a restore had been told of its conflict, which then need not open again.
			if op := step.Op; op != nil && op.Settle != nil && !op.Settle.Lost && op.Again != nil && len(op.Again.Former) > 0 {
				kept := op.Settle.Conflict
				if pair := [2]lens.OpKey{kept.Lost, kept.Won}; kept.Kind == lens.Overwrite && c.told[pair] == nil {
					c.told[pair] = &lens.Conflict{Lost: lens.Side{Stamp: lens.Stamp{Op: kept.Lost}}, Won: lens.Side{Stamp: lens.Stamp{Op: kept.Won}}}
				} else if kept.Kind == lens.Hidden && c.hid[pair] == nil {
					c.hid[pair] = &lens.Conflict{Kind: lens.Hidden, Lost: lens.Side{Stamp: lens.Stamp{Op: kept.Lost, Author: c.deeds[kept.Lost].user}}}
				}
			}
			for _, conflict := range r.Conflicts {
				if pair := [2]lens.OpKey{conflict.Lost.Op, conflict.Won.Op}; conflict.Kind == lens.Hidden {
					c.hid[pair] = &conflict
				} else {
					c.told[pair] = &conflict
				}
			}
		}
	}
}

// lostSide returns the lost side of a conflict as changes from its winner.
func (c *court) lostSide(conflict *lens.Conflict) (changes []fieldChange) {
	if conflict.Kind == lens.Hidden {
		return []fieldChange{{name: "deleted"}}
	}
	t, key := c.server.Translator(), c.key(c.deeds[conflict.Won.Op].id)
	won := c.public.Record(key.Table, key.ID).Clone()
	for _, set := range conflict.Won.Sets {
		won.Cells = append(won.Cells, lens.Cell{Set: set})
	}
	for _, set := range conflict.Lost.Sets {
		if set.Slot == lens.DeletedSlot {
			changes = append(changes, fieldChange{name: "deleted", value: "yes"})
		} else {
			base := t.Values(key.ID, won, nil, []schema.Slot{set.Slot})[0]
			changes = append(changes, fieldChange{t.NameWrite(&lens.Stamp{}, set).Field, base, set.Value.Decode()})
		}
	}
	return changes
}

// hear judges one op.
func (c *court) hear(step *lens.Step) {
	d := c.deeds[step.Stamp.Op]
	law(!d.isApplied, countsOnce, d.key)
	d.isApplied, d.first = true, cmp.Or(c.firsts[step.Stamp.Position], step.Stamp.Position)
	d.made, d.again, d.isRepeated = d.first, *cmp.Or(step.Op.Again, &lens.Again{}), step.Op.Again != nil
	if cursor := step.Op.Seen.Cursor; cursor.Epoch != 0 && cursor.Epoch != step.Stamp.Epoch {
		d.read, d.lostAt = &cursor, c.ends[cursor.Epoch-1]
	}
	changes := d.changes
	if d.settle != nil {
		conflicts := c.public.Record(step.Key.Table, d.id).Conflicts
		if i := slices.IndexFunc(conflicts, func(open lens.Conflict) bool { return open.ID() == d.settle.Conflict }); i >= 0 && d.settle.Lost {
			changes, d.first = c.lostSide(&conflicts[i]), max(c.deeds[d.settle.Conflict.Lost].made, c.deeds[d.settle.Conflict.Won].made)
			if kept := d.settle.Conflict; kept.Lost == kept.Won {
				d.keptDoubt = c.deeds[kept.Lost]
			}
			if conflicts[i].Below != (lens.Key{}) { // that work has met each delete that stood when it arrived
				d.first = max(d.first, conflicts[i].Lost.Position)
			}
		} else if c.isKeptThroughLaterWork(d, conflicts) {
			changes, d.first = []fieldChange{{name: "deleted"}}, max(c.deeds[d.settle.Conflict.Lost].made, c.deeds[d.settle.Conflict.Won].made)
		}
	}
	c.judges[d.id].apply(d, changes, &c.verdictBook)
	if step.Stamp.Position <= c.wrongUntil && c.judges[d.id].facts["deleted"] == "" {
		c.untold = slices.DeleteFunc(c.untold, func(pair [2]*deed) bool { return pair[0].id == d.id })
	}
	if deletes := slices.Contains(changes, fieldChange{name: "deleted", value: "yes"}); len(changes) > 0 && !deletes {
		c.hearWork(d, d.id)
		c.hearWork(d, c.parents[d.id])
	} else if deletes && c.judges[d.id].facts["deleted"] != "" {
		c.hearDelete(d)
	}
}

// isKeptThroughLaterWork reports whether a keep of hidden work has returned from a restore, and its conflict has not. It must still
// undelete the record if the same delete now hides other work in its place.
func (c *court) isKeptThroughLaterWork(d *deed, open []lens.Conflict) bool {
	kept := d.settle.Conflict
	return d.settle.Lost && kept.Kind == lens.Hidden && len(d.again.Former) > 0 && c.deeds[kept.Lost].isApplied && c.hid[[2]lens.OpKey{kept.Lost, kept.Won}] == nil &&
		slices.ContainsFunc(open, func(other lens.Conflict) bool {
			view := c.deeds[other.Lost.Op].screens[d.id]
			return other.Kind == lens.Hidden && other.Won.Op == kept.Won && (c.deeds[kept.Lost].id == d.id || view != nil && view.stored[d.key])
		})
}

// hearWork requires a conflict if a record hides some work, unless whoever deleted it came later and had seen that.
func (c *court) hearWork(d *deed, hider string) {
	if j := c.judges[hider]; j != nil && j.facts["deleted"] != "" {
		law(slices.ContainsFunc(j.owners["deleted"], func(o claimant) bool {
			return c.hid[[2]lens.OpKey{d.key, o.key}] != nil || o.first > d.first && (o.user == d.user || o.screens[d.id] == nil || o.screens[d.id].any[d.key])
		}), deletesAreTold, d.key, "is hidden by", hider)
	}
}

// deleteOf returns a delete, or the one that a settlement keeps.
func (c *court) deleteOf(d *deed) *deed {
	if d.settle != nil {
		return c.deeds[d.settle.Conflict.Lost]
	}
	return d
}

// isHiddenAlready reports whether another delete than one that comes again stands, and either had seen some work or has a conflict with it.
func (c *court) isHiddenAlready(work, d *deed) bool {
	return slices.ContainsFunc(c.judges[d.id].owners["deleted"], func(o claimant) bool {
		hadSeen := o.screens[work.id] != nil && o.screens[work.id].any[work.key]
		return o.key != d.key && (hadSeen || c.hid[[2]lens.OpKey{work.key, o.key}] != nil)
	})
}

// hearDelete requires a conflict with each colleague whose work a delete hides unseen.
func (c *court) hearDelete(d *deed) {
	for id, j := range c.judges {
		if id != d.id && (c.parents[id] != d.id || j.facts["deleted"] != "") {
			continue
		}
		for _, work := range j.workers() {
			deleter, isWinner := c.deleteOf(d), d.settle != nil && d.settle.Conflict.Won == work.key
			isTold := isWinner || work.user == d.user || work.user == deleter.user || deleter.screens[id] != nil && deleter.screens[id].any[work.key]
			for pair, conflict := range c.hid {
				isTold = isTold || pair[1] == d.key && conflict.Lost.Author == work.user
			}
			if !isTold && !(d.isRepeated && c.isHiddenAlready(work, d)) {
				law(c.hasLost(work), deletesAreTold, d.key, "hides", work.key)
				c.untold = append(c.untold, [2]*deed{d, work})
			}
		}
	}
}

// hasLost reports whether an open conflict says that another write has replaced a deed's only change, in a part of the address.
func (c *court) hasLost(d *deed) bool {
	return len(d.changes) == 1 && len(d.changes[0].intents()) == 1 && slices.Contains(parts, d.changes[0].intents()[0].fact) &&
		slices.ContainsFunc(c.public.Record(c.key(d.id).Table, d.id).Conflicts, func(open lens.Conflict) bool {
			return open.Kind != lens.Hidden && open.Lost.Op == d.key && open.Won.Op != d.key
		})
}
