package fleet

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Before a run with edits.reassigned, the office gives each crew a few more jobs, and moves them to two archives: one in the crew's
// group, and one in another. That share of each backlog's edits is to those jobs, and has to follow them. Nobody reads an archive,
// so it has no ledger. Each verdict must name it, and its log must grow by one position for each edit.

// reassignedJobs is how many a crew has.
const reassignedJobs = 4

// An archive is a space to which jobs have been moved.
type archive struct {
	name string
	base uint64 // the end of its log before the run
	made atomic.Uint64
}

func reassignedID(job int) string { return fmt.Sprint("reassigned-", job) }

// appointArchives gives two to each crew that has somebody away. The judge of a space would not know their edits.
func (r *run) appointArchives() {
	for _, d := range r.devices[r.staying:] {
		if s := d.crew.space; r.scenario.Edits.Reassigned > 0 && s.archives == nil && s.judge == nil {
			s.archives = []*archive{{name: s.name + "-archive"}, {name: "archive-" + s.name}}
		}
	}
}

// reassign moves a loaded space's extra jobs, unless an earlier run has, and then starts its ledger at the end of its log.
func (r *run) reassign(ctx context.Context, s *space) error {
	if s.archives == nil {
		return nil
	}
	version, collection := s.model.Seeder.Number, s.model.MainTable().Name
	path := fmt.Sprintf("/v1/spaces/%s/records/%s?version=%d&limit=1", url.PathEscape(s.name), url.PathEscape(collection), version)
	sample, err := admin.Get[model.Records](ctx, r.api, path)
	if err != nil || len(sample.Records) == 0 {
		return fmt.Errorf("read a job of %s to copy: %v", s.name, err)
	}
	fields := sample.Records[0]
	maps.DeleteFunc(fields, func(name string, v any) bool { _, isList := v.([]any); return isList || name == "id" })
	edits := model.Edits{Version: version, Writer: "office-" + r.id}
	for job := range reassignedJobs {
		op := lens.NamedOp{Op: lens.Create.String(), Collection: collection, ID: reassignedID(job), Set: fields}
		edits.Edits = append(edits.Edits, model.Edit{Seq: uint64(job + 1), Ops: []lens.NamedOp{op}})
	}
	verdicts, err := submit(ctx, r.api, s.name, edits)
	for job := 0; job < len(verdicts) && err == nil; job++ {
		if v := verdicts[job]; v.Status == model.Applied {
			_, err = r.api.Move(ctx, s.name, collection, reassignedID(job), version, s.archiveOf(job).name)
		} else if v.Code != lens.IDTaken {
			err = fmt.Errorf("rejected as %s: %s", v.Code, v.Reason)
		}
	}
	for _, a := range s.archives {
		if err == nil {
			a.base, err = headOf(ctx, r.api, a.name, 0)
		}
	}
	if err == nil {
		s.ledger.Repairs = true // the server tells a crew of the conflicts on its former jobs
		s.ledger.Base, err = headOf(ctx, r.api, s.name, s.ledger.Base)
	}
	if err != nil {
		return fmt.Errorf("reassign jobs of %s: %w", s.name, err)
	}
	return nil
}

func (s *space) archiveOf(job int) *archive { return s.archives[job%len(s.archives)] }

func headOf(ctx context.Context, api *admin.Client, name string, atLeast uint64) (uint64, error) {
	log, err := api.Log(ctx, name, atLeast)
	return log.Head, err
}

// editReassigned returns an edit to a reassigned job, and the archive that must decide it, if the next edit is to be one.
// The caller holds d.mu.
func (d *device) editReassigned(editor *workload.Editor, l *lane) (*wire.Edit, string) {
	isBacklog := d.absence != nil && d.welcomed.IsZero() && !d.catchingUp
	if !isBacklog || l != d.crew || l.space.archives == nil || editor.Rand.Float64() >= d.run.scenario.Edits.Reassigned {
		return nil, ""
	}
	job := editor.Rand.IntN(reassignedJobs)
	edit := editor.Overwrite(&l.hand, reassignedID(job))
	if edit == nil {
		return nil, ""
	}
	l.space.archiveOf(job).made.Add(1)
	return edit, l.space.archiveOf(job).name
}

// auditArchives checks that each of a space's late edits has been logged once.
func (r *run) auditArchives(ctx context.Context, api *admin.Client, s *space) error {
	for _, a := range s.archives {
		head, err := headOf(ctx, api, a.name, a.base)
		if err != nil {
			return fmt.Errorf("read the log of %s: %w", a.name, err)
		} else if made := a.made.Load(); head != a.base+made {
			r.meter.fail("P1", "%s: the log went from %d to %d, and %d edits followed their jobs there", a.name, a.base, head, made)
		}
	}
	return nil
}
