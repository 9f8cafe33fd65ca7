// Package faults is the seeded fault suite: it runs a cluster of real processes under load, breaks
// it in one way after another, and hands what the clients saw to package history.
//
// The load is real clients with replicas, on several versions at once, and HTTP writers and
// readers. The catalog changes throughout. Faults stay inside the fault model of lab/testing.md:
// anything may happen to any number of processes and links, and to the disks of a minority of each shard.
//
// A seed fixes the cluster's size, the faults and their order, and each client's dice. It does not
// fix how processes are scheduled, so a failed run keeps its history, its logs and its disks.
//
// A run fails if the history breaks a promise, if a node exits unasked, if a good request gets a
// wrong answer, or if the cluster does not recover by itself. Stalls are measured and reported, and one of 30 s
// fails it if the shard had a healthy quorum.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
	"github.com/shapeshift-sync/shapeshift/lab/history"
)

const (
	shardCount      = 4 // with one busy space in each
	deviceCount     = 8
	spacesPerDevice = 2
	readerCount     = 3
	// lockedSpace is one that devices may not write.
	lockedSpace = "locked:ledger"

	// logBytes is so little that logs are trimmed while devices are away.
	logBytes = 1 << 20
	// deadAfter is so short that repairs race with nodes that come back.
	deadAfter = 6 * time.Second
	// tokenLife is so short that tokens are renewed, and expire during faults.
	tokenLife = 20 * time.Second
	// recoveryLimit is how long the cluster may take over anything once nothing is broken. It tells
	// stuck from slow, on a busy machine too.
	recoveryLimit = 2 * time.Minute
	// noticeLimit is how long the notice of a conflict may take to reach another space. Nothing shows that one is on its way.
	noticeLimit = 3 * time.Second

	historyFile = "history.jsonl.zst"
)

// Each user of a seed has its own stream of random numbers.
const (
	faultStream = iota << 16
	deviceStreams
	officeStreams
	readerStreams
	splitStream
	dispatchStreams
	revertStream
)

// Config describes one run.
type Config struct {
	Node string // the faultnode binary
	Dir  string // where the cluster and the history go; it must not hold an earlier run
	Seed uint64
	// Nodes is the size of the cluster. The default is 3, 4 or 5, by the seed, and at least one for each replica and zone.
	Nodes int
	// Replicas is how many each shard has. The default is 3.
	Replicas int
	// Zones is how many zones the nodes are dealt into. The default is none.
	Zones int
	// Apart is the round trip between those zones.
	Apart time.Duration
	// Faults is how many faults the nodes suffer. Devices have their own on top.
	Faults int
	// Kinds are the kinds of fault to draw from. The default is those of [Kinds] that need not be named.
	Kinds []string
	// Lasting is how long each of the long faults lasts. The default is [DefaultLasting].
	Lasting time.Duration
	// Rate is how many edits a second the devices try to make, all together.
	Rate int
	// Splits has shards split throughout, on top of the faults.
	Splits bool
	// Moves has records move between the spaces throughout, and adds faults that strike at each step of a move.
	Moves bool
	// Reverts has bad scripts undone throughout, by runs that are interrupted and repeated.
	Reverts bool
	// Spans has each device change space at about every other edit, among three shards, and has the logs read far more often.
	Spans bool
}

// A Result is how one run went.
type Result struct {
	Seed    uint64          `json:"seed"`
	Nodes   int             `json:"nodes"`
	Seconds float64         `json:"seconds"`
	Faults  []Outcome       `json:"faults"`
	Mishaps int             `json:"deviceFaults"`
	Splits  int             `json:"splits,omitempty"`
	Reverts int             `json:"reverts,omitempty"`
	Report  *history.Report `json:"report"`
	// Failure is what stopped the run, if something did.
	Failure string `json:"failure,omitempty"`
}

// OK reports whether the run went to its end and kept every promise.
func (r *Result) OK() bool { return r.Failure == "" && r.Report.OK() }

type run struct {
	config   Config
	cluster  *local.Cluster
	recorder *history.Recorder
	witness  *history.Witness
	releases *releases
	spaces   []string
	// createdThrough has the first space through which each child's id was created, and hasNamesakes the jobs with one created through another too.
	createdThrough, hasNamesakes sync.Map
	offices                      []*office
	devices                      []*device
	mishaps                      atomic.Int64
	reverts                      int

	signer     *auth.Signer
	adminToken string
	transport  *http.Transport
}

