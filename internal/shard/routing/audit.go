package routing

import (
	"context"
	"maps"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// An audit finds out which of a program's edits other spaces have lost, as decide/audit.go describes.
type audit struct {
	Space, Subject string
	Writer, Epoch  uint64
	Reaches        decide.Reaches
}

var readUnaudited = query.Read[audit, audit]{
	Name: "unaudited edits of a program",
	Only: func(a audit) string { return a.Space },
	Run: func(r *space.Reader, a audit) (audit, error) {
		a.Epoch, a.Reaches = r.Epoch(), decide.Unaudited(r.Space(a.Space), a.Subject, a.Writer)
		return a, nil
	},
}

var readReaches = query.Read[decide.Reaches, decide.Reaches]{
	Name:     "reaches of logs",
	Concerns: func(needed decide.Reaches, name string) bool { return needed[name] != nil },
	Run: func(r *space.Reader, needed decide.Reaches) (decide.Reaches, error) {
		reached := decide.Reaches{}
		for name, positions := range needed {
			reached[name] = map[uint64]uint64{}
			for epoch, position := range positions {
				reached[name][epoch] = decide.Reach(r.Space(name), epoch, position)
			}
		}
		return reached, nil
	},
}

var auditMethod = lead.Method[audit, struct{}]{Name: "end the audit of a program"}

func (c *Client) endAudit(ctx context.Context, shard uint32, a audit) (none struct{}, _ error) {
	return none, c.leader.Do(ctx, shard, a.Space, func(tx *lead.Tx) error {
		if tx.Epoch() == a.Epoch { // or else the next run is stopped for another
			decide.EndAudit(tx, a.Subject, a.Writer, a.Reaches)
		}
		return nil
	})
}

// audit makes that of the next run's program. It asks each shard once.
func (k *carrier) audit(ctx context.Context) error {
	run := &k.rest[0]
	a, err := AskAbout(ctx, k.Client, run.Space, readUnaudited, audit{Space: run.Space, Subject: k.Subject, Writer: run.Writer})
	if err != nil {
		return err
	}
	asked, homes := map[uint32]decide.Reaches{}, map[uint32]placement.Range{}
	for name, positions := range a.Reaches {
		home := k.home(name)
		if asked[home.Shard] == nil {
			asked[home.Shard], homes[home.Shard] = decide.Reaches{}, home
		}
		asked[home.Shard][name] = positions
	}
	for shard, needed := range asked {
		reached, err := Ask(ctx, k.Client, shard, readReaches, needed)
		if space.Is(err, space.ErrMoved) {
			return k.AwaitMove(ctx, homes[shard])
		} else if err != nil {
			return err
		}
		maps.Copy(a.Reaches, reached)
	}
	_, err = Call(ctx, k.Client, run.Space, auditMethod, a)
	return err
}
