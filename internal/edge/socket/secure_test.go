package socket_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// serveSecurely returns the address of a server that greets plain requests, and passes on sockets.
func serveSecurely(t *testing.T, timeout time.Duration, accepted chan<- *socket.Conn) string {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	server := &http.Server{TLSConfig: &tls.Config{Certificates: issuer.TLS.Certificates}, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" {
			accepted <- must.Get(socket.Accept(w, r))
		}
	})
	tcp := must.Get(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	listener := socket.Secure(socket.Listen(tcp, 8, slog.New(slog.DiscardHandler)), server.TLSConfig, "direct", timeout)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return tcp.Addr().String()
}

func TestFramesMayComeRightBehindTheRequestOfADirectConnection(t *testing.T) {
	accepted := make(chan *socket.Conn, 1)
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1", "direct"}}
	client := must.Get(tls.Dial("tcp", serveSecurely(t, time.Minute, accepted), config))
	defer client.Close()
	if chosen := client.ConnectionState().NegotiatedProtocol; chosen != "direct" {
		t.Fatalf("the server chose %q", chosen)
	}
	long := bytes.Repeat([]byte("0123456789"), 2000) // the HTTP server reads only the start of it
	must.Get(client.Write(append([]byte(upgrade), masked(ws.NewBinaryFrame(long), ws.NewBinaryFrame([]byte("next")))...)))
	r, c := &rig{T: t}, <-accepted
	defer c.Close()
	r.expect(c, long)
	r.expect(c, []byte("next"))
}

func TestASecureListenerStillServesOtherClientsAsHTTPDoes(t *testing.T) {
	address := serveSecurely(t, time.Minute, nil)
	for _, c := range []struct {
		scheme, protocol string
		status           int
	}{{"https", "HTTP/2.0", 200}, {"https", "HTTP/1.1", 200}, {"http", "HTTP/1.0", 400}} {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: c.protocol == "HTTP/2.0"}}
		response := must.Get(client.Get(c.scheme + "://" + address))
		if must.Do(t, response.Body.Close()); response.Proto != c.protocol || response.StatusCode != c.status {
			t.Errorf("%v got %s %s", c, response.Proto, response.Status)
		}
	}
}

func TestAConnectionThatNeverShakesHandsIsClosed(t *testing.T) {
	client := must.Get(net.Dial("tcp", serveSecurely(t, time.Millisecond, nil)))
	defer client.Close()
	if _, err := client.Read(make([]byte, 1)); err != io.EOF {
		t.Error(err)
	}
}
