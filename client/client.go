// Package client is the Go client: a device that reads and edits offline, in its own version.
//
// A client holds the server's cells for each space that it follows, and one queue of its own edits. The app sees the
// server's cells with the queued edits replayed on top, translated to the app's version. So an app upgrades simply by
// opening the same [Storage] with a newer bundle.
//
// An edit merges with the writes that its author had not seen. By default the author has seen what the device shows. A form
// may be older than that, so it passes the record that it showed as the Base of its ops: see [Space.Edit]. A rejected edit is
// made again with [Client.Retry].
//
// Storage always holds some state that the client was in, including every edit whose call has returned. Each event
// changes memory, and then commits all its changes at once. If a commit fails, its writes are added to the next, and
// nothing is pushed until one succeeds. But a frame of a feed, or an outcome, is undone in memory if its commit
// fails. Otherwise the app could show something that would be gone after a crash.
// From its first edit on, a device keeps 1 MiB of its storage in reserve, so that one which is full can still sync.
//
// Package session speaks the protocol, and package replica applies what it brings.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ErrClosed is returned by a client that has been closed.
var ErrClosed = errors.New("the client is closed")

// Config is what an app gives [Open].
type Config struct {
	Network session.Network
	// Bundle is the app's version, from schema.Catalog.Bundle.
	Bundle schema.Bundle
	// Storage is used by one client at a time. The client does not close it.
	Storage Storage
	// Spaces are followed, as are all that were followed before and not left.
	Spaces []string
	// User says who is using a shared device. Other users' edits wait for them, unseen. All of one
	// user's tokens must have the same subject.
	User string
	// Offline puts off connecting until [Client.Connect].
	Offline bool
	// OnVerdict, if it is set, is told of each verdict, on edits of earlier launches too. Syncing
	// waits for it, so it must not call Sync, Disconnect or Close.
	OnVerdict func(*Edit, Verdict)
}

// A Client is one launch of an app. It is safe for concurrent use.
type Client struct {
	config  Config
	version *schema.Version
	session *session.Session
	closed  context.Context
	close   context.CancelCauseFunc

	control sync.Mutex // orders Connect and Disconnect, which wait and so cannot hold mu
	stop    func()     // ends the session's run; nil while offline

	mu          sync.Mutex
	identity    identity
	catalog     *schema.Catalog          // the server's entries
	translator  *lens.Translator         // those, and the bundles
	bundles     map[string]schema.Bundle // of every app that has made an edit here, by bundleKey
	spaces      map[string]*Space
	launch      uint64
	queue       []*Edit // in the order made
	rejected    []*Edit
	lastID      uint64
	decidedID   uint64              // no queued edit with a higher id has a verdict
	restores    uint64              // how many this launch has been told of
	installs    uint64              // how many times this launch has replaced or rewound the copy of a space
	arrivals    map[string]*arrival // by their keys in storage
	conflicts   map[string]conflict
	settled     []string // the lasting names of the last conflicts to be dismissed
	lastSettled uint64   // the number of the last of those
	status      session.Status
	// subjectIsSure is set once this connection can only be for the subject that identity has for the user.
	subjectIsSure bool
	pushed        bool // this launch has given the session edits, which it may send again

	unsaved map[string][]byte // writes that no commit has taken yet
	// unsavedEntries are the entries of the catalog that have found no room.
	unsavedEntries map[string][]byte
	reserved       bool    // the storage is known to hold the reserve
	erasing        bool    // the storage has yet to be rid of old copies of erased values
	decided        []*Edit // verdicts that the app has not been told
	ahead          []*Edit // those whose verdicts the app is not told yet: see [Client.isAhead]
	changed        chan struct{}
}

// Open loads a device from its storage, and connects unless config.Offline is set.
func Open(config Config) (*Client, error) {
	if config.Storage == nil || len(config.Network.URLs) == 0 {
		return nil, errors.New("a client needs storage and at least one URL")
	}
	c := &Client{
		config:         config,
		bundles:        map[string]schema.Bundle{},
		spaces:         map[string]*Space{},
		launch:         session.NewLaunch(),
		arrivals:       map[string]*arrival{},
		conflicts:      map[string]conflict{},
		status:         session.Status{State: session.Offline},
		unsaved:        map[string][]byte{},
		unsavedEntries: map[string][]byte{},
		changed:        make(chan struct{}),
	}
	c.closed, c.close = context.WithCancelCause(context.Background())
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("open the device's storage: %w", err)
	}
	if c.version = c.translator.Catalog().Version(config.Bundle.Version); c.version == nil {
		return nil, fmt.Errorf("the bundle lacks its own version, %d", config.Bundle.Version)
	}
	c.session = session.New(config.Network, (*device)(c))
	for name, s := range c.spaces {
		if s.followed {
			c.session.Follow(name)
		}
	}
	for _, name := range config.Spaces {
		if err := c.Follow(name); err != nil {
			return nil, err
		}
	}
	if !config.Offline {
		c.Connect()
	}
	return c, nil
}

