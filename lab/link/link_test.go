package link_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/link"
)

// eachWay runs a test on plain sockets and on pumped ones. The server's end of each connection goes to serve.
func eachWay(t *testing.T, shape link.Link, serve func(net.Conn), test func(t *testing.T, dial func() net.Conn)) {
	plain := new(net.Dialer).DialContext
	for name, dial := range map[string]link.DialFunc{"plain": plain, "pumped": link.Pumped(plain)} {
		t.Run(name, func(t *testing.T) {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() {
						defer conn.Close()
						serve(conn)
					}()
				}
			}()
			test(t, func() net.Conn {
				return must.Get(shape.Line(1, dial).Dial(t.Context(), "tcp", listener.Addr().String()))
			})
		})
	}
}

// The server reads nothing at first and the device reads nothing until it has written all, so every buffer fills.
func TestBytesArriveWholeAndNoSoonerThanTheLinkAllows(t *testing.T) {
	const size, roundTrip, transfer = 8 << 20, 20 * time.Millisecond, 8 << 20 * 8 * time.Millisecond / 800_000
	echo := func(conn net.Conn) {
		time.Sleep(2 * transfer)
		b := make([]byte, size)
		_, _ = io.ReadFull(conn, b)
		_, _ = conn.Write(b)
	}
	eachWay(t, link.Link{Kbit: 800_000, RoundTrip: roundTrip}, echo, func(t *testing.T, dial func() net.Conn) {
		var devices sync.WaitGroup
		for range 3 {
			devices.Go(func() {
				sent, began := make([]byte, size), time.Now()
				must.Get(rand.Read(sent))
				conn := dial()
				defer conn.Close()
				must.Get(conn.Write(sent))
				got := must.Get(io.ReadAll(conn))
				if took := time.Since(began); !bytes.Equal(got, sent) || took < roundTrip+3*transfer {
					t.Errorf("%d of %d bytes came back, in %v", len(got), size, took)
				}
			})
		}
		devices.Wait()
	})
}

// The round trip is longer than a pump's wheel.
func TestWhatWasWrittenBeforeACloseArrives(t *testing.T) {
	heard := make(chan string)
	listen := func(conn net.Conn) { heard <- string(must.Get(io.ReadAll(conn))) }
	const oneWay = 1100 * time.Millisecond
	eachWay(t, link.Link{RoundTrip: 2 * oneWay}, listen, func(t *testing.T, dial func() net.Conn) {
		conn := dial()
		began := time.Now()
		must.Get(conn.Write([]byte("goodbye")))
		must.Do(t, conn.Close())
		if got := <-heard; got != "goodbye" || time.Since(began) < oneWay-time.Millisecond {
			t.Errorf("the server heard %q after %v", got, time.Since(began))
		}
	})
}

func TestALineSaysHowLongItWasKeptWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, server := net.Pipe()
		line := link.Link{RoundTrip: 100 * time.Millisecond}.Line(1, func(context.Context, string, string) (net.Conn, error) { return near, nil })
		conn := must.Get(line.Dial(t.Context(), "", ""))
		exchange := func(dawdle time.Duration) time.Duration {
			must.Get(server.Write([]byte("a")))
			must.Get(server.Write([]byte("b")))
			time.Sleep(dawdle)
			must.Get(io.ReadFull(conn, make([]byte, 2)))
			return line.Lateness()
		}
		if prompt, late := exchange(0), exchange(time.Second); prompt != 0 || late != 948*time.Millisecond {
			t.Errorf("a prompt device was %v late, and one that dawdled %v", prompt, late)
		}
		must.Do(t, conn.Close())
		_, _ = io.ReadAll(server)
	})
}
