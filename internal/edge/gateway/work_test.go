package gateway_test

import (
	"context"
	"net/http"
	"regexp"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var workTotal = regexp.MustCompile(`\nshapeshift_cluster_work_(?:asked|done)_total (\d+)`)

// Work that was never counted as done would make the node look full for ever.
func TestAllWorkThatIsCountedEndsThoughSomePushesAreIgnored(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, func(config *node.Config) { config.Verifier = openToScrapers{} })[0]
	d := s.dial(t, hello("ana:north", 1))
	d.send(pushOf(backlogRun(crew, 1, 50)), pushOf(run(crew, 51, 6, create("a", "unpublished"))), pushOf(backlogRun("north:later", 1, 1)))
	await[*wire.Verdicts](d)
	await[*wire.Verdicts](d)

	operator := admin.Client{URLs: []string{s.URL}, Token: "scraper", HTTP: http.DefaultClient}
	totals := workTotal.FindAllStringSubmatch(must.Get(operator.Metrics(t.Context())), -1)
	if len(totals) != 2 || totals[0][1] != totals[1][1] || totals[0][1] == "0" {
		t.Errorf("the totals are %q", totals)
	}
}

type openToScrapers struct{ tokens }

func (o openToScrapers) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	if token == "scraper" {
		return &auth.Grant{Subject: token, Metrics: true}, nil
	}
	return o.tokens.Verify(ctx, token)
}
