package source

import (
	"context"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A space in quarantine decides nothing, so its edits wait in their batch under their own numbers, while later batches go on without it.
// Until they have been decided, each further change to a row of that space is held in its shadow.

// awaitsSpace is the detail of the problems of rows whose edits wait.
const awaitsSpace = "quarantined"

func errQuarantined(space string) error {
	return fmt.Errorf("%s is in quarantine. The change is sent once that has been released", space)
}

// waitingSpaces returns those to which the batch has edits that wait.
func (b *batch) waitingSpaces() map[string]bool {
	spaces := map[string]bool{}
	for i, e := range b.Edits {
		if b.outcomes != nil && b.outcomes[i].IsWaiting {
			spaces[e.Space] = true
		}
	}
	return spaces
}

// noteWaiting lists the rows of the edits that wait, and has those that waited behind others tried again.
func (d *delivery) noteWaiting(c *commit) {
	var lines []problem
	var decided []key
	waiting := d.waitingSpaces()
	for i, e := range d.Edits {
		if !d.outcomes[i].IsWaiting {
			if d.waited[e.Space] {
				decided = append(decided, keysOf(e)...)
			}
			continue
		} else if d.waited[e.Space] {
			continue
		}
		for _, k := range keysOf(e) {
			lines = append(lines, problem{k, undecided, errQuarantined(e.Space).Error(), awaitsSpace})
		}
	}
	c.resolve(undecided, decided)
	d.report(c, lines)
	for name := range d.waited {
		if !waiting[name] {
			delete(d.quarantined, name)
			c.queue("UPDATE @.problems SET retry = now() WHERE kind = $1 AND reason = $2", toCluster, errQuarantined(name).Error())
		}
	}
	for name := range waiting {
		d.quarantined[name], c.hasShadows = true, true // which outdates the next batch's plan
	}
}

// resumeWaiting sends the edits that wait once more, if any do.
func (r *session) resumeWaiting(ctx context.Context) error {
	if len(r.quarantined) == 0 {
		return nil
	}
	return r.sendUnsent(ctx)
}

// mayPassOver reports whether a copy can go on without a space that has given an error. The first needs every space, to find the rows' records.
func (r *session) mayPassOver(err error) bool {
	return admin.Is(err, model.Quarantined) && r.state.Signature != ""
}
