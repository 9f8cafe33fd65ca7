package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestANodeSendsDevicesAwayBeforeItRunsOutOfFiles(t *testing.T) {
	t.Parallel()
	const files = 256
	limited := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", files, localtest.Binary(t))
	must.Get(0, os.WriteFile(limited, []byte(script), 0o755))
	s := start(t, local.Config{Binary: limited, Shards: 1, Migrations: migrations})

	app, welcomed := must.Get(migration.Catalog(migrations)).Version(1), 0
	for i := range files {
		socket, _, err := websocket.Dial(s.ctx, s.URLs[0]+wire.Path, nil)
		s.check(err)
		defer socket.CloseNow()
		s.check(socket.Write(s.ctx, websocket.MessageBinary, wire.AppendFrame(nil, &wire.Hello{
			Protocol: wire.Protocol, Author: fmt.Sprint(i), Level: expr.Level, Version: 1, Fingerprint: app.Fingerprint,
		})))
		_, message, err := socket.Read(s.ctx)
		s.check(err)
		answer, _, _ := wire.NextFrame(string(message))
		if _, ok := answer.(*wire.Welcome); ok {
			welcomed++
		} else if refusal, ok := answer.(*wire.Close); !ok || refusal.Cause != wire.Busy {
			t.Fatalf("device %d got %v", i, answer)
		} else {
			s.check(socket.CloseNow())
		}
	}
	if welcomed < files/4 || welcomed > files/2 {
		t.Errorf("%d devices were welcomed by a node with %d files", welcomed, files)
	}
	s.write("ana", 1)
}
