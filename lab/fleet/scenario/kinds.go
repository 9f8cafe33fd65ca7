package scenario

import (
	"math/rand/v2"
	"slices"
)

// DevicesOf returns how many devices a depot has.
func (f *Fleet) DevicesOf(depot int) int { return (f.Devices + depot) / f.Depots }

// LargeCrewsOf returns the kind of each large crew of a depot. They are dealt to the depots in turn, and so evenly to the workers.
func (f *Fleet) LargeCrewsOf(depot int) (crews []CrewKind) {
	next := depot
	for _, kind := range f.LargeCrews {
		for ; next < kind.Crews; next += f.Depots {
			crews = append(crews, kind)
		}
		next -= kind.Crews
	}
	return crews
}

func (f *Fleet) holdsLargeCrews() bool {
	for depot := range f.Depots {
		left := f.DevicesOf(depot)
		for _, kind := range f.LargeCrewsOf(depot) {
			left -= kind.Devices
		}
		if left < 0 {
			return false
		}
	}
	return true
}

// PickLink returns one of the fleet's Links by its share. There must be one.
func (f *Fleet) PickLink(rng *rand.Rand) *LinkKind {
	shares := make([]float64, len(f.Links))
	for i, kind := range f.Links {
		shares[i] = kind.Share
	}
	return &f.Links[NewChoice(shares).Pick(rng)]
}

// Covers reports whether a target is for a device. beside has the kinds of the large crews in its depot.
func (t *Target) Covers(wave, link, crew string, beside []CrewKind) bool {
	allows := func(names []string, name string) bool { return len(names) == 0 || slices.Contains(names, name) }
	isBeside := crew != t.Beside && slices.ContainsFunc(beside, func(kind CrewKind) bool { return kind.Name == t.Beside })
	return allows(t.Waves, wave) && allows(t.Links, link) && allows(t.Crews, crew) && (t.Beside == "" || isBeside)
}

// checkKinds checks the kinds of links and crews, and the targets that name them.
func (s *Scenario) checkKinds(p *problems) {
	var waves, links, large []string
	for _, w := range s.Waves {
		waves = append(waves, w.Name)
	}
	for _, kind := range s.Fleet.Links {
		p.need(kind.Name != "" && kind.Share > 0, "each of fleet.links needs a name and a share")
		links = append(links, kind.Name)
	}
	for _, kind := range s.Fleet.LargeCrews {
		p.need(kind.Name != "" && min(kind.Crews, kind.Devices, kind.Records) > 0, "each of fleet.large_crews needs a name, crews, devices and records")
		p.need(kind.Idle >= 0 && kind.Idle < 1, "the idle share of the crews %q must be from 0 to under 1", kind.Name)
		large = append(large, kind.Name)
	}
	for _, t := range s.Targets {
		known := func(what string, names, all []string) {
			for _, name := range names {
				p.need(slices.Contains(all, name), "the target %q names the %s %q, which the scenario does not have", t.Name, what, name)
			}
		}
		p.need(t.Name != "" && t.P99 > 0 && t.Transfer >= 0, "each target needs a name and a p99")
		p.need(t.Transfer == 0 || len(t.Links) > 0, "the target %q has a transfer, and so needs links", t.Name)
		known("wave", t.Waves, waves)
		known("link", t.Links, links)
		known("crews", t.Crews, append(large, OrdinaryCrews))
		known("crews", []string{t.Beside}, append(large, ""))
	}
}
