package files

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Each of these is a share of the time within which an erasure must be complete.
const (
	choresShare      = 360 // how often a leader looks for chores
	deleteAgainShare = 3   // how long after their first deletion bytes are deleted again
)

// RunChores does the chores of the shards that this node leads, until ctx ends.
func (s *Service) RunChores(ctx context.Context) {
	for isReviewed := map[uint32]bool{}; pause.For(ctx, max(s.EraseWithin/choresShare, sweepRest)); {
		if s.Shards.Revision() > 0 {
			s.formerStores()
		}
		if err := cmp.Or(s.reviewLoans(ctx, isReviewed), s.DoChores(ctx)); err != nil && ctx.Err() == nil {
			s.Logger.Warn("some files have yet to be copied or deleted", "error", err)
		}
	}
}

// DoChores goes through them once.
func (s *Service) DoChores(ctx context.Context) error {
	return s.eachSpace(ctx, rows.ChoreRows, func(shard uint32, name string) error {
		return cmp.Or(s.Erase(ctx, shard, name), s.copyWanted(ctx, shard, name), s.forgetReceipts(ctx, shard, name))
	})
}

// listed returns some rows of a space, as this node's replica has them.
func listed[T any](s *Service, shard uint32, name string, list func(*space.View) []T) (all []T, _ error) {
	err := s.Leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
		all = list(r.Space(name))
		return nil
	})
	return all, err
}

// copyWanted copies the files that have followed records into a space, if their bytes have arrived. A copy that would pass its
// mover's daily quota waits for another day, or one file could fill the store by going from space to space.
func (s *Service) copyWanted(ctx context.Context, shard uint32, name string) error {
	wanted, failure := listed(s, shard, name, func(v *space.View) []rows.File { return slices.Collect(rows.Wanted(v)) })
	for i := 0; i < len(wanted) && s.Store != nil && ctx.Err() == nil; i++ {
		source, isKnown, err := s.holder(ctx, name, wanted[i])
		if source.Stored {
			err = s.copy(ctx, name, &source, wanted[i].Mover)
		} else if err == nil && !isKnown {
			err = s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
				if f := rows.Read(tx.View, wanted[i].Hash); f.IsGuess && slices.Equal(f.Sources, wanted[i].Sources) {
					rows.Put(tx, rows.File{Hash: f.Hash})
				}
				return nil
			})
		}
		if !is(err, model.QuotaExceeded) && !is(err, model.Erased) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// holder follows a row's sources, and theirs, to the nearest that has the bytes. isKnown says that not all of them are guesses.
func (s *Service) holder(ctx context.Context, name string, row rows.File) (_ rows.File, isKnown bool, err error) {
	for asked, i := []string{name}, 1; err == nil; i++ {
		if isKnown = isKnown || row.Generation != 0 && !row.IsGuess; row.Stored {
			return row, true, nil
		}
		for _, source := range row.Sources {
			if !slices.Contains(asked, source) {
				asked = append(asked, source)
			}
		}
		if i == len(asked) {
			break
		}
		row, err = s.find(ctx, asked[i], row.Hash)
	}
	return rows.File{}, isKnown, err
}

func (s *Service) copy(ctx context.Context, to string, from *rows.File, payer string) error {
	ctx, cancel := withStoreTimeout(ctx, int64(from.Size))
	defer cancel()
	source, size, err := s.OpenStored(ctx, from)
	if err != nil {
		return err
	}
	defer source.Close()
	answer, err := s.claim(ctx, claim{Space: to, Hash: from.Hash, Size: uint64(size), Payer: payer})
	if err == nil {
		err = s.PutStored(ctx, &answer.Row, source, size)
	}
	if err != nil {
		return err
	}
	return s.markStored(ctx, to, &answer.Row, "")
}

func (s *Service) emptyTrash(ctx context.Context, shard uint32, name string, ofStrays bool) error {
	now := time.Now()
	due, err := listed(s, shard, name, func(v *space.View) []rows.Trash {
		return slices.DeleteFunc(slices.Collect(rows.AllTrash(v)), func(t rows.Trash) bool {
			return (t.Generation == 0) != ofStrays || now.Sub(time.UnixMilli(int64(t.Deleted))).Abs() < s.EraseWithin/deleteAgainShare
		})
	})
	if s.Store == nil { // a leader that has one may come
		return err
	}
	for some := range slices.Chunk(due, rowsAtOnce) {
		if ofStrays && err == nil {
			err = s.deleteStrays(ctx, some)
		}
		for i := 0; !ofStrays && i < len(some) && err == nil; i++ {
			if err = s.deleteFolder(ctx, folderOf(&some[i].File)); err == nil && some[i].Deleted == 0 {
				s.events.WithLabelValues("collected").Inc()
			}
		}
		if err != nil {
			break
		}
		err = s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
			for _, t := range some {
				if t.Deleted == 0 {
					rows.PutTrash(tx, rows.Trash{File: t.File, Deleted: uint64(max(now.UnixMilli(), 1))})
				} else {
					rows.ForgetTrash(tx, t)
				}
			}
			return nil
		})
	}
	return err
}

func (s *Service) deleteFolder(ctx context.Context, folder string) error {
	if err := s.CheckOwner(ctx); err != nil {
		return err
	}
	ctx, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	s.deleteFromFormerStore(ctx, folder)
	return s.failed(s.Store.Remove(ctx, folder))
}
