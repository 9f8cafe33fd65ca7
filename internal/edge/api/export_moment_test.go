package api_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The collection "first" has the first page of an export, after which these tests act.
const jobsWithPhotos = `{create: first, fields: {text: string}}, {create: jobs, fields: {title: string, hours: int}},
	{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`

// withJobsAndPhotos gives the photo p to the job j, and q to k.
func withJobsAndPhotos(t *testing.T, second string, adjust ...func(*node.Config)) (*server, *desk) {
	t.Parallel()
	s := startTwoVersions(t, jobsWithPhotos, second, adjust...)
	office := s.desk("office", "north:a")
	office.send(1, op("create", "first", "f", `{}`), op("create", "jobs", "j", `{"hours": 1}`), op("create", "jobs", "k", `{"hours": 1}`),
		op("create", "photos", "p", `{"job": "j"}`), op("create", "photos", "q", `{"job": "k"}`))
	return s, office
}

// afterFirstPage acts once.
func afterFirstPage(act func()) func(string) {
	once := sync.OnceFunc(act)
	return func(string) { once() }
}

// exportedJobs describes one field of each job in an export.
func exportedJobs(lines, field string) (jobs string) {
	for line := range strings.Lines(lines) {
		if exported := decode[model.Exported]([]byte(line)); exported.Collection == "jobs" {
			jobs += fmt.Sprintf("%v:%v ", exported.Record["id"], exported.Record[field])
		}
	}
	return strings.TrimSpace(jobs)
}

func TestAnExportHasTheRecordsThatAFilterChoseAlthoughTheirChildrenSwap(t *testing.T) {
	s, office := withJobsAndPhotos(t, `{filter: jobs, where: "size(photos.id) > 0"}`)
	out := s.export(afterFirstPage(func() {
		office.send(1, op("update", "photos", "p", `{"job": "k"}`)+","+op("update", "photos", "q", `{"job": "j"}`)).verdicts("applied")
	}))
	if got := exportedJobs(out, "hours"); got != "j:1 k:1" {
		t.Errorf("got %s", out)
	}
}

func TestAnExportsFormulaCountsAChildThatThenChangesParents(t *testing.T) {
	for name, logBytes := range map[string]int64{"with its log": 1 << 20, "with a trimmed log": 1} {
		t.Run(name, func(t *testing.T) {
			s, office := withJobsAndPhotos(t, `{add: jobs.shots, type: int, from: size(photos.id)}`, func(c *node.Config) { c.LogBytes = logBytes })
			out := s.export(afterFirstPage(func() {
				office.send(1, op("update", "photos", "p", `{"job": "k"}`)).verdicts("applied")
				office.send(1, op("create", "first", "g", `{"text": "`+strings.Repeat("x", 100_000)+`"}`)).verdicts("applied")
				must.Do(t, s.node.Fold(t.Context(), office.space))
			}))
			if got := exportedJobs(out, "shots"); got != "j:1 k:1" {
				t.Errorf("got %.500s", out)
			}
		})
	}
}

func TestAnExportFailsBeforeItSendsALineThroughAnotherLens(t *testing.T) {
	const step = `{add: jobs.minutes, type: int, from: hours * %d}`
	s, _ := withJobsAndPhotos(t, fmt.Sprintf(step, 6))
	out := s.exportOf("", afterFirstPage(func() {
		must.Get(s.client().Amend(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: 2\nsteps: ["+step+"]", 60)}))
	}))
	if !strings.Contains(failureOf(out), "has changed what version 2 may show") || strings.Contains(out, "minutes") {
		t.Errorf("got %s", out)
	}
}

func TestAnExportOutlastsAPublicationThatChangesNothingItShows(t *testing.T) {
	s, _ := withJobsAndPhotos(t, `{add: jobs.minutes, type: int, from: hours * 60}`)
	out := s.export(afterFirstPage(func() {
		must.Get(s.client().Publish(t.Context(), model.File{Name: "m.yaml", Source: "version: 3\nsteps: [{add: jobs.x, type: int}]"}))
	}))
	if got := exportedJobs(out, "minutes"); got != "j:60 k:60" {
		t.Errorf("got %s", out)
	}
}

// hasSteps reports whether a job's own history has any op since its create.
func (s *server) hasSteps(space, id string) (has bool) {
	key := lens.Key{Table: s.node.Shards.Translator().Catalog().Version(1).Table("jobs").Slot, ID: id}
	must.Do(s.t, s.node.Leader.Do(s.t.Context(), s.node.Shards.Of(space), space, func(tx *lead.Tx) error {
		has = len(tx.Whole(key).Past().Steps) > 0
		return nil
	}))
	return has
}

func TestAnExportFailsOnceARecordsHistoryNoLongerReachesItsMoment(t *testing.T) {
	s, office := withJobsAndPhotos(t, `{add: jobs.x, type: int}`, func(c *node.Config) { c.Retention = 100 * time.Millisecond })
	out := s.exportOf("", afterFirstPage(func() {
		office.send(1, op("update", "jobs", "j", `{"hours": 2}`)).verdicts("applied")
		eventually(t, "the history has expired", func() bool { return !s.hasSteps(office.space, "j") })
	}))
	if !strings.Contains(failureOf(out), `the history of the record "j" in north:a`) || exportedJobs(out, "hours") != "" {
		t.Errorf("got %.500s", out)
	}
}
