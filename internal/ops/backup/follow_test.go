package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

var (
	keepAll    = backup.Retention{Keep: time.Hour, EraseWithin: time.Hour}
	keepLatest = backup.Retention{}

	// newDestination gives a bucket instead under `make test-s3`.
	newDestination = func(t *testing.T) string { return filepath.Join(t.TempDir(), "current") }
)

func (s *site) follower(destination string, keep backup.Retention) *backup.Follower {
	return must.Get(backup.NewFollower(s.ctx, s.Client, destination, keep, func(err error) { s.t.Log(err) }))
}

// round adds a restore point, and returns the time that names it.
func (s *site) round(f *backup.Follower) string {
	s.t.Helper()
	report, err := f.Round(s.ctx)
	for ; err != nil && pause.For(s.ctx, 200*time.Millisecond); report, err = f.Round(s.ctx) {
		s.t.Log(err) // a split or an election may fail a round, as it would for the command
	}
	must.Do(s.t, err)
	return report.Latest.Finished.Format(backup.TimeLayout)
}

// points returns every restore point as a backup that has been checked.
func (s *site) points(destination string) (all []*backup.Backup) {
	archive := must.Get(backup.OpenArchive(destination))
	for _, p := range must.Get(archive.Points(s.ctx, func(err error) { s.t.Error(err) })) {
		b := must.Get(archive.Extract(s.ctx, p, s.t.TempDir(), quiet))
		must.Do(s.t, b.Verify(s.ctx, quiet))
		all = append(all, b)
	}
	return all
}

func (s *site) objects(destination string) []string {
	return must.Get(must.Get(filestore.OpenStore(destination)).List(s.ctx, "objects"))
}

// via returns the site as seen through a proxy, which calls before with each request.
func (s *site) via(before func(*http.Request)) *site {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(s.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(r)
		proxy.ServeHTTP(w, r)
	}))
	s.t.Cleanup(server.Close)
	return &site{&admin.Client{URLs: []string{server.URL}, Patience: patience}, s.t, s.ctx, s.cluster}
}

func restoredFrom(t *testing.T, destination string, args ...string) *site {
	t.Helper()
	fresh := start(t, local.Config{Shards: 2})
	fresh.run(true, "Restored backup", append([]string{"restore", destination}, args...)...)
	return fresh
}

