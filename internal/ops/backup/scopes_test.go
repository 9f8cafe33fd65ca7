package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	wideScopes   = "version: 1\nscopes: [{collection: inspections, match: [{record: inspector, token: auth.sub}]}]\n"
	narrowScopes = wideScopes + "hide: [{collection: inspections, fields: [notes]}]\n"
	unconfirmed  = "rules publish"
)

// A depot is a site where Ana holds a part of the space.
type depot struct {
	*site
	key issuer
}

func startDepot(t *testing.T, key issuer, config local.Config) depot {
	config.Shards, config.AuthKey = 1, string(key)
	return depot{key.admit(start(t, config)), key}
}

func withWideScopes(t *testing.T, args ...string) depot {
	d := startDepot(t, newIssuer(t), local.Config{Migrations: migrations, Args: args})
	d.write(crew, "office", edit(1, "create", "hers", fields{"title": "Pump", "inspector": "ana", "notes": "secret"}))
	d.publish(wideScopes)
	return d
}

func (d depot) publish(rules string) {
	must.Get(d.PublishRules(d.ctx, model.File{Name: "rules.yaml", Source: rules}))
}

func (d depot) anasToken() string {
	return d.key.sign(auth.Grant{Subject: "ana", WritePart: []string{crew}})
}

func (d depot) anasTablet(storage client.Storage) *client.Client {
	network := session.Network{URLs: d.URLs, Token: func(context.Context) (string, error) { return d.anasToken(), nil }}
	bundle := must.Get(migration.Catalog(migrations)).Bundle(1)
	c := must.Get(client.Open(client.Config{Network: network, Bundle: bundle, Storage: storage, Spaces: []string{crew}, Offline: true}))
	d.t.Cleanup(func() { c.Close() })
	return c
}

// shows checks that what Ana gets from each node has some text, and the secret only if that is the text.
func (d depot) shows(want string) {
	d.t.Helper()
	for _, url := range d.URLs {
		one := depot{&site{&admin.Client{URLs: []string{url}}, d.t, d.ctx, d.cluster}, d.key}
		tablet := one.anasTablet(client.NewMemory())
		one.sync(tablet)
		ana := &admin.Client{URLs: one.URLs, Token: d.anasToken(), Patience: patience}
		lookedUp := fmt.Sprint(admin.Get[fields](d.ctx, ana, "/v1/spaces/"+crew+"/records/inspections/hers?version=1"))
		for _, got := range []string{lookedUp, fmt.Sprint(tablet.Space(crew).List("inspections"), tablet.Space(crew).Denied())} {
			if !strings.Contains(got, want) || strings.Contains(got, "secret") != (want == "secret") {
				d.t.Fatalf("she should get %q, and gets %s", want, got)
			}
		}
	}
}

func (d depot) restored(nodes int, says, dir string, args ...string) depot {
	d.t.Helper()
	fresh := startDepot(d.t, d.key, local.Config{Nodes: nodes})
	fresh.run(true, says, slices.Concat([]string{"restore", dir, "--keep-tokens", "--token", fresh.Token}, args)...)
	return fresh
}

func (d depot) backUpAlone() string {
	dir := filepath.Join(d.t.TempDir(), "backup")
	d.run(true, "Wrote", "backup", dir, "--token", d.Token)
	return dir
}

func TestARestoreServesNoScopesThatWereChangedLaterAndStillTakesEdits(t *testing.T) {
	t.Parallel()
	old, storage := withWideScopes(t), client.NewMemory()
	monday := old.backUpAlone()
	old.publish(narrowScopes)
	tablet := old.anasTablet(storage)
	old.sync(tablet)
	must.Get(tablet.Space(crew).Update("inspections", "hers", fields{"title": "Pump 7"}))
	old.sync(tablet)
	must.Get(tablet.Space(crew).Create("inspections", "new", fields{"title": "Valve", "inspector": "ana"}))
	must.Do(t, tablet.Close())

	fresh := old.restored(3, unconfirmed, monday)
	fresh.shows(unconfirmed)
	tablet = fresh.anasTablet(storage)
	tablet.Connect()
	must.Do(t, tablet.Sync(fresh.ctx))
	if got := fmt.Sprint(must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1))); !strings.Contains(got, "Pump 7") || !strings.Contains(got, "Valve") {
		t.Errorf("of her edits, the cluster has %s", got)
	}
	fresh.restored(1, unconfirmed, fresh.backUpAlone(), "--since", fresh.URLs[0]).shows(unconfirmed)

	fresh.publish(narrowScopes)
	for len(titles(tablet)) != 2 { // unasked
		if !pause.For(fresh.ctx, 10*time.Millisecond) {
			t.Fatalf("the tablet shows %v, and is told %q", titles(tablet), tablet.Space(crew).Denied())
		}
	}
	fresh.shows("Pump 7")
}

