package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/s2"
	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A batch is some edits, and the moves that follow them. No row is in it twice.
type batch struct {
	Edits []*edit `json:"edits"`
	Moves []move  `json:"moves,omitempty"`

	number int64
	// outcomes has one for each edit, and then one for each move. It is nil until the batch has been sent once.
	outcomes []outcome
	// isRewound says that a restore has come since the batch was planned.
	isRewound bool
}

type edit struct {
	Space string          `json:"space"`
	Seq   uint64          `json:"seq"`
	Ops   json.RawMessage `json:"ops"`
	Rows  []changedRow    `json:"rows"`
	// If the edit is a deferred part, Origin is the batch that first had it, and Former says where it was applied.
	Origin int64          `json:"origin,omitempty"`
	Former []model.Cursor `json:"former,omitempty"`
}

// A changedRow has the values that an edit replaces, which are held if it is rejected.
type changedRow struct {
	Table   string `json:"table"`
	ID      string `json:"id"`
	Was     values `json:"was"`
	WasHeld bool   `json:"wasHeld,omitempty"`
	// Defaults are the paths at which the edit only brings those of a new row.
	Defaults []string `json:"defaults,omitempty"`
}

func (c *changedRow) key() key { return key{c.Table, c.ID} }

type move struct {
	Table string `json:"table"`
	ID    string `json:"id"`
	From  string `json:"from"`
	To    string `json:"to"`
	// IsMade says that somebody has made the move in the cluster, so it is only needed after a restore.
	IsMade bool `json:"isMade,omitempty"`
}

// An outcome is what has become of an edit or a move.
type outcome struct {
	// IsRefused says that its change has been held, and so belongs to some later batch.
	IsRefused bool `json:"isRefused,omitempty"`
	// IsWaiting says that its space was in quarantine, so it has yet to be decided.
	IsWaiting bool `json:"isWaiting,omitempty"`
	// Places has where an edit was applied, in each history.
	Places []model.Cursor `json:"places,omitempty"`
	// Elsewhere is the space in which its record turned out to be, if that was not the one to which it was sent.
	Elsewhere string `json:"elsewhere,omitempty"`
}

func pack(v any) []byte { return s2.Encode(nil, []byte(encode(v))) }

