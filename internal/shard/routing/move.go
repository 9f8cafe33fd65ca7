package routing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A shard cannot call another, so a node carries each [space.Delivery] from one to the other. Usually that is the
// node whose caller is waiting for the result. If it gives up or dies, the delivery is carried by the next request
// that is blocked behind it, or else by the shard's leader.

const (
	// deliveryPoll is how often a node looks for deliveries that nobody is carrying.
	deliveryPoll = 500 * time.Millisecond
	// Of those it looks at so many in each shard at a time, and carries so many at once.
	deliveriesListed = 64
	// deliveryTimeout is how long it tries one before it gives the others a turn.
	deliveryTimeout = time.Minute
	// earlyRest is the pause after [space.ErrEarly].
	earlyRest = 10 * time.Millisecond
	// trailsAtOnce is how many of the spaces that a delivery skips are written to at a time.
	trailsAtOnce = 16
)

// Files is what moves and erasures need of the store of files.
type Files interface {
	// Expect makes room in a space for some files, at a subject's expense. It fails with [ErrOverQuota].
	Expect(ctx context.Context, name string, hashes []string, payer string, evenIfFull bool) error
	// Among returns those of some hashes for which a space has a file, or has begun to get one.
	Among(ctx context.Context, name string, hashes []string) ([]string, error)
	// Forward gives one space the files that another has, or will have.
	Forward(ctx context.Context, from, to string, hashes []string) error
	// Erase deletes those of some files that a space no longer names, and refuses them from then on.
	Erase(ctx context.Context, name string, hashes []string) error
}

// Reasons for a record not to move.
var (
	ErrNoRecord     = errors.New("the record does not exist, is deleted, or has moved elsewhere")
	ErrHasParent    = errors.New("the record belongs to another: move that one")
	ErrIDTaken      = errors.New("the other space has a record with the same id, or with that of one of its children, its items or its children's other parents")
	ErrTooLarge     = errors.New("a move carries at most 4,096 records, 4 MiB with their conflicts, and 64 MiB of notes on retried writes")
	ErrTooManyItems = errors.New("the other space has too many records to search them for the ids of this one's items")
	ErrOverQuota    = errors.New("the other space is full, or the subject has written its quota for today")
)

var obstacles = map[space.Obstacle]error{
	space.IDTaken: ErrIDTaken, space.TooLarge: ErrTooLarge, space.OverQuota: ErrOverQuota, space.SetAside: space.ErrQuarantined,
	space.TooManyItems: ErrTooManyItems,
}

// Move moves a record to another space, with all below it, and returns once both spaces show that. After any error
// but those above, the move may yet happen. To ask again is safe: a record that has already gone there is a success.
//
// The rules have judged the move at a position of the old space. A record that has come since is not the one that they saw.
func (c *Client) Move(ctx context.Context, mv space.Move, judged uint64, account *budget.Account) (space.Departure, error) {
	done, err := c.awaitTurn(ctx, mv.From)
	if err != nil {
		return space.Departure{}, err
	}
	defer done()
	mv.Quotas = c.quotasOf(account)
	where := func(name string) (space.Whereabouts, error) {
		if err := account.Pace(ctx, budget.Query); err != nil {
			return space.Whereabouts{}, err
		}
		return AskAbout(ctx, c, name, space.Where, space.WhereQuestion{Space: name, Record: mv.Record, Quotas: mv.Quotas})
	}
	from, err := where(mv.From)
	for asked := from.Head; err == nil; from, err = where(mv.From) {
		switch {
		case from.To == mv.To && (from.Status == lens.Missing || from.Left > asked):
			return from.Departure, nil
		case from.Quarantined:
			return space.Departure{}, space.ErrQuarantined
		case from.Status != lens.Live || from.Came > judged:
			return space.Departure{}, ErrNoRecord
		case from.HasParent:
			return space.Departure{}, ErrHasParent
		}
		busy := mv.From // the space whose move is to be carried out next
		if !from.IsLeaving {
			to, err := where(mv.To)
			switch {
			case err != nil:
			case to.Quarantined:
				err = space.ErrQuarantined
			case to.Full:
				err = ErrOverQuota
			case to.Status == lens.Missing:
				_, err = c.proposeAbout(ctx, mv.From, mv.Begin(from.Head, now()))
			case to.IsLeaving: // perhaps this very record, on its way here
				busy = mv.To
			default:
				err = ErrIDTaken
			}
			if err != nil {
				return space.Departure{}, err
			}
		}
		d, reply, err := c.deliver(ctx, space.DeliveryOf(busy, space.Writer{}), account)
		if err == nil && d != nil && *d.Move == mv {
			err = obstacles[reply.Obstacle]
		}
		if err == nil && reply.Obstacle == space.StillLeaving {
			_, _, err = c.deliver(ctx, space.DeliveryOf(d.Move.To, space.Writer{}), account)
		}
		if err != nil {
			return space.Departure{}, err
		}
	}
	return space.Departure{}, err
}

