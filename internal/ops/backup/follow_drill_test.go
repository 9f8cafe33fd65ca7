package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// followAndKill runs the command until it has added some points, and kills it in its next round.
func (s *site) followAndKill(destination string, points int) {
	cmd := exec.CommandContext(s.ctx, localtest.Binary(s.t),
		"backup", "--follow", destination, "--every", "1ms", "--keep", "1ms", "--json", "--url", strings.Join(s.URLs, ","))
	lines := json.NewDecoder(must.Get(cmd.StdoutPipe()))
	must.Do(s.t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for points > 0 {
		var line struct {
			LagSeconds float64
			Error      string
		}
		if must.Do(s.t, lines.Decode(&line)); line.Error == "" && line.LagSeconds > 0 {
			points--
		}
	}
}

func TestAFollowerLosesNoDevicesEditWhenEveryNodeIsDestroyedUnderLoad(t *testing.T) {
	t.Parallel()
	const devices, office = 3, "south:office"
	old, destination := start(t, local.Config{Nodes: 3, Shards: 3, Migrations: migrations}), newDestination(t)
	load, stop := context.WithCancel(old.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var acknowledged [devices + 1]atomic.Int64
	keepWriting := func(writer int, write func(n int) error) {
		writers.Go(func() {
			for n := 1; pause.For(load, 5*time.Millisecond) && write(n) == nil; n++ {
				acknowledged[writer].Add(1)
			}
		})
	}
	awaitMore := func() {
		for i := range acknowledged {
			for want := acknowledged[i].Load() + 5; acknowledged[i].Load() < want; {
				if !pause.For(old.ctx, time.Millisecond) {
					t.Fatalf("writer %d has stopped", i)
				}
			}
		}
	}
	var storages []client.Storage
	var tablets []*client.Client
	for i := range devices {
		storages = append(storages, client.NewMemory())
		tablet := old.tabletAt(uint32(1+2*i), storages[i])
		tablets = append(tablets, tablet)
		tablet.Connect()
		keepWriting(i, func(n int) error {
			must.Get(tablet.Space(crew).Create("inspections", fmt.Sprint(i, "-", n), fields{"title": "begun"}))
			must.Get(tablet.Space(crew).Update("inspections", fmt.Sprint(i, "-", n), fields{"title": "done"}))
			return tablet.Sync(load)
		})
	}
	post := func(ctx context.Context, s *site, n int) error {
		_, err := s.Submit(ctx, office, model.Edits{Version: 1, Writer: "office", Edits: []model.Edit{edit(n, "create", fmt.Sprint(n), fields{"title": "t"})}})
		return err
	}
	var posted []time.Time
	keepWriting(devices, func(n int) error {
		err := post(load, old, n)
		if err == nil {
			posted = append(posted, time.Now())
		}
		return err
	})

	awaitMore()
	old.followAndKill(destination, 2)
	must.Do(t, old.cluster.Nodes[0].Kill())
	old.followAndKill(destination, 2)
	awaitMore()
	old.destroy()
	stop()
	writers.Wait()

	fresh := start(t, local.Config{Shards: 2})
	said, err := exec.CommandContext(fresh.ctx, localtest.Binary(t), "restore", destination, "--url", fresh.URLs[0]).CombinedOutput()
	told := regexp.MustCompile(`acknowledged before (\S+) is back.*\n.*may be lost.*HTTP edits`).FindSubmatch(said)
	if err != nil || told == nil {
		t.Fatalf("the restore gave %v, and said:\n%s", err, said)
	}
	backedUp := len(must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1)))
	for i, storage := range storages {
		must.Do(t, tablets[i].Close())
		tablet := fresh.tabletAt(uint32(1+2*i), storage)
		if fresh.sync(tablet); len(tablet.Rejected())+len(tablet.Conflicts()) > 0 {
			t.Errorf("device %d has the rejected edits %v and the conflicts %v", i, tablet.Rejected(), tablet.Conflicts())
		}
	}
	found, total := map[any]any{}, 0
	for _, record := range must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1)) {
		found[record["id"]] = record["title"]
	}
	for i := range devices {
		for n := range acknowledged[i].Load() {
			if total++; found[fmt.Sprint(i, "-", n+1)] != "done" {
				t.Errorf("record %d of device %d is %v", n+1, i, found[fmt.Sprint(i, "-", n+1)])
			}
		}
	}
	kept := len(must.Get(fresh.AllRecords(fresh.ctx, office, "inspections", 1)))
	t.Logf("the backup had %d of the devices' %d records, and %d of %d HTTP edits", backedUp, total, kept, len(posted))
	if backedUp >= total || kept >= len(posted) {
		t.Fatal("the backup lacked nothing, so the drill shows nothing")
	}
	if promised := must.Get(time.Parse(time.RFC3339, string(told[1]))); posted[kept].Before(promised) {
		t.Errorf("an HTTP edit of %v is lost, and the operator was told that all before %v is back", posted[kept], promised)
	}
	if err := post(fresh.ctx, fresh, len(posted)+1); !admin.Is(err, model.Gap) {
		t.Errorf("the HTTP writer is not told of its lost edits, and gets %v", err)
	}
}
