package lead

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A staged space keeps all of its users waiting, for a shard that they have nothing to do with. So a stage must always end promptly:
//
//   - Nothing is staged unless every shard has just committed something. That one test covers whatever may stop a shard.
//   - Nothing refuses the end of a stage. A ruling and a release may use the disk's reserve, and an arbiter that a split has frozen still rules.
//   - A space that a guest has staged waits hardly longer than the commits take, whatever the guest's own shares cost.

// guestCommits is for how many times its own commit a guest's stage may keep work waiting, beyond [space.Replica.Hasten]'s own allowance.
// Its sender needs a call and a commit for the last share, and as much for the release.
const guestCommits = 4

// PromptMethod reports whether a space could take part in a commit across shards just now.
var PromptMethod = Method[string, bool]{Name: "is prompt"}

func (l *Leader) answerPrompt(ctx context.Context, shard uint32, name string) (isPrompt bool, err error) {
	replica := l.Replica(shard)
	if !replica.HasJustCommitted() {
		err = l.Do(ctx, shard, space.Own, func(*Tx) error { return nil })
	}
	if errors.Is(err, cluster.ErrNotLeader) {
		return false, err
	}
	f := replica.Facts()
	return err == nil && f != nil && !f.Bounds.Reached(command.Frozen, name) && !replica.IsSlow(name), nil
}

// hastenGuests must be called once a round has been committed, and before it lets go of its spaces.
func (r *round) hastenGuests() {
	if j := r.first; j.staging.IsGuest {
		for _, p := range j.parts {
			r.replica.Hasten(p.Space, guestCommits*time.Since(j.stagedAt))
		}
	}
}
