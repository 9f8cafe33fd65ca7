// Package erasure takes the values of records and fields out of a cluster. docs/erasure.md is the guide, and journal/erasing-by-address.md
// has the reasons.
//
// An erasure names an address, which never changes, so it need not follow a record's past:
//
//  1. The space that has the seat marks it as erased, with those below it, and announces that in its log (mark.go). From then on no
//     read shows the record, it cannot move, and edits lose their values for it before they are stored.
//  2. Every other space that has a row for the address marks it too (tell.go).
//  3. Each space that has marked something searches its log and its kept edits, and blanks what it finds (clean.go, blank.go, drafts.go).
//     A field starts here, since the catalog is its mark.
//  4. The call returns once no shard has any of that left to do (confirm.go).
//  5. Each node compacts its tables (compact.go).
//
// Each step leaves a row that says what is still to do, so the next leader goes on from there.
package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	// pollShare is how often a leader looks for unfinished erasures, as a share of [Config.Within].
	pollShare = 360
	// rest is the pause before a step that has met a move or a fold is tried again.
	rest = 20 * time.Millisecond
	// turnTime is how long a leader works on one space before it gives the others a turn.
	turnTime = 5 * time.Minute
)

// Config describes one node's part in erasure.
type Config struct {
	Cluster *cluster.Node
	Shards  *routing.Client
	Leader  *lead.Leader
	Upkeep  *upkeep.Upkeep
	Files   *files.Service
	// Within is how soon after an erasure the node's files must be rid of the values.
	Within time.Duration
	// Retention is how long a silent device may still be expected back.
	Retention time.Duration
	Logger    *slog.Logger
}

// An Eraser begins erasures, and finishes those of the shards that its node leads. It is safe for concurrent use.
type Eraser struct {
	Config
	turns turns
}

var finishMethod = lead.Method[string, progress]{Name: "finish erasures"}

// progress names the spaces to which one has given something to do: those that have marked its erasures, and the sources of its files.
type progress struct{ Marked, Sources []string }

// New returns an eraser that answers other nodes at once. It needs [Eraser.Run] and [Eraser.Compact], and every store needs [Reads].
func New(config Config) *Eraser {
	e := &Eraser{Config: config}
	e.Shards.LearnErasures = e.learnErasures
	askSeatsMethod.Handle(e.Leader, func(ctx context.Context, shard uint32, name string) (struct{}, error) {
		return struct{}{}, (&site{e, ctx, shard, name}).askSeats()
	})
	orderMethod.Handle(e.Leader, e.takeOrder)
	markMethod.Handle(e.Leader, e.takeNotice)
	retellMethod.Handle(e.Leader, e.tellAgain)
	holdsBackMethod.Handle(e.Leader, func(_ context.Context, shard uint32, _ struct{}) (bool, error) {
		return e.Cluster.HoldsBack(shard), nil
	})
	finishMethod.Handle(e.Leader, func(ctx context.Context, shard uint32, name string) (progress, error) {
		marked, err := e.finish(ctx, shard, name)
		return progress{marked, e.Files.TakeSentenced(name)}, err // which has those of the background work too
	})
	return e
}

// An Origin says how much an erasure knew.
type Origin = erase.Origin

// An Order asks for a record to be erased, with all below it.
type Order struct {
	Space  string
	Record lens.Key
	// Home is that of the record's address. If it is empty, the order is for the record to which the id belongs in the space.
	Home    string
	Subject string
	// Reserve erases an id of which there is no trace, and a record whose items are also in the history of another.
	Reserve bool
	// Patient refuses the order while devices may have yet to send again what the cluster has lost: see absent.go.
	Patient bool `json:",omitempty"`
	// Childless refuses a record that has a child, or one of the items that an [erase.Erasure] has Spared.
	Childless bool
	Spared    []string
	// Repeats is the origin of the erasure that the order repeats after a restore, if it does.
	Repeats Origin `json:",omitzero"`
	// Succeeds is the home of a record that had the address before, and is to be spared: see converted.go.
	Succeeds string `json:",omitempty"`
	// OnlyUnborn spares an address that has a record.
	OnlyUnborn bool
	// CheckedGifts is how many items that the records have had from others have been looked into.
	CheckedGifts int
	// From is the space whose pointers have led to this one, if any have.
	From string `json:",omitempty"`
}

