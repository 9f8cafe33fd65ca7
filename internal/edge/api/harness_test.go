package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	fernhollow = "../../../examples/fernhollow/"
	crew       = "/v1/spaces/north:crew"
	patience   = 2 * time.Minute
)

// A server is a real node with Fernhollow's five versions, and a caller with one token. Every
// answer that the caller gets is checked against the OpenAPI file.
type server struct {
	t      testing.TB
	node   *node.Node
	url    string
	signer *auth.Signer
	token  string
	waited *atomic.Int64 // for whole answers, by all its callers, in nanoseconds
}

// start returns a server whose caller is an admin.
func start(t testing.TB, adjust ...func(*node.Config)) *server {
	t.Helper()
	key := newKey(t)
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.API = 2, api.Options{Wait: patience}
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub", Audience: auth.DefaultAudience}))
		config.Migrations = must.Get(migration.Load(fernhollow + "migrations"))
		for _, f := range adjust {
			f(config)
		}
	})[0]
	s := &server{t: t, waited: new(atomic.Int64), node: n.Node, url: n.URL, signer: must.Get(auth.NewSigner(key))}
	return s.as(auth.Grant{Subject: "ops", Admin: true})
}

func newKey(t testing.TB) string {
	key := filepath.Join(t.TempDir(), "key")
	if err := auth.GenerateKey(key); err != nil {
		t.Fatal(err)
	}
	return key
}

// as returns the same server with another caller.
func (s *server) as(grant auth.Grant) *server {
	if grant.Expires.IsZero() {
		grant.Expires = time.Now().Add(time.Hour)
	}
	other := *s
	other.token = must.Get(s.signer.Sign(auth.Claims{Grant: grant, Audience: auth.DefaultAudience}))
	return &other
}

func (s *server) client() *admin.Client { return admin.New(s.url, s.token) }

// An answer is a whole response.
type answer struct {
	t      testing.TB
	status int
	header http.Header
	body   []byte
}

// open sends a request, with headers given as name, value, name, value.
func (s *server) open(method, path, body string, headers ...string) *http.Response {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	s.t.Cleanup(cancel)
	request := must.Get(http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body)))
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { response.Body.Close() })
	return response
}

func (s *server) do(method, path, body string, headers ...string) answer {
	s.t.Helper()
	began := time.Now()
	response := s.open(method, path, body, headers...)
	a := answer{s.t, response.StatusCode, response.Header, must.Get(io.ReadAll(response.Body))}
	s.waited.Add(int64(time.Since(began)))
	if err := conforms(response.Request, a); err != nil {
		s.t.Errorf("%s %s does not answer as the OpenAPI file says: %.2000v", method, path, err)
	}
	return a
}

func (s *server) get(path string) answer {
	s.t.Helper()
	return s.do("GET", path, "")
}

// write sends edits, each given as the JSON of its ops, numbered from seq.
func (s *server) write(version int, writer string, seq int, ops ...string) answer {
	s.t.Helper()
	var edits []string
	for i := range ops {
		edits = append(edits, fmt.Sprintf(`{"seq": %d, "ops": [%s]}`, seq+i, ops[i]))
	}
	body := fmt.Sprintf(`{"version": %d, "writer": %q, "edits": [%s]}`, version, writer, strings.Join(edits, ","))
	return s.postEdits(crew, body)
}

// postEdits asks again while the subject owes time, as a client would. Whether it does depends on the machine's speed,
// but it cannot before its requests have taken seconds.
func (s *server) postEdits(spacePath, body string) answer {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Second) {
		if a := s.do("POST", spacePath+"/edits", body); !strings.Contains(string(a.body), budget.ErrNoTime.Error()) || time.Now().After(deadline) {
			return a
		} else if waited := time.Duration(s.waited.Load()); waited < 2*time.Second {
			s.t.Errorf("the subject owes time, after requests that took only %v", waited)
		}
	}
}

