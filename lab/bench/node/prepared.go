package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A preparedAttack first builds up some state, while nothing is timed.
type preparedAttack struct {
	name    string
	shards  int
	prepare func(a *attacker) (run func())
}

var preparedAttacks = []preparedAttack{
	// A quarter of a million spaces have a record each, and nobody uses them.
	{"idle", 1, func(a *attacker) func() {
		const pushes = 250
		a.token = a.cluster.servers[0].token(adminGrant) // an ordinary one would take a quarter of an hour
		body := bodyOf(opJSON("create", "a", `"title":"t"`))
		var next atomic.Int32
		var all sync.WaitGroup
		for member := range 6 {
			all.Go(func() {
				for round := next.Add(1); round <= pushes; round = next.Add(1) {
					runs := make([]wire.Run, wire.MaxPushRuns)
					for i := range runs {
						runs[i] = runOf(fmt.Sprint("north:", round, "-", i), 1, body)
					}
					a.push(member, runs...)
				}
			})
		}
		all.Wait()
		return func() {}
	}},
	// Devices in many spaces send costly merges of 28 KB, which wait for their subject's turn in the same lane as others' pushes of 20 KB.
	{"rivals", 1, (*attacker).prepareRivals},
	// Tiny late edits to a job that has gone to the bystanders' space take turns with costly merges, on their shard or on a later one.
	{"guest", 1, (*attacker).prepareGuests},
	{"far-guest", guestShards, (*attacker).prepareGuests},
}

// guestShards are enough for the bystanders' not to be the last.
const guestShards = 24

// publishLogs publishes a version with a text that merges.
func (a *attacker) publishLogs() schema.Bundle {
	const source = `{version: 6, steps: [{create: logs, fields: {count: int, text: {type: string, merge: text}}}]}`
	must(a.cluster.servers[0].admin.Publish(ctx, model.File{Name: "006.yaml", Source: source}))
	entry, _, err := migration.Publish(fernhollow().Catalog(), must(migration.Parse("006.yaml", []byte(source))))
	check(err)
	return must(fernhollow().Catalog().Apply(entry)).Bundle(6)
}

// scramble gives a log so many words, which are costly to merge with any others.
func scramble(space *client.Space, id, length int) *client.Edit {
	words := make([]string, length)
	for i := range words {
		words[i] = string(rune('a' + rand.N(8)))
	}
	return must(space.Update("logs", fmt.Sprint(id), map[string]any{"text": strings.Join(words, " ")}))
}

func (a *attacker) prepareRivals() func() {
	bundle := a.publishLogs()
	devices := make([]*client.Client, 36)
	spaceOf := func(member int) string { return fmt.Sprint("north:", member/2) }
	for member := range devices {
		devices[member] = openDevice(a.url(member), a.bearer(), bundle, spaceOf(member))
		must(devices[member].Space(spaceOf(member)).Create("logs", "0", nil))
		devices[member].Connect()
		check(devices[member].Sync(ctx))
	}
	return func() {
		a.swarm(len(devices), func(member, _ int) {
			if _, err := scramble(devices[member].Space(spaceOf(member)), 0, 14_000).Wait(a.ctx); err == nil {
				a.note("edits decided", 1)
			}
		})
		for _, device := range devices {
			check(device.Close())
		}
	}
}

func (a *attacker) prepareGuests() func() {
	const tablets, texts, rounds = 3, 12, 25
	bundle := a.publishLogs()
	own := ownSpace
	for i := 0; routing.Of(own, guestShards) <= routing.Of(bystanderSpace, guestShards); i++ {
		own = fmt.Sprint("north-", i, ":crew")
	}
	open := func(member int) (*client.Client, *client.Space) {
		device := openDevice(a.url(member), a.bearer(), bundle, own)
		must(device.SyncOnce(ctx))
		return device, device.Space(own)
	}
	rewrite := func(space *client.Space, id int) { scramble(space, id, 3000) }
	rival, space := open(0)
	must(space.Create("logs", "pump", nil))
	for id := range texts {
		must(space.Create("logs", fmt.Sprint(id), nil))
		rewrite(space, id)
	}
	must(rival.SyncOnce(ctx))
	var away []*client.Client
	for member := range tablets {
		device, space := open(member)
		for i := range rounds * texts {
			must(space.Update("logs", "pump", map[string]any{"count": float64(i)}))
			rewrite(space, i%texts)
		}
		away = append(away, device)
	}
	for id := range texts {
		rewrite(space, id)
	}
	must(rival.SyncOnce(ctx))
	check(rival.Close())
	must(a.cluster.servers[0].admin.Move(ctx, own, "logs", "pump", 6, bystanderSpace))
	return func() {
		for _, device := range away {
			device.Connect()
		}
		<-a.ctx.Done()
		for _, device := range away {
			a.note("edits decided", 2*rounds*texts-len(device.Pending()))
			a.note("rejected", len(device.Rejected()))
			check(device.Close())
		}
	}
}