// Run makes one run and checks its history.
func Run(ctx context.Context, config Config) *Result {
	started := time.Now()
	config.Replicas, config.Lasting = cmp.Or(config.Replicas, 3), cmp.Or(config.Lasting, DefaultLasting)
	result := &Result{Seed: config.Seed, Report: &history.Report{}}
	r := &run{config: config, spaces: spaceInEachShard(), transport: &http.Transport{}}
	err := r.run(ctx, result)
	err = errors.Join(err, r.close())
	if r.witness != nil && ctx.Err() == nil {
		h, loadErr := history.Load(filepath.Join(config.Dir, historyFile))
		if err = errors.Join(err, loadErr); loadErr == nil {
			result.Report = history.Check(h)
		}
	}
	if err != nil {
		result.Failure = err.Error()
	}
	result.Mishaps, result.Seconds = int(r.mishaps.Load()), time.Since(started).Seconds()
	return result
}

func spaceInEachShard() []string {
	spaces := make([]string, shardCount)
	for i := 0; slices.Contains(spaces, ""); i++ {
		space := fmt.Sprintf("g%d:jobs", i)
		spaces[routing.Of(space, shardCount)] = space
	}
	return spaces
}

func (r *run) run(ctx context.Context, result *Result) error {
	n, err := r.start(ctx)
	if err != nil {
		return fmt.Errorf("starting: %w", err)
	}
	result.Nodes = len(n.members)
	following, stopFollowing := context.WithCancel(ctx)
	var witness errgroup.Group
	witness.Go(func() error { r.witness.Follow(following); return nil })

	err = r.load(ctx, n)
	result.Faults, result.Reverts = n.outcomes, r.reverts
	if err == nil && r.config.Splits {
		result.Splits, err = n.awaitSplits(ctx)
	}
	if err == nil {
		err = r.settle(ctx, n)
	}
	stopFollowing()
	_ = witness.Wait()
	// Even a run that failed is worth checking, if the cluster can still be read.
	limit := recoveryLimit
	if err != nil {
		limit /= 10
		err = errors.Join(err, n.keepStatus(ctx), r.halt(ctx, n, limit))
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return errors.Join(err, r.witness.Finish(ctx), n.checkAlive())
}

func (r *run) start(ctx context.Context) (n *nemesis, err error) {
	d := newDice(r.config.Seed, faultStream)
	size, key := cmp.Or(r.config.Nodes, max(pick(d, []int{3, 4, 5}), r.config.Replicas, r.config.Zones)), filepath.Join(r.config.Dir, "token.key")
	r.cluster, err = local.New(local.Config{
		Binary: r.config.Node, Dir: r.config.Dir, Nodes: size, Shards: shardCount, Replicas: r.config.Replicas, AuthKey: key,
		Args: []string{"--log-bytes", strconv.Itoa(logBytes), "--dead-after", deadAfter.String(), "--steer", "--auth-max-lifetime=0"},
	})
	if err != nil {
		return nil, err
	}
	if err := r.prepare(key); err != nil {
		return nil, err
	}
	n = &nemesis{run: r, dice: d, members: slices.Clone(r.cluster.Nodes), conditions: map[*local.Node]rig.Conditions{}}
	n.zones = map[*local.Node]string{}
	for i := 0; i < size && r.config.Zones > 0; i++ {
		n.place(n.members[i], fmt.Sprint("zone-", i%r.config.Zones))
	}
	if err := r.cluster.Start(); err != nil {
		return nil, err
	}
	if n.spare, err = r.cluster.Add(); err != nil {
		return nil, err
	}
	if err := n.await(ctx, "the cluster to form", n.whole); err != nil {
		return nil, err
	}
	if err := r.releases.makeThrough(ctx, openingReleases, r.operator(), r.recorder); err != nil {
		return nil, err
	}
	target := history.Target{URLs: r.cluster.URLs(), Token: r.adminToken, Interval: 200 * time.Millisecond}
	if r.config.Spans { // a space is staged for only a few commits
		target.Interval = 10 * time.Millisecond
	}
	r.witness = history.NewWitness(r.recorder, target, append(slices.Clone(r.spaces), lockedSpace))
	if err = r.addClients(); err == nil && r.config.Moves {
		err = r.seedRecords(ctx)
	}
	return n, err
}

func (r *run) prepare(key string) (err error) {
	if err := auth.GenerateKey(key); err != nil {
		return err
	}
	if r.signer, err = auth.NewSigner(key); err != nil {
		return err
	}
	operator := auth.Grant{Subject: "operator", Admin: true, Expires: time.Now().Add(2 * longestClockJump)}
	if r.adminToken, err = r.signer.Sign(auth.Claims{Grant: operator}); err != nil {
		return err
	}
	if r.releases, err = newReleases(); err != nil {
		return err
	}
	r.recorder, err = history.Create(filepath.Join(r.config.Dir, historyFile))
	return err
}

func (r *run) addClients() error {
	for i, space := range r.spaces {
		r.offices = append(r.offices, r.newOffice(i, space))
	}
	for i := range deviceCount {
		var spaces []string
		for j := range spacesPerDevice {
			spaces = append(spaces, r.spaces[(i+j)%shardCount])
		}
		if r.config.Spans {
			spaces = append(spaces, r.spaces[(i+spacesPerDevice)%shardCount])
		}
		d, err := r.newDevice(i, spaces, uint32(1+i%openingReleases))
		if err != nil {
			return err
		}
		r.devices = append(r.devices, d)
	}
	return nil
}

// load keeps every client busy until the nemesis has finished.
func (r *run) load(ctx context.Context, n *nemesis) error {
	group, ctx := errgroup.WithContext(ctx)
	load, stop := context.WithCancel(ctx)
	defer stop()
	for _, d := range r.devices {
		group.Go(func() error { return d.work(load) })
	}
	for _, o := range r.offices {
		group.Go(func() error { return o.write(ctx, load) })
	}
	for i := range uint64(readerCount) {
		group.Go(func() error { return r.browse(load, newDice(r.config.Seed, readerStreams+i)) })
	}
	for i := 0; i < dispatchers && r.config.Moves; i++ {
		group.Go(func() error { return r.dispatch(ctx, load, i) })
	}
	if r.config.Splits {
		group.Go(func() error { return r.split(load) })
	}
	if r.config.Reverts {
		group.Go(func() error { return r.undoScripts(ctx, load) })
	}
	group.Go(func() error {
		if err := n.work(ctx); err != nil {
			return err
		}
		stop()
		return nil
	})
	return group.Wait()
}

// settle empties every queue, and then has each device, and a new one at each version, read everything.
// The nodes' queues count too: a device that was put back to a backup does not wait for what it had sent before.
func (r *run) settle(ctx context.Context, n *nemesis) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for _, version := range r.releases.supported(0) {
		d, err := r.newDevice(len(r.devices), r.spaces, version)
		if err != nil {
			return err
		}
		r.devices = append(r.devices, d)
	}
	if err := r.eachDevice(ctx, (*device).drain); err != nil {
		return err
	}
	if err := n.await(ctx, "every push to be decided", n.atRest); err != nil {
		return fmt.Errorf("once the devices had drained: %w", err)
	}
	if r.config.Moves {
		sleep(ctx, noticeLimit)
	}
	return r.eachDevice(ctx, (*device).settle)
}

