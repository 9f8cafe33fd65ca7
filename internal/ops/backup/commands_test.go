package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// run runs a command against the cluster, and checks that it says something, and whether it succeeds.
func (s *site) run(succeeds bool, says string, args ...string) {
	s.t.Helper()
	out, err := exec.CommandContext(s.ctx, localtest.Binary(s.t), append(args, "--url", s.URLs[0])...).CombinedOutput()
	if succeeds != (err == nil) || !strings.Contains(string(out), says) {
		s.t.Fatalf("%v gave %v, and did not say %q:\n%s", args, err, says, out)
	}
}

// output runs a command that must succeed, and returns its standard output.
func (s *site) output(args ...string) []byte {
	return must.Get(exec.CommandContext(s.ctx, localtest.Binary(s.t), append(args, "--url", s.URLs[0])...).Output())
}

func TestTheCommands(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	dir := filepath.Join(t.TempDir(), "monday")
	old.run(true, "Wrote backup", "backup", dir)
	old.retitle(ana, "York")
	old.run(true, "arrived in north:away", "space", "move", crew, "inspections", "a", "--to", "north:away", "--version", "1", "--cut-off")

	fresh := start(t, local.Config{Shards: 2})
	fresh.run(true, "Checked backup", "restore", "--check", dir)
	fresh.run(false, "neither a backup nor", "restore", dir, "--since", t.TempDir())
	fresh.run(true, "Restored backup", "restore", dir, "--set-aside", "--since", old.URLs[0], "--since", old.cluster.Nodes[0].Dir)
	fresh.run(false, "nothing was changed", "restore", dir)
	ana = fresh.tablet(clones(storages, 0)[0])
	if fresh.sync(ana); len(ana.Aside()) != 1 || titles(ana)[0] != "Dover" {
		t.Errorf("the device shows %v, with %d edits set aside", titles(ana), len(ana.Aside()))
	}
}

// Each shard has one replica, and one node's disk is put back to before a move. It holds either the old space or the new one.
func TestAnUnsafeRecoveryMendsAMoveThatOneDiskHasLost(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"the freeze", "the accept"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			s := start(t, local.Config{Nodes: 3, Shards: 6, Replicas: 1, Migrations: migrations})
			status, spaces := must.Get(s.Cluster(s.ctx)), oneOnEachShard(6, "crew")
			var victim *local.Node
			var ends [2]string // its space, and another node's
			for _, n := range s.cluster.Nodes {
				if status.Directory.Replicas[0].Address != n.Peer {
					victim = n
				}
			}
			for shard, name := range spaces {
				if isOn(status.Placement[shard].Replicas, victim) {
					ends[0] = name
				} else {
					ends[1] = name
				}
			}
			if lost == "the accept" {
				ends[0], ends[1] = ends[1], ends[0]
			}
			s.write(ends[0], "office", edit(1, "create", "x", fields{"title": "Pump", "photos": []any{fields{"url": "u"}}}))
			restart := func(meanwhile func()) {
				must.Do(t, victim.Kill())
				meanwhile()
				must.Do(t, victim.Start())
				must.Do(t, s.cluster.WaitReady(s.ctx))
			}
			saved := filepath.Join(t.TempDir(), "disk")
			restart(func() { must.Do(t, os.CopyFS(saved, os.DirFS(victim.Dir))) })
			must.Get(s.Move(s.ctx, ends[0], "inspections", "x", 1, ends[1]))
			restart(func() {
				must.Do(t, os.RemoveAll(victim.Dir))
				must.Do(t, os.Rename(saved, victim.Dir))
			})
			copies := len(must.Get(s.AllRecords(s.ctx, ends[0], "inspections", 1))) + len(must.Get(s.AllRecords(s.ctx, ends[1], "inspections", 1)))
			if copies == 1 {
				t.Fatal("nothing was lost")
			}
			must.Do(t, s.AbandonNodes(s.ctx))
			s.write(ends[0], "ana", edit(1, "update", "x", fields{"notes": "late"}))
			s.hasJobOnlyIn(ends[1], ends[:], "Pump")
		})
	}
}

func isOn(replicas []cluster.ReplicaStatus, n *local.Node) bool { return replicas[0].Address == n.Peer }

func TestARestoreErasesWhatTheOldClusterHasNotedInItsFileStore(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"where it was", "given to the new cluster", "named", "damaged", "lost"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			store, moved, dir := filepath.Join(t.TempDir(), "files"), filepath.Join(t.TempDir(), "files"), filepath.Join(t.TempDir(), "monday")
			old := start(t, local.Config{Shards: 2, Migrations: migrations, Args: []string{"--files", store}})
			old.write(crew, "ana", edit(1, "create", "gone", fields{"title": "a", "photos": []any{fields{"url": "u"}}}), edit(2, "create", "kept", fields{"title": "b"}))
			old.run(true, "Wrote backup", "backup", dir)
			old.run(true, "is erased", "erase", "record", crew, "inspections", "gone", "--version", "1")
			if must.Do(t, old.cluster.Kill()); story == "damaged" {
				must.Do(t, os.Truncate(must.Get(filepath.Glob(store + "/lists/*/*"))[0], 1))
			} else if story != "where it was" {
				must.Do(t, os.Rename(store, moved))
			}

			config, args, says, left := local.Config{Shards: 1}, []string{"restore", dir}, "What was erased stays erased", 1
			if story == "given to the new cluster" {
				config.Args = []string{"--files", moved}
			}
			fresh := start(t, config)
			switch story {
			case "given to the new cluster":
				must.Get(fresh.AdoptFiles(fresh.ctx))
			case "named":
				args = append(args, "--since", moved)
			case "damaged":
				fresh.run(false, "in the file store cannot be read", args...)
				return
			case "lost":
				says, left = "Whatever was erased later is back", 2
			}
			if fresh.run(true, says, args...); len(must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1))) != left {
				t.Errorf("there should be %d records", left)
			}
		})
	}
}

// A standby cluster is older than the recovery, so its epoch is the lower number.
func TestEditsAreSetAsideWhicheverClusterHasTheLaterEpoch(t *testing.T) {
	t.Parallel()
	for _, isInBackup := range []bool{true, false} {
		t.Run(fmt.Sprint("the backup has the recovery: ", isInBackup), func(t *testing.T) {
			old, storages, ana, _ := withRecord(t)
			standby := start(t, local.Config{Shards: 1})
			dir := old.backUpTo()
			epochOf := func(s *site) uint64 { return must.Get(s.BackupInfo(s.ctx)).Epoch }
			must.Do(t, old.AbandonNodes(old.ctx))
			// A recovery adds a random part of a minute, which may be too little. Without a restart, another would only prolong it.
			for epochOf(old) <= epochOf(standby) {
				must.Do(t, old.cluster.Nodes[0].Kill())
				must.Do(t, old.cluster.Nodes[0].Start())
				must.Do(t, old.cluster.WaitReady(old.ctx))
				must.Do(t, old.AbandonNodes(old.ctx))
			}
			if old.write("north:other", "office", edit(1, "create", "b", fields{"title": "Hull"})); isInBackup {
				dir = old.backUpTo()
			}
			old.sync(ana)
			old.retitle(ana, "York")
			standby.run(true, "Restored backup", "restore", dir, "--set-aside")
			ana = standby.tablet(clones(storages, 0)[0])
			if standby.sync(ana); len(ana.Aside()) != 1 || titles(ana)[0] != "Dover" {
				t.Errorf("the device shows %v, with %d edits set aside", titles(ana), len(ana.Aside()))
			}
		})
	}
}
