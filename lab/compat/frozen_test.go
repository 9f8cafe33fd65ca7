package compat

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const otherCrew, photoBytes = "south:crew", "a photo"

// releases have a fixture each, in testdata.
var releases = []string{"0.2", "0.3", "0.4", "0.5"}

// A fixture is what a release stored and sent, and what it showed. Its folder has a node's data and files, a backup of those,
// and the store of a device on each library, with edits that the node has not had.
type fixture struct {
	dir     string
	Reads   map[string]any // the node's answers, by path
	Devices map[string]*frozenDevice
}

// A frozenDevice is what happened with one library. The device showed its store offline, and returned as version 2 of its app.
// Then a new device downloaded the space.
type frozenDevice struct {
	Offline          shown
	Return, Download connection
}

type connection struct {
	Frames []sent
	Shown  shown
}

func TestFrozen(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			archive := "testdata/" + release + ".tar.gz"
			if release == *freezeAs {
				freeze(t, archive)
			}
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("This build does not understand what release %[1]s stored or sent. If CHANGELOG.md says that %[1]s is not released yet, "+
						"and you meant to change its formats, run `make freeze`. Once it is released, mend the build instead.", release)
				}
			})
			f := fixture{dir: t.TempDir()}
			run(t, "tar", "-xzf", archive, "-C", f.dir)
			must.Do(t, json.Unmarshal(must.Get(os.ReadFile(f.dir+"/expected.json")), &f))
			for name, test := range map[string]func(fixture, *testing.T){
				"data directory": fixture.openDirectory, "backup": fixture.restoreBackup,
				"what devices sent": fixture.replayToServer, "stores, and what the server sent": fixture.replayToDevices,
			} {
				t.Run(name, func(t *testing.T) {
					defer func() { // so that the advice above is still given
						if failure := recover(); failure != nil {
							t.Error(failure)
						}
					}()
					test(f.copy(t), t)
				})
			}
		})
	}
}

func (f fixture) copy(t *testing.T) fixture {
	from := os.DirFS(f.dir)
	f.dir = t.TempDir()
	must.Do(t, os.CopyFS(f.dir, from))
	return f
}

func (f fixture) device(library string, version uint32) device {
	return device{library, filepath.Join(f.dir, library+".store"), version}
}

func newDevice(t *testing.T, library string) device {
	return fixture{dir: t.TempDir()}.device(library, 2)
}

func (f fixture) openDirectory(t *testing.T) { f.checkNode(t, startNode(t, f.dir)) }

func (f fixture) restoreBackup(t *testing.T) {
	n := startNode(t, t.TempDir())
	run(t, n.binary, "restore", f.dir+"/backup", "--url", n.URL, "--keep-tokens")
	f.checkNode(t, n)
}

// checkNode checks that a node has the fixture's data, and takes its devices' queues.
func (f fixture) checkNode(t *testing.T, n node) {
	for path, got := range n.read(t) {
		wantAll(t, path, got, f.Reads[path])
	}
	photo := must.Get(n.api.Do(t.Context(), "GET", fmt.Sprintf("/v1/spaces/%s/files/%x", crew, sha256.Sum256([]byte(photoBytes))), nil))
	defer photo.Body.Close()
	wantAll(t, "the photo", string(must.Get(io.ReadAll(photo.Body))), photoBytes)
	for i, library := range libraries {
		want := f.Devices[library].Return.Shown
		// Each queue types a figure over the same hours. Before release 0.5 the second had no conflict for that.
		if race := "valve hours"; i > 0 && !slices.Contains(want.Conflicts, race) {
			want.Conflicts = append([]string{race}, want.Conflicts...)
		}
		wantAll(t, library, f.device(library, 2).launch(t, n.URL, nil), want)
	}
}

func (f fixture) replayToServer(t *testing.T) {
	n := startNode(t, f.dir)
	for _, library := range libraries {
		for _, c := range []connection{f.Devices[library].Return, f.Devices[library].Download} {
			socket, _, err := websocket.Dial(t.Context(), n.URL+wire.Path, nil)
			must.Do(t, err)
			defer socket.CloseNow()
			must.Do(t, replay(t.Context(), socket, c.Frames, false))
			wantAll(t, library, must.Get(n.api.AllRecords(t.Context(), crew, "jobs", 2)), c.Shown.Jobs)
		}
	}
}

func (f fixture) replayToDevices(t *testing.T) {
	for library, frozen := range f.Devices {
		wantAll(t, library+" offline", f.copy(t).device(library, 1).launch(t, "", nil), frozen.Offline)
		for d, c := range map[device]connection{f.device(library, 2): frozen.Return, newDevice(t, library): frozen.Download} {
			withSocket(func(url string) { wantAll(t, library, d.launch(t, url, nil), c.Shown) }, func(socket *websocket.Conn) {
				// The device hangs up once it has synced, and is judged by what it shows.
				for err := replay(t.Context(), socket, c.Frames, true); err == nil; {
					err = hear(t.Context(), socket, map[string]int{})
				}
			})
		}
	}
}

type node struct {
	*local.Node
	api    *admin.Client
	binary string
}

// startNode starts a node on the data in a fixture's folder. Nothing there expires, however old the fixture is.
func startNode(t *testing.T, dir string, args ...string) node {
	args = append(args, "--data", dir+"/data", "--files", dir+"/files", "--retention", "400000h")
	n := localtest.Start(t, local.Config{Shards: 2, Args: args}).Nodes[0]
	return node{n, admin.New(n.URL, ""), localtest.Binary(t)}
}

func (n node) read(t *testing.T) map[string]any {
	answers := map[string]any{}
	for space, job := range map[string]string{crew: "valve", otherCrew: "moved"} {
		for _, path := range []string{"records/jobs?version=1", "records/jobs?version=2", "records/jobs/" + job + "/history?version=2", "conflicts?version=2", "rejections"} {
			path = "/v1/spaces/" + space + "/" + path
			answers[path] = must.Get(admin.Get[any](t.Context(), n.api, path))
		}
	}
	answers["erasures"] = must.Get(n.api.Erasures(t.Context(), ""))
	return answers
}

func run(t *testing.T, command ...string) {
	t.Helper()
	if printed, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(command, " "), err, printed)
	}
}

// wantAll fails unless two things are the same as JSON, but for members that a later release has added to an object.
func wantAll(t *testing.T, what string, got, want any) {
	t.Helper()
	var plain [2]any
	if must.Do(t, json.Unmarshal([]byte(asJSON([]any{got, want})), &plain)); !covers(plain[0], plain[1]) {
		t.Errorf("%s:\n got %s\nwant %s", what, asJSON(got), asJSON(want))
	}
}

func covers(got, want any) bool {
	switch want := want.(type) {
	case []any:
		items, ok := got.([]any)
		return ok && slices.EqualFunc(items, want, covers)
	case fields:
		members, ok := got.(fields)
		for name := range want {
			ok = ok && covers(members[name], want[name])
		}
		return ok
	}
	return got == want
}
