package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// In these stories each shard has one replica, on a node of its own, so a disk that is put back is the shard's only survivor.

// abandon runs the command, as [site.run] does.
func (s *site) abandon(succeeds bool, says string, flags ...string) {
	s.t.Helper()
	s.run(succeeds, says, append([]string{"cluster", "abandon", "--accept-data-loss", "--token", s.Token}, flags...)...)
}

func (s *site) eventually(what string, isSo func() bool) {
	s.t.Helper()
	for !isSo() {
		if !pause.For(s.ctx, 10*time.Millisecond) {
			s.t.Fatal("it never came about that ", what)
		}
	}
}

// holderOf returns the node of a shard, which must hold nothing else.
func (s *site) holderOf(shard uint32) *local.Node {
	status := must.Get(s.Cluster(s.ctx))
	address := status.Placement[shard].Replicas[0].Address
	others := append(slices.Delete(status.Placement, int(shard), int(shard)+1), status.Directory)
	if slices.ContainsFunc(others, func(other cluster.ShardStatus) bool { return other.Replicas[0].Address == address }) {
		s.t.Fatalf("shard %d shares its node", shard)
	}
	return s.nodeAt(address)
}

func (s *site) nodeAt(address string) *local.Node {
	return s.cluster.Nodes[slices.IndexFunc(s.cluster.Nodes, func(n *local.Node) bool { return n.Peer == address })]
}

// copyOf ends a node, and returns a copy of its data directory.
func (s *site) copyOf(n *local.Node) string {
	saved := filepath.Join(s.t.TempDir(), "disk")
	must.Do(s.t, errors.Join(n.Kill(), os.CopyFS(saved, os.DirFS(n.Dir))))
	return saved
}

// copyDisk is [site.copyOf], after which the node goes on.
func (s *site) copyDisk(n *local.Node) string {
	saved := s.copyOf(n)
	must.Do(s.t, errors.Join(n.Start(), n.WaitReady(s.ctx)))
	return saved
}

// putBack restarts some nodes on copies of their disks, or on empty ones for "". It returns once they answer.
func (s *site) putBack(disks map[*local.Node]string) {
	for n, saved := range disks {
		must.Do(s.t, errors.Join(n.Kill(), os.RemoveAll(n.Dir)))
		if saved != "" {
			must.Do(s.t, os.Rename(saved, n.Dir))
		}
	}
	for n := range disks {
		must.Do(s.t, n.Start())
	}
	for n := range disks {
		s.eventually("the node answers", func() bool {
			_, err := admin.Get[any](s.ctx, admin.New(n.URL, ""), "/healthz")
			return err == nil
		})
	}
}

// fill gives each of many spaces a record, and returns their names.
func (s *site) fill() (spaces []string) {
	for i := range 16 {
		spaces = append(spaces, fmt.Sprint("g", i, ":crew"))
		s.write(spaces[i], "office", edit(1, "create", "a", fields{"title": "Dover"}))
	}
	return spaces
}

// serves checks that each space has so many records, and takes an edit.
func (s *site) serves(spaces []string, records func(space string) int) {
	s.t.Helper()
	for _, name := range spaces {
		if got := must.Get(s.AllRecords(s.ctx, name, "inspections", 1)); len(got) != records(name) {
			s.t.Errorf("%s should have %d records, and has %v", name, records(name), got)
		}
		if got := s.write(name, "later", edit(1, "create", "z", fields{"title": "Later"})); got[0].Status != model.Applied {
			s.t.Errorf("an edit to %s got %v", name, got)
		}
	}
	var listed []string
	for space, err := range s.Spaces(s.ctx) {
		must.Do(s.t, err)
		listed = append(listed, space.Name)
	}
	if len(listed) != len(spaces) {
		s.t.Errorf("the cluster lists the spaces %v", listed)
	}
}

func (s *site) isClosed() {
	s.t.Helper()
	for _, path := range []string{"/v1/spaces/" + crew + "/records/inspections?version=1", "/v1/admin/export?version=1", "/v1/admin/backup/0"} {
		if _, err := admin.Get[any](s.ctx, admin.New(s.URLs[0], s.Token), path); !admin.Is(err, model.Unavailable) {
			s.t.Fatalf("%s gives %v", path, err)
		}
	}
}

