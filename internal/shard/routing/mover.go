package routing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// unfinishedPoll is how often a leader looks for moves that nobody is carrying, and carryTimeout how long it then tries one.
	unfinishedPoll, carryTimeout = 250 * time.Millisecond, time.Minute
)

var (
	moveMethod   = lead.Method[moveOrder, moveAnswer]{Name: "move"}
	acceptMethod = lead.Method[delivery, acceptance]{Name: "accept a move"}
	holdMethod   = lead.Method[bool, struct{}]{Name: "hold moves"}
)

// A moveOrder is a [Move], or else a fetch.
type moveOrder struct {
	From, To, Subject string
	Claims            []byte
	Admin, Metered    bool
	Seen, Key         uint64
	CutOff, IsFetch   bool
	// Addresses has the record of a move. Of a fetch it has the parent and then the children, with their homes.
	Addresses []byte
	// HasPairs says that a fetch has a parent before each child.
	HasPairs bool `json:",omitempty"`
	// Queued is nil unless an edit asks for the move.
	Queued *queuedMove `json:",omitempty"`
}

func (o *moveOrder) request() move.Request {
	return move.Request{Subject: o.Subject, To: o.To, Key: o.Key}
}

type moveAnswer struct {
	Departure
	Obstacle             move.Obstacle
	Refusal              *lens.Error
	IsMissing, HasParent bool
	Records, Bytes       int
	// IsOutdated says that a queued move's record has left since it was found or changed since it was tried, or that its edit has a verdict.
	IsOutdated bool `json:",omitempty"`
}

type delivery struct {
	To     string
	Parcel []byte
}

type acceptance struct {
	move.Reply
	// IsBehind says that nothing was decided, since the destination lacks the parcel's catalog, or is in another epoch.
	IsBehind bool
	// Refusal says why the obstacle is [move.EditRefused]. It is nil if the edit could not be decided, or the reply is a repeat.
	Refusal *lens.Error `json:",omitempty"`
}

// A Mover carries out the moves from the shards that its node leads, and decides those to them. If it dies, the next leader's goes on.
type Mover struct {
	*Client
	decider *decide.Decider
	// fileQuota is the most bytes of files that a space may have, or 0.
	fileQuota uint64
	// NewYield returns what one step of a move yields by. Only tests replace it.
	NewYield func() func()

	turns      sync.Map // a space -> a channel that is closed when the node has stopped working on its move
	unfinished sync.Map // a space -> nothing, if it may have a move that is
	held       sync.Map // a shard -> the time until which it begins no move
	repaired   sync.Map // a shard -> its repairNote
}

// NewMover returns a mover that answers calls at once. It needs [Mover.Run].
func NewMover(c *Client, decider *decide.Decider, fileQuota uint64) *Mover {
	m := &Mover{Client: c, decider: decider, fileQuota: fileQuota, NewYield: func() func() { return new(pause.Yielder).Yield }}
	moveMethod.Handle(c.leader, m.move)
	acceptMethod.Handle(c.leader, m.accept)
	noticesMethod.Handle(c.leader, m.receiveNotices)
	mendMethod.Handle(c.leader, m.mend)
	auditMethod.Handle(c.leader, c.endAudit)
	holdMethod.Handle(c.leader, func(_ context.Context, shard uint32, hold bool) (none struct{}, _ error) {
		if m.held.Delete(shard); hold {
			m.held.Store(shard, time.Now().Add(HoldTime))
		}
		return none, nil
	})
	c.leader.SetGate(m.isRepaired)
	return m
}

