package node_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var erasureFaults = flag.Int("erasure-faults", 2, "how many times a node fails while records are erased")

// holdOnly waits until each node's files have all of these marks, and no other.
func (s *site) holdOnly(want []string) {
	s.t.Helper()
	for _, n := range s.local.Nodes {
		s.eventually(func() error {
			got, err := nodetest.Marks(n.Dir)
			if err == nil && !slices.Equal(got, want) {
				lacks := func(all []string) func(string) bool { return func(m string) bool { return slices.Contains(all, m) } }
				err = fmt.Errorf("%s holds %v, and lacks %v", n.Dir,
					slices.DeleteFunc(slices.Clone(got), lacks(want)), slices.DeleteFunc(slices.Clone(want), lacks(got)))
			}
			return err
		})
	}
}

// edit sends one edit of a new writer, and fails unless it gets this code.
func (s *site) edit(space, writer string, code lens.Code, ops ...lens.NamedOp) error {
	verdicts, err := s.Submit(s.ctx, space, model.Edits{Version: 1, Writer: writer, Edits: []model.Edit{{Seq: 1, Ops: ops}}})
	if err == nil && verdicts[0].Code != code {
		err = fmt.Errorf("%s got %+v, and not %q", writer, verdicts[0], code)
	}
	return err
}

func titled(op, id, title string) lens.NamedOp {
	return lens.NamedOp{Op: op, Collection: "inspections", ID: id, Set: map[string]any{"title": title}}
}

// createAndErase makes two records in one edit. It overwrites one of them, perhaps moves it, erases it, and then edits it late.
func (s *site) createAndErase(name, home, away string, moves bool) (err error) {
	gone, kept := "gone-"+name+".", "kept-"+name+"."
	steps := []func() error{
		func() error {
			return s.edit(home, "a"+name, "", titled("create", "x"+name, gone), titled("create", "y"+name, kept))
		},
		func() error { return s.edit(home, "b"+name, "", titled("update", "x"+name, "Second "+gone)) },
		func() (err error) {
			if moves {
				_, err = s.Move(s.ctx, home, "inspections", "x"+name, 1, away)
			}
			return err
		},
		func() error {
			_, err := s.EraseRecord(s.ctx, home, "inspections", "x"+name, 1, model.Erase{})
			return err
		},
		func() error {
			return s.edit(home, "c"+name, lens.RecordErased, titled("create", "x"+name, "Late "+gone))
		},
	}
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i]()
	}
	return err
}

func TestErasuresSurviveNodesThatFail(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 2, Migrations: migrations, Args: []string{"--erase-within", "4s"}})
	spaces := []string{"north:a", "south:b", "east:c"}
	var mu sync.Mutex
	var kept []string
	var over atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer over.Store(true)
	for w := range spaces {
		writers.Go(func() {
			own := *s
			own.Client = &admin.Client{URLs: slices.Concat(s.URLs[w:], s.URLs[:w]), Patience: patience}
			for i := 0; !over.Load(); i++ {
				name := fmt.Sprint(w, "n", i)
				if err := own.createAndErase(name, spaces[w], spaces[(w+1)%len(spaces)], i%2 == 1); err != nil {
					t.Error(name, err)
					return
				}
				mu.Lock()
				kept = append(kept, "kept-"+name+".")
				mu.Unlock()
			}
		})
	}
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(kept)
	}
	goOn := func() {
		for goal := count() + 6; count() < goal && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for fault := range *erasureFaults {
		goOn()
		victim := s.local.Nodes[fault%3]
		if s.check(victim.Kill()); fault%2 == 1 {
			s.empty(victim)
		}
		goOn()
		s.up(victim)
		s.await("all replicas to be back", settled)
	}
	for shard := range uint32(2) { // a shard that has handed a space over must not keep what is erased in it later
		s.check(s.SplitShard(s.ctx, shard))
		s.await("the split to end", func(status cluster.Status) bool { return status.Settled && status.Shards == 3+int(shard) })
	}
	over.Store(true)
	writers.Wait()
	t.Logf("%d erasures", len(kept))
	for _, mark := range kept[:6] {
		name := strings.Trim(strings.TrimPrefix(mark, "kept"), "-.")
		must.Get(s.EraseRecord(s.ctx, spaces[name[0]-'0'], "inspections", "y"+name, 1, model.Erase{}))
	}
	kept = kept[6:]
	slices.Sort(kept)
	s.holdOnly(kept)
	var shown []string
	for _, space := range spaces {
		for _, record := range must.Get(s.AllRecords(s.ctx, space, "inspections", 5)) {
			shown = append(shown, record["title"].(string))
		}
	}
	if slices.Sort(shown); !slices.Equal(shown, kept) {
		t.Errorf("the spaces show %v, and should show %v", shown, kept)
	}
}

