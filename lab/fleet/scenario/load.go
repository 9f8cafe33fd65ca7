package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	maxExtends = 8 // files in a chain
	// quorumNodes is the least that a cluster of several nodes is scaled down to.
	quorumNodes = 3
)

// Load reads a scenario, changes it by settings such as "live.rate=100" or "waves.0.over=10s",
// and then scales it.
func Load(path string, scale float64, settings ...string) (*Scenario, error) {
	s := defaults()
	if err := s.read(path, maxExtends); err != nil {
		return nil, err
	}
	for _, setting := range settings {
		if err := s.set(setting); err != nil {
			return nil, fmt.Errorf("setting %q: %w", setting, err)
		}
	}
	if !(scale > 0) {
		return nil, errors.New("the scale must be above 0")
	}
	s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if err := s.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.scale(scale); !s.Fleet.holdsLargeCrews() {
		return nil, fmt.Errorf("%s: a depot has too few devices for its fleet.large_crews", path)
	}
	return s, nil
}

func (s *Scenario) read(path string, depth int) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	var own Scenario
	if err := decode(string(text), &own); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if own.Extends != "" && depth == 0 {
		return fmt.Errorf("%s: more than %d files extend each other", path, maxExtends)
	} else if own.Extends != "" {
		if err := s.read(within(dir, own.Extends), depth-1); err != nil {
			return err
		}
	}
	err = decode(string(text), s)
	s.Checks.SDK, s.Rules = within(dir, s.Checks.SDK), within(dir, s.Rules)
	for i := range s.Migrations {
		s.Migrations[i] = within(dir, s.Migrations[i])
	}
	for i, e := range s.Events {
		s.Events[i].Publish, s.Events[i].Amend = within(dir, e.Publish), within(dir, e.Amend)
	}
	return err
}

