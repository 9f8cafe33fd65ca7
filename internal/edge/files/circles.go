package files

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A leader of release 0.2 spares an erased record's file if spaces have lent it to each other, and keeps no note of that. Such a file
// can still be recognised. It has come from another space, so something here has named it. A value that merely expires leaves a
// note of its files, and so does a later release when it spares one. With no value and no note left, only an erasure can have taken them.

// reviewLoans calls [Service.ReviewLoans] for each shard that the node leads and has not reviewed.
func (s *Service) reviewLoans(ctx context.Context, isReviewed map[uint32]bool) (failure error) {
	for shard := range uint32(s.Shards.Count()) {
		if !isReviewed[shard] && s.Leader.Leads(shard) && s.isOpen(ctx) {
			err := s.ReviewLoans(ctx, shard)
			isReviewed[shard], failure = err == nil, cmp.Or(failure, err)
		}
	}
	return failure
}

// isOpen is false during a restore, when a space may have its files and not yet its records.
func (s *Service) isOpen(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	return s.Shards.Revision() > 0 && s.Shards.Ready() == nil && s.Shards.CheckOpen(ctx) == nil
}

// ReviewLoans condemns those files in a shard that the node leads.
func (s *Service) ReviewLoans(ctx context.Context, shard uint32) error {
	names, failure := s.Leader.SpacesWith(shard, erase.StateRows)
	for _, name := range names {
		failure = cmp.Or(failure, s.reviewLoansOf(ctx, shard, name))
	}
	return failure
}

func (s *Service) reviewLoansOf(ctx context.Context, shard uint32, name string) error {
	hashes, err := listed(s, shard, name, unnotedLoans)
	if err != nil || len(hashes) == 0 {
		return err
	}
	found, err := s.search(shard, name, "", hashes, 0)
	if err == nil { // a value may have expired meanwhile, and its note comes first
		hashes, err = listed(s, shard, name, unnotedLoans)
	}
	hashes = slices.DeleteFunc(hashes, func(hash string) bool {
		isNamed, wasSought := found.named[hash]
		return isNamed || !wasSought
	})
	for some := range slices.Chunk(hashes, rowsAtOnce) {
		if err != nil {
			break
		}
		err = s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
			for _, hash := range some {
				rows.Condemn(tx, rows.Mentions{hash: true}, "", "")
			}
			return nil
		})
	}
	return err
}

// unnotedLoans returns the files that a space had both borrowed and lent by its last erasure of a record, and of which it has no note.
func unnotedLoans(v *space.View) []string {
	if v.Quarantined() {
		return nil
	}
	var last uint64
	for e := range erase.After(v, 0) {
		if e.IsRecord() {
			last = max(last, e.Time)
		}
	}
	hashes := map[string]bool{}
	for f := range rows.After(v, "") {
		if f.IsLent && len(f.Sources) > 0 && !f.IsGuess && f.Offered <= last {
			hashes[strings.Clone(f.Hash)] = true
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	for hash := range rows.Spared(v) {
		delete(hashes, hash)
	}
	for f := range erase.FormerFiles(v, lens.Address{}) {
		delete(hashes, f.Hash)
	}
	return slices.Collect(maps.Keys(hashes))
}
