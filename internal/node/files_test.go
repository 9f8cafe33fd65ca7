package node_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// limited returns a server that may open so many files, of which some are taken before it starts.
// Call it before t.Parallel: a script cannot run while a child that another test has just forked holds it open for writing.
func limited(t *testing.T, files, taken int) string {
	path := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/usr/bin/env bash\nulimit -n %d\n", files)
	for i := range taken {
		script += fmt.Sprintf("exec %d</dev/null\n", 20+i)
	}
	must.Do(t, os.WriteFile(path, fmt.Appendf([]byte(script), "exec %q \"$@\"\n", localtest.Binary(t)), 0o755))
	return path
}

func TestANodeSendsDevicesAwayBeforeItRunsOutOfFiles(t *testing.T) {
	const files = 256
	binary := limited(t, files, 0)
	t.Parallel()
	s := start(t, local.Config{Binary: binary, Shards: 1, Migrations: migrations})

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

// The files that are taken stand for tables and downloads beyond the disk's share.
func TestANodeThatRunsOutOfFilesClosesConnectionsAndGoesOn(t *testing.T) {
	binary := limited(t, 256, 150)
	t.Parallel()
	s := start(t, local.Config{Binary: binary, Shards: 1, Migrations: migrations, Args: []string{"--erase-within=4s"}})
	node := s.local.Nodes[0]
	s.write("ana", 1)
	var crowd []net.Conn
	for range 120 {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
		defer conn.Close()
		crowd = append(crowd, conn)
	}

	// Erasure makes the node begin a new table and a new file of its log every so often.
	writes := 0
	for _, pattern := range []string{"state/*.sst", "log/*.log"} {
		list := func() []string { return must.Get(filepath.Glob(filepath.Join(node.Dir, pattern))) }
		before := list()
		s.eventually(func() error {
			if node.Failed() {
				t.Fatal("the node has stopped")
			} else if !slices.Equal(list(), before) {
				return nil
			}
			writes++
			s.write(fmt.Sprint("bo", writes, "-"), 1)
			return errors.New("there is no new " + pattern)
		})
	}
	for _, conn := range crowd {
		s.check(conn.Close())
	}
	s.write("cy", 1)
}
