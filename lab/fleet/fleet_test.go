package fleet_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/history"
)

const scenarios, clinic = "../../lab/scenarios/", "../../lab/fleet/testdata/clinic.yaml"

func startCluster(t *testing.T, nodes int) fleet.Options {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key.pem")
	must.Get(0, auth.GenerateKey(key))
	cluster := localtest.Start(t, local.Config{Binary: localtest.Binary(t), Nodes: nodes, Shards: 4, AuthKey: key})
	return fleet.Options{
		URLs: cluster.URLs(), Signer: must.Get(auth.NewSigner(key)), Workers: 1, Loaders: 4, Progress: t.Output(),
	}
}

// pass runs a scenario, which must pass its checks, and have given each of them something to do.
func pass(t *testing.T, s *scenario.Scenario, options fleet.Options) *report.Report {
	t.Helper()
	r := must.Get(fleet.Run(t.Context(), s, options))
	if r.Violations > 0 || r.EditsChecked+r.EditsUnseen < r.EditsApplied ||
		min(r.EditsApplied, r.EditsReceived, r.RecordsCompared, r.HistoryEdits) == 0 ||
		len(r.Raw.Synced) != int(r.Returning) {
		t.Errorf("\n%v", r)
	}
	return r
}

func TestAVerySmallStormWithFieldsThatMerge(t *testing.T) {
	options := startCluster(t, 3)
	s := must.Get(scenario.Load(scenarios+"hot-crew-merging.yaml", 1, "fleet={devices: 30, depots: 2, crew_size: 8, roamers: 0.2}",
		"data={crew_records: 100, depot_records: 20}", "live.rate=200", "warmup=500ms", "edits.delete=0.002",
		"waves=[{devices: 15, edits: 200, over: 1s, keep_editing: true}]", "checks.replicas=0.2"))
	if r := pass(t, s, options); r.EditsRejected > 0 || r.HistoryEdits < r.EditsApplied {
		t.Errorf("not every edit was applied and judged:\n%v", r)
	}
}

// passTogether has several workers pass a scenario, and merges their reports as they would be read from files.
func passTogether(t *testing.T, s *scenario.Scenario, options fleet.Options, workers int) *report.Report {
	options.Workers, options.Meeting = workers, "together"
	parts := make([]*report.Report, workers)
	var running sync.WaitGroup
	for i := range parts {
		share, file := options, filepath.Join(t.TempDir(), "part.json")
		share.Worker = i
		running.Go(func() {
			must.Get(0, pass(t, s, share).WriteJSON(file))
			parts[i] = must.Get(report.Read(file))
		})
	}
	running.Wait()
	return must.Get(report.Merge(parts))
}

func verySmallNationalFleet() *scenario.Scenario { return verySmall("national.yaml") }

func verySmall(national string) *scenario.Scenario {
	return must.Get(scenario.Load(scenarios+national, 1, "fleet={devices: 60, depots: 2, lift_links: 1ms}",
		"fleet.large_crews=[{name: hot, crews: 1, devices: 15, records: 50}, {name: vast, crews: 1, devices: 3, records: 400}]",
		"data={crew_records: 100, depot_records: 20}", "live.rate=100", "warmup=500ms", "edits.daily=2", "checks.replicas=0.2",
		"waves=[{name: outage, devices: 24, edits: 100}, {name: two weeks, devices: 8, edits: 200, absence: 336h}, {name: empty, devices: 4, empty: 1}]"))
}

func TestAVerySmallNationalFleet(t *testing.T) {
	checkNationalReport(t, pass(t, verySmallNationalFleet(), startCluster(t, 1)))
}

// The second run finds the jobs reassigned already.
func TestAVerySmallNationalFleetWithScatteredBacklogs(t *testing.T) {
	cluster := startCluster(t, 1)
	for range 2 {
		s := verySmall("national-scattered.yaml")
		s.Checks.HistoryRecords = 120 // a space that is judged has no reassigned jobs
		if r := pass(t, s, cluster); r.EditsChecked > r.EditsApplied+r.EditsMissed-50 {
			t.Errorf("%d of %d edits are in the logs of their own spaces", r.EditsChecked, r.EditsApplied+r.EditsMissed)
		}
	}
}

// Both workers find the cluster empty, and so race to publish its migrations and its rules.
func TestWorkersShareTheNationalFleet(t *testing.T) {
	checkNationalReport(t, passTogether(t, verySmallNationalFleet(), startCluster(t, 1), 2))
}

func checkNationalReport(t *testing.T, r *report.Report) {
	t.Helper()
	covered := map[string]int64{}
	for _, target := range r.Targets {
		if covered[target.Name] = target.Devices; target.Devices == 0 || target.Unfinished > 0 {
			t.Errorf("%s has no figure:\n%v", target.Name, r)
		}
	}
	if covered["outage"]+covered["away_or_empty"]+covered["slow_links"]+covered["hot"] != r.Returning || covered["beside_hot"] >= covered["outage"] {
		t.Errorf("the targets do not share out the %d devices: %v", r.Returning, covered)
	}
	if r.Records != 50+400+5*100+2*20 || r.HistoryEdits < r.EditsApplied {
		t.Errorf("\n%v", r)
	}
}

// A tripwire is a run's progress, which calls trip at a line.
type tripwire struct {
	line string
	trip func()
}

func (w tripwire) Write(b []byte) (int, error) {
	if string(b) == w.line {
		w.trip()
	}
	return len(b), nil
}

