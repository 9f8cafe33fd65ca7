package census

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Forget deletes all that a home knows of a subject, and answers with how many devices that was.
var Forget = lead.Method[string, int]{Name: "forget devices"}

func serveForget(leader *lead.Leader) {
	Forget.Handle(leader, func(ctx context.Context, home uint32, subject string) (int, error) {
		authors := map[string]bool{}
		err := leader.Do(ctx, home, space.Own, func(tx *lead.Tx) error {
			for _, kind := range [...]space.Kind{sightingRows, strangerRows} {
				for key, stored := range tx.Rows(kind, "", "") {
					if s, err := decode(stored); err != nil {
						return err
					} else if s.Subject == subject {
						authors[s.key()] = true
						tx.Delete(kind, key)
					}
				}
			}
			if _, found := tx.Get(admissionRows, subject); found {
				tx.Delete(admissionRows, subject)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
		return len(authors), nil
	})
}
