package files

import (
	"context"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// Quotas limit the bytes of files. Zero is no limit. An upload is judged by those of its shard's leader.
type Quotas struct {
	Space   uint64
	Subject uint64 // what one subject may upload to one shard in a day
}

// A claim asks for a space to have a row for a file, with room for it.
type claim struct {
	Space, Hash string
	Size        uint64
	// Subject uploads the file. It is empty for a copy from a source, which only a row that is wanted takes.
	Subject string
	Payer   string // whose daily quota is charged, if anybody's
}

type claimed struct {
	Row   rows.File
	IsNew bool
	// IsProved says that the subject has proved the file before.
	IsProved bool `json:",omitempty"`
	Problem  *model.Problem
}

// A receipt says that the store has the bytes of a generation. Nobody is told so before the row says it.
type receipt struct {
	Space, Hash string
	Generation  uint64
	// Prover is empty, or a subject with a part who has sent the bytes or may fetch them.
	Prover string `json:",omitempty"`
}

var (
	claimMethod  = lead.Method[claim, claimed]{Name: "claim a file"}
	storedMethod = lead.Method[receipt, bool]{Name: "store a file"}
)

func (s *Service) claim(ctx context.Context, c claim) (claimed, error) {
	answer, err := call(ctx, s, c.Space, claimMethod, c)
	if err == nil && answer.Problem != nil {
		err = problemOf(answer.Problem)
	}
	return answer, err
}

// problemOf gives back its status to a problem that has travelled as JSON.
func problemOf(p *model.Problem) *model.Problem {
	if p.Code == model.Erased.Code {
		return erased()
	}
	return model.QuotaExceeded.With("%s", p.Detail)
}

func erased() *model.Problem { return model.Erased.With("the file has been erased") }

func (s *Service) decideClaim(ctx context.Context, shard uint32, c claim) (claimed, error) {
	answer, err := s.tryClaim(ctx, shard, c, false)
	if err != nil || !answer.Row.Erased || c.Subject == "" {
		return answer, err
	}
	// The same bytes may belong to a record that is not erased.
	var borrowed []string
	found, err := s.search(shard, c.Space, c.Payer, []string{c.Hash}, 0)
	if err == nil && !found.named[c.Hash] && answer.Row.IsLent {
		borrowed, err = s.borrowed(ctx, c.Space, []string{c.Hash})
	}
	if err != nil || !found.named[c.Hash] && len(borrowed) == 0 {
		return answer, err
	}
	return s.tryClaim(ctx, shard, c, true)
}

func (s *Service) tryClaim(ctx context.Context, shard uint32, c claim, revive bool) (answer claimed, _ error) {
	now := time.Now()
	var more uint64
	err := s.Leader.Do(ctx, shard, c.Space, func(tx *lead.Tx) error {
		before := rows.Read(tx.View, c.Hash)
		if answer, more = (claimed{Row: before}), 0; before.Erased && !revive || before.Generation == 0 && c.Subject == "" {
			answer.Problem = erased()
			return nil
		}
		row := before
		row.Begin(uint64(max(now.UnixMilli(), 1)))
		if row.Size, row.Idle, row.IsGuess = max(row.Size, c.Size), 0, false; row.Uploader == "" {
			row.Uploader = c.Subject
		}
		row.IsShared = row.IsShared || c.Subject != "" && c.Subject != row.Uploader
		more = row.Cost() - before.Cost()
		switch passes := func(used, most uint64) bool { return more > 0 && quota.Reaches(used+more-1, most) }; {
		case c.Subject != "" && passes(rows.ReadTotals(tx.View).Bytes, s.Quotas.Space):
			answer.Problem = model.QuotaExceeded.With("the files of %s would pass --quota-space-files, %d bytes", c.Space, s.Quotas.Space)
		case c.Payer != "" && passes(s.uploaded.Add(now, shard, c.Payer, 0), s.Quotas.Subject):
			answer.Problem = model.QuotaExceeded.With("today's uploads would pass --quota-subject-files, %d bytes", s.Quotas.Subject)
		default:
			rows.Put(tx, row)
			answer.Row, answer.IsNew, answer.IsProved = row, before.Generation == 0, rows.IsProved(tx.View, c.Hash, c.Subject)
		}
		return nil
	})
	if err == nil && answer.Problem == nil && c.Payer != "" {
		s.uploaded.Add(now, shard, c.Payer, more)
	}
	return answer, err
}

// markStored notes in a file's row that the store has its bytes, so that a backup can tell their loss from an unfinished upload.
// If the row has gone meanwhile, it deletes them.
func (s *Service) markStored(ctx context.Context, name string, row *rows.File, prover string) error {
	isCurrent, err := call(ctx, s, name, storedMethod, receipt{name, row.Hash, row.Generation, prover})
	if err == nil && !isCurrent {
		return s.dropped(ctx, row)
	}
	return err
}

func (s *Service) decideStored(ctx context.Context, shard uint32, r receipt) (isCurrent bool, _ error) {
	err := s.Leader.Do(ctx, shard, r.Space, func(tx *lead.Tx) error {
		row := rows.Read(tx.View, r.Hash)
		if isCurrent = row.Generation == r.Generation; isCurrent && !row.Stored {
			row.Stored = true
			rows.Put(tx, row)
		}
		if isCurrent && r.Prover != "" {
			rows.Prove(tx, r.Hash, r.Prover)
		}
		return nil
	})
	return isCurrent, err
}
