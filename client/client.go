// Package client is the Go client: a device that reads and edits offline, in its own version.
//
// A client holds the server's cells for each space that it follows, and one queue of its own edits. The app sees those cells
// with the queued edits on top, translated to the app's version. So an app upgrades simply by opening the same [Storage]
// with a newer bundle.
//
// The server merges an edit with the writes that its author had not seen. By default the author has seen what the device shows.
// A form may be older than that, so it passes the record that it showed as the Base of its ops: see [Space.Edit]. What cannot
// be merged is a [Conflict], which [Client.Keep] settles. A rejected edit is kept, and made again with [Client.Retry].
// One that was rejected as writer_forgotten may have been applied already, and its retry would then count twice, so show its user the reason first.
//
// Storage always holds some state that the client was in, including every edit whose call has returned. Each event
// changes memory, and then commits all its changes at once. If that fails, memory goes back to what storage holds, so
// the app is never shown something that would be gone after a crash.
// From its first edit on, a device keeps 1 MiB of its storage in reserve, so that one which is full can still sync.
//
// Records stay in storage, and are read as they are needed: see packing.go. So are the indexes that queries use: see [Space.Find].
//
// Package session speaks the protocol, package replica installs what it brings, and package pending lays the queue on top.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ErrClosed is returned by a client that has been closed.
var ErrClosed = errors.New("the client is closed")

// ErrUpgradeRequired is returned by [Client.Sync] if the app's version is retired, or its client is too old. Its edits stay queued.
var ErrUpgradeRequired = errors.New("the app must be upgraded before it can sync")

// Config is what an app gives [Open].
type Config struct {
	Network session.Network
	// Bundle is the app's version, from schema.Catalog.Bundle.
	Bundle schema.Bundle
	// Storage is used by one client at a time. The client does not close it.
	Storage Storage
	// Spaces are followed, as are all that were followed before and not left. If they are too many, some have no feed, and Sync fails.
	Spaces []string
	// User says who is using a shared device. By default it is as [Client.SetUser] or [Client.SignOut] has left it. Other users' edits wait for them, unseen. All of one
	// user's tokens must have the same subject. A user sees a space only once the server has sent it to them.
	// Edits that were made with no user belong to the next one, unless the device has connected with none. They then go to a user with the same subject.
	// So do spaces that were downloaded with no user. Until a user has connected, their name stands for their subject.
	User string
	// FileCacheBytes is how much the device keeps of files that the server has too. Zero means 256 MiB.
	FileCacheBytes int64
	// Offline puts off connecting until [Client.Connect].
	Offline bool
	// OnVerdict, if it is set, is told of each verdict, on edits of earlier launches too. Syncing
	// waits for it, so it must not call anything that waits for syncing or stops it, such as Sync, SetUser or Close.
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
	// The client is connected while the app has asked for that, or while it has calls of SyncOnce under way.
	staysConnected bool
	borrowers      int

	following sync.Mutex // orders Follow and Leave, which call the session and so cannot hold mu

	// wantsSync asks for a Sync that the client itself needs.
	wantsSync chan struct{}

	mu         sync.Mutex
	identity   identity
	catalog    *schema.Catalog          // the server's entries
	translator *lens.Translator         // those, and the bundles
	indexer    *query.Indexer           // likewise
	bundles    map[string]schema.Bundle // of every app that has made an edit here, by bundleKey
	spaces     map[string]*Space
	shown      *pending.Device    // what the user sees
	dismissed  map[string]bool    // by conflictName
	notices    map[string]*notice // likewise
	lookUpNode int                // the place among the URLs of the last to answer a look-up

	edits       map[stamp]*Edit // all that the device keeps, of every user
	queue       []*Edit         // those that have no verdict, in the order made
	held        []*Edit         // those that a rule has held, and about which this connection has yet to ask
	lastID      uint64
	owesRequeue bool // requeueForToken has failed
	hasUnplaced bool
	queueFirst  bool   // the server has put off a question about a held edit
	requeues    uint64 // how often this launch has queued decided edits again, for a restore or a new token

	status session.Status
	// writable are the patterns of the spaces that the last token may write.
	writable []string
	// isPresumed says that the user is only the one who was last handed the device, so the app's token may be another's.
	isPresumed bool
	// subjectIsSure is set once this connection can only be for the subject that identity has for the user.
	subjectIsSure bool
	backlog       uint64 // the id of the last edit from before this connection
	metFullList   bool   // the feeds wait for the backlog: see full_list.go
	pushed        bool   // this launch has given the session edits, which it may send again

	unsaved         map[string][]byte // writes that no commit has taken yet
	isSealed        bool              // the storage's values have checksums: see damage.go
	damage          error
	distrustsCopies bool // damage has been found since the spaces were loaded
	// repairs are those of them that undo the commit of a new edit, which may have been made although it failed.
	repairs map[string][]byte
	// takesNothing says that the storage has refused even to drop the history, and has taken no commit since. To try that for each
	// new edit would read the whole storage each time.
	takesNothing bool
	// unsavedEntries are the entries of the catalog that have found no room.
	unsavedEntries map[string][]byte
	arrivals       *arrivals
	reserved       bool      // the storage is known to hold the reserve
	erasing        bool      // the storage has yet to be rid of old copies of erased values
	nextScrub      time.Time // before which no commit tries that again
	decided        []*Edit   // verdicts that the app has not been told
	forgotten      []*Edit   // edits that the present event has forgotten, which come back if it cannot be saved
	changed        chan struct{}
	stopped        bool // the app has disconnected during a call of SyncOnce
	packing
	files
}

