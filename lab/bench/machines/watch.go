package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
)

const (
	samplesFile    = "samples.jsonl"
	sampleEvery    = 2 * time.Second
	profileSeconds = 20
)

// A sample is what a machine had done by some moment. Times are in seconds, and count from its start or from its process's.
type sample struct {
	At    float64
	Cores int
	// The machine's processors were busy, or taken by its host.
	Busy, Stolen float64
	// The node or the generator ran its own code, ran in the kernel, or had threads that were ready and had no core.
	User, System, Queued float64
	Resident             int
	// Some task waited for a disk.
	DiskStall                float64
	Read, Written, Sent, Got uint64
	// Metrics has a node's figures by their names, added up over their labels.
	Metrics map[string]float64 `json:",omitempty"`
}

// sampled are the metrics that each sample keeps.
var sampled = []string{
	"shapeshift_fold_debt_edits", "shapeshift_connections", "shapeshift_pushes_undecided", "shapeshift_pressure_ratio",
	"shapeshift_device_edits_total", "shapeshift_cluster_leader_changes_total",
	"shapeshift_cluster_proposal_seconds_sum", "shapeshift_cluster_proposal_seconds_count", "go_sched_gomaxprocs_threads",
	"shapeshift_cluster_leaders", "shapeshift_cluster_busy_ratio", "shapeshift_cluster_work_asked_total", "shapeshift_cluster_work_done_total",
}

// watch appends a sample to a file every few seconds. On a server it also keeps profiles, end to end.
func watch(dir string) {
	pool := must(auth.LoadAuthorities(os.Getenv("SHAPESHIFT_CA")))
	n := node{dir, &http.Client{Timeout: 2 * profileSeconds * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}}}}
	go n.keepProfiles()
	out := json.NewEncoder(must(os.OpenFile(filepath.Join(dir, samplesFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)))
	for range time.Tick(sampleEvery) {
		s := sampleMachine()
		s.addProcess(dir)
		s.addMetrics(n.get("/metrics"))
		check(out.Encode(s))
	}
}

func sampleMachine() sample {
	proc := must(procfs.NewDefaultFS())
	stat := must(proc.Stat())
	cpu := stat.CPUTotal
	s := sample{
		At: float64(time.Now().UnixMilli()) / 1e3, Cores: len(stat.CPU),
		Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal, DiskStall: cpu.Iowait,
	}
	for name, link := range must(proc.NetDev()) {
		if name != "lo" { // a tunnel and the link below it carry the same bytes, so take the busiest
			s.Sent, s.Got = max(s.Sent, link.TxBytes), max(s.Got, link.RxBytes)
		}
	}
	const sector = 512
	for _, disk := range must(must(blockdevice.NewDefaultFS()).ProcDiskstats()) {
		s.Read, s.Written = max(s.Read, disk.ReadSectors*sector), max(s.Written, disk.WriteSectors*sector)
	}
	return s
}

// addProcess adds the figures of the process that the directory names, if that is running.
func (s *sample) addProcess(dir string) {
	pid, _ := strconv.Atoi(readLine(dir, "pid"))
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return
	}
	for _, thread := range threads {
		if sched, err := thread.Schedstat(); err == nil {
			s.Queued += float64(sched.WaitingNanoseconds) / 1e9
		}
	}
	if process, err := procfs.NewProc(pid); err == nil {
		const ticks = 100
		stat, _ := process.Stat()
		s.User, s.System, s.Resident = float64(stat.UTime)/ticks, float64(stat.STime)/ticks, stat.ResidentMemory()
	}
}

func (s *sample) addMetrics(page []byte) {
	if page == nil {
		return
	}
	s.Metrics = map[string]float64{}
	for line := range strings.Lines(string(page)) {
		for _, name := range sampled {
			if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
				figure, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
				s.Metrics[name] += figure
			}
		}
	}
}

func readLine(dir, name string) string {
	text, _ := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(text))
}

// A node is the server of this machine, which may be down, or not there at all.
type node struct {
	dir  string
	http *http.Client
}

// get returns nil unless the node answers.
func (n node) get(path string) []byte {
	request, err := http.NewRequest(http.MethodGet, readLine(n.dir, "url")+path, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Authorization", "Bearer "+os.Getenv("SHAPESHIFT_TOKEN"))
	response, err := n.http.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return body
	}
	return nil
}

// keepProfiles names each profile after the second in which it began.
func (n node) keepProfiles() {
	for range time.Tick(time.Second) {
		began := time.Now().Unix()
		if profile := n.get(fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds)); profile != nil {
			check(os.WriteFile(filepath.Join(n.dir, fmt.Sprint(began, ".profile")), profile, 0o644))
		}
	}
}