func (r *run) eachDevice(ctx context.Context, step func(*device, context.Context) error) error {
	var group errgroup.Group
	for _, d := range r.devices {
		group.Go(func() error { return step(d, ctx) })
	}
	return group.Wait()
}

// halt stops the edits of a run that has failed. One that was decided after its log had been read would seem lost.
func (r *run) halt(ctx context.Context, n *nemesis, limit time.Duration) error {
	r.killDevices()
	for deadline := time.Now().Add(limit); ; sleep(ctx, awaitInterval) {
		if err := n.atRest(ctx); err == nil {
			return nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the logs may grow while they are checked: %w", err)
		}
	}
}

func (r *run) killDevices() {
	for _, d := range r.devices {
		d.kill()
	}
}

func (r *run) close() (err error) {
	r.killDevices()
	if r.cluster != nil {
		err = r.cluster.Kill()
	}
	r.transport.CloseIdleConnections()
	return errors.Join(err, r.recorder.Close())
}

// operator returns a client that goes from node to node until one answers.
func (r *run) operator() *admin.Client {
	return &admin.Client{URLs: r.cluster.URLs(), Token: r.adminToken, Patience: recoveryLimit,
		HTTP: &http.Client{Timeout: 5 * requestTimeout, Transport: r.transport}}
}

func (r *run) sign(subject string) (string, error) {
	return r.signer.Sign(auth.Claims{
		Grant: auth.Grant{Subject: subject, Expires: time.Now().Add(tokenLife), Write: r.spaces},
	})
}

func shuffled[T any](d dice, items []T) []T {
	items = slices.Clone(items)
	d.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func sleep(ctx context.Context, span time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
}
