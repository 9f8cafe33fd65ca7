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
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// OpenFor is [Service.Open] for a token that may follow the space. One with a part gets only the files of records that it may read,
// or that it could read at the cursor seen, which may be zero. Any other looks as if it had yet to arrive, which it may have.
func (s *Service) OpenFor(ctx context.Context, grant *auth.Grant, account *budget.Account, name, hash string, seen lens.Cursor) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.Open(ctx, account, name, hash)
	if err != nil || !s.isBound(grant, name) {
		return content, size, err
	}
	may, hasNewProofs, err := s.fetchAndProve(ctx, grant, account, question{name, hash}, seen)
	if !may && hasNewProofs {
		may, _, err = s.fetchAndProve(ctx, grant, account, question{name, hash}, seen)
	}
	if !may {
		_ = content.Close() // it has not been read
		return nil, 0, cmp.Or(err, notArrived())
	}
	return content, size, nil
}

// fetchAndProve reports whether a token may fetch a file, and has its space note the proofs that it or other spaces have found.
func (s *Service) fetchAndProve(ctx context.Context, grant *auth.Grant, account *budget.Account, q question, seen lens.Cursor) (may, hasNewProofs bool, _ error) {
	answer, failure := s.mayFetch(ctx, grant, account, q, seen)
	for i := 0; !answer.May && i < len(answer.Foreign); i++ {
		d := &answer.Foreign[i]
		source, err := s.ask(ctx, &query.FileQuestion{Space: d.Via, Hash: q.Hash, Payer: account.Subject(), Claims: value.Null, Doubt: d})
		if failure = cmp.Or(failure, err); source.May {
			answer.Provers = append(answer.Provers, d.Subject)
		}
	}
	for _, prover := range answer.Provers {
		if _, err := call(ctx, s, q.Space, proofMethod, proof{q.Space, q.Hash, prover}); err != nil {
			return false, false, err
		}
	}
	return answer.May, len(answer.Provers) > 0, failure
}

// isBound reports whether a token gets only the files of its part.
func (s *Service) isBound(grant *auth.Grant, name string) bool {
	return grant.ReadsPart(name) && s.MaySearchParts()
}

func (s *Service) mayFetch(ctx context.Context, grant *auth.Grant, account *budget.Account, q question, seen lens.Cursor) (query.FileAnswer, error) {
	return s.ask(ctx, &query.FileQuestion{Space: q.Space, Hash: q.Hash, Subject: grant.Subject, Payer: account.Subject(), Claims: grant.Claims, Seen: seen})
}

func (s *Service) ask(ctx context.Context, q *query.FileQuestion) (query.FileAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	if err := s.CheckScopes(ctx); err != nil {
		return query.FileAnswer{}, err
	}
	return s.Shards.MayFetch(ctx, q)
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