// ErrUnknown says that a space has no trace of the record that was to be erased.
var ErrUnknown = errors.New("the space has no such record, and no trace of one")

// A Refusal says why an erasure has not begun. If it IsErased, it says what the erasure has left.
type Refusal struct {
	Reason   string
	IsErased bool
	// IsEarly says that only the patience of the order stands against it.
	IsEarly bool `json:",omitempty"`
}

func (r *Refusal) Error() string { return r.Reason }

// Erase returns once no record, log or kept edit has the values, and their files are deleted. It gives the spaces in which it has
// taken effect. After any error but [ErrUnknown] and a [*Refusal], the erasure may yet be finished. To ask again is safe.
func (e *Eraser) Erase(ctx context.Context, order Order) (spaces []string, _ error) {
	if err := e.refuseForOldLeaders(ctx, order); err != nil {
		return nil, err
	}
	if !order.Childless { // a repeat's hour has begun
		if err := e.AwaitCopies(ctx); err != nil {
			return nil, err
		}
	}
	if home, err := e.formerHome(ctx, &order); err != nil {
		return nil, err
	} else if home != "" {
		former := order
		former.Space, former.Home = home, home
		if spaces, err = e.erase(ctx, former); err != nil {
			return spaces, err
		}
	}
	more, err := e.erase(ctx, order)
	return appendNew(spaces, more...), err
}

func (e *Eraser) erase(ctx context.Context, order Order) (spaces []string, _ error) {
	var giver string
	answer, err := e.send(ctx, &order)
	for ; err == nil && answer.Gifts != nil; answer, err = e.send(ctx, &order) {
		if giver, err = e.findGiver(ctx, order.Space, *answer.Gifts); err != nil {
			return nil, err
		} else if order.CheckedGifts = len(answer.Gifts.Items); giver != "" && !order.Reserve {
			return nil, &Refusal{Reason: "one of its items is also in the history of a record that had it before, " + giver +
				": erase that one first, or pass reserve to erase all but those values"}
		}
	}
	switch {
	case err != nil:
		return nil, err
	case answer.IsUnknown:
		return nil, ErrUnknown
	case answer.Refusal != nil:
		return nil, answer.Refusal
	}
	noting := e.note(ctx, order)
	spaces, err = e.finishAll(ctx, order, answer.Marked)
	if err == nil && noting != nil { // a full store may have room by now
		noting = e.note(ctx, order)
	}
	if err = cmp.Or(err, noting); err == nil && giver != "" {
		err = &Refusal{IsErased: true, Reason: "the earlier values of one of its items remain in the history of a record that had it before, " +
			giver + ": only an erasure of that one removes them"}
	}
	return spaces, err
}

