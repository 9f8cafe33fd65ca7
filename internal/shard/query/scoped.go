package query

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Part is what a pull has besides, if its token holds only a part of the space. Such a pull is another kind of query,
// which a node of release 0.3 refuses.
type Part struct {
	Claims value.Raw
	// Mark is the one that goes with the device's cursor, or 0.
	Mark uint64
}

// Interests are hashes of a device's labels and of its name, four bytes for each.
type Interests string

func interestsOf(hashes []uint32) Interests {
	b := make([]byte, 0, 4*len(hashes))
	for _, hash := range hashes {
		b = binary.BigEndian.AppendUint32(b, hash)
	}
	return Interests(wire.Freeze(b))
}

// All ranges over the hashes.
func (in Interests) All(yield func(uint32) bool) {
	for ; len(in) >= 4 && yield(binary.BigEndian.Uint32([]byte(in[:4]))); in = in[4:] {
	}
}

// pullPart answers a pull of a scope. Nobody pays for keeping the index, which all the space's devices share.
func (s *Server) pullPart(replica *space.Replica, p *Pull) (encoded []byte, _ error) {
	err := s.Scopes.Read(replica, p.Space, func(v *space.View, x *scope.Index) func() error {
		q := &scope.Request{
			Claims: p.Part.Claims, Subject: p.Subject, Author: p.Author, Cursor: p.Cursor, Mark: p.Part.Mark, Resume: p.Resume, Sliced: p.Sliced,
			IsTimed: p.Lone || p.TimedSince != 0,
		}
		forked, unsure := checkCursor(v, p)
		if q.IsUnchecked = unsure; p.Snapshot {
			q.Mark = 0
		}
		if p.Lone {
			q.Opening = s.opening
		}
		watch := pause.StartStopwatch()
		plan := x.Plan(v, q)
		planning := watch.Work(0)
		return func() error {
			return s.charging(v.Reader, p.Payer, planning, func() int {
				encoded = s.sendPart(v, p, plan, forked)
				return len(encoded)
			})
		}
	})
	return encoded, err
}

func (s *Server) sendPart(v *space.View, p *Pull, plan *scope.Plan, forked bool) []byte {
	answer := Pulled{Revision: v.Facts().Revision(), Head: v.Head(), Forked: forked, Cursor: p.Cursor, Move: move.Leaving(v).Number}
	if answer.IsStranger = p.MayWrite && !decide.HadMet(v, p.Subject, v.Head()+1); forked {
		return answer.appendTo(nil)
	}
	answer.DueLeases = string(decide.DueLeases(v, p.Subject, plan.LeaseKeys(), time.Now()))
	sent := s.pinnedPart(v, p, plan)
	answer.Cursor, answer.Resume, answer.Mark, answer.Interests = sent.Cursor, sent.Resume, sent.Mark, interestsOf(sent.Interests)
	endsDownload := sent.IsDownload && sent.Resume == ""
	answer.HasMoves = (sent.HasDrops || endsDownload && p.Cursor != 0) && hasMoves(v)
	if endsDownload && p.WantsTime {
		answer.AsOf = v.TimeAt(answer.Cursor)
	}
	return answer.appendTo(sent.Frames)
}

// pinnedPart gives a sliced pull the answer that it had before. Any edit in the space changes the bytes of a new one, so a device
// whose connections are shorter than a frame would otherwise never have all of it (P13).
func (s *Server) pinnedPart(v *space.View, p *Pull, plan *scope.Plan) scope.Answer {
	if !p.Sliced {
		return plan.Send(v)
	} else if pinned := s.pins.find(v, p); pinned != nil {
		sent := *pinned.part
		sent.Frames = []byte(pinned.frames)
		return sent
	}
	sent := plan.Send(v)
	if kept := sent; len(sent.Frames) > 0 {
		kept.Frames = nil
		s.pins.keep(v, p, &pin{frames: string(sent.Frames), part: &kept})
	}
	return sent
}

// charging has a subject pay for the work of a read that is done, for the rest, and for the bytes of its answer.
func (s *Server) charging(r *space.Reader, payer string, done time.Duration, work func() (bytes int)) error {
	if payer == "" {
		work()
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), turnWait)
	defer cancel()
	account := s.budget.Open(payer)
	defer account.Close()
	account.Spend(done)
	meter, err := account.Meter(ctx)
	if err != nil {
		return err
	}
	defer meter.Stop()
	r.ChargeTo(meter)
	return meter.Answer(work())
}

// News says for which devices with a part of a space its log has something after a position.
type News struct {
	Revision, Head uint64
	// ForAll says that it may have for any. Otherwise it has only for those that share one of Interests.
	ForAll    bool
	Interests Interests
}

// NewsQuery encodes that question for a shard.
func NewsQuery(name string, after uint64) []byte {
	return wire.AppendUint(wire.AppendString([]byte{queryNews}, name), after)
}

// PrepareQuery asks a replica to be ready to serve the parts of a space: see [scope.Pool.Prepare]. The answer is empty.
func PrepareQuery(name string) []byte { return wire.AppendString([]byte{queryPrepare}, name) }

// DecodeNews decodes the answer, which it keeps.
func DecodeNews(encoded []byte) (News, error) {
	r := wire.NewReader(wire.Freeze(encoded))
	n := News{r.Uint(), r.Uint(), r.Bool(), Interests(r.Text())}
	return n, r.End()
}

// predatesAmendment reports whether a position is from before the last amendment. Every device then needs a later one, whatever its part:
// only its cursor tells the server that its next edits were made through the new lenses.
func predatesAmendment(v *space.View, position uint64) bool {
	amendment := v.Facts().Resolver.LastAmendment()
	return amendment != 0 && v.RevisionAt(lens.Cursor{Epoch: v.Epoch(), Position: position}, v.Epoch()) < amendment
}

func (s *Server) news(replica *space.Replica, name string, after uint64) (encoded []byte, _ error) {
	err := s.Scopes.Read(replica, name, func(v *space.View, x *scope.Index) func() error {
		hashes, forAll := x.News(after)
		forAll = forAll || predatesAmendment(v, after)
		encoded = wire.AppendBool(wire.AppendUint(wire.AppendUint(nil, v.Facts().Revision()), v.Head()), forAll)
		encoded = wire.AppendString(encoded, string(interestsOf(hashes)))
		return func() error { return nil }
	})
	return encoded, err
}
