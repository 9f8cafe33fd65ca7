package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// erasurePoll is how often a node looks for erasures that nobody is carrying on with.
	erasurePoll = time.Second
	// erasureTimeout is how long it tries one before it gives the others a turn.
	erasureTimeout = 5 * time.Minute
	// It gives them a turn sooner if it has announced so many rounds of files, since late edits can keep adding to those.
	erasureRounds = 16
	// erasureRest is the pause before a plan is read again, when it must wait for a move or for a replica.
	erasureRest = 50 * time.Millisecond
	// holdersAsked is the most records or items in one question about former holders.
	holdersAsked = 1 << 14
)

// ErrUnknownRecord says that a space has no trace of the record that was to be erased.
var ErrUnknownRecord = errors.New("the space has no such record, and no trace of one")

// ErrTrailLost says that an erasure has followed a record to a space which no longer knows what became of it.
var ErrTrailLost = errors.New("the record has moved, and has since expired or moved on so long ago that it cannot be followed: name the last space that had it")

// ErrHasChild says that an erasure which was to take one record would take another too.
var ErrHasChild = errors.New("it has a child that would go with it")

// ErrItemElsewhere says that an erasure would leave some values of a record's items, and so has not begun.
var ErrItemElsewhere = errors.New("one of its items is also in the history of a record that had it before")

// ErrItemLeft says that an erasure has been carried out, and has left some such values.
var ErrItemLeft = errors.New("the earlier values of one of its items remain in the history of a record that had it before")

// Erase erases a record, with all below it, in the space where it now is and in each where it has been. It returns the
// spaces in which it found something to do. With reserve, an id of which there is no trace is erased too, so that no
// edit can create it, and it fails with [ErrItemLeft] in place of [ErrItemElsewhere].
//
// After any error but those above, the erasure may yet be finished. To ask again is safe.
func (c *Client) Erase(ctx context.Context, name string, record wire.Key, subject string, reserve bool) (spaces []string, err error) {
	return c.eraseAsAsked(ctx, space.ErasureQuestion{Space: name, Root: record}, subject, reserve)
}

// EraseChildless is [Client.Erase], but does nothing and fails with [ErrHasChild] if the record has a child as it begins,
// or one of the items that a [space.ListedErasure] has spared.
func (c *Client) EraseChildless(ctx context.Context, name string, record wire.Key, subject string, reserve bool, spared []string) (spaces []string, err error) {
	return c.eraseAsAsked(ctx, space.ErasureQuestion{Space: name, Root: record, Childless: true, Spared: spared}, subject, reserve)
}

func (c *Client) eraseAsAsked(ctx context.Context, q space.ErasureQuestion, subject string, reserve bool) (spaces []string, err error) {
	e := eraser{Client: c, plan: c.planErasure, subject: subject, reserve: reserve, wholly: !reserve, forLost: reserve}
	if err = e.run(ctx, q); err == nil { // it may have been given an item since it was asked about
		err = e.findHolder(ctx, q.Root, ErrItemLeft, "only an erasure of that one removes them")
	}
	return e.spaces, err
}

// findHolder fails with a reason and some advice if a record that stays, in any space, has had an item of one that goes with a root.
func (e *eraser) findHolder(ctx context.Context, root wire.Key, reason error, advice string) error {
	return e.followItems(ctx, space.FindHolder, space.HolderQuestion{Space: e.home, Root: root}, func(name string, answer space.HolderAnswer) error {
		if answer.Holder.ID == "" {
			return nil
		}
		return e.refuseFor(ctx, name, answer, reason, advice)
	})
}

// eraseFormerItems erases, in every space where other records have had some items, the edits that name them as they then were.
func (e *eraser) eraseFormerItems(ctx context.Context, name string, items []space.HeldItem) error {
	return e.followItems(ctx, space.TraceItems, space.HolderQuestion{Space: name, Items: items}, func(name string, answer space.HolderAnswer) error {
		q := space.ErasureQuestion{Space: name, Resume: true}
		for _, item := range answer.Items {
			q.Items = append(q.Items, item.Hash, item.Mark())
		}
		if q.Items == nil {
			return nil
		}
		return (&eraser{Client: e.Client, plan: e.plan, subject: e.subject}).run(ctx, q)
	})
}

