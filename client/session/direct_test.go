package session

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// dialOnce opens a socket to a server that chooses one protocol of TLS, and then serves as it is told to.
func dialOnce(t *testing.T, protocol string, serve func(net.Conn)) *websocket.Conn {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: issuer.TLS.Certificates, NextProtos: []string{protocol}}))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			serve(conn)
		}
	}()
	network, ended := Network{TLS: issuer.Client().Transport.(*http.Transport).TLSClientConfig}, make(chan attempt, 1)
	network.race(t.Context(), "https://"+listener.Addr().String(), ended)
	a := <-ended
	must.Do(t, a.err)
	t.Cleanup(func() { _ = a.socket.CloseNow() })
	return a.socket
}

func readMessage(r io.Reader) []byte { return must.Get(wsutil.ReadClientMessage(r, nil))[0].Payload }

func expectEcho(t *testing.T, socket *websocket.Conn) {
	must.Do(t, socket.Write(t.Context(), websocket.MessageBinary, []byte("hello")))
	if _, got, err := socket.Read(t.Context()); string(got) != "hello" {
		t.Errorf("it read %q: %v", got, err)
	}
}

func TestADeviceDoesNotWaitForANodeToUpgradeItsSocket(t *testing.T) {
	expectEcho(t, dialOnce(t, wire.DirectProtocol, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		must.Get(http.ReadRequest(in))
		frame := ws.NewBinaryFrame(readMessage(in)) // before any answer
		must.Get(io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n"+string(ws.MustCompileFrame(frame))))
	}))
}

func TestADeviceWaitsForAProxyToUpgradeItsSocket(t *testing.T) {
	expectEcho(t, dialOnce(t, "http/1.1", func(conn net.Conn) {
		must.Get(ws.Upgrade(conn)) // which drops whatever has come behind the request
		_ = wsutil.WriteServerBinary(conn, must.Get(wsutil.ReadClientBinary(conn)))
	}))
}

func TestADeviceThatHasNotWaitedStillHearsOfARefusal(t *testing.T) {
	socket := dialOnce(t, wire.DirectProtocol, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		must.Get(http.ReadRequest(in))
		readMessage(in)
		must.Get(io.WriteString(conn, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"))
	})
	must.Do(t, socket.Write(t.Context(), websocket.MessageBinary, []byte("hello")))
	if _, _, err := socket.Read(t.Context()); err == nil || !strings.Contains(err.Error(), "403 Forbidden") {
		t.Errorf("it read with %v", err)
	}
}
