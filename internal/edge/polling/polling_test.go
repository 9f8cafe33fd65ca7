package polling_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func post(n nodetest.Node, origin, format string, args ...any) (status int, body string) {
	request := must.Get(http.NewRequest(http.MethodPost, n.URL+wire.Path, strings.NewReader(fmt.Sprintf(format, args...))))
	request.Header.Set("Origin", origin)
	answer := must.Get(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	return answer.StatusCode, string(must.Get(io.ReadAll(answer.Body)))
}

func expect(t *testing.T, want int, n nodetest.Node, format string, args ...any) string {
	t.Helper()
	status, body := post(n, "", format, args...)
	if status != want {
		t.Fatalf("%.40q got %d %q, want %d", format, status, body, want)
	}
	return body
}

func TestTheGatewayJudgesWhatArrivesThroughAnyNode(t *testing.T) {
	t.Parallel()
	nodes := nodetest.Start(t, 3, func(*node.Config) {})
	name := expect(t, http.StatusOK, nodes[0], "open\n")
	notHello := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(wire.AppendFrame(nil, &wire.Ping{}))))
	expect(t, http.StatusOK, nodes[1], "send %s 0\n%s", name, notHello[:3])
	expect(t, http.StatusOK, nodes[2], "send %s 1\n%s", name, notHello[1:])

	answer := expect(t, http.StatusOK, nodes[1], "receive %s 0\n", name)
	received := bytes.NewBufferString(answer)
	header := must.Get(ws.ReadHeader(received))
	frame, _, _ := wire.NextFrame(string(received.Next(int(header.Length))))
	if refusal, ok := frame.(*wire.Close); !ok || refusal.Cause != wire.Malformed {
		t.Fatalf("got %v", frame)
	}
	if again := expect(t, http.StatusOK, nodes[2], "receive %s 0\n", name); !strings.HasPrefix(again, answer) {
		t.Errorf("a repeated request got %q, after %q", again, answer)
	}
	expect(t, http.StatusOK, nodes[1], "close %s 0\n", name)
	expect(t, http.StatusGone, nodes[2], "receive %s 0\n", name)
}

func TestBadRequestsAreRefused(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(*node.Config) {})[0]
	for _, body := range []string{"", "open", "send a -1\n", "shout a 0\n", string(bytes.Repeat([]byte("a"), 1000))} {
		expect(t, http.StatusBadRequest, n, "%s", body)
	}
	expect(t, http.StatusGone, n, "receive unknown.name 0\n")
	for _, beyondTheEnd := range []string{"send %s 1\nx", "receive %s 1\n"} {
		name := expect(t, http.StatusOK, n, "open\n")
		expect(t, http.StatusGone, n, beyondTheEnd, name)
		expect(t, http.StatusGone, n, "receive %s 0\n", name)
	}
	if status, _ := post(n, "https://elsewhere.example", "open\n"); status != http.StatusForbidden {
		t.Errorf("a node with no auth answered %d to a foreign page", status)
	}
}
