package fleet

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	meetingPoll = 250 * time.Millisecond
	// meetingLead is the time from the last worker's arrival to the start, in which all must learn of it.
	meetingLead = 5 * time.Second
)

// submit returns the verdicts on some edits that are made over HTTP.
func submit(ctx context.Context, api *admin.Client, space string, edits model.Edits) ([]model.Verdict, error) {
	answer, err := admin.Post[model.Verdicts](ctx, api, "/v1/spaces/"+url.PathEscape(space)+"/edits", edits)
	return answer.Verdicts, err
}

// meet waits until every worker has reached a step, and returns a moment soon after, which is the
// same for all. Each makes one edit to a space that is named after the meeting, and watches its log.
func (r *run) meet(ctx context.Context, step string) (time.Time, error) {
	space, version := "fleet-meeting:"+r.Meeting+"-"+step, r.first.Version(r.first.Head())
	op := lens.NamedOp{Op: lens.Delete.String(), Collection: version.Tables[0].Name, ID: "ready"}
	edits := model.Edits{Version: version.Number, Writer: r.id, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}
	if _, err := submit(ctx, r.api, space, edits); err != nil { // a rejected edit takes its place in the log too
		return time.Time{}, fmt.Errorf("tell the other workers: %w", err)
	}
	r.say("waiting until every worker has %s", step)
	for workers, heard := uint64(r.Workers), uint64(0); pause.For(ctx, meetingPoll); {
		log, err := r.api.Log(ctx, space, heard)
		switch {
		case err != nil:
			return time.Time{}, fmt.Errorf("wait for the other workers: %w", err)
		case log.Head > workers:
			return time.Time{}, fmt.Errorf("the meeting %q has been used before: give each run a new one", r.Meeting)
		}
		if heard += uint64(len(log.Edits)); heard == workers {
			return log.Edits[len(log.Edits)-1].Time.Add(meetingLead), nil
		}
	}
	return time.Time{}, ctx.Err()
}
