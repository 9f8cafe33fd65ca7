// Command zones plays the storm on three zones of one machine, with TLS, through one fault after another. Every edit is checked.
// It runs on Linux, from the repository's root, and lab/bench/README.md describes it. Arguments after the flags go to `fleet run`.
//
//	go run ./lab/bench/zones [-faults none,kill,freeze,roll] [-image DIR] [-keep DIR]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

var (
	binary         = flag.String("binary", "bin/shapeshift", "the server to measure")
	generator      = flag.String("generator", "", "another `binary` for the devices")
	serveWith      = flag.String("flags", "", "further `flags` for each node")
	chosen         = flag.String("faults", "none,kill,freeze,roll", "the phases, from those and `cut`, starve, crowd, spells, add and remove")
	down           = flag.Duration("down", 15*time.Second, "how long a zone is away, or a node starved or crowded")
	apart          = flag.Duration("apart", 0, "the round trip between zones; the nodes are then, as for a cut, this program, and not -binary")
	thief          = flag.Int("thief", 0, "the `niceness` of a busy loop on each node's core; 5 takes about a quarter, as a slower host would")
	load           = flag.Float64("load", 1, "the load for each core, as a multiple of the storm's on 144 cores")
	spaces         = flag.Int("spaces", 750, "how many spaces there are, each with ten devices")
	records        = flag.Int("records", 5000, "how many records each has")
	nodes          = flag.Int("nodes", 6, "how many nodes there are")
	cores          = flag.Int("cores", 0, "how many cores they share, which is a multiple of three; the default is one for each")
	firstCore      = flag.Int("first-core", 0, "how many of the cores that it may use are left out; the nodes have the next, and the generator those that follow")
	generatorCores = flag.Int("generator-cores", 2, "how many those are; two are barely enough for the handshakes after a fault")
	port           = flag.Int("port", 21400, "the first node's port")
	image          = flag.String("image", "", "a `directory` in which to keep the loaded records for later runs, on the same disk as TMPDIR")
	keep           = flag.String("keep", "", "a `directory` for the report, the logs, the timelines and each second's counters")
	profiles       = flag.String("profile", "", "take CPU profiles into -keep, as in `8s+4s,40s+4s` for 4 s from each of two times")
)

func main() {
	log.SetFlags(0)
	if os.Getenv(delayVariable) != "" {
		serveWithLinks()
	}
	flag.Parse()
	if hasCut() {
		enterNamespace()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if !measure(ctx) {
		os.Exit(1)
	}
}

// measure reports whether the run had no violation.
func measure(ctx context.Context) bool {
	phases := phasesNamed(strings.Split(*chosen, ","))
	s := newSite(ctx, must(os.MkdirTemp("", "zones")), phases)
	defer s.close()
	if *image != "" && !s.isFromImage {
		s.makeImage()
	}
	s.start()
	ended := s.startStorm()
	stopThieves := s.startThieves()
	defer stopThieves()
	seconds := s.watch()
	s.takeProfiles()

	at := time.Duration(0)
	for _, p := range phases {
		s.until(at + lead)
		before := accepted()
		p.inflict(s, at+p.length())
		if at += p.length(); hasCut() {
			s.until(at)
			s.say("%.0f connections have been accepted in this phase", accepted()-before)
		}
	}
	s.until(at + 10*time.Second)
	stopThieves()
	check(os.WriteFile(filepath.Join(s.dir, "seconds.txt"), []byte(seconds()), 0o644))
	if err := <-ended; err != nil {
		fmt.Println("the generator:", err)
	}
	return s.summarize()
}

// check panics, so that the nodes are ended and their disks removed.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