func filesIn(dir string) map[string]string {
	all := map[string]string{}
	must.Get(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			all[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return all
}

func TestAFollowerRestoresEachMomentAcrossVersionsAMoveASplitAndAFailure(t *testing.T) {
	t.Parallel()
	old, destination := start(t, local.Config{Nodes: 3, Shards: 2, Migrations: migrations}), newDestination(t)
	f, spaces, wants := old.follower(destination, keepAll), oneOnEachShard(2, "crew"), map[string]map[string]string{}
	for _, change := range []func(){
		func() { old.storyWithPhoto(spaces[0]) },
		func() {
			must.Get(old.Publish(old.ctx, model.File{Name: "006-depot.yaml", Source: "version: 6\nsteps:\n  - add: inspections.depot\n    type: string\n"}))
			must.Get(old.Submit(old.ctx, spaces[0], model.Edits{Version: 6, Writer: "cy", Edits: []model.Edit{edit(1, "update", "late", fields{"depot": "Leeds"})}}))
			must.Get(old.Move(old.ctx, spaces[0], "inspections", "late", 1, spaces[1]))
		},
		func() {
			must.Do(t, old.SplitShard(old.ctx, 0))
			must.Do(t, old.cluster.Nodes[0].Kill())
			old.write(spaces[0], "di", edit(1, "update", "late", fields{"notes": "forwarded"}))
		},
	} {
		change()
		wants[old.round(f)] = old.shown(spaces)
	}
	for at, want := range wants {
		fresh := restoredFrom(t, destination, "--at", at)
		if got := fresh.shown(spaces); !reflect.DeepEqual(got, want) {
			t.Errorf("at %s:\ngot  %v\nwant %v", at, got, want)
		}
		must.Get(admin.Get[string](fresh.ctx, fresh.Client, photoPath(spaces[0])))
	}
}

// shown returns the records of some spaces at the first version and at the latest.
func (s *site) shown(spaces []string) map[string]string {
	all := map[string]string{}
	for _, version := range []uint32{1, uint32(len(must.Get(s.Catalog(s.ctx)).Entries))} {
		for _, space := range spaces {
			all[fmt.Sprint(space, " at ", version)] = fmt.Sprint(must.Get(s.AllRecords(s.ctx, space, "inspections", version)))
		}
	}
	return all
}

// withBulk returns a cluster of a few megabytes that do not compress well, and a photo.
func withBulk(t *testing.T) *site {
	t.Parallel()
	s, dice, noise := start(t, local.Config{Shards: 1, Migrations: migrations}), rand.NewChaCha8([32]byte{}), make([]byte, 500)
	var bulk []model.Edit
	for i := range 3000 {
		must.Get(dice.Read(noise))
		bulk = append(bulk, edit(i+1, "create", fmt.Sprint(i), fields{"title": fmt.Sprintf("%x", noise)}))
	}
	s.write("bulk:all", "loader", bulk...)
	s.storyWithPhoto(crew)
	return s
}

func TestAFollowerThatResumesSendsOnlyWhatIsNewAndItsStorageIsBounded(t *testing.T) {
	var downloads atomic.Int64
	s, destination := withBulk(t).via(func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/backup/files/") {
			downloads.Add(1)
		}
	}), newDestination(t)
	whole := must.Get(s.follower(destination, keepLatest).Round(s.ctx)).Sent
	// The node may still be making checkpoints of the bulk, which are new too.
	for seq, sent := 1, whole; sent > whole/4; seq++ {
		s.write(crew, "cy", edit(seq, "update", "a", fields{"notes": fmt.Sprint(seq)}))
		sent = must.Get(s.follower(destination, keepLatest).Round(s.ctx)).Sent
	}
	if downloads.Load() != 1 {
		t.Errorf("the photo was read %d times", downloads.Load())
	}
	if points := s.points(destination); len(points) != 1 {
		t.Fatalf("%d points are kept", len(points))
	}
	// Nothing is stored that the one point does not name.
	named := fmt.Sprint(must.Get(must.Get(backup.OpenArchive(destination)).Points(s.ctx, nil))[0].Contents) + s.unpacked(destination, true)
	for _, name := range s.objects(destination) {
		if !strings.Contains(named, name) {
			t.Errorf("%s is left over", name)
		}
	}
}

// unpacked returns the bytes of all objects, or of those that list the contents of the points.
func (s *site) unpacked(destination string, onlyContents bool) string {
	store, names := must.Get(filestore.OpenStore(destination)), s.objects(destination)
	if onlyContents {
		names = nil
		for _, p := range must.Get(must.Get(backup.OpenArchive(destination)).Points(s.ctx, nil)) {
			names = append(names, p.Contents...)
		}
	}
	var all bytes.Buffer
	read := func(r io.Reader) error { _, err := all.ReadFrom(r); return err }
	for _, name := range names {
		body, _, err := store.Open(s.ctx, "objects/"+name)
		if must.Do(s.t, err); strings.HasSuffix(name, ".zst") {
			must.Do(s.t, routing.Unpack(body, read))
		} else {
			must.Do(s.t, read(body))
		}
		body.Close()
	}
	return all.String()
}