func TestARunThatIsStoppedGivesItsFiguresAndDoesNotPass(t *testing.T) {
	options := startCluster(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	options.Progress = tripwire{"checking\n", stop}
	s := must.Get(scenario.Load(clinic, 1, "live.rate=0", "waves=[{devices: 3, edits: 50}]"))
	if r := must.Get(fleet.Run(ctx, s, options)); r.Violations != 1 || r.SyncedP99 == 0 {
		t.Errorf("\n%v", r)
	}
}

func TestRulesThatRefuseAnEditAreAViolation(t *testing.T) {
	options, rules := startCluster(t, 1), filepath.Join(t.TempDir(), "rules.yaml")
	options.Progress = io.Discard
	must.Do(t, os.WriteFile(rules, []byte("{version: 3, rules: [{name: frozen, collection: owners, on: update, fields: [name], allow: 'false'}]}"), 0o600))
	s := must.Get(scenario.Load(clinic, 1, "rules="+rules, "live.rate=0", "waves=[{devices: 3, edits: 50}]"))
	if r := must.Get(fleet.Run(t.Context(), s, options)); r.Violations == 0 || !strings.Contains(r.Examples[0], "rule frozen refuses") {
		t.Errorf("\n%v", r)
	}
}

func TestARunCanLeaveItsHistoryToBeCheckedLater(t *testing.T) {
	options := startCluster(t, 1)
	options.History, options.CheckLater = filepath.Join(t.TempDir(), "part.jsonl"), true
	s := must.Get(scenario.Load(scenarios+"hot-crew-merging.yaml", 1, "fleet={devices: 8, crew_size: 8}", "data={crew_records: 50, depot_records: 0}",
		"live.rate=0", "warmup=0s", "edits.depot=0", "waves=[{devices: 6, edits: 50, over: 100ms}]"))
	if r := must.Get(fleet.Run(t.Context(), s, options)); r.Violations > 0 || r.HistoryEdits > 0 {
		t.Fatalf("\n%v", r)
	}
	if checked := history.Check(must.Get(history.Load(options.History))); !checked.OK() || checked.Conflicts == 0 {
		t.Error(checked)
	}
	spoiled := history.New()
	must.Do(t, spoiled.AddPart(bytes.NewReader(regexp.MustCompile(`,"conflicts":.*\]`).ReplaceAll(must.Get(os.ReadFile(options.History)), nil))))
	if checked := history.Check(spoiled); checked.Broken[history.NoQuietOverwrite] == 0 {
		t.Errorf("without its conflicts: %v", checked)
	}
}

func TestARollbackUnderLoad(t *testing.T) {
	options := startCluster(t, 3)
	sdk := must.Get(filepath.Abs("../../js/client"))
	incident := must.Get(filepath.Abs("../../examples/fernhollow/incident"))
	s := must.Get(scenario.Load(scenarios+"rollback.yaml", 0.0005, "fleet.depots=4000", "warmup=0s", "duration=0s",
		"data={crew_records: 200, depot_records: 50}", "photos={every: 50, bytes: 20000}", "timeout=1m",
		"checks={history_records: 5000, replicas: 0.1, riders: 1, sdk: "+sdk+", applied: 0.8}",
		"waves=[{devices: 20000, edits: 50, versions: [6], over: 1s}, {devices: 10000, edits: 50, versions: [6], upgrade: 7, at: 2s}]",
		"events=[{at: 500ms, rollback: 6, amend: "+incident+"/006-amended.yaml}, {at: 1s, publish: "+incident+"/007-second-try.yaml}]"))
	r := pass(t, s, options)
	if r.Photos == 0 {
		t.Error("no photo was taken")
	}
	for _, e := range r.Events {
		if !e.Changed || e.Nodes == 0 {
			t.Errorf("%+v", e)
		}
	}
}

// The second run has three workers, on the records that the first left.
func TestAnUnknownSchemaTwice(t *testing.T) {
	options := startCluster(t, 1)
	s := must.Get(scenario.Load(clinic, 1))
	whole := pass(t, s, options)
	const everyCrew, spared = 8 * 2 * 20, 100 // nobody of some crews is away
	if whole.EditsMissed != everyCrew-spared || whole.Relaunches != 8 || whole.EditsRejected == 0 || whole.CatchUpBytesDown == 0 {
		t.Errorf("the waves did not have their mishaps:\n%v", whole)
	}
	s.Fleet.Away = "crews"
	if merged := passTogether(t, s, options, 3); merged.Devices != whole.Devices || merged.Records != whole.Records ||
		merged.Returning != whole.Returning {
		t.Errorf("three workers ran\n%v\nand one ran\n%v", merged, whole)
	}
}

func TestAServerThatMisreadsIsCaught(t *testing.T) {
	options := startCluster(t, 1)
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(options.URLs[0])))
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.Contains(response.Request.URL.Path, "/records/") {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"cat"`), []byte(`"dog"`))))
		return err
	}
	liar := httptest.NewServer(proxy)
	defer liar.Close()
	options.URLs, options.Progress = []string{liar.URL}, io.Discard
	s := must.Get(scenario.Load(clinic, 1, "checks.history_records=0", "waves=[]", "fleet.move=false"))
	if r := must.Get(fleet.Run(t.Context(), s, options)); r.Violations == 0 || !strings.HasPrefix(r.Examples[0], "P7") {
		t.Errorf("\n%v", r)
	}
}
