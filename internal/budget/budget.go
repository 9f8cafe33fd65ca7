// Package budget shares out one node's memory and time among the subjects that use it, so that no
// token can take what the others need (P17).
//
// Suppose that Mallory opens a thousand connections and asks for a large record on each, but reads
// none of the answers. Every answer is charged to her one [Account]. Once she holds her share of the
// memory, her further requests wait or are told to come back, and nobody else notices.
//
// An account has three limits, and all of them are delays, never verdicts:
//
//   - Memory. A subject may hold a third as much as is still free. Alone it gets a quarter of the
//     budget, and however many subjects are greedy, some room is left for the next. Network switches
//     share their buffers by this rule, and call it a dynamic threshold.
//   - Time. A subject may cause half a second of work each second, with a burst for a backlog. What it
//     owes outlives its connections.
//   - Turns. A subject may have only a little work queued at one shard, so that another subject's edit
//     never waits behind much of it.
//
// The package leaves out what is stored. That is limited by quotas, which a shard decides from its log.
package budget

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// DefaultBytes is the size of a node's budget unless the operator chooses another.
const DefaultBytes = 1 << 30

// MinBytes is the smallest budget in which one subject's share holds the largest page, edit or record.
const MinBytes = 512 << 20

// So many bytes must stay free for each byte that one subject holds. Buffers for devices that are slow to read
// stop sooner, since they can stay for long, and must leave room for the subject's own requests.
const (
	freePerHeld     = 3
	freePerBuffered = 7
)

// Downloads and uploads leave one part in requestsShare of the budget free. Thousands of slow ones, each of another subject, would
// otherwise leave room only for requests that are as small as one of their pages.
const requestsShare = 16

// forgetEvery is how often the accounts that hold and owe nothing are dropped.
const forgetEvery = time.Minute

// Reasons to put off a request, which may succeed later.
var (
	ErrNoRoom = errors.New("the subject holds its share of the node's memory")
	ErrNoTime = errors.New("the subject has used its share of the node's time")
)

// A Node is the budget of one node. It is safe for concurrent use, and so are its accounts.
type Node struct {
	size int
	own  Account

	mu        sync.Mutex
	held      int
	accounts  map[string]*Account
	waiting   []*Account // those that have claims
	forgotten time.Time
}

// New returns a budget of so many bytes, or of [DefaultBytes] if that is 0.
func New(bytes int) *Node {
	if bytes == 0 {
		bytes = DefaultBytes
	}
	n := &Node{size: bytes, accounts: map[string]*Account{}}
	n.own.node = n
	return n
}

// Size returns the bytes that the node has to share out.
func (n *Node) Size() int { return n.size }

// Held returns the bytes that all accounts hold between them.
func (n *Node) Held() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.held
}

// Open returns a subject's account, which the caller must close. The empty subject stands for the node
// itself and for its operators. It may use any memory that is free, and has no limits on time or turns.
func (n *Node) Open(subject string) *Account {
	if subject == "" {
		return &n.own
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := time.Now(); now.Sub(n.forgotten) > forgetEvery {
		n.forgotten = now
		maps.DeleteFunc(n.accounts, func(_ string, a *Account) bool { return a.users == 0 && a.held == 0 && a.paidAt(now) })
	}
	a := n.accounts[subject]
	if a == nil {
		a = &Account{node: n, subject: subject}
		n.accounts[subject] = a
	}
	a.users++
	return a
}

// An Account is what one subject is using of a node, over all of its connections and requests.
type Account struct {
	node    *Node
	subject string

	// These are guarded by node.mu.
	users  int
	held   int
	claims []*claim // in order of arrival

	work
}

// A claim is a wait for memory.
type claim struct {
	bytes   int
	granted chan struct{}
}

// Subject returns whose account it is. That is empty for one with no limits, and for a nil one.
func (a *Account) Subject() string {
	if a == nil {
		return ""
	}
	return a.subject
}

func (a *Account) unlimited() bool { return a.Subject() == "" }

// Close ends one use of the account. Memory that is still held can be released afterwards.
func (a *Account) Close() {
	if !a.unlimited() {
		a.node.mu.Lock()
		defer a.node.mu.Unlock()
		a.users--
	}
}

// TryHold charges bytes to the account if there is room, and reports whether there was.
func (a *Account) TryHold(bytes int) bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return a.take(bytes, freePerHeld)
}

// TryBuffer is TryHold for bytes that wait for a device to read them.
func (a *Account) TryBuffer(bytes int) bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return a.takeInOrder(bytes)
}

// Buffer is TryBuffer for a transfer, which waits for room until ctx ends.
func (a *Account) Buffer(ctx context.Context, bytes int) error {
	n := a.node
	n.mu.Lock()
	if n.sparesRequests(bytes) && a.takeInOrder(bytes) {
		n.mu.Unlock()
		return nil
	}
	c := &claim{bytes, make(chan struct{})}
	if a.claims = append(a.claims, c); len(a.claims) == 1 {
		n.waiting = append(n.waiting, a)
	}
	n.mu.Unlock()

	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.Index(a.claims, c)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	a.claims = slices.Delete(a.claims, i, i+1)
	n.grant()
	return ErrNoRoom
}

// Release gives back bytes that the account holds.
func (a *Account) Release(bytes int) {
	n := a.node
	n.mu.Lock()
	defer n.mu.Unlock()
	a.held, n.held = a.held-bytes, n.held-bytes
	if a.held < 0 {
		panic("budget: more memory was released than was held")
	}
	n.grant()
}

// takeInOrder does not pass the subject's earlier claims, or a large one might wait for ever.
func (a *Account) takeInOrder(bytes int) bool {
	return bytes == 0 || len(a.claims) == 0 && a.take(bytes, freePerBuffered)
}

func (n *Node) sparesRequests(bytes int) bool {
	return bytes == 0 || n.size-n.held-bytes >= n.size/requestsShare
}

func (a *Account) take(bytes, freePerByte int) bool {
	n := a.node
	free := n.size - n.held - bytes
	if free < 0 || !a.unlimited() && freePerByte*(a.held+bytes) > free {
		return false
	}
	a.held, n.held = a.held+bytes, n.held+bytes
	return true
}

// grant gives memory to those who wait for it. One subject's claim never holds up another's.
func (n *Node) grant() {
	n.waiting = slices.DeleteFunc(n.waiting, func(a *Account) bool {
		for len(a.claims) > 0 && n.sparesRequests(a.claims[0].bytes) && a.take(a.claims[0].bytes, freePerBuffered) {
			close(a.claims[0].granted)
			a.claims = a.claims[1:]
		}
		return len(a.claims) == 0
	})
}

// A Tab is the memory that one piece of work has charged to an account, bit by bit, and gives back all
// at once. It is for one goroutine.
type Tab struct {
	Account *Account
	bytes   int
}

// Add charges more bytes, or returns [ErrNoRoom].
func (t *Tab) Add(bytes int) error {
	if !t.Account.TryHold(bytes) {
		return ErrNoRoom
	}
	t.bytes += bytes
	return nil
}

// Bytes returns what the tab holds.
func (t *Tab) Bytes() int { return t.bytes }

// Settle releases all that the tab holds. The tab can then be used again.
func (t *Tab) Settle() {
	if t.bytes > 0 {
		t.Account.Release(t.bytes)
		t.bytes = 0
	}
}
