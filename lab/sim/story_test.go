package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// shard is the group that the stories are about.
const shard = 1

// TestStories plays the scripts in testdata. Each begins with `cluster`, which founds one and calls the shard's leader A,
// its followers B, C and so on, and any spare nodes S and T. Each `do` then has one action a line, and is answered with how
// the shard's replicas stand. All that a random run checks is checked here too. To update the answers, add -rewrite.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s story
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.said.Reset()
			if d.Cmd == "cluster" {
				config := Config{Seed: 1, Shards: 1, Replicas: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20}
				d.MaybeScanArgs(t, "seed", &config.Seed)
				d.MaybeScanArgs(t, "replicas", &config.Replicas)
				d.MaybeScanArgs(t, "keep", &config.KeepBytes)
				config.Single = d.HasArg("single")
				spares := 0
				if d.MaybeScanArgs(t, "spares", &spares); d.HasArg("spare") {
					spares = 1
				}
				config.Nodes, config.Founders = config.Replicas+spares, config.Replicas
				s.found(config)
			}
			for line := range strings.Lines(d.Input) {
				if err := s.guard(func() { s.act(strings.Fields(line)) }); err != nil {
					t.Fatalf("%s: %s: %v", d.Pos, line, err)
				}
			}
			return s.said.String() + s.describeReplicas()
		})
	})
}

type story struct {
	*world
	cast []*node // A, B, C and so on
	said strings.Builder
}

func (s *story) found(config Config) {
	s.world = newWorld(config)
	s.check(s.await(recoveryLimit, s.whole))
	leader := s.byAddress[s.newestMap().Groups[shard].Leader]
	s.cast = append([]*node{leader}, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader })...)
}

func (s *story) name(n *node) string {
	i := slices.Index(s.cast, n)
	if i < s.Founders {
		return string(rune('A' + i))
	}
	return string(rune('S' + i - s.Founders))
}