// Open loads a device from its storage, and connects unless config.Offline is set.
func Open(config Config) (*Client, error) {
	if config.Storage == nil || len(config.Network.URLs) == 0 {
		return nil, errors.New("a client needs storage and at least one URL")
	}
	if config.Network.Fallback = new(session.Fallback); config.Network.Proxy == nil && config.Network.Dial == nil {
		config.Network.Proxy = http.ProxyFromEnvironment
	}
	c := &Client{
		files:          files{writing: map[string]bool{}, reading: map[string]int{}, fetching: map[*fileDownload]bool{}},
		config:         config,
		spaces:         map[string]*Space{},
		wantsSync:      make(chan struct{}, 1),
		status:         session.Status{State: session.Offline},
		unsaved:        map[string][]byte{},
		unsavedEntries: map[string][]byte{},
		changed:        make(chan struct{}),
	}
	c.closed, c.close = context.WithCancelCause(context.Background())
	stored, err := c.loadConverted()
	if err == nil {
		err = c.loadSound(stored, nil)
	}
	if err == nil {
		err = c.commit()
	}
	if err != nil {
		return nil, fmt.Errorf("open the device's storage: %w", err)
	}
	if c.version = c.translator.Catalog().Version(config.Bundle.Version); c.version == nil {
		return nil, fmt.Errorf("the bundle lacks its own version, %d", config.Bundle.Version)
	}
	c.session = session.New(c.network(), (*device)(c))
	c.alignFeeds()
	_ = c.update(c.inherit) // each connection tries again
	for _, name := range config.Spaces {
		if err := c.follow(name, true); err != nil {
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
	c.staysConnected = true
	c.connect()
}

// Disconnect works offline until the next Connect. It ends any call of [Client.SyncOnce].
func (c *Client) Disconnect() {
	c.control.Lock()
	defer c.control.Unlock()
	if c.staysConnected = false; c.borrowers > 0 {
		c.setStopped(true)
	}
	c.disconnect()
}

// connect needs c.control, as does disconnect.
func (c *Client) connect() {
	if c.stop != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.closed)
	var workers sync.WaitGroup
	c.forgetRefusals()
	workers.Go(func() {
		defer panics.Catch()
		c.syncWhenWanted(ctx)
	})
	workers.Go(func() {
		defer panics.Catch()
		c.uploadAll(ctx)
	})
	stop := c.session.Start(c.closed)
	c.stop = func() {
		stop()
		cancel()
		workers.Wait()
	}
}

func (c *Client) disconnect() {
	if c.stop != nil {
		c.stop()
		c.stop = nil
	}
}

// Close disconnects for good. Pending edits stay in storage for the next launch.
func (c *Client) Close() error {
	c.close(ErrClosed)
	c.Disconnect()
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.commit()
	if err == nil {
		c.packLast()
	}
	return err
}

// Sync waits until every edit made so far has its verdict, and the device holds what they have done, and everything that
// was acknowledged in its spaces before the call. It does not connect a client that is offline.
// It fails while the storage cannot be rid of erased values, or cannot queue the edits that a new token allows.
// It also fails, once all else is done, if [Config.Spaces] has more spaces than a device can follow, or with [ErrUserChanged].
func (c *Client) Sync(ctx context.Context) error {
	user := locked(c, &c.config.User)
	err := cmp.Or(c.syncAnd(ctx, c.finishErasing), c.leftUnsent(user))
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(err, c.overLimit())
}

// syncAnd is Sync with another last step.
func (c *Client) syncAnd(ctx context.Context, finish func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.closed, func() { cancel(ErrClosed) })()
	go func() {
		defer panics.Catch()
		c.cancelIfRefused(ctx, cancel)
	}()
	for {
		requeues := locked(c, &c.requeues)
		c.refollow()
		unplaced, err := c.awaitExchange(ctx, c.Pending())
		if err == nil && locked(c, &c.arrivals) != nil { // the barrier covers the catalog too
			err = c.awaitNoEntry()
		}
		if err = cmp.Or(c.place(unplaced, err == nil), err); err == nil && locked(c, &c.owesRequeue) {
			err = c.requeueForToken()
		}
		if err != nil {
			return err
		} else if locked(c, &c.requeues) == requeues {
			return cmp.Or(c.awaitHeld(ctx), c.askAboutErasures(ctx), finish())
		}
	}
}

