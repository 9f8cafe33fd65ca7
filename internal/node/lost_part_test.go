package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestADeviceWithAPartSendsItsEditAgainAfterEveryDiskIsPutBack(t *testing.T) {
	t.Parallel()
	key, schema := filepath.Join(t.TempDir(), "key"), t.TempDir()
	must.Do(t, auth.GenerateKey(key))
	must.Do(t, os.WriteFile(filepath.Join(schema, "1.yaml"), []byte("{version: 1, steps: [{create: inspections, fields: {title: string}}]}"), 0o600))
	sign := func(grant auth.Grant) string {
		grant.Expires = time.Now().Add(time.Hour)
		return must.Get(must.Get(auth.NewSigner(key)).Sign(auth.Claims{Grant: grant}))
	}
	s := start(t, local.Config{Nodes: 3, Shards: 1, Migrations: schema, AuthKey: key})
	s.Token = sign(auth.Grant{Subject: "ops", Admin: true})
	must.Get(s.PublishRules(s.ctx, model.File{Name: "rules.yaml", Source: "{version: 1, scopes: [{collection: inspections, match: [{record: title, token: auth.sub}]}]}"}))
	tablet := func() *client.Client {
		token := sign(auth.Grant{Subject: "t", WritePart: []string{crew}}) // every record here has that title
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: s.URLs, Token: func(context.Context) (string, error) { return token, nil }},
			Bundle:  must.Get(migration.Catalog(schema)).Bundle(1), Storage: client.NewMemory(), Spaces: []string{crew},
		}))
		t.Cleanup(func() { c.Close() })
		s.sync(c)
		return c
	}
	all := s.local.Nodes
	s.write("kept", 1)
	innocent, writer := tablet(), tablet()
	innocent.Disconnect()
	putBack := s.copyDisks(all...)
	s.up(all...)
	must.Get(writer.Space(crew).Create("inspections", "hers", map[string]any{"title": "t"}))
	s.sync(writer)
	writer.Disconnect()
	putBack()
	s.up(all...)

	s.write("new", 3)
	s.agree("hers kept0 new0 new1 new2", writer, innocent)
	told := 0.0
	for _, n := range all {
		told += s.metric(n, "shapeshift_cursors_past_head_total")
	}
	if told != 1 {
		t.Errorf("%v devices were made to start over, not the one that saw a lost edit", told)
	}
}
