package upgrade_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
)

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

func TestUnfinishedWorkGoesOn(t *testing.T) {
	t.Chdir("../..")
	t.Setenv("SHAPESHIFT_BIN", localtest.Binary(t))
	t.Setenv("STEP", "3")
	run(t, "node", "lab/upgrade/unfinished.test.mjs")
}

func TestRecordsThatHadMovedAreFound(t *testing.T) {
	t.Chdir("../..")
	t.Setenv("SHAPESHIFT_BIN", localtest.Binary(t))
	run(t, "node", "lab/upgrade/travels.test.mjs")
}

func TestNothingIsTakenForItsLookalike(t *testing.T) {
	t.Chdir("../..")
	t.Setenv("SHAPESHIFT_BIN", localtest.Binary(t))
	run(t, "node", "lab/upgrade/lookalikes.test.mjs")
}

// unpack returns a folder with what testdata/surroundings.sh has recorded.
func unpack(t *testing.T) string {
	dir := must.EvidenceDir(t)
	run(t, "tar", "-xf", "testdata/surroundings.tar.xz", "-C", dir)
	return dir
}

func freeAddress() string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

// start runs a program until the test ends.
func start(t *testing.T, program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Stderr = t.Output()
	must.Do(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
}

// await asks a node about the space a:b, or posts to it, until its answer has some text.
func await(t *testing.T, address, route, post, want string) {
	t.Helper()
	var body []byte
	for deadline := time.Now().Add(time.Minute); !strings.Contains(string(body), want); time.Sleep(50 * time.Millisecond) {
		request := must.Get(http.NewRequest(http.MethodGet, "http://"+address+"/v1/spaces/a:b/"+route, strings.NewReader(post)))
		if post != "" {
			request.Method = http.MethodPost
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s gives %s, want %s", route, body, want)
		} else if reply, err := http.DefaultClient.Do(request); err == nil {
			body, _ = io.ReadAll(reply.Body)
			reply.Body.Close()
		}
	}
}

// checkFiles downloads the old file, and uploads a new one.
func checkFiles(t *testing.T, address string) {
	route := func(content string) string { return fmt.Sprintf("files/%x", sha256.Sum256([]byte(content))) }
	await(t, address, route("a photo"), "", "a photo")
	await(t, address, route("a plan")+"/upload", "a plan", `"ref"`)
	await(t, address, route("a plan"), "", "a plan")
}

func startDev(t *testing.T) (dir, address string) {
	dir, address = unpack(t), freeAddress()
	layout := regexp.MustCompile(`"http": ?"[^"]*"`).ReplaceAll(must.Get(os.ReadFile(dir+"/dev/cluster.json")), []byte(`"http": "`+address+`"`))
	must.Do(t, os.WriteFile(dir+"/dev/cluster.json", layout, 0o600))
	start(t, localtest.Binary(t), "dev", "--dir", dir+"/dev", "--migrations", dir+"/migrations")
	await(t, address, "records/jobs/third?version=1", "", "Third")
	return dir, address
}

func TestDevGoesOnWithItsFilesAndDrafts(t *testing.T) {
	dir, address := startDev(t)
	checkFiles(t, address)
	must.Do(t, os.WriteFile(dir+"/migrations/001.yaml", []byte("{version: 1, steps: [{create: jobs, fields: {title: string, fax: string}}]}"), 0o600))
	await(t, address, "records/jobs?version=1", "",
		`[{"fax":"0113","id":"first","title":"First"},{"fax":null,"id":"second","title":"Second"},{"fax":null,"id":"third","title":"Third"}]`)
}

func TestTheSinkGoesOnFromItsCursors(t *testing.T) {
	dir, address := startDev(t)
	server := must.Get(postgres.Start("fsync=off"))
	t.Cleanup(func() { _ = server.Close() })
	url := must.Get(server.NewDatabase(t.Context()))
	conn := must.Get(pgx.Connect(t.Context(), url))
	defer conn.Close(t.Context())
	must.Get(conn.Exec(t.Context(), string(must.Get(os.ReadFile(dir+"/sink.sql")))))
	must.Get(conn.Exec(t.Context(), "UPDATE v1.jobs SET title = 'Not copied again' WHERE id = 'first'"))

	await(t, address, "edits", `{"version": 1, "writer": "desk", "edits": [{"seq": 4, "ops": [
		{"op": "update", "collection": "jobs", "id": "second", "set": {"title": "Changed"}}]}]}`, "applied")
	run(t, localtest.Binary(t), "sink", "postgres", "--version", "1", "--schema", "v1", "--to", url, "--url", "http://"+address, "--once")
	var titles string
	must.Do(t, conn.QueryRow(t.Context(), "SELECT string_agg(title, ', ' ORDER BY id) FROM v1.jobs").Scan(&titles))
	if want := "Not copied again, Changed, Third"; titles != want {
		t.Errorf("the table has %s, want %s", titles, want)
	}
}