func (s *story) act(words []string) {
	var nodes []*node
	var addresses []string
	var duration time.Duration
	count := 0
	for _, word := range words[1:] {
		if i := slices.IndexFunc(s.cast, func(n *node) bool { return s.name(n) == word }); i >= 0 {
			nodes, addresses = append(nodes, s.cast[i]), append(addresses, s.cast[i].address)
		} else if d, err := time.ParseDuration(word); err == nil {
			duration = d
		} else {
			_, _ = fmt.Sscan(word, &count) // other words are only there to be read
		}
	}
	each := func(f func(*node)) {
		for _, n := range nodes {
			f(n)
		}
	}
	switch words[0] {
	case "wait":
		s.run(duration)
	case "until-members-change": // in one node's log, and before anybody else has heard
		s.onChange = func(n *node, group uint64) { s.interrupted = s.interrupted || n == nodes[0] && group == shard }
		s.run(recoveryLimit)
		s.onChange = nil
	case "until-leads": // and before anybody else has heard
		for end := s.now + recoveryLimit; !nodes[0].process.core.Replica(shard).Status().Leads; s.run(50 * time.Microsecond) {
			s.must(s.now < end, "it does not lead")
		}
	case "until-admitted":
		for s.newestMap().Node(addresses[0]) == nil {
			s.run(time.Millisecond)
		}
	case "until-running": // past the fence
		for end := s.now + recoveryLimit; !s.isRunning(nodes[0]); s.run(20 * time.Microsecond) {
			s.must(s.now < end, "it stays fenced")
		}
	case "until-copied": // the shard's state, and before it has any entry that follows
		for end := s.now + recoveryLimit; !nodes[0].process.core.Replica(shard).Status().Sound; s.run(20 * time.Microsecond) {
			s.must(s.now < end, "it copies nothing")
		}
	case "raise-terms": // by cold starts, until the shard's is above a number
		for nodes[0].process.core.Replica(shard).Status().Term <= uint64(count) {
			each(func(n *node) { n.crash(false) })
			s.run(time.Second)
			each((*node).start)
			s.check(s.await(recoveryLimit, s.whole))
		}
	case "widen":
		s.widen()
	case "write":
		s.writeAll(count)
	case "start":
		each((*node).start)
	case "crash":
		each(func(n *node) { n.crash(false) })
	case "isolate":
		each(func(n *node) { s.isolate(n, true, true) })
	case "mute": // it hears the others, who do not hear it
		each(func(n *node) { s.isolate(n, true, false) })
	case "cut", "mend": // the ways between the first node and the others
		for _, other := range nodes[1:] {
			s.link(nodes[0], other).cut, s.link(other, nodes[0]).cut = words[0] == "cut", words[0] == "cut"
		}
	case "delay": // what the first node sends to the second
		s.link(nodes[0], nodes[1]).delay = duration
	case "delay-reports": // the first node's answers to the second's fence
		s.link(nodes[0], nodes[1]).reportDelay = duration
	case "propose": // one write, without waiting for it
		s.write(nodes[0], shard)
	case "refuse": // the next command, which no replica can apply
		x := s.poisonNext(shard, time.Hour)
		for _, n := range s.nodes {
			s.write(n, shard)
		}
		s.run(10 * time.Second)
		fmt.Fprintf(&s.said, "refused: %t\n", x.refused)
	case "heal":
		s.heal()
	case "copy-disk":
		each(s.copyDisk)
	case "put-back-disk":
		each(func(n *node) { n.disk, n.badLog = n.copy.CrashClone(vfs.CrashCloneCfg{}), true })
	case "swap-disk": // for its copy, which it becomes
		each(func(n *node) { n.disk, n.copy, n.badLog = n.copy, n.synced(), true })
	case "empty-disk":
		each(func(n *node) { n.disk, n.badLog = vfs.NewCrashableMem(), true })
	case "flush-state": // as a store may at any time
		each(func(n *node) { sure(n.process.worker(shard).Run(replica.Task{Kind: replica.Flush}, nil)) })
	case "spoil-state":
		each(func(n *node) { s.spoilState(n, shard) })
	case "sync-takes":
		each(func(n *node) { n.syncTime = duration })
	case "task-takes":
		each(func(n *node) { n.applyTime = duration })
	case "remove":
		each(func(n *node) { s.setLeaving(n, true) })
	case "destroyed":
		s.tell(replica.Conditions{Destroyed: addresses})
	case "destroyed-from-now-on":
		for _, n := range s.nodes {
			n.conditions.Destroyed = addresses
		}
	case "add-seeds": // to the flags of every node
		s.seeds = nodes
	case "forget-writes": // all but so many, which lets the others be lost
		s.histories = make([]history, len(s.histories))
		s.histories[shard].numbered = uint64(count)
	case "abandon":
		s.abandon(addresses)
	default:
		s.must(false, "there is no such action")
	}
}

func (s *story) isRunning(n *node) bool {
	if n.process == nil || n.process.core == nil || n.process.core.Replica(shard) == nil {
		return false
	}
	return n.process.core.Replica(shard).Status().Running
}

// writeAll writes commands one after another, and gives each two seconds.
func (s *story) writeAll(count int) {
	h := &s.histories[shard]
	before, deadline := h.numbered, s.now+2*time.Second
	for h.numbered < before+uint64(count) && s.now < deadline {
		had := h.numbered
		for _, n := range s.nodes {
			s.write(n, shard)
		}
		if s.run(20 * time.Millisecond); h.numbered > had {
			deadline = s.now + 2*time.Second
		}
	}
	fmt.Fprintf(&s.said, "%d of %d writes acknowledged\n", h.numbered-before, count)
}

func (s *story) describeReplicas() (text string) {
	var names []string
	for _, n := range s.cast {
		names = append(names, n.address, s.name(n))
		if text += s.name(n) + ": " + s.describeReplica(n); slices.Contains(n.setAside, shard) {
			text += "; has set a log aside"
		}
		text += "\n"
	}
	return strings.NewReplacer(names...).Replace(text)
}

