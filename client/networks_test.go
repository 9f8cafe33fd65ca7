package client_test

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A gate stands before a node, and has something else meet each WebSocket while it is shut.
type gate struct {
	*httptest.Server
	isOpen         atomic.Bool
	posts, sockets atomic.Int32
}

func gateTo(t *testing.T, node string, start func(http.Handler) *httptest.Server, block http.HandlerFunc) *gate {
	g, pass := new(gate), httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	pass.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	g.Server = start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch isSocket := r.Header.Get("Upgrade") != ""; {
		case isSocket && !g.isOpen.Load():
			block(w, r)
			return
		case isSocket:
			g.sockets.Add(1)
		case r.Method == http.MethodPost:
			g.posts.Add(1)
		}
		pass.ServeHTTP(w, r)
	}))
	t.Cleanup(g.Close)
	return g
}

// exchanges has a device send a file, and hear at once of a colleague's edit.
func (w ownWorld) exchanges(config client.Config) *client.Client {
	c, s := w.open(config)
	bo, his := w.open(w.config(1, client.NewMemory()))
	data := photo(1, 400_000)
	ref := attach(c, s, "a", data)
	c.Connect()
	w.syncsOnce(c, bo)
	w.hasFile(his, ref, data)
	live := must.Get(s.WatchCount(jobs, query.Query{}))
	ref = attach(bo, his, "b", data[1:])
	for w.syncsOnce(bo); must.Get(live.Next(w.ctx)) != 2; {
	}
	w.hasFile(s, ref, data[1:])
	return c
}

func TestADeviceSyncsWhereWebSocketsAreBlocked(t *testing.T) {
	for name, block := range map[string]http.HandlerFunc{
		"refused": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		"cut at once": func(w http.ResponseWriter, r *http.Request) {
			if socket, err := websocket.Accept(w, r, nil); err == nil {
				socket.CloseNow()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := worldWithFiles(t)
			g, config := gateTo(t, w.url, httptest.NewServer, block), w.config(1, client.NewMemory())
			config.Network.URLs = []string{g.URL}
			if w.exchanges(config); g.posts.Load() == 0 {
				t.Error("it has made no request")
			}
		})
	}
}

func TestADeviceGoesBackToAWebSocketOnceThatWorks(t *testing.T) {
	t.Parallel()
	w := worldWithFiles(t)
	var g *gate
	g = gateTo(t, w.url, httptest.NewServer, func(w http.ResponseWriter, _ *http.Request) {
		g.isOpen.Store(true)
		w.WriteHeader(http.StatusForbidden)
	})
	config := w.config(1, client.NewMemory())
	config.Network.URLs, config.Offline = []string{g.URL}, false
	c, _ := w.open(config)
	for changed := c.Changed(); g.sockets.Load() < 2; changed = c.Changed() { // the first only tries
		<-changed
	}
	if must.Do(t, c.Sync(w.ctx)); g.posts.Load() == 0 {
		t.Error("it has made no request")
	}
}

func TestADeviceGoesThroughItsProxy(t *testing.T) {
	t.Parallel()
	w := worldWithFiles(t)
	g, config := gateTo(t, w.url, httptest.NewTLSServer, nil), w.config(1, client.NewMemory())
	g.isOpen.Store(true)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		far, err := net.Dial("tcp", g.Listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(far, near)
			far.Close()
		}()
		_, _ = io.Copy(near, far)
	}))
	t.Cleanup(proxy.Close)
	config.Network.URLs, config.Network.Proxy = []string{g.URL}, http.ProxyURL(must.Get(url.Parse(proxy.URL)))
	config.Network.TLS = g.Client().Transport.(*http.Transport).TLSClientConfig
	config.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != proxy.Listener.Addr().String() {
			t.Errorf("it has dialled %s itself", address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	w.exchanges(config)
}

func TestADownloadGoesOnFromWhereItWasCutAndRefusesOtherBytes(t *testing.T) {
	t.Parallel()
	w, data := worldWithFiles(t), photo(1, 300_000)
	bo, his := w.open(w.config(1, client.NewMemory()))
	ref := attach(bo, his, "a", data)
	w.syncsOnce(bo)
	var isHarmful atomic.Bool
	pass := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(w.url)))
	pass.ErrorLog, pass.FlushInterval = log.New(io.Discard, "", 0), -1
	pass.ModifyResponse = func(r *http.Response) error {
		defer r.Body.Close()
		front, err := io.ReadAll(io.LimitReader(r.Body, 70_000))
		if len(front) > 0 && isHarmful.Load() {
			front[0] ^= 1
		}
		r.Body = io.NopCloser(bytes.NewReader(front))
		return err
	}
	cutter := httptest.NewServer(pass)
	t.Cleanup(cutter.Close)
	open := func() *client.Space {
		config := w.config(1, client.NewMemory())
		config.Network.URLs = []string{cutter.URL}
		_, s := w.open(config)
		return s
	}
	w.hasFile(open(), ref, data)
	isHarmful.Store(true)
	if _, err := open().OpenFile(w.ctx, ref); err == nil || !strings.Contains(err.Error(), "hash") {
		t.Errorf("other bytes give %v", err)
	}
}
