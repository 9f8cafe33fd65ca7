// Package stages splits the profiles of nodes into the stages of an edit's cost.
package stages

import (
	"fmt"
	"os/exec"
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
	newStage("resolve: other", `decideOnHeads|resolve\.\(\*Resolver\)\.|marks\.\(\*heads\)|marks\.\(\*forecast|Forecast|marks\.\(\*Space\)\.Resolve`),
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

// A Split is what each stage took in some profiles.
type Split struct {
	// Seconds is the length of all the profiles together.
	Seconds float64
	totals  []float64
}

// Read splits the microseconds of CPU profiles, or else the bytes of allocation profiles.
func Read(files []string, allocations bool) (Split, error) {
	flags := []string{"tool", "pprof", "-traces", "-unit=us"}
	if allocations {
		flags = []string{"tool", "pprof", "-traces", "-unit=B", "-sample_index=alloc_space"}
	}
	output, err := exec.Command("go", append(flags, files...)...).Output()
	if err != nil {
		return Split{}, fmt.Errorf("read %d profiles: %w", len(files), err)
	}
	text, split := string(output), Split{totals: make([]float64, len(stages))}
	for _, trace := range strings.Split(text, "-----------+")[1:] {
		at := firstFrame.FindStringSubmatchIndex(trace)
		if at == nil {
			continue
		}
		frames := strings.Fields(strings.ReplaceAll(trace[at[1]:], " (inline)", ""))
		stack := strings.Join(frames, "\n") + "\n" + strings.Join(frames, " ") + " "
		amount, err := strconv.ParseFloat(trace[at[2]:at[3]], 64)
		if err != nil {
			return Split{}, err
		}
		split.totals[slices.IndexFunc(stages, func(s stage) bool { return s.frames.MatchString(stack) })] += amount
	}
	split.Seconds, err = strconv.ParseFloat(duration.FindStringSubmatch(text)[1], 64)
	return split, err
}

// Print prints each stage's share of one of so many edits.
func (split Split) Print(edits float64) {
	all := 0.0
	for i, s := range stages {
		fmt.Printf("%-28s%9.1f\n", s.name, split.totals[i]/edits)
		all += split.totals[i]
	}
	fmt.Printf("%-28s%9.1f\n", "all", all/edits)
}
