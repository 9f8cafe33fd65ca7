package report

import (
	"fmt"
	"math"
	"slices"
)

// A Goal is a time to synced. Each device's limit is P99, plus Transfer times its transfer time.
type Goal struct {
	Name     string  `json:"name"`
	P99      float64 `json:"limit_p99_ms"`
	Transfer float64 `json:"limit_transfer_times"`
	Slowest  float64 `json:"limit_max_ms"` // 0 for no limit
}

// A Target is how some of the returning devices did against a goal.
type Target struct {
	Goal
	Devices    int64 `json:"devices"`
	Unfinished int64 `json:"devices_unfinished"`
	// CutShort had not been synced when their links were lifted.
	CutShort int64 `json:"devices_cut_short"`

	SyncedP50 float64 `json:"synced_p50_ms"`
	SyncedP99 float64 `json:"synced_p99_ms"`
	SyncedMax float64 `json:"synced_max_ms"`
	// OfLimit is the p99 of each device's time as a percentage of its own limit.
	OfLimit float64 `json:"p99_percent_of_limit"`
	Met     bool    `json:"met"`
	// PromptP99 is the p99 of each device's time less the generator's own lateness. It judges nothing.
	PromptP99 float64 `json:"synced_less_lateness_p99_ms"`

	Times       []float32 `json:"synced_ms"` // of each device that finished
	PromptTimes []float32 `json:"synced_less_lateness_ms"`
	Percents    []float32 `json:"percents_of_limit"`
}

// Record counts a device, whose time may be [Never]. If it was cut short, the times are those until then. That is
// a fair sample of a limit that grows with the transfer time, and against any other limit the device is unfinished.
func (t *Target) Record(took, transfer, late float64, cutShort bool) {
	if cutShort {
		t.CutShort++
	}
	if took == Never || cutShort && t.Transfer == 0 {
		t.Unfinished++
		return
	}
	t.Times, t.Percents = append(t.Times, float32(took)), append(t.Percents, float32(100*took/(t.P99+t.Transfer*transfer)))
	t.PromptTimes = append(t.PromptTimes, float32(took-late))
}

func (t *Target) add(part Target) {
	t.Unfinished, t.CutShort = t.Unfinished+part.Unfinished, t.CutShort+part.CutShort
	t.Times, t.Percents = append(t.Times, part.Times...), append(t.Percents, part.Percents...)
	t.PromptTimes = append(t.PromptTimes, part.PromptTimes...)
}

func (t *Target) summarize() {
	slices.Sort(t.Times)
	slices.Sort(t.Percents)
	slices.Sort(t.PromptTimes)
	t.PromptP99 = nearestRank(t.PromptTimes, t.Unfinished, 0.99)
	t.Devices, t.OfLimit = int64(len(t.Times))+t.Unfinished, nearestRank(t.Percents, t.Unfinished, 0.99)
	synced := func(quantile float64) float64 { return nearestRank(t.Times, t.Unfinished, quantile) }
	t.SyncedP50, t.SyncedP99, t.SyncedMax = synced(0.5), synced(0.99), synced(1)
	t.Met = t.Devices > 0 && t.OfLimit <= 100 && (t.Slowest == 0 || t.SyncedMax <= t.Slowest)
}

func (t *Target) describe() string {
	if t.Devices == 0 {
		return t.Name + ": no devices"
	}
	verdict := "missed"
	if t.Met {
		verdict = "met"
	}
	return fmt.Sprintf("%s: %s, with %s of %s devices within their limit; p50 %s, p99 %s (%s less the generator's lateness), slowest %s; %s cut short",
		t.Name, verdict,
		count(t.within()), count(t.Devices), millis(t.SyncedP50), millis(t.SyncedP99), millis(t.PromptP99), millis(t.SyncedMax), count(t.CutShort))
}

func (t *Target) within() (devices int) {
	for _, percent := range t.Percents {
		if percent <= 100 {
			devices++
		}
	}
	return devices
}

// nearestRank returns a quantile of some sorted samples, and of so many more that are [Never].
func nearestRank(sorted []float32, never int64, quantile float64) float64 {
	rank := int(math.Ceil(quantile * float64(int64(len(sorted))+never)))
	switch {
	case rank == 0:
		return 0
	case rank > len(sorted):
		return Never
	}
	return math.Round(float64(sorted[rank-1])*10) / 10
}
