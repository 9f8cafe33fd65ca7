package native

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// ports has every port whose handle is not spent.
var ports = table{open: map[int64]*port{}}

type table struct {
	mu   sync.Mutex
	open map[int64]*port
	last int64
}

func (t *table) add() int64 {
	panics.Handle(t.abandonAll)
	returnMemoryAfterBursts()
	p := &port{calls: map[int64]*call{}, asks: map[int64]chan *request{}}
	p.events.arrived.L = &p.events.mu
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.open[t.last] = p
	return t.last
}

func (t *table) find(handle int64) *port {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.open[handle]
}

func (t *table) remove(handle int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.open, handle)
}

// abandonAll follows a panic in a client's own goroutine, which does not say whose it is.
func (t *table) abandonAll(cause any) {
	t.mu.Lock()
	all := slices.Collect(maps.Values(t.open))
	t.mu.Unlock()
	for _, p := range all {
		p.abandon(cause)
	}
}

// A stage is how far a port has got. It only moves forward.
type stage int

const (
	unused stage = iota
	used         // it has been asked to open a device, which may have failed
	closing
	ended
)

type port struct {
	events  eventQueue
	running sync.WaitGroup // the calls

	mu      sync.Mutex // never held while the client is called, so that a stuck client leaves the port able to end
	stage   stage
	device  *device // nil until it is open
	calls   map[int64]*call
	asks    map[int64]chan *request
	lastAsk int64
	// turn is closed once the latest call has let the next one begin. It is nil before the first.
	turn chan struct{}
}

// A call is a request that has yet to end.
type call struct {
	*request
	*device
	port   *port
	ctx    context.Context
	cancel context.CancelCauseFunc
	more   chan struct{}
	// yield lets the next call begin. A verb calls it before it waits.
	yield func()
}

func (p *port) accept(text []byte) int {
	defer p.survive()
	r := new(request)
	err := decode(text, r)
	if err != nil {
		var named struct{ ID int64 }
		_ = json.Unmarshal(text, &named) // it then has no id
		r = &request{ID: named.ID}
	} else if len(r.Ops)+len(r.Set) > 0 { // a query stores nothing, so its bounds may be rounded
		if err = value.CheckNumbers(text); err != nil {
			err = &failure{string(lens.Invalid), err.Error()}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.calls[r.ID]
	switch {
	case p.stage == ended:
		return NoPort
	case r.Do == token:
		offer(p.asks[r.ID], r)
	case r.Do == more && c != nil:
		offer(c.more, struct{}{})
	case r.Do == cancel && c != nil:
		c.cancel(&failure{cancelled, "the request was cancelled"})
	case r.Do == more || r.Do == cancel: // it has crossed the request's last event
	case r.ID <= 0 || c != nil:
		return Malformed
	case err != nil:
		p.answer(r.ID, nil, err)
	default:
		if err := p.start(r); err != nil {
			p.answer(r.ID, nil, err)
		}
	}
	return Accepted
}

// decode refuses a field that it does not know, since to ignore one could lose a part of an edit.
// It also refuses text that is not Unicode, in which package json would put U+FFFD.
func decode(text []byte, into any) error {
	if !utf8.Valid(text) || hasLoneSurrogate(text) {
		return &failure{badRequest, "the request is not UTF-8, or has half of a surrogate pair"}
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return &failure{badRequest, err.Error()}
	} else if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return &failure{badRequest, "something follows the request"}
	}
	return nil
}

// escapes matches those in JSON that can hide or be a surrogate. Its group is a surrogate with no partner.
var escapes = regexp.MustCompile(`(?i)\\\\|\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f])`)

func hasLoneSurrogate(text []byte) bool {
	if !bytes.Contains(text, []byte(`\u`)) {
		return false
	}
	return slices.ContainsFunc(escapes.FindAllSubmatch(text, -1), func(found [][]byte) bool { return found[1] != nil })
}

func offer[T any](to chan T, value T) {
	select {
	case to <- value:
	default:
	}
}

// start is called with p.mu held.
func (p *port) start(r *request) error {
	verb := verbs[r.Do]
	switch {
	case p.stage == closing:
		return client.ErrClosed
	case r.Do == shut:
		p.stage = closing
		p.cancelCalls()
		go p.close(r.ID)
		return nil
	case r.Do == open && p.stage != unused:
		return &failure{badRequest, "a port opens only one device"}
	case r.Do == open:
		p.stage, verb = used, (*call).open
	case verb == nil:
		return &failure{badRequest, fmt.Sprintf("there is no verb %q", r.Do)}
	case p.device == nil:
		return &failure{badRequest, "no device is open"}
	}
	c := &call{request: r, device: p.device, port: p, more: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	p.calls[r.ID] = c
	mine, next := p.turn, make(chan struct{})
	p.turn, c.yield = next, sync.OnceFunc(func() { close(next) })
	p.running.Go(func() {
		defer p.survive()
		if mine != nil {
			<-mine // even if it is cancelled, since those after it must not pass those before
		}
		result, err := verb(c)
		c.yield()
		c.cancel(nil)
		p.mu.Lock()
		delete(p.calls, r.ID)
		p.mu.Unlock()
		p.answer(r.ID, result, err)
	})
	return nil
}

func (p *port) cancelCalls() {
	for _, c := range p.calls {
		c.cancel(client.ErrClosed)
	}
}

func (p *port) answer(id int64, result any, err error) {
	e := event{ID: id}
	if err == nil {
		e.Result, err = json.Marshal(result)
	}
	if err != nil {
		e.Error = failureOf(err)
	}
	p.events.add(e)
}

// send gives the host an item.
func (c *call) send(item any) error {
	text, err := json.Marshal(item)
	if err == nil {
		c.port.events.add(event{ID: c.ID, Item: text})
	}
	return err
}

// tokens returns one of the host's sources of tokens, or nil for 0.
func (p *port) tokens(source int64) func(context.Context) (string, error) {
	if source == 0 {
		return nil
	}
	return func(ctx context.Context) (string, error) { return p.askForToken(ctx, source) }
}

func (p *port) askForToken(ctx context.Context, source int64) (string, error) {
	answer := make(chan *request, 1)
	p.mu.Lock()
	p.lastAsk--
	id := p.lastAsk
	p.asks[id] = answer
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.asks, id)
	}()
	p.events.add(event{ID: id, Source: source})
	select {
	case <-ctx.Done():
		return "", context.Cause(ctx)
	case r := <-answer:
		if r.Failure != "" {
			return "", errors.New(r.Failure)
		}
		return r.Token, nil
	}
}

