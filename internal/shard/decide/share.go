package decide

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ShareMethod names the handler at a shard's leader that takes an encoded [Share], and gives a [ShareReply].
const ShareMethod = "share of edits"

// A Share is one shard's runs of a push that takes effect on several at once, as package lead describes. It is decided whole or not at
// all, since the other shards' runs lie between its own.
type Share struct {
	Request
	// Staging is empty for the last share. The arbiter of the others is the space of its first run.
	lead.Staging
	// Staged are the parts of the earlier shares, which take effect with the last.
	Staged []lead.Part
	// Least is 0 unless the sender can still cut the other shares short. The share may then end after so many runs, once it has had its time.
	Least int
}

// Encode returns the request for [ShareMethod].
func (s *Share) Encode() []byte {
	b := wire.AppendUint(wire.AppendBool(wire.AppendString(nil, s.Arbiter), s.IsOutOfOrder), s.Least)
	return append(wire.AppendList(b, s.Staged, (*lead.Part).Append), s.Request.Encode()...)
}

func (s *Share) decode(encoded []byte) error {
	r := wire.NewReader(wire.Freeze(encoded))
	if s.Arbiter, s.IsOutOfOrder, s.Least, s.Staged = r.Text(), r.Bool(), int(r.Uint32()), wire.ReadList(&r, (*lead.Part).Read); r.Err() != nil {
		return r.Err()
	} else if err := s.Request.decode(encoded[len(encoded)-len(r.Rest()):]); err != nil || len(s.Runs) > 0 {
		return err
	}
	return wire.ErrMalformed
}

// A ShareReply answers a [Share].
type ShareReply struct {
	// Reply has no outcomes unless the share has been decided, whole or as far as [Share.Least] allows.
	Reply
	// Clear is how many of the first runs could have been decided, if not all could.
	Clear int
	// Staged are the parts that the share has become.
	Staged []lead.Part
}

func (a *ShareReply) encode() []byte {
	return append(wire.AppendList(wire.AppendUint(nil, a.Clear), a.Staged, (*lead.Part).Append), a.Reply.encode()...)
}

// DecodeShareReply decodes the answer of [ShareMethod], and keeps the bytes.
func DecodeShareReply(encoded []byte) (a ShareReply, err error) {
	r := wire.NewReader(wire.Freeze(encoded))
	if a.Clear, a.Staged = int(r.Uint32()), wire.ReadList(&r, (*lead.Part).Read); r.Err() != nil {
		return a, r.Err()
	}
	a.Reply, err = DecodeReply(encoded[len(encoded)-len(r.Rest()):])
	return a, err
}

// errNotWhole keeps a pass that has stopped from being committed.
var errNotWhole = errors.New("the share cannot be decided whole")

func (d *Decider) answerShare(ctx context.Context, shard uint32, encoded []byte) ([]byte, error) {
	var s Share
	if err := s.decode(encoded); err != nil {
		return nil, err
	}
	reply, err := d.decideShare(ctx, shard, &s)
	if errors.Is(err, errNotWhole) {
		reply = ShareReply{Reply: Reply{Work: reply.Work}, Clear: len(reply.Outcomes) - 1}
	} else if stopFor(err) != NotStopped {
		reply = ShareReply{}
	} else if err != nil {
		return nil, err
	}
	return reply.encode(), nil
}

func (d *Decider) decideShare(ctx context.Context, shard uint32, s *Share) (reply ShareReply, err error) {
	p := s.planOf(s.Runs, maxPassSpaces)
	if p == nil {
		return reply, nil
	} else if len(p.steps) < len(s.Runs) {
		return ShareReply{Clear: len(p.steps)}, nil
	}
	s.IsGuest = p.isGuest
	p.isWhole, p.least, p.holdsStages = true, s.Least, len(s.Staged) > 0 || s.IsOutOfOrder
	reply.Reply, err = d.carryOut(ctx, shard, &s.Request, p, func(work func([]*lead.Tx) error) (err error) {
		if s.Arbiter != "" {
			reply.Staged, err = d.config.Leader.Stage(ctx, shard, p.spaces, s.Staging, work)
			return err
		}
		return d.config.Leader.DoAcross(ctx, shard, p.spaces, work)
	}, func(txs []*lead.Tx) bool { return s.Arbiter != "" || lead.Affirm(txs[0], s.Staged) })
	return reply, err
}
