package compat

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
)

func TestBesideTheNextRelease(t *testing.T) {
	t.Parallel()
	this, next := localtest.Binary(t), buildNext(t)
	for name, test := range map[string]func(t *testing.T, this, next string){
		"a rolling upgrade under load loses nothing": rollUnderLoad,
		"a gate opens only once every node has it":   openGate,
		"today's clients are served":                 serveOlderClients,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, this, next)
		})
	}
}

// A mixedCluster starts its nodes through a link, which can lead to either release.
type mixedCluster struct {
	*local.Cluster
	api  *admin.Client
	link string
}

func startMixed(t *testing.T, binary string, config local.Config) mixedCluster {
	config.Binary, config.Shards = filepath.Join(t.TempDir(), "shapeshift"), 3
	must.Do(t, os.Symlink(binary, config.Binary))
	c := localtest.Start(t, config)
	return mixedCluster{c, &admin.Client{URLs: c.URLs(), Patience: patience, AllowLoss: true}, config.Binary}
}

// restart ends a node, gracefully or not, and starts a binary in its place.
func (c mixedCluster) restart(t *testing.T, node int, end func(*local.Node) error, binary string) error {
	must.Do(t, errors.Join(end(c.Nodes[node]), os.Remove(c.link), os.Symlink(binary, c.link), c.Nodes[node].Start()))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return c.Nodes[node].WaitReady(ctx)
}

var stop, kill = (*local.Node).Stop, (*local.Node).Kill

// awaitWork waits until every node has its votes and its shards back, and the shards have then applied some more commands.
func (c mixedCluster) awaitWork(t *testing.T, commands uint64) {
	var first uint64
	await(t, func() error {
		status, err := c.api.Cluster(t.Context())
		if err != nil || !status.Settled {
			return errors.Join(err, errors.New("the cluster has not settled"))
		}
		var applied uint64
		for _, shard := range status.Placement {
			applied += shard.Replicas[0].Applied
		}
		if first == 0 {
			first = applied
		}
		if applied < first+commands {
			return errors.New("the load has stopped")
		}
		return nil
	})
}

// awaitProtocolOf waits until the cluster speaks the newest protocol of a binary.
func (c mixedCluster) awaitProtocolOf(t *testing.T, binary string) {
	var build struct{ NodeProtocol uint64 }
	must.Do(t, json.Unmarshal(must.Get(exec.Command(binary, "version", "--json").Output()), &build))
	for _, url := range c.URLs() {
		await(t, func() error {
			status, err := admin.New(url, "").Cluster(t.Context())
			if err == nil && status.Protocol != build.NodeProtocol {
				err = fmt.Errorf("the cluster still speaks protocol %d", status.Protocol)
			}
			return err
		})
	}
}

func rollUnderLoad(t *testing.T, this, next string) {
	c := startMixed(t, this, local.Config{Nodes: 3})
	s := must.Get(scenario.Load("../scenarios/hot-crew-merging.yaml", 1, "fleet={devices: 48, depots: 8, crew_size: 6, roamers: 0.2}",
		"data={crew_records: 60, depot_records: 10}", "live.rate=200", "warmup=0s", "duration=15s", "timeout=2m",
		"waves=[{devices: 24, edits: 100, over: 10s, keep_editing: true}]",
		"checks={replicas: 0.25, riders: 2, sdk: "+must.Get(filepath.Abs("../../js/client"))+"}"))
	rolling, rolled := context.WithCancel(t.Context())
	loaded, began := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		defer began()
		for ; rolling.Err() == nil && !t.Failed(); s.Seed++ { // on a slow machine, the upgrade outlasts one run
			r, err := fleet.Run(t.Context(), s, fleet.Options{URLs: c.URLs(), Workers: 1, Loaders: 4, Progress: t.Output(), Began: began})
			if err != nil || len(r.Problems()) > 0 || min(r.EditsApplied, r.EditsReceived, r.RecordsCompared) == 0 || r.HistoryEdits < r.EditsApplied {
				t.Errorf("not every edit was judged to be right: %v", err)
			}
			t.Logf("\n%v", r)
		}
	})
	defer load.Wait()
	defer rolled()
	<-loaded.Done()
	for _, step := range []struct {
		node   int
		end    func(*local.Node) error
		binary string
	}{
		{0, stop, next},
		{1, kill, next},
		{0, kill, this}, // it reads what the next release stored, and leads the shards that it led
		{2, stop, next},
		{0, stop, next},
	} {
		c.awaitWork(t, 150)
		t.Logf("restarting node %d", step.node)
		must.Do(t, c.restart(t, step.node, step.end, step.binary))
	}
	c.awaitProtocolOf(t, next)
	c.awaitWork(t, 150)
}

