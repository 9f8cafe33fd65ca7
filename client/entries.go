package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// To take in an entry of the catalog compiles all of it. So those of a long one wait for the next event, or for a lull, and are taken in together.
const (
	longCatalog = 32 // entries
	entriesLull = 100 * time.Millisecond
)

// arrivals are the entries that wait.
type arrivals struct {
	catalog *schema.Catalog // with them all
	texts   map[string][]byte
	lull    *time.Timer
}

func (d *device) Catalog(text string) error {
	var entry schema.Entry
	if err := json.Unmarshal([]byte(text), &entry); err != nil {
		return fmt.Errorf("%w: a catalog entry: %w", session.ErrProtocol, err)
	}
	c := (*Client)(d)
	if err := c.noteArrival(entry, text); err != nil || entry.Revision > longCatalog {
		return err
	}
	return c.awaitNoEntry()
}

func (c *Client) awaitNoEntry() error { return c.update(func() error { return nil }) }

func (c *Client) noteArrival(entry schema.Entry, text string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.catalog
	if c.arrivals != nil {
		before = c.arrivals.catalog
	}
	if entry.Revision <= before.Revision() {
		return nil
	}
	catalog, err := before.Apply(entry)
	if err != nil {
		return err
	} else if c.arrivals == nil { // if they cannot be taken in, the next connection brings them again
		c.arrivals = &arrivals{texts: map[string][]byte{}, lull: time.AfterFunc(entriesLull, func() {
			defer panics.Catch()
			_ = c.awaitNoEntry()
		})}
	}
	c.arrivals.catalog, c.arrivals.texts[entryKey(entry.Revision)] = catalog, []byte(text)
	c.arrivals.lull.Reset(entriesLull)
	return nil
}

// takeArrivals takes in the entries that wait. Every event begins with it.
func (c *Client) takeArrivals() error {
	arrived := c.arrivals
	if arrived == nil {
		return nil
	}
	arrived.lull.Stop()
	c.arrivals = nil
	if err := c.setCatalog(arrived.catalog); err != nil {
		return err
	}
	maps.Copy(c.unsavedEntries, arrived.texts)
	_ = c.commitEntries() // only the feeds have to wait for that
	c.askAboutHeld(c.catalog.Revision(), firstHeldWait)
	return nil
}
