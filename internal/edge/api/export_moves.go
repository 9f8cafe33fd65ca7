package api

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An export of many spaces has each record once, although records move between the spaces that it has read and those that it has not.
// After each page it notes what has come to that space or left it. It passes over a record that it has sent from another space on
// that record's way, and at the end fetches those that no page had. That rests on two facts: a record arrives before it leaves, and a
// space never gives its id to another.

// A moveLedger has the records that have moved since an export began.
type moveLedger struct {
	spaces   map[string]*watchedSpace
	journeys []*journey // in the order in which they were noted
	byRecord map[lens.Address]*journey
	byRow    map[shelved]*journey
}

// A watchedSpace has the positions at which the export began, and up to which moves have been noted.
type watchedSpace struct{ began, noted, moveSteps uint64 }

type shelved struct {
	shelf
	id string
}

// A journey is the spaces in which a record has been since the export began, and what the last of them said of it.
type journey struct {
	reads.Mover
	spaces []string
	last   string
}

// watchSpaces returns the spaces to read. Shards are listed one after another, so a record can leave a space that has yet to be listed
// for a new one whose shard has been. A second listing has such spaces, which are watched from their beginning.
func (e *exporter) watchSpaces() (names []string, _ error) {
	for _, isFirst := range []bool{true, false} {
		for after := new(string); after != nil; {
			page, err := e.spacesAfter(e.call.ctx, *after, reads.DefaultPageItems)
			if err != nil {
				return nil, err
			}
			for _, space := range page.Spaces {
				if e.moves.spaces[space.Name] != nil {
					continue
				}
				watched := new(watchedSpace)
				if isFirst {
					*watched = watchedSpace{space.Head, space.Head, space.MoveSteps}
				}
				names, e.moves.spaces[space.Name] = append(names, space.Name), watched
			}
			after = page.Next
		}
	}
	return names, nil
}

// noteMoves brings the ledger up to date with a space, if that has had a move.
func (e *exporter) noteMoves(space string, page *reads.Answer[model.Records]) error {
	watched := e.moves.spaces[space]
	if watched == nil || page.MoveSteps <= watched.moveSteps {
		return nil
	}
	q := e.about(space, "")
	for q.After, q.Address = watched.noted, new(lens.Address); q.Address != nil; {
		answer, err := askSpace(e.Server, e.call, reads.Movers, q)
		for i := 0; err == nil && i < len(answer.Body.Movers); i++ {
			err = e.track(space, answer.Body.Movers[i])
		}
		if err != nil {
			return err
		}
		q.Address = answer.Body.Next
	}
	watched.noted, watched.moveSteps = page.Head.Position, page.MoveSteps
	return nil
}

// locate follows a record from what a space has said of it, and returns where it is now and what is said there.
func (e *exporter) locate(space string, m reads.Mover) (string, reads.Mover, error) {
	for m.To != "" {
		q := e.about(m.To, "")
		q.Address = &m.Address
		answer, err := askSpace(e.Server, e.call, reads.Whereabouts, q)
		if err != nil {
			return "", m, err
		}
		space, m = m.To, answer.Body
	}
	return space, m, nil
}

// track locates a record, and notes its journey.
func (e *exporter) track(space string, m reads.Mover) error {
	space, m, err := e.locate(space, m)
	if err != nil {
		return err
	}
	j := e.moves.byRecord[m.Address]
	if j == nil {
		j = new(journey)
		e.moves.byRecord[m.Address], e.moves.journeys = j, append(e.moves.journeys, j)
	}
	j.Mover, j.last, j.spaces = m, space, append(j.spaces, space)
	for left, position := range m.Exits {
		if watched := e.moves.spaces[left]; watched != nil && position > watched.began {
			j.spaces = append(j.spaces, left)
		}
	}
	slices.Sort(j.spaces)
	j.spaces = slices.Compact(j.spaces)
	for _, space := range j.spaces {
		for _, row := range j.Rows {
			e.moves.byRow[shelved{e.shelfOf(space, row.Collection), row.ID}] = j
		}
	}
	return nil
}

// wasSent reports whether a row has been sent from any space on a journey, which may be nil.
func (e *exporter) wasSent(j *journey, row lens.Name) (found bool, err error) {
	for i := 0; j != nil && i < len(j.spaces) && !found && err == nil; i++ {
		found, err = e.sent.has(e.shelfOf(j.spaces[i], row.Collection), row.ID)
	}
	return found, err
}

// sendMissed sends those rows of a record that no page had. It reads them as of the moment at which it has found the record,
// so one is lacking only if it is out of sight, or the record has moved on.
func (e *exporter) sendMissed(j *journey) error {
	missed, err := e.missedRows(j)
	for isFirst := true; err == nil && len(missed) > 0; isFirst = false {
		last, arrived := j.last, j.Arrived
		if err = e.track("", reads.Mover{Address: j.Address, To: last}); err != nil || !isFirst && j.last == last && j.Arrived == arrived {
			return err
		}
		missed, err = e.missedRows(j)
		for i := 0; i < len(missed) && err == nil; i++ {
			err = e.sendIfShown(j, missed[i])
		}
	}
	return err
}

func (e *exporter) missedRows(j *journey) (missed []lens.Name, _ error) {
	for _, row := range j.Rows {
		if found, err := e.wasSent(j, row); err != nil {
			return nil, err
		} else if !found && slices.Contains(e.collections, row.Collection) {
			missed = append(missed, row)
		}
	}
	return missed, nil
}

func (e *exporter) sendIfShown(j *journey, row lens.Name) error {
	q := e.about(j.last, row.Collection)
	q.ID, q.Moment = row.ID, &reads.Moment{Position: j.AsOf, Through: j.AsOf}
	answer, err := askSpace(e.Server, e.call, reads.Record, q)
	problem, isProblem := errors.AsType[*model.Problem](err)
	isHidden := isProblem && problem.Code == model.NoRecord.Code
	if err == nil || isHidden {
		err = e.checkLenses(answer.Revision)
	}
	if err != nil || isHidden {
		return err
	}
	data, err := appendExported(nil, &q, answer.Bytes, answer.Body)
	return errors.Join(err, e.send(&q, []string{row.ID}, answer.Entries[row.ID], data))
}
