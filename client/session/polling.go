package session

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A WebSocket can be carried by ordinary requests: one at a time sends, while another waits to receive. Their bodies are the bytes that
// would follow the handshake, so all above this file is the same. spec/protocol.md has the format.

const (
	maxRequestBytes = 128 << 10
	// requestTries is how often a request is made. It names its offset, so it is safe to repeat.
	requestTries = 3
	closeTimeout = time.Second
	pollingType  = "application/octet-stream"
)

// A poller is the far end of a connection's pipe.
type poller struct {
	client    *http.Client
	url, name string
	pipe      net.Conn
}

// openPolling is [Network.Open] by requests. It also returns a channel that is closed when the connection ends.
func (n *Network) openPolling(ctx context.Context, url string) (*websocket.Conn, net.Conn, <-chan struct{}, error) {
	if rest, ok := strings.CutPrefix(url, "ws"); ok {
		url = "http" + rest
	}
	p := &poller{client: &http.Client{Transport: n.Transport(), CheckRedirect: refuseRedirect}, url: url}
	name, err := p.post(ctx, "open", nil)
	if err != nil {
		p.client.CloseIdleConnections()
		return nil, nil, nil, fmt.Errorf("connect to %s by requests: %w", url, err)
	}
	near, far := net.Pipe()
	p.name, p.pipe = string(name), far
	ended := make(chan struct{})
	go func() {
		defer panics.Catch()
		defer close(ended)
		p.run()
	}()
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: &http.Client{Transport: upgraded{near}}})
	if err != nil {
		_ = near.Close()
		return nil, nil, nil, err
	}
	socket.SetReadLimit(wire.MaxServerMessageBytes)
	return socket, near, ended, nil
}

// upgraded answers a handshake itself.
type upgraded struct{ stream net.Conn }

func (u upgraded) RoundTrip(request *http.Request) (*http.Response, error) {
	return switchingProtocols(request, u.stream), nil
}

func (p *poller) run() {
	ctx, cancel := context.WithCancel(context.Background())
	defer p.client.CloseIdleConnections()
	defer cancel()
	go func() {
		defer panics.Catch()
		defer p.pipe.Close()
		p.receiveAll(ctx)
	}()
	unsent := make(chan []byte, 32) // of at most 4 KiB each, so about one request's worth
	go func() {
		defer panics.Catch()
		defer time.AfterFunc(closeTimeout, cancel) // what was written last may still go
		defer close(unsent)
		p.readAll(ctx, unsent)
	}()
	p.sendAll(ctx, unsent)
	_ = p.pipe.Close()
	_, _ = p.post(ctx, "close "+p.name+" 0", nil) // or else the node notices the silence
}

func (p *poller) readAll(ctx context.Context, unsent chan<- []byte) {
	for buffer := make([]byte, maxRequestBytes/cap(unsent)); ; {
		n, err := p.pipe.Read(buffer)
		if err != nil {
			return
		}
		select {
		case unsent <- bytes.Clone(buffer[:n]):
		case <-ctx.Done():
			return
		}
	}
}

func (p *poller) sendAll(ctx context.Context, unsent chan []byte) {
	sent := 0
	for data := range unsent {
		for range min(len(unsent), cap(unsent)-1) {
			data = append(data, <-unsent...)
		}
		if _, err := p.post(ctx, fmt.Sprint("send ", p.name, " ", sent), data); err != nil {
			return
		}
		sent += len(data)
	}
}

func (p *poller) receiveAll(ctx context.Context) {
	for received := 0; ; {
		data, err := p.post(ctx, fmt.Sprint("receive ", p.name, " ", received), nil)
		if err == nil && len(data) > 0 {
			_, err = p.pipe.Write(data)
		}
		if received += len(data); err != nil {
			return
		}
	}
}

func (p *poller) post(ctx context.Context, line string, data []byte) (answer []byte, err error) {
	for try, mayRepeat := 0, true; try < requestTries && mayRepeat; try++ {
		if answer, mayRepeat, err = p.postOnce(ctx, line, data); p.name == "" {
			break
		}
	}
	return answer, err
}

func (p *poller) postOnce(ctx context.Context, line string, data []byte) (answer []byte, mayRepeat bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(append([]byte(line+"\n"), data...)))
	if err != nil {
		return nil, false, err
	}
	request.Header.Set("Content-Type", pollingType)
	response, err := p.client.Do(request)
	if err != nil {
		return nil, true, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Header.Get("Content-Type"), pollingType) { // a captive portal answers 200 too
		return nil, response.StatusCode >= http.StatusInternalServerError, fmt.Errorf("the answer is %s", response.Status)
	}
	answer, err = io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
	return answer, err != nil, err
}
