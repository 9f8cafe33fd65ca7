package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestANodeThatHasLostItsPeersEndsItsStreams(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 1, Migrations: fernhollow + "migrations"})
	client := &admin.Client{URLs: cluster.URLs()[:1], Patience: patience}
	streams := []*http.Response{
		must.Get(client.Do(ctx, http.MethodGet, crew+"/changes?version=1", nil)),
		must.Get(client.Do(ctx, http.MethodPost, "/v1/changes", map[string]any{"version": 1})),
		must.Get(client.Do(ctx, http.MethodPost, "/v1/admin/feed", map[string]any{"version": 1})),
	}
	must.Do(t, errors.Join(cluster.Nodes[1].Kill(), cluster.Nodes[2].Kill()))
	for _, stream := range streams {
		defer stream.Body.Close()
		if _, _ = io.Copy(io.Discard, stream.Body); ctx.Err() != nil {
			t.Errorf("%s goes on, so its reader tries no other node", stream.Request.URL.Path)
		}
	}
}
