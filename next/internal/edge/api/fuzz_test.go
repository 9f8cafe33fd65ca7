package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
)

// FuzzRequests sends any path values, query and body to every endpoint. Each answer must be as the
// OpenAPI file says, no 5xx, and hold nothing of a space that the caller may not read.
func FuzzRequests(f *testing.F) {
	const secret = "the gate code"
	s := start(f, func(c *node.Config) { c.API.RequestsPerSecond = 1 << 30 })
	s.write(1, "w", 1, create("i1", `{"title": "`+secret+`"}`)).verdicts("applied")
	neighbour := s.as(auth.Grant{Subject: "c", Write: []string{"north:crew-*", "north:cre"}})
	const edits = `{"version": 1, "writer": "w", "edits": [{"seq": 1, "ops": [{"op": "create", "collection": "inspections", "id": "i1", "set": {"title": "t"}}]}]}`
	neighbour.do("POST", crew+"-2/edits", edits).verdicts("applied")
	// These take as long as they are asked to, or a second.
	endpoints := slices.DeleteFunc(api.Endpoints(), func(e string) bool {
		return strings.Contains(e, "pprof") || strings.HasSuffix(e, "/live")
	})
	for i := range endpoints {
		for _, space := range []string{"north:crew", "north:crew-2"} {
			f.Add(uint8(i), i%2 == 0, space, "inspections", "i1", "version=1&after=0&limit=5&space="+space, edits)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, asAdmin bool, space, collection, id, query, body string) {
		method, path, _ := strings.Cut(endpoints[int(which)%len(endpoints)], " ")
		caller := *neighbour
		if asAdmin = asAdmin && method == "GET"; asAdmin {
			caller = *s
		}
		caller.t = t
		values, _ := url.ParseQuery(query)
		values.Set("follow", "false")
		fill := strings.NewReplacer("{space}", url.PathEscape(space),
			"{collection}", url.PathEscape(collection), "{id}", url.PathEscape(id), "{shard}", url.PathEscape(id))
		a := caller.do(method, fill.Replace(path)+"?"+values.Encode(), body)
		asked := strings.Contains(space+collection+id+fmt.Sprint(values)+body, "gate code")
		if a.status >= http.StatusInternalServerError || !asAdmin && !asked && strings.Contains(string(a.body), secret) {
			t.Fatalf("%s %s: got %d %.500s", method, path, a.status, a.body)
		}
	})
}

func TestABodyThatNeverComesDoesNotHoldAConnection(t *testing.T) {
	t.Parallel()
	s := start(t)
	var waiting []net.Conn
	for _, target := range []string{"POST " + crew + "/edits", "GET /healthz", "GET /v1/sync", "POST /nowhere"} {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
		defer conn.Close()
		must.Get(fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n{", target))
		waiting = append(waiting, conn)
	}
	s.get("/v1/catalog").has(`{}`)
	for i, conn := range waiting {
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("connection %d was kept: %v", i, err)
		}
	}
}