func (s *story) describeReplica(n *node) string {
	p := n.process
	if p == nil {
		return "down"
	} else if p.core.Replica(shard) == nil {
		return "no replica"
	}
	status, role := p.core.Replica(shard).Status(), "follows"
	if !status.Current {
		return "waits for " + status.Waiting
	}
	var voters []string
	for _, other := range s.cast {
		if member, ok := s.newestMap().Groups[shard].At(other.address); ok && slices.Contains(status.Voters, member.ID) {
			voters = append(voters, other.address)
		}
	}
	if status.Leads {
		role = "leads"
	}
	count, _ := p.machines.count(p.workers[shard].Applier, 0, shard)
	return fmt.Sprintf("%s, has %d writes, voters %s", role, count, strings.Join(voters, " "))
}

// This is the attempt that journal/two-of-three.md describes. B and C go on without a silent A, as they would if they did not wait for
// an operator's word. One old disk then costs acknowledged writes.
func TestTakingASilentVoterForDestroyedWouldLoseWrites(t *testing.T) {
	var s story
	s.found(Config{Seed: 1, Shards: 1, Replicas: 3, Nodes: 3, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20})
	err := s.guard(func() {
		const script = `crash C; wait 6s; write 5; copy-disk B; isolate A; start C; destroyed A; write 5;
			crash B C; put-back-disk B; heal; start B; wait 10s`
		for action := range strings.SplitSeq(script, ";") {
			s.act(strings.Fields(action))
		}
	})
	if strings.Count(s.said.String(), "5 of 5") != 2 || err == nil {
		t.Errorf("the writes were not lost:\n%s%s", &s.said, s.describeReplicas())
	}
	t.Log(err)
}

// This plays fork.txt with many draws of the terms. Left to chance either history may win, and the loser's logs are set aside.
func TestOneOfTwoHistoriesWinsWhateverTheirTerms(t *testing.T) {
	const (
		script = `write 5; isolate C; wait 4s; copy-disk A B; crash A B; heal; start A B; wait 3s; raise-terms A B C %d; write 5; wait 1s;
			isolate C; crash A B; put-back-disk A B; forget-writes 5; start A B; wait 3s; write 2; heal; %s; wait 5s; heal; wait 5s`
		written   = "5 of 5 writes acknowledged\n5 of 5 writes acknowledged\n2 of 2 writes acknowledged\n"
		votersWin = "A: leads, has 7 writes, voters A B C\nB: follows, has 7 writes, voters A B C\n" +
			"C: follows, has 7 writes, voters A B C; has set a log aside\n"
		waits     = "waits for an operator: a quorum of the replicas have lost their data; has set a log aside\n"
		cWins     = "A: " + waits + "B: " + waits + "C: waits for a leader\n"
		recovered = "1 of 1 writes acknowledged\nA: leads, has 11 writes, voters A B C; has set a log aside\n" +
			"B: follows, has 11 writes, voters A B C; has set a log aside\nC: follows, has 11 writes, voters A B C\n"
	)
	for seed := uint64(1); seed <= 40; seed++ {
		for _, byChance := range []bool{true, false} {
			var s story
			s.found(Config{Seed: seed, Shards: 1, Replicas: 3, Nodes: 3, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20})
			play := func(actions string) string {
				s.said.Reset()
				for action := range strings.SplitSeq(actions, ";") {
					if err := s.guard(func() { s.act(strings.Fields(action)) }); err != nil {
						t.Fatalf("seed %d: %s: %v", seed, action, err)
					}
				}
				return s.said.String() + s.describeReplicas()
			}
			actions := fmt.Sprintf(script, 200_000, "cut A B")
			if byChance {
				actions = fmt.Sprintf(script, 0, "heal")
			}
			if got := play(actions); byChance && got == written+votersWin {
				continue
			} else if got != written+cWins {
				t.Errorf("seed %d, by chance %t:\n%s", seed, byChance, got)
			} else if got = play("abandon; write 1"); got != recovered {
				t.Errorf("seed %d, by chance %t, after the operator's word:\n%s", seed, byChance, got)
			}
		}
	}
}
