package fleet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/ledger"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/lab/link"
)

// The streams of random numbers. Each depends on the seed and on what it is for, so the fleet is
// the same however many workers share it.
const (
	streamCrews = iota << 40
	streamAway
	streamDevice
	streamBacklog
	streamLive
	streamRider
	streamMishap
	streamWork
	streamBack
	streamLink
	streamNote
	streamToken
)

// A group is one depot, with its crews.
type group struct {
	name  string
	depot *space // nil if the scenario has none
	crews []*space
	large []scenario.CrewKind // of its first few crews
	// waitingSince is when a push began to wait, in Unix nanoseconds, or 0 if the group has
	// answered since.
	waitingSince atomic.Int64
}

type space struct {
	name       string
	group      *group
	kind       *scenario.CrewKind // nil unless it is a large crew's
	model      *workload.Model
	memory     *workload.Memory
	ledger     *ledger.Ledger
	judge      *judge.Judge // nil unless the space is judged
	archives   []*archive   // nil unless some of its jobs are reassigned
	isPristine bool         // it had only its first records when the run began
	head       uint64       // where its devices stood after the last sync
}

// A seat is a device's place in the fleet. Every worker works out all of them.
type seat struct {
	depot, crew int
	wave        *scenario.Wave // nil for a device that stays connected
	waveIndex   int
}

func (r *run) random(stream uint64, index int) *rand.Rand {
	return rand.New(rand.NewPCG(r.scenario.Seed, stream+uint64(index)))
}

func randomID() string { return fmt.Sprintf("%08x", rand.Uint32()) }

// layOut makes this worker's spaces and devices.
func (r *run) layOut() error {
	s := r.scenario
	seats := r.seats()
	crews := make([]int, s.Fleet.Depots)
	for _, seat := range seats {
		crews[seat.depot] = max(crews[seat.depot], seat.crew+1)
	}
	groups, err := r.groups(crews)
	if err != nil {
		return err
	}
	var returning []*device
	for i, seat := range seats {
		if seat.depot%r.Workers != r.Worker {
			continue
		}
		d, err := r.newDevice(i, seat, groups)
		if err != nil {
			return err
		}
		if seat.wave == nil {
			r.devices = append(r.devices, d)
		} else {
			returning = append(returning, d)
		}
	}
	slices.SortFunc(returning, func(a, b *device) int { return cmp.Compare(a.returnsAt, b.returnsAt) })
	r.staying, r.devices = len(r.devices), append(r.devices, returning...)
	r.report.Devices, r.report.Returning = int64(len(r.devices)), int64(len(returning))
	return nil
}

// seats shares the devices evenly among depots, unevenly among crews, and then among the waves.
func (r *run) seats() (seats []seat) {
	f := r.scenario.Fleet
	var units [][]int // that go offline together
	for depot := range f.Depots {
		var sizes []int
		left := f.DevicesOf(depot)
		for _, kind := range f.LargeCrewsOf(depot) {
			sizes, left = append(sizes, kind.Devices), left-kind.Devices
		}
		if left > 0 {
			sizes = append(sizes, crewSizes(&f, left, r.random(streamCrews, depot))...)
		}
		for crew, size := range sizes {
			for i := range size {
				if f.Away == "devices" || i == 0 && (f.Away == "crews" || crew == 0) {
					units = append(units, nil)
				}
				units[len(units)-1] = append(units[len(units)-1], len(seats))
				seats = append(seats, seat{depot: depot, crew: crew})
			}
		}
	}
	r.random(streamAway, 0).Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
	order := slices.Concat(units...)
	for i, wave := range r.scenario.Waves {
		for _, index := range order[:wave.Devices] {
			seats[index].wave, seats[index].waveIndex = &r.scenario.Waves[i], i
		}
		order = order[wave.Devices:]
	}
	return seats
}

// crewSizes shares some devices among ordinary crews.
func crewSizes(f *scenario.Fleet, devices int, rng *rand.Rand) []int {
	weights := crewWeights(f, devices, rng)
	sizes, choice := slices.Repeat([]int{1}, len(weights)), scenario.NewChoice(weights)
	for i := len(sizes); i < devices; i++ {
		if f.CrewSpread > 0 || len(f.CrewSizes) > 0 {
			sizes[choice.Pick(rng)]++
		} else {
			sizes[i%len(sizes)]++
		}
	}
	return sizes
}

// crewWeights returns the expected size of each crew of a depot, but for a common factor.
func crewWeights(f *scenario.Fleet, devices int, rng *rand.Rand) (weights []float64) {
	if len(f.CrewSizes) == 0 {
		weights = slices.Repeat([]float64{1}, max(1, int(math.Round(float64(devices)/f.CrewSize))))
	}
	for left := devices; left > 0 && len(f.CrewSizes) > 0; {
		size := f.CrewSizes.Pick(rng)
		weights, left = append(weights, float64(size)), left-size
	}
	for i := range weights {
		weights[i] *= scenario.LogNormal(rng, f.CrewSpread)
	}
	return weights
}

