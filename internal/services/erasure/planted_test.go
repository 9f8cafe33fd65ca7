package erasure_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A planter writes marked values over HTTP. The job "x", the visit "v" of the job "y", and the field `secret` are to be erased.
type planter struct{ *world }

func (p planter) post(ops ...lens.NamedOp) model.Verdict {
	p.count++
	edits := model.Edits{Version: p.version, Writer: fmt.Sprint("office", p.count), Edits: []model.Edit{{Seq: 1, Version: 1, Ops: ops}}}
	return must.Get(p.Submit(p.Context(), spaces[0], edits))[0]
}

// file uploads one that is to be erased.
func (p planter) file() string {
	content := "Scan of " + p.mark(true)
	p.send(upload{space: spaces[0], content: content})
	return fmt.Sprintf("sha256:%s:%d:", hashOf(content), len(content))
}

// writes returns every kind of op that can carry a value which is to be erased.
func (p planter) writes() []lens.NamedOp {
	gone := func() string { return p.mark(true) }
	update := func(id string, set, base fields) lens.NamedOp {
		return lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: set, Base: base}
	}
	visits := func() []any { return []any{fields{"id": "v", "who": gone()}} }
	return []lens.NamedOp{
		update("x", fields{"title": gone(), "notes": gone(), "scan": p.file()}, nil),
		update("x", fields{"title": gone()}, fields{"title": gone(), "notes": gone(), "parts": []any{fields{"name": gone()}}}),
		update("x", fields{"parts": []any{fields{"name": gone()}}}, nil),
		update("x", fields{"nonsense": gone()}, nil),
		{Op: "create", Collection: "jobs.visits", Set: fields{"who": gone()}, ID: fmt.Sprint("v", p.count), Parent: "x"},
		{Op: "create", Collection: "bills", Set: fields{"job": "x", "title": gone()}, ID: fmt.Sprint("b", p.count)},
		{Op: "update", Collection: "jobs.visits", ID: "v", Set: fields{"who": gone()}, Base: fields{"who": gone()}},
		update("y", fields{"title": "Pump"}, fields{"title": "Valve", "visits": visits()}),
		update("y", fields{"visits": visits()}, nil),
		update("y", fields{"visits": visits(), "nonsense": true}, nil),
		update("y", fields{"secret": gone()}, nil),
		update("y", fields{"secret": p.file()}, nil),
		update("y", fields{"secret": []any{gone()}}, nil),
		update("y", fields{"title": "Valve"}, fields{"title": "Pump", "secret": gone()}),
	}
}

// plant makes each write by itself, and again in an edit that is rejected.
func (p planter) plant() {
	for _, op := range p.writes() {
		p.T.Log(op, p.post(op).Code)
	}
	for _, op := range p.writes() {
		p.T.Log(op, p.post(op, lens.NamedOp{Op: "delete", Collection: "jobs", ID: "missing"}).Code)
	}
}

func TestValuesThatAnyKindOfWriteHasPlantedAreFoundNowhereAfterAnErasure(t *testing.T) {
	for _, story := range []string{"the field alone", "records too"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			p := planter{newWorld(t, 0)}
			early, late := p.tablets[0], p.tablets[1]
			p.post(lens.NamedOp{Op: "create", Collection: "jobs", ID: "x"},
				lens.NamedOp{Op: "create", Collection: "jobs", ID: "y", Set: fields{"notes": p.mark(false), "visits": []any{fields{"id": "v"}}}})
			p.sync(late)
			must.Get(late.Space(spaces[0]).Update("jobs", "y", fields{"secret": p.file(), "parts": []any{fields{"name": p.mark(false)}}}))
			if story == "the field alone" { // in a space where no record has been erased
				p.eraseField()
				p.settle()
				p.post(lens.NamedOp{Op: "update", Collection: "jobs", ID: "missing", Set: fields{"secret": p.mark(true), "title": p.mark(false)}})
			} else {
				must.Get(late.Space(spaces[0]).Update("jobs", "x", fields{"title": p.mark(true), "scan": p.file()}))
				p.plant()
				p.sync(early)
				p.erase(&job{id: "x", home: spaces[0], isDoomed: true})
				must.Get(p.EraseRecord(p.Context(), spaces[0], "jobs.visits", "v", 2, model.Erase{}))
				p.eraseField()
				p.settle()
				p.plant()
			}
			p.settle()
			for _, read := range []string{"log", "rejections", "conflicts?version=2", "records/jobs?version=2", "records/jobs/y/history?version=2"} {
				if answer := must.Get(admin.Get[json.RawMessage](p.Context(), p.Client, "/v1/spaces/"+spaces[0]+"/"+read)); strings.Contains(string(answer), "gone-") {
					t.Errorf("%s gives %s", read, answer)
				}
			}
		})
	}
}

func TestARestoreErasesJustTheFilesThatTheFirstErasureTook(t *testing.T) {
	t.Parallel()
	p, shared := planter{newWorld(t, 0)}, "A scan of two jobs"
	bo, ref := p.tablets[0], fmt.Sprintf("sha256:%s:%d:", hashOf(shared), len(shared))
	p.jobs = []*job{{id: "x", home: spaces[0], isDoomed: true}, {id: "y", home: spaces[0]}}
	p.post(lens.NamedOp{Op: "create", Collection: "jobs", ID: "x", Set: fields{"scan": ref}}, lens.NamedOp{Op: "create", Collection: "jobs", ID: "y"})
	p.send(upload{space: spaces[0], content: shared})
	unattached := p.file()
	p.backUp()
	p.sync(bo)
	must.Get(bo.Space(spaces[0]).Update("jobs", "y", fields{"scan": ref}))
	p.sync(bo)
	p.post(lens.NamedOp{Op: "update", Collection: "jobs", ID: "x", Set: fields{"scan": unattached}})
	p.erase(p.jobs[0])
	list, b := filepath.Join(t.TempDir(), "erasures"), must.Get(backup.Open(p.backup))
	var lines bytes.Buffer
	must.Do(t, errors.Join(backup.WriteErasures(p.Context(), p.Client, &lines), os.WriteFile(list, lines.Bytes(), 0o600), b.LearnFromDirectory(list)))
	p.startCluster(nil)
	b.Erase = func() error { return errors.Join(cli.EraseAgain(p.Context(), p.Client, b.Erased)...) }
	must.Do(t, b.Restore(p.Context(), p.Client, func(backup.Progress) {}))
	p.launch()
	p.sync(bo)
	p.hasScans()
	p.settle()

	p.jobs[1].isDoomed = true
	p.erase(p.jobs[1])
	if _, err := admin.Get[json.RawMessage](p.Context(), p.Client, "/v1/spaces/"+spaces[0]+"/files/"+hashOf(shared)); !admin.Is(err, model.Erased) {
		t.Errorf("once its last job is erased, the file gives %v", err)
	}
}
