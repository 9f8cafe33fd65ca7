package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const zones = 3

// A site is the nodes of one run, and the directory that has all its files.
type site struct {
	*local.Cluster
	ctx         context.Context
	dir         string
	phases      []phase
	token       string
	isFromImage bool
	origin      time.Time // of the timed phase, once that is known
	events      io.Writer
}

func newSite(ctx context.Context, dir string, phases []phase) *site {
	s := &site{ctx: ctx, dir: dir, phases: phases, isFromImage: *image != "" && local.Exists(*image)}
	if s.isFromImage {
		check(copyLinkingTables(*image, dir))
	}
	s.events = io.MultiWriter(os.Stdout, must(os.Create(s.path("events.log"))))
	cert, key := s.path("certs/127.0.0.1.crt"), s.path("certs/127.0.0.1.key")
	s.Cluster = must(local.New(local.Config{
		Binary: "taskset", Dir: dir, Nodes: *nodes, Port: *port, AuthKey: s.path("key.pub"), Args: []string{"--tls-cert", cert, "--tls-key", key},
	}))
	host, _, _ := net.SplitHostPort(s.Nodes[0].Peer)
	if !s.isFromImage {
		s.command("token", "keygen", s.path("key"))
		s.command(slices.Concat([]string{"cluster", "certs", "--dir", s.path("certs")}, slices.Compact([]string{"127.0.0.1", host}))...)
	}
	s.token = s.command("token", "--key", s.path("key"), "--subject", "operator", "--admin")
	for _, n := range s.Nodes {
		s.equip(n)
	}
	return s
}

// equip gives a node its core and its zone, and the share of a real node's cache, history and marks that it has of its cores.
func (s *site) equip(n *local.Node) {
	host, _, _ := net.SplitHostPort(n.Peer)
	program := []string{*binary}
	if *apart > 0 || hasCut() {
		program = s.programWithLinks(n)
	}
	n.Args = slices.Concat([]string{"-c", coreOf(n.Index)}, program, n.Args, []string{
		"--zone", strconv.Itoa(n.Index % zones), "--public-url", n.URL,
		"--peer-ca", s.authority(), "--peer-cert", s.path("certs/" + host + ".crt"), "--peer-key", s.path("certs/" + host + ".key"),
		"--history-bytes", strconv.Itoa(128 << 20), "--cache-bytes", strconv.Itoa(48 << 20), "--indexed-ids", "20000000",
	}, strings.Fields(*serveWith))
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }
func (s *site) authority() string       { return s.path("certs/ca.crt") }

func (s *site) command(args ...string) string {
	return strings.TrimSpace(string(must(exec.Command(*binary, args...).Output())))
}

func (s *site) start() {
	check(s.Start())
	check(s.WaitReady(s.ctx))
}

func (s *site) awaitReady(n *local.Node) {
	if err := n.WaitReady(s.ctx); err != nil {
		s.say("%v", err)
	} else {
		s.say("%s is ready", n.Name)
	}
}

func (s *site) now() time.Duration     { return time.Since(s.origin) }
func (s *site) until(at time.Duration) { pause.For(s.ctx, at-s.now()) }

func (s *site) say(format string, args ...any) {
	fmt.Fprintf(s.events, "%6.2f s: %s\n", s.now().Seconds(), fmt.Sprintf(format, args...))
}

// makeImage loads the records, and keeps a copy of the disks. A short --erase-within trims Raft's log, which would double their size.
func (s *site) makeImage() {
	for _, n := range s.Nodes {
		n.Args = append(n.Args, "--erase-within=1m")
	}
	s.start()
	check(s.generate("load").Run())
	pause.For(s.ctx, 25*time.Second)
	check(s.Stop())
	check(copyLinkingTables(s.dir, *image))
	for _, n := range s.Nodes {
		n.Args = n.Args[:len(n.Args)-1]
	}
}

// copyLinkingTables copies a directory, but for its logs. The store's tables are never written again, so they are shared.
func copyLinkingTables(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target, kind := filepath.Join(from, name), filepath.Join(to, name), filepath.Ext(name)
		switch {
		case err != nil || kind == ".log" && filepath.Dir(name) == ".":
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case kind == ".sst" || kind == ".blob":
			return os.Link(source, target)
		}
		return exec.Command("cp", source, target).Run()
	})
}

func (s *site) close() {
	check(s.Kill())
	if *keep != "" {
		check(os.MkdirAll(*keep, 0o755))
		for _, pattern := range []string{"*.log", "*.txt", "*.pprof", "report.json", "timelines.jsonl"} {
			for _, file := range must(filepath.Glob(s.path(pattern))) {
				check(exec.Command("cp", file, *keep).Run())
			}
		}
	}
	check(os.RemoveAll(s.dir))
}
