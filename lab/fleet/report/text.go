package report

import (
	"fmt"
	"strconv"
	"strings"
)

// A row is one line of the summary, which the terminal and the page share.
type row struct{ Name, Value string }

func (r *Report) rows() (rows []row) {
	add := func(name, format string, args ...any) { rows = append(rows, row{name, fmt.Sprintf(format, args...)}) }
	add("Fleet", "%s devices, %s of them returning; %s records", count(r.Devices), count(r.Returning), count(r.Records))
	add("Edits", "%s applied and %s rejected in %.1f s; %s a second, %s at best; %s received",
		count(r.EditsApplied), count(r.EditsRejected), r.Seconds,
		count(r.EditsPerSecond), count(r.PeakEditsPerSecond), count(r.EditsReceived))
	if r.Returning > 0 {
		add("Time to synced", "p50 %s, p99 %s, slowest %s (%s edits at %.0f s); %s unfinished; drained at %.1f s",
			millis(r.SyncedP50), millis(r.SyncedP99), millis(r.SyncedMax),
			count(r.Slowest.Edits), r.Slowest.At, count(r.Unfinished), r.DrainedSeconds)
		for _, w := range r.Waves {
			if len(r.Waves) > 1 {
				add("", "%s: p50 %s, p99 %s; %s unfinished", w.Name, millis(w.SyncedP50), millis(w.SyncedP99), count(w.Unfinished))
			}
		}
		for i := range r.Targets {
			add("Target", "%s", r.Targets[i].describe())
		}
		add("Catching up", "%s bytes down and %s up for each device; %s edits were made during absences; %s apps were killed",
			count(r.CatchUpBytesDown/r.Returning), count(r.CatchUpBytesUp/r.Returning), count(r.EditsMissed), count(r.Relaunches))
	}
	if r.Photos > 0 {
		add("Photos", "%s stored, of %s bytes in all", count(r.Photos), count(r.PhotoBytes))
	}
	add("Ack", "p50 %s, p99 %s, slowest %s", millis(r.AckP50), millis(r.AckP99), millis(r.AckMax))
	add("Delivery", "p50 %s, p99 %s", millis(r.DeliveryP50), millis(r.DeliveryP99))
	add("Longest stall", "%s (%s at %.0f s); %s reconnects, %s snapshots", millis(r.LongestStall.Millis),
		r.LongestStall.Group, r.LongestStall.At, count(r.Reconnects), count(r.Snapshots))
	add("Servers", "%d used %.1f CPU seconds, %s edits for each; folding was paid %.1f s after the last edit",
		len(r.Servers), r.ServerCPUSeconds, count(r.EditsPerCPUSecond), r.FoldSeconds)
	add("Generators", "%d, with %d cores, used %.1f CPU seconds, and were %s late at p99",
		len(r.Parts), r.GeneratorCores, r.GeneratorCPUSeconds, millis(r.LagP99))
	for _, e := range r.Events {
		if e.Changed {
			add(e.Name, "at %g s: on every node in %s, and every connected device in %s",
				e.At, millis(e.Nodes), millis(e.Devices))
		} else {
			add(e.Name, "at %g s: nothing to do, since the catalog had it already", e.At)
		}
	}
	add("Checked", "%s edits found in the log (%s passed by snapshots); %s records of %s replicas and %s SDK clients; "+
		"the history of %s edits in %s spaces", count(r.EditsChecked), count(r.EditsUnseen), count(r.RecordsCompared),
		count(r.ReplicasCompared), count(r.Riders), count(r.HistoryEdits), count(r.HistorySpaces))
	add("Violations", "%d", r.Violations)
	return rows
}

// String is the summary for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	for _, row := range r.rows() {
		fmt.Fprintf(&b, "%-15s %s\n", row.Name, row.Value)
	}
	for _, problem := range r.Problems() {
		fmt.Fprintf(&b, "  %s\n", problem)
	}
	return b.String()
}

// count writes a whole number with commas.
func count[T int | int64 | float64](n T) string {
	text := strconv.FormatInt(int64(n), 10)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}

func millis(ms float64) string {
	switch {
	case ms == Never:
		return "never"
	case ms >= 1000:
		return fmt.Sprintf("%.2f s", ms/1000)
	}
	return fmt.Sprintf("%.1f ms", ms)
}
