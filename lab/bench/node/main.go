// Command node measures real nodes from outside, with auth on and default settings. It runs on Linux,
// from the repository's root. lab/bench/README.md describes each benchmark.
//
//	go run ./lab/bench/node [-binary FILE] live|storm|overload|sweep|catchup|disk|idle|reads|contain|outage|costs|scale|depot
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

var (
	binary      = flag.String("binary", "bin/shapeshift", "the server to measure")
	each        = flag.Duration("time", 3*time.Second, "how long to repeat each kind of read")
	idleFor     = flag.Duration("idle", pingEvery, "how long devices stay idle; the last 30 s are measured")
	overloadFor = flag.Duration("overload", 20*time.Second, "how long the overload lasts; the fleet is as much larger")
	cores       = flag.Int("cores", 2, "how many cores each node may use")
	nodeFlags   = flag.String("flags", "", "further `flags` for each node")
	profile     = flag.String("profile", "", "a `directory` for the first node's CPU profiles")
	rulesAge    = flag.Duration("rules-age", 0, "how long to wait after publishing that rule")
	rules       = flag.String("rules", "", "for the storm, publish an ownership rule `before` or after the records are loaded")
	verbose     = flag.Bool("v", false, "show the progress of each scenario")
	settings    []string
)

var ctx = context.Background()

var adminGrant = auth.Grant{Subject: "ops", Admin: true}

var benchmarks = map[string]func(){
	"live": measureLive, "storm": measureStorm, "overload": measureOverload, "catchup": measureCatchUp, "disk": measureDisk,
	"idle": measureIdle, "reads": measureReads, "contain": measureContainment, "outage": measureOutages, "costs": searchCosts,
	"sweep": sweepOverload, "scale": measureScale, "depot": measureDepot,
}

func main() {
	log.SetFlags(0)
	flag.Func("set", "change a benchmark's scenario, as in `duration=60s`", func(setting string) error {
		settings = append(settings, setting)
		return nil
	})
	if flag.Parse(); os.Getenv(bystandersVariable) != "" {
		beBystanders()
		return
	}
	check(os.Setenv("GOMAXPROCS", strconv.Itoa(*cores))) // for the nodes: this process has read it already
	for _, name := range flag.Args() {
		if benchmarks[name] == nil {
			log.Fatalf("no benchmark is named %q: there are %s", name, slices.Sorted(maps.Keys(benchmarks)))
		}
		benchmarks[name]()
	}
}

// check ends the program on an error. The node ends with it.
func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// A cluster is fresh nodes with Fernhollow's five versions.
type cluster struct {
	*local.Cluster
	dir       string
	signer    *auth.Signer
	servers   []*server
	authority string // the file of the certificate to trust, if they serve TLS
	profiles  int    // how many it has saved of its runs
}

// A server is one of those nodes.
type server struct {
	*local.Node
	cluster *cluster
	admin   *admin.Client
}

// newCluster lays out nodes, and does not start them.
func newCluster(nodes int, args ...string) *cluster {
	c := &cluster{dir: must(os.MkdirTemp("", "shapeshift-bench-"))}
	key := c.dir + "/key"
	check(auth.GenerateKey(key))
	c.signer = must(auth.NewSigner(key))
	c.Cluster = must(local.New(local.Config{
		Binary: *binary, Dir: c.dir, Nodes: nodes, AuthKey: key, Migrations: "examples/fernhollow/migrations",
		Args: append(args, strings.Fields(*nodeFlags)...),
	}))
	for _, node := range c.Nodes {
		s := &server{Node: node, cluster: c}
		s.admin = admin.New(s.URL, s.token(adminGrant))
		s.admin.Patience = time.Minute
		c.servers = append(c.servers, s)
	}
	return c
}

// newSecureCluster is newCluster with TLS for devices and peers, and with no versions.
func newSecureCluster(nodes int) *cluster {
	c := newCluster(nodes, "--tls-cert=") // the file is named below, once the nodes have their host
	c.PublishNothing()
	host, _, _ := strings.Cut(c.Nodes[0].Peer, ":")
	check(exec.Command(*binary, "cluster", "certs", host, "--dir", c.dir).Run())
	c.authority = filepath.Join(c.dir, "ca.crt")
	cert, key := filepath.Join(c.dir, host+".crt"), filepath.Join(c.dir, host+".key")
	for _, s := range c.servers {
		s.Args = append(s.Args, "--tls-cert", cert, "--tls-key", key, "--peer-cert", cert, "--peer-key", key, "--peer-ca", c.authority)
		s.admin.HTTP = local.HTTP
	}
	return c
}

func (c *cluster) start() *cluster {
	check(c.Start())
	for _, s := range c.servers {
		check(s.admin.Ready(ctx))
	}
	return c
}

func (c *cluster) remove() { check(errors.Join(c.Kill(), os.RemoveAll(c.dir))) }

func (s *server) token(grant auth.Grant) string {
	grant.Expires = time.Now().Add(time.Hour)
	return must(s.cluster.signer.Sign(auth.Claims{Grant: grant}))
}

// saveProfile keeps a profile of the node's CPU over the time to come.
func (s *server) saveProfile(name string, over time.Duration) {
	s.save(name+".prof", fmt.Sprintf("profile?seconds=%.0f", over.Seconds()))
}

// save asks the node for a profile, and keeps it if there is a directory for that.
func (s *server) save(file, kind string) {
	response := must(s.admin.Do(ctx, http.MethodGet, "/debug/pprof/"+kind, nil))
	defer response.Body.Close()
	if data := must(io.ReadAll(response.Body)); *profile != "" {
		check(os.WriteFile(filepath.Join(*profile, strings.ReplaceAll(file, " ", "-")), data, 0o644))
	}
}

// metric returns a figure, with no labels, from the node's metrics.
func (s *server) metric(name string) float64 {
	for line := range strings.Lines(must(s.admin.Metrics(ctx))) {
		if text, ok := strings.CutPrefix(line, name+" "); ok {
			return must(strconv.ParseFloat(strings.TrimSpace(text), 64))
		}
	}
	panic(fmt.Sprintf("the node has no metric %s", name))
}