func TestErasuresAreAppliedAgainAfterARestore(t *testing.T) {
	t.Parallel()
	first, dir := start(t, local.Config{Shards: 2, Migrations: migrations}), t.TempDir()
	run := func(s *site, args ...string) string {
		t.Helper()
		out, err := exec.CommandContext(s.ctx, localtest.Binary(t), append(args, "--url", s.URLs[0])...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return string(out)
	}
	first.check(first.edit(crew, "ana", "", titled("create", "old", "gone-old."), titled("create", "other", "kept-other.")))
	run(first, "backup", filepath.Join(dir, "backup"))
	first.check(first.edit(crew, "bo", "", titled("create", "new", "gone-new.")))
	must.Get(first.Move(first.ctx, crew, "inspections", "old", 1, "south:crew"))
	run(first, "erase", "record", "south:crew", "inspections", "old", "--version", "5")
	run(first, "erase", "record", crew, "inspections", "new", "--version", "5")
	list := filepath.Join(t.TempDir(), "erasures.ndjson") // a restore would find it beside the backup
	first.check(os.WriteFile(list, []byte(run(first, "erase", "list")), 0o600))
	first.check(first.local.Kill())
	first.check(os.RemoveAll(filepath.Join(filepath.Dir(first.local.Nodes[0].Dir), "files"))) // and in the file store

	second := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
	if out := run(second, "restore", filepath.Join(dir, "backup")); !strings.Contains(out, "shapeshift erase again FILE") {
		t.Errorf("a restore says only %s", out)
	}
	second.holdOnly([]string{"gone-old.", "kept-other."})
	run(second, "erase", "again", list)
	second.check(second.edit(crew, "bo", lens.RecordErased, titled("create", "new", "gone-new.")))
	second.holdOnly([]string{"kept-other."})

	// A backup of a space that has had erasures is sound too.
	run(second, "backup", filepath.Join(dir, "later"))
	run(second, "restore", "--check", filepath.Join(dir, "later"))
}

func TestARestoreErasesWhatALaterBackupBesideItHasErased(t *testing.T) {
	t.Parallel()
	first, dir := start(t, local.Config{Shards: 2, Migrations: migrations}), t.TempDir()
	run := func(s *site, args ...string) {
		t.Helper()
		if out, err := exec.CommandContext(s.ctx, localtest.Binary(t), append(args, "--url", s.URLs[0])...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	first.check(first.edit(crew, "ana", "", titled("create", "old", "gone-old."), titled("create", "other", "kept-other.")))
	run(first, "backup", filepath.Join(dir, "monday"))
	must.Get(first.Move(first.ctx, crew, "inspections", "old", 1, "south:crew"))
	run(first, "erase", "record", crew, "inspections", "old", "--version", "5")
	run(first, "backup", filepath.Join(dir, "tuesday"))

	second := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
	run(second, "restore", filepath.Join(dir, "monday"))
	second.holdOnly([]string{"kept-other."})
}

// command runs the binary against the site, and returns what it prints. An error has that too.
// As an operator would, it repeats a command that says that a stalled node has kept it from finishing.
func (s *site) command(args ...string) (string, error) {
	for deadline := time.Now().Add(patience); ; {
		out, err := exec.CommandContext(s.ctx, localtest.Binary(s.t), append(args, "--url", s.URLs[0])...).CombinedOutput()
		if err == nil {
			return string(out), nil
		} else if !strings.Contains(string(out), "is safe to send again") || time.Now().After(deadline) {
			return string(out), fmt.Errorf("%w: %s", err, out)
		}
	}
}

func TestErasingAgainTakesNoChildThatTheListLacks(t *testing.T) {
	t.Parallel()
	first, dir := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	photo := func(op, id, job string, set map[string]any) lens.NamedOp {
		return lens.NamedOp{Op: op, Collection: "inspections.photos", ID: id, Parent: job, Set: set}
	}
	first.check(first.edit(crew, "ana", "", titled("create", "wrong", "gone-wrong."), titled("create", "right", "kept-right."), titled("create", "whole", "gone-whole."),
		photo("create", "spared", "wrong", map[string]any{"url": "kept-photo."}), photo("create", "listed", "whole", map[string]any{"url": "gone-photo."})))
	must.Get(first.command("backup", filepath.Join(dir, "backup")))
	first.check(first.edit(crew, "bo", "", photo("update", "spared", "right", nil)))
	for _, id := range []string{"wrong", "whole"} {
		must.Get(first.command("erase", "record", crew, "inspections", id, "--version", "5"))
	}
	list := filepath.Join(t.TempDir(), "erasures.ndjson") // a restore would find it beside the backup
	first.check(os.WriteFile(list, []byte(must.Get(first.command("erase", "list"))), 0o600))

	second := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
	must.Do(t, os.RemoveAll(must.Get(backup.Open(filepath.Join(dir, "backup"))).FileStore)) // or the restore would find the erasures there
	must.Get(second.command("restore", filepath.Join(dir, "backup")))
	if out, err := second.command("erase", "again", list); err == nil || !strings.Contains(out, `"spared"`) || !strings.Contains(out, "2 of 3") {
		t.Fatalf("got %v: %s", err, out)
	}
	second.check(second.edit(crew, "bo", "", photo("update", "spared", "right", nil)))
	must.Get(second.command("erase", "again", list))
	second.holdOnly([]string{"kept-photo.", "kept-right."})

	// Nor does a restore that finds the list.
	must.Do(t, os.Rename(list, filepath.Join(dir, "erasures.ndjson")))
	third := start(t, local.Config{Shards: 1})
	out, err := third.command("restore", filepath.Join(dir, "backup"))
	if left := must.Get(third.command("export")); err == nil || !strings.Contains(out, `"spared"`) || !strings.Contains(left, "kept-photo.") || strings.Contains(left, "gone-photo.") {
		t.Errorf("got %v: %s\nwhich left %s", err, out, left)
	}
}

func TestErasingAgainTakesNoItemThatWasGivenAway(t *testing.T) {
	t.Parallel()
	dir, versions := t.TempDir(), t.TempDir()
	for i, step := range []string{`{create: jobs, fields: {photos: {type: array, of: {url: string}}}}`, `{extract: jobs.photos, into: photos, parent: job}`} {
		must.Do(t, os.WriteFile(filepath.Join(versions, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	write := func(s *site, writer string, ops ...lens.NamedOp) {
		verdicts := must.Get(s.Submit(s.ctx, crew, model.Edits{Version: 2, Writer: writer, Edits: []model.Edit{{Seq: 1, Ops: ops}}}))
		if verdicts[0].Code != "" {
			t.Fatalf("got %+v", verdicts)
		}
	}
	photo := func(op, id string, set map[string]any) lens.NamedOp {
		return lens.NamedOp{Op: op, Collection: "photos", ID: id, Set: set}
	}
	job := func(id string) lens.NamedOp { return lens.NamedOp{Op: "create", Collection: "jobs", ID: id} }
	first, give := start(t, local.Config{Shards: 1, Migrations: versions}), photo("update", "spared", map[string]any{"job": "right"})
	write(first, "ana", job("wrong"), job("right"),
		photo("create", "spared", map[string]any{"job": "wrong", "url": "kept-photo."}), photo("create", "other", map[string]any{"job": "wrong", "url": "gone-photo."}))
	must.Get(first.command("backup", filepath.Join(dir, "backup")))
	write(first, "bo", give)
	must.Get(first.command("erase", "record", crew, "jobs", "wrong", "--version", "2"))
	list := filepath.Join(t.TempDir(), "erasures.ndjson") // a restore would find it beside the backup
	first.check(os.WriteFile(list, []byte(must.Get(first.command("erase", "list"))), 0o600))

	second := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
	must.Do(t, os.RemoveAll(must.Get(backup.Open(filepath.Join(dir, "backup"))).FileStore)) // or the restore would find the erasures there
	must.Get(second.command("restore", filepath.Join(dir, "backup")))
	if out, err := second.command("erase", "again", list); err == nil || !strings.Contains(out, `"spared"`) {
		t.Fatalf("got %v: %s", err, out)
	}
	write(second, "bo", give)
	must.Get(second.command("erase", "again", list))
	second.holdOnly([]string{"kept-photo."})
}
