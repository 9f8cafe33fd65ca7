//go:build unix

package revocation_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

func TestANodeWhoseDiskHangsFromItsStartHearsOfEveryRevocation(t *testing.T) {
	member, dir, logger := nodetest.Start(t, 1, func(*node.Config) {})[0].Cluster, t.TempDir(), slog.New(slog.DiscardHandler)
	well, sick := revocation.Open(member, t.TempDir(), logger), revocation.Open(member, dir, logger)
	pipe := filepath.Join(dir, "revocations.json.new")
	must.Do(t, syscall.Mkfifo(pipe, 0o600)) // to open it for writing waits for a reader
	must.Get(well.Revoke(t.Context(), "ana", allow))

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	running.Go(func() { sick.Run(ctx) })
	defer func() {
		reader := must.Get(os.OpenFile(pipe, os.O_RDWR, 0))
		defer reader.Close()
		stop()
		running.Wait()
	}()
	await := func(subject string) {
		for sick.All()[subject] == 0 {
			if !pause.For(ctx, 10*time.Millisecond) {
				t.Fatalf("the node has not heard that %s is revoked", subject)
			}
		}
	}
	await("ana")
	must.Get(well.Revoke(ctx, "ben", allow))
	await("ben")
}

func allow(context.Context) error { return nil }
