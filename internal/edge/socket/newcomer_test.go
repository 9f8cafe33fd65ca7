package socket_test

import (
	"log/slog"
	"net"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause/pausetest"
)

func TestACrowdOfHandshakesLeavesRoom(t *testing.T) {
	listener := socket.Listen(must.Get(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener), pausetest.Crowd, slog.New(slog.DiscardHandler))
	defer listener.Close()
	var accepted []net.Conn
	for range pausetest.Crowd {
		device := must.Get(net.Dial("tcp", listener.Addr().String()))
		defer device.Close()
		must.Get(device.Write([]byte("hello")))
		accepted = append(accepted, must.Get(listener.Accept()))
	}
	pausetest.LeavesRoom(t, func(shakeHands func()) {
		for _, conn := range accepted {
			go func() {
				defer conn.Close()
				must.Get(conn.Read(make([]byte, 5)))
				shakeHands()
			}()
		}
	})
}
