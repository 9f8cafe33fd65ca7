package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A node may work on a request for a minute and say nothing, and the kernel of a paused one still keeps its connections. So silence alone
// proves little. A client that has waited for a while asks whether the node is ready, and leaves it if it is not while another is.
const (
	doubtAfter   = 3 * time.Second
	readyTimeout = 5 * time.Second
)

var errNotReady = errors.New("the node has stopped answering, and another is ready")

// A watch guards one try of a request.
type watch struct {
	client *Client
	node   uint32
	cancel context.CancelCauseFunc
}

// wait notes that the client waits for the node, until end is called.
func (w *watch) wait() (end func()) {
	if len(w.client.URLs) < 2 {
		return func() {}
	}
	waiting, stop := context.WithCancel(context.Background())
	timer := time.AfterFunc(doubtAfter, func() { w.doubt(waiting) })
	return func() { timer.Stop(); stop() }
}

func (w *watch) doubt(waiting context.Context) {
	c := w.client
	for goesOn := true; goesOn; goesOn = pause.For(waiting, doubtAfter) {
		if c.isReady(waiting, w.node) {
			continue
		}
		if other, ok := c.readyBesides(waiting, w.node); ok && waiting.Err() == nil {
			c.node.CompareAndSwap(w.node, other)
			w.cancel(errNotReady)
			return
		}
	}
}

// readyBesides returns the first of the other nodes to say that it is ready.
func (c *Client) readyBesides(ctx context.Context, node uint32) (other uint32, ok bool) {
	ctx, stop := context.WithTimeout(ctx, readyTimeout)
	defer stop()
	ready := make(chan uint32, len(c.URLs))
	for i := range uint32(len(c.URLs) - 1) {
		go func() {
			if c.isReady(ctx, node+1+i) {
				ready <- node + 1 + i
			}
		}()
	}
	select {
	case other = <-ready:
		return other, true
	case <-ctx.Done():
		return 0, false
	}
}

func (c *Client) isReady(ctx context.Context, node uint32) bool {
	ctx, stop := context.WithTimeout(ctx, readyTimeout)
	defer stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(c.urlOf(node), "/")+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (c *Client) urlOf(node uint32) string { return c.URLs[int(node)%len(c.URLs)] }

// A guardedBody is the answer to a try, whose watch ends when it is closed.
type guardedBody struct {
	io.ReadCloser
	watch *watch
}

func (b guardedBody) Read(into []byte) (int, error) {
	defer b.watch.wait()()
	return b.ReadCloser.Read(into)
}

func (b guardedBody) Close() error {
	defer b.watch.cancel(nil)
	return b.ReadCloser.Close()
}

// A watchedBody calls giveUp if a read gets nothing for too long. That works behind a load balancer too, where there is no other node to ask.
type watchedBody struct {
	io.ReadCloser
	silence time.Duration
	giveUp  func()
}

func (b watchedBody) Read(into []byte) (int, error) {
	defer time.AfterFunc(b.silence, b.giveUp).Stop()
	return b.ReadCloser.Read(into)
}
