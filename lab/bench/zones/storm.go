package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// The whole storm has fullCores, liveRate edits a second, and these devices that return each second.
const fullCores, liveRate, crewSize = 144, 40_000, 10

var returns = []struct{ devices, edits float64 }{{125, 2000}, {375, 600}}

// settings makes a slice of lab/scenarios/storm.yaml, with a target for each phase.
func (s *site) settings() []string {
	share := *load * float64(nodeCores()) / fullCores
	var waves, targets []string
	at := time.Duration(0)
	for _, p := range s.phases {
		for _, r := range returns {
			waves = append(waves, fmt.Sprintf("{name: %s, devices: %.0f, edits: %.0f, at: %v, over: %v, link: {round_trip: 60ms}}",
				p.name, math.Round(r.devices*share*p.length().Seconds()), r.edits, at, p.length()))
		}
		targets = append(targets, fmt.Sprintf("{name: %s, waves: [%[1]s], p99: 3s, slowest: 10s}", p.name))
		at += p.length()
	}
	return []string{
		fmt.Sprint("fleet.devices=", crewSize**spaces), fmt.Sprint("fleet.crew_size=", crewSize), fmt.Sprint("fleet.depots=", *spaces/3),
		fmt.Sprint("data.crew_records=", *records), "data.depot_records=100", fmt.Sprintf("live.rate=%.0f", liveRate*share), "warmup=12s", "timeout=60s",
		"waves=[" + strings.Join(waves, ",") + "]", "targets=[" + strings.Join(targets, ",") + "]",
		"checks.riders=0", "checks.replicas=0.002", "checks.history_records=10000",
	}
}

// pinned returns a command that runs on some cores, and is ended with the run.
func pinned(ctx context.Context, cores string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (s *site) generate(verb string, more ...string) *exec.Cmd {
	args := []string{cmp.Or(*generator, *binary), "fleet", verb, "lab/scenarios/storm.yaml", "--url", strings.Join(s.URLs(), ","), "--auth-key", s.path("key"), "--loaders", "32"}
	for _, setting := range s.settings() {
		args = append(args, "--set="+setting)
	}
	cmd := pinned(s.ctx, coreList(nodeCores(), *generatorCores), append(args, more...)...)
	cmd.Env = append(os.Environ(), "SHAPESHIFT_CA="+s.authority(), "GOMEMLIMIT=8GiB", "GOGC=400")
	cmd.Stdout = must(os.Create(s.path("fleet.log")))
	cmd.Stderr = cmd.Stdout
	return cmd
}

var startLine = regexp.MustCompile(`timed phase starts.* at (\d+)`)

// startStorm returns once the warm-up has begun.
func (s *site) startStorm() (ended <-chan error) {
	cmd := s.generate("run", append([]string{"--report", s.path("report.json"), "--timelines", s.path("timelines.jsonl")}, flag.Args()...)...)
	result := make(chan error, 1)
	go func() { result <- cmd.Run() }()
	for {
		output := must(os.ReadFile(s.path("fleet.log")))
		if found := startLine.FindSubmatch(output); found != nil {
			s.origin = time.Unix(must(strconv.ParseInt(string(found[1]), 10, 64)), int64(time.Second/2)) // it is given only to a second
			return result
		} else if len(result) > 0 || !pause.For(s.ctx, 200*time.Millisecond) {
			panic("the generator has not started:\n" + string(output))
		}
	}
}

func busyLoop(ctx context.Context, core string, niceness int) *exec.Cmd {
	return pinned(ctx, core, "nice", "-n", strconv.Itoa(niceness), "sh", "-c", "while :; do :; done")
}

func (s *site) startThieves() (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var thieves sync.WaitGroup
	for i := 0; i < nodeCores() && *thief != 0; i++ {
		cmd := busyLoop(ctx, coreOf(i), *thief)
		thieves.Go(func() { _ = cmd.Run() }) // it is killed
	}
	return func() {
		cancel()
		thieves.Wait()
	}
}