// groups makes this worker's groups. Their names hold a hash of all that the first records depend
// on, so a run finds the records of an earlier one exactly when they are the same.
func (r *run) groups(crews []int) (groups []*group, err error) {
	data, mix := r.scenario.Data, r.scenario.Edits
	data.Version = cmp.Or(data.Version, r.first.Versions()[0].Number)
	if r.first.Version(data.Version) == nil {
		return nil, fmt.Errorf("data.version: version %d is not published", data.Version)
	}
	models := map[int]*workload.Model{} // by their number of records
	add := func(g *group, name string, records int) *space {
		if err == nil && models[records] == nil {
			models[records], err = workload.NewModel(r.last, data, mix, records)
		}
		if err != nil {
			return nil
		}
		return r.addSpace(g, name, models[records])
	}
	hash := xxh3.HashString(fmt.Sprint(workload.Edition, data, r.first.Version(data.Version).Fingerprint)) >> 40
	for depot := r.Worker; depot < len(crews); depot += r.Workers {
		g := &group{name: fmt.Sprintf("%s-%06x-%d", data.Name, hash, depot), large: r.scenario.Fleet.LargeCrewsOf(depot)}
		if data.DepotRecords > 0 {
			g.depot = add(g, "depot", data.DepotRecords)
		}
		sizes := rand.New(rand.NewPCG(hash, uint64(depot))) // not the run's seed, or runs could not share records
		for crew, kind := range g.large {
			s := add(g, fmt.Sprintf("large-%d-of-%d", crew, kind.Records), kind.Records)
			if err != nil {
				return nil, err
			}
			s.kind, g.crews = &g.large[crew], append(g.crews, s)
		}
		for crew := range crews[depot] - len(g.large) {
			g.crews = append(g.crews, add(g, fmt.Sprintf("crew-%d", crew), crewRecords(data, sizes)))
		}
		groups = append(groups, g)
	}
	return groups, err
}

// crewRecords draws the size of a crew's space. Sizes are about a tenth apart, so that spaces share models.
func crewRecords(data scenario.Data, rng *rand.Rand) int {
	const step = 0.1
	factor := math.Exp(step * math.Round(math.Log(scenario.LogNormal(rng, data.CrewRecordsSpread))/step))
	return max(1, int(float64(data.CrewRecords)*factor))
}

func (r *run) addSpace(g *group, name string, model *workload.Model) *space {
	s := &space{name: g.name + ":" + name, group: g, model: model}
	r.spaces = append(r.spaces, s)
	r.report.Records += int64(model.Records)
	return s
}

func (r *run) newDevice(index int, seat seat, groups []*group) (*device, error) {
	f, rng := &r.scenario.Fleet, r.random(streamDevice, index)
	d := &device{run: r, index: index, author: fmt.Sprintf("%016x", rng.Uint64())}
	d.signIn.subject = fmt.Sprint("user-", index)
	versions, upgrade := f.Versions, uint32(0)
	var ownLink *link.Link
	if w := seat.wave; w != nil {
		d.absence = newAbsence(w, seat.waveIndex, rng)
		ownLink, upgrade = w.Link, w.Upgrade
		if len(w.Versions) > 0 {
			versions = w.Versions
		}
	}
	if d.giveLine(ownLink); len(versions) == 0 {
		versions = r.supported()
	}
	writes := versions.Pick(rng)
	d.writes = r.last.Version(writes)
	returnsWith := r.last.Version(cmp.Or(upgrade, writes))
	own := seat.depot / r.Workers
	home := groups[own]
	switch {
	case d.writes == nil || returnsWith == nil:
		return nil, fmt.Errorf("devices have version %d, which the scenario never publishes", max(writes, upgrade))
	case seat.wave == nil && (r.first.Version(writes) == nil || r.last.Retired(writes)):
		return nil, fmt.Errorf("devices that stay connected have version %d, which is not supported throughout", writes)
	case !home.crews[0].model.CanEdit(writes):
		return nil, fmt.Errorf("version %d has no collection to edit", writes)
	}
	if d.absence != nil {
		d.returnsWith = returnsWith
		d.planMishaps()
	}
	// Spacing the replicas evenly makes their share a floor, and not a matter of chance.
	d.keepsReplica = r.scenario.Checks.Replicas > 0 && index%int(1/r.scenario.Checks.Replicas) == 0
	d.crew, d.depot = d.addLane(home.crews[seat.crew]), d.addLane(home.depot)
	if rng.Float64() < f.Roamers && len(groups) > 1 {
		other := groups[(own+1+rng.IntN(len(groups)-1))%len(groups)]
		if f.Nearby > 0 && rng.Float64() < f.Nearby && len(home.crews) > 1 {
			other = &group{crews: slices.Delete(slices.Clone(home.crews), seat.crew, seat.crew+1)}
		}
		d.abroad = d.addLane(other.crews[rng.IntN(len(other.crews))])
	}
	return d, nil
}

// supported returns the versions that are in use at the start, and are not retired by the end.
func (c *catalogs) supported() scenario.Weights[uint32] {
	versions := scenario.Weights[uint32]{c.first.Head(): 1}
	for _, v := range c.first.Versions() {
		if !c.last.Retired(v.Number) && !c.first.Withdrawn(v.Number) {
			versions[v.Number] = 1
		}
	}
	return versions
}

// urlsFor returns the nodes in the order that a device tries them. First choices go round evenly,
// and second choices differ, so that a dead node's devices do not all land on one other.
func (r *run) urlsFor(index int) []string {
	first := index % len(r.URLs)
	urls := slices.Concat(r.URLs[first:], r.URLs[:first])
	rand.Shuffle(len(urls)-1, func(i, j int) { urls[i+1], urls[j+1] = urls[j+1], urls[i+1] })
	return urls
}