// followItems asks a space about some items, and then each space to which its answer leads, until visit fails.
func (e *eraser) followItems(ctx context.Context, read space.Read[space.HolderQuestion, space.HolderAnswer], first space.HolderQuestion,
	visit func(name string, answer space.HolderAnswer) error) error {
	type step struct {
		space, next string
		item        space.HeldItem
	}
	asked := map[step]bool{}
	for due := []space.HolderQuestion{first}; len(due) > 0 && e.Translator().ExtractsItems(); due = due[1:] {
		name := due[0].Space
		answer, err := AskAbout(ctx, e.Client, name, read, due[0])
		if err != nil {
			return err
		} else if err := visit(name, answer); err != nil {
			return err
		}
		ask := func(q space.HolderQuestion, items []space.HeldItem) {
			var fresh []space.HeldItem
			for _, item := range items {
				if s := (step{q.Space, q.Next, item}); !asked[s] {
					fresh, asked[s] = append(fresh, item), true
				}
			}
			for q.Items = range slices.Chunk(fresh, holdersAsked) {
				due = append(due, q)
			}
		}
		for _, source := range answer.Sources {
			ask(space.HolderQuestion{Space: source, Next: name, GivenOn: answer.GivenOn, Identities: answer.Identities}, answer.Items)
		}
		for later, items := range answer.Onward {
			ask(space.HolderQuestion{Space: later, Onward: true}, items)
		}
	}
	return nil
}

// refuseFor names a holder that a space has found, in the last space to which it can be followed.
func (e *eraser) refuseFor(ctx context.Context, found string, answer space.HolderAnswer, reason error, advice string) (err error) {
	name := found
	for answer.Went.To != "" {
		name = answer.Went.To
		if answer, err = AskAbout(ctx, e.Client, name, space.FindHolder, space.HolderQuestion{Space: name, Root: answer.Holder, Arrived: answer.Went.Arrived}); err != nil {
			return err
		}
	}
	if answer.Reused {
		name, advice = name+", where its id is now another record's", "to erase that id would take both, so only reserve spares the other"
	} else if name != found {
		name += ", to which it has moved from " + found
	}
	return fmt.Errorf("%w, %s in %s: %s", reason, e.describe(answer.Holder), name, advice)
}

type eraser struct {
	*Client
	plan    func(context.Context, space.ErasureQuestion) (space.ErasurePlan, error) // a test moves records between its calls
	subject string
	reserve bool
	forLost bool   // see [space.ErasurePlan.Reserves]
	wholly  bool   // it must not begin if it would fail with [ErrItemLeft]
	home    string // the space to which it has followed the root
	spaces  []string
	waiting []string // the spaces whose steps go on once those of the present one are done
	done    []doneErasure
}

// A doneErasure is one that needs only to be closed.
type doneErasure struct {
	space string
	close []byte
}

// run carries out an erasure, and closes it in no space until it is done in all. If a record has been in one space twice, each of
// two spaces comes before the other. A caller who found the erasure closed in one would not wait for the other.
func (e *eraser) run(ctx context.Context, q space.ErasureQuestion) error {
	err := e.erase(ctx, q)
	for i := 0; i < len(e.done) && err == nil; i++ {
		_, err = e.proposeAbout(ctx, e.done[i].space, e.done[i].close)
	}
	return err
}

func (c *Client) planErasure(ctx context.Context, q space.ErasureQuestion) (space.ErasurePlan, error) {
	return AskAbout(ctx, c, q.Space, space.PlanErasure, q)
}

