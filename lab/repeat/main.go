// Command repeat runs the tests that a change has added or touched, in many copies at once on few cores.
// A test that races with background work seldom fails on an idle machine, and soon does so here.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
)

var (
	base   = flag.String("base", "main", "the change is all that the working tree has gained since it parted from this `commit`")
	copies = flag.Int("copies", 12, "how many copies of a test run at once")
	rounds = flag.Int("rounds", 2, "how often each copy runs it")
	cores  = flag.Int("cores", 3, "how many cores they share, on Linux")
)

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		log.Print("Usage: repeat [flags] [path...]\nPaths limit it to the tests below them. Run it from the root of the repository.")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	changes, err := changedFiles(*base, flag.Args())
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "shapeshift-repeat-")
	if err != nil {
		return err
	}
	suites, err := suitesOf(changes, dir)
	if err != nil {
		return err
	}
	var failed int64
	for i, s := range suites {
		log.Printf("%s: %d runs", s.name, *copies**rounds)
		failed += s.repeat(filepath.Join(dir, fmt.Sprint(i)))
	}
	if failed > 0 {
		return fmt.Errorf("%d runs failed, and their output is in %s", failed, dir)
	}
	log.Printf("No run failed, in %d suites.", len(suites))
	return os.RemoveAll(dir)
}

// A suite is one command that runs some tests.
type suite struct {
	name, dir string
	command   []string
}

// repeat returns how many runs have failed. Each of those leaves its output in a file whose path has the prefix.
func (s suite) repeat(prefix string) int64 {
	var failed atomic.Int64
	var all sync.WaitGroup
	command := onFewCores(*cores, s.command)
	for range *copies {
		all.Go(func() {
			for range *rounds {
				cmd := exec.Command(command[0], command[1:]...)
				cmd.Dir = s.dir
				if output, err := cmd.CombinedOutput(); err != nil {
					file := fmt.Sprintf("%s-%d.log", prefix, failed.Add(1))
					log.Printf("  %v: see %s", err, file)
					if err := os.WriteFile(file, output, 0o644); err != nil {
						log.Print(err)
					}
				}
			}
		})
	}
	all.Wait()
	return failed.Load()
}
