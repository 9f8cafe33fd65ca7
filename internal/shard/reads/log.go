package reads

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An entry is one position of a log, with the change that holds it.
type entry struct {
	*wire.Entry
	change *wire.Change
}

func (e entry) position() uint64 { return e.Stamp.Position }

// frame returns the entry as a change of its own.
func (e entry) frame() []byte {
	alone, result, body := *e.change, e.Result, e.Body
	if result.Index > 0 {
		alone.Position, alone.Seq, alone.Skipped, result.Index = e.position(), e.Stamp.Op.Seq, 0, 0
	}
	if result.Code != "" {
		body = ""
	}
	alone.Edits, alone.Results = wire.MakeEdits(body), wire.PackResults(result)
	return wire.AppendFrame(nil, &alone)
}

var errEnough = errors.New("the reader wants no more entries")

// entries ranges over the log after a position, or over what is left of it. An entry is valid only until the next.
func (s *scene) entries(after uint64) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var decoded wire.Entry
		for change := range s.Log(after) {
			if s.use(0); s.stopped != nil {
				return
			}
			err := change.Each(nil, &decoded, func(e *wire.Entry) error {
				if e.Stamp.Position > after && !yield(entry{e, change}) {
					return errEnough
				}
				return nil
			})
			if err != nil {
				if err != errEnough {
					s.Unreadable(err)
				}
				return
			}
		}
	}
}

// origin gives an entry of the server's own the first version that has all its records.
func (e entry) origin() model.Origin {
	c := e.change
	origin := model.Origin{
		Position: e.position(), Time: timeOf(c.Time), Revision: c.Revision, Version: max(c.Version, 1),
		Subject: c.Subject, Author: c.Author, Launch: launchOf(c.Writer, c.Subject, c.Author, cmp.Or(c.Via, c.Space)), Seq: e.Stamp.Op.Seq,
		DeviceTime: (&lens.Stamp{Time: e.Time}).When(), Via: c.Via,
	}
	for i := range e.Effects {
		effect := &e.Effects[i]
		if c.IsOwn() {
			origin.Version = max(origin.Version, effect.Record.Table.Version())
		}
		switch effect.Kind {
		case lens.Put:
			origin.MovedFrom = cmp.Or(origin.MovedFrom, effect.Space)
		case lens.Drop:
			origin.MovedTo = cmp.Or(origin.MovedTo, effect.Space)
		}
	}
	return origin
}

// launchOf returns a writer's number if it is a device's, and 0 if it is a program's.
func launchOf(writer uint64, subject, author, space string) uint64 {
	if writer == program.Writer(subject, author, space) {
		return 0
	}
	return writer
}

func timeOf(unixMilli uint64) time.Time { return time.UnixMilli(int64(unixMilli)).UTC() }

// Log reads the log after After as it was written. Where that is trimmed it starts at the floor.
var Log = define("log", func(s *scene) (model.Log, *model.Problem) {
	page := model.Log{Edits: []model.Logged{}, Head: s.Head(), Floor: s.Floor()}
	room, through := s.budget(), s.After
	for at := range s.entries(s.After) {
		if room.spent() {
			page.Next = s.cursor(through)
			break
		}
		logged := Logged(s.t, at.change, at.Entry)
		for i := 0; s.Bases && i < len(at.Ops); i++ {
			logged.Ops[i].Base = s.t.Bases(at.change.Version, &at.Ops[i])
			room.grow(weigh(logged.Ops[i].Base))
		}
		if s.Frames {
			logged.Frame = at.frame()
			room.grow(len(logged.Frame))
		}
		if room.take(weighOps(logged.Ops)); at.Code != "" {
			if kept := decide.KeptAt(s.View, at.position()); kept != nil {
				logged.Rejection = new(s.describeKept(kept, &room))
			}
		}
		page.Edits, through = append(page.Edits, logged), at.position()
	}
	return page, nil
})

// Logged describes one entry of a change. An entry of the server's own has an op for each record that it puts or drops.
func Logged(t *lens.Translator, change *wire.Change, e *wire.Entry) model.Logged {
	logged := model.Logged{Origin: entry{e, change}.origin(), Status: model.Applied, Ops: []lens.NamedOp{}, Keep: keepOf(e.Ops)}
	if e.Code != "" {
		logged.Status = model.Rejected
	}
	for i := range e.Ops {
		logged.Ops, logged.Seen = append(logged.Ops, t.Describe(change.Version, &e.Ops[i])), max(logged.Seen, e.Ops[i].Seen.Cursor.Position)
	}
	for i := 0; change.IsOwn() && i < len(e.Effects); i++ {
		if op, ok := describeOwn(t, &e.Effects[i]); ok {
			logged.Ops = append(logged.Ops, op)
		}
	}
	return logged
}

// describeOwn names what the server has done to a record by itself, in the words of the version that made its collection.
func describeOwn(t *lens.Translator, e *lens.Effect) (_ lens.NamedOp, ok bool) {
	verb := map[lens.EffectKind]string{lens.Put: "arrive", lens.Drop: "purge", lens.Erase: "erase"}[e.Kind]
	if verb == "" || e.Record.Table == 0 || e.Record.ID == "" {
		return lens.NamedOp{}, false
	} else if isRepair(e) {
		verb = "repair"
	}
	named := t.Describe(e.Record.Table.Version(), &lens.Op{Address: e.Record})
	named.Op = verb
	return named, true
}

func isRepair(e *lens.Effect) bool { return e != nil && e.Kind == lens.Put && e.Space == "" }

// keepOf returns the settlement among some ops, or nil.
func keepOf(ops []lens.Op) *model.Keep {
	for i := range ops {
		if settle := ops[i].Settle; settle != nil {
			return program.KeepOf(ops[i].Key, settle)
		}
	}
	return nil
}
