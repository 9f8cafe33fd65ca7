package main

import (
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A stage is a part of an edit's cost.
type stage struct {
	name   string
	frames *regexp.Regexp
}

func newStage(name, frames string) stage { return stage{name, regexp.MustCompile("(?m)" + frames)} }

// A sample belongs to the first stage that matches its stack, which is given with a frame on each line and then again on one line.
var stages = []stage{
	newStage("collector", `runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|sweepone|gcStart|wbBufFlush)`),
	newStage("fold", `upkeep\.\(\*Upkeep\)\.(Fold|tend|work)|space\.\(\*Tx\)\.(Install|Seal|Trim)`),
	newStage("keeping warm", `shard/warm\.`),
	newStage("first reading of a space", `marks\.\(\*Space\)\.(indexTable|CatchUp|dropFolded)$`),
	newStage("reading records", `space\.\(\*Page\)\.|marks\.\(\*Space\)\.(Cells|read)$`),
	newStage("rules", `model/rules\.`),
	newStage("resolve: arrays", `resolve/array\.|model/items\.`),
	newStage("resolve: other", `decideOnHeads|resolve\.\(\*Resolver\)\.|marks\.\(\*heads\)|marks\.\(\*forecast|Forecast`),
	newStage("decode and validate", `decide\.\(\*work\)\.(decode|validate)$|wire\.(inflate|Packed\.vet)`),
	newStage("leader's point reads", `decide\..*store\.\(\*(Rows|Snapshot|Store)\)|store\.\(\*(Rows|Snapshot|Store)\).*decide\.`),
	newStage("marks, log, receipts", `shard/decide[./]`),
	newStage("transaction and routing", `shard/lead\.|shard/routing\.\(\*(carrier|Client\)\.Submit)`),
	newStage("handshakes", `serverHandshake|HandshakeContext|gateway\.\(\*conn\)\.(hello|greet)|edge/auth\.|socket\.\(\*listener|socket\.Upgrade`),
	newStage("download and catch-up", `shard/reads\.|gateway\.\(\*follow\)\.(pull|catchUp|run)`),
	newStage("fan-out writes", `gateway\.\(\*pacer\)`),
	newStage("other writes to devices", `socket\.\(\*Conn\)\.Send|gateway\.\(\*conn\)\.(flush|writeNow)`),
	newStage("reads from devices", `socket\.\(\*Conn\)\.Next`),
	newStage("feed", `shard/feed\.`),
	newStage("gateway", `edge/gateway\.|edge/presence\.|net/http\.`),
	newStage("apply and store", `cluster\.\(\*Applier\)|shard/machine\.|store\.\(\*Shard\)`),
	newStage("flush and compaction", `pebble/v2\.\(\*DB\)\.(flush|compact|runCompaction)|pebble/v2\.\(\*tableCompaction`),
	newStage("WAL", `replication/wal\.|cluster\.\(\*storage\)`),
	newStage("peer links", `replication/peer\.`),
	newStage("Raft", `replication/(cluster|replica)\.|raft`),
	newStage("scheduler and poller", `runtime\.(mcall|schedule|findRunnable|mstart|netpoll|morestack|newstack|_System)`),
	newStage("other", ``),
}

var (
	firstFrame = regexp.MustCompile(`(?m)^\s*([0-9.]+)(?:us|B)\s+`)
	duration   = regexp.MustCompile(`Duration: ([0-9.]+)s`)
)

// printStages prints what each stage took for an edit of one phase, in microseconds or else in bytes allocated.
func (r *run) printStages(phase string, allocations bool) {
	kind, flags := "profile", []string{"tool", "pprof", "-traces", "-unit=us"}
	if allocations {
		kind, flags = "allocs", []string{"tool", "pprof", "-traces", "-unit=B", "-sample_index=alloc_space"}
	}
	files := must(filepath.Glob(filepath.Join(r.dir, phase+".*."+kind)))
	if len(files) == 0 {
		check(fmt.Errorf("%s has no profiles of the phase %q: run the slice with PROFILE=1, and name live or storm", r.dir, phase))
	}
	text := string(must(exec.Command("go", append(flags, files...)...).Output()))

	totals, all := make([]float64, len(stages)), 0.0
	for _, trace := range strings.Split(text, "-----------+")[1:] {
		at := firstFrame.FindStringSubmatchIndex(trace)
		if at == nil {
			continue
		}
		frames := strings.Fields(strings.ReplaceAll(trace[at[1]:], " (inline)", ""))
		stack := strings.Join(frames, "\n") + "\n" + strings.Join(frames, " ") + " "
		amount := must(strconv.ParseFloat(trace[at[2]:at[3]], 64))
		totals[slices.IndexFunc(stages, func(s stage) bool { return s.frames.MatchString(stack) })] += amount
		all += amount
	}

	begin, seconds := 0, int(math.Round(must(strconv.ParseFloat(duration.FindStringSubmatch(text)[1], 64))/float64(len(files))))
	if phase != "live" {
		begin = r.stormBegins()
	}
	edits := r.applied(begin, begin+seconds)
	fmt.Printf("%.0f edits in %d s\n", edits, seconds)
	for i, s := range stages {
		fmt.Printf("%-28s%9.1f\n", s.name, totals[i]/edits)
	}
	fmt.Printf("%-28s%9.1f\n", "all", all/edits)
}
