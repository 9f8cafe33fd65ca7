package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// forwardWait is how long a move waits for its files to be copied. Any that take longer follow behind it.
	forwardWait = 2 * time.Second
	// debtsEvery is how often a shard's leader looks for those.
	debtsEvery  = 30 * time.Second
	debtsAtOnce = 4096
)

func newRows(hashes []string) (rows []space.File) {
	for _, hash := range slices.Compact(slices.Sorted(slices.Values(hashes))) {
		rows = append(rows, space.File{Hash: hash, Generation: newGeneration()})
	}
	return rows
}

// Among returns those of some hashes for which a space has a row that is not erased.
func (s *Service) Among(ctx context.Context, name string, hashes []string) (found []string, _ error) {
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	for after := ""; len(hashes) > 0; {
		// A hash without its last digit sorts just before it.
		list, err := ask(ctx, s, name, space.ListFiles, space.FileQuestion{Space: name, Hash: max(after, hashes[0][:schema.HashDigits-1])})
		if err != nil || len(list.Files) == 0 {
			return found, err
		}
		for _, row := range list.Files {
			at, isWanted := slices.BinarySearch(hashes, row.Hash)
			if isWanted && !row.Erased {
				found = append(found, row.Hash)
			}
			after, hashes = row.Hash, hashes[at:]
		}
	}
	return found, nil
}

// Expect gives a space a row for each of some files that are to be forwarded to it. Each counts as the least that
// a file can, until its bytes come.
func (s *Service) Expect(ctx context.Context, name string, hashes []string, payer string, evenIfFull bool) error {
	command := space.FileCommand{Step: space.ExpectFile, Space: name, Payer: payer, Quotas: s.Quotas}
	if evenIfFull {
		command.Quotas.Space = 0
	}
	for command.Files = range slices.Chunk(newRows(hashes), debtsAtOnce) {
		if refusal, err := s.change(ctx, command); err != nil {
			return err
		} else if refusal != space.NotRefused {
			return routing.ErrOverQuota
		}
	}
	return nil
}

// Forward gives one space the files that another has under these hashes, for a record or an edit that goes there.
// It is safe to repeat. Once it has succeeded, the old space has logged that it owes the copies, so a store that is
// slow or down holds up no move.
//
// A file that has not arrived yet is copied when it does, before its uploader is told that it is stored, and
// it goes on through any later moves. The caller has checked that the move is allowed. A copy that would pass the
// mover's daily quota stays owed until another day, or one file could fill the store by going from space to space.
func (s *Service) Forward(ctx context.Context, from, to string, hashes []string) error {
	owed := newRows(hashes)
	// The debt is logged before the store is asked for the bytes, and an upload stores the bytes before it
	// asks for the debts. So at least one of the two finds both.
	for some := range slices.Chunk(owed, debtsAtOnce) {
		if _, err := s.change(ctx, space.FileCommand{Step: space.OweFile, Space: from, To: to, Files: some}); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, forwardWait)
	defer cancel()
	for i := 0; i < len(owed) && s.Store != nil; i++ {
		if row, err := s.find(ctx, from, owed[i].Hash); err != nil || s.deliver(ctx, from, &row, nil) != nil {
			break // PayDebts does the rest
		}
	}
	return nil
}

// PayDebts makes the copies that moves have left undone in the shards that this node leads, until ctx ends.
func (s *Service) PayDebts(ctx context.Context, leads func(shard uint32) bool) {
	for round := time.Duration(1); s.Store != nil && pause.For(ctx, debtsEvery); round++ {
		if round%(redeleteEvery/debtsEvery) == 0 {
			s.deleted.Clear()
		}
		if err := s.Pay(ctx, leads); err != nil && ctx.Err() == nil {
			s.logger.Warn("some files have yet to follow their records", "error", err)
		}
	}
}

// Pay goes once through the spaces of some shards that owe copies. It also finishes the deletions that a node has left
// undone, because it died after it had erased a file's row.
func (s *Service) Pay(ctx context.Context, leads func(shard uint32) bool) error {
	return s.eachSpace(ctx, leads, true, func(name string) (failure error) {
		failure = s.deleteErased(ctx, name)
		for after := ""; ; {
			list, err := ask(ctx, s, name, space.ListFiles, space.FileQuestion{Space: name, Hash: after})
			if err != nil || len(list.Files) == 0 {
				return cmp.Or(err, failure)
			}
			for _, row := range list.Files {
				after, failure = row.Hash, cmp.Or(s.deliver(ctx, name, &row, nil), failure)
			}
		}
	})
}

// deliver copies a file to the spaces that are owed it, if it has arrived, and then deletes it if it was only in
// transit. The spaces in passed have it already.
func (s *Service) deliver(ctx context.Context, from string, row *space.File, passed []string) error {
	return cmp.Or(s.copyToAll(ctx, from, row, passed), s.endTransit(ctx, from, row))
}

func (s *Service) copyToAll(ctx context.Context, from string, row *space.File, passed []string) error {
	passed = append(slices.Clip(passed), from)
	for _, to := range row.Owed {
		if !slices.Contains(passed, to) {
			if err := s.copy(ctx, row, to, passed); is(err, model.NotArrived) {
				return nil
			} else if err != nil && !is(err, model.Erased) {
				return err
			}
		}
		if _, err := s.change(ctx, space.FileCommand{Step: space.SettleFile, Space: from, To: to, Files: []space.File{*row}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) copy(ctx context.Context, row *space.File, to string, passed []string) error {
	ctx, cancel := withStoreTimeout(ctx, int64(row.Size))
	defer cancel()
	source, size, err := s.OpenStored(ctx, row)
	if err != nil {
		return err
	}
	defer source.Close()
	target, _, err := s.claim(ctx, to, schema.FileRef{Hash: row.Hash, Size: size}, "", space.FileQuotas{Subject: s.Quotas.Subject})
	if err != nil {
		return err
	}
	present, _, err := s.OpenStored(ctx, &target)
	if err == nil { // as after a move back
		err = present.Close()
	} else if is(err, model.NotArrived) {
		err = s.PutStored(ctx, &target, source, size)
	}
	if err == nil {
		err = s.markStored(ctx, to, &target)
	}
	if err == nil {
		target, err = s.find(ctx, to, row.Hash)
	}
	if err != nil {
		return err
	}
	return s.deliver(ctx, to, &target, passed)
}

func is(err error, kind model.Kind) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Code == kind.Code
}
