// Package report holds what a run measured, joins the reports of several workers, and draws them.
//
// A report keeps its raw measurements beside the figures drawn from them, so that the percentiles
// of a merged report are those of all the samples, and not an average of percentiles.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

const (
	// Never is the time to synced of a device that did not finish. JSON has no infinity.
	Never = math.MaxFloat64
	// MaxExamples is how many violations a report spells out.
	MaxExamples = 50
	// peakSeconds is the window over which the best throughput is taken.
	peakSeconds = 5
)

// A Report is one run, or one worker's part of it. Edits and latencies are those of the timed
// phase, and violations are those of the whole run.
type Report struct {
	Scenario string    `json:"scenario"`
	Scale    float64   `json:"scale"`
	Workers  int       `json:"workers"`
	Parts    []int     `json:"parts"` // the workers that this report covers
	Start    time.Time `json:"start"` // of the timed phase
	Seconds  float64   `json:"seconds"`
	// DrainedSeconds is when the last returning device was synced, or was given up on.
	DrainedSeconds float64 `json:"drained_seconds"`

	Summary
	Counts
	Slowest      Slowest `json:"slowest_device"`
	LongestStall Stall   `json:"longest_stall"`

	// ServerCPUSeconds runs from the start of the timed phase until folding is paid, which took
	// FoldSeconds after the last verdict.
	ServerCPUSeconds    float64  `json:"server_cpu_seconds"`
	FoldSeconds         float64  `json:"fold_seconds"`
	GeneratorCPUSeconds float64  `json:"generator_cpu_seconds"`
	GeneratorCores      int      `json:"generator_cores"`
	Servers             []Server `json:"servers"`

	Waves    []Wave   `json:"waves"`
	Targets  []Target `json:"targets"`
	Events   []Event  `json:"events"`
	Examples []string `json:"violation_examples"`
	Series   []Second `json:"series"`
	Raw      Raw      `json:"raw"`
}

// Summary is the figures that [Report.Summarize] draws from the rest.
type Summary struct {
	Violations int `json:"violations"`

	SyncedP50 float64 `json:"synced_p50_ms"`
	SyncedP99 float64 `json:"synced_p99_ms"`
	SyncedMax float64 `json:"synced_max_ms"`
	// The acks are those of live edits or, if there were none, of backlogs.
	AckP50 float64 `json:"ack_p50_ms"`
	AckP99 float64 `json:"ack_p99_ms"`
	AckMax float64 `json:"ack_max_ms"`
	// Delivery is from when a node took an edit until a device that stayed connected had it. It
	// compares two machines' clocks.
	DeliveryP50 float64 `json:"delivery_p50_ms"`
	DeliveryP99 float64 `json:"delivery_p99_ms"`
	// LagP99 is how late the generator was in starting things. Every latency includes it.
	LagP99 float64 `json:"generator_lag_p99_ms"`

	EditsPerSecond     float64 `json:"edits_per_second"`
	PeakEditsPerSecond float64 `json:"peak_edits_per_second"`
	EditsPerCPUSecond  float64 `json:"edits_per_server_cpu_second"`
}

// Counts are the figures that add up across workers.
type Counts struct {
	EditsApplied  int64 `json:"edits_applied"`
	EditsRejected int64 `json:"edits_rejected"`
	EditsReceived int64 `json:"edits_received"`
	BytesSent     int64 `json:"edit_bytes_sent"`

	Devices    int64 `json:"devices"`
	Returning  int64 `json:"devices_returning"`
	Unfinished int64 `json:"devices_unfinished"`
	Reconnects int64 `json:"reconnects"` // connections that failed, or were refused or moved
	Snapshots  int64 `json:"snapshots"`
	Records    int64 `json:"records_loaded"` // by this run or an earlier one

	// Photos are those that the servers confirmed, warm-up included.
	Photos     int64 `json:"photos_stored"`
	PhotoBytes int64 `json:"photo_bytes_stored"`

	// EditsMissed were made before the warm-up, during the absences of the waves.
	EditsMissed int64 `json:"edits_during_absences"`
	Relaunches  int64 `json:"apps_killed"`
	// What the returning devices' connections carried until each was synced.
	CatchUpBytesDown int64 `json:"catch_up_bytes_down"`
	CatchUpBytesUp   int64 `json:"catch_up_bytes_up"`

	// How much was checked, warm-up included.
	EditsChecked     int64 `json:"edits_found_in_log"`
	EditsUnseen      int64 `json:"edits_passed_by_snapshots"`
	EarlierDeletes   int64 `json:"rejections_from_earlier_runs"`
	ReplicasCompared int64 `json:"replicas_compared"`
	RecordsCompared  int64 `json:"records_compared"`
	Riders           int64 `json:"sdk_clients_compared"`
	HistorySpaces    int64 `json:"history_spaces"`
	HistoryEdits     int64 `json:"history_edits"`
}

// Slowest is the device that took longest to sync.
type Slowest struct {
	Device  int     `json:"device"`
	Space   string  `json:"space"`
	Version uint32  `json:"version"`
	Edits   int     `json:"edits"`
	At      float64 `json:"at_s"` // its scheduled first attempt
	Millis  float64 `json:"ms"`
	Late    float64 `json:"generator_late_ms"` // see [Timeline]
}

// A Stall is a time for which a group had a push waiting, and gave no verdict to anyone.
type Stall struct {
	Group  string  `json:"group"`
	At     float64 `json:"at_s"`
	Millis float64 `json:"ms"`
}