func unpack(data []byte, into any) error {
	text, err := s2.Decode(nil, data)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// numbers returns the first and the last number of the batch's edits to each space.
func (b *batch) numbers() map[string][2]uint64 {
	numbers := map[string][2]uint64{}
	for _, e := range b.Edits {
		span, isKnown := numbers[e.Space]
		if !isKnown {
			span[0] = e.Seq
		}
		numbers[e.Space] = [2]uint64{span[0], e.Seq}
	}
	return numbers
}

func (c *commit) saveBatch(b *batch) {
	if numbers := b.numbers(); len(numbers) > 0 {
		c.queue("INSERT INTO @.journal (number, batch, numbers) VALUES ($1, $2, $3::text::jsonb)", b.number, pack(b), encode(numbers))
	}
}

// markSent stores a batch's outcomes. It counts as sent once none of its edits waits.
func (c *commit) markSent(b *batch) {
	numbers, waiting := b.numbers(), b.waitingSpaces()
	for name, span := range numbers {
		if !waiting[name] {
			c.space(name).Decided = max(c.space(name).Decided, span[1])
		}
	}
	c.saveSpaces(slices.Collect(maps.Keys(numbers)))
	hasFollowed := slices.ContainsFunc(b.outcomes, func(o outcome) bool { return o.Elsewhere != "" })
	c.queue("UPDATE @.journal SET sent = CASE WHEN $4 THEN now() END, outcomes = $2, has_followed = $3 WHERE number = $1",
		b.number, pack(b.outcomes), hasFollowed, len(waiting) == 0)
}

// recover sends whatever the cluster lacks of the journal: the last batch after a crash, and more after a restore.
func (r *session) recover(ctx context.Context) error {
	if err := r.rewind(ctx); err != nil {
		return err
	}
	return r.sendUnsent(ctx)
}

func (r *session) sendUnsent(ctx context.Context) error {
	return r.eachBatch(ctx, "sent IS NULL", func(b *batch) error { return r.deliver(ctx, b, nil) })
}

// eachBatch reads, in order, those of the journal that meet a condition.
func (db *store) eachBatch(ctx context.Context, condition string, do func(*batch) error) error {
	query := db.sql("SELECT number, batch, outcomes, is_rewound FROM @.journal WHERE number > $1 AND " + condition + " ORDER BY number LIMIT 1")
	for after := int64(0); ; {
		var packed, outcomes []byte
		b := new(batch)
		err := db.conn.QueryRow(ctx, query, after).Scan(&b.number, &packed, &outcomes, &b.isRewound)
		if after = b.number; err == pgx.ErrNoRows {
			return nil
		} else if err == nil {
			err = unpack(packed, b)
		}
		if err == nil && outcomes != nil {
			err = unpack(outcomes, &b.outcomes)
		}
		if err == nil {
			err = do(b)
		}
		if err != nil {
			return err
		}
	}
}

// epoch returns that of the cluster's present history.
func (r *session) epoch(ctx context.Context) (uint64, error) {
	t := r.tables[0]
	_, at, err := r.Client.Record(ctx, placeholder.ReplaceAllString(t.space.text, "x"), t.shape.Name, "x", r.Version)
	return at.Cursor.Epoch, err
}

// lastDecided asks the cluster for the number of the source's last edit to a space.
func (r *session) lastDecided(ctx context.Context, space string) (uint64, error) {
	const beyondAll = math.MaxUint32 << 16
	_, err := r.submit(ctx, space, []sentEdit{{Seq: beyondAll, Ops: noOps}})
	if problem, ok := errors.AsType[*model.Problem](err); ok && admin.Is(err, model.Gap) {
		return problem.Next - 1, nil
	} else if err == nil { // only an edit that is forbidden is decided whatever its number
		err = refuse("the token does not allow writing to %s", space)
	}
	return 0, err
}

// rewind marks the batches that a restore has lost as not sent. The last that a space has is among them, since its moves may be lost.
// So is each that has followed a record to another space, since the numbers do not show whether that space has it.
func (r *session) rewind(ctx context.Context) error {
	if r.state.Epoch == 0 {
		return nil
	}
	epoch, err := r.epoch(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	decided, lacking := map[string]uint64{}, map[string]uint64{}
	err = inParallel(ctx, slices.Collect(maps.Keys(r.spaces)), func(ctx context.Context, name string) error {
		if r.spaces[name].Planned == 0 {
			return nil
		}
		last, err := r.lastDecided(ctx, name)
		if admin.Is(err, model.Quarantined) && epoch == r.state.Epoch { // if it lacks any, the next edit will find a gap
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if decided[name] = last; last < r.spaces[name].Decided {
			lacking[name] = last
		} else if last > r.spaces[name].Planned {
			return r.errAhead(name)
		}
		return err
	})
	if err != nil || epoch == r.state.Epoch && len(lacking) == 0 {
		return err
	} else if err := r.checkJournalReaches(ctx, lacking); err != nil {
		return err
	}
	r.Observer.Say(fmt.Sprintf("the cluster has been restored, and lacks changes in %d spaces, which are sent again", len(lacking)))
	for name, last := range decided {
		r.space(name).Decided = last
	}
	r.state.Epoch, r.state.Revision = epoch, 0 // the same revision may now be another amendment
	c := r.begin()
	c.queue(`UPDATE @.journal SET sent = NULL, is_rewound = true WHERE sent IS NULL OR has_followed
		OR EXISTS (SELECT FROM jsonb_each(numbers) WHERE (value -> 1)::bigint >= ($1::text::jsonb -> key)::bigint)`, encode(decided))
	c.saveSpaces(slices.Collect(maps.Keys(decided)))
	c.saveState()
	return c.do(ctx)
}

func (r *session) errAhead(space string) error {
	return refuse("%s has edits from this source that the database does not know of, so the database has been put back to an earlier time. "+
		"To start as new, drop the schema %s. Whatever then differs is a conflict", space, r.Name)
}

func (r *session) checkJournalReaches(ctx context.Context, lacking map[string]uint64) error {
	var name string
	err := r.conn.QueryRow(ctx, r.sql(`SELECT key FROM jsonb_each($1::text::jsonb)
		EXCEPT SELECT key FROM @.journal, jsonb_each(numbers) WHERE (value -> 0)::bigint <= ($1::text::jsonb -> key)::bigint + 1 LIMIT 1`), encode(lacking)).Scan(&name)
	if err == nil {
		return refuse("%s has been restored from a backup that is older than the source's journal. "+
			"Restore a later one, or drop the schema %s to start as new. Whatever then differs is a conflict", name, r.Name)
	} else if err == pgx.ErrNoRows {
		return nil
	}
	return err
}
