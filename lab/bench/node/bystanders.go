package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	bystanderSpace = "south:crew"
	// The bystanders send an edit each at fixed times, whether or not the last was answered in time.
	bystanderGap = 120 * time.Millisecond
	// bystanderPatience is how long an edit may take before it counts as never acknowledged.
	bystanderPatience = 10 * time.Second
	// bystandersVariable is set in the environment of the bystanders' process.
	bystandersVariable = "SHAPESHIFT_BENCH_BYSTANDERS"
	// slowAck is the time beyond which -v lists an edit.
	slowAck = 125 * time.Millisecond
)

// crowds are the kinds of bystander. Each takes another way through a node, and is judged by itself.
var crowds = [...]struct {
	name, space string
	count       int
	isOfDevices bool
	notes       string
}{
	{"program", bystanderSpace, 24, false, ""},
	{"device", bystanderSpace, 9, true, ""},
	{"large", "south:surveys", 3, true, megabyte[:20_000]}, // such a push waits in a lane, as a backlog does
}

// acks has the times of each crowd's edits, from the moment that they were due, in order.
type acks [len(crowds)][]time.Duration

// A bystander writes through one node.
type bystander struct {
	Name, URL, Token string
	Crowd, Rank      int
}

// bystanders are another run of this program. In the attacker's process, they would wait for Go's scheduler behind thousands of
// goroutines, even while the nodes are idle.
type bystanders struct {
	child *exec.Cmd
	in    *json.Encoder
	out   *json.Decoder
}

// startBystanders returns once their devices have connected.
func (c *cluster) startBystanders() *bystanders {
	child := exec.Command(must(os.Executable()), os.Args[1:]...)
	child.Env, child.Stderr = append(os.Environ(), bystandersVariable+"=1"), os.Stderr
	b := &bystanders{child, json.NewEncoder(must(child.StdinPipe())), json.NewDecoder(must(child.StdoutPipe()))}
	check(child.Start())
	var all []bystander
	for kind, crowd := range crowds {
		for i := range crowd.count {
			s, name := c.servers[i%len(c.servers)], fmt.Sprint(crowd.name, "-", i)
			all = append(all, bystander{name, s.URL, s.token(auth.Grant{Subject: name, Write: []string{crowd.space}}), kind, i})
		}
	}
	check(b.in.Encode(all))
	check(b.out.Decode(new(bool)))
	return b
}

// writeUntil has them make their edits, and ends their process.
func (b *bystanders) writeUntil(end time.Time) (took acks) {
	check(b.in.Encode(end))
	check(b.out.Decode(&took))
	check(b.child.Wait())
	return took
}

// beBystanders is the work of that other process.
func beBystanders() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var all []bystander
	check(in.Decode(&all))
	savers := make([]saver, len(all))
	for i := range all {
		savers[i] = all[i].connect()
	}
	check(out.Encode(true))
	var end time.Time
	check(in.Decode(&end))
	var took acks
	var mu sync.Mutex
	var writing sync.WaitGroup
	for i, b := range all {
		writing.Go(func() {
			own := b.write(savers[i], end)
			mu.Lock()
			defer mu.Unlock()
			took[b.Crowd] = append(took[b.Crowd], own...)
		})
	}
	writing.Wait()
	for _, each := range took {
		slices.Sort(each)
	}
	check(out.Encode(took))
}

// A saver makes a bystander's edit of some number, and reports whether that was applied in time.
type saver func(ctx context.Context, seq uint64, op lens.NamedOp) bool

func (b *bystander) connect() saver {
	crowd := crowds[b.Crowd]
	if !crowd.isOfDevices {
		program := b.program()
		return func(ctx context.Context, seq uint64, op lens.NamedOp) bool {
			verdicts, err := program.Submit(ctx, crowd.space, model.Edits{Version: 1, Writer: b.Name, Edits: []model.Edit{{Seq: seq, Ops: []lens.NamedOp{op}}}})
			return err == nil && verdicts[0].Status == model.Applied
		}
	}
	device := openDevice(b.URL, b.Token, fernhollow().Catalog().Bundle(1), crowd.space)
	device.Connect()
	check(device.Sync(ctx))
	return func(ctx context.Context, seq uint64, op lens.NamedOp) bool {
		if seq > 1 {
			op.Op = "update"
		}
		verdict, err := must(device.Space(crowd.space).Edit(op)).Wait(ctx)
		return err == nil && verdict.Applied()
	}
}

// openDevice returns a Go client that has yet to connect.
func openDevice(url, token string, bundle schema.Bundle, space string) *client.Client {
	network := session.Network{URLs: []string{url}, Token: func(context.Context) (string, error) { return token, nil }}
	return must(client.Open(client.Config{Network: network, Bundle: bundle, Storage: client.NewMemory(), Spaces: []string{space}, Offline: true}))
}

func (b *bystander) program() *admin.Client {
	program := admin.New(b.URL, b.Token)
	program.Patience = bystanderPatience
	return program
}

// write returns how long each edit took. It checks that the last can be read, if that was acknowledged.
func (b *bystander) write(save saver, end time.Time) (all []time.Duration) {
	crowd, acknowledged := crowds[b.Crowd], uint64(0)
	for due := time.Now().Add(bystanderGap * time.Duration(b.Rank) / time.Duration(crowd.count)); due.Before(end); due = due.Add(bystanderGap) {
		time.Sleep(time.Until(due))
		op := lens.NamedOp{Op: "create", Collection: "inspections", ID: b.Name, Set: map[string]any{"title": fmt.Sprint(acknowledged + 1)}}
		if crowd.notes != "" {
			op.Set["notes"] = fmt.Sprint(acknowledged, crowd.notes)
		}
		patient, cancel := context.WithDeadline(ctx, due.Add(bystanderPatience))
		took := bystanderPatience
		if save(patient, acknowledged+1, op) {
			took, acknowledged = time.Since(due), acknowledged+1
		}
		cancel()
		if all = append(all, took); *verbose && took > slowAck {
			log.Printf("  %s, due at %.2f s, took %d ms", b.Name, (*attackTime - end.Sub(due)).Seconds(), took.Milliseconds())
		}
	}
	if all[len(all)-1] < bystanderPatience {
		if record, _, err := b.program().Record(ctx, crowd.space, "inspections", b.Name, 1); err == nil && record["title"] != fmt.Sprint(acknowledged) {
			check(fmt.Errorf("%s reads %v after edit %d was acknowledged", b.Name, record["title"], acknowledged))
		}
	}
	return all
}
