package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const ownSpace = "north:crew"

// retryGap keeps an attacker who is turned away from using up the machine that it shares with the nodes.
const retryGap = 50 * time.Millisecond

var fernhollow = sync.OnceValue(func() *lens.Translator {
	return must(lens.New(must(migration.Catalog("examples/fernhollow/migrations"))))
})

// An attacker holds one valid token, which may write to the group north. It uses every node, and stops when ctx ends.
type attacker struct {
	cluster *cluster
	ctx     context.Context

	mu    sync.Mutex
	token string
	got   map[string]int
}

func (a *attacker) bearer() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.token == "" {
		a.token = a.cluster.servers[0].token(auth.Grant{Subject: "mallory", Write: []string{"north:*", "north-*:*"}})
	}
	return a.token
}

func (a *attacker) note(what string, count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.got[what] += count
}

func (a *attacker) summary() string {
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(a.got)) {
		parts = append(parts, fmt.Sprint(a.got[what], " ", what))
	}
	return strings.Join(parts, ", ")
}

// swarm runs strike again and again on so many goroutines. Each knows which it is, and how many strikes it has made.
func (a *attacker) swarm(size int, strike func(member, round int)) {
	var all sync.WaitGroup
	for member := range size {
		all.Go(func() {
			for round := 0; a.ctx.Err() == nil; round++ {
				strike(member, round)
			}
		})
	}
	all.Wait()
}

func (a *attacker) url(member int) string {
	return a.cluster.servers[member%len(a.cluster.servers)].URL
}

// request returns a success whose body is unread, or else nil.
func (a *attacker) request(member int, method, path, body string) *http.Response {
	request := must(http.NewRequestWithContext(a.ctx, method, a.url(member)+"/v1/spaces/"+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+a.bearer())
	response, err := http.DefaultClient.Do(request)
	if err == nil && response.StatusCode == http.StatusOK {
		return response
	} else if err == nil {
		a.note(fmt.Sprint("× ", response.StatusCode), 1)
		response.Body.Close()
	}
	pause.For(a.ctx, retryGap)
	return nil
}

func (a *attacker) get(member int, path string) {
	if response := a.request(member, http.MethodGet, path, ""); response != nil {
		defer response.Body.Close()
		bytes, _ := io.Copy(io.Discard, response.Body)
		a.note("kB read", int(bytes/1000))
	}
}

// post sends a body of edits until it has been answered.
func (a *attacker) post(member int, space, body string) {
	for a.ctx.Err() == nil {
		if response := a.request(member, http.MethodPost, space+"/edits", body); response != nil {
			defer response.Body.Close()
			var answer model.Verdicts
			_ = json.NewDecoder(response.Body).Decode(&answer)
			for _, verdict := range answer.Verdicts {
				a.note(strings.TrimSpace(verdict.Status+" "+string(verdict.Code)), 1)
			}
			return
		}
	}
}

// editsJSON returns a body of edits, each given as the JSON of its ops, whose numbers go up by step.
func editsJSON(version int, writer string, seq, step int, edits ...string) string {
	numbered := make([]string, len(edits))
	for i, ops := range edits {
		numbered[i] = fmt.Sprintf(`{"seq":%d,"ops":[%s]}`, seq+i*step, ops)
	}
	return fmt.Sprintf(`{"version":%d,"writer":%q,"edits":[%s]}`, version, writer, strings.Join(numbered, ","))
}

// dial connects as a device on version 1, and sends some frames. It returns nil if it cannot.
func (a *attacker) dial(member int, frames ...wire.Frame) *websocket.Conn {
	socket, _, err := websocket.Dial(a.ctx, a.url(member)+wire.Path, nil)
	if err != nil {
		pause.For(a.ctx, retryGap)
		return nil
	}
	socket.SetReadLimit(wire.MaxServerMessageBytes)
	message := wire.AppendFrame(nil, &wire.Hello{
		Protocol: wire.Protocol, Token: a.bearer(), Author: fmt.Sprint("tablet-", member), Level: expr.Level,
		Version: 1, Fingerprint: fernhollow().Catalog().Version(1).Fingerprint,
	})
	for _, frame := range frames {
		message = wire.AppendFrame(message, frame)
	}
	_ = socket.Write(a.ctx, websocket.MessageBinary, message)
	return socket
}

// push sends runs on a new connection, and waits for the answer.
func (a *attacker) push(member int, runs ...wire.Run) {
	socket := a.dial(member, &wire.Push{Runs: runs})
	if socket == nil {
		return
	}
	defer socket.CloseNow()
	for {
		_, message, err := socket.Read(a.ctx)
		for rest := string(message); err == nil && rest != ""; {
			var frame wire.Frame
			switch frame, rest, err = wire.NextFrame(rest); frame := frame.(type) {
			case *wire.Ping:
				err = socket.Write(a.ctx, websocket.MessageBinary, wire.AppendFrame(nil, &wire.Pong{}))
			case *wire.Verdicts:
				if a.note("runs decided", len(frame.Outcomes)); frame.Wait > 0 {
					pause.For(a.ctx, retryGap)
				}
				return
			case *wire.Close:
				a.note("× "+string(frame.Cause), 1)
			}
		}
		if err != nil {
			pause.For(a.ctx, retryGap)
			return
		}
	}
}

func runOf(space string, launch int, bodies ...string) wire.Run {
	return wire.Run{
		Space: space, Writer: uint64(launch), Seq: 1, Version: 1,
		Fingerprint: fernhollow().Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(bodies...),
	}
}

// bodyOf encodes an edit of version 1, given as the JSON of its ops.
func bodyOf(ops string) string {
	var named []lens.NamedOp
	check(json.Unmarshal([]byte("["+ops+"]"), &named))
	return string((&wire.Edit{Ops: must(lower.Resolve(fernhollow(), 1, named))}).Append(nil))
}
