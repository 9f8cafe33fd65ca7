package api_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// listen opens a device's socket and a stream of changes. It returns a function that waits for both to be cut off.
func (s *server) listen(t *testing.T) (awaitCutOff func()) {
	socket, _, err := websocket.Dial(t.Context(), s.url+wire.Path, nil)
	must.Do(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	socket.SetReadLimit(wire.MaxServerMessageBytes)
	hello := &wire.Hello{
		Protocol: wire.Protocol, Token: s.token, Author: "tablet", Level: expr.Level,
		Version: 1, Fingerprint: s.node.Shards.Translator().Catalog().Version(1).Fingerprint,
	}
	must.Do(t, socket.Write(t.Context(), websocket.MessageBinary, wire.AppendFrame(nil, hello)))
	_, _, err = socket.Read(t.Context())
	must.Do(t, err)
	stream := s.open("GET", crew+"/changes?version=1", "")
	return func() {
		_, _ = io.Copy(io.Discard, stream.Body)
		for {
			_, message, err := socket.Read(stream.Request.Context())
			must.Do(t, err)
			for rest := string(message); rest != ""; {
				var frame wire.Frame
				frame, rest, err = wire.NextFrame(rest)
				must.Do(t, err)
				if closed, ok := frame.(*wire.Close); ok && closed.Cause == wire.NeedsAuth {
					return
				}
			}
		}
	}
}

func TestARevocationReachesTheOpenConnectionsOfEveryNode(t *testing.T) {
	t.Parallel()
	key := newKey(t)
	var admins []*server
	for _, n := range nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.API.Wait = 2, patience
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"}))
		config.Migrations = must.Get(migration.Load(fernhollow + "migrations"))
	}) {
		s := &server{t: t, node: n.Node, url: n.URL, signer: must.Get(auth.NewSigner(key))}
		admins = append(admins, s.as(auth.Grant{Subject: "ops", Admin: true}))
	}
	var stolen []*server
	var cutOffs []func()
	for _, admin := range admins {
		stolen = append(stolen, admin.as(ana))
		cutOffs = append(cutOffs, admin.as(ana).listen(t))
	}
	colleague := admins[2].as(auth.Grant{Subject: "bo", Read: []string{"north:*"}})
	admins[0].do("POST", "/v1/admin/tokens/revoke", `{"subject": "ana"}`).has(`{"subject": "ana"}`)
	for i, admin := range admins {
		cutOffs[i]()
		stolen[i].get(crew + "/log").fails(model.NeedsAuth)
		admin.as(ana).get(crew + "/log").has(`{}`) // a token that is issued afterwards
	}
	colleague.get(crew + "/log").has(`{}`)
}

func TestARevokedTokenCannotFinishARequestThatItHadOpened(t *testing.T) {
	t.Parallel()
	admin := start(t)
	admin.write(1, "w", 1, create("i1", `{"title": "t"}`)).verdicts("applied")
	body, sender := io.Pipe()
	request := must.Get(http.NewRequestWithContext(t.Context(), "POST", admin.url+crew+"/records/inspections/i1/erase?version=1", body))
	request.Header.Set("Authorization", "Bearer "+admin.as(auth.Grant{Subject: "thief", Admin: true}).token)
	request.Header.Set("Expect", "100-continue") // so the body is asked for only once the token has been accepted
	status := make(chan int)
	go func() {
		response := must.Get((&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(request))
		defer response.Body.Close()
		status <- response.StatusCode
	}()
	must.Get(io.WriteString(sender, "{"))
	must.Get(io.WriteString(sender, " "))
	admin.do("POST", "/v1/admin/tokens/revoke", `{"subject": "thief"}`).has(`{}`)
	must.Get(io.WriteString(sender, "}"))
	must.Do(t, sender.Close())
	if got := <-status; got != http.StatusUnauthorized {
		t.Errorf("the erasure got %d", got)
	}
}

func TestOpenConnectionsEndWhenTheirKeyIsWithdrawn(t *testing.T) {
	t.Parallel()
	old, next := newKey(t), newKey(t)
	s := start(t, func(c *node.Config) { c.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: old + ".pub"})) })
	s.signer = must.Get(auth.NewSigner(old))
	stolen := s.as(ana)
	awaitCutOff := stolen.listen(t)
	must.Do(t, os.Rename(next+".pub", old+".pub"))
	awaitCutOff()
	stolen.get(crew + "/log").fails(model.NeedsAuth)
	s.signer = must.Get(auth.NewSigner(next))
	s.as(ana).get(crew + "/log").has(`{}`)
}

func TestARevocationOutlivesARestore(t *testing.T) {
	t.Parallel()
	key, dir, quiet := newKey(t), t.TempDir(), func(backup.Progress) {}
	withKey := func(c *node.Config) { c.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"})) }
	old, restored := start(t, withKey), start(t, withKey, func(c *node.Config) { c.Migrations = nil })
	for _, s := range []*server{old, restored} {
		s.signer = must.Get(auth.NewSigner(key))
		*s = *s.as(auth.Grant{Subject: "ops", Admin: true})
	}
	stolen := restored.as(ana)
	old.do("POST", "/v1/admin/tokens/revoke", `{"subject": "ana"}`).has(`{}`)
	must.Get(backup.Take(t.Context(), old.client(), dir, quiet))
	must.Do(t, must.Get(backup.Open(dir)).Restore(t.Context(), restored.client(), quiet))
	stolen.get(crew + "/log").fails(model.NeedsAuth)
	restored.as(ana).get(crew + "/log").has(`{}`)
}

func TestAFileStopsWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	admin := start(t, func(config *node.Config) { config.Files.Store = files.Dir{Path: t.TempDir()} })
	content := strings.Repeat("0123456789abcdef", 1<<20) // far more than the sockets hold
	path := func(content string) string { return fmt.Sprintf("%s/files/%x", crew, sha256.Sum256([]byte(content))) }
	uploaded := admin.open("POST", path(content)+"/upload", content)
	if uploaded.StatusCode != http.StatusOK {
		t.Fatal(uploaded.Status)
	}

	// Each try gives its token longer, in case the machine is too busy to begin both requests in time.
	for life := 2 * time.Second; ; life *= 2 {
		expires := time.Now().Add(life).Truncate(time.Second)
		brief := admin.as(auth.Grant{Subject: "ana", Write: []string{"north:*"}, Expires: expires})
		download := brief.open("GET", path(content), "")
		body, sender := io.Pipe()
		request := must.Get(http.NewRequestWithContext(t.Context(), "POST", admin.url+path("ab")+"/upload?size=2", body))
		request.Header.Set("Authorization", "Bearer "+brief.token)
		request.Header.Set("Expect", "100-continue") // so the body is asked for only once the token has been accepted
		status := make(chan int)
		go func() {
			response := must.Get((&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(request))
			defer response.Body.Close()
			defer body.Close()
			status <- response.StatusCode
		}()
		_, _ = io.WriteString(sender, "a")
		began := time.Now().Before(expires)
		time.Sleep(time.Until(expires.Add(time.Millisecond)))
		_, _ = io.WriteString(sender, "b")
		must.Do(t, sender.Close())
		if got := <-status; got != http.StatusUnauthorized {
			t.Errorf("the upload got %d", got)
		}
		if n, _ := io.Copy(io.Discard, download.Body); n == int64(len(content)) {
			t.Error("the download has finished")
		}
		if began {
			return
		}
	}
}
