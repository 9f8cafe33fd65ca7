package socket_test

import (
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// It may have waited in the kernel's queue, where the node cannot time it.
func TestAHandshakeThatItsClientHasGivenUpIsNotBegun(t *testing.T) {
	listener := socket.Listen(must.Get(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener), 10, slog.New(slog.DiscardHandler))
	defer listener.Close()
	isBegun := func() bool {
		device := must.Get(net.Dial("tcp", listener.Addr().String()))
		must.Get(device.Write([]byte("\x16\x03\x01")))
		must.Do(t, device.Close())
		conn := must.Get(listener.Accept())
		defer conn.Close()
		_, err := conn.Read(make([]byte, 5))
		return err != io.EOF
	}
	for tries := 1; isBegun(); tries++ { // the kernel may have yet to deliver the end
		if tries == 100 {
			t.Fatal("each is")
		}
	}
}
