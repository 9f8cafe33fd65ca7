package native

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A device is a client and its file.
type device struct {
	client  *client.Client
	file    *client.File
	version *schema.Version // the app's
	// translator is for the app's bundle. Few calls need it.
	translator func() (*lens.Translator, error)
}

func (c *call) open() (any, error) {
	given := c.Config
	if given == nil || given.Path == "" {
		return nil, &failure{badRequest, "a device needs a config with the path of its file"}
	} else if given.Level != level {
		return nil, &failure{badRequest, fmt.Sprintf("the library's interface is at level %d, and its host's at %d", level, given.Level)}
	}
	config := client.Config{Network: session.Network{URLs: given.URLs, Token: c.port.tokens(given.Source)}, Spaces: given.Spaces, User: given.User, Offline: given.Offline}
	if err := json.Unmarshal([]byte(given.Bundle), &config.Bundle); err != nil {
		return nil, &failure{badRequest, "the bundle: " + err.Error()}
	}
	file, err := client.OpenFile(given.Path)
	if err != nil {
		return nil, err
	}
	d, isKept := &device{file: file}, false
	defer func() {
		if !isKept {
			d.abandon()
		}
	}()
	config.Storage = file
	if given.Key != nil {
		if config.Storage, err = client.Encrypted(file, given.Key); err != nil {
			return nil, err
		}
	}
	if d.client, err = client.Open(config); err != nil {
		return nil, err
	}
	d.translator = sync.OnceValues(func() (*lens.Translator, error) { return lens.New(schema.NewCatalog().WithBundle(config.Bundle)) })
	for _, v := range config.Bundle.Versions {
		if v.Number == config.Bundle.Version {
			d.version = v
		}
	}
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if isKept = c.port.stage != ended; isKept {
		c.port.device = d
	}
	return nil, nil
}

// closePatience is how long an abandoned device's file is waited for.
const closePatience = 10 * time.Second

// abandon frees the file for another launch. The client's memory may be half changed and its lock held,
// so it is closed only once it can store nothing, and nobody waits for that.
func (d *device) abandon() {
	free := make(chan struct{})
	go func() {
		defer func() { _ = recover() }() // the host has been told of the first failure
		_ = d.file.Close()
		close(free)
		if d.client != nil {
			_ = d.client.Close()
		}
	}()
	select {
	case <-free:
	case <-time.After(closePatience):
	}
}

func (c *call) follow() (any, error) { return nil, c.client.Follow(c.Space) }
func (c *call) leave() (any, error)  { return nil, c.client.Leave(c.Space) }

func (c *call) sync() (any, error) {
	c.yield()
	return nil, c.client.Sync(c.ctx)
}

func (c *call) syncOnce() (any, error) {
	c.yield()
	ctx, cancel := context.WithTimeout(c.ctx, time.Duration(min(max(c.Millis, 0), math.MaxInt32))*time.Millisecond)
	defer cancel()
	return c.client.SyncOnce(ctx)
}

func (c *call) setUser() (any, error) { return nil, c.client.SetUser(c.User, c.port.tokens(c.Source)) }
func (c *call) signOut() (any, error) { return c.client.SignOut(c.Remove) }

func (c *call) connect() (any, error) {
	c.client.Connect()
	return nil, nil
}

func (c *call) disconnect() (any, error) {
	c.client.Disconnect()
	return nil, nil
}
