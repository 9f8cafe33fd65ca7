package compat

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A sent is one frame of a recorded connection.
type sent struct {
	ByServer bool `json:",omitempty"`
	Kind     string
	Bytes    []byte
}

// framesOf cuts a message into frames.
func framesOf(message []byte, byServer bool) (frames []sent, _ error) {
	for len(message) > 0 {
		frame, rest, err := wire.NextFrame(string(message))
		if err != nil {
			return nil, err
		}
		frames = append(frames, sent{byServer, fmt.Sprintf("%T", frame)[len("*wire."):], message[:len(message)-len(rest)]})
		message = []byte(rest)
	}
	return frames, nil
}

// withSocket calls use with the URL of a server that accepts WebSockets, and returns once each has been served.
func withSocket(use func(url string), serve func(*websocket.Conn)) {
	var serving sync.WaitGroup
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serving.Add(1)
		defer serving.Done()
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			defer socket.CloseNow()
			serve(socket)
		}
	}))
	defer serving.Wait()
	defer server.Close()
	use(server.URL)
}

// record calls use with the URL of a proxy to a node, and returns the frames that passed.
func record(t *testing.T, url string, use func(proxy string)) (recording []sent) {
	var mu sync.Mutex
	forward := func(from, to *websocket.Conn, byServer bool) {
		defer to.CloseNow()
		for {
			kind, message, err := from.Read(t.Context())
			if err != nil {
				return
			}
			frames, err := framesOf(message, byServer)
			mu.Lock()
			recording = append(recording, frames...)
			mu.Unlock()
			if err != nil || to.Write(t.Context(), kind, message) != nil {
				return
			}
		}
	}
	withSocket(use, func(device *websocket.Conn) {
		node, _, err := websocket.Dial(t.Context(), url+wire.Path, nil)
		if err != nil {
			t.Error(err)
			return
		}
		var down sync.WaitGroup
		down.Go(func() { forward(node, device, true) })
		forward(device, node, false)
		down.Wait()
	})
	return recording
}

// replay plays one end of a recording. It goes on only once the other end has made the requests, or given the answers, that it had by then.
func replay(ctx context.Context, socket *websocket.Conn, recording []sent, asServer bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	heard := map[string]int{}
	for _, frame := range recording {
		var err error
		switch kind := frame.Kind; {
		case kind == "Ping" || kind == "Pong":
		case frame.ByServer == asServer:
			err = socket.Write(ctx, websocket.MessageBinary, frame.Bytes)
		case kind == "Follow" || kind == "Push" || kind == "Sync" || kind == "Welcome" || kind == "Verdicts" || kind == "Synced":
			for heard[kind]--; heard[kind] < 0 && err == nil; {
				err = hear(ctx, socket, heard)
			}
		}
		if err != nil {
			return fmt.Errorf("at a %s: %w", frame.Kind, err)
		}
	}
	return nil
}

// hear reads a message, counts its frames by kind, and answers its Pings.
func hear(ctx context.Context, socket *websocket.Conn, heard map[string]int) error {
	_, message, err := socket.Read(ctx)
	if err != nil {
		return err
	}
	frames, err := framesOf(message, false)
	for _, frame := range frames {
		if heard[frame.Kind]++; frame.Kind == "Ping" {
			err = socket.Write(ctx, websocket.MessageBinary, wire.AppendFrame(nil, &wire.Pong{}))
		}
	}
	return err
}
