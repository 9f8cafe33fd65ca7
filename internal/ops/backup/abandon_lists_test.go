package backup_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// A theft is a single node that has revoked a token and erased a record, and a copy of its disk from before that.
type theft struct {
	*site
	key                  issuer
	node                 *local.Node
	stolen, saved, store string
}

func newTheft(t *testing.T) *theft {
	t.Parallel()
	key, store := newIssuer(t), t.TempDir()
	s := key.admit(start(t, local.Config{Shards: 2, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", store}}))
	s.write(crew, "ana", edit(1, "create", "gone", fields{"title": "a"}), edit(2, "create", "kept", fields{"title": "b"}))
	s.awaitSeal(store)
	th := &theft{s, key, s.cluster.Nodes[0], key.sign(auth.Grant{Subject: "thief"}), s.copyDisk(s.cluster.Nodes[0]), store}
	must.Get(s.EraseRecord(s.ctx, crew, "inspections", "gone", 1, model.Erase{}))
	must.Get(s.Revoke(s.ctx, "thief"))
	return th
}

func sinceNotes(store string) []string { return must.Get(filepath.Glob(store + "/lists/*/since.json")) }

func (s *site) awaitSeal(store string) {
	s.eventually("the store is sealed", func() bool {
		notes := sinceNotes(store)
		return len(notes) == 1 && strings.Contains(string(must.Get(os.ReadFile(notes[0]))), `"sealed":true`)
	})
}

func (th *theft) changeStore() {
	th.store = th.t.TempDir()
	th.node.Args = append(th.node.Args, "--files", th.store)
	must.Do(th.t, errors.Join(th.node.Kill(), th.node.Start(), th.node.WaitReady(th.ctx)))
	must.Get(th.AdoptFiles(th.ctx))
}

// makeStoreOld leaves what release 0.3 would have in a store that it had adopted: no earlier notes, and the time of its first backup.
func (th *theft) makeStoreOld() {
	must.Do(th.t, th.node.Kill())
	note := sinceNotes(th.store)[0]
	must.Do(th.t, errors.Join(os.RemoveAll(filepath.Dir(note)), os.Mkdir(filepath.Dir(note), 0o700)))
	must.Do(th.t, os.WriteFile(note, []byte(`{"completeSince":"2026-01-01T00:00:00Z"}`), 0o600))
}

func (th *theft) putDiskBack() {
	th.putBack(map[*local.Node]string{th.node: th.saved})
	must.Do(th.t, th.node.WaitReady(th.ctx))
	th.key.admit(th.site)
}

// recoversWithBothInForce makes one request each, so nothing may be left to the background.
func (th *theft) recoversWithBothInForce() {
	th.t.Helper()
	th.putDiskBack()
	th.abandon(true, "Every revocation and erasure in the file store is in force")
	if records := must.Get(admin.New(th.URLs[0], th.Token).AllRecords(th.ctx, crew, "inspections", 1)); len(records) != 1 {
		th.t.Errorf("the space has %v", records)
	}
	if !th.isRevokedAt(th.URLs[0], th.stolen) {
		th.t.Error("the revoked token works again")
	}
}

func TestAbandonServesNobodyUntilItHasRepeatedTheErasures(t *testing.T) {
	th := newTheft(t)
	th.putDiskBack()
	must.Do(t, th.AbandonNodes(th.ctx))
	if first := must.Get(th.AllRecords(th.ctx, crew, "inspections", 1)); len(first) != 1 {
		t.Errorf("the first answer has %v", first)
	}
}

func TestAbandonUndoesNothingAfterAChangeOfStore(t *testing.T) {
	th := newTheft(t)
	th.changeStore()
	th.recoversWithBothInForce()
}

func TestAStoreOfAnEarlierReleaseIsSealedAfterTheUpgrade(t *testing.T) {
	th := newTheft(t)
	th.changeStore()
	th.makeStoreOld()
	must.Do(t, th.node.Start())
	th.awaitSeal(th.store)
	th.recoversWithBothInForce()
}

func TestAbandonDoesNotTrustAStoreThatOnlyAnEarlierReleaseHasWritten(t *testing.T) {
	th := newTheft(t)
	th.changeStore()
	th.makeStoreOld()
	th.putDiskBack()
	th.abandon(false, "run `shapeshift cluster adopt-files`")
	th.isClosed()
	th.run(true, "recent erasures may be undone", "cluster", "adopt-files", "--token", th.Token)
	if !th.isRevokedAt(th.URLs[0], th.stolen) {
		t.Error("the revoked token works again")
	}
	must.Get(th.AllRecords(th.ctx, crew, "inspections", 1))
	th.awaitSeal(th.store)
}

// copyStore stops the node, and returns a copy of the file store that has been confirmed.
func (s *site) copyStore(store string) string {
	s.eventually("the store is confirmed", func() bool { return len(must.Get(filepath.Glob(store+"/confirmed/*/*"))) > 0 })
	copied := filepath.Join(s.t.TempDir(), "copy")
	must.Do(s.t, errors.Join(s.cluster.Nodes[0].Kill(), os.CopyFS(copied, os.DirFS(store))))
	return copied
}

func TestAbandonDoesNotTrustACopyOfTheStoreThatIsOlderThanTheDisk(t *testing.T) {
	th := newTheft(t)
	copied, witness := th.copyStore(th.store), filepath.Join(th.node.Dir, "store-confirmed.json")
	before, _ := os.ReadFile(witness)
	must.Do(t, errors.Join(th.node.Start(), th.node.WaitReady(th.ctx)))
	th.eventually("the store is confirmed again", func() bool { now, _ := os.ReadFile(witness); return string(now) != string(before) })
	th.saved = th.copyDisk(th.node)
	stolen := th.key.sign(auth.Grant{Subject: "second thief"})
	must.Get(th.key.admit(th.site).Revoke(th.ctx, "second thief"))

	must.Do(t, errors.Join(th.node.Kill(), os.RemoveAll(th.store), os.Rename(copied, th.store)))
	th.putDiskBack()
	th.abandon(false, "it is an old copy")
	th.isClosed()
	th.run(true, "recent erasures may be undone", "cluster", "adopt-files", "--token", th.Token)
	if !th.isRevokedAt(th.URLs[0], stolen) {
		t.Error("the revoked token works again")
	}
	must.Get(th.AllRecords(th.ctx, crew, "inspections", 1))
}

func TestAbandonSaysWhatACopyThatIsNoOlderThanTheDiskWouldLack(t *testing.T) {
	th := newTheft(t)
	copied := th.copyStore(th.store)
	must.Do(t, errors.Join(os.RemoveAll(th.store), os.Rename(copied, th.store)))
	th.putDiskBack()
	th.abandon(true, "all that was revoked or erased after the copy was made is undone")
}

func TestAbandonOpensAndNamesAnErasureThatItCannotRepeat(t *testing.T) {
	th := newTheft(t)
	th.putDiskBack()
	th.run(true, "", "space", "quarantine", crew, "--token", th.Token)
	th.abandon(false, "the cluster serves, but these erasures are not in force")
	th.write("south:crew", "ana", edit(1, "create", "a", fields{"title": "Dover"}))
}

// The directory has forgotten the store, so the nodes claim the empty mount point.
func TestAbandonWaitsForAMissingMountEvenIfTheDirectoryIsLost(t *testing.T) {
	t.Parallel()
	key, store := newIssuer(t), filepath.Join(t.TempDir(), "files")
	s := key.admit(start(t, local.Config{Nodes: 2, Shards: 1, Replicas: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", store}}))
	s.awaitSeal(store)
	stolen, other := key.sign(auth.Grant{Subject: "thief"}), s.holderOf(0)
	saved := s.copyDisk(other)
	must.Get(s.Revoke(s.ctx, "thief"))
	must.Do(t, errors.Join(s.cluster.Kill(), os.Rename(store, store+".away"), os.Mkdir(store, 0o700)))
	s.putBack(map[*local.Node]string{other: saved, s.cluster.Nodes[1-other.Index]: ""})
	key.admit(s).abandon(false, "Mount the cluster's own store")
	s.eventually("the mount point is claimed", func() bool { return len(must.Get(filepath.Glob(store+"/owner/*"))) > 0 })
	s.abandon(false, "has never been given all")
	s.isClosed()

	must.Do(t, errors.Join(os.Rename(store, store+".empty"), os.Rename(store+".away", store)))
	for _, url := range s.URLs {
		if !s.isRevokedAt(url, stolen) {
			t.Errorf("%s takes the token", url)
		}
	}
	must.Get(s.AllRecords(s.ctx, crew, "inspections", 1))
}

// The disk is from before the cluster had an outside store, so nothing shows that the mount is missing.
func TestAbandonSaysWhenTheListsWereBegunAndThenTakesTheRealStore(t *testing.T) {
	t.Parallel()
	key, store := newIssuer(t), t.TempDir()
	s := key.admit(start(t, local.Config{Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", ""}}))
	node, stolen := s.cluster.Nodes[0], key.sign(auth.Grant{Subject: "thief"})
	saved := s.copyOf(node)
	node.Args = append(node.Args, "--files", store)
	must.Do(t, errors.Join(node.Start(), node.WaitReady(s.ctx)))
	s.awaitSeal(store)
	must.Get(s.Revoke(s.ctx, "thief"))
	begun := func() string {
		var note model.Note
		must.Do(t, json.Unmarshal(must.Get(os.ReadFile(sinceNotes(store)[0])), &note))
		return "Its lists were begun at " + note.CompleteSince.Format(time.RFC3339)
	}

	must.Do(t, errors.Join(node.Kill(), os.Rename(store, store+".away")))
	s.putBack(map[*local.Node]string{node: saved})
	s.awaitSeal(store)
	key.admit(s).abandon(true, begun())

	must.Do(t, errors.Join(node.Kill(), os.RemoveAll(store), os.Rename(store+".away", store), node.Start(), node.WaitReady(s.ctx)))
	key.admit(s).abandon(false, "it is an old copy") // the nodes have since used another, so it looks just like a former store
	s.run(true, "recent erasures may be undone", "cluster", "adopt-files", "--token", s.Token)
	if !s.isRevokedAt(s.URLs[0], stolen) {
		t.Error("the revoked token works again")
	}
}

func TestAbandonWithNoLastingStoreSaysWhatItHasDoneWithTokens(t *testing.T) {
	t.Parallel()
	key := newIssuer(t)
	s := key.admit(start(t, local.Config{Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", ""}}))
	anas := key.sign(auth.Grant{Subject: "ana"})
	s.abandon(true, "repeat any recent `shapeshift token revoke`", "--keep-tokens")
	s.accepts(anas)
	s.abandon(true, "every token but yours is now revoked")
	if !s.isRevokedAt(s.URLs[0], anas) {
		t.Error("an earlier token works")
	}
}
