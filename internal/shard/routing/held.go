package routing

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A keptQuestion asks for the kept edit at a position, or for the first held edits after it that are due.
type keptQuestion struct {
	Space    string
	Position uint64
	Due      bool
	// Afar counts as due only the edits that [decide.HeldAfar] names.
	Afar bool `json:",omitempty"`
}

// dueIn ranges over a space's held edits after a position, and says of each whether it is to be tried.
func dueIn(v *space.View, after uint64, afar bool) iter.Seq2[uint64, bool] {
	if afar {
		return decide.HeldAfar(v, after)
	}
	return decide.Held(v, after)
}

type keptAnswer struct {
	Revision       uint64 // of the shard's catalog
	query.Verbatim        // the edits
}

var readKept = query.Read[keptQuestion, keptAnswer]{
	Name: "kept edits",
	Only: func(q keptQuestion) string { return q.Space },
	Run: func(r *space.Reader, q keptQuestion) (answer keptAnswer, _ error) {
		v, count := r.Space(q.Space), 0
		add := func(position uint64) {
			if kept := decide.KeptAt(v, position); kept != nil {
				answer.Bytes, count = kept.Append(answer.Bytes), count+1
			}
		}
		if answer.Revision = r.Facts().Revision(); !q.Due {
			add(q.Position)
			return answer, nil
		}
		for position, isDue := range dueIn(v, q.Position, q.Afar) {
			if isDue {
				add(position)
			}
			if count == stretchRuns || len(answer.Bytes) >= stretchBytes {
				break
			}
		}
		return answer, nil
	},
}

// kept returns some kept edits, once the node has the catalog of their shard.
func (c *Client) kept(ctx context.Context, q keptQuestion) (all []*decide.Kept, _ error) {
	answer, err := AskAbout(ctx, c, q.Space, readKept, q)
	if err == nil && answer.Revision > c.Revision() {
		err = c.Learn(ctx, c.Of(q.Space))
	}
	r := wire.NewReader(wire.Freeze(answer.Bytes))
	for r.More() {
		all = append(all, new(decide.Kept))
		all[len(all)-1].Read(&r)
	}
	return all, errors.Join(err, r.Err())
}

// Reapply has the edit that a space keeps at a position decided again, for an admin who has these claims. The edit keeps its subject and
// its author, and any first ops become part of it. If it is rejected again, its first verdict stands. It fails with [ErrNotKept] if there is nothing to apply.
func (c *Client) Reapply(ctx context.Context, name string, position uint64, claims value.Raw, first ...lens.Op) (wire.Verdict, error) {
	found, err := c.kept(ctx, keptQuestion{Space: name, Position: position})
	if err != nil {
		return wire.Verdict{}, err
	} else if len(found) == 0 || found[0].Body == "" && found[0].Text == "" {
		return wire.Verdict{}, ErrNotKept
	}
	kept, t := found[0], c.Translator()
	run := kept.Again(name, t, false, first...)
	if lens.IsHold(kept.Code, kept.Reason) {
		if err := c.skipApplied(ctx, &run); err != nil {
			return wire.Verdict{}, err
		}
	}
	outcomes, err := c.Submit(ctx, Submission{
		Subject: kept.Subject, Author: kept.Author, Caller: t.Catalog().Head(), Runs: []Run{run},
		Claims: claims, Admin: true, CanWrite: func(string) bool { return true }, CanMove: func(string) bool { return true },
	})
	if err != nil {
		return wire.Verdict{}, err
	}
	return outcomes[0].Verdicts[0], nil
}

// readDue returns the spaces that hold an edit which is due.
var readDue = query.Read[dueQuestion, dueSpaces]{Name: "spaces with held edits", Run: func(r *space.Reader, q dueQuestion) (due dueSpaces, _ error) {
	due.Revision = r.Facts().Revision()
	for name := range r.SpacesWith(decide.HeldRows) {
		for _, isDue := range dueIn(r.Space(name), 0, q.Afar) {
			if isDue {
				due.Spaces = append(due.Spaces, name)
				break
			}
		}
	}
	return due, nil
}}

type dueQuestion struct {
	Afar bool `json:",omitempty"`
}

type dueSpaces struct {
	Revision uint64
	Spaces   []string
}

// HeldDue returns the spaces that this node leads, and that hold an edit which is due under its catalog.
func (c *Client) HeldDue(ctx context.Context) (names []string, _ error) {
	for shard := range uint32(c.Count()) {
		if !c.node.Leads(shard) {
			continue
		} else if err := c.inform(ctx, shard, c.Revision()); err != nil {
			return nil, err
		}
		due, err := Ask(ctx, c, shard, readDue, dueQuestion{})
		if err != nil {
			return nil, err
		}
		names = append(names, due.Spaces...)
	}
	return names, nil
}