func (s *server) submit(space string, edits model.Edits) answer {
	s.t.Helper()
	return s.do("POST", "/v1/spaces/"+space+"/edits", string(must.Get(json.Marshal(edits)))).has(`{}`)
}

func op(kind, collection, id, set string) string {
	if set != "" {
		set = `, "set": ` + set
	}
	return fmt.Sprintf(`{"op": %q, "collection": %q, "id": %q%s}`, kind, collection, id, set)
}

func create(id, set string) string { return op("create", "inspections", id, set) }
func update(id, set string) string { return op("update", "inspections", id, set) }

// has checks that the answer is a success, and that it holds all that want does.
func (a answer) has(want string) answer {
	a.t.Helper()
	if a.status != http.StatusOK {
		a.t.Fatalf("got %d %.500s, want a success", a.status, a.body)
	}
	return a.holds(want)
}

// fails checks that the answer is a problem of this kind.
func (a answer) fails(kind model.Kind) answer {
	a.t.Helper()
	if a.status != kind.Status {
		a.t.Fatalf("got %d %.500s, want %d %s", a.status, a.body, kind.Status, kind.Code)
	}
	return a.holds(fmt.Sprintf(`{"code": %q}`, kind.Code))
}

func (a answer) holds(want string) answer {
	a.t.Helper()
	if !covers(decode[any](a.body), decode[any]([]byte(want))) {
		a.t.Fatalf("got  %.6000s\nwant %s", a.body, want)
	}
	return a
}

// verdicts checks each verdict's code, or "applied".
func (a answer) verdicts(want ...string) answer {
	a.t.Helper()
	var got []string
	for _, v := range decode[model.Verdicts](a.has(`{}`).body).Verdicts {
		if got = append(got, v.Status); v.Status == model.Rejected && v.Reason != "" {
			got[len(got)-1] = string(v.Code)
		}
	}
	if !reflect.DeepEqual(got, want) {
		a.t.Fatalf("got %.2000s, want %v", a.body, want)
	}
	return a
}

// covers is equality, except that an object may have members that want does not name.
func covers(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		got, ok := got.(map[string]any)
		for key := range want {
			ok = ok && covers(got[key], want[key])
		}
		return ok
	case []any:
		got, ok := got.([]any)
		ok = ok && len(got) == len(want)
		for i := range want {
			ok = ok && covers(got[i], want[i])
		}
		return ok
	}
	return got == want
}

var description = sync.OnceValue(func() *openapi3.T { return must.Get(openapi3.NewLoader().LoadFromData(api.OpenAPI)) })

// described finds the operation for a request by the same rules as the server's.
var described = sync.OnceValue(func() *http.ServeMux {
	mux := http.NewServeMux()
	for path := range description().Paths.Map() {
		mux.Handle(path, http.NotFoundHandler())
	}
	return mux
})

func conforms(request *http.Request, a answer) error {
	_, path := described().Handler(request)
	item := description().Paths.Value(path)
	if item == nil || item.GetOperation(request.Method) == nil {
		return nil
	}
	route := &routers.Route{Spec: description(), Path: path, PathItem: item, Operation: item.GetOperation(request.Method)}
	contentType := a.header.Get("Content-Type")
	err := openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 a.status, Header: a.header, Body: io.NopCloser(bytes.NewReader(a.body)),
		Options: &openapi3filter.Options{
			IncludeResponseStatus: true,
			ExcludeResponseBody:   !strings.HasSuffix(contentType, "/json") && !strings.HasSuffix(contentType, "+json"),
		},
	})
	if contentType == "application/x-ndjson" {
		schema := route.Operation.Responses.Status(a.status).Value.Content[contentType].Schema.Value
		for line := range bytes.Lines(a.body) {
			if err == nil {
				err = schema.VisitJSON(decode[any](line))
			}
		}
	}
	return err
}

func decode[T any](data []byte) (v T) {
	if err := json.Unmarshal(data, &v); err != nil {
		panic(fmt.Sprintf("%v in %.500s", err, data))
	}
	return v
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
