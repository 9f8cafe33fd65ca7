package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A new slot gives a snapshot that stands at one point of the stream, but only once every open transaction on the server has ended.
// An ordinary snapshot waits for nobody. The stream then goes on from where it was, and skips the transactions that the snapshot saw.
// That is exact on two conditions: the snapshot sees all that the shadows have, and the stream brings whole all that it does not see.

// A snapshot says which transactions a reading of the tables has seen. Their ids have 32 bits, as in the stream.
type snapshot struct {
	// It has seen those that were committed before End in the WAL, whose ids precede Next, and which are not among the Open.
	End  pglogrepl.LSN `json:"end"`
	Next uint32        `json:"next"`
	Open []uint32      `json:"open,omitempty"`
}

const selectSnapshot = `SELECT concat_ws(' ', pg_current_wal_insert_lsn(), pg_snapshot_xmax(s), array_to_string(ARRAY(SELECT pg_snapshot_xip(s)), ' '))
	FROM pg_current_snapshot() s`

// parseSnapshot reads what [selectSnapshot] gives.
func parseSnapshot(text string) (*snapshot, error) {
	words := strings.Fields(text)
	if len(words) < 2 {
		return nil, fmt.Errorf("the database describes its snapshot as %q", text)
	}
	end, err := pglogrepl.ParseLSN(words[0])
	var ids []uint32
	for _, word := range words[1:] {
		id, malformed := strconv.ParseUint(word, 10, 64)
		ids, err = append(ids, uint32(id)), errors.Join(err, malformed)
	}
	return &snapshot{End: end, Next: ids[0], Open: ids[1:]}, err
}

// A transaction is one that the stream has brought.
type transaction struct {
	id     uint32
	commit pglogrepl.LSN
}

// sees reports whether the snapshot, which may be nil, has a transaction's changes. Ids wrap around.
func (s *snapshot) sees(t transaction) bool {
	return s != nil && t.commit < s.End && int32(t.id-s.Next) < 0 && !slices.Contains(s.Open, t.id)
}

// visiblePause is how long the source waits before it asks again whether a commit can be seen.
const visiblePause = 2 * time.Millisecond

// awaitVisible waits until every later snapshot will see some transactions. The stream brings one as soon as it is in the WAL,
// although its session may still be waiting for a standby.
func (r *session) awaitVisible(ctx context.Context, transactions []transaction) error {
	for ; ; pause.For(ctx, visiblePause) {
		var text string
		if err := r.conn.QueryRow(ctx, selectSnapshot).Scan(&text); err != nil {
			return err
		}
		now, err := parseSnapshot(text)
		if err != nil || !slices.ContainsFunc(transactions, func(t transaction) bool { return !now.sees(t) }) {
			return err
		}
	}
}

// streamsOpenTransactions reports whether the stream will bring whole those that are open. A change to a table waits for its writers.
// One to the publication or to an enum's labels does not, so their earlier rows would be left out, or have the former labels.
func (c *copying) streamsOpenTransactions() bool {
	return c.state.Confirmed != 0 && !slices.ContainsFunc(c.tables, func(t *table) bool {
		last, now := c.state.Marks[t.shape.Name], t.mark()
		return last.Publication != now.Publication || last.Labels != now.Labels
	})
}

// takeOrdinarySnapshot begins a transaction on the stream's connection, and sets [copying.snapshot]. It does neither if the slot cannot be read that far.
func (c *copying) takeOrdinarySnapshot(ctx context.Context) error {
	results, err := c.stream.exec(ctx, beginCopy+"; "+selectSnapshot).ReadAll()
	if err != nil {
		return err
	}
	taken, err := parseSnapshot(string(results[1].Rows[0][0]))
	if err != nil {
		return err
	}
	// A commit flushes the WAL past the snapshot. The slot's reader would otherwise wait for the rest of an open transaction's last record.
	if err := c.emit(ctx, ""); err != nil {
		return err
	} else if c.isWhole, err = c.checkNoneTruncated(ctx, taken.End); err != nil {
		return err
	} else if !c.isWhole {
		return c.stream.exec(ctx, "ROLLBACK").Close()
	}
	c.snapshot, c.point = taken, c.state.Confirmed
	return nil
}
