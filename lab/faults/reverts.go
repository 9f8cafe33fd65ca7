package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/revert"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	// spoiledJobs is how many records a bad script touches.
	spoiledJobs = 24
	// lastingVersion is published before the load starts, and is never retired.
	lastingVersion = openingReleases
)

// An incident is a bad script and its reverts, in a space of their own.
type incident struct {
	*run
	dice  dice
	space string
	// want has the fields of the jobs that must show at the end.
	want map[string]map[string]any
}

// undoScripts plays incidents until load ends, and counts them. The last one may take until ctx ends.
func (r *run) undoScripts(ctx, load context.Context) error {
	for d := newDice(r.config.Seed, revertStream); load.Err() == nil; sleep(load, d.between(0, time.Second)) {
		in := &incident{run: r, dice: d, space: fmt.Sprintf("undo%d:jobs", r.reverts), want: map[string]map[string]any{}}
		if err := in.play(ctx); err != nil {
			return fmt.Errorf("the revert in %s: %w", in.space, err)
		}
		r.reverts++
	}
	return nil
}

// play interrupts some runs with a request on its way, lets one or two finish side by side, and then lets those requests arrive.
func (in *incident) play(ctx context.Context) error {
	if err := in.spoil(ctx); err != nil {
		return err
	}
	late := make([]model.Edits, 1+in.dice.IntN(2))
	for i := range late {
		if err := in.interrupt(ctx, &late[i]); err != nil {
			return err
		}
	}
	if part := late[0]; in.dice.oneIn(2) { // a node has decided the start of a request, and has then stalled
		part.Edits = part.Edits[:in.dice.IntN(len(part.Edits))]
		if _, err := in.operator().Submit(ctx, in.space, part); err != nil {
			return err
		}
	}
	var runs errgroup.Group
	for range 1 + in.dice.IntN(2) {
		runs.Go(func() error {
			summary, err := in.job().Run(ctx)
			if err == nil && summary.Remaining > 0 {
				err = fmt.Errorf("a run left %v", summary.Left)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	for _, request := range late {
		if _, err := in.operator().Submit(ctx, in.space, request); err != nil {
			return err
		}
	}
	return in.check(ctx)
}

// spoil has a script create, delete and change jobs, and a colleague then work on some of them.
func (in *incident) spoil(ctx context.Context) error {
	edits := map[string][]model.Edit{}
	write := func(writer, kind, id string, set, base map[string]any) {
		op := lens.NamedOp{Op: kind, Collection: "jobs", ID: id, Set: set, Base: base}
		edits[writer] = append(edits[writer], model.Edit{Seq: uint64(len(edits[writer]) + 1), Ops: []lens.NamedOp{op}})
	}
	job := func(title string, kilos float64, owners ...any) map[string]any {
		return map[string]any{"title": title, "kilos": kilos, "owners": owners}
	}
	for i := range spoiledJobs {
		id, good, bad := fmt.Sprint("j", i), job("Valve", 10, "Ana", "Bo"), job("x", 500, "Bo", "Robot")
		if in.dice.oneIn(6) {
			write("script", "create", id, bad, nil)
			continue
		}
		write("planner", "create", id, good, nil)
		if in.want[id] = good; in.dice.oneIn(5) {
			write("script", "delete", id, nil, nil)
		} else if write("script", "update", id, bad, good); in.dice.oneIn(3) {
			write("colleague", "update", id, map[string]any{"title": "Pump", "kilos": 2}, map[string]any{"title": "x", "kilos": 0})
			in.want[id] = job("Pump", 12, "Ana", "Bo")
		}
	}
	for _, writer := range []string{"planner", "script", "colleague"} {
		verdicts, err := in.operator().Submit(ctx, in.space, model.Edits{Version: lastingVersion, Writer: writer, Edits: edits[writer]})
		if err != nil {
			return err
		}
		for _, verdict := range verdicts {
			if verdict.Status != model.Applied {
				return fmt.Errorf("an edit of the %s got %+v", writer, verdict)
			}
		}
	}
	return nil
}

func (in *incident) job() *revert.Job {
	return &revert.Job{Client: in.operator(), Spaces: []string{in.space}, Revert: model.Revert{Subject: "operator", Writer: "script", Since: time.Unix(1, 0)}}
}

// interrupt stops a run at its first request with edits, which it reads into held.
func (in *incident) interrupt(ctx context.Context, held *model.Edits) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	job := in.job()
	job.Client.HTTP.Transport = withholder{in.transport, held, stop}
	if _, err := job.Run(ctx); len(held.Edits) == 0 {
		return errors.Join(errors.New("a first run sent no edits"), err)
	}
	return nil
}

// A withholder is a transport that keeps a request with edits to itself, and stops its sender.
type withholder struct {
	http.RoundTripper
	held *model.Edits
	stop func()
}

func (w withholder) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/edits") {
		return w.RoundTripper.RoundTrip(request)
	}
	defer w.stop()
	return nil, errors.Join(context.Canceled, json.NewDecoder(request.Body).Decode(w.held), request.Body.Close())
}

// check compares every job with what it must be, and has one more run find nothing to do.
func (in *incident) check(ctx context.Context) error {
	jobs, err := in.operator().AllRecords(ctx, in.space, "jobs", lastingVersion)
	if err != nil {
		return err
	}
	got := map[string]map[string]any{}
	for _, job := range jobs {
		got[fmt.Sprint(job["id"])] = map[string]any{"title": job["title"], "kilos": job["kilos"], "owners": job["owners"]}
	}
	if !reflect.DeepEqual(got, in.want) {
		return fmt.Errorf("the jobs are %v, and should be %v", got, in.want)
	}
	again, err := in.job().Run(ctx)
	if err == nil && again.Edits > 0 {
		return fmt.Errorf("one more run made %d edits", again.Edits)
	}
	return err
}
