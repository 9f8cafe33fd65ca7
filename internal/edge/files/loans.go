package files

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

// A device uploads a file to the space to which it sent its edit, even if that edit has followed its record elsewhere.
// The first space then lends the file, and cannot tell by itself who still needs it. So it asks.

var namesMethod = lead.Method[question, bool]{Name: "names a file"}

func (s *Service) names(ctx context.Context, shard uint32, q question) (bool, error) {
	found, err := s.search(shard, q.Space, "", []string{q.Hash}, 0)
	if err == nil {
		err = s.Leader.Do(ctx, shard, q.Space, func(tx *lead.Tx) error { return found.catchUp(tx.View) })
	}
	return found.named[q.Hash], err
}

// borrowed returns those of a space's files that another names, which has them from it, at first hand or not.
// Each such space passes a sentence back once it has erased the file itself.
func (s *Service) borrowed(ctx context.Context, lender string, hashes []string) (named []string, _ error) {
	all, err := s.everywhere(ctx, hashes)
	if err != nil {
		return nil, err
	}
	for _, hash := range hashes {
		for _, borrower := range borrowers(all, lender, hash) {
			if names, err := call(ctx, s, borrower, namesMethod, question{borrower, hash}); err != nil {
				return nil, err
			} else if names {
				named = append(named, hash)
				break
			}
		}
	}
	return named, nil
}

func borrowers(all []spaceRow, lender, hash string) []string {
	reached := []string{lender}
	for i := 0; i < len(reached); i++ {
		for _, row := range all {
			if row.Hash == hash && slices.Contains(row.Sources, reached[i]) && !slices.Contains(reached, row.Space) {
				reached = append(reached, row.Space)
			}
		}
	}
	return reached[1:]
}