// One follower stalls in a round while the other adds points and removes all that the first meant to use. It then goes on, and finds its
// number either taken, or free again.
func TestAFollowerThatIsOvertakenDamagesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	s.storyWithPhoto(crew)
	destination, seq := newDestination(t), 0
	quick, meanwhile := s.follower(destination, keepLatest), make(chan int, 1)
	slow := s.via(func(r *http.Request) {
		if r.URL.Path == "/v1/admin/backup/0" && len(meanwhile) > 0 {
			for range <-meanwhile {
				seq++
				s.write(crew, "cy", edit(seq, "update", "a", fields{"notes": fmt.Sprint(seq)}))
				must.Get(quick.Round(s.ctx))
			}
		}
	}).follower(destination, keepLatest)
	s.round(slow)
	for rounds := 1; rounds <= 2; rounds++ {
		meanwhile <- rounds
		if _, err := slow.Round(s.ctx); strings.Contains(fmt.Sprint(err), "another follower") != (rounds == 1) {
			t.Errorf("after %d rounds of the other, it got %v", rounds, err)
		}
		if points := s.points(destination); len(points) != 1 {
			t.Errorf("%d points are kept", len(points))
		}
	}
	s.round(slow)
	restoredFrom(t, destination).holds(s.contents())
}

func TestAFollowerThatDiedBeforeItsPointLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	s, destination := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	s.storyWithPhoto(crew)
	s.round(s.follower(destination, keepAll))
	halfWritten, copied := filepath.Join(destination, "objects", ".123"), filepath.Join(destination, "objects", "1-"+photoHash)
	must.Do(t, os.Rename(filepath.Join(destination, "points", "000000000001"), halfWritten))
	s.run(false, "has no restore point", "restore", destination, "--check")

	before := must.Get(os.Stat(copied))
	s.round(s.follower(destination, keepAll))
	if _, err := os.Stat(halfWritten); err == nil || !os.SameFile(before, must.Get(os.Stat(copied))) {
		t.Errorf("the half-written file is still there (%v), or the photo was sent again", err)
	}
	s.run(true, "It has 1 files", "restore", destination, "--check")
}

func TestAFollowerReplacesWhatItsDestinationHasLost(t *testing.T) {
	t.Parallel()
	s, destination := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	s.storyWithPhoto(crew)
	f := s.follower(destination, keepAll)
	s.round(f)
	for _, pattern := range []string{"*-" + photoHash, "*.zst"} {
		paths := must.Get(filepath.Glob(filepath.Join(destination, "objects", pattern)))
		for _, path := range paths {
			must.Do(t, os.Truncate(path, 3))
		}
		s.run(false, "is damaged or missing", "restore", destination, "--check")
		for _, path := range paths {
			must.Do(t, os.Remove(path))
		}
		s.round(f)
		s.run(true, "It has 1 files", "restore", destination, "--check")
	}
	s.round(f)
	must.Do(t, os.Truncate(filepath.Join(destination, "points", "000000000004"), 3))
	s.run(true, "000000000004 is damaged", "restore", destination, "--check")
	s.round(s.follower(destination, keepLatest))
	s.points(destination)
}

func TestAFollowerRefusesBadInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	s, other := start(t, local.Config{Shards: 1, Migrations: migrations}), start(t, local.Config{Shards: 1, Migrations: migrations})
	destination, single, parent := newDestination(t), s.backUpTo(), t.TempDir()
	unused := filepath.Join(parent, "unused")
	s.round(s.follower(destination, keepAll))
	objects, before := s.objects(destination), filesIn(single)

	other.run(false, "backup of another cluster", "backup", "--follow", destination)
	empty := start(t, local.Config{Shards: 1})
	empty.run(false, "has no schema", "backup", "--follow", unused)
	for says, args := range map[string][]string{
		"is not a time":          {destination, "--at", "2020-01-01 10:00"},
		"in the future":          {destination, "--at", "2999-01-01T10:00:00Z"},
		"does not reach back to": {destination, "--at", "2020-01-01T10:00:00+01:00"},
		"--at needs a backup":    {single, "--at", "2020-01-01T10:00:00Z"},
	} {
		empty.run(false, says, append([]string{"restore"}, args...)...)
	}
	empty.run(true, "Restored backup", "restore", destination)
	empty.run(false, "another history of this cluster", "backup", "--follow", destination)
	for says, args := range map[string][]string{
		"is not empty":           {"--follow", single},
		"must be more than zero": {"--follow", unused, "--keep", "0s"},
		"--every needs --follow": {unused, "--every", "1m"},
		"either --follow or":     {"--follow", "--status", unused},
		"give a directory, or a": {"--follow", "s3://bucket"},
		"only --follow writes":   {s.URLs[0] + "/bucket"},
		"has no restore point":   {"--status", unused},
		"more than 1ns behind":   {"--status", destination, "--max-lag", "1ns"},
	} {
		s.run(false, says, append([]string{"backup"}, args...)...)
	}
	s.run(false, "directory", "backup", destination)
	s.run(true, "It has 1 restore point,", "backup", "--status", destination, "--max-lag", "1h")
	if !reflect.DeepEqual(objects, s.objects(destination)) || !reflect.DeepEqual(before, filesIn(single)) || len(must.Get(os.ReadDir(parent))) > 0 {
		t.Error("something has changed")
	}

	// The follower's URL comes to lead to another cluster.
	f := s.follower(destination, keepLatest)
	s.URLs = other.URLs
	if err := f.Run(s.ctx, time.Millisecond, func(backup.Report, error) {}); !strings.Contains(fmt.Sprint(err), "another cluster") {
		t.Errorf("it ended with %v", err)
	}
}

func TestWhichPointsAFollowerKeeps(t *testing.T) {
	minute := func(n int) time.Time { return time.Unix(int64(60*n), 0) }
	var points []backup.Point
	for i, erasures := range []uint64{0, 0, 1, 1, 2} {
		points = append(points, backup.Point{Number: uint64(i + 1), Began: minute(10 * i), Finished: minute(10*i + 1), Erasures: erasures})
	}
	for _, c := range []struct{ keep, now, oldest int }{
		{100, 41, 1}, {25, 41, 2}, {20, 41, 3}, {0, 41, 5}, {100, 69, 1}, {100, 70, 3}, {100, 90, 5}, {1, 1e6, 5},
	} {
		keep := backup.Retention{Keep: time.Duration(c.keep) * time.Minute, EraseWithin: time.Hour}
		if got := keep.Kept(points, minute(c.now))[0]; got != uint64(c.oldest) {
			t.Errorf("%+v: the oldest is %d", c, got)
		}
	}
	var many []backup.Point
	for n := 0; n <= 240; n += 20 {
		many = append(many, backup.Point{Number: uint64(n), Began: minute(n), Finished: minute(n)})
	}
	if got := (backup.Retention{Keep: 3 * time.Hour}).Kept(many, minute(240)); !reflect.DeepEqual(got, []uint64{60, 120, 180, 200, 220, 240}) {
		t.Errorf("the points of these minutes are kept: %v", got)
	}
	for _, wrong := range []int{-1e6, 1e6} { // the clock is wrong for the sixth round alone
		jumped := append(slices.Clone(many[:5]), backup.Point{Number: 100, Finished: minute(wrong)}, many[6])
		for _, points := range [][]backup.Point{jumped[:6], jumped} {
			if got := (backup.Retention{Keep: 3 * time.Hour}).Kept(points, points[len(points)-1].Finished); got[0] != 0 || !slices.Contains(got, 80) {
				t.Errorf("after a round at minute %d, the points of these minutes are kept: %v", wrong, got)
			}
		}
	}
	for n := 600; n <= 2400; n += 360 { // from now on a round begins every six hours
		many = append(many, backup.Point{Number: uint64(n), Began: minute(n), Finished: minute(n)})
	}
	if got := (backup.Retention{Keep: 12 * time.Hour}).Kept(many, minute(2400)); got[0] != 1680 {
		t.Errorf("with longer gaps, the points of these minutes are kept: %v", got)
	}
	if p := must.Get(backup.PointAt(points, minute(21).Add(-time.Second))); p.Number != 2 {
		t.Errorf("point %d may hold what came after the time", p.Number)
	}
}
