package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

func TestAFollowerRefusesAClusterThatHasGoneBack(t *testing.T) {
	t.Parallel()
	nothing := func(*site) {}
	for name, c := range map[string]struct{ lost, since func(*site) }{
		"an erasure": {(*site).eraseCustomer, nothing},
		"a space":    {func(s *site) { s.story("south:new") }, nothing},
		"the schema": {func(s *site) { must.Get(s.Retire(s.ctx, 2)) }, nothing},
		"an edit, whose position has been used again": {
			func(s *site) { s.write(crew, "ana", edit(1, "create", "lost", fields{"title": "a"})) },
			func(s *site) { s.story(crew) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := withCustomers(t)
			node, destination := s.cluster.Nodes[0], newDestination(t)
			old, f := s.copyDisk(node), s.follower(destination, keepLatest)
			c.lost(s)
			s.round(f)
			want, good := s.points(destination)[0].ID, s.copyOf(node)

			s.putBack(map[*local.Node]string{node: old})
			must.Do(t, node.WaitReady(s.ctx))
			c.since(s)
			for _, f := range []*backup.Follower{f, s.follower(destination, keepLatest)} {
				added := func(_ backup.Report, err error) {
					if err == nil {
						t.Fatal("a point of the old data was added")
					}
				}
				if err := f.Run(s.ctx, 100*time.Millisecond, added); err == nil || !strings.Contains(err.Error(), "old disks") {
					t.Fatalf("the follower ended with %v", err)
				}
			}
			if points := s.points(destination); len(points) != 1 || points[0].ID != want {
				t.Errorf("the archive has %d points, and has lost the good one", len(points))
			}

			s.putBack(map[*local.Node]string{node: good})
			s.round(f)
		})
	}
}

func TestAnErasureInALongGapCountsFromItsOwnTime(t *testing.T) {
	t.Parallel()
	s, _ := withCustomers(t)
	destination := newDestination(t)
	f := s.follower(destination, keepAll)
	s.round(f)
	erasing := time.Now()
	s.eraseCustomer()
	s.round(f)
	s.round(f)
	points := must.Get(must.Get(backup.OpenArchive(destination)).Points(s.ctx, func(err error) { t.Error(err) }))
	points[0].Began = points[0].Began.Add(-3 * time.Hour)
	for _, points := range [][]backup.Point{points, {points[0], points[2]}} {
		if kept := keepAll.Kept(points, erasing.Add(59*time.Minute)); kept[0] != 1 {
			t.Errorf("within the hour, only the points %v are kept", kept)
		}
		if kept := keepAll.Kept(points, time.Now().Add(time.Hour)); kept[0] == 1 {
			t.Errorf("after the hour, the points %v are kept", kept)
		}
	}
}

func TestARestoreDoesNotTrustACopyOfTheStoreFromBeforeItsBackup(t *testing.T) {
	t.Parallel()
	for name, isInside := range map[string]bool{"a store of its own": false, "a store in the data directory": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := t.TempDir()
			config := local.Config{Shards: 1, Migrations: migrations, Args: []string{"--files", store}}
			if isInside {
				config.Args[1] = ""
			}
			s := start(t, config)
			node := s.cluster.Nodes[0]
			if isInside {
				store = filepath.Join(node.Dir, "files")
			}
			s.awaitSeal(store)
			copied := s.copyStore(store)
			must.Do(t, errors.Join(node.Start(), node.WaitReady(s.ctx)))
			s.eventually("the store is confirmed again", func() bool {
				return len(must.Get(filepath.Glob(store+"/confirmed/*/*"))) > len(must.Get(filepath.Glob(copied+"/confirmed/*/*")))
			})
			b := must.Get(backup.Open(s.backUpTo()))
			if must.Do(t, b.LearnFromDirectory(copied)); b.HasAllErased || !b.RevokesAll() {
				t.Error("the old copy counts as complete")
			}
			if must.Do(t, b.LearnFromDirectory(store)); !b.HasAllErased || b.RevokesAll() {
				t.Error("the real store does not")
			}
		})
	}
}

func TestARestoreTakesAStoreWhoseFirstNoteWasNeverFinished(t *testing.T) {
	t.Parallel()
	s, store := withCustomers(t)
	b := must.Get(backup.Open(s.backUpTo()))
	s.awaitSeal(store)
	must.Do(t, s.cluster.Kill())
	must.Do(t, os.Remove(sinceNotes(store)[0]))
	if must.Do(t, b.LearnFromDirectory(store)); !b.RevokesAll() {
		t.Error("it counts as complete")
	}
}

func TestAbandonDoesNotTrustAStoreThatOldDisksHaveAdopted(t *testing.T) {
	th := newTheft(t)
	must.Do(t, th.node.Kill())
	th.node.Args = append(th.node.Args, "--files", t.TempDir())
	th.putBack(map[*local.Node]string{th.node: th.saved})
	must.Do(t, th.node.WaitReady(th.ctx))
	must.Get(th.key.admit(th.site).AdoptFiles(th.ctx))
	th.abandon(true, "every token but yours is now revoked")
	if !th.isRevokedAt(th.URLs[0], th.stolen) {
		t.Error("the revoked token works again")
	}
}

// Its node has died before it could write the notes.
func TestTheStoreIsGivenTheDecisionsThatItLacks(t *testing.T) {
	th := newTheft(t)
	must.Do(t, th.node.Kill())
	for path := range filesIn(th.store + "/lists") {
		if filepath.Base(path) != "since.json" {
			must.Do(t, os.Remove(path))
		}
	}
	must.Do(t, errors.Join(th.node.Start(), th.node.WaitReady(th.ctx)))
	th.eventually("the store has both again", func() bool {
		notes := fmt.Sprint(filesIn(th.store + "/lists"))
		return strings.Contains(notes, "thief") && strings.Contains(notes, `"gone"`)
	})
}

func TestANodeWithNoStoreHasAnotherNoteItsRevocation(t *testing.T) {
	t.Parallel()
	key, store := newIssuer(t), t.TempDir()
	s := key.admit(start(t, local.Config{Nodes: 3, Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", store}}))
	s.awaitSeal(store)
	bare := s.cluster.Nodes[2]
	bare.Args = append(bare.Args, "--files", "")
	must.Do(t, errors.Join(bare.Kill(), bare.Start(), s.cluster.WaitReady(s.ctx)))
	must.Get((&admin.Client{URLs: []string{bare.URL}, Token: key.admit(s).Token, Patience: patience}).Revoke(s.ctx, "thief"))
	if notes := fmt.Sprint(filesIn(store + "/lists")); !strings.Contains(notes, "thief") {
		t.Errorf("the store has %s", notes)
	}
}