// awaitTurn has the node work on one move of a space at a time.
func (m *Mover) awaitTurn(ctx context.Context, name string) (done func(), _ error) {
	for mine := make(chan struct{}); ; {
		other, isBusy := m.turns.LoadOrStore(name, mine)
		if !isBusy {
			return func() {
				m.turns.Delete(name)
				close(mine)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (m *Mover) isHeld(shard uint32) bool {
	until, ok := m.held.Load(shard)
	return ok && time.Now().Before(until.(time.Time))
}

// move carries out an order, after any move that its space has left unfinished.
func (m *Mover) move(ctx context.Context, shard uint32, order moveOrder) (answer moveAnswer, _ error) {
	for m.isHeld(shard) {
		if !m.Pause(ctx, movePoll) {
			return answer, ctx.Err()
		}
	}
	done, err := m.awaitTurn(ctx, order.From)
	if err != nil {
		return answer, err
	}
	defer done()
	for m.unfinished.Store(order.From, nil); ; {
		var parcel *move.Parcel
		var isOwn bool
		err := m.leader.Do(ctx, shard, order.From, func(tx *lead.Tx) (err error) {
			defer m.standBack(tx)()
			if parcel, answer = move.Pack(tx.View), (moveAnswer{}); parcel == nil {
				parcel, err = m.begin(shard, tx, &order, &answer)
				isOwn = true
			} else {
				isOwn = false
			}
			return err
		})
		if err == nil && parcel != nil {
			answer.Records, answer.Bytes = len(parcel.Travellers), parcel.Bytes
			var accepted acceptance
			answer.Departure, accepted, err = m.carry(ctx, shard, parcel)
			answer.Obstacle, answer.Refusal = accepted.Obstacle, accepted.Refusal
		}
		if err != nil {
			return answer, err
		} else if parcel == nil || isOwn && (answer.Left != 0 || obstacles[answer.Obstacle] != nil || answer.Obstacle == move.EditRefused) {
			m.unfinished.Delete(order.From)
			return answer, nil
		}
	}
}

// standBack has a step of a move yield to all other work, since one of a large family takes a core for tenths of a second (P17).
func (m *Mover) standBack(tx *lead.Tx) (stop func()) { return tx.YieldBy(m.NewYield()) }

// begin freezes what an order names. If it returns no parcel, the answer says why there is nothing to do.
func (m *Mover) begin(shard uint32, tx *lead.Tx, order *moveOrder, answer *moveAnswer) (parcel *move.Parcel, err error) {
	r := wire.NewReader(wire.Freeze(order.Addresses))
	addresses := move.ReadAddresses(&r)
	if r.Done() != nil || len(addresses) == 0 {
		return nil, wire.ErrMalformed
	}
	wanted := move.Move{To: order.To, Subject: order.Subject, Metered: order.Metered, Follows: !order.CutOff}
	var joins []uint64
	if order.HasPairs {
		addresses, joins = unbornOfPairs(tx.View, addresses, &wanted)
	} else if order.IsFetch {
		addresses = unborn(tx.View, addresses[0], addresses[1:], &wanted)
	} else {
		addresses, err = m.family(shard, tx, order, addresses[0].Key, answer)
	}
	if len(addresses) == 0 {
		return nil, err
	}
	if !order.IsFetch {
		answer.Refusal = refusalForHeld(tx.View, addresses)
		if answer.Refusal != nil {
			return nil, nil
		}
		order.request().Note(tx, addresses[0])
	}
	if parcel, answer.Obstacle = move.Freeze(tx, wanted, addresses); parcel != nil && joins != nil {
		move.Join(tx, joins)
	} else if parcel != nil && order.Queued != nil && len(order.Queued.Request) > 0 {
		move.Attach(tx, parcel, order.Queued.Request)
		files.Lend(tx, string(order.Queued.Body))
	}
	return parcel, nil
}

// refusalForHeld refuses to move records while a rule holds an edit to any of them. That would stay behind, and each space releases
// its own, so it could be released after a later one that the new space holds.
func refusalForHeld(v *space.View, family []lens.Address) *lens.Error {
	homes := make(map[lens.Key]string, len(family))
	for _, a := range family {
		homes[a.Key] = a.Home
	}
	for position := range decide.Held(v, 0) {
		kept := decide.KeptAt(v, position)
		if kept == nil || kept.Code != lens.RuleUndecided {
			continue
		}
		targets, hasHomes := program.TargetsOf(v.Translator(), kept)
		isMoving := func(a lens.Address) bool {
			home, hasID := homes[a.Key]
			return hasID && (!hasHomes || a.Home == home)
		}
		if slices.ContainsFunc(targets, isMoving) {
			return &lens.Error{Code: lens.RuleUndecided, Reason: fmt.Sprintf("the record cannot move while a rule holds an edit to it or to its children: "+
				"mend the rule, or have an admin apply the edit at position %d of %s (%s)", position, v.Name(), kept.Reason)}
		}
	}
	return nil
}

// unborn returns those of a parent's children whose seats are here with no record. They leave on the terms on which the parent did.
func unborn(v *space.View, parent lens.Address, children []lens.Address, wanted *move.Move) (here []lens.Address) {
	if s := seat.Read(v, parent.Key).Of(seat.Rebase(parent, "", v.Name()).Home); s.Left != 0 {
		wanted.Follows, wanted.Joins = s.Follows, s.Left
	}
	for _, child := range children {
		a := seat.Rebase(child, "", v.Name())
		s, record := seat.Read(v, a.Key).Of(a.Home), v.Record(a.Table, a.ID)
		if s.IsHere() && !s.Moved && !s.Erased && (record == nil || record.Home != a.Home) && !slices.Contains(here, a) {
			here = append(here, a)
		}
	}
	return here
}

// unbornOfPairs is unborn for children that each come after their parent. It also returns the [move.Move.Joins] of each. A move has one
// [move.Move.Follows], so it leaves out the children whose parents differ from the first in that.
func unbornOfPairs(v *space.View, pairs []lens.Address, wanted *move.Move) (here []lens.Address, joins []uint64) {
	follows, isTaken := wanted.Follows, map[lens.Address]bool{}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		terms := move.Move{Follows: follows}
		child := unborn(v, pairs[0], pairs[1:2], &terms)
		if len(child) > 0 && !isTaken[child[0]] && (here == nil || terms.Follows == wanted.Follows) {
			here, joins, isTaken[child[0]], wanted.Follows = append(here, child[0]), append(joins, terms.Joins), true, terms.Follows
		}
	}
	return here, joins
}

// family returns a record with all below it, if it may move.
func (m *Mover) family(shard uint32, tx *lead.Tx, order *moveOrder, key lens.Key, answer *moveAnswer) ([]lens.Address, error) {
	s, _ := seat.Read(tx.View, key).Owner()
	record := tx.Record(key.Table, key.ID)
	if s.Pointer == order.To && !s.Erased {
		if answer.Departure = (Departure{s.Left, s.Arrived}); order.CutOff {
			move.CutOff(tx, s.Left)
		}
		return nil, nil
	} else if order.request().WasUndone(tx.View, key, s) {
		past := seat.PastOf(tx.View, lens.Address{Key: key, Home: s.Home})
		answer.Departure = Departure{past.LastExit(order.From), past.LastExit(order.To)}
		return nil, nil
	} else if order.Queued != nil && order.Queued.isStopped(tx.View, order, key, s, answer) {
		return nil, nil
	} else if answer.IsMissing = !s.IsHere() || s.Erased || record.Deleted() || s.Stay > order.Seen; answer.IsMissing {
		return nil, nil
	} else if answer.HasParent = move.HasParent(tx.View, key.Table, record); answer.HasParent {
		return nil, nil
	} else if record == nil { // an entity that is only implied by the records that refer to it
		all := move.Below(tx.View, lens.Address{Key: key, Home: s.Home})
		if answer.IsMissing = len(all) == 1; answer.IsMissing {
			return nil, nil
		}
		return all, nil
	}
	verdict, err := m.decider.JudgeMove(shard, tx, decide.Caller{Claims: value.Raw(order.Claims), Admin: order.Admin}, key)
	if err != nil {
		return nil, err
	} else if verdict.Code != "" {
		answer.Refusal = &lens.Error{Code: verdict.Code, Reason: verdict.Reason}
		return nil, nil
	}
	family := move.Below(tx.View, lens.Address{Key: key, Home: record.Home})
	if answer.IsOutdated = order.Queued.isStale(tx.View, family); answer.IsOutdated {
		return nil, nil
	}
	family = order.Queued.withBirths(tx.View, family)
	return family, nil
}

// carry takes a frozen parcel through the last two steps. If it gives neither a departure nor an obstacle, it has only got further.
func (m *Mover) carry(ctx context.Context, shard uint32, parcel *move.Parcel) (done Departure, _ acceptance, _ error) {
	answer, err := Call(ctx, m.Client, parcel.To, acceptMethod, delivery{parcel.To, parcel.Encode()})
	if err != nil {
		return done, acceptance{}, err
	} else if answer.IsBehind || answer.Obstacle == move.StillLeaving {
		if err = m.inform(ctx, m.Of(parcel.To), parcel.Revision); err == nil && !m.Pause(ctx, movePoll) {
			err = ctx.Err()
		}
		return done, acceptance{}, err
	}
	var ordering decide.Ordering
	err = m.leader.DoRegardless(ctx, shard, parcel.From, func(tx *lead.Tx) error {
		defer m.standBack(tx)()
		if done = (Departure{}); tx.Epoch() == parcel.Epoch { // otherwise the destination may since have lost its reply
			done = Departure{move.Finish(tx, answer.Reply), answer.Arrived}
			ordering = decide.Farewell(tx, parcel.Seats())
		}
		return nil
	})
	m.decider.FollowUp(shard, ordering)
	return done, answer, err
}

// errEditRefused ends the transaction of an arrival whose edit has not been applied.
var errEditRefused = errors.New("the edit of a move was not applied")

// accept decides a move. One whose edit is not applied is taken back before it is committed, and is then refused.
func (m *Mover) accept(ctx context.Context, shard uint32, d delivery) (acceptance, error) {
	answer, err := m.acceptUnless(ctx, shard, d, move.None)
	if refusal := answer.Refusal; errors.Is(err, errEditRefused) {
		if answer, err = m.acceptUnless(ctx, shard, d, move.EditRefused); answer.Obstacle == move.EditRefused {
			answer.Refusal = refusal
		}
	}
	return answer, err
}

// acceptUnless makes one transaction that decides a move. It refuses it for any objection that is known already.
func (m *Mover) acceptUnless(ctx context.Context, shard uint32, d delivery, known move.Obstacle) (answer acceptance, _ error) {
	var arrived *move.Parcel
	var ordering decide.Ordering
	var edit decide.Arrival
	err := m.leader.DoRegardless(ctx, shard, d.To, func(tx *lead.Tx) error {
		defer m.standBack(tx)()
		parcel, err := move.DecodeParcel(d.Parcel)
		if answer, arrived = (acceptance{IsBehind: parcel.Epoch != tx.Epoch() || parcel.Revision > tx.Facts().Revision()}), nil; err != nil || answer.IsBehind {
			return err
		}
		objection, isNew := known, false
		if tx.Quarantined() {
			objection = move.Quarantined
		} else if parcel.HasRecords() && m.decider.IsFull(shard, tx, parcel.Subject, parcel.Metered) || !files.HasRoom(tx.View, parcel.Files(), m.fileQuota) {
			objection = move.OverQuota
		}
		if answer.Reply, isNew = move.Accept(tx, parcel, objection); isNew {
			arrived, ordering = parcel, m.decider.Welcome(tx, parcel.Keys())
		}
		if isNew && len(parcel.Edit) > 0 {
			if edit, err = m.decider.Arrive(shard, tx, parcel.Edit); err == nil && !edit.IsApplied {
				answer.Refusal, err = edit.Refusal, errEditRefused
			}
		}
		return err
	})
	if err == nil && arrived != nil {
		m.decider.Charge(shard, arrived.Subject, len(arrived.Travellers), arrived.Bytes)
		m.decider.FollowUp(shard, ordering)
		m.decider.NoteArrival(shard, edit)
	}
	return answer, err
}

// readLeaving returns the spaces that have an unfinished move.
var readLeaving = query.Read[struct{}, []string]{Name: "spaces with moves", Run: func(r *space.Reader, _ struct{}) ([]string, error) {
	return slices.Collect(r.SpacesWith(move.LeavingRows)), nil
}}

// Run finishes the moves that have been left in the shards that this node leads, and repairs those after an unsafe recovery, until ctx ends.
func (m *Mover) Run(ctx context.Context, logger *slog.Logger) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { m.runRepairs(ctx, logger) })
	running.Go(func() { m.runNotices(ctx, logger) })
	for searched := map[shardInEpoch]bool{}; pause.For(ctx, unfinishedPoll); {
		for _, name := range m.searchAll(ctx, readLeaving, searched, func(uint32) bool { return false }) {
			m.unfinished.Store(name, nil)
		}
		for key := range m.unfinished.Range {
			name := key.(string)
			if _, isBusy := m.turns.Load(name); !isBusy {
				running.Go(func() {
					if err := m.Finish(ctx, name); err != nil && ctx.Err() == nil {
						logger.Debug("a move will be tried again", "space", name, "error", err)
					}
				})
			}
		}
	}
}

// searchAll returns the spaces that a read finds in the shards which this node leads. A new leader reads a shard as it is now, and so
// does one that has news of it. Otherwise a cheaper and older view will do, since it is only for work that has failed once, or that
// another node began while it led the shard between two polls.
func (m *Mover) searchAll(ctx context.Context, read query.Read[struct{}, []string], searched map[shardInEpoch]bool, hasNews func(shard uint32) bool) (all []string) {
	for shard := range uint32(m.Count()) {
		if now := m.now(shard); !m.node.Leads(shard) {
			delete(searched, now)
		} else {
			names, err := m.search(ctx, shard, read, !hasNews(shard) && searched[now])
			all, searched[now] = append(all, names...), err == nil
		}
	}
	return all
}

func (m *Mover) search(ctx context.Context, shard uint32, read query.Read[struct{}, []string], hasSearched bool) (names []string, err error) {
	if hasSearched {
		err = m.leader.Replica(shard).ReadStored(func(r *space.Reader) (err error) {
			names, err = read.Run(r, struct{}{})
			return err
		})
	} else {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		names, err = Ask(ctx, m.Client, shard, read, struct{}{})
	}
	return names, err
}

// Finish carries a space's move to its end, if it has one.
func (m *Mover) Finish(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, carryTimeout)
	defer cancel()
	done, err := m.awaitTurn(ctx, name)
	if err != nil {
		return err
	}
	defer done()
	for shard := m.Of(name); err == nil; {
		var parcel *move.Parcel
		err = m.leader.DoRegardless(ctx, shard, name, func(tx *lead.Tx) error {
			parcel = move.Pack(tx.View)
			return nil
		})
		if err == nil && parcel == nil || space.Is(err, cluster.ErrNotLeader) && !m.node.Leads(shard) {
			m.unfinished.Delete(name)
			return nil
		} else if err == nil {
			_, _, err = m.carry(ctx, shard, parcel)
		}
	}
	return err
}
