package importer

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Between a row's look-up and its edit, another run may write its record, or somebody may move that. The row is then looked up again,
// so that two runs of one file end as one would.

// maxRounds is how often that is done before the row is bad.
const maxRounds = 5

// An overtaken is why a row's look-up is out of date.
type overtaken struct{ error }

// errRejected returns why a row's edit was rejected.
func errRejected(verdict model.Verdict) error {
	if verdict.Code == model.Code(lens.IDTaken) || verdict.Reason == lens.OutdatedUpsert {
		return overtaken{errors.New(verdict.Reason)}
	}
	return errors.New(verdict.Reason)
}

// retry reports whether a row is to be looked up again, and keeps it for that.
func (r *run) retry(it *item) bool {
	if _, is := errors.AsType[overtaken](it.err); !is || r.rounds == maxRounds {
		return false
	}
	r.again = append(r.again, it.prepared)
	return true
}

// sendAgain imports the rows that were kept for that.
func (r *run) sendAgain(ctx context.Context) error {
	rows := r.again
	r.again, r.later, r.rounds = nil, nil, r.rounds+1
	clear(r.awaited)
	for _, space := range r.spaces {
		space.records, space.reparented = nil, nil
	}
	if err := r.send(ctx, rows, 0.99); err != nil {
		return err
	}
	return r.sendPutOff(ctx)
}
