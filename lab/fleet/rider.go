package fleet

import (
	"bufio"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// riderPause is the time between a rider's edits.
const riderPause = 200 * time.Millisecond

//go:embed rider.mjs
var riderScript string

// A rider is a real client of the TypeScript SDK, in a Node process, sharing a crew's space. It
// edits offline until half way through the timed phase, and online after that.
type rider struct {
	run     *run
	space   *space
	version *schema.Version
	process *exec.Cmd
	in      io.WriteCloser
	out     *json.Decoder
	err     error // the first failure of a request
}

type riders []*rider

// A request is one line to rider.mjs. It answers each with one line.
type request struct {
	Do   string `json:"do"`
	With any    `json:"with,omitempty"`
}

// board starts the riders, and has each download its space.
func (r *run) board(ctx context.Context) (all riders, err error) {
	checks := r.scenario.Checks
	if checks.Riders == 0 {
		return nil, nil
	}
	_, nodeErr := exec.LookPath("node")
	_, sdkErr := os.Stat(filepath.Join(checks.SDK, "dist", "index.js"))
	if err := cmp.Or(nodeErr, sdkErr); err != nil {
		r.say("no SDK clients ride along, since they need Node and a built SDK: %v", err)
		return nil, nil
	}
	for _, d := range r.devices {
		if len(all) == checks.Riders {
			break
		}
		if d.crew.space.ledger.Shared || r.first.Version(d.writes.Number) == nil || r.last.Retired(d.writes.Number) {
			continue
		}
		d.crew.space.ledger.Shared = true
		rd := &rider{run: r, space: d.crew.space, version: d.writes}
		if err := rd.start(ctx); err != nil {
			return all, err
		}
		all = append(all, rd)
	}
	return all, all.each(ctx, (*rider).open)
}

func (rd *rider) start(ctx context.Context) (err error) {
	rd.process = exec.CommandContext(ctx, "node",
		"--experimental-websocket", "--no-warnings", "--input-type=module", "--eval", riderScript)
	rd.process.Stderr = rd.run.Progress
	if ca := rd.run.AuthorityFile; ca != "" {
		rd.process.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+ca)
	}
	if rd.in, err = rd.process.StdinPipe(); err != nil {
		return err
	}
	out, err := rd.process.StdoutPipe()
	rd.out = json.NewDecoder(bufio.NewReader(out))
	return cmp.Or(err, rd.process.Start())
}

func (rd *rider) open(ctx context.Context) error {
	r := rd.run
	token, err := r.sign(auth.Grant{Subject: "rider", Write: []string{rd.space.name}}, 24*time.Hour)
	return cmp.Or(err, rd.ask(ctx, "open", map[string]any{
		"sdk": r.scenario.Checks.SDK, "url": r.urlsFor(0), "token": token,
		"space": rd.space.name, "schema": r.first.Bundle(rd.version.Number),
	}, new(any)))
}

// ask sends a request and waits for its answer. A rider that outlasts ctx is killed.
func (rd *rider) ask(ctx context.Context, do string, with, answer any) error {
	defer context.AfterFunc(ctx, func() { _ = rd.process.Process.Kill() })()
	if rd.err == nil {
		rd.err = json.NewEncoder(rd.in).Encode(request{do, with})
	}
	if rd.err == nil {
		rd.err = rd.out.Decode(answer)
	}
	if rd.err != nil {
		return fmt.Errorf("the SDK client in %s cannot %s: %w", rd.space.name, do, rd.err)
	}
	return nil
}

func (all riders) each(ctx context.Context, do func(*rider, context.Context) error) error {
	return each(ctx, all, max(len(all), 1), func(ctx context.Context, rd *rider) error { return do(rd, ctx) })
}

// edit has each rider update records until ctx ends. A failure shows when it is asked to settle.
func (all riders) edit(ctx context.Context) {
	var group sync.WaitGroup
	for i, rd := range all {
		group.Go(func() { rd.edit(ctx, i) })
	}
	group.Wait()
}

func (rd *rider) edit(ctx context.Context, index int) {
	r, editor := rd.run, workload.NewEditor()
	editor.Reseed(r.scenario.Seed, streamRider+uint64(index))
	hand := workload.Hand{Model: rd.space.model, Gone: func(lens.Key) bool { return false }}
	hand.Launch(rd.version.Number, 1)
	for due := -r.scenario.Warmup; rd.err == nil && r.sleepUntil(ctx, due); due += riderPause {
		op := &editor.Next(&hand).Ops[0]
		if op.Kind() != lens.Update || rd.version.TableBySlot(op.Table).List != nil {
			continue
		}
		if j := rd.space.judge; j != nil {
			j.Exclude(op.Key)
		}
		step, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		_ = rd.ask(step, "update", map[string]any{
			"op": r.translator.Describe(rd.version.Number, op), "online": due >= r.scenario.Duration/2,
		}, new(any))
		cancel()
	}
}

// settle waits for the verdicts on a rider's edits.
func (rd *rider) settle(ctx context.Context) error {
	var verdicts []model.Verdict
	if err := rd.ask(ctx, "settle", nil, &verdicts); err != nil {
		return err
	}
	for _, v := range verdicts {
		if v.Status != model.Applied {
			rd.run.meter.fail("P3", "%s: a valid edit of the SDK was rejected as %s: %s", rd.space.name, v.Code, v.Reason)
		}
	}
	return nil
}

func (rd *rider) compare(ctx context.Context) error {
	r := rd.run
	err := r.compare(ctx, r.api, "the SDK", rd.space, rd.version, func(collection string) (docs []model.Document) {
		step, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = rd.ask(step, "list", collection, &docs) // a failure leaves no records, which differs
		return docs
	})
	r.meter.update(func(p *report.Report) { p.Riders++ })
	return err
}

func (all riders) close() {
	for _, rd := range all {
		_ = rd.process.Process.Kill()
		_ = rd.process.Wait()
	}
}