func TestAbandonFillsAShardAgainFromAnAncestorThatMissedTheSplit(t *testing.T) {
	t.Parallel()
	for name, splits := range map[string][]string{"a child": {"0"}, "a child and its child": {"0", "1"}, "two children": {"0", "0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, local.Config{Nodes: 2 + len(splits), Shards: 1, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
			spaces := s.fill()
			disks := map[*local.Node]string{s.holderOf(0): s.copyDisk(s.holderOf(0))}
			s.run(true, "Done", append([]string{"cluster", "split"}, splits...)...)
			for i := range splits {
				disks[s.holderOf(uint32(i+1))] = ""
			}
			s.putBack(disks)
			s.abandon(true, "The cluster serves")
			s.serves(spaces, func(string) int { return 1 })
		})
	}
}

func TestAbandonNamesAChildWhoseParentHasDeletedItsHalf(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	spaces := s.fill()
	s.run(true, "Done", "cluster", "split", "0")
	s.abandon(true, "The cluster serves")                                                    // by which time the parent has deleted them
	must.Do(t, errors.Join(s.cluster.Kill(), s.cluster.Start(), s.cluster.WaitReady(s.ctx))) // or the next command would only prolong this one
	s.putBack(map[*local.Node]string{s.holderOf(1): ""})
	s.abandon(false, "--without-shard 1.")
	s.isClosed()
	s.abandon(true, "Gave up the spaces of shard 1.", "--without-shard", "1")
	s.serves(spaces, func(name string) int { return 1 - int(routing.Of(name, 2)) })
}

func TestAbandonNamesAShardOfWhichNoCopyIsLeft(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	spaces := s.fill()
	s.putBack(map[*local.Node]string{s.holderOf(1): ""})
	s.abandon(true, "No space was found in shard 1:")
	s.serves(spaces, func(name string) int { return 1 - int(routing.Of(name, 2)) })
}

func TestAbandonStaysClosedForAShardThatMissedARestore(t *testing.T) {
	t.Parallel()
	for _, story := range []struct {
		shard                uint32
		hadBegun, isRefilled bool
	}{{0, true, true}, {1, false, true}, {1, true, false}, {0, false, false}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			t.Parallel()
			old := start(t, local.Config{Shards: 3, Migrations: migrations})
			spaces, dir := old.fill(), old.backUpTo()
			s := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1})
			if b := must.Get(backup.Open(dir)); story.hadBegun {
				must.Get(s.BeginRestore(s.ctx, b.ID, model.BackupFormat, len(b.Parts)))
			}
			survivor := s.holderOf(story.shard)
			saved := s.copyDisk(survivor)
			s.run(true, "Restored backup", "restore", dir)
			for _, name := range spaces {
				s.write(name, "office", edit(2, "create", "b", fields{"title": "Since"}))
			}
			s.putBack(map[*local.Node]string{survivor: saved})

			s.abandon(false, fmt.Sprintf("a restore or a split gave to shard %d. To refill from backup", story.shard))
			s.abandon(false, "stays closed", "--without-shard", fmt.Sprint(1-story.shard))
			s.isClosed()
			inSurvivor := 0
			if story.isRefilled {
				s.run(true, fmt.Sprintf("Filled shard %d again", story.shard), "restore", dir)
				inSurvivor = 1
			} else {
				s.abandon(true, fmt.Sprintf("Gave up the spaces of shard %d.", story.shard), "--without-shard", fmt.Sprint(story.shard))
			}
			s.run(false, "nothing was changed", "restore", dir)
			s.serves(spaces, func(name string) int {
				if routing.Of(name, 2) == story.shard {
					return inSurvivor
				}
				return 2
			})
		})
	}
}

// The directory says that every part is in, and the survivor has lost them.
func TestARestoreSendsEveryPartAgainAfterAnUnsafeRecovery(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations})
	spaces, dir := old.fill(), old.backUpTo()
	s, b := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1}), must.Get(backup.Open(dir))
	must.Get(s.BeginRestore(s.ctx, b.ID, model.BackupFormat, 1))
	survivor := s.holderOf(1)
	saved := s.copyDisk(survivor)
	must.Do(t, s.RestorePart(s.ctx, b.ID, 0, backup.PartPath(dir, 0)))
	s.putBack(map[*local.Node]string{survivor: saved})
	s.abandon(false, "A restore is unfinished", "--without-shard", "0,1")
	s.run(true, "Restored backup", "restore", dir)
	s.serves(spaces, func(string) int { return 1 })
}