// A Server is one node's share of the work.
type Server struct {
	URL        string  `json:"url"`
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakBytes  float64 `json:"peak_memory_bytes"`
}

// A Wave is the time to synced of one wave's devices. Its percentiles are of those that finished, to within 1%.
type Wave struct {
	Name       string    `json:"name"`
	Unfinished int64     `json:"devices_unfinished"`
	SyncedP50  float64   `json:"synced_p50_ms"`
	SyncedP99  float64   `json:"synced_p99_ms"`
	Synced     Histogram `json:"synced"`
}

// An Event is a change to the catalog. Its delays are from when it was scheduled.
type Event struct {
	Name    string  `json:"name"`
	At      float64 `json:"at_s"`
	Changed bool    `json:"changed"`    // false if an earlier run had made it
	Nodes   float64 `json:"nodes_ms"`   // until it was in every shard's log, and every node showed it
	Devices float64 `json:"devices_ms"` // until the last device that was connected had it
}

// A Second is one second of a run. The warm-up's are negative.
type Second struct {
	T          int       `json:"t"`
	Applied    int64     `json:"applied"`
	Rejected   int64     `json:"rejected"`
	Received   int64     `json:"received"`
	Connected  int64     `json:"connected"`
	CatchingUp int64     `json:"catching_up"`
	AckP50     float64   `json:"ack_p50_ms"`
	AckP99     float64   `json:"ack_p99_ms"`
	Acks       Histogram `json:"acks"`

	Servers    Usage   `json:"servers"`
	Generators Usage   `json:"generators"`
	FoldDebt   float64 `json:"fold_debt_edits"`
}

// Usage is what some processes use together, and the most that one of them does.
type Usage struct {
	Cores    float64 `json:"cores"`
	MaxCores float64 `json:"max_cores"`
	Bytes    float64 `json:"bytes"`
	MaxBytes float64 `json:"max_bytes"`
}

// Add counts more processes.
func (u *Usage) Add(v Usage) {
	*u = Usage{u.Cores + v.Cores, max(u.MaxCores, v.MaxCores), u.Bytes + v.Bytes, max(u.MaxBytes, v.MaxBytes)}
}

// UsageOf returns the usage of one process.
func UsageOf(cores, bytes float64) Usage { return Usage{cores, cores, bytes, bytes} }

// Raw is the measurements behind the summary.
type Raw struct {
	Violations   int       `json:"violations"`
	LeastApplied float64   `json:"least_applied"` // the share of edits that had to be applied
	Synced       []float32 `json:"synced_ms"`     // of each device that finished
	LiveAcks     Histogram `json:"live_acks"`
	BacklogAcks  Histogram `json:"backlog_acks"`
	Lag          Histogram `json:"lag"`
	Delivery     Histogram `json:"delivery"`
}

// Summarize fills in the summary.
func (r *Report) Summarize() {
	acks := &r.Raw.LiveAcks
	if acks.Count() == 0 {
		acks = &r.Raw.BacklogAcks
	}
	slices.Sort(r.Raw.Synced)
	r.Summary = Summary{
		Violations: r.Raw.Violations,
		SyncedP50:  r.synced(0.5), SyncedP99: r.synced(0.99), SyncedMax: r.synced(1),
		AckP50: acks.Millis(0.5), AckP99: acks.Millis(0.99), AckMax: acks.Millis(1),
		DeliveryP50: r.Raw.Delivery.Millis(0.5), DeliveryP99: r.Raw.Delivery.Millis(0.99),
		LagP99:            r.Raw.Lag.Millis(0.99),
		EditsPerSecond:    ratio(float64(r.EditsApplied), r.Seconds),
		EditsPerCPUSecond: ratio(float64(r.EditsApplied), r.ServerCPUSeconds),
	}
	if r.tooFewApplied() {
		r.Violations++
	}
	for i := range r.Waves {
		w := &r.Waves[i]
		w.SyncedP50, w.SyncedP99 = w.Synced.Millis(0.5), w.Synced.Millis(0.99)
	}
	for i := range r.Targets {
		r.Targets[i].summarize()
	}
	window := int64(0)
	for i := range r.Series {
		s := &r.Series[i]
		s.AckP50, s.AckP99 = s.Acks.Millis(0.5), s.Acks.Millis(0.99)
		if window += s.Applied; i >= peakSeconds {
			window -= r.Series[i-peakSeconds].Applied
		}
		r.PeakEditsPerSecond = max(r.PeakEditsPerSecond, r.EditsPerSecond, float64(window)/peakSeconds)
	}
}

func (r *Report) tooFewApplied() bool {
	return float64(r.EditsApplied) < r.Raw.LeastApplied*float64(r.EditsApplied+r.EditsRejected)
}

// Problems returns the violations that the report spells out.
func (r *Report) Problems() []string {
	if r.tooFewApplied() {
		return append(slices.Clip(r.Examples), fmt.Sprintf("under %g%% of edits were applied", 100*r.Raw.LeastApplied))
	}
	return r.Examples
}

// synced returns a quantile by nearest rank, over every returning device.
func (r *Report) synced(quantile float64) float64 {
	return nearestRank(r.Raw.Synced, r.Unfinished, quantile)
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a / b)
}

// Read reads a report that WriteJSON wrote.
func Read(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// WriteJSON writes the report to a file.
func (r *Report) WriteJSON(path string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
