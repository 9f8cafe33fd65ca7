package api_test

import (
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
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
		s := &server{t: t, waited: new(atomic.Int64), node: n.Node, url: n.URL, signer: must.Get(auth.NewSigner(key))}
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
	request := must.Get(http.NewRequestWithContext(t.Context(), "POST", admin.url+adminCrew+"/quarantine", body))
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
		t.Errorf("the quarantine got %d", got)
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