// finishAll finishes an erasure in the space that has its seat, in each other that holds its record, and wherever those lead.
// It returns the spaces in which that was news. If the order has begun the erasure of a family, so it was in all that hold any of those,
// even if the leader's background work has told them first.
func (e *Eraser) finishAll(ctx context.Context, order Order, family []byte) (marked []string, _ error) {
	done, err := routing.Call(ctx, e.Shards, order.Space, finishMethod, order.Space)
	if err != nil {
		return nil, err
	}
	addresses, due := []lens.Address{{Key: order.Record, Home: order.Home}}, []string(nil)
	if family != nil {
		addresses = decodeAddresses(family)
	}
	for some := range slices.Chunk(addresses, addressesAtOnce) {
		holders, err := e.holdersOf(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, n := range holders {
			due = appendNew(due, n.Space)
		}
	}
	if slices.Sort(due); family != nil {
		marked = appendNew([]string{order.Space}, due...)
	}
	for finished := []string{order.Space}; err == nil; due = due[1:] {
		marked, due = appendNew(marked, done.Marked...), appendNew(due, slices.Concat(done.Marked, done.Sources)...)
		if len(due) == 0 {
			return marked, e.confirm(ctx, finished, family == nil)
		}
		finished = appendNew(finished, due[0])
		done, err = routing.Call(ctx, e.Shards, due[0], finishMethod, due[0])
	}
	return nil, err
}

// appendNew appends those of some names that a list lacks.
func appendNew(list []string, names ...string) []string {
	for _, name := range names {
		if !slices.Contains(list, name) {
			list = append(list, name)
		}
	}
	return list
}

// send takes an order to the seat of its record, and leaves it naming that space and the record's home.
func (e *Eraser) send(ctx context.Context, order *Order) (answer orderAnswer, err error) {
	for visited := []string(nil); ; {
		if answer, err = routing.Call(ctx, e.Shards, order.Space, orderMethod, *order); err != nil {
			return answer, err
		} else if order.Home = answer.Home; answer.Pointer == "" {
			return answer, nil
		} else if visited = append(visited, order.Space); slices.Contains(visited, answer.Pointer) && !pause.For(ctx, rest) {
			return answer, fmt.Errorf("the record is moving to another space: %w", ctx.Err())
		}
		if answer.Pointer != order.Space {
			order.From, order.Space = visited[0], answer.Pointer
		}
	}
}

// finish does all that is left to do in a space, and returns the others that have then marked something.
func (e *Eraser) finish(ctx context.Context, shard uint32, name string) (marked []string, _ error) {
	return e.turns.take(ctx, shard, name, (&site{e, ctx, shard, name}).finishDue)
}

func (s *site) finishDue() (marked []string, err error) {
	// A shard that cannot be told must not keep the values in this one.
	cleaning := s.clean()
	marked, err = s.tellOthers()
	err = cmp.Or(err, s.askSeats())
	return marked, cmp.Or(cleaning, err, s.Files.Erase(s.ctx, s.shard, s.name))
}

// Run finishes the erasures that have been left in the shards that this node leads, and erases fields there, until ctx ends.
func (e *Eraser) Run(ctx context.Context) {
	type state struct {
		loading uint64
		fields  int
		period  time.Time // so that new spaces are visited while their logs still show that they are young
	}
	for settled := map[uint32]state{}; pause.For(ctx, max(e.Within/pollShare, rest)); {
		for shard := range uint32(e.Shards.Count()) {
			facts := e.Leader.Replica(shard).Facts()
			if facts == nil || facts.Importing || !e.Leader.Leads(shard) {
				continue
			}
			now := state{facts.Loading, len(facts.Translator.Catalog().Erased()), time.Now().Truncate(max(e.Within, time.Hour))}
			if err := e.visit(ctx, shard, now.fields > 0 && settled[shard] != now); err == nil {
				settled[shard] = now
			} else if ctx.Err() == nil {
				e.Logger.Warn("an erasure is unfinished, and will be tried again", "shard", shard, "error", err)
			}
		}
	}
}

func (e *Eraser) visit(ctx context.Context, shard uint32, forFields bool) error {
	due, failure := e.Leader.SpacesWith(shard, erase.DueRows)
	if forFields && failure == nil {
		failure = e.Leader.Replica(shard).Read(func(r *space.Reader) error {
			for name := range r.Spaces("") {
				if len(newFields(r.Space(name))) > 0 {
					due = append(due, name)
				}
			}
			return nil
		})
	}
	for _, name := range due {
		turn, cancel := context.WithTimeout(ctx, turnTime)
		_, err := e.finish(turn, shard, name)
		cancel()
		failure = cmp.Or(failure, err) // one space's trouble must not hold up the others
	}
	return failure
}

// A site is a space that this node leads, for the length of one piece of work.
type site struct {
	*Eraser
	ctx   context.Context
	shard uint32
	name  string
}

func (s *site) do(work func(*lead.Tx)) error {
	return s.Leader.Do(s.ctx, s.shard, s.name, func(tx *lead.Tx) error {
		tx.SetUrgent()
		work(tx)
		return nil
	})
}

// read runs f on a snapshot, while the space goes on taking edits.
func (s *site) read(f func(*space.View)) error {
	return s.Leader.Replica(s.shard).ReadSpace(s.name, func(r *space.Reader) error {
		f(r.Space(s.name))
		return nil
	})
}
