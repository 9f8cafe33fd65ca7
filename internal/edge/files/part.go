package files

import (
	"cmp"
	"context"
	"io"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
)

// OpenFor is [Service.Open] for a token that may follow the space. One with a part gets only the files of records that it may read.
// Any other looks as if it had yet to arrive, which it may have.
func (s *Service) OpenFor(ctx context.Context, grant *auth.Grant, account *budget.Account, name, hash string) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.Open(ctx, account, name, hash)
	if err != nil || !grant.ReadsPart(name) || !s.MaySearchParts() {
		return content, size, err
	}
	asking, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	may := false
	if err = s.CheckScopes(asking); err == nil {
		may, err = s.Shards.MayFetch(asking, &query.FileQuestion{Space: name, Hash: hash, Subject: grant.Subject, Payer: account.Subject(), Claims: grant.Claims})
	}
	if !may {
		_ = content.Close() // it has not been read
		return nil, 0, cmp.Or(err, notArrived())
	}
	return content, size, nil
}
