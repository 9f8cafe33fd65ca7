package api

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A record that moves is read at another moment than those that it leaves or joins. So an entry that has gone from the list of one to
// that of another may be in both lines, or in neither. A line that has been sent cannot be mended, so the export then fails.

// entriesOf returns the shelf for the entries of all lists that have been sent from a space.
func entriesOf(space string) shelf { return shelf{space: space} }

// checkEntries looks at the spaces that have had moves.
func (e *exporter) checkEntries() error {
	for _, j := range e.moves.journeys {
		for _, space := range j.spaces {
			e.stirred[space] = e.began(space)
		}
	}
	for space := range e.stirred {
		for _, list := range reads.ListsIn(e.version) {
			q := e.about(space, list.Name)
			q.After = e.began(space)
			for after := new(string); after != nil; {
				q.AfterKey = *after
				page, err := askSpace(e.Server, e.call, reads.Reparented, q)
				for i := 0; err == nil && i < len(page.Body.Entries); i++ {
					err = e.checkEntry(&q, &page.Body.Entries[i])
				}
				if err != nil {
					return err
				}
				after = page.Body.Next
			}
		}
	}
	return nil
}

// began returns the position of a space when the export began, or 0.
func (e *exporter) began(space string) uint64 {
	if watched := e.moves.spaces[space]; watched != nil {
		return watched.began
	}
	return e.stirred[space]
}

// checkEntry fails if an entry which is older than the export, and has changed parents since, has not been sent once.
func (e *exporter) checkEntry(q *reads.Question, entry *reads.ReparentedEntry) error {
	start, spaces := q.Space, []string{q.Space} // where it was when the export began, and has been since
	for _, space := range slices.Sorted(maps.Keys(entry.Exits)) {
		if began := e.began(space); began != 0 && entry.Exits[space] > began {
			if spaces = append(spaces, space); len(spaces) == 2 || entry.Exits[space] < entry.Exits[start] {
				start = space
			}
		}
	}
	if began := e.began(start); entry.Born > began || entry.Since <= began || len(spaces) == 1 && entry.Arrived > began {
		return nil
	}
	total := 0
	for _, space := range slices.Compact(slices.Sorted(slices.Values(spaces))) {
		count, err := e.sent.count(entriesOf(space), entry.Name)
		if total += count; err != nil {
			return err
		}
	}
	if total != 1 {
		return model.Unavailable.With("an entry of %s in %s went to another record while one of the two moved, so the export must be made again", q.Collection, q.Space)
	}
	return nil
}

var movedItemsGate = cluster.Gate{Name: "an export's search for items that have changed records", Protocol: 22}

// checkItems is [exporter.checkEntries] for the items of arrays, and follows that. An item is no record, and nothing counts how often
// it has been sent. So the export fails if one has gone to or from a record that moved meanwhile.
func (e *exporter) checkItems() error {
	if e.Cluster.Require(movedItemsGate) != nil {
		return nil
	}
	spaces := maps.Clone(e.stirred)
	for _, j := range e.moves.journeys {
		for space := range j.Exits {
			if e.moves.spaces[space] == nil { // it is newer than the export
				spaces[space] = 0
			}
		}
	}
	for space := range spaces {
		q := e.about(space, "")
		q.After = e.began(space)
		for more := true; more; {
			page, err := askSpace(e.Server, e.call, reads.MovedItems, q)
			if err == nil && page.Body.IsTrimmed {
				page.Body.HasAny, err = e.mayMoversHaveTradedItems(space)
			}
			if err != nil {
				return err
			} else if page.Body.HasAny {
				return model.Unavailable.With("an item of an array in %s went to another record while one of the two moved, so the export must be made again", space)
			}
			q.AfterKey, more = page.Body.Next, page.Body.Next != ""
		}
	}
	return nil
}

// mayMoversHaveTradedItems asks the records that have come to a space or left it, since its log no longer says.
func (e *exporter) mayMoversHaveTradedItems(space string) (bool, error) {
	q := e.about(space, "")
	for q.After, q.Address = e.began(space), new(lens.Address); q.Address != nil; {
		page, err := askSpace(e.Server, e.call, reads.Movers, q)
		if err != nil {
			return false, err
		}
		for _, m := range page.Body.Movers {
			if _, m, err = e.locate(space, reads.Mover{Address: m.Address, To: space}); err != nil || m.ItemMoved > q.After {
				return err == nil, err
			}
		}
		q.Address = page.Body.Next
	}
	return false, nil
}