// Connect keeps the client connected from now on. It does not wait.
func (c *Client) Connect() {
	c.control.Lock()
	defer c.control.Unlock()
	if c.stop == nil {
		ctx, cancel := context.WithCancel(c.closed)
		var barriers sync.WaitGroup
		barriers.Go(func() { c.passBarriers(ctx) })
		barriers.Go(func() { c.passEarlyBarriers(ctx) })
		stop := c.session.Start(c.closed)
		c.stop = func() {
			stop()
			cancel()
			barriers.Wait()
		}
	}
}

// Disconnect works offline until the next Connect.
func (c *Client) Disconnect() {
	c.control.Lock()
	defer c.control.Unlock()
	if c.stop != nil {
		c.stop()
		c.stop = nil
	}
}

// AdoptCluster makes the device sync with the cluster that it has found at its URL, while its state is
// [session.DifferentCluster]. Its records are replaced by that cluster's, and its pending edits are sent there.
func (c *Client) AdoptCluster() error {
	if c.Status().State != session.DifferentCluster {
		return errors.New("the device has not met a different cluster")
	}
	c.Disconnect()
	defer c.Connect()
	return c.update(func() error {
		c.identity.Cluster = 0
		return c.startOver(0, true)
	})
}

// Close disconnects for good. Pending edits stay in storage for the next launch.
func (c *Client) Close() error {
	c.close(ErrClosed)
	c.Disconnect()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.commit()
}

// Follow keeps a copy of a space on the device, in this launch and later ones.
func (c *Client) Follow(name string) error {
	if err := wire.CheckSpace(name); err != nil {
		return err
	}
	defer c.session.Follow(name)
	return c.update(func() error {
		if s := c.space(name); !s.followed { // so that a device with no room can be opened
			s.followed = true
			c.saveSpace(s)
		}
		return nil
	})
}

// Leave drops the device's copy of a space. Edits to it are still sent.
func (c *Client) Leave(name string) error {
	c.session.Leave(name)
	return c.update(func() error {
		c.dropSpace(c.space(name))
		return nil
	})
}

// Sync waits until every edit made so far has its verdict, and the device holds everything that
// was acknowledged in its spaces by then. It does not connect a client that is offline.
func (c *Client) Sync(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.closed, func() { cancel(ErrClosed) })()
	for {
		restores := locked(c, &c.restores)
		for _, edit := range c.Pending() {
			if _, err := edit.Wait(ctx); err != nil {
				return err
			}
		}
		// A restore meanwhile may have taken verdicts back.
		if err := c.session.Sync(ctx); err != nil {
			return err
		} else if locked(c, &c.restores) == restores {
			if err := c.askAboutErasures(ctx); err != nil {
				return err
			}
			return c.awaitArrivals(ctx)
		}
	}
}

// Changed returns a channel that is closed when anything that the client shows may have changed.
func (c *Client) Changed() <-chan struct{} { return locked(c, &c.changed) }

// Status returns the state of the connection.
func (c *Client) Status() session.Status { return locked(c, &c.status) }

// Progress returns how far the device has got with sending its queue, and with receiving what it had missed.
// It moves with every acknowledgement, which [Client.Changed] does not report, so ask again as often as you like.
func (c *Client) Progress() (sending, receiving session.Transfer) {
	return c.session.Progress(len(c.Pending()))
}

// Catalog returns the catalog as the device last heard it. It says, for one, whether the app's
// version has been rolled back.
func (c *Client) Catalog() *schema.Catalog { return locked(c, &c.catalog) }

// Epoch returns the cluster's epoch, or 0 before the first connection. It changes when the cluster
// is restored from a backup, which may lack edits that were acknowledged.
func (c *Client) Epoch() uint64 { return locked(c, &c.identity.Epoch) }

// Author returns the device's id.
func (c *Client) Author() string { return c.identity.Author }

func locked[T any](c *Client, field *T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *field
}

// update handles one event: it changes memory, commits, and then tells the app.
func (c *Client) update(change func() error) error {
	c.mu.Lock()
	err := context.Cause(c.closed)
	if err == nil {
		err = change()
	}
	if err == nil {
		err = c.commit()
	}
	var decided []*Edit
	all := append(c.ahead, c.decided...)
	c.ahead, c.decided = nil, nil
	for _, edit := range all {
		if c.isAhead(edit) {
			c.ahead = append(c.ahead, edit)
		} else {
			decided = append(decided, edit)
		}
	}
	verdicts, promises := make([]Verdict, len(decided)), make([]*promise, len(decided))
	for i, edit := range decided {
		verdicts[i], promises[i] = *edit.entry.Verdict, edit.promise
	}
	c.notify()
	c.mu.Unlock()
	for i, edit := range decided {
		if c.config.OnVerdict != nil {
			c.config.OnVerdict(edit, verdicts[i])
		}
		promises[i].keep(verdicts[i])
	}
	return err
}

func (c *Client) notify() {
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *Client) setCatalog(catalog *schema.Catalog) error {
	translator, err := lens.New(c.readable(catalog))
	if err != nil {
		return err
	}
	c.catalog, c.translator = catalog, translator
	for _, s := range c.spaces {
		s.replica.SetTranslator(translator)
		s.overlay = nil
	}
	return nil
}
