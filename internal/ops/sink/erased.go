package sink

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// erasureSlack is how long after its listed time an erasure may have reached the feed. That allows for clocks, and for a shard that was down.
const erasureSlack = time.Hour

// erasedSpaces has those in which something has been erased. The empty name stands for all, as when a field has been.
type erasedSpaces map[string]bool

func (e erasedSpaces) has(space string) bool { return e[space] || e[""] }

// recentErasures returns the spaces whose rows may still hold erased values, since the tables have not been level since the erasure.
func (db *database) recentErasures(ctx context.Context, conn *pgx.Conn) (erasedSpaces, error) {
	var asOf pgtype.Timestamptz
	if err := conn.QueryRow(ctx, "SELECT as_of FROM "+db.name(stateTable)).Scan(&asOf); err != nil {
		return nil, err
	}
	spaces := erasedSpaces{}
	for after := new(string); after != nil; {
		page, err := db.cluster.Erasures(ctx, *after)
		if err != nil {
			return nil, err
		}
		for _, erasure := range page.Erasures {
			if erasure.Time.Add(erasureSlack).After(asOf.Time) {
				spaces[erasure.Space] = true
			}
		}
		after = page.Next
	}
	return spaces, nil
}
