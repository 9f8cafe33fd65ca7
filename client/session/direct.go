package session

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A hastyTransport saves the round trip in which a WebSocket is upgraded, if the TLS handshake shows that the other end is a node and no
// proxy: see [wire.DirectProtocol]. It then takes the answer for granted, and the first read checks it.
type hastyTransport struct{ *http.Transport }

func (t hastyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if proxy, err := proxyOf(t.Transport, request); request.URL.Scheme != "https" || proxy != nil || err != nil {
		return t.Transport.RoundTrip(request)
	}
	raw, err := t.DialContext(request.Context(), "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "443")))
	if err != nil {
		return nil, err
	}
	config := cmp.Or(t.TLSClientConfig, new(tls.Config)).Clone()
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, request.URL.Hostname()), []string{wire.DirectProtocol, "http/1.1"}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(request.Context()); err != nil {
		_ = raw.Close()
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol == wire.DirectProtocol {
		return assumeUpgrade(conn, request)
	}
	t.DialTLSContext = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		_ = raw.Close() // the transport may not have taken it
	}
	return response, err
}

// assumeUpgrade returns the answer that a node will give to the request, which has yet to be sent.
func assumeUpgrade(conn net.Conn, request *http.Request) (*http.Response, error) {
	var unsent bytes.Buffer
	if err := request.Write(&unsent); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return switchingProtocols(request, &hastyStream{Conn: conn, request: unsent.Bytes()}), nil
}

func switchingProtocols(request *http.Request, stream net.Conn) *http.Response {
	accept := sha1.Sum([]byte(request.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")) // RFC 6455, section 4.2.2
	return &http.Response{
		StatusCode: http.StatusSwitchingProtocols, Body: stream,
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Accept": {base64.StdEncoding.EncodeToString(accept[:])}},
	}
}

// A hastyStream sends the request with its first write, and takes the answer off its first read.
type hastyStream struct {
	net.Conn
	request []byte    // nil once it has been sent
	frames  io.Reader // nil until the answer has been read
}

func (s *hastyStream) Write(p []byte) (int, error) {
	if s.request == nil {
		return s.Conn.Write(p)
	}
	first := append(s.request, p...)
	s.request = nil
	if _, err := s.Conn.Write(first); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (s *hastyStream) Read(p []byte) (int, error) {
	if s.frames == nil {
		buffered := bufio.NewReader(s.Conn)
		response, err := http.ReadResponse(buffered, nil)
		if err != nil {
			return 0, err
		} else if response.StatusCode != http.StatusSwitchingProtocols {
			return 0, fmt.Errorf("the node has answered the request for a WebSocket with %s", response.Status)
		}
		ahead, _ := buffered.Peek(buffered.Buffered())
		s.frames = io.MultiReader(bytes.NewReader(ahead), s.Conn)
	}
	return s.frames.Read(p)
}