// awaitTurn has this node's callers make a space's moves one after another. Otherwise each would carry out every move.
func (c *Client) awaitTurn(ctx context.Context, name string) (done func(), _ error) {
	for mine := make(chan struct{}); ; {
		other, busy := c.moving.LoadOrStore(name, mine)
		if !busy {
			return func() {
				c.moving.Delete(name)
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

func now() uint64 { return uint64(max(time.Now().UnixMilli(), 0)) }

func (c *Client) quotasOf(account *budget.Account) space.Quotas {
	quotas := c.Quotas
	if account.Subject() == "" {
		quotas.Subject = 0
	}
	return quotas
}

// proposeAbout proposes a command to the shard that holds a space, which it first brings up to this node's catalog
// if need be.
func (c *Client) proposeAbout(ctx context.Context, name string, command []byte) (result space.Result, err error) {
	err = c.atHome(ctx, name, func(shard uint32) error {
		result, err = c.proposeInformed(ctx, shard, command)
		switch result.Refusal {
		case space.Restoring:
			return space.ErrRestoring
		case space.Moved:
			return space.ErrMoved
		case space.Behind:
			return fmt.Errorf("shard %d does not have the catalog yet", shard)
		}
		return err
	})
	return result, err
}

// deliver carries a delivery out and finishes it. It returns nil if there was none, and otherwise the reply to a move.
func (c *Client) deliver(ctx context.Context, name space.DeliveryName, account *budget.Account) (d *space.Delivery, reply space.Reply, err error) {
	if d, reply, err = c.carry(ctx, name, account); err == nil && d != nil {
		_, err = c.proposeAbout(ctx, name.Space, d.Finish(reply, now()))
	}
	return d, reply, err
}

// forward carries a writer's edits, and returns the command that finishes their delivery, if there still was one.
func (c *Client) forward(ctx context.Context, name space.DeliveryName, account *budget.Account) (finish string, err error) {
	d, reply, err := c.carry(ctx, name, account)
	if err != nil || d == nil {
		return "", err
	}
	return wire.Freeze(d.Finish(reply, now())), nil
}

// carry does all of a delivery but finish it.
func (c *Client) carry(ctx context.Context, name space.DeliveryName, account *budget.Account) (d *space.Delivery, reply space.Reply, err error) {
	d, size, err := c.pickUp(ctx, name, account)
	if err != nil || d == nil {
		return nil, reply, err
	}
	if d.Move == nil {
		err = c.carryEdits(ctx, d, account)
	} else if done, turnErr := account.Turn(ctx, budget.Moves(), budget.Move(d.Records(), size)); turnErr != nil {
		return nil, reply, turnErr
	} else {
		defer done()
		// Each step of a large move holds up a shard for tens of milliseconds, so such moves must not come back to back.
		if err = account.Steady(ctx, budget.Move(d.Records(), size)); err == nil {
			reply, err = c.carryRecords(ctx, d, account)
		}
	}
	if err == nil && reply.Obstacle == space.NoObstacle {
		err = c.eachBatchOfFiles(ctx, d, func(to string, hashes []string) error { return c.Files.Forward(ctx, name.Space, to, hashes) })
	}
	return d, reply, err
}

// eachBatchOfFiles gives f the files that a delivery names for each space. Like the collector, it goes by their hashes.
func (c *Client) eachBatchOfFiles(ctx context.Context, d *space.Delivery, f func(to string, hashes []string) error) error {
	files, bare := d.Files()
	if d.Move != nil { // a record can show a file that only a default or a lens names
		catalog, err := json.Marshal(c.Translator().Catalog().Entries())
		if err != nil {
			return err
		}
		if hashes := schema.HashesOfRefs(string(catalog)); len(hashes) > 0 {
			bare[d.Move.To] = append(bare[d.Move.To], hashes...)
		}
	}
	for to, hashes := range bare {
		if found, err := c.Files.Among(ctx, d.Name.Space, hashes); err != nil {
			return err
		} else if len(found) > 0 {
			files[to] = append(files[to], found...)
		}
	}
	for to, hashes := range files {
		if err := f(to, hashes); err != nil {
			return err
		}
	}
	return nil
}

// pickUp reads a delivery and its size in bytes, and has its space pin it if that has yet to be done.
func (c *Client) pickUp(ctx context.Context, name space.DeliveryName, account *budget.Account) (d *space.Delivery, size int, _ error) {
	ask := func(q space.StaysQuestion) (space.Verbatim, error) {
		if err := account.Pace(ctx, budget.Query); err != nil {
			return space.Verbatim{}, err
		}
		q.Payer = account.Subject()
		return AskAbout(ctx, c, q.Space, space.ReadStays, q)
	}
	for {
		answer, err := AskAbout(ctx, c, name.Space, space.ReadDelivery, name.Question(account.Subject()))
		if space.Is(err, space.ErrEarly) && pause.For(ctx, earlyRest) {
			continue
		} else if err == nil {
			d, err = space.DecodeDelivery(name, answer)
		}
		if err == nil && d != nil && d.Revision > c.Revision() {
			err = c.Learn(ctx, c.Of(name.Space))
		}
		if err != nil || d == nil || d.IsPinned() {
			return d, answer.Size, err
		}
		pin, work, err := d.FindWay(c.Translator(), ask)
		if err == nil {
			err = account.Pace(ctx, work)
		}
		if err != nil {
			return nil, 0, err
		}
		if result, err := c.proposeAbout(ctx, name.Space, pin); err != nil || d.Pinned(result) {
			return d, answer.Size, err
		}
	}
}

func (c *Client) carryRecords(ctx context.Context, d *space.Delivery, account *budget.Account) (space.Reply, error) {
	ask := func(q space.MarksQuestion) (space.MarksPage, error) {
		return AskAbout(ctx, c, q.Space, space.ReadMarks, q)
	}
	// The records are frozen, so whoever reads them would wait for the subject's budget too. It pays for its marks afterwards.
	var work time.Duration
	if account.Subject() == d.Subject { // and not somebody whose edit has met those records
		defer func() { account.Spend(work) }()
	}
	found, err := d.SendMarks(ask, func(command []byte) (space.Result, error) {
		work += budget.Query + budget.Edits(1, 0, len(command))
		return c.proposeAbout(ctx, d.Move.To, command)
	}, now())
	if err == nil && found == space.NoObstacle {
		found, err = d.FindCollisions(c.Translator(), func(q space.CollisionQuestion) (space.Collisions, error) {
			work += budget.Query
			q.Payer = account.Subject()
			return AskAbout(ctx, c, q.Space, space.ReadCollisions, q)
		})
	}
	if err != nil {
		return space.Reply{}, err
	}
	switch err := c.expectFiles(ctx, d, d.Move.Quotas); {
	case errors.Is(err, ErrOverQuota):
		found = space.OverQuota
	case space.Is(err, space.ErrQuarantined):
		found = space.SetAside
	case err != nil:
		return space.Reply{}, err
	}
	result, err := c.proposeAbout(ctx, d.Move.To, d.Arrive(found, now()))
	if err != nil {
		return space.Reply{}, err
	}
	return space.DecodeReply(result)
}

// expectFiles gives the other space a row for each file before it has anything that names the file. So a backup
// that has the one also has the other, and then copies the bytes.
func (c *Client) expectFiles(ctx context.Context, d *space.Delivery, quotas space.Quotas) error {
	payer := d.Subject
	if quotas.Subject == 0 {
		payer = ""
	}
	return c.eachBatchOfFiles(ctx, d, func(to string, hashes []string) error { return c.Files.Expect(ctx, to, hashes, payer, d.Move == nil) })
}

func (c *Client) carryEdits(ctx context.Context, d *space.Delivery, account *budget.Account) error {
	if err := c.expectFiles(ctx, d, d.Batches[0].Quotas); errors.Is(err, ErrOverQuota) {
		return ErrSpent
	} else if err != nil {
		return err
	}
	if err := c.layTrails(ctx, d); err != nil {
		return err
	}
	for i, batch := range d.Batches {
		run := &batch.Runs[0]
		batch.Time, batch.Quotas = now(), c.quotasLike(batch.Quotas)
		if err := account.Pace(ctx, budget.Edits(2, run.Edits.Count, run.Edits.Size())); err != nil {
			return err
		}
		if err := c.refuseClaims(ctx, &batch, account); err != nil {
			return err
		}
		err := c.atHome(ctx, run.Space, func(shard uint32) error {
			outcomes, err := c.decide(ctx, shard, new(batch), &Submission{Account: account})
			if err == nil {
				d.Decided(i, outcomes[0])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// refuseClaims gives their verdicts to the forwarded edits that would take the id of an item of the new space.
func (c *Client) refuseClaims(ctx context.Context, batch *space.Batch, account *budget.Account) (err error) {
	run := &batch.Runs[0]
	if !batch.MayClaimItems(c.Translator()) {
		return nil
	}
	question := space.ClaimQuestion{PaidFor: space.PaidFor{Payer: account.Subject()}, Batch: batch.Command()}
	if run.Refused, err = AskAbout(ctx, c, run.Space, space.ReadClaims, question); err != nil || len(run.Refused) == 0 {
		return err
	}
	refused := wire.Rejections(run.Refused)
	for i, body := range run.Edits.All {
		if refused.Seek(run.Seq+uint64(i)) != nil {
			run.Drafts = append(run.Drafts, space.Draft{Body: body})
		}
	}
	run.Edits = withoutRefused(run)
	return nil
}

// layTrails comes before the batches are decided, so that whoever finds one of their new records can trace it back.
func (c *Client) layTrails(ctx context.Context, d *space.Delivery) error {
	laid := make([]space.Result, len(d.Trails))
	carriers, ctx := errgroup.WithContext(ctx)
	carriers.SetLimit(trailsAtOnce)
	for i, trail := range d.Trails {
		carriers.Go(func() (err error) {
			laid[i], err = c.proposeAbout(ctx, trail.Space, trail.Command(d.Subject, now()))
			return err
		})
	}
	err := carriers.Wait()
	for i := range laid {
		d.Laid(i, laid[i])
	}
	return err
}

// quotasLike returns this node's quotas, for a subject that has a daily one only if it had then.
func (c *Client) quotasLike(then space.Quotas) space.Quotas {
	quotas := c.Quotas
	if then.Subject == 0 {
		quotas.Subject = 0
	}
	return quotas
}

// Meet has a space meet a subject that may write to it, so that the subject's edits will follow the records that leave
// it from now on. A failure is no reason to refuse a read, and the subject's next read or edit mends it.
func (c *Client) Meet(ctx context.Context, name, subject string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = c.proposeAbout(ctx, name, space.MeetCommand(name, subject, c.Quotas, now()))
}

// HoldMoves holds every delivery back for [space.HoldTime], or lets them go on.
func (c *Client) HoldMoves(ctx context.Context, hold bool) error {
	return c.everyShard(ctx, func(ctx context.Context, shard uint32) error {
		_, err := c.propose(ctx, shard, space.HoldCommand(hold))
		return err
	})
}

// RunDeliveries carries out the deliveries that have been left in the shards that this node leads, until ctx ends.
// Each is charged to its subject.
func (c *Client) RunDeliveries(ctx context.Context, store *space.Store, accounts *budget.Node, logger *slog.Logger) {
	carry := func(d space.Listed) {
		ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
		defer cancel()
		account := accounts.Open(d.Subject)
		defer account.Close()
		if _, _, err := c.deliver(ctx, d.DeliveryName, account); err != nil {
			logger.Debug("a delivery will be tried again", "space", d.Space, "error", err)
		}
	}
	carriers := newCarriers(carry)
	defer carriers.running.Wait()
	for listed := map[uint32][]space.Listed{}; pause.For(ctx, deliveryPoll); {
		for shard := range uint32(c.Count()) {
			// Those that were listed a poll ago have had time to finish, and the read finds that most have.
			left := listed[shard]
			if delete(listed, shard); !c.node.Leads(shard) {
				continue
			}
			for _, d := range left {
				carriers.offer(ctx, d)
			}
			var after space.DeliveryName
			if len(left) == deliveriesListed {
				after = left[len(left)-1].DeliveryName
			}
			if left, _ = store.Deliveries(shard, after, deliveriesListed); len(left) > 0 {
				listed[shard] = left
			}
		}
	}
}
