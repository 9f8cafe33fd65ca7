package upkeep

import (
	"context"
	"errors"
	"iter"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

const (
	// A space is folded each time that its log has grown by one part in foldShare of its pages, both unpacked. That
	// bounds both what a fold costs for each edit, and how much of the log a download has to carry. See journal/fold-interval.md.
	foldShare = 2
	// A small space waits for a tail of minFoldBytes, and a large one for no more than maxFoldBytes.
	minFoldBytes = 64 << 10
	maxFoldBytes = 16 << 20
	// stormFoldBytes replaces minFoldBytes in a storm, which then lets a tail reach 1 MB. That costs a reader no more than the usual tail
	// of a space of 5,000 records, and a small space's pages are packed once for many backlogs.
	stormFoldBytes = (1 << 20) * 2 / 3
	// leastShare is the least part of its interval for which any space waits, unless memory is short.
	leastShare = 0.75
	// rewriteBytes is about how much of a fold one transaction carries. The shard's other proposals wait behind that much.
	rewriteBytes = 512 << 10
)

// ErrOvertaken says that somebody else has written a space's pages while new ones were being computed.
var ErrOvertaken = errors.New("the space's pages have been rewritten meanwhile")

// interval returns by how many bytes a log should grow between two folds. Ledgers count, since a fold rewrites them. So a
// record whose history grows is folded ever more seldom, and its cost for each edit stays the same.
// Each fold trims as much of a full log as it adds, so it must add well under the whole, or no download could keep ahead of it.
func (u *Upkeep) interval(l *space.Layout, least uint64) uint64 {
	interval := max((l.RecordBytes+l.LedgerBytes/space.LedgerDiscount)/foldShare, least)
	return min(interval, maxFoldBytes, uint64(u.config.LogBytes+1)/2)
}

// tailIntervals returns how long a space's tail is, in intervals of at least so many bytes. A fold falls due at about 1.
func (u *Upkeep) tailIntervals(s *spaceState, least uint64) float64 {
	return float64(s.tailBytes()) / float64(u.interval(&s.layout, least))
}

func (s *spaceState) tailBytes() uint64 { return s.header.End - min(s.layout.FoldedEnd, s.header.End) }

// hasDebt reports whether a fold would be due but for a storm. Each space waits for its own share of an interval, or spaces
// that were filled together would all be folded together.
func (u *Upkeep) hasDebt(s *spaceState) bool {
	share := leastShare + 0.5*float64(xxh3.HashStringSeed(s.name, s.layout.Folded))/math.MaxUint64
	return s.layout.Newest > s.layout.Folded || u.tailIntervals(s, minFoldBytes) >= share*u.shortage.dueAt()
}

// mayOweFold reports whether a space would have debt if it waited for the least share, under the worst shortage.
func (u *Upkeep) mayOweFold(s *spaceState) bool {
	return s.layout.Newest > s.layout.Folded || u.tailIntervals(s, minFoldBytes) >= leastShare*worstShortage.dueAt()
}

func (u *Upkeep) foldIsDue(s *spaceState) bool {
	mayWait := u.Load().Storm && u.shortage.lag == 0 && u.tailIntervals(s, stormFoldBytes) < stormTail
	return u.hasDebt(s) && !mayWait
}

// Fold folds a space's tail into its pages now, or the front of a very long one, and trims its history. The node must lead the shard.
func (u *Upkeep) Fold(ctx context.Context, leader *lead.Leader, shard uint32, name string) error {
	var d dropping
	rewrites := func(v *space.View) iter.Seq[*space.Rewrite] {
		resolver := v.Facts().Resolver
		borrow := func(through uint64) (loans map[lens.Key][]resolve.Loan) {
			if leader.Do(ctx, shard, name, func(tx *lead.Tx) error { loans = marks.Lend(tx, resolver, through); return nil }) != nil {
				return nil // the fold does without
			}
			return loans
		}
		return d.each(v.Fold(space.Folding{
			RewriteBytes: u.config.RewriteBytes, Shorten: d.reviser(v, resolver.Shorten), Borrow: borrow,
			// It takes the CPU from devices that are returning. But many of those download a space with a long tail.
			IsHurried: u.Load().Storm && v.TailBytes() < passingBytes,
		}))
	}
	return install(ctx, leader, shard, name, rewrites, func(tx *lead.Tx) {
		d.note(tx)
		u.trim(tx, shard)
		// Marks gather every record that has ever been used. They cost least to make afresh now, if the tail is short.
		if isDone := tx.Folded() == tx.Layout().Newest && tx.TailBytes() < maxFoldBytes; isDone && (u.isShortOfMemory() || marks.AreMostlyOfBirths(tx)) {
			tx.DropMemos()
		}
	})
}

// Revise has a reviser change the records that a space has folded: see [space.View.Revise]. The node must lead the shard.
func (u *Upkeep) Revise(ctx context.Context, leader *lead.Leader, shard uint32, name string, reviser func(*space.View) space.Reviser) error {
	rewrites := func(v *space.View) iter.Seq[*space.Rewrite] { return v.Revise(u.config.RewriteBytes, reviser(v)) }
	return install(ctx, leader, shard, name, rewrites, (*lead.Tx).DropMemos)
}

// install computes rewrites from a snapshot, and gives each a transaction, in which it also calls then.
func install(
	ctx context.Context, leader *lead.Leader, shard uint32, name string, rewrites func(*space.View) iter.Seq[*space.Rewrite], then func(*lead.Tx),
) error {
	return leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
		for rewrite := range rewrites(r.Space(name)) {
			installed := false
			err := leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
				if installed = tx.Facts().Loading == r.Facts().Loading && tx.Install(rewrite); installed {
					then(tx)
				}
				if installed && rewrite.Shortens {
					marks.OutlastTrim(tx)
				}
				return nil
			})
			if err != nil {
				return err
			} else if !installed {
				return ErrOvertaken
			}
		}
		return nil
	})
}

func (u *Upkeep) trim(tx *lead.Tx, shard uint32) {
	u.mu.Lock()
	allowed := u.allowance.length
	if s := u.spaces[spaceID{shard, tx.Name()}]; s != nil {
		allowed = u.allowedBytes(s)
	}
	u.mu.Unlock()
	tx.Trim(uint64(u.config.LogBytes), allowed)
}

// HistoryBytes returns how much of the disk the node's logs take.
func (u *Upkeep) HistoryBytes() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return int64(u.history)
}

// FoldDebt returns how many edits wait for a fold that is due, or that a storm has put off, in the spaces that the node leads.
func (u *Upkeep) FoldDebt() (edits int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.watched {
		if u.hasDebt(s) && u.mayWorkOn(s) {
			edits += int64(s.header.Head - s.layout.Folded)
		}
	}
	return edits
}
