package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// checkLog puts a space's log together, ties each place to the edit that a client made, and
// reports whether the log is whole.
func (c *checker) checkLog(s *space) bool {
	if s.audit == nil {
		c.fail(Incomplete, "no witness finished with "+s.name)
		return false
	}
	byPosition := make(map[uint64]*place, len(s.sighted))
	for _, p := range s.sighted {
		first := byPosition[p.Position]
		switch {
		case p.Position > s.audit.Head:
			c.fail(Durable, "the log was once longer than it was at the end", p, s.audit)
		case first == nil:
			byPosition[p.Position] = p
		case first.frame != p.frame:
			c.fail(Durable, "one position of the log has held two edits", first, p)
		}
	}
	for _, position := range slices.Sorted(maps.Keys(byPosition)) {
		p := byPosition[position]
		if p.Position-p.skipped != uint64(len(s.log))+1 {
			break
		}
		for range p.skipped { // they are decided together with the entry that follows them
			s.log = append(s.log, &place{In: s.name, Position: uint64(len(s.log)) + 1, Revision: p.Revision, Time: p.Time, part: p.part})
		}
		s.log = append(s.log, p)
	}
	if uint64(len(s.log)) < s.audit.Head {
		c.fail(Incomplete, fmt.Sprintf("no witness saw what follows position %d of %s", len(s.log), s.name))
		s.log = nil
		return false
	}
	c.checkPlaces(s)
	if last := uint64(len(c.versions.entries)); s.audit.Revision != last {
		c.fail(Log, fmt.Sprintf("the catalog has %d entries, and the log of %s has %d", last, s.name, s.audit.Revision))
	}
	return true
}

func (c *checker) checkPlaces(s *space) {
	var before *place
	for _, p := range s.log {
		published := c.versions.revisionOf(schema.Publish, p.Version)
		if p.Author != "" && p.Code == "" && (published == 0 || published > p.Revision) {
			c.fail(Log, "an edit is logged ahead of the migration that it needs", p)
		}
		if before != nil && before.Revision > p.Revision {
			c.fail(Log, "the catalog goes back within the log", before, p)
		}
		before = p

		switch e := cmp.Or(c.spaces[p.Space], s).edits[p.EditID]; {
		case e == nil && c.authors[p.Author] != nil:
			c.fail(OneVerdict, "the log holds an edit that its author never made", p)
		case e == nil: // from a client outside the history, such as one that seeded the space
		case e.place != nil:
			c.fail(OneVerdict, "an edit was decided twice", e, e.place, p)
		default:
			e.place, p.edit = p, e
			if p.Version != e.Version {
				c.fail(Log, "an edit is logged under another version than the one that wrote it", e, p)
			}
		}
	}
}

// checkVerdicts checks what clients were told against the log, and against what they were told before.
func (c *checker) checkVerdicts(s *space) {
	for i := range s.verdicts {
		v := &s.verdicts[i].event
		if v.Code != "" && v.Reason == "" {
			c.fail(OneVerdict, "a rejection has no reason", v)
		}
		id := v.EditID
		for range max(1, v.Count) {
			c.checkVerdict(s.edits[id], v, s.audit)
			id.Seq++
		}
	}
}

func (c *checker) checkVerdict(e *edit, v *Verdict, audit *Audit) {
	switch {
	case e == nil:
		c.fail(OneVerdict, "a verdict on an edit that nobody made", v)
		return
	case e.verdict != nil && (e.verdict.Code != v.Code || e.verdict.Reason != v.Reason):
		c.fail(OneVerdict, "a verdict changed", e, e.verdict, v)
	case v.Code == "" && (e.place == nil || e.rejected()):
		c.fail(Durable, "an acknowledged edit is not in the log", e, v, e.place,
			fmt.Sprintf("the log ends at %d", audit.Head))
	case v.Code != "" && (!e.rejected() || e.forbidden() && v.Code != e.Expect || e.place != nil && v.Code != string(e.place.Code)):
		c.fail(OneVerdict, "a rejected edit is not logged as rejected", e, v, e.place)
	}
	if e.told = append(e.told, v.Time); e.verdict == nil {
		e.verdict = v
	}
}

// checkAuthor checks that one client's edits were all decided, and in order.
func (c *checker) checkAuthor(a *author) {
	edits := slices.DeleteFunc(slices.Clone(a.edits), func(e *edit) bool { return c.spaces[e.Space].bounds[e.part] == nil })
	c.checkOrder(a, edits)
	c.checkSeen(a)
	if a.settled == nil {
		return
	}
	kept := map[EditID]bool{}
	if a.settled.Kept != nil {
		for _, id := range a.settled.Kept.Rejected {
			kept[id] = true
		}
	}
	for _, e := range edits {
		switch {
		case a.mayLack(e):
		case e.forbidden() && (kept[e.EditID] || a.settled.Kept == nil && e.verdict != nil):
		case e.place == nil && a.upgradedAfter(e):
			c.fail(Window, "an edit did not outlast an upgrade", e, a.launches[len(a.launches)-1], a.settled.brief())
		case e.place == nil:
			c.fail(OneVerdict, "an edit never got a verdict, though its client has nothing pending", e, a.settled.brief())
		case a.settled.Kept != nil && kept[e.EditID] != e.rejected():
			c.fail(OneVerdict, "the rejected edits that a device keeps are not those that were rejected",
				e, e.place, a.settled.brief())
		}
	}
}

func (a *author) upgradedAfter(e *edit) bool {
	return slices.ContainsFunc(a.launches, func(l Launch) bool { return l.Time > e.Start && l.Version != e.Version })
}

func (s Settled) brief() Settled {
	s.Kept = nil
	return s
}