// erase takes one space through the steps of an erasure, from whichever it has reached.
func (e *eraser) erase(ctx context.Context, q space.ErasureQuestion) error {
	rounds, isDone := 0, slices.ContainsFunc(e.done, func(d doneErasure) bool { return d.space == q.Space })
	for mine, erasedElsewhere := !isDone && !slices.Contains(e.waiting, q.Space), uint64(0); ; {
		plan, err := e.plan(ctx, q)
		if err != nil {
			return err
		}
		if q.After == 0 && !plan.Absent {
			q.After = plan.Head // so that it is this record which is followed, if it leaves now
		}
		if q.Next == "" {
			e.home = q.Space
		}
		var command []byte
		switch open := &plan.Open; {
		case plan.Lost:
			return ErrTrailLost
		case plan.Child.ID != "":
			return fmt.Errorf("%w, %s in %s: give that another parent, or erase it first", ErrHasChild, e.describe(plan.Child), q.Space)
		case plan.Unsure:
			return fmt.Errorf("%w, if the item %.80q in %s, or another whose id is derived, is one that it gave away after a change: "+
				"give that one another parent, or erase the record with all its items", ErrHasChild, plan.Item, q.Space)
		case plan.Item != "":
			return fmt.Errorf("%w, the item %.80q in %s: give that another parent, or delete it first", ErrHasChild, plan.Item, q.Space)
		case plan.Moved.To != "":
			if err := e.awaitCreate(ctx, plan.Origin, q.Root); err != nil {
				return err
			}
			q.Space, q.After, e.reserve = plan.Moved.To, plan.Moved.Arrived, true
			continue
		case !plan.Known && !e.reserve && q.Next == "" && !q.Resume:
			return ErrUnknownRecord
		case !plan.More.IsEmpty() || len(plan.Items) > 0:
			if e.wholly && e.spaces == nil && open.IsEmpty() {
				if err := e.findHolder(ctx, q.Root, ErrItemElsewhere, "erase that one first, or pass reserve to erase all but those values"); err != nil {
					return err
				}
			}
			plan.Reserves = e.forLost
			command, mine, e.spaces = plan.Add(q.Space, e.subject, now()), true, appendNew(e.spaces, q.Space)
		case !mine && !plan.Busy: // the record has been here twice
			return nil
		case !mine: // an unfinished move may yet leave more to add, and no later step would come back for it
		case open.Position != 0 && open.Position != erasedElsewhere:
			if err := e.eraseElsewhere(ctx, q.Space, &plan); err != nil {
				return err
			}
			erasedElsewhere = open.Position
			continue
		case plan.Busy:
		case open.IsEmpty() && (plan.Waiting.IsEmpty() || q.Resume && rounds >= erasureRounds):
			return nil
		case open.Position == 0:
			command, rounds = plan.Announce(q.Space, now()), rounds+1
		case plan.Waiting.Others || plan.Partial:
			command = open.CloseRound(q.Space)
		default:
			e.done = append(e.done, doneErasure{q.Space, open.Close(q.Space)})
			return nil
		}
		var result space.Result
		for next := command; next != nil; {
			if result, err = e.proposeAbout(ctx, q.Space, next); err != nil {
				return err
			} else if next = nil; result.Refusal == space.NotRefused && plan.Added() {
				next = plan.Add(q.Space, e.subject, now())
			}
		}
		if (command == nil || result.Refusal != space.NotRefused) && !pause.For(ctx, erasureRest) {
			return ctx.Err()
		}
	}
}

// describe names a record as the version that began its table does.
func (e *eraser) describe(record wire.Key) string {
	named := e.Translator().Describe(record.Table.Version(), &lens.Op{Kind: lens.Delete, Table: record.Table})
	return fmt.Sprintf("%s %.80q", named.Collection, record.ID)
}

// awaitCreate waits until a space, if one is given, is forwarding no edit that creates a record. Every space that such
// an edit has skipped then knows where the record went.
func (e *eraser) awaitCreate(ctx context.Context, origin string, record wire.Key) error {
	for origin != "" {
		if plan, err := e.plan(ctx, space.ErasureQuestion{Space: origin, Root: record, Arriving: true}); err != nil || !plan.Busy {
			return err
		} else if !pause.For(ctx, erasureRest) {
			return ctx.Err()
		}
	}
	return nil
}

func appendNew(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// eraseElsewhere erases what an erasure names outside its space's own rows: its files, and the earlier lives of its records and their items.
func (e *eraser) eraseElsewhere(ctx context.Context, name string, plan *space.ErasurePlan) error {
	e.subject = cmp.Or(e.subject, plan.Open.Subject) // a leader carries on in the name of whoever began it
	e.waiting = append(e.waiting, name)
	defer func() { e.waiting = e.waiting[:len(e.waiting)-1] }()
	err := e.Files.Erase(ctx, name, plan.Open.Files)
	q := space.ErasureQuestion{Root: plan.Open.Root, Next: name, Records: plan.Incomers, Identities: plan.Identities, Items: plan.ErasedItems}
	for i := 0; i < len(plan.Sources) && q.Records != nil; i++ {
		q.Space = plan.Sources[i]
		err = errors.Join(err, e.erase(ctx, q))
	}
	for some := range slices.Chunk(plan.Received, holdersAsked) {
		err = errors.Join(err, e.eraseFormerItems(ctx, name, some))
	}
	return err
}

// RunErasures finishes the erasures that have been left in the shards that this node leads, and erases fields in
// their spaces, until ctx ends.
func (c *Client) RunErasures(ctx context.Context, store *space.Store, logger *slog.Logger) {
	for pause.For(ctx, erasurePoll) {
		_ = c.everyShard(ctx, func(ctx context.Context, shard uint32) error {
			if !c.node.Leads(shard) {
				return nil
			}
			open, _ := store.OpenErasures(shard)
			for _, each := range open {
				ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
				if err := (&eraser{Client: c, plan: c.planErasure}).run(ctx, space.ErasureQuestion{Space: each.Space, Root: each.Root, Resume: true}); err != nil {
					logger.Debug("an erasure will be tried again", "space", each.Space, "error", err)
				}
				cancel()
			}
			return nil
		})
	}
}