func (p *port) close(id int64) {
	defer p.survive()
	p.running.Wait()
	p.mu.Lock()
	d := p.device
	p.mu.Unlock()
	var err error
	if d != nil {
		err = errors.Join(d.client.Close(), d.file.Close())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stage = ended
	p.answer(id, nil, err)
	p.events.end()
}

// survive is deferred by whatever runs for a port.
func (p *port) survive() {
	if cause := recover(); cause != nil {
		p.abandon(cause)
	}
}

// abandon ends a port after a panic. Its events end once the file is free to be opened again.
func (p *port) abandon(cause any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stage == ended {
		return
	}
	p.stage = ended
	p.events.add(event{Error: &failure{internal, fmt.Sprintf("%v\n%s", cause, debug.Stack())}})
	go func(d *device) {
		if d != nil {
			d.abandon()
		}
		p.events.end()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.cancelCalls()
	}(p.device)
}

// An eventQueue needs no limit: a request has at most two events in it.
type eventQueue struct {
	mu       sync.Mutex
	arrived  sync.Cond
	unread   []byte
	hasEnded bool
	// isMute says that a panic has been reported. That is the answer to every request which has none yet.
	isMute bool
}

func (q *eventQueue) add(e event) {
	text, _ := json.Marshal(e) // its parts have been encoded
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.hasEnded && !q.isMute {
		q.isMute = e.ID == 0
		q.unread = append(append(q.unread, text...), '\n')
		q.arrived.Broadcast()
	}
}

func (q *eventQueue) end() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hasEnded = true
	q.arrived.Broadcast()
}

func (q *eventQueue) read(buffer []byte) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.unread) == 0 && !q.hasEnded {
		q.arrived.Wait()
	}
	n := copy(buffer, q.unread)
	if q.unread = q.unread[n:]; len(q.unread) == 0 {
		q.unread = nil
	}
	return n
}