// RetryHeld has the shards that this node leads decide their held edits again whenever those are due, until ctx ends.
func (c *Client) RetryHeld(ctx context.Context, decider *decide.Decider, logger *slog.Logger) {
	settled := map[shardInEpoch]uint64{} // the revision at which a shard had none that was due
	stopped, stoppedAfar := newStops(false), newStops(true)
	for triedAfar := time.Now(); pause.For(ctx, catalogPoll); {
		if time.Since(triedAfar) > afarInterval(c.node.Identity().Epoch) {
			for shard := range uint32(c.Count()) {
				if c.node.Leads(shard) {
					_, _ = c.releaseHeld(ctx, shard, stoppedAfar) // they are tried again anyway
				}
			}
			triedAfar = time.Now()
		}
		for shard := range uint32(c.Count()) {
			if now := c.now(shard); !c.node.Leads(shard) {
				delete(settled, now)
			} else if decider.TakeUnblocked(shard) || settled[now] < c.Revision() {
				revision, err := c.releaseHeld(ctx, shard, stopped)
				if settled[now] = revision; err != nil && ctx.Err() == nil {
					logger.Debug("held edits will be tried again", "shard", shard, "error", err)
				}
			}
		}
	}
}

// afarInterval returns how often the held edits are tried whose records have left. Most devices return soon after a restore, and each
// try costs two commits. So it is a hundredth of the age of the epoch, which is named by its time, within limits.
func afarInterval(epoch uint64) time.Duration {
	return min(max(time.Since(time.UnixMilli(int64(epoch)))/100, 5*time.Second), time.Hour)
}

// ReleaseHeld goes once through a shard's held edits. If none was due, it returns the revision at which that was so.
func (c *Client) ReleaseHeld(ctx context.Context, shard uint32) (settled uint64, _ error) {
	return c.releaseHeld(ctx, shard, newStops(false))
}

// stops has, by space, the position of the held edit at which a failure has ended the last try. afar is that of [keptQuestion].
type stops struct {
	at   map[string]uint64
	afar bool
}

func newStops(afar bool) stops { return stops{map[string]uint64{}, afar} }

func (c *Client) releaseHeld(ctx context.Context, shard uint32, stopped stops) (settled uint64, trouble error) {
	step, cancel := context.WithTimeout(ctx, stepTimeout)
	due, err := Ask(step, c, shard, readDue, dueQuestion{stopped.afar})
	if cancel(); err != nil || len(due.Spaces) == 0 {
		return due.Revision, err
	}
	for _, name := range due.Spaces {
		trouble = errors.Join(trouble, c.releaseIn(ctx, name, stopped))
	}
	return 0, trouble
}

// releaseIn goes through a space's due edits, and passes over any whose record is in a space that is out of service.
// After any other failure it stops, since that may have taken long, and its next call begins behind that edit.
func (c *Client) releaseIn(ctx context.Context, name string, stopped stops) (trouble error) {
	after := stopped.at[name]
	for delete(stopped.at, name); ; {
		last, err := c.releaseSome(ctx, keptQuestion{Space: name, Position: after, Due: true, Afar: stopped.afar})
		if trouble = cmp.Or(err, trouble); last == 0 {
			return trouble
		} else if after = last; err != nil && !space.Is(err, space.ErrQuarantined) {
			stopped.at[name] = after
			return err
		}
	}
}

// releaseSome decides again the first edits that are due in a space after a position, as long as they have one caller.
// It returns the position of the last that it has tried, or 0.
func (c *Client) releaseSome(ctx context.Context, q keptQuestion) (last uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	due, err := c.kept(ctx, q)
	if err != nil || len(due) == 0 {
		return 0, err
	}
	by, isRevoked, t := due[0].Caller, c.isRevoked(due[0]), c.Translator()
	if n := slices.IndexFunc(due, func(k *decide.Kept) bool { return k.Caller != by || c.isRevoked(k) != isRevoked }); n > 0 {
		due = due[:n]
	}
	s := Submission{Subject: by.Subject, Author: by.Author, Caller: t.Catalog().Head(), Claims: by.Claims, Admin: by.Admin, hasLostToken: isRevoked}
	// A move is held only if its token could write to the whole of its spaces, and it moves between no others.
	s.CanMove = func(string) bool { return true }
	s.CanWrite = func(name string) bool {
		return slices.ContainsFunc(due, func(k *decide.Kept) bool { return k.CouldWrite(name) })
	}
	for _, kept := range due {
		run := kept.Again(q.Space, t, true)
		if err := c.skipApplied(ctx, &run); err != nil && s.Runs == nil {
			return kept.Position, err
		} else if err != nil {
			break
		}
		s.Runs = append(s.Runs, run)
	}
	outcomes, err := c.Submit(ctx, s)
	return due[min(len(outcomes), len(s.Runs)-1)].Position, err
}

// isRevoked reports whether the token of a held edit has been revoked since it was held.
func (c *Client) isRevoked(k *decide.Kept) bool {
	return c.RevokedSince != nil && c.RevokedSince(k.Subject, time.UnixMilli(int64(k.Time)))
}
