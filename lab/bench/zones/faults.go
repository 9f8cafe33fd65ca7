package main

import (
	"context"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// lead is how far into its phase a fault begins.
const lead = 2 * time.Second

// A phase is a stretch of the storm with one fault. The devices that return during it are scored together.
type phase struct {
	name string
	// It lasts for rest, after the time for which something is down if isTimed is set.
	isTimed bool
	rest    time.Duration
	// inflict is given the time at which the phase ends.
	inflict func(s *site, end time.Duration)
}

func (p phase) length() time.Duration {
	if p.isTimed {
		return *down + p.rest
	}
	return p.rest
}

var phases = []phase{
	{"none", false, 6 * time.Second, func(*site, time.Duration) {}},
	{"kill", true, 18 * time.Second, (*site).killZone},
	{"freeze", true, 18 * time.Second, (*site).freezeZone},
	{"cut", true, 18 * time.Second, (*site).cutZone},
	{"roll", false, 40 * time.Second, (*site).restartInTurn},
	{"starve", true, 10 * time.Second, (*site).starveNode},
	{"crowd", true, 10 * time.Second, (*site).crowdNode},
	{"spells", true, 5 * time.Second, (*site).crowdInSpells},
	{"add", false, 40 * time.Second, (*site).addNodes},
	{"remove", false, 40 * time.Second, (*site).removeNode},
}

func hasCut() bool { return slices.Contains(strings.Split(*chosen, ","), "cut") }

func phasesNamed(names []string) (named []phase) {
	for _, name := range names {
		i := slices.IndexFunc(phases, func(p phase) bool { return p.name == name })
		if i < 0 {
			log.Fatalf("no fault is named %q", name)
		}
		named = append(named, phases[i])
	}
	return named
}

func (s *site) zone(number int) *local.Cluster {
	return s.Only(func(n *local.Node) bool { return n.Index%zones == number })
}

func (s *site) killZone(time.Duration) {
	s.say("the first zone is killed")
	check(s.zone(0).Kill())
	s.until(s.now() + *down)
	s.say("it starts again")
	for _, n := range s.zone(0).Nodes {
		check(n.Start())
		go s.awaitReady(n)
	}
}

func (s *site) freezeZone(time.Duration) {
	s.say("the second zone is frozen")
	for _, n := range s.zone(1).Nodes {
		check(n.Pause())
	}
	s.until(s.now() + *down)
	for _, n := range s.zone(1).Nodes {
		check(n.Resume())
	}
	s.say("it wakes")
}

// restartInTurn does as docs/cluster.md says: each node is ready before the next is stopped.
func (s *site) restartInTurn(end time.Duration) {
	for i, n := range s.Nodes {
		if s.now() > end-lead {
			s.say("the phase has ended with only %d nodes restarted", i)
			return
		}
		s.say("%s is stopped", n.Name)
		check(n.Stop())
		s.say("%s has ended", n.Name)
		check(n.Start())
		s.awaitReady(n)
	}
}

func (s *site) starveNode(time.Duration) {
	s.say("node-2 runs for 20 ms in each 200")
	ctx, cancel := context.WithTimeout(s.ctx, *down)
	defer cancel()
	check(s.Nodes[2].Starve(ctx, 180*time.Millisecond, 20*time.Millisecond))
	s.say("it is well again")
}

func (s *site) crowdNode(time.Duration) { s.crowd(2, *down) }

// crowdInSpells crowds every other node for half of the time, one after another. That takes about 15% of all the cores.
func (s *site) crowdInSpells(time.Duration) {
	began := s.now()
	var spells sync.WaitGroup
	for i := 0; i < *nodes; i += 2 {
		spells.Go(func() {
			s.until(began + *down/2*time.Duration(i)/time.Duration(*nodes-1))
			s.crowd(i, *down/2)
		})
	}
	spells.Wait()
}

// crowd leaves a node two fifths of its core. That is too much for it to count as starved, and too little for its shards.
func (s *site) crowd(node int, length time.Duration) {
	s.say("%s shares its core with two busy loops", s.Nodes[node].Name)
	ctx, cancel := context.WithTimeout(s.ctx, length)
	defer cancel()
	var loops sync.WaitGroup
	for _, niceness := range []int{0, 3} {
		loops.Go(func() { _ = busyLoop(ctx, coreOf(node), niceness).Run() }) // it is killed
	}
	loops.Wait()
	s.say("%s has its core again", s.Nodes[node].Name)
}

// addNodes starts one in each zone. They share the cores of the first three.
func (s *site) addNodes(time.Duration) {
	for range zones {
		n := must(s.Add())
		s.equip(n)
		check(n.Start())
		go s.awaitReady(n)
	}
}

func (s *site) removeNode(time.Duration) {
	last := s.Nodes[*nodes-1]
	s.say("%s is removed", last.Name)
	s.command("cluster", "remove", last.Peer, "--url", s.Nodes[0].URL, "--token", s.token, "--ca", s.authority())
}
