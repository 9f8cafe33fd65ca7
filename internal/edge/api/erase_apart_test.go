package api_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// In these tests an edit is kept in the space to which its first job has gone, which has never had the job "stays".
// No search in the background comes in time to help.
func startWithJobsApart(t *testing.T) (s *server, home, away string) {
	t.Parallel()
	s, spaces := startTwoVersions(t, `{create: jobs, fields: {title: string}},
		{create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, title: string}}`,
		`{add: jobs.note, type: string}`, func(c *node.Config) { c.EraseWithin = 1000 * time.Hour }), crews(t)
	s.desk("cleo", spaces[0]).send(1, op("create", "jobs", "goes", `{}`), op("create", "jobs", "stays", `{}`)).verdicts("applied", "applied")
	s.moveJob("goes", spaces[0], spaces[1])
	return s, spaces[0], spaces[1]
}

func TestAnEditThatIsKeptElsewhereLosesErasedValuesAtOnce(t *testing.T) {
	t.Parallel()
	first := op("update", "jobs", "goes", `{"title": "Pump"}`)
	for name, second := range map[string]string{
		"an update":   op("update", "jobs", "stays", `{"title": "secret"}`),
		"a new child": visit("v", "stays", "secret"),
	} {
		t.Run(name+" before the erasure", func(t *testing.T) {
			s, home, away := startWithJobsApart(t)
			s.device(home)(first, second)
			s.get("/v1/spaces/" + away + "/rejections").says("parted").says("secret")
			s.eraseJob(home, "stays", `{}`).has(`{}`)
			s.get("/v1/spaces/" + away + "/rejections").says("Pump").omits("secret")
			s.get("/v1/spaces/" + away + "/log").says("Pump").omits("secret")
		})
		t.Run(name+" after the erasure", func(t *testing.T) {
			s, home, away := startWithJobsApart(t)
			s.eraseJob(home, "stays", `{}`).has(`{}`)
			s.device(home)(first, second)
			s.get("/v1/spaces/" + away + "/rejections").says("record_erased").says("Pump").omits("secret")
			s.get("/v1/spaces/" + away + "/log").says("Pump").omits("secret")
		})
	}
}
