package files

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Each of these is a share of the time within which an erasure must be complete.
const (
	choresShare      = 360 // how often a leader looks for chores
	deleteAgainShare = 3   // how long after their first deletion bytes are deleted again
)

// RunChores does the chores of the shards that this node leads, until ctx ends.
func (s *Service) RunChores(ctx context.Context) {
	for pause.For(ctx, max(s.EraseWithin/choresShare, sweepRest)) {
		if err := s.DoChores(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("some files have yet to be copied or deleted", "error", err)
		}
	}
}

// DoChores goes through them once.
func (s *Service) DoChores(ctx context.Context) error {
	return s.eachSpace(ctx, rows.ChoreRows, func(shard uint32, name string) error {
		_, err := s.Erase(ctx, shard, name)
		return cmp.Or(err, s.copyWanted(ctx, shard, name))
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
	row, _, err := s.claim(ctx, claim{Space: to, Hash: from.Hash, Size: uint64(size), Payer: payer})
	if err == nil {
		err = s.PutStored(ctx, &row, source, size)
	}
	if err != nil {
		return err
	}
	return s.markStored(ctx, to, &row)
}

// A sentence passes some dooms on to a space from which their files have come.
type sentence struct {
	Space string
	Dooms []rows.Doom
}

var doomMethod = lead.Method[sentence, struct{}]{Name: "condemn files"}

// takeSentence ends any loan of the files, since the edit that had them has been erased.
func (s *Service) takeSentence(ctx context.Context, shard uint32, q sentence) (none struct{}, _ error) {
	return none, s.Leader.Do(ctx, shard, q.Space, func(tx *lead.Tx) error {
		for _, d := range q.Dooms {
			if f := rows.Read(tx.View, d.Hash); f.IsLent {
				f.IsLent = false
				rows.Put(tx, f)
			}
			rows.Condemn(tx, rows.Mentions{d.Hash: true}, d.Sender, "")
		}
		return nil
	})
}

// Erase erases the files of a space that only erased values have named, and deletes the bytes in its trash. It returns the spaces
// from which any of those files came, which then have the same to do. The node must lead the shard.
func (s *Service) Erase(ctx context.Context, shard uint32, name string) (sources []string, _ error) {
	before := map[string]rows.File{}
	var rewrites uint64
	dooms, err := listed(s, shard, name, func(v *space.View) (dooms []rows.Doom) {
		if rewrites = erase.ReadState(v).Rewrites; isClean(v, rewrites) {
			dooms = slices.Collect(rows.Dooms(v))
		}
		for _, d := range dooms {
			before[d.Hash] = rows.Read(v, d.Hash)
		}
		return dooms
	})
	if err == nil && len(dooms) > 0 {
		sources, err = s.carryOut(ctx, shard, name, dooms, before, rewrites)
	}
	if err = cmp.Or(err, s.emptyTrash(ctx, shard, name, false)); s.Require(straysGate) == nil {
		err = cmp.Or(err, s.emptyTrash(ctx, shard, name, true)) // which needs every shard, so it must not hold up the rest
	}
	return sources, err
}

// isClean reports whether a space's records have lost their erased values, which would otherwise keep the files that they name, and
// whether it has had just so many rewrites.
func isClean(v *space.View, rewrites uint64) bool {
	due := erase.Searches(v)
	return (due.After > 0 || due.IsEmpty()) && erase.ReadState(v).Rewrites == rewrites
}

func (s *Service) carryOut(
	ctx context.Context, shard uint32, name string, dooms []rows.Doom, before map[string]rows.File, rewrites uint64,
) ([]string, error) {
	found, err := s.search(shard, name, "", slices.Collect(maps.Keys(before)), 0)
	if err != nil {
		return nil, err
	}
	goes := func(d rows.Doom, f rows.File) bool { return !found.named[d.Hash] && !d.Spares(&f) }
	// The sources hear first, since an erased row no longer lists them.
	sentences := map[string][]rows.Doom{}
	for _, d := range dooms {
		for _, source := range append(slices.Clip(before[d.Hash].Sources), d.Via) {
			if source != "" && goes(d, before[d.Hash]) {
				sentences[source] = append(sentences[source], d)
			}
		}
	}
	for source, theirs := range sentences {
		if _, err := call(ctx, s, source, doomMethod, sentence{source, theirs}); err != nil {
			return nil, err
		}
	}
	for some := range slices.Chunk(dooms, rowsAtOnce) {
		err := s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
			if err := found.catchUp(tx.View); err != nil {
				return err
			}
			var gone []erase.Erasure
			isSure := isClean(tx.View, rewrites)
			for _, d := range some {
				f := rows.Read(tx.View, d.Hash)
				if f.IsLent != before[d.Hash].IsLent || found.named[d.Hash] && !isSure {
					continue // it must be looked at again
				} else if rows.ForgetDoom(tx, d); f.Erased || !goes(d, f) {
					continue
				}
				rows.Put(tx, rows.File{Hash: d.Hash, Erased: true})
				rows.PutTrash(tx, rows.Trash{File: rows.File{Hash: d.Hash}})
				if d.Sender == "" || f.Stored { // devices may have it in their caches
					gone = append(gone, erase.Erasure{Address: lens.Address{Key: lens.Key{ID: d.Hash}}})
				}
			}
			erase.Announce(tx, "", gone)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(sentences)), nil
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
	return s.failed(s.Store.Remove(ctx, folder))
}
