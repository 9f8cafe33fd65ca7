package socket_test

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"

	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/pause/pausetest"
)

func TestACrowdOfHandshakesLeavesRoom(t *testing.T) {
	listener := socket.Listen(must.Get(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener), pausetest.Crowd, slog.New(slog.DiscardHandler))
	defer listener.Close()
	var served atomic.Int32
	var accepted []net.Conn
	for range pausetest.Crowd {
		device := must.Get(net.Dial("tcp", listener.Addr().String()))
		defer device.Close()
		must.Get(device.Write([]byte("hello")))
		accepted = append(accepted, must.Get(listener.Accept()))
	}
	pausetest.LeavesRoom(t, func(shakeHands func()) {
		var all sync.WaitGroup
		for _, conn := range accepted {
			all.Go(func() {
				defer conn.Close()
				if _, err := conn.Read(make([]byte, 5)); err == nil { // on a slow machine the last run out of time
					served.Add(1)
					shakeHands()
				}
			})
		}
		if all.Wait(); served.Load() == 0 {
			t.Error("nobody was served")
		}
	})
}

func TestACrowdOfMessagesLeavesRoom(t *testing.T) {
	defer socket.ShortenListening()()
	r := newRig(t, false, pausetest.Crowd)
	accepted := map[net.Conn]*socket.Conn{}
	for range pausetest.Crowd {
		device, c := r.dialRaw()
		accepted[device] = c
	}
	pausetest.LeavesRoom(t, func(answer func()) {
		var all sync.WaitGroup
		for _, c := range accepted {
			all.Go(func() {
				if _, err := c.Next(); err != nil {
					t.Error(err)
				}
				answer()
			})
		}
		for range 3 { // so that they all wait for the network
			pause.Round()
		}
		for device := range accepted {
			must.Get(device.Write(masked(ws.NewBinaryFrame([]byte("ping")))))
		}
		all.Wait()
	})
}
