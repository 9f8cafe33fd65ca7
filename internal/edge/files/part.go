package files

import (
	"cmp"
	"context"
	"io"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// OpenFor is [Service.Open] for a token that may follow the space. One with a part gets only the files of records that it may read,
// or that it could read at the cursor seen, which may be zero. Any other looks as if it had yet to arrive, which it may have.
func (s *Service) OpenFor(ctx context.Context, grant *auth.Grant, account *budget.Account, name, hash string, seen lens.Cursor) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.Open(ctx, account, name, hash)
	if err != nil || !s.isBound(grant, name) {
		return content, size, err
	}
	answer, err := s.mayFetch(ctx, grant, account, question{name, hash}, seen)
	for i := 0; err == nil && i < len(answer.Provers); i++ {
		_, err = call(ctx, s, name, proofMethod, proof{name, hash, answer.Provers[i]})
	}
	if err != nil || !answer.May {
		_ = content.Close() // it has not been read
		return nil, 0, cmp.Or(err, notArrived())
	}
	return content, size, nil
}

// isBound reports whether a token gets only the files of its part.
func (s *Service) isBound(grant *auth.Grant, name string) bool {
	return grant.ReadsPart(name) && s.MaySearchParts()
}

func (s *Service) mayFetch(ctx context.Context, grant *auth.Grant, account *budget.Account, q question, seen lens.Cursor) (query.FileAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	if err := s.CheckScopes(ctx); err != nil {
		return query.FileAnswer{}, err
	}
	return s.Shards.MayFetch(ctx, &query.FileQuestion{Space: q.Space, Hash: q.Hash, Subject: grant.Subject, Payer: account.Subject(), Claims: grant.Claims, Seen: seen})
}

// A proof says that a subject could fetch a file: see [rows.Doubt].
type proof struct{ Space, Hash, Subject string }

var proofMethod = lead.Method[proof, bool]{Name: "prove a file"}

func (s *Service) decideProof(ctx context.Context, shard uint32, p proof) (bool, error) {
	return true, s.Leader.DoRegardless(ctx, shard, p.Space, func(tx *lead.Tx) error {
		rows.Prove(tx, p.Hash, p.Subject)
		return nil
	})
}
