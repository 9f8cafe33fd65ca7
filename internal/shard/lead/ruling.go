package lead

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A staged space's readers and writers all wait for its ruling, so a ruling must wait for nothing but a commit of the arbiter's shard.
// It is therefore a row of the arbiter's annex, and not of the arbiter, which may be busy for long or be staged itself. An annex has no
// queue. A ruling for a part and one against it may be computed at once, and the replicas install whichever comes first.
// journal/bugs/a-ruling-starves-behind-its-arbiter.md has the stall that this prevents.

var rulingRows = space.NewKind('v', "rulings on staged transactions") // a staged space -> an epoch, a revision, whether it takes effect

// rulingTime bounds one try to hear from an arbiter.
const rulingTime = 2 * time.Second

// Affirm has a transaction on their arbiter rule that some parts take effect. It reports false if one of them has been ruled out.
// If one is ruled out before the commit, the work runs again.
func Affirm(tx *Tx, parts []Part) bool {
	annex, err := tx.BeginAnnex()
	if err != nil {
		tx.Fail(err)
		return false
	}
	mayTakeEffect := !isAnyRuledOut(annex, parts)
	if tx.Fail(annex.Close()); mayTakeEffect {
		tx.affirmed = append(tx.affirmed, parts...)
	}
	return mayTakeEffect
}

// rulings returns the transaction on its annex that must be committed with one that has affirmed some parts.
func (tx *Tx) rulings() (*command.Transaction, error) {
	annex, err := tx.BeginAnnex()
	if err != nil {
		return nil, err
	} else if isAnyRuledOut(annex, tx.affirmed) {
		return nil, cmp.Or(annex.Close(), store.ErrStale)
	}
	for _, p := range tx.affirmed {
		if _, isRuled := rulingOn(annex.View, p); !isRuled {
			rule(annex, p, true)
		}
	}
	return annex.Finish()
}

func isAnyRuledOut(annex *space.Tx, parts []Part) bool {
	return slices.ContainsFunc(parts, func(p Part) bool {
		takesEffect, isRuled := rulingOn(annex.View, p)
		return p.Epoch != annex.Epoch() || isRuled && !takesEffect
	})
}

// rulingOn says what the arbiter has ruled on a part of its epoch. Once it has ruled on a later one, the answer can change nothing.
func rulingOn(annex *space.View, p Part) (takesEffect, isRuled bool) {
	annex.Decode(rulingRows, p.Space, func(r *wire.Reader) {
		epoch, revision, isFor := r.Uint(), r.Uint(), r.Bool()
		isRuled = epoch == p.Epoch && revision >= p.Revision
		takesEffect = isRuled && revision == p.Revision && isFor
	})
	return takesEffect, isRuled
}

func rule(annex *space.Tx, p Part, takesEffect bool) {
	annex.Put(rulingRows, p.Space, wire.Freeze(wire.AppendBool(wire.AppendUint(wire.AppendUint(nil, p.Epoch), p.Revision), takesEffect)))
}

type question struct {
	Arbiter string
	Part
}

var askRuling = Method[question, bool]{Name: "ruling on a stage"}

// answerRuling gives the arbiter's ruling on a part, which is against it unless there is one already.
func (l *Leader) answerRuling(_ context.Context, shard uint32, q question) (takesEffect bool, _ error) {
	annex, err := l.beginInEpoch(l.Replica(shard), spaceID{shard, store.AnnexOf(q.Arbiter)})
	if errors.Is(err, space.ErrMoved) {
		return l.frozenRuling(shard, q)
	} else if err != nil {
		return false, err
	}
	takesEffect, isRuled := rulingOn(annex.View, q.Part)
	if annex.Epoch() != q.Epoch {
		return false, cmp.Or(busyIfStale(annex.Close()), errEpochEnded)
	} else if isRuled { // which is final, however far behind this replica is
		return takesEffect, busyIfStale(annex.Close())
	}
	rule(annex, q.Part, false)
	return false, l.proposeRuling(shard, annex)
}

func (l *Leader) proposeRuling(shard uint32, tx *space.Tx) error {
	epoch := tx.Epoch()
	t, err := tx.Finish()
	if err == nil {
		p := proposalOf([]*command.Transaction{t})
		p.endsStage = true
		err = l.proposeAlone(shard, epoch, p)
	}
	return busyIfStale(err)
}

// frozenRuling is the ruling of an arbiter that a split has frozen, and that can write none. To have none is then final. A sender chooses
// the shard of its last share before it stages anything, and a split closes the arbiter here before any map names the new shard. So if it is
// not yet closed, that share can only come here, or to an earlier parent, and is refused. The new shard would rule against the part too.
func (l *Leader) frozenRuling(shard uint32, q question) (takesEffect bool, _ error) {
	replica := l.Replica(shard)
	own, err := l.beginInEpoch(replica, spaceID{shard, space.Own})
	if err != nil {
		return false, err
	} else if err := l.proposeRuling(shard, own); err != nil { // which writes nothing, but shows that the replica is current
		return false, err
	}
	annex := store.AnnexOf(q.Arbiter)
	err = replica.ReadSpace(annex, func(r *space.Reader) error {
		if r.Epoch() != q.Epoch {
			return errEpochEnded
		} else if !r.Facts().Bounds.Reached(command.Frozen, annex) { // the replica has been replaced meanwhile
			return cluster.ErrBusy
		} else if r.Facts().Bounds.Reached(command.Closed, annex) {
			return space.ErrMoved
		}
		takesEffect, _ = rulingOn(r.Space(annex), q.Part)
		return nil
	})
	return takesEffect, err
}

var errEpochEnded = errors.New("the epoch in which the edits were staged has ended")

// A Router has work done at the shard that holds a space, and again at the next if the space turns out to have moved.
type Router func(ctx context.Context, name string, work func(shard uint32) error) error

// SetRouter tells the leader how to reach arbiters. Until then, it releases only the parts that it is told the ruling on.
func (l *Leader) SetRouter(router Router) { l.router.Store(&router) }

func (l *Leader) ask(ctx context.Context, arbiter string, p Part) (takesEffect bool, _ error) {
	router := l.router.Load()
	if router == nil {
		return false, cluster.ErrBusy
	}
	ctx, cancel := context.WithTimeout(ctx, rulingTime)
	defer cancel()
	err := (*router)(ctx, arbiter, func(shard uint32) (err error) {
		takesEffect, err = askRuling.Call(ctx, l, shard, question{arbiter, p})
		return err
	})
	if err != nil { // whatever it is, it is not about the caller's own space
		return false, fmt.Errorf("%w: %s waits for a ruling of %s: %s", cluster.ErrBusy, p.Space, arbiter, err.Error())
	}
	return takesEffect, nil
}
