//go:build surroundings

package surroundings_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/sink/sinktest"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// startProgram runs a server until the test ends, as nobody if we are root. It is given a folder and a port, and returns its address.
func startProgram(t *testing.T, configure func(dir string, port int) (config string, command []string)) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	address, dir := listener.Addr().(*net.TCPAddr), must.Get(os.MkdirTemp("", "shapeshift-surroundings-"))
	must.Do(t, listener.Close())
	config, command := configure(dir, address.Port)
	must.Do(t, os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o644))
	cmd, said := exec.Command(command[0], command[1:]...), new(strings.Builder)
	if cmd.Dir, cmd.Stderr = dir, said; os.Geteuid() == 0 {
		must.Do(t, os.Chown(dir, 65534, 65534))
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	}
	must.Do(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if _ = cmd.Wait(); t.Failed() {
			t.Log(said)
		}
		must.Do(t, os.RemoveAll(dir))
	})
	eventually(t, func() error {
		conn, err := net.Dial("tcp", address.String())
		if err == nil {
			conn.Close()
		}
		return err
	})
	return address.String()
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; pause.For(t.Context(), 50*time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// startProxy runs nginx with the locations of deploy/README.md, and otherwise its defaults.
func startProxy(t *testing.T, upstream string) string {
	return "http://" + startProgram(t, func(dir string, port int) (string, []string) {
		return fmt.Sprintf(`daemon off; pid pid; events {}
			http {
				access_log off; client_body_temp_path body; proxy_temp_path proxy;
				fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
				server {
					listen 127.0.0.1:%d;
					location / { proxy_pass %s; }
					location ~ ^/v1/(sync|files)$ {
						proxy_pass %[2]s;
						proxy_http_version 1.1;
						proxy_set_header Upgrade $http_upgrade;
						proxy_set_header Connection upgrade;
					}
				}
			}`, port, upstream), []string{"nginx", "-p", dir, "-c", "config", "-e", "stderr"}
	})
}

func TestAnIdleDeviceAndAnIdleFeedOutlastTheProxysTimeout(t *testing.T) {
	t.Parallel()
	const proxyTimeout = time.Minute
	s := newSite(t, localtest.Binary(t), 1)
	s.fill(100, "")
	catalog := must.Get(schema.Replay(must.Get(s.direct.Catalog(t.Context())).Entries))
	device := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{s.url}}, Bundle: catalog.Bundle(1), Storage: client.NewMemory(), Spaces: []string{"north:a"},
	}))
	defer device.Close()
	must.Do(t, device.Sync(t.Context()))
	arrived := make(chan bool, 2)
	for _, format := range []string{"text/event-stream", "application/x-ndjson"} {
		request := must.Get(http.NewRequest(http.MethodGet, s.url+"/v1/spaces/north:a/changes?version=1", nil))
		request.Header.Set("Accept", format)
		feed := must.Get(http.DefaultClient.Do(request))
		defer feed.Body.Close()
		go func() {
			lines := bufio.NewScanner(feed.Body)
			for lines.Buffer(nil, 1<<20); lines.Scan() && !strings.Contains(lines.Text(), "after the quiet"); {
			}
			arrived <- strings.Contains(lines.Text(), "after the quiet")
		}()
	}
	pause.For(t.Context(), proxyTimeout+10*time.Second)
	s.write("late", "after the quiet")
	must.Do(t, device.Sync(t.Context()))
	if first, second := <-arrived, <-arrived; !first || !second || s.sockets.Load() != 1 {
		t.Errorf("the feed ended, or the device connected more than once: %d times", s.sockets.Load())
	}
}

func (s *site) write(id, notes string) {
	op := lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"notes": notes}}
	must.Get(s.direct.Submit(s.Context(), "north:a", model.Edits{Version: 1, Writer: id, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}))
}

// startPool returns the URLs of a new database, and of PgBouncer with two connections to it.
func startPool(t *testing.T, mode string) (direct, pooled string) {
	server := must.Get(postgres.Start("fsync=off", "statement_timeout=30s"))
	t.Cleanup(func() { _ = server.Close() })
	direct = must.Get(server.NewDatabase(t.Context()))
	at := must.Get(url.Parse(direct))
	return direct, "postgres://postgres@" + startProgram(t, func(_ string, port int) (string, []string) {
		return fmt.Sprintf("[databases]\noffice = host=%s dbname=%s user=postgres\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\n"+
			"unix_socket_dir =\nauth_type = any\npool_mode = %s\ndefault_pool_size = 2\n", at.Query().Get("host"), at.Path[1:], port, mode), []string{"pgbouncer", "config"}
	}) + "/office?sslmode=disable"
}

func TestASinkSaysThatAPoolOfSessionsIsTooSmall(t *testing.T) {
	t.Parallel()
	_, pooled := startPool(t, "session")
	s := newSite(t, localtest.Binary(t), 1)
	s.fill(100, "")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	sink := exec.CommandContext(ctx, s.binary, "sink", "postgres", "--version", "1", "--to", pooled, "--url", s.url)
	lines := bufio.NewScanner(must.Get(sink.StderrPipe()))
	must.Do(t, sink.Start())
	defer sink.Wait()
	defer cancel()
	for !strings.Contains(lines.Text(), "in session mode") {
		if !lines.Scan() {
			t.Fatal("it has not named the cause")
		}
	}
}

func TestASinkAndAQueryWorkThroughPgBouncerAndLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	binary := localtest.Binary(t)
	direct, pooled := startPool(t, "transaction")
	s := newSite(t, binary, 1)
	s.fill(100, "")
	s.dropEvery.Store(3)
	agree := func() error {
		_, err := sinktest.Compare(t.Context(), s.direct, 1, "", direct, "public")
		return err
	}

	sink := []string{"sink", "postgres", "--version", "1", "--to", pooled}
	killed := exec.Command(binary, append(sink, "--url", s.url)...)
	must.Do(t, killed.Start())
	defer killed.Process.Kill()
	eventually(t, agree)
	s.write("second", "while it follows")
	eventually(t, agree)
	must.Do(t, killed.Process.Kill())
	_ = killed.Wait()
	s.write("third", "after it was killed")
	s.run(append(sink, "--once")...)
	must.Do(t, agree())
	for range 2 {
		s.run("import", "--from", pooled, "--query", "SELECT id, notes FROM jobs", "--version", "1", "--collection", "jobs", "--space", "north:b", "--twins", "new")
	}

	for range 2 { // an open transaction on each of the pool's connections
		conn := must.Get(pgx.Connect(t.Context(), pooled+"&default_query_exec_mode=simple_protocol"))
		defer conn.Close(t.Context())
		var state string
		must.Do(t, must.Get(conn.Begin(t.Context())).QueryRow(t.Context(), `SELECT concat_ws(' ', current_setting('statement_timeout'), current_setting('enable_seqscan'),
				(SELECT count(*) FROM pg_prepared_statements), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'))`).Scan(&state))
		if state != "30s on 0 0" {
			t.Errorf("another client of the pool finds the timeout, scans, statements and locks to be %q", state)
		}
	}
}
