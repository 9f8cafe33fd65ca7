// Package local runs a cluster on this machine, one OS process a node, with real sockets and disks.
// It is behind `shapeshift dev`, and behind every test that kills a node.
//
// Node i keeps its data in DIR/node-i, its log in DIR/node-i.log and its pid in DIR/node-i.pid. A
// node locks its pid file for as long as it lives, so a stale pid is never signalled, and a node
// that something else started in the same directory is recognised. Nothing here restarts a node
// unless asked. On Linux, a node dies with the process that started it.
package local

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// Config describes a local cluster. Only Dir is needed.
type Config struct {
	// Binary is the shapeshift binary. The default is the running program.
	Binary string
	// Dir holds the cluster. One that held it before brings it back.
	Dir string
	// Nodes is how many nodes to run. The default is as many as Dir has had, or else one.
	Nodes int
	// Port makes node i serve HTTP on 127.0.0.1:Port+i. The default is the addresses that Dir has
	// had, or else free ones.
	Port int
	// Shards and Replicas, unless 0, are those of a new cluster.
	Shards, Replicas int
	// Migrations is a file or directory that is published before any node is ready.
	Migrations string
	// AuthKey is the file of the key that signs tokens. The default is no auth.
	AuthKey string
	// AuthJWKS is the URL of an identity service's keys, to trust instead.
	AuthJWKS string
	// Args are further flags for every node's `shapeshift serve`.
	Args []string
}

// A Cluster is a set of nodes, running or not.
type Cluster struct {
	Nodes []*Node

	config Config
	layout *layout
}

// Start lays out a cluster, starts its nodes, and waits until all are ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err = c.Start(); err == nil {
		err = c.WaitReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Kill())
	}
	return c, nil
}

// New lays out a cluster, and starts nothing.
func New(config Config) (c *Cluster, err error) {
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	c = &Cluster{config: config}
	err = c.locked(func() (err error) {
		if c.layout, err = readLayout(config.Dir); err != nil {
			return err
		}
		return c.grow(cmp.Or(config.Nodes, len(c.layout.Nodes), 1))
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Add lays out one more node, which joins the cluster when it is started.
func (c *Cluster) Add() (*Node, error) {
	if c.layout.Founders == 1 {
		return nil, errors.New("a single node gains others only by a restart with more nodes")
	}
	if err := c.locked(func() error { return c.grow(len(c.Nodes) + 1) }); err != nil {
		return nil, err
	}
	return c.Nodes[len(c.Nodes)-1], nil
}

func (c *Cluster) grow(count int) error {
	if err := c.layout.grow(count, c.config.Port); err != nil {
		return fmt.Errorf("%s: %w", c.config.Dir, err)
	}
	for i := len(c.Nodes); i < count; i++ {
		c.Nodes = append(c.Nodes, c.newNode(i))
	}
	return c.layout.write(c.config.Dir)
}

func (c *Cluster) newNode(i int) *Node {
	at, name := c.layout.Nodes[i], "node-"+strconv.Itoa(i)
	n := &Node{
		Index:  i,
		Name:   name,
		URL:    c.config.scheme() + at.HTTP,
		Peer:   at.Peer,
		Dir:    filepath.Join(c.config.Dir, name),
		binary: c.config.Binary,
	}
	n.Args = []string{"serve", "--data", n.Dir, "--pid-file", n.pidFile(), "--listen", at.HTTP, "--found", "--files", filepath.Join(c.config.Dir, "files")}
	if c.layout.Founders > 1 {
		n.Args = append(n.Args, "--peer-listen", at.Peer, "--seeds", strings.Join(c.layout.seeds(), ","))
	}
	n.Args = append(n.Args, c.config.flags()...)
	return n
}

// scheme begins the URL of a node, which takes a certificate from its flags or from the environment that it inherits.
func (config *Config) scheme() string {
	isCert := func(arg string) bool { return arg == "--tls-cert" || strings.HasPrefix(arg, "--tls-cert=") }
	if slices.ContainsFunc(config.Args, isCert) || os.Getenv("SHAPESHIFT_TLS_CERT") != "" {
		return "https://"
	}
	return "http://"
}

// HTTP is the client for the nodes of a local cluster. It checks no certificate: the nodes are this machine's own
// processes, on loopback, and theirs may be for whatever name devices use.
var HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func (config *Config) flags() (flags []string) {
	if config.Shards != 0 {
		flags = append(flags, "--shards", strconv.Itoa(config.Shards))
	}
	if config.Replicas != 0 {
		flags = append(flags, "--replicas", strconv.Itoa(config.Replicas))
	}
	if config.Migrations != "" {
		flags = append(flags, "--migrations", config.Migrations)
	}
	switch {
	case config.AuthKey != "":
		flags = append(flags, "--auth-key", config.AuthKey)
	case config.AuthJWKS != "":
		flags = append(flags, "--auth-jwks", config.AuthJWKS)
	default:
		flags = append(flags, "--no-auth")
	}
	return append(flags, config.Args...)
}

// Only returns the part of c whose nodes keep picks, to start or stop on their own.
func (c *Cluster) Only(keep func(*Node) bool) *Cluster {
	part := *c
	part.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !keep(n) })
	return &part
}

// Aside returns the same nodes as they would be on HTTP addresses that no app knows, and with no
// migrations to publish. Only one of the two clusters can run at a time.
func (c *Cluster) Aside() (*Cluster, error) {
	aside := &Cluster{config: c.config, layout: new(*c.layout)}
	aside.config.Migrations, aside.layout.Nodes = "", slices.Clone(c.layout.Nodes)
	for _, n := range c.Nodes {
		address, err := aside.layout.drawAddress()
		if err != nil {
			return nil, err
		}
		aside.layout.Nodes[n.Index].HTTP = address
		aside.Nodes = append(aside.Nodes, aside.newNode(n.Index))
	}
	return aside, nil
}

// PublishNothing has nodes start without migrations from now on.
func (c *Cluster) PublishNothing() {
	for _, n := range c.Nodes {
		n.Args = append(n.Args, "--migrations=")
	}
}

// URLs returns each node's base URL.
func (c *Cluster) URLs() (urls []string) {
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// Start starts every node that is not running.
func (c *Cluster) Start() error { return c.each((*Node).Start) }

// Stop stops every node gracefully.
func (c *Cluster) Stop() error { return c.each((*Node).Stop) }

// Kill kills every node at once.
func (c *Cluster) Kill() error { return c.each((*Node).Kill) }

// WaitReady waits until every node is ready. It fails as soon as one has exited.
func (c *Cluster) WaitReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes {
		group.Go(func() error { return n.WaitReady(ctx) })
	}
	return group.Wait()
}

// each acts on all nodes side by side.
func (c *Cluster) each(act func(*Node) error) error {
	return c.locked(func() error {
		var group errgroup.Group
		for _, n := range c.Nodes {
			group.Go(func() error { return act(n) })
		}
		return group.Wait()
	})
}

// locked keeps other processes from laying out, starting or stopping the cluster while f runs. A
// directory that has been deleted has no lock, but its nodes can still be stopped.
func (c *Cluster) locked(f func() error) error {
	if dir, err := os.Open(c.config.Dir); err == nil {
		defer dir.Close()
		if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
			return err
		}
	}
	return f()
}
