package api_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestTheOpenAPIFileHasExactlyTheRoutes(t *testing.T) {
	if err := description().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var documented []string
	for path, item := range description().Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+path)
		}
	}
	slices.Sort(documented)
	if served := slices.Sorted(slices.Values(api.Endpoints())); !slices.Equal(served, documented) {
		t.Errorf("served:\n%s\n\ndocumented:\n%s", strings.Join(served, "\n"), strings.Join(documented, "\n"))
	}
}

// allowed says, apart from the server's own table, which of the valid callers may use a path.
func allowed(path string) []string {
	switch {
	case path == "/v1/catalog" || path == "/v1/changes" || strings.HasSuffix(path, "/edits"):
		return []string{"admin", "reader", "writer", "neighbour", "part", "scraper", "ci"}
	case path == "/v1/admin/catalog/check":
		return []string{"admin", "ci"}
	case strings.HasPrefix(path, "/v1/spaces/") && !strings.HasSuffix(path, "/erase"):
		return []string{"admin", "reader", "writer"}
	case path == "/metrics":
		return []string{"admin", "scraper"}
	}
	return []string{"admin"}
}

// badTokens returns one of each kind, all of which claim to be an admin's.
func badTokens(s *server) map[string]string {
	admin := auth.Grant{Subject: "ops", Admin: true, Expires: time.Now().Add(time.Hour)}
	sign := func(signer *auth.Signer, audience string, adjust func(*auth.Grant)) string {
		grant := admin
		adjust(&grant)
		return must.Get(signer.Sign(auth.Claims{Grant: grant, Audience: audience}))
	}
	same := func(*auth.Grant) {}
	good, weak := strings.Split(s.token, "."), strings.Split(s.as(auth.Grant{Subject: "ana"}).token, ".")
	return map[string]string{
		"none":                "",
		"not a JWT":           "letmein",
		"too long":            s.token + strings.Repeat("A", auth.MaxTokenBytes),
		"unsigned":            base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + good[1] + ".",
		"signature cut off":   good[0] + "." + good[1] + ".",
		"another's signature": good[0] + "." + good[1] + "." + weak[2],
		"another key":         sign(must.Get(auth.NewSigner(newKey(s.t))), "sync", same),
		"another audience":    sign(s.signer, "billing", same),
		"expired":             sign(s.signer, "sync", func(g *auth.Grant) { g.Expires = time.Now().Add(-time.Second) }),
		"no expiry":           sign(s.signer, "sync", func(g *auth.Grant) { g.Expires = time.Time{} }),
		"no subject":          sign(s.signer, "sync", func(g *auth.Grant) { g.Subject = "" }),
	}
}

func TestEveryEndpointAgainstEveryToken(t *testing.T) {
	t.Parallel()
	const secret = "the gate code"
	s := start(t, func(config *node.Config) { config.Files.Store = filestore.Dir{Path: t.TempDir()} })
	s.write(1, "w", 1, create("i1", `{"title": "`+secret+`"}`)).verdicts("applied")
	row := files.File{Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))}
	s.do("POST", crew+"/files/"+row.Hash+"/upload", secret).has(`{"stored": true}`)
	must.Do(t, s.node.Leader.Do(t.Context(), s.node.Shards.Of("north:crew"), "north:crew", func(tx *lead.Tx) error {
		row = files.Read(tx.View, row.Hash)
		return nil
	}))
	callers := map[string]*server{
		"admin":     s,
		"reader":    s.as(auth.Grant{Subject: "a", Read: []string{"north:*"}}),
		"writer":    s.as(auth.Grant{Subject: "b", Write: []string{"north:crew"}}),
		"neighbour": s.as(auth.Grant{Subject: "c", Write: []string{"north:crew-2", "north:cre", "south:*"}}),
		"part":      s.as(auth.Grant{Subject: "f", ReadPart: []string{"north:*"}, WritePart: []string{"north:crew"}}),
		"ci":        s.as(auth.Grant{Subject: "e", Check: true}),
		"scraper":   s.as(auth.Grant{Subject: "d", Metrics: true}),
	}
	bad := badTokens(s)
	fill := strings.NewReplacer("{space}", "north:crew", "{collection}", "inspections",
		"{id}", "i1", "{profile}", "heap", "{shard}", "0", "{position}", "1", "{hash}", row.Hash)

	for _, endpoint := range api.Endpoints() {
		method, path, _ := strings.Cut(endpoint, " ")
		target := fill.Replace(path) + "?cluster=1&format=21&version=1&subject=a&follow=false&size=none&generation=" + fmt.Sprint(row.Generation)
		erases := strings.HasSuffix(path, "{id}/erase")
		if erases { // it needs no body, so it is stopped by an id that does not exist
			target = strings.Replace(target, "/i1/", "/none/", 1)
		}
		public := slices.Contains([]string{"/healthz", "/readyz", "/v1/openapi.yaml"}, path)
		check := func(name string, caller *server, want int) {
			// A POST that gets past the door stops at its empty body, and so changes nothing.
			if want == http.StatusOK && erases {
				want = http.StatusNotFound
			} else if want == http.StatusOK && method == "POST" {
				want = http.StatusBadRequest
			}
			a := caller.do(method, target, "")
			if a.status != want ||
				(strings.Contains(string(a.body), secret) && !slices.Contains([]string{"admin", "reader", "writer"}, name)) {
				t.Errorf("%s as %s: got %d %.200s, want %d", endpoint, name, a.status, a.body, want)
			}
		}
		for name, token := range bad {
			caller := *s
			caller.token = token
			check(name, &caller, map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized}[public])
		}
		for name, caller := range callers {
			if name == "part" && strings.HasSuffix(path, "/records/{collection}/{id}") { // no scope gives it the record
				check(name, caller, http.StatusNotFound)
				continue
			}
			if name == "part" && strings.HasSuffix(path, "{space}/files/{hash}") { // nor any record that names the file
				check(name, caller, http.StatusNotFound)
				continue
			}
			may := public || slices.Contains(allowed(path), name)
			check(name, caller, map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[may])
		}
	}

	for _, name := range []string{"reader", "neighbour", "part", "scraper"} {
		callers[name].write(1, name, 1, update("i1", `{"title": "defaced"}`),
			update("nobody", `{}`)).verdicts("forbidden", "forbidden")
		callers[name].get("/v1/catalog").has(`{"entries": [{"source": null}, {}, {}, {}, {}]}`)
	}
	s.get(crew + "/records/inspections/i1?version=1").has(`{"title": "` + secret + `"}`)
}

