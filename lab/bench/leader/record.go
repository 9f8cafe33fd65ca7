package main

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A fleet is a scenario, with what its files and its hints come to.
type fleet struct {
	*scenario.Scenario
	catalog *schema.Catalog
	model   *workload.Model
}

func loadFleet(path string, settings ...string) *fleet {
	f := &fleet{Scenario: must(scenario.Load(path, 1, settings...))}
	var files []migration.File
	for _, path := range f.Migrations {
		files = append(files, must(migration.Load(path))...)
	}
	var err error
	_, f.catalog, err = migration.Plan(schema.NewCatalog(), files)
	if check(err); f.Rules != "" {
		entry, _, err := migration.Rules(f.catalog, f.Rules, must(os.ReadFile(f.Rules)))
		f.catalog = must(f.catalog.Apply(must(entry, err)))
	}
	f.model = must(workload.NewModel(f.catalog, f.Data, f.Edits, f.Data.CrewRecords))
	return f
}

// A size says how much of a scenario to record.
type size struct {
	crews         int
	over, absence time.Duration
}

// An event is a request to the leader, or a fold if it has none.
type event struct {
	// At is negative before the storm.
	At      time.Duration
	Space   string
	Edits   int
	Request []byte
}

const beforeStorm = -1

// recording returns the events of all crews in order. It keeps them in a file, unless the path is empty.
func (f *fleet) recording(path string, size size) (events []event) {
	if file, err := os.Open(path); !errors.Is(err, fs.ErrNotExist) {
		check(cmp.Or(err, gob.NewDecoder(file).Decode(&events), file.Close()))
		return events
	}
	crews := make([][]event, size.crews)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range crews {
		group.Go(func() error { crews[i] = f.recordCrew(i, size); return nil })
	}
	check(group.Wait())
	events = slices.Concat(crews...)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	if path != "" {
		file := must(os.Create(path))
		check(cmp.Or(gob.NewEncoder(file).Encode(events), file.Close()))
	}
	return events
}

// A crew makes the events of one space. It has a shard of its own decide them, so that its devices can read the log.
type crew struct {
	*fleet
	*workload.Editor
	shard  *shard
	name   string
	memory *workload.Memory
	events []event
}

// A device is one of a crew.
type device struct {
	workload.Hand
	name    string
	version uint32
	writer  uint64
	// sent counts the edits that it has sent, and queue has the bodies of the others.
	sent  int
	queue []string
	// wave is nil if it stays connected.
	wave *scenario.Wave
}

// A turn is a moment at which a device returns, or else makes one edit.
type turn struct {
	at time.Duration
	by *device
}

func (f *fleet) recordCrew(number int, size size) []event {
	c := &crew{fleet: f, Editor: workload.NewEditor(), shard: newShard(f, 1), name: fmt.Sprintf("depot-%d:crew-%d", number/30, number)}
	defer c.shard.close()
	c.load()
	c.Reseed(f.Seed, uint64(number))
	devices := make([]*device, max(2, int(float64(f.Fleet.CrewSize)*scenario.LogNormal(c.Rand, f.Fleet.CrewSpread))))
	var turns []turn
	for i := range devices {
		d := c.newDevice(fmt.Sprintf("technician-%d-%d", number, i))
		if devices[i] = d; i > 0 {
			d.wave = c.drawWave(size.over)
		}
		turns = c.appendTurns(turns, d, size.over)
	}
	c.passAbsences(devices, size.absence)
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	for _, t := range turns {
		if t.by.wave == nil {
			c.write(t.by, 1)
		}
		c.push(t.by, t.at)
	}
	return c.events
}

// load writes the space's first records, and folds them.
func (c *crew) load() {
	loader := &device{name: "loader-" + c.name, version: c.model.Seeder.Number, writer: 1}
	for seq := range c.model.SeedEdits() {
		loader.queue = append(loader.queue, string(c.Seed(c.model, c.name, seq+1).Append(nil)))
	}
	c.memory = workload.NewMemory(c.model, c.name, c.model.SeedEdits(), nil)
	c.push(loader, beforeStorm)
	c.events = append(c.events, event{At: beforeStorm, Space: c.name})
}