func within(dir, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// decode changes only what text names, and refuses a key that it does not know.
func decode(text string, into any) error {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	return decoder.Decode(into)
}

func (s *Scenario) set(setting string) error {
	path, text, ok := strings.Cut(setting, "=")
	if !ok {
		return errors.New("it must be KEY=VALUE")
	}
	keys, into := strings.Split(path, "."), any(s)
	var err error
	if len(keys) > 2 && keys[0] == "waves" {
		keys, into, err = item(s.Waves, keys)
	} else if len(keys) > 2 && keys[0] == "events" {
		keys, into, err = item(s.Events, keys)
	} else if len(keys) > 3 && keys[1] == "large_crews" {
		keys, into, err = item(s.Fleet.LargeCrews, keys[1:])
	}
	if err != nil {
		return err
	}
	for _, key := range slices.Backward(keys) {
		text = "{" + key + ": " + text + "}"
	}
	return decode(text, into)
}

// item returns the item of a list that the first two keys name, and the keys within it.
func item[T any](list []T, keys []string) (rest []string, into any, err error) {
	i, err := strconv.Atoi(keys[1])
	if err != nil || i < 0 || i >= len(list) {
		return nil, nil, fmt.Errorf("there are %d %s, numbered from 0", len(list), keys[0])
	}
	return keys[2:], &list[i], nil
}

// scale changes how many there are of things, and leaves times and the size of a crew alone.
func (s *Scenario) scale(by float64) {
	scaled := func(n int) int { return max(1, int(math.Round(float64(n)*by))) }
	s.Scale, s.Live.Rate = by, s.Live.Rate*by
	s.Nodes = max(scaled(s.Nodes), min(s.Nodes, quorumNodes))
	s.Fleet.Devices, s.Fleet.Depots = scaled(s.Fleet.Devices), scaled(s.Fleet.Depots)
	for i := range s.Waves {
		s.Waves[i].Devices = scaled(s.Waves[i].Devices)
	}
	for i := range s.Fleet.LargeCrews {
		s.Fleet.LargeCrews[i].Crews = scaled(s.Fleet.LargeCrews[i].Crews)
	}
	least := s.Returning()
	if s.Live.Rate > 0 {
		least++
	}
	s.Fleet.Devices = max(s.Fleet.Devices, least)
}

// Returning is how many devices the waves have.
func (s *Scenario) Returning() (devices int) {
	for _, w := range s.Waves {
		devices += w.Devices
	}
	return devices
}

// problems collects what is wrong with a scenario, so that one run tells of it all.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (s *Scenario) check() error {
	var p problems
	f, d, e := s.Fleet, s.Data, s.Edits
	p.need(s.Nodes > 0, "nodes must be at least 1")
	p.need(f.Depots > 0 && f.Devices >= f.Depots, "fleet needs a depot, and a device for each depot")
	p.need(f.CrewSize >= 1, "fleet.crew_size must be at least 1")
	for size := range f.CrewSizes {
		p.need(size >= 1, "fleet.crew_sizes must each be at least 1")
	}
	p.need(f.TokenLife > 0, "fleet.token_life must be above 0")
	p.need(slices.Contains([]string{"devices", "crews", "depots"}, f.Away), "fleet.away is devices, crews or depots")
	p.need(wire.CheckSpace(d.Name+":x") == nil && wire.Group(d.Name) == d.Name, "data.name cannot name a group")
	p.need(d.CrewRecords > 0 && d.DepotRecords >= 0, "data.crew_records must be at least 1")
	p.need(e.Visit > 0 && e.Fields > 0, "edits.visit and edits.fields must be at least 1")
	p.need(e.Depot == 0 || d.DepotRecords > 0, "edits.depot needs data.depot_records")
	p.need(min(s.Warmup, s.Duration, s.Timeout, s.Live.Pause) >= 0 && min(s.Live.Rate, e.Daily) >= 0,
		"a time or a rate is negative")
	p.need(min(s.Photos.Every, s.Photos.Bytes) >= 0 && s.Photos.Spread >= 0, "photos has a negative number")
	p.need(s.Returning() <= f.Devices, "the waves have more devices than the fleet")
	p.need(s.Returning() < f.Devices || s.Live.Rate == 0, "live.rate needs a device that is in no wave")
	shares := []float64{f.Roamers, f.RoamingVisits, f.Nearby, e.Abroad, e.Reassigned, e.Depot, e.Lensed, e.Create, e.Delete, e.Items, e.Create + e.Delete + e.Items,
		e.Invalid, e.Corrections, s.Checks.Applied, s.Checks.Replicas}
	for i, w := range s.Waves {
		p.need(w.Devices > 0 && w.Edits >= 0 && min(w.At, w.Over, w.Absence) >= 0,
			"wave %d needs devices, and nothing negative", i)
		shares = append(shares, w.Empty, w.Killed, w.Upgrading, w.Killed+w.Upgrading)
		p.need(len(w.Curve) == 0 || slices.Min(w.Curve) >= 0 && slices.Max(w.Curve) > 0, "wave %d has an empty curve", i)
		s.Duration = max(s.Duration, w.At+w.Over)
	}
	p.need(slices.Min(shares) >= 0 && slices.Max(shares) <= 1, "a share is not from 0 to 1")
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	for _, event := range s.Events {
		kinds := []bool{event.Publish != "", event.Retire != 0, event.Rollback != 0 || event.Amend != ""}
		p.need(len(slices.DeleteFunc(kinds, func(is bool) bool { return !is })) == 1, "the event at %v must do one thing",
			event.At)
		p.need(event.At >= -s.Warmup, "the event at %v is before the warm-up", event.At)
		s.Duration = max(s.Duration, event.At)
	}
	s.checkKinds(&p)
	return errors.Join(p...)
}

// Weights share something out. In a file they are a map, or a list of equals.
type Weights[K cmp.Ordered] map[K]float64

// UnmarshalYAML replaces w, where an ordinary map would be added to.
func (w *Weights[K]) UnmarshalYAML(node *yaml.Node) error {
	weights := map[K]float64{}
	var keys []K
	if node.Decode(&keys) != nil {
		if err := node.Decode(&weights); err != nil {
			return err
		}
	}
	for _, key := range keys {
		weights[key] = 1
	}
	maps.DeleteFunc(weights, func(_ K, weight float64) bool { return !(weight > 0) })
	*w = weights
	return nil
}

// Pick returns a key by weight. There must be one.
func (w Weights[K]) Pick(rng *rand.Rand) K {
	keys := slices.Sorted(maps.Keys(w))
	weights := make([]float64, len(keys))
	for i, key := range keys {
		weights[i] = w[key]
	}
	return keys[NewChoice(weights).Pick(rng)]
}

// LogNormal returns a number whose mean is 1.
func LogNormal(rng *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*rng.NormFloat64() - sigma*sigma/2)
}

// A Choice picks among indexes by weight. It is their running total.
type Choice []float64

// NewChoice returns a choice among the indexes of weights.
func NewChoice(weights []float64) Choice {
	choice := Choice(slices.Clone(weights))
	for i := 1; i < len(choice); i++ {
		choice[i] += choice[i-1]
	}
	return choice
}

// Pick returns an index. There must be one.
func (c Choice) Pick(rng *rand.Rand) int {
	i, _ := slices.BinarySearch(c, (1-rng.Float64())*c[len(c)-1])
	return i
}
