package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An exporter is one export under way.
type exporter struct {
	*Server
	call        *call
	question    reads.Question
	collections []string // the items of lists are inside their parents
	moves       *moveLedger
	moveSteps   map[string]uint64 // of each space, when the ledger last caught up with it
}

// export streams the records of one space, or of all. Each page is a read of its own, so it is a
// copy of one moment only if nobody is writing.
func (s *Server) export(c *call) error {
	number, err := c.version()
	if err != nil {
		return err
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	version := catalog.Version(number)
	if version == nil {
		return reads.Unpublished(catalog, number)
	}
	e := &exporter{Server: s, call: c, collections: version.Collections(), moves: newMoveLedger(version), moveSteps: map[string]uint64{}}
	e.question = reads.Question{Version: number, EvenIfRetired: true, Epoch: s.Cluster.Identity().Epoch}
	if only := c.query.Get("space"); only == "" {
		err = e.sendAll()
	} else if err = checkSpace(only); err == nil {
		e.moves.known[only] = math.MaxUint64 // a record that comes or goes has not been there throughout
		err = e.sendSpace(only)
	}
	if err != nil {
		return err
	}
	return c.stream(ndjson, nil)
}

func (e *exporter) sendAll() error {
	var spaces []string
	for after := new(string); after != nil; {
		page, err := e.spacesAfter(e.call.ctx, *after, reads.DefaultPageItems)
		if err != nil {
			return err
		}
		for _, space := range page.Spaces {
			spaces, e.moves.known[space.Name], e.moveSteps[space.Name] = append(spaces, space.Name), space.Head, space.MoveSteps
		}
		after = page.Next
	}
	for _, space := range spaces {
		if err := e.sendSpace(space); err != nil {
			return err
		}
	}
	// A record that no page had must have left some space before its page was read. Later departures are of no interest.
	for _, record := range slices.Clone(e.moves.departed) {
		if err := e.sendIfMissed(record); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) about(s shelf) reads.Question {
	q := e.question
	q.Space, q.Collection = s.space, s.collection
	return q
}

func (e *exporter) sendSpace(space string) (err error) {
	for _, collection := range e.collections {
		for after := new(string); after != nil && err == nil; {
			after, err = e.sendPage(shelf{space, collection}, *after)
		}
	}
	return err
}

func (e *exporter) sendPage(s shelf, after string) (next *string, _ error) {
	q := e.about(s)
	q.AfterKey, q.CountMoves = after, true
	answer, err := askSpace(e.Server, e.call, reads.Records, q)
	if err == nil && answer.Head.Position > e.moves.known[s.space] {
		if answer.MoveSteps == e.moveSteps[s.space] { // the log may have been trimmed, and is not needed
			e.moves.known[s.space] = answer.Head.Position
		} else {
			e.moveSteps[s.space], err = answer.MoveSteps, e.noteMoves(s.space)
		}
	}
	if err != nil {
		return nil, err
	}
	var data []byte
	for line := range bytes.Lines(answer.Bytes) {
		var members map[string]json.RawMessage
		record := shelved{shelf: s}
		if err := errors.Join(json.Unmarshal(line, &members), json.Unmarshal(members["id"], &record.id)); err != nil {
			return nil, err
		}
		visits, err := e.moves.visits(record, e.noteMoves)
		if err == nil && !slices.ContainsFunc(visits[1:], e.moves.wasRead) {
			data, err = e.appendLine(data, s, line, answer.Body.Untranslated[record.id])
		}
		if err != nil {
			return nil, err
		}
	}
	e.moves.pages[s] = append(e.moves.pages[s], readPage{answer.Body.Next, answer.Head.Position})
	return answer.Body.Next, e.call.stream(ndjson, data)
}

// sendIfMissed follows a record to where it is now, unless it has been read on its way.
func (e *exporter) sendIfMissed(record shelved) error {
	for slices.Contains(e.collections, record.collection) {
		if err := e.noteMoves(record.space); err != nil {
			return err
		}
		visits, err := e.moves.visits(record, e.noteMoves)
		now := slices.IndexFunc(visits, func(r shelved) bool { return e.moves.wasThere(r, math.MaxUint64) })
		if err != nil || slices.ContainsFunc(visits, e.moves.wasRead) {
			return err
		}
		record = visits[max(now, 0)]
		q := e.about(record.shelf)
		q.ID = record.id
		answer, err := askSpace(e.Server, e.call, reads.Record, q)
		if problem, ok := errors.AsType[*model.Problem](err); ok && problem.Code == model.NoRecord.Code {
			before := len(e.moves.crossings[record])
			if err := e.noteMoves(record.space); err != nil || now >= 0 && len(e.moves.crossings[record]) == before || now < 0 && problem.MovedTo == "" {
				return err // it has not moved on, so it has been deleted
			}
			continue
		} else if err != nil {
			return err
		}
		e.moves.fetched[record] = true
		data, err := e.appendLine(nil, record.shelf, answer.Bytes, answer.Body)
		return errors.Join(err, e.call.stream(ndjson, data))
	}
	return nil
}

// noteMoves brings the ledger up to date with a space's log.
func (e *exporter) noteMoves(space string) error {
	q := e.about(shelf{space: space})
	for end := uint64(math.MaxUint64); e.moves.known[space] < end; {
		q.After, q.Limit = e.moves.known[space], reads.MaxPageItems
		answer, err := askSpace(e.Server, e.call, reads.Changes, q)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(answer.Bytes) {
			var change model.Change
			if err := json.Unmarshal(line, &change); err != nil {
				return err
			}
			e.moves.note(space, &change)
		}
		e.moves.known[space], end = answer.Body.Through, min(end, answer.Head.Position)
	}
	return nil
}

func (e *exporter) appendLine(data []byte, s shelf, record []byte, untranslated []lens.Untranslated) ([]byte, error) {
	return appendJSON(data, struct {
		model.Exported
		Record json.RawMessage `json:"record"`
	}{model.Exported{Space: s.space, Collection: s.collection, Version: e.question.Version, Untranslated: untranslated}, record})
}
