package webhook_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/webhook"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	migrations = "../../../examples/fernhollow/migrations"
	secret     = "whsec_b25seSB0aGUgdGVzdHMga25vdyB0aGlzIHNlY3JldA=="
	patience   = 2 * time.Minute
)

type (
	fields = map[string]any
	event  = model.FeedEvent[json.RawMessage]
)

// An office is a cluster with auth, and a receiver that checks signatures with the library of Standard Webhooks.
type office struct {
	*testing.T
	key    string
	node   nodetest.Node
	client *admin.Client // an admin's
	sink   webhook.Sink  // whose token may read only north:*
	seqs   map[string]uint64

	mu        sync.Mutex
	answer    func(http.ResponseWriter, event) (status int)
	verifiers []*standard.Webhook
	accepted  []event // with repeats
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	o := &office{T: t, key: filepath.Join(t.TempDir(), "key.pem")}
	must.Do(t, auth.GenerateKey(o.key))
	o.verifiers = append(o.verifiers, must.Get(standard.NewWebhook(secret)))
	server := httptest.NewServer(o)
	t.Cleanup(server.Close)
	o.sink = webhook.Sink{URL: server.URL, Secrets: []string{secret}, State: filepath.Join(t.TempDir(), "state"), Version: 1, FirstPause: time.Millisecond}
	return o
}

func start(t *testing.T, adjust ...func(*node.Config)) *office {
	o := newOffice(t)
	o.startNode(adjust...)
	return o
}

func (o *office) startNode(adjust ...func(*node.Config)) {
	o.node = nodetest.Start(o, 1, func(c *node.Config) {
		c.Cluster.Shards, c.Migrations, c.API.Wait = 2, must.Get(migration.Load(migrations)), patience
		c.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: o.key}))
		for _, change := range adjust {
			change(c)
		}
	})[0]
	o.connect(o.node.URL)
}

func (o *office) connect(urls ...string) {
	o.client, o.seqs = &admin.Client{URLs: urls}, map[string]uint64{}
	o.client = o.as(auth.Grant{Subject: "ops", Admin: true})
	o.sink.Client = o.as(auth.Grant{Subject: "office", Read: []string{"north:*"}})
}

func (o *office) as(grant auth.Grant) *admin.Client {
	if grant.Expires.IsZero() {
		grant.Expires = time.Now().Add(time.Hour)
	}
	return &admin.Client{URLs: o.client.URLs, Token: must.Get(must.Get(auth.NewSigner(o.key)).Sign(auth.Claims{Grant: grant})), Patience: patience}
}

func op(kind, id string, set fields) lens.NamedOp {
	return lens.NamedOp{Op: kind, Collection: "inspections", ID: id, Set: set}
}

// creates returns the ops that create some numbered records, and how the receiver describes them.
func creates(from, to int) (ops []lens.NamedOp, told []string) {
	for i := from; i < to; i++ {
		ops, told = append(ops, op("create", fmt.Sprint(i), fields{"title": "t"})), append(told, fmt.Sprintf("create %d map[title:t]", i))
	}
	return ops, told
}

func (o *office) create(space string, from, to int) []string {
	ops, told := creates(from, to)
	o.write(space, 1, ops...)
	return told
}

// write sends each op as an edit. Only those to the record "missing" are to be rejected.
func (o *office) write(space string, version uint32, ops ...lens.NamedOp) {
	o.Helper()
	request := model.Edits{Version: version, Writer: fmt.Sprintf("%x", o.client.URLs[0])}
	for i := range ops {
		o.seqs[space]++
		request.Edits = append(request.Edits, model.Edit{Seq: o.seqs[space], Ops: ops[i : i+1]})
	}
	for i, verdict := range must.Get(o.client.Submit(o.Context(), space, request)) {
		if (verdict.Status == model.Rejected) != (ops[i].ID == "missing") {
			o.Fatalf("%.200v: %+v", ops[i], verdict)
		}
	}
}

func (o *office) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // the sink has been stopped
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	var message event
	for _, verifier := range o.verifiers {
		if err := verifier.Verify(body, r.Header); err != nil {
			o.Errorf("%s %s: %v", r.Method, r.URL, err)
		}
	}
	if err := json.Unmarshal(body, &message); err != nil || message.ID != r.Header.Get("webhook-id") || message.Timestamp.IsZero() {
		o.Errorf("%v in %.500s, with %v", err, body, r.Header)
	}
	events := []event{message}
	if message.Type == "batch" {
		events = nil
		must.Get(0, json.Unmarshal(message.Data, &events))
	}
	if (message.Type == "batch") != (o.sink.Batch > 1) || len(events) > max(o.sink.Batch, 1) {
		o.Errorf("a message of type %s has %d events", message.Type, len(events))
	}
	status := http.StatusOK
	if o.answer != nil {
		status = o.answer(w, message)
	}
	if w.WriteHeader(status); status == http.StatusOK {
		o.accepted = append(o.accepted, events...)
	}
}

func (o *office) answerWith(answer func(http.ResponseWriter, event) int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.answer = answer
}

func (o *office) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.accepted = nil
}

// told describes the events of a space, without the repeats of an id.
func (o *office) told(space string) (told []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	seen := map[string]bool{}
	for _, e := range o.accepted {
		if e.Space == space && !seen[e.ID] {
			told = append(told, describe(e))
		}
		seen[e.ID] = true
	}
	return told
}

func describe(e event) string {
	var data struct {
		model.Change
		Code string
	}
	must.Get(0, json.Unmarshal(e.Data, &data))
	words := []string{data.Code, data.MovedFrom, data.MovedTo}
	if data.Erased {
		words = append(words, "erased")
	}
	for _, op := range data.Ops {
		maps.DeleteFunc(op.Set, func(_ string, v any) bool { return v == nil })
		if words = append(words, op.Op, op.ID); len(op.Set) > 0 {
			words = append(words, fmt.Sprintf("%.40v", op.Set))
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func (o *office) eventually(what string, condition func() bool) {
	o.Helper()
	for began := time.Now(); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			o.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (o *office) heard(space string, want ...string) {
	o.Helper()
	if got := o.told(space); !slices.Equal(got, want) {
		o.Fatalf("%s:\n got %.3000s\nwant %.3000s", space, fmt.Sprintf("%q", got), fmt.Sprintf("%q", want))
	}
}

// hears is heard for a sink that is running.
func (o *office) hears(space string, want ...string) {
	o.Helper()
	o.eventually("the events of "+space, func() bool { return len(o.told(space)) >= len(want) })
	o.heard(space, want...)
}

func (o *office) once() error {
	ctx, cancel := context.WithTimeout(o.Context(), patience)
	defer cancel()
	s := o.sink
	s.Once = true
	return s.Run(ctx)
}

// follow runs the sink until it is stopped, or the test ends.
func (o *office) follow() (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	var running sync.WaitGroup
	s := o.sink
	running.Go(func() {
		if err := s.Run(ctx); err != nil {
			o.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	o.Cleanup(stop)
	return stop
}