func TestARestoreServesScopesOnlyIfItKnowsThemToBeTheLatest(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "files")
	old := withWideScopes(t, "--files", store)
	monday := old.backUpAlone()
	old.publish(wideScopes + "rules: [{name: titled, collection: inspections, valid: title != null}]")
	old.restored(1, "Restored", monday).shows("secret")

	must.Do(t, errors.Join(old.cluster.Nodes[0].Kill(), os.RemoveAll(store)))
	fresh := old.restored(1, unconfirmed, monday)
	fresh.shows(unconfirmed)
	fresh.publish(wideScopes)
	fresh.shows("secret")
	fresh.restored(1, "Restored", fresh.backUpAlone()).shows("secret")
}

func TestARestoreLearnsOfLaterScopesFromTheOldCluster(t *testing.T) {
	t.Parallel()
	old := withWideScopes(t, "--files", "")
	monday := old.backUpAlone()
	old.restored(1, "Restored", monday, "--since", old.URLs[0]).shows("secret")
	old.publish(narrowScopes)
	old.restored(1, unconfirmed, monday, "--since", old.URLs[0]).shows(unconfirmed)
}

func TestAnOldDiskUndoesNoNarrowingOfScopes(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"", filepath.Join(t.TempDir(), "files")} {
		d, saved := withWideScopes(t, "--files", store), filepath.Join(t.TempDir(), "disk")
		node := d.cluster.Nodes[0]
		must.Do(t, errors.Join(node.Kill(), os.CopyFS(saved, os.DirFS(node.Dir)), node.Start(), d.cluster.WaitReady(d.ctx)))
		d.key.admit(d.site)
		d.publish(narrowScopes)
		d.replaceDisks(d.key, model.Abandon{KeepTokens: true}, func(n *local.Node) { must.Do(t, errors.Join(os.RemoveAll(n.Dir), os.Rename(saved, n.Dir))) })
		d.shows(unconfirmed)
		d.publish(narrowScopes)
		d.shows("Pump")
	}
}

// Release 0.4 noted no change of scopes.
func TestASealedStoreIsGivenTheScopesThatItLacks(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	old := withWideScopes(t, "--files", store)
	monday := old.backUpAlone()
	noted := filesIn(store + "/lists")
	old.publish(narrowScopes)
	for path := range filesIn(store + "/lists") {
		if _, isEarlier := noted[path]; !isEarlier && filepath.Base(path) != "since.json" {
			must.Do(t, os.Remove(path))
		}
	}
	old.backUpAlone() // which confirms the store
	must.Do(t, old.cluster.Kill())
	old.restored(1, unconfirmed, monday, "--since", store).shows(unconfirmed)
}

func TestTheRestoreCommandOfAnEarlierReleaseServesNoScopes(t *testing.T) {
	t.Parallel()
	old := withWideScopes(t)
	b := must.Get(backup.Open(old.backUpAlone()))
	b.HasAllRevoked = true
	fresh := startDepot(t, old.key, local.Config{})
	earlier := fresh.via(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/restore/finish") {
			body := strings.Replace(string(must.Get(io.ReadAll(r.Body))), `,"keepScopes":true`, "", 1)
			r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
		}
	})
	earlier.Token = fresh.Token
	must.Do(t, b.Restore(fresh.ctx, earlier.Client, quiet))
	fresh.shows(unconfirmed)
}