// The shard is closed for the first attempt, whose id the second must outrank.
func TestARefillOutlivesASecondRecovery(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations})
	spaces, dir := old.fill(), old.backUpTo()
	s, b := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1}), must.Get(backup.Open(dir))
	s.run(true, "Restored backup", "restore", dir)
	survivor := s.holderOf(1)
	s.putBack(map[*local.Node]string{survivor: ""})
	s.abandon(false, "To refill from backup")
	must.Get(s.BeginRestore(s.ctx, b.ID, model.BackupFormat, 1))
	saved := s.copyOf(survivor)
	must.Do(t, errors.Join(survivor.Start(), survivor.WaitReady(s.ctx), s.RestorePart(s.ctx, b.ID, 0, backup.PartPath(dir, 0))))
	must.Do(t, s.cluster.Kill()) // or the next command would only prolong the last
	s.putBack(map[*local.Node]string{survivor: saved})
	must.Do(t, errors.Join(s.cluster.Start(), s.cluster.WaitReady(s.ctx)))
	s.abandon(false, "To refill from backup")
	s.run(true, "Filled shard 1 again", "restore", dir)
	s.serves(spaces, func(string) int { return 1 })
}

func TestEditsStayAsideInAShardThatIsFilledAgain(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	dir := old.backUpTo()
	old.retitle(ana, "Damage")
	s := start(t, local.Config{Nodes: 2, Shards: 1, Replicas: 1})
	s.run(true, "Restored backup", "restore", dir, "--set-aside")
	s.putBack(map[*local.Node]string{s.holderOf(0): ""})
	s.abandon(false, "To refill from backup")
	s.run(true, "Filled shard 0 again", "restore", dir)
	s.setsAside(s.tablet(clones(storages, 0)[0]), "Dover")
}

// The shards had been repaired while they were empty.
func TestARestoreIntoAnAbandonedClusterRepairsItsMoves(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	old.write(spaces[0], "office", edit(1, "create", "x", fields{"title": "Pump", "photos": []any{fields{"url": "u"}}}))
	before := old.backUpTo()
	must.Get(old.Move(old.ctx, spaces[0], "inspections", "x", 1, spaces[1]))
	s := start(t, local.Config{Shards: 1})
	s.eventually("the node has claimed its file store", func() bool { // which it does in the background, and a recovery needs
		return len(must.Get(filepath.Glob(filepath.Join(filepath.Dir(s.cluster.Nodes[0].Dir), "files", ownership.Folder, "[0-9]*")))) > 0
	})
	s.abandon(true, "No space was found in shard 0")
	s.restoreTorn(before, old.backUpTo())
	s.write(spaces[0], "ana", edit(1, "update", "x", fields{"notes": "late"}))
	s.hasJobOnlyIn(spaces[1], spaces, "Pump")
}

func TestLateEditsWhoseAnswerWasLostAreAppliedAgainAfterARecovery(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	away := oneOnEachShard(2, "crew")[1-routing.Of(crew, 2)]
	s.write(crew, "office", edit(1, "create", "a", fields{"title": "Dover"}))
	storage := client.NewMemory()
	ana := s.tablet(storage)
	s.sync(ana)
	for _, title := range []string{"York", "Hull"} {
		must.Get(ana.Space(crew).Update("inspections", "a", fields{"title": title}))
	}
	unanswered := storage.Clone()
	must.Get(s.Move(s.ctx, crew, "inspections", "a", 1, away))
	holder := s.holderOf(routing.Of(away, 2))
	saved := s.copyDisk(holder)
	s.sync(ana)
	s.putBack(map[*local.Node]string{holder: saved})
	must.Do(t, s.cluster.WaitReady(s.ctx))
	s.abandon(true, "")

	ana = s.tablet(unanswered)
	s.sync(ana)
	if jobs := must.Get(s.AllRecords(s.ctx, away, "inspections", 1)); jobs[0]["title"] != "Hull" || len(ana.Rejected()) > 0 {
		t.Errorf("the job is %v, and Ana lists %d edits", jobs, len(ana.Rejected()))
	}
}
