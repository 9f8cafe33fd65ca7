package files

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A sentence passes some dooms on to a space from which their files have come.
type sentence struct {
	Space string
	Dooms []rows.Doom
}

var doomMethod = lead.Method[sentence, struct{}]{Name: "condemn files"}

func (s *Service) takeSentence(ctx context.Context, shard uint32, q sentence) (none struct{}, _ error) {
	return none, s.Leader.Do(ctx, shard, q.Space, func(tx *lead.Tx) error {
		for _, d := range q.Dooms {
			rows.Doom{Sender: d.Sender, IsNew: d.IsNew}.Put(tx, rows.Mentions{d.Hash: true})
			if s.MayKeepReceipts != nil && s.MayKeepReceipts() {
				rows.PutReceipt(tx, d)
			}
		}
		return nil
	})
}

func (s *Service) forgetReceipts(ctx context.Context, shard uint32, name string) error {
	if old, err := listed(s, shard, name, rows.OldReceipts); err != nil || len(old) == 0 {
		return err
	}
	return s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
		rows.ForgetOldReceipts(tx)
		return nil
	})
}

// TakeSentenced returns the spaces to which one has passed dooms since the last call, which then have the same to do.
func (s *Service) TakeSentenced(name string) (sources []string) {
	for key := range s.sentenced.Range {
		if pair := key.([2]string); pair[0] == name {
			s.sentenced.Delete(key)
			sources = append(sources, pair[1])
		}
	}
	return sources
}

// Erase erases the files of a space that only erased values have named, and deletes the bytes in its trash. The node must lead the shard.
func (s *Service) Erase(ctx context.Context, shard uint32, name string) error {
	before, isHeld := map[string]rows.File{}, map[string]bool{}
	var rewrites uint64
	dooms, err := listed(s, shard, name, func(v *space.View) (dooms []rows.Doom) {
		if rewrites = erase.ReadState(v).Rewrites; isClean(v, rewrites) {
			dooms = slices.Collect(rows.Dooms(v))
		}
		for _, d := range dooms {
			before[d.Hash], isHeld[d.Hash] = rows.Read(v, d.Hash), rows.IsHeld(v, d.Hash)
		}
		return dooms
	})
	if err == nil && len(dooms) > 0 {
		err = s.carryOut(ctx, shard, name, dooms, before, isHeld, rewrites)
	}
	err = cmp.Or(err, s.emptyTrash(ctx, shard, name, false))
	return cmp.Or(err, s.emptyTrash(ctx, shard, name, true)) // which needs every shard, so it must not hold up the rest
}

// isClean reports whether a space's records have lost their erased values, which would otherwise keep the files that they name, and
// whether it has had just so many rewrites.
func isClean(v *space.View, rewrites uint64) bool {
	due := erase.Searches(v)
	return (due.After > 0 || due.IsEmpty()) && erase.ReadState(v).Rewrites == rewrites
}

func (s *Service) carryOut(
	ctx context.Context, shard uint32, name string, dooms []rows.Doom, before map[string]rows.File, isHeld map[string]bool, rewrites uint64,
) error {
	found, err := s.search(shard, name, "", slices.Collect(maps.Keys(before)), 0)
	if err != nil {
		return err
	}
	dooms, unasked := s.askBorrowers(ctx, name, dooms, before, found.named)
	goes := func(d rows.Doom, f rows.File) bool {
		return !found.named[d.Hash] && !d.Spares(&f) && (d.IsNew || !isHeld[d.Hash])
	}
	var fates []model.Erasure
	for _, d := range dooms {
		if f := before[d.Hash]; f.Generation != 0 {
			fates = append(fates, model.Erasure{Space: name, File: d.Hash, Kept: !goes(d, f)})
		}
	}
	if len(fates) > 0 {
		// A store that will not take the note must not keep the files on offer.
		if err := s.Note(ctx, model.Lists{Erased: fates}); err != nil && !is(err, model.StoreFull) && !is(err, model.NoFileStore) {
			return err
		}
	}
	// The sources hear first, since an erased row no longer lists them. One that cannot be told keeps a doom of its own.
	sentences, untold := map[string][]rows.Doom{}, map[rows.Doom][]string{}
	for _, d := range dooms {
		for _, source := range append(slices.Clip(before[d.Hash].Sources), d.Via) {
			if source != "" && goes(d, before[d.Hash]) {
				sentences[source] = append(sentences[source], d)
			}
		}
	}
	for source, theirs := range sentences {
		if _, err := call(ctx, s, source, doomMethod, sentence{source, theirs}); err != nil {
			for _, d := range theirs {
				untold[d] = append(untold[d], source)
			}
			unasked = cmp.Or(unasked, err)
			continue
		}
		s.sentenced.Store([2]string{strings.Clone(name), strings.Clone(source)}, nil)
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
				if f.IsLent != before[d.Hash].IsLent || found.named[d.Hash] && !isSure || !goes(d, f) && d.IsRenewed(tx.View) {
					continue // it must be looked at again
				}
				rows.ForgetDoom(tx, d)
				for _, source := range untold[d] {
					rows.Doom{Sender: d.Sender, Via: source, IsNew: d.IsNew}.Put(tx, rows.Mentions{d.Hash: true})
				}
				if f.Erased || !goes(d, f) {
					rows.Spare(tx, d)
					continue
				}
				rows.Put(tx, rows.File{Hash: d.Hash, Erased: true, IsLent: f.IsLent})
				rows.PutTrash(tx, rows.Trash{File: rows.File{Hash: d.Hash}})
				if d.Sender == "" || f.Stored { // devices may have it in their caches
					gone = append(gone, erase.Erasure{Address: lens.Address{Key: lens.Key{ID: d.Hash}}})
				}
			}
			erase.Announce(tx, "", gone)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return unasked
}

// askBorrowers marks as named the lent files that another space names. It returns the dooms that can be decided now.
func (s *Service) askBorrowers(ctx context.Context, name string, dooms []rows.Doom, before map[string]rows.File, named map[string]bool) (_ []rows.Doom, err error) {
	var lent, borrowed []string
	for hash, f := range before {
		if f.IsLent && !f.Erased && !named[hash] {
			lent = append(lent, hash)
		}
	}
	if len(lent) > 0 {
		if borrowed, err = s.borrowed(ctx, name, lent); err == nil {
			lent = nil
		}
	}
	for _, hash := range borrowed {
		named[hash] = true
	}
	return slices.DeleteFunc(dooms, func(d rows.Doom) bool { return slices.Contains(lent, d.Hash) }), err
}

var repeatMethod = lead.Method[model.FileAgain, struct{}]{Name: "repeat the fate of a file"}

// Repeat takes one step by which a recovered cluster does to a file what an erasure did before.
func (s *Service) Repeat(ctx context.Context, again model.FileAgain) error {
	_, err := call(ctx, s, again.Space, repeatMethod, again)
	return err
}

func (s *Service) takeRepeat(ctx context.Context, shard uint32, again model.FileAgain) (none struct{}, _ error) {
	err := s.Leader.Do(ctx, shard, again.Space, func(tx *lead.Tx) error {
		if again.Step == model.EraseFile {
			rows.Condemn(tx, rows.Mentions{again.File: true}, "", "")
		} else {
			rows.Hold(tx, again.File, again.Step == model.HoldFile)
		}
		return nil
	})
	if err == nil && again.Step == model.EraseFile {
		err = s.Erase(ctx, shard, again.Space)
	}
	return none, err
}
