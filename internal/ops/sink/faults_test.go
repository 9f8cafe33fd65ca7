package sink_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
)

// Most records are written once, so no later edit would hide the loss of one. A trigger counts the
// inserts of each, and refuses to take a rising counter back. It also slows commits, so that kills land inside them.
const watch = `
	CREATE TABLE inserts (space text, id text, PRIMARY KEY (space, id));
	CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF TG_OP = 'INSERT' THEN INSERT INTO public.inserts VALUES (NEW.space, NEW.id);
		ELSIF NEW.id = 'counter' AND NEW.depth_cm <= OLD.depth_cm THEN INSERT INTO public.inserts VALUES (NULL, 'the counter did not rise');
		END IF;
		PERFORM pg_sleep(0.001);
		RETURN NULL;
	END $$;
	CREATE TRIGGER watch AFTER INSERT OR UPDATE ON v5.inspections FOR EACH ROW EXECUTE FUNCTION watch()`

func TestKillsUnderLoadLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	server := must.Get(postgres.Start())
	t.Cleanup(func() { _ = server.Close() })
	cluster := localtest.Start(t, local.Config{Binary: localtest.Binary(t), Nodes: 3, Shards: 3, Migrations: fernhollow + "migrations"})
	o := &office{T: t, client: &admin.Client{URLs: cluster.URLs(), Patience: patience}, url: must.Get(server.NewDatabase(t.Context()))}

	var process *exec.Cmd
	var output strings.Builder
	start := func() {
		process = exec.Command(localtest.Binary(t), "sink", "postgres", "--version", "5", "--schema", "v5", "--to", o.url, "--url", strings.Join(cluster.URLs(), ","))
		process.Stderr = &output
		o.check(process.Start())
	}
	kill := func() {
		_ = process.Process.Kill()
		if _ = process.Wait(); process.ProcessState.Exited() {
			t.Error("the sink had given up")
		}
	}
	start()
	defer func() { kill(); t.Log(output.String()) }()
	o.agree("", 5)
	conn := must.Get(pgx.Connect(t.Context(), o.url))
	must.Get(conn.Exec(t.Context(), watch))
	o.check(conn.Close(t.Context()))

	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer func() { stopLoad(); load.Wait() }()
	var rounds atomic.Int64
	for crew := range 6 {
		load.Go(func() {
			space := fmt.Sprintf("crew-%d:a", crew)
			for n := 1; pause.For(ctx, 50*time.Millisecond); n++ {
				o.write(space, 1, append(inspections(fmt.Sprint(n, "-"), 4),
					inspection("create", "counter", fields{"title": "Counter", "depth_cm": n}),
					inspection("delete", fmt.Sprint(n-7, "-0"), nil))...)
				rounds.Add(1)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 1))
	awaitLoad := func() {
		for goal := rounds.Load() + 30 + random.Int64N(50); rounds.Load() < goal; {
			time.Sleep(5 * time.Millisecond)
		}
	}
	for turn := range 9 {
		switch awaitLoad(); turn % 3 {
		case 0:
			kill()
			start()
		case 1:
			o.check(server.Kill())
			o.check(server.Restart())
		case 2:
			victim := cluster.Nodes[turn/3]
			o.check(victim.Kill())
			awaitLoad()
			o.check(victim.Start())
			o.check(victim.WaitReady(t.Context()))
		}
		if turn == 3 {
			o.check(o.client.SplitShard(t.Context(), 0))
		}
	}
	stopLoad()
	load.Wait()
	t.Logf("%d records after %d edits", o.agree("", 5), 6*rounds.Load())
}
