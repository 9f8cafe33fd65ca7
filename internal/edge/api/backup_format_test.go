package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

func TestANodeRefusesACommandOfAnotherBackupFormat(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.get("/v1/admin/backup?format=17").fails(model.Refused)
	s.do("POST", "/v1/admin/restore/begin", `{"backup": "b", "parts": 1, "format": 17}`).fails(model.Refused)
}

func TestTheBackupFormatRisesOnceEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	upgraded := start(t)
	upgraded.get("/v1/admin/backup?format=21").has(`{"format": 21}`)
	upgraded.get("/v1/admin/backup?format=20").fails(model.Refused).says("the same destination")

	mixed := start(t, func(c *node.Config) { c.Cluster.Protocols = peer.Protocols{Oldest: 20, Newest: 20} })
	mixed.get("/v1/admin/backup?format=21").has(`{"format": 20}`)
	mixed.get("/v1/admin/backup?format=20").has(`{"format": 20}`)
	mixed.do("POST", "/v1/admin/restore/begin", `{"backup": "b", "parts": 1, "format": 21}`).fails(model.Unavailable).says("node protocol 21")
}

func TestABackupIsNotTakenFromANodeOfAnotherFormat(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"format": 17, "epoch": 1, "shards": 0, "catalog": []}`)
	}))
	defer node.Close()
	if _, err := backup.Take(t.Context(), admin.New(node.URL, ""), t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "format 17") {
		t.Errorf("got %v", err)
	}
}

func TestARestoreRevokesScopesOnlyOnceEveryNodeWouldObey(t *testing.T) {
	t.Parallel()
	source := startDepot(t)
	catalog := decode[model.BackupInfo](source.get(fmt.Sprint("/v1/admin/backup?format=", model.BackupFormat)).body).Catalog
	end := string(must.Get(json.Marshal(model.RestoreEnd{Backup: "b", Catalog: catalog})))
	mixed := start(t, func(c *node.Config) { c.Cluster.Protocols = peer.Protocols{Oldest: 20, Newest: 21} })
	mixed.do("POST", "/v1/admin/restore/finish", end).fails(model.Refused).says("node protocol 22")
}
