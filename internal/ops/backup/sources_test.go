package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// withCustomers returns a cluster that has two records, and the directory of its file store.
func withCustomers(t *testing.T) (_ *site, store string) {
	store = filepath.Join(t.TempDir(), "files")
	s := start(t, local.Config{Shards: 1, Migrations: migrations, Args: []string{"--files", store}})
	s.write(crew, "office", edit(1, "create", "c-4710", fields{"title": "Dover"}), edit(2, "create", "c-4711", fields{"title": "Hull"}))
	return s, store
}

func (s *site) eraseCustomer() {
	must.Get(s.EraseRecord(s.ctx, crew, "inspections", "c-4711", 1, model.Erase{Now: true}))
}

func (s *site) hasCustomers(want int) {
	s.t.Helper()
	if got := must.Get(s.AllRecords(s.ctx, crew, "inspections", 1)); len(got) != want {
		s.t.Errorf("it has %v", got)
	}
}

func TestARestoreRepeatsTheErasuresOfASuccessorAndNotThoseOfARehearsal(t *testing.T) {
	t.Parallel()
	production, _ := withCustomers(t)
	backups, other := t.TempDir(), start(t, local.Config{Shards: 1})
	production.run(true, "Wrote", "backup", backups+"/monday")
	other.run(true, "Restored backup", "restore", backups+"/monday")
	other.eraseCustomer()
	other.run(true, "Wrote", "backup", backups+"/other")
	restoredFrom(t, backups+"/monday").hasCustomers(1)

	production.run(true, "Wrote", "backup", backups+"/friday")
	restoredFrom(t, backups+"/friday").hasCustomers(2)
	restoredFrom(t, backups+"/monday").hasCustomers(2)
	restoredFrom(t, backups+"/friday", "--since", backups+"/other").hasCustomers(1)
}

func TestARestoreRefusesANoteWithAFlippedBit(t *testing.T) {
	t.Parallel()
	s, store := withCustomers(t)
	monday := s.backUpTo()
	s.eraseCustomer()
	for path, note := range filesIn(store + "/lists") {
		must.Do(t, os.WriteFile(path, []byte(strings.Replace(note, "c-4711", "c-4710", 1)), 0o600))
	}
	start(t, local.Config{Shards: 1}).run(false, "damaged", "restore", monday)
}

func TestARestoreDoesNotTrustAFileStoreThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	s, store := withCustomers(t)
	b, node := must.Get(backup.Open(s.backUpTo())), s.cluster.Nodes[0]
	node.Args = append(node.Args, "--files", store+".new")
	must.Do(t, errors.Join(node.Kill(), os.CopyFS(store+".new", os.DirFS(store)), node.Start(), s.cluster.WaitReady(s.ctx)))
	s.eraseCustomer()
	if must.Do(t, b.LearnFromFileStores(s.ctx, start(t, local.Config{Shards: 1}).Client)); b.HasAllErased || !b.RevokesAll() {
		t.Error("the former store counts as complete")
	}
	if must.Do(t, b.LearnFromDirectory(store+".new")); !b.HasAllErased || len(b.Erased) == 0 {
		t.Error("the present store does not")
	}
}

func TestARestoreReadsAFileStoreInABucketAndSendsItNoToken(t *testing.T) {
	setBucketKeys(t)
	s, store := withCustomers(t)
	monday := s.backUpTo()
	s.eraseCustomer()
	bucket := &faultyBucket{objects: map[string][]byte{}, seen: map[string]int{}, fault: func(_ http.ResponseWriter, r *http.Request, _ int) bool {
		if strings.Contains(r.Header.Get("Authorization"), "the-token") {
			t.Error("the bucket is sent the token")
		}
		return false
	}}
	for path, note := range filesIn(store + "/lists") {
		key := must.Get(filepath.Rel(store, path))
		bucket.objects[key], bucket.objects[filepath.Dir(key)+"/"] = []byte(note), nil // as some tools copy a folder
	}
	server := httptest.NewServer(bucket)
	defer server.Close()
	must.Do(t, errors.Join(s.cluster.Kill(), os.RemoveAll(store)))
	restoredFrom(t, monday, "--since", server.URL+"/bucket", "--token", "the-token").hasCustomers(1)
}

func TestTheErasuresOfAnotherClusterAreNotRepeated(t *testing.T) {
	t.Parallel()
	staging, _ := withCustomers(t)
	production, _ := withCustomers(t)
	staging.eraseCustomer()
	var list bytes.Buffer
	path := filepath.Join(t.TempDir(), "erasures.ndjson")
	must.Do(t, backup.WriteErasures(staging.ctx, staging.Client, &list))
	must.Do(t, os.WriteFile(path, list.Bytes(), 0o600))
	production.run(false, "another cluster", "erase", "again", path)
	production.hasCustomers(2)
}

func TestARestoreSendsLongListsInPieces(t *testing.T) {
	t.Parallel()
	s, _ := withCustomers(t)
	b, fresh := s.backUp(), start(t, local.Config{Shards: 1})
	b.Revoked, b.KeepTokens = model.Revoked{}, true
	for i := range 6000 {
		b.Revoked[fmt.Sprintf("%0200d", i)] = 1
	}
	proxied := fresh.via(func(r *http.Request) {
		if r.ContentLength > 1<<20 {
			t.Errorf("%s is sent %d bytes, which nginx would refuse", r.URL.Path, r.ContentLength)
		}
	})
	must.Do(t, b.Restore(fresh.ctx, proxied.Client, quiet))
	if got := len(fresh.backUp().Revoked); got != len(b.Revoked) {
		t.Errorf("%d revocations have arrived", got)
	}
}

func TestARestoreTakesAStoreWithNoNotesButNotAnotherClusters(t *testing.T) {
	t.Parallel()
	s, _ := withCustomers(t)
	monday, blank := s.backUpTo(), t.TempDir()
	start(t, local.Config{Shards: 1, Args: []string{"--files", blank}}).run(true, "Restored backup", "restore", monday)
	for len(must.Get(filepath.Glob(blank+"/owner/*"))) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	stranger, theirs := withCustomers(t)
	stranger.backUpTo()
	third := start(t, local.Config{Shards: 1})
	third.run(false, "nor the cluster's file store", "restore", monday, "--since", theirs)
	third.run(true, "Restored backup", "restore", monday, "--since", blank)
}

func TestARestoreWithNoAuthRevokesTheTokensThatItSaysItDoes(t *testing.T) {
	t.Parallel()
	s, store := withCustomers(t)
	monday, fresh := s.backUpTo(), start(t, local.Config{Shards: 1})
	must.Do(t, errors.Join(s.cluster.Kill(), os.RemoveAll(store)))
	if fresh.run(true, "all but yours are", "restore", monday); len(fresh.backUp().Revoked) == 0 {
		t.Error("no token is revoked")
	}
}
