package socket

import (
	"container/list"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/descriptors"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// When the process runs out of descriptors, a listener closes one connection in shedShare, and at least minShed.
// It replaces none of them for shedFor, or newcomers would take what it has freed.
const (
	shedShare  = 100
	minShed    = 8
	shedFor    = 5 * time.Second
	shedNotice = time.Minute
)

// Listen returns a listener whose connections can be written to without blocking even under TLS.
// While limit of them are open it accepts no more, and newcomers wait in the kernel's queue.
func Listen(tcp *net.TCPListener, limit int, logger *slog.Logger) net.Listener {
	l := &listener{TCPListener: tcp, logger: logger, notice: rate.Sometimes{Interval: shedNotice}, limit: limit}
	l.changed.L, l.accepting.Slice, l.accepting.PerCore = &l.mu, time.Millisecond, 32
	l.recovery = time.AfterFunc(shedFor, func() { l.update(func() { l.limit = limit }) })
	l.stopShedding = descriptors.OnShortage(l.shed)
	return l
}

type listener struct {
	*net.TCPListener
	logger       *slog.Logger
	notice       rate.Sometimes
	recovery     *time.Timer // restores the limit
	stopShedding func()
	accepting    pause.Turnstile

	mu      sync.Mutex
	changed sync.Cond
	open    list.List // of *transport, oldest first
	limit   int
	closed  bool
}

func (l *listener) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	l.changed.Broadcast()
}

// Accept must be called from one goroutine at a time.
func (l *listener) Accept() (net.Conn, error) {
	_ = l.accepting.Pass(context.Background(), 0)
	conn, err := descriptors.Retry(func() (*net.TCPConn, error) {
		l.awaitRoom()
		return l.AcceptTCP()
	})
	if err != nil {
		return nil, err
	}
	t := &transport{Conn: conn, listener: l, isNew: true}
	l.update(func() { t.place = l.open.PushBack(t) })
	return t, nil
}

func (l *listener) awaitRoom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.open.Len() >= l.limit && !l.closed {
		l.changed.Wait()
	}
}

func (l *listener) release(t *transport) { l.update(func() { l.open.Remove(t.place) }) }

// shed closes the newest connections, on which the least work has been spent.
func (l *listener) shed() {
	var newest []*transport
	l.update(func() {
		count := max(l.open.Len()/shedShare, minShed)
		for e := l.open.Back(); e != nil && len(newest) < count; e = e.Prev() {
			newest = append(newest, e.Value.(*transport))
		}
		l.limit = l.open.Len() - len(newest)
		l.recovery.Reset(shedFor)
	})
	for _, t := range newest {
		_ = t.Close() // the descriptor is free whatever the error
	}
	l.notice.Do(func() {
		l.logger.Warn("the node has reached its limit on open files, and is closing connections: raise the limit")
	})
}

func (l *listener) Close() error {
	l.stopShedding()
	l.recovery.Stop()
	defer l.update(func() { l.closed = true })
	return l.TCPListener.Close()
}
