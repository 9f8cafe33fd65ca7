// Package reads holds the questions that the HTTP API asks of a shard. Each runs on a replica,
// beside the data, so an answer is one consistent moment of one space however many records it
// took, and only the translated answer crosses the network.
//
// A read takes the catalog from the shard that it reads, never from the asking node: every node
// then gives the same answer from the moment that an amendment is in the shard's log. Every list is
// cut into pages that are bounded in items and in bytes.
//
// To add a read, define it here and list it in [All].
package reads

import (
	"bytes"
	"cmp"
	standard "encoding/json"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// All returns the reads that every node must be able to answer.
func All() []query.Runner {
	return []query.Runner{
		Record, Records, Known, Imported, Untranslated, History, Changes, Log, Conflicts, Rejections, Reapplication, RevertPlan, MovedItems,
		Movable, Erasable, Erased, CursorAt, Spaces, LostCursors, Trial, CountHeld, Stirred, Feed, Events, Movers, Whereabouts, Reparented,
		LookUp, Why,
	}
}

// A Question is what any read is asked. Each uses the parts that it needs.
type Question struct {
	Space string
	// Version is the reader's, or 0 for a read that translates nothing.
	Version uint32
	// Fingerprint, unless it is empty, is that of the version as the reader knows it.
	Fingerprint string
	// EvenIfRetired lets an operator read at a version that apps may no longer use.
	EvenIfRetired bool
	CountMoves    bool `json:",omitempty"`
	// Moment, if set, is when the records are to be shown as of.
	Moment *Moment `json:",omitempty"`
	// Address is for [Movers] and [Whereabouts].
	Address *lens.Address `json:",omitempty"`
	// Reserve is that of a [model.Erase].
	Reserve        bool `json:",omitempty"`
	Collection, ID string
	// Writer is the program whose notices [Conflicts] is to list too.
	Writer string `json:",omitempty"`
	// Importer is the subject whose bases [Imported] is to read, or nil for those that all imports share.
	Importer *string `json:",omitempty"`
	// Revert is what [RevertPlan] is to plan.
	Revert *model.Revert `json:",omitempty"`
	// IDs and Marks are those that [Known] or [Imported] is asked about.
	IDs, Marks []string `json:",omitempty"`
	// Deleted asks for deleted records instead of live ones, and Bases for what each logged op's author saw.
	Deleted, Bases bool
	// WithChildren asks [History] for the record's children too, which the version shows in collections of their own.
	WithChildren bool `json:",omitempty"`
	// Departed asks [History] for the part that the space has of a record which has left it.
	Departed bool `json:",omitempty"`
	// Frames asks for each entry of the log as a device is sent it.
	Frames bool
	// Search, in lower case, limits a list of records to those that have it in their id or in any value.
	Search string `json:",omitempty"`
	// A page starts after a position in the log, or else after a key, and holds at most Limit items.
	After    uint64
	AfterKey string
	Limit    int
	// Wait is how long the asker waits for the answer, or 0 if it does not say. A slow page ends well within that.
	Wait time.Duration `json:",omitempty"`
	// Patient says that the asker waits for a pass over all that a composite is made from, however much that is.
	// Without it, such a read soon gives up and answers that it is Long. So only those that need a long wait are given one.
	Patient bool `json:",omitempty"`
	// AfterTime is the time that the cursor gave for the change at After, or 0.
	AfterTime uint64
	// AfterRevision is that of the cursor's read, or 0.
	AfterRevision uint64 `json:",omitempty"`
	// AfterBare says that the cursor named no epoch, and that the asker would miss edits if it were of an earlier one.
	AfterBare bool `json:",omitempty"`
	// End is the hash at which the asker of a list of spaces takes the shard's range to end.
	End uint64
	// Epoch is the cluster's, for the cursors in the answer.
	Epoch uint64
	// AsJSON asks for the body as the answer's bytes, for an asker that only passes it on.
	AsJSON bool
	// Following says that the asker has been level with the log before, and now only waits for more of it.
	Following bool `json:",omitempty"`
	// MayWrite asks whether the space has yet to meet the subject that pays: see [decide.Meet].
	MayWrite bool `json:",omitempty"`
	// Claims are those of the token that [LookUp] and [Why] are about, encoded.
	Claims []byte `json:",omitempty"`
	query.PaidFor
}

// An Answer has a body unless it has a problem, and in both cases says when it was true.
type Answer[T any] struct {
	Head     model.Cursor
	Revision uint64
	Problem  *model.Problem
	Body     T
	Long     bool `json:",omitempty"` // see [Question.Patient]
	// Move is the position at which the space began a move that it has yet to finish, if the answer may show what is
	// moving. The other space may have taken edits to that already.
	Move uint64
	// MoveSteps is [move.Steps], for a question that has CountMoves.
	MoveSteps uint64 `json:",omitempty"`
	// Moment is that of the question, brought up to date.
	Moment *Moment `json:",omitempty"`
	// Entries names those of the lists in each record shown, if there is a Moment.
	Entries map[string][]string `json:",omitempty"`
	// IsStranger says that the asker may write to the space, which has yet to meet it.
	IsStranger bool `json:",omitempty"`
	// Bytes are the items of the reads that return many, each as a line of JSON. They are written
	// once, here, as the API will send them.
	query.Verbatim
}

// A scene is a question, with the space and the catalog that it is about.
type scene struct {
	reader *space.Reader
	Question
	*space.View
	t     *lens.Translator
	table *schema.Table // of Collection, if the question names one that is not a composite
	lines []byte
	err   error // from writing lines

	audience *rules.Audience // nil unless the asker holds only a part of the space

	move         uint64 // see [Answer]
	shownEntries map[string][]string

	worked  int            // bytes of records: see meter.go
	shown   int            // bytes of translated values
	stopped *model.Problem // why the read must give up
	// oversized is the id of the record that a page could not begin with, if that is why.
	oversized string
	sweeping
}

// noteMove is for the reads that show records as they are now.
func (s *scene) noteMove() {
	if s.ID != "" && s.table != nil && len(s.table.Parents()) == 0 {
		s.move = s.View.Record(s.table.Slot, s.ID).Clone().Frozen
	} else {
		s.move = move.Leaving(s.View).Number
	}
}

// define makes a read of one space, which runs only if the version and the collection exist.
func define[T any](name string, run func(*scene) (T, *model.Problem)) query.Read[Question, Answer[T]] {
	answer := func(r *space.Reader, q Question) (Answer[T], error) {
		s := &scene{Question: q, View: r.Space(q.Space), t: r.Translator(), reader: r}
		a := Answer[T]{Head: *s.cursor(s.Head()), Revision: s.t.Catalog().Revision(), Problem: s.resolve()}
		a.IsStranger = q.MayWrite && !decide.HadMet(s.View, q.Payer, s.Head()+1)
		if a.Problem == nil {
			if a.Moment = q.Moment; a.Moment != nil {
				s.findStrays()
			}
			a.Body, a.Problem = run(s)
			a.Move, a.Entries = s.move, s.shownEntries
		}
		if q.CountMoves {
			a.MoveSteps = move.Steps(s.View)
		}
		if q.AsJSON && a.Problem == nil && s.stopped == nil {
			var body bytes.Buffer
			encoder := standard.NewEncoder(&body)
			encoder.SetEscapeHTML(false)
			s.err = encoder.Encode(a.Body)
			s.lines, a.Body = body.Bytes(), *new(T)
			s.fit(len(s.lines))
		}
		if s.stopped != nil {
			return Answer[T]{Head: a.Head, Revision: a.Revision, Problem: s.stopped, Long: s.stopped == errLong}, nil
		}
		a.Bytes = s.lines
		return a, s.err
	}
	return query.Read[Question, Answer[T]]{Name: name, Run: answer, Only: func(q Question) string { return q.Space }}
}

// write adds an item to the answer's lines, and returns its size.
func (s *scene) write(item any) int {
	before := len(s.lines)
	lines, err := json.Append(s.lines, item, json.SortMapKeys)
	s.lines, s.err = append(lines, '\n'), cmp.Or(s.err, err)
	s.fit(len(s.lines))
	return len(s.lines) - before
}

// writeChange is write for an item with a change, whose times may be unset. The quicker encoder would not leave those out.
func (s *scene) writeChange(change any) int {
	before, lines := len(s.lines), bytes.NewBuffer(s.lines)
	encoder := standard.NewEncoder(lines)
	encoder.SetEscapeHTML(false)
	s.err = cmp.Or(s.err, encoder.Encode(change))
	s.lines = lines.Bytes()
	s.fit(len(s.lines))
	return len(s.lines) - before
}

func (s *scene) resolve() *model.Problem {
	catalog := s.t.Catalog()
	version := catalog.Version(s.Version)
	switch {
	case s.Payer != "" && s.Quarantined():
		return model.Quarantined.With("%v", space.ErrQuarantined)
	case replaced(s.View, s.After, s.AfterTime):
		return model.Restored.With("the log no longer holds the change at the cursor, " +
			"so the cluster has been put back to an older copy of its data: read the records again")
	case s.AfterBare && catalog.FirstEpoch() != s.Epoch:
		return model.Restored.With("the cluster has been restored, and a bare position may be from before that: " +
			"read the records again, and pass back the whole cursor")
	case s.After > s.Head():
		return model.BadRequest.With("the cursor is past the end of the log, which is at %d", s.Head())
	case s.Version == 0:
		return nil
	case version == nil:
		return Unpublished(catalog, s.Version)
	case s.Fingerprint != "" && s.Fingerprint != version.Fingerprint:
		return Republished(s.Version)
	case catalog.Retired(s.Version) && !s.EvenIfRetired:
		return Retired(catalog, s.Version)
	case s.Collection == "":
		return nil
	}
	if s.table = version.Table(s.Collection); s.table != nil || version.Sources(s.Collection) != nil {
		return nil
	}
	var names []string
	for _, table := range version.Tables {
		names = append(names, table.Collection())
	}
	return model.NoCollection.With("version %d has no collection %.80q; it has %s",
		s.Version, s.Collection, strings.Join(names, ", "))
}

// Unpublished returns the problem with using a version that the catalog lacks.
func Unpublished(catalog *schema.Catalog, version uint32) *model.Problem {
	if catalog.Head() == 0 {
		return model.Unpublished.With("no version is published yet: run `shapeshift migrate publish`")
	}
	return model.Unpublished.With("version %d is not published; the newest is %d", version, catalog.Head())
}

// Republished returns the problem with calling as a version whose number now stands for another schema.
func Republished(version uint32) *model.Problem {
	return model.Restored.With("version %d does not have the fingerprint that you gave: "+
		"the cluster has lost that version, and published another under its number", version)
}

// Retired returns the problem with calling as a version that is retired.
func Retired(catalog *schema.Catalog, version uint32) *model.Problem {
	return model.UpgradeRequired.With("version %d is retired; the newest is %d", version, catalog.Head())
}

func (s *scene) cursor(position uint64) *model.Cursor {
	return &model.Cursor{Position: position, Epoch: s.Epoch, Time: s.TimeAt(position), Catalog: s.t.Catalog().Revision()}
}