func (c *crew) newDevice(name string) *device {
	versions := c.catalog.Versions()
	d := &device{name: name, version: versions[c.Rand.IntN(len(versions))].Number, writer: 1 + c.Rand.Uint64N(1<<53-1)}
	d.Hand = workload.Hand{Model: c.model, Memory: c.memory, Gone: func(lens.Key) bool { return false }}
	d.Launch(d.version, d.writer)
	return d
}

// drawWave returns the wave in which a device returns within some time, or nil.
func (c *crew) drawWave(over time.Duration) *scenario.Wave {
	roll := c.Rand.Float64() * float64(c.Fleet.Devices)
	for i := range c.Waves {
		if roll -= float64(c.Waves[i].Devices) * over.Seconds() / c.Waves[i].Over.Seconds(); roll < 0 {
			return &c.Waves[i]
		}
	}
	return nil
}

func (c *crew) appendTurns(turns []turn, d *device, over time.Duration) []turn {
	if d.wave != nil {
		return append(turns, turn{time.Duration(c.Rand.Float64() * float64(over)), d})
	}
	staying := float64(c.Fleet.Devices) - float64(c.Returning())*over.Seconds()/c.Waves[0].Over.Seconds()
	gap := func() time.Duration {
		return time.Duration(c.Rand.ExpFloat64() * staying / c.Live.Rate * float64(time.Second))
	}
	for at := gap(); at < over; at += gap() {
		turns = append(turns, turn{at, d})
	}
	return turns
}

// passAbsences writes the backlogs of those who are long away, then their colleagues' edits meanwhile, and then the other backlogs.
// If nobody is long away, one device makes a day's edits, so that the leader knows the space.
func (c *crew) passAbsences(devices []*device, absence time.Duration) {
	working, edits := devices[:1], int(c.Edits.Daily)
	for _, d := range devices {
		if d.wave != nil && d.wave.Absence > 0 {
			c.write(d, d.wave.Edits)
			working, edits = devices, int(c.Edits.Daily*absence.Hours()/24)
		}
	}
	for _, d := range working {
		if d.wave == nil {
			c.write(d, edits)
			c.push(d, beforeStorm)
		}
	}
	for _, d := range devices {
		if d.wave != nil && d.wave.Absence == 0 {
			c.write(d, d.wave.Edits)
		}
	}
}

// write has a device read the whole log, and then queue some edits.
func (c *crew) write(d *device, edits int) {
	d.See(lens.Cursor{Epoch: shardtest.FirstEpoch, Position: c.memory.Cursor()}, func(uint64) int { return d.sent })
	for range edits {
		d.queue = append(d.queue, string(c.Next(&d.Hand).Append(nil)))
	}
}

// push sends a device's queue, with one run to a request.
func (c *crew) push(d *device, at time.Duration) {
	for len(d.queue) > 0 {
		n := 0
		for bytes := 0; n < len(d.queue) && (n == 0 || bytes+len(d.queue[n])+2 <= wire.MaxRunBytes); n++ {
			bytes += len(d.queue[n]) + 2
		}
		run := wire.Run{
			Space: c.name, Writer: d.writer, Seq: uint64(d.sent) + 1, Version: d.version,
			Fingerprint: c.catalog.Version(d.version).Fingerprint, Edits: wire.MakeEdits(d.queue[:n]...).Pack(),
		}
		caller := decide.Caller{Subject: d.name, Author: d.name, Claims: must(value.Encode(map[string]any{"sub": d.name}))}
		request := (&decide.Request{Caller: caller, AppVersion: d.version, Runs: []decide.Run{{Run: run}}}).Encode()
		c.shard.call(request)
		c.events, d.sent, d.queue = append(c.events, event{at, c.name, n, request}), d.sent+n, d.queue[n:]
	}
	c.shard.View(c.name, func(v *space.View) {
		for change := range v.Log(c.memory.Cursor()) {
			check(c.memory.Advance(change))
		}
	})
}