func TestOnlyAnAdminWhoAsksReadsAtARetiredVersion(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "Valve"}`)).verdicts("applied")
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 1}`).has(`{}`)
	reader := s.as(auth.Grant{Subject: "a", Read: []string{"north:*"}})
	for _, path := range []string{"/records/inspections", "/records/inspections/i1",
		"/records/inspections/i1/history", "/conflicts", "/untranslated"} {
		s.get(crew + path + "?version=1").fails(model.UpgradeRequired)
		s.get(crew + path + "?version=1&retired=true").has(`{}`)
		reader.get(crew + path + "?version=1&retired=true").fails(model.UpgradeRequired)
	}
}

func TestABuildServerIsShownCountsButNoRealValue(t *testing.T) {
	t.Parallel()
	const secret = "the gate code"
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "`+secret+`", "location": "`+secret+`"}`)).verdicts("applied")
	request := model.Check{Files: must.Get(admin.LoadFiles(fernhollow + "incident/006-bad.yaml"))}
	for _, grant := range []auth.Grant{{Subject: "ops", Admin: true}, {Subject: "ci", Check: true}} {
		report := s.as(grant).do("POST", "/v1/admin/catalog/check", string(must.Get(json.Marshal(request)))).has(`{"records": 1}`)
		if shown := strings.Contains(string(report.body), secret); shown != grant.Admin {
			t.Errorf("%s is shown real values: %t", grant.Subject, shown)
		}
	}
}

type keysDown struct{}

func (keysDown) Verify(context.Context, string) (*auth.Grant, error) { return nil, auth.ErrUnavailable }

func TestMissingKeysAreADelay(t *testing.T) {
	t.Parallel()
	start(t, func(c *node.Config) { c.Verifier = keysDown{} }).get("/v1/catalog").fails(model.Unavailable)
}

func TestOneSubjectCannotUseUpANode(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.API.RequestsPerSecond = 1 })
	greedy := s.as(auth.Grant{Subject: "greedy"})
	var last answer
	eventually(t, "a refusal", func() bool {
		last = greedy.get("/v1/catalog")
		return last.status != http.StatusOK
	})
	if last.fails(model.RateLimited).header.Get("Retry-After") == "" {
		t.Error("a 429 has no Retry-After")
	}
	s.as(auth.Grant{Subject: "modest"}).get("/v1/catalog").has(`{}`)
	eventually(t, "the limit to pass", func() bool { return greedy.get("/v1/catalog").status == http.StatusOK })
}

func TestForeignPagesCannotSyncWithANodeThatHasNoAuth(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.Verifier = auth.Open{} })
	for origin, want := range map[string]int{
		"":                      http.StatusSwitchingProtocols, // not a browser
		"http://localhost:5173": http.StatusSwitchingProtocols,
		s.url:                   http.StatusSwitchingProtocols,
		"https://evil.example":  http.StatusForbidden,
	} {
		socket, response, err := websocket.Dial(t.Context(), s.url+wire.Path,
			&websocket.DialOptions{HTTPHeader: http.Header{"Origin": {origin}}})
		if err == nil {
			socket.CloseNow()
		}
		if response == nil || response.StatusCode != want {
			t.Errorf("from %q: %v, and not status %d", origin, err, want)
		}
	}
}

func TestOrigins(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		adjust        func(*node.Config)
		allow, refuse string
	}{
		"with auth": {func(*node.Config) {}, "https://anywhere.example", ""},
		"with no auth": {
			func(c *node.Config) { c.Verifier = auth.Open{} }, "http://localhost:5173", "http://localhost.evil.example",
		},
		"listed": {
			func(c *node.Config) { c.API.Origins = []string{"https://*.fernhollow.example"} },
			"https://office.fernhollow.example", "https://evil.example",
		},
	} {
		t.Log(name)
		s := start(t, c.adjust)
		preflight := s.do("OPTIONS", crew+"/edits", "", "Origin", c.allow,
			"Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization,content-type")
		read := s.do("GET", crew+"/log", "", "Origin", c.allow).has(`{}`)
		if preflight.header.Get("Access-Control-Allow-Origin") == "" ||
			!strings.Contains(read.header.Get("Access-Control-Expose-Headers"), model.CursorHeader) {
			t.Errorf("%s is not let in: %v, then %v", c.allow, preflight.header, read.header)
		}
		s.do("GET", "/v1/catalog", "", "Origin", s.url).has(`{}`)
		if c.refuse != "" {
			s.do("POST", "/v1/admin/catalog/retire", `{"version": 1}`, "Origin", c.refuse).fails(model.Forbidden)
			s.get("/v1/catalog").has(`{"revision": 5}`)
		}
	}
}
