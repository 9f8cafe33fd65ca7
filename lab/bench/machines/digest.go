package main

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"os"
	"path/filepath"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

// A homecoming is what is kept of one device's timeline.
type homecoming struct {
	Wave, Link, Crew, Space string
	// Node is the last that the device dialled.
	Node         string
	Edits, Dials int
	// At is in seconds of the timed phase. The others are in milliseconds, and Waits has one for each of [report.Stages].
	At, Millis float64
	Waits      []float64

	generator *machine
}

func digest(dir, name string) {
	in := json.NewDecoder(must(os.Open(filepath.Join(dir, name+".timelines"))))
	file := must(os.Create(filepath.Join(dir, name+".returns.gz")))
	packer := gzip.NewWriter(file)
	for out := json.NewEncoder(packer); in.More(); {
		var t report.Timeline
		check(in.Decode(&t))
		h := homecoming{Wave: t.Wave, Link: t.Link, Crew: t.Crew, Space: t.Space, Edits: t.Edits, At: math.Round(t.At*100) / 100, Millis: math.Round(t.Millis)}
		for _, wait := range t.Waits() {
			h.Waits = append(h.Waits, math.Round(wait))
		}
		for _, step := range t.Steps {
			if step.Kind == report.Dialled {
				h.Node, h.Dials = step.Detail, h.Dials+1
			}
		}
		check(out.Encode(h))
	}
	check(packer.Close())
	check(file.Close())
}