// quoting is a migration that only the next release can run.
var quoting = model.File{Name: "003.yaml", Source: `
version: 3
steps:
  - convert: jobs
    from: [title]
    to: {quoted: string}
    up: {quoted: strings.quote(title)}
    down: {title: 'quoted.replace("\"", "")'}
`}

func openGate(t *testing.T, this, next string) {
	c := startMixed(t, this, local.Config{Nodes: 3, Migrations: migrations})
	must.Do(t, errors.Join(c.restart(t, 0, stop, next), c.restart(t, 1, stop, next)))
	c.api.URLs = c.api.URLs[:1]
	_, err := c.api.Publish(t.Context(), quoting)
	wantText(t, fmt.Sprint(err), "level 2 of the expression language cannot be used until every node")

	must.Do(t, c.restart(t, 2, stop, next))
	c.awaitProtocolOf(t, next)
	must.Get(c.api.Publish(t.Context(), quoting))

	if c.restart(t, 2, stop, this) == nil {
		t.Error("an older node has joined")
	}
	wantText(t, string(must.Get(os.ReadFile(c.Nodes[2].LogFile()))), "the cluster has moved on to protocol 23")
	must.Do(t, c.restart(t, 2, kill, next))
}

func serveOlderClients(t *testing.T, this, next string) {
	c, dir := startMixed(t, this, local.Config{Migrations: migrations}), t.TempDir()
	url, ana, bo := c.URLs()[0], device{"go", dir + "/ana", 1}, device{"js", dir + "/bo", 2}
	// Each adds a word to a job's notes, and gives it a title. Every device must show what the server made of that.
	clash := func(id, wantNotes string) {
		ana.launch(t, url, map[string]fields{id: {"notes": "valve"}})
		bo.launch(t, url, nil)
		ana.launch(t, url, map[string]fields{id: {"notes": "valve leaks", "title": "Ana's"}})
		bo.launch(t, url, map[string]fields{id: {"notes": "valve rusty", "title": "Bo's"}})
		for _, d := range []device{ana, bo, {"go", dir + "/go-" + id, 2}, {"js", dir + "/js-" + id, 1}} {
			s, want := d.launch(t, url, nil), must.Get(c.api.AllRecords(t.Context(), crew, "jobs", d.version))
			if asJSON(s.Jobs) != asJSON(want) || want[len(want)-1]["notes"] != wantNotes {
				t.Errorf("%v shows %v, the server has %v, and the notes should be %q", d, s, want, wantNotes)
			}
			if d == ana || d == bo {
				wantText(t, asJSON(s.Conflicts), id+" title")
			}
		}
	}
	clash("first", "valve leaks rusty")
	must.Do(t, c.restart(t, 0, stop, next))
	clash("second", "valve rusty leaks")

	c.awaitProtocolOf(t, next)
	checked := must.Get(c.api.Check(t.Context(), model.Check{Files: []model.File{quoting}}, func(model.Checked) {}))
	for _, warnings := range [][]string{checked.Versions[0].Warnings, must.Get(c.api.Publish(t.Context(), quoting)).Warnings} {
		for _, library := range libraries {
			wantText(t, strings.Join(warnings, "\n"), `SDK "`+library+"/")
		}
	}
	for _, d := range []device{ana, bo} {
		// The queue is many windows long.
		queue := map[string]fields{}
		for i := range 100 {
			queue[fmt.Sprint(d.library, i)] = fields{"notes": noise(i)}
		}
		had := len(must.Get(c.api.AllRecords(t.Context(), crew, "jobs", 3)))
		wantText(t, d.launch(t, url, queue).Refusal, "version 3 needs a newer SDK")
		if got := len(must.Get(c.api.AllRecords(t.Context(), crew, "jobs", 3))) - had; got != len(queue) {
			t.Errorf("%s was refused after %d of its %d edits", d.library, got, len(queue))
		}
	}
}

// noise returns 4,000 characters that hardly compress.
func noise(seed int) string {
	data := make([]byte, 3000)
	must.Get(rand.NewChaCha8([32]byte{byte(seed)}).Read(data))
	return base64.StdEncoding.EncodeToString(data)
}

func wantText(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%q is missing from %s", want, got)
	}
}