// cancelIfRefused ends a wait that only an upgrade of the app could satisfy.
func (c *Client) cancelIfRefused(ctx context.Context, cancel context.CancelCauseFunc) {
	for ctx.Err() == nil {
		changed := c.Changed()
		if status := c.Status(); status.State == session.UpgradeRequired {
			cancel(errors.Join(ErrUpgradeRequired, status.Err))
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// awaitWhilePending waits until the app has been told of an edit's verdict, or the edit is set aside.
func (c *Client) awaitWhilePending(ctx context.Context, e *Edit) error {
	for {
		c.mu.Lock()
		promise, changed, isInLine := e.promise, c.changed, e.verdict() != nil || c.has(e) && c.isSendable(e)
		c.mu.Unlock()
		if !isInLine {
			return nil
		}
		select {
		case <-promise.done:
			return nil
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// syncWhenWanted passes the barriers that the client itself needs.
func (c *Client) syncWhenWanted(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wantsSync:
			_ = c.Sync(ctx) // if it fails, the edits that it was for ask again
		}
	}
}

// place absorbs some edits that were unplaced before a barrier, if that has been passed.
func (c *Client) place(edits []*Edit, passed bool) error {
	if len(edits) == 0 {
		return nil
	}
	return c.update(func() error {
		for _, e := range edits {
			if !passed {
				c.placeSoon()
			} else if e.edit.Lingers() {
				c.downloadCrowdedOut()
				c.shown.Pass(&e.edit)
			} else if e.isShown && e.isApplied() && e.edit.Verdict.At.Position == 0 {
				c.absorb(e)
			}
		}
		return nil
	})
}

// Changed returns a channel that is closed when anything that the client shows may have changed.
func (c *Client) Changed() <-chan struct{} { return locked(c, &c.changed) }

// Status returns the state of the connection. If that has no error, its Err says whether too many spaces are followed.
func (c *Client) Status() session.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return session.Status{State: c.status.State, Err: cmp.Or(c.status.Err, c.overLimit())}
}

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
		err = c.takeArrivals()
	}
	if err == nil {
		err = change()
	}
	if err == nil {
		err = c.settle()
	}
	decided := slices.DeleteFunc(c.decided, func(e *Edit) bool { return e.edit.Verdict == nil })
	verdicts, promises := make([]Verdict, len(decided)), make([]*promise, len(decided))
	for i, edit := range decided {
		verdicts[i], promises[i] = *edit.verdict(), edit.promise
	}
	c.decided, c.forgotten = nil, nil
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

// absorbAndPlace draws in memory the consequences of an event.
func (c *Client) absorbAndPlace() {
	if c.shown.HasNewLingerers() {
		c.placeSoon()
	}
	for _, absorbed := range c.shown.Absorbed() {
		if e := c.edits[stamp{absorbed.Space, absorbed.Writer, absorbed.Seq}]; e != nil && e.isApplied() && !e.isAbsorbed {
			c.absorb(e)
		}
	}
	c.savePlaces()
}

// settle commits an event, or takes it back.
func (c *Client) settle() error {
	c.absorbAndPlace()
	err := c.makingRoom(c.commit)
	if err == nil {
		for _, s := range c.spaces {
			s.download = s.replica.Download
		}
		c.packSoon()
		return nil
	}
	if failure := c.rewind(); failure != nil {
		return errors.Join(err, failure)
	}
	c.shed() // so that the event finds room when it comes again
	return err
}

// makingRoom makes a commit that syncing needs. If that fails, it gives up the cached files, the history, and then the staged steps of downloads.
func (c *Client) makingRoom(commit func() error) error {
	err := commit()
	if err == nil || c.trimCache(0) && commit() == nil || c.dropHistory() && commit() == nil || c.unstage() && commit() == nil {
		return nil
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
	c.catalog, c.translator, c.indexer = catalog, translator, query.NewIndexer(translator, c.config.Bundle.Version)
	for _, s := range c.spaces {
		s.replica.SetTranslator(translator)
		s.showCopy()
	}
	if c.shown.SetTranslator(translator); len(c.editsWhere(func(e *Edit) bool { return e.isShown != c.belongsOnShow(e) })) > 0 {
		c.showEdits()
	}
	return nil
}
