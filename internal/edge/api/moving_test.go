package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

// keepMoving has some jobs go on from space to space until the result is called. next names a job's spaces.
func (s *server) keepMoving(jobs int, next func(job, step int) string) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var moving sync.WaitGroup
	for job := range jobs {
		id := fmt.Sprint("mover", job)
		s.addJob(next(job, 0), id)
		moving.Go(func() {
			for step := 0; ctx.Err() == nil; step++ {
				if _, err := s.client().Move(ctx, next(job, step), "jobs", id, 1, next(job, step+1)); err != nil && ctx.Err() == nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		moving.Wait()
	}
}

func withManyShards(t *testing.T) *server {
	t.Parallel()
	return startTwoVersions(t, `{create: jobs, fields: {place: string, notes: string}}`, `{add: jobs.x, type: int}`, func(c *node.Config) { c.Cluster.Shards = 8 })
}

func TestAnExportHasEachRecordThatKeepsMovingToNewSpaces(t *testing.T) {
	s := withManyShards(t)
	const jobs, movesInRound = 12, 3
	space := func(job, step int) string { return fmt.Sprintf("g%d-%d:crew", job, step) }
	for job := range jobs {
		s.addJob(space(job, 0), fmt.Sprint("mover", job))
	}
	for round := range 12 {
		var moving sync.WaitGroup
		for job := range jobs {
			moving.Go(func() {
				for step := round * movesInRound; step < (round+1)*movesInRound; step++ {
					must.Get(s.client().Move(t.Context(), space(job, step), "jobs", fmt.Sprint("mover", job), 1, space(job, step+1)))
				}
			})
		}
		out := s.export(func(string) {})
		moving.Wait()
		for job := range jobs {
			if count := strings.Count(out, fmt.Sprintf(`"id":"mover%d"`, job)); count != 1 {
				t.Fatalf("job %d is there %d times", job, count)
			}
		}
	}
}

func TestAFeedThatEndsHasEachMovingRecordOnce(t *testing.T) {
	s := withManyShards(t)
	const jobs = 12
	defer s.keepMoving(jobs, func(job, step int) string { return fmt.Sprintf("g%d:crew", (job+step)%7) })()
	for range 3 {
		rows := map[[2]string]bool{}
		out, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, s.url+"/v1/admin/feed", strings.NewReader(`{"version": 1, "once": true}`))
		request.Header.Set("Authorization", "Bearer "+s.token)
		request.Header.Set("Content-Type", "application/json")
		s.node.ServeHTTP(out, request)
		for text := range strings.Lines(out.Body.String()) {
			line := decode[model.FeedLine]([]byte(text))
			for _, change := range line.Changes {
				for _, id := range change.Removed {
					delete(rows, [2]string{line.Space, id})
				}
				for _, record := range change.Records {
					rows[[2]string{line.Space, decode[struct{ ID string }](record).ID}] = true
				}
			}
		}
		ids := map[string]bool{}
		for row := range rows {
			ids[row[1]] = true
		}
		if len(rows) != jobs || len(ids) != jobs {
			t.Fatalf("the feed ends with the rows %v", rows)
		}
	}
}

// exportMovingPart exports a space from which the job z moves meanwhile. If changesJobs is set, its part first goes to another job.
func exportMovingPart(t *testing.T, changesJobs, isTrimmed bool) (parts int, failure string) {
	s := startTwoVersions(t, `{create: jobs, fields: {place: string, notes: string, parts: {type: array, of: {sku: string}}}}`, `{extract: jobs.parts, into: parts, parent: job}`, func(c *node.Config) {
		if isTrimmed {
			c.LogBytes = 1
		}
	})
	office, others := s.desk("office", "north:a"), op("create", "jobs", "a", `{}`)
	for i := range reads.DefaultPageItems {
		others += "," + op("create", "jobs", fmt.Sprint("m", i), `{}`)
	}
	office.send(2, others, op("create", "jobs", "z", `{}`), op("create", "parts", "p", `{"job": "z", "sku": "Valve"}`))
	out := s.exportOf("", afterFirstPage(func() {
		if changesJobs {
			office.send(2, op("update", "parts", "p", `{"job": "a"}`)).verdicts("applied")
		}
		must.Get(s.client().Move(t.Context(), office.space, "jobs", "z", 2, "north:b"))
		if isTrimmed {
			s.trimLog(office.space)
		}
	}))
	return strings.Count(out, `"collection":"parts"`), failureOf(out)
}

func TestAnExportFailsIfAnItemOfAnArrayChangesRecordsWhileOneMoves(t *testing.T) {
	t.Parallel()
	for _, isTrimmed := range []bool{false, true} {
		if parts, failure := exportMovingPart(t, true, isTrimmed); parts != 1 && !strings.Contains(failure, "an item of an array") {
			t.Errorf("trimmed %v: the part is there %d times, and the export ends with %q", isTrimmed, parts, failure)
		}
	}
}

func TestATrimmedLogFailsNoExportWhoseItemsKeepTheirRecords(t *testing.T) {
	t.Parallel()
	if parts, failure := exportMovingPart(t, false, true); parts != 1 || failure != "" {
		t.Errorf("the part is there %d times, and the export ends with %q", parts, failure)
	}
}
