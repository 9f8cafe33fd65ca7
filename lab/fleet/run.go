// Package fleet runs a scenario: many devices in one process, each on its own socket, against a
// real cluster. lab/fleet.md is the guide.
//
// A run loads the records that are missing, connects the devices that stay online, and writes the
// backlogs of the others. Only then does the clock start. Load is open-loop: each edit and each
// return has a time fixed beforehand, and its latency counts from that time, however late it went.
// When all is quiet the run checks everything, and restores what it deleted for the next.
//
// Several workers share a run without talking to each other, but to agree on a start. Each takes whole depots, and devices
// roam only among one worker's depots. So one process makes every edit to a space and holds every
// follower of it, and can check each edit against its [ledger.Ledger].
package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
)

const (
	// patience is how long a step outside the timed phase may go without getting anywhere.
	patience = 3 * time.Minute
	// lead is the time from being ready to starting, in which the servers' CPU is read.
	lead = 250 * time.Millisecond
	// lastCall is how long before a given start a worker stops waiting for the servers.
	lastCall = 3 * time.Second
	// These three bound what is done at once outside the timed phase.
	// Devices mostly wait for their links, and a few for seconds. A sync costs a server far less than a connection.
	connectingDevices = 512
	syncingDevices    = 4096
	checkingSpaces    = 16
	// heldCopies bounds the copies of spaces that one check has at once. That of a busy crew takes over 100 MB.
	heldCopies = 8
	// spareFiles is how many descriptors a worker needs besides its devices'.
	spareFiles    = 512
	progressEvery = 5 * time.Second
)

// Options are how one worker runs a scenario.
type Options struct {
	URLs []string
	// AuthorityFile has the certificates to trust, if not the system's.
	AuthorityFile string
	// Signer gives each device its own token. Without one, all use Token, which may be empty.
	Signer *auth.Signer
	Token  string
	// Worker counts from 0, and Workers is at least 1.
	Worker, Workers int
	// StartAt is when the warm-up begins. The default is as soon as the fleet is ready.
	StartAt time.Time
	// Meeting, in its place, has the workers that are given this name start once all of them are ready.
	Meeting string
	// Loaders is how many spaces are loaded at once.
	Loaders int
	// History is the file in which to keep what the judge was told. The default is not to keep it.
	History string
	// CheckLater leaves that file unjudged, so that workers which share a machine need not all judge at once.
	CheckLater bool
	// Timelines, unless it is empty, is the file that gets a line for each returning device, with all that it met.
	Timelines string
	// Progress gets a line every few seconds.
	Progress io.Writer
	// Began, if it is set, is called as the timed phase begins. It must not block.
	Began func()
	// Reserve, if it is set, is told about how many bytes of garbage are to come, once the fleet is prepared. It should collect what there is.
	Reserve func(garbage int64)
}

// A run is one worker's part of a scenario.
type run struct {
	Options
	scenario *scenario.Scenario
	id       string // sets this run's writers and judged spaces apart from earlier ones
	tls      *tls.Config
	http     *http.Client
	api      *admin.Client
	*catalogs

	spaces  []*space
	devices []*device // those that stay connected come first
	staying int
	epoch   uint64
	// downloads counts those that the checks have made, to spread them over the nodes.
	downloads atomic.Int64

	origin    time.Time // the start of the timed phase
	meter     *meter
	album     *album
	timelines *timelines
	locker    *locker
	servers   *monitor
	report    *report.Report // guarded by meter.mu while devices run
	judged    judge.Tally    // likewise
}

func newRun(ctx context.Context, s *scenario.Scenario, options Options) (*run, error) {
	if options.Workers > s.Fleet.Depots {
		return nil, fmt.Errorf("%d workers cannot share %d depots", options.Workers, s.Fleet.Depots)
	}
	r := &run{Options: options, scenario: s, id: randomID(), album: newAlbum(ctx, s.Photos)}
	r.report = &report.Report{
		Scenario: s.Name, Scale: s.Scale, Workers: r.Workers, Parts: []int{r.Worker},
		GeneratorCores: runtime.GOMAXPROCS(0), Raw: report.Raw{LeastApplied: s.Checks.Applied},
	}
	for i, w := range s.Waves {
		r.report.Waves = append(r.report.Waves, report.Wave{Name: cmp.Or(w.Name, fmt.Sprint("wave ", i))})
	}
	for _, t := range s.Targets {
		r.report.Targets = append(r.report.Targets,
			report.Target{Goal: report.Goal{Name: t.Name, P99: millis(t.P99), Transfer: t.Transfer, Slowest: millis(t.Slowest)}})
	}
	r.meter = &meter{report: r.report, progress: r.Progress}
	if r.Timelines != "" {
		file, err := os.Create(r.Timelines)
		if err != nil {
			return nil, err
		}
		r.timelines = &timelines{file: file}
		context.AfterFunc(ctx, func() { file.Close() })
	}
	if r.AuthorityFile != "" {
		pool, err := auth.LoadAuthorities(r.AuthorityFile)
		if err != nil {
			return nil, err
		}
		r.tls = &tls.Config{RootCAs: pool}
	}
	r.http = &http.Client{Timeout: time.Minute, Transport: &http.Transport{
		TLSClientConfig: r.tls, MaxIdleConnsPerHost: checkingSpaces, DisableCompression: true,
	}}
	token, err := r.sign(auth.Grant{Subject: "fleet", Admin: true}, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	r.api = &admin.Client{URLs: r.urlsFor(r.Worker), Token: token, Patience: patience, HTTP: r.http}
	r.servers = newMonitor(r.URLs, token, r.http)
	if r.catalogs, err = r.publish(ctx); err != nil {
		return nil, err
	}
	return r, r.layOut()
}

// Load publishes a scenario's migrations and loads this worker's records, unless they are there.
// It can be stopped and started again at any time.
func Load(ctx context.Context, s *scenario.Scenario, options Options) error {
	r, err := newRun(ctx, s, options)
	if err != nil {
		return err
	}
	defer r.http.CloseIdleConnections()
	return r.load(ctx)
}

// Run runs this worker's part of a scenario. A violation is in the report, and is not an error.
// If ctx ends after the scenario's duration, the report has the figures so far, and a violation for the checks that were not made.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, err := newRun(ctx, s, options)
	if err != nil {
		return nil, err
	}
	defer r.http.CloseIdleConnections()
	if err := checkFileLimit(len(r.devices)); err != nil {
		return nil, err
	}
	if r.locker, err = newLocker(); err != nil {
		return nil, err
	}
	defer r.locker.file.Close()
	r.appointJudges()
	r.appointArchives()
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	if err := each(ctx, r.spaces, checkingSpaces, r.reassign); err != nil {
		return nil, err
	}
	if err := each(ctx, r.spaces, checkingSpaces, r.remember); err != nil {
		return nil, err
	}
	riders, err := r.board(ctx)
	defer riders.close()
	if err != nil {
		return nil, err
	}
	defer r.disconnect()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.play(ctx, riders); err == nil {
		r.verify(ctx, riders)
	} else if r.origin.IsZero() || r.now() < s.Duration {
		return nil, err
	}
	if r.disconnect(); ctx.Err() != nil {
		r.meter.fail("check", "the run was stopped before it had checked everything")
	}
	r.report.Summarize()
	return r.report, nil
}

func checkFileLimit(devices int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || limit.Cur >= uint64(devices+spareFiles) {
		return err
	}
	return fmt.Errorf("a process may open %d files, too few for %d devices: use more workers", limit.Cur, devices)
}

// prepare gives the devices that are away their cursors and backlogs, and connects the others.
func (r *run) prepare(ctx context.Context) error {
	for _, d := range r.devices {
		d.install()
	}
	if err := r.passAbsences(ctx); err != nil {
		return err
	}
	if err := r.steerBeforehand(ctx, r.devices[:r.staying]); err != nil {
		return err
	}
	r.say("connecting %d devices", r.staying)
	err := each(ctx, r.devices[:r.staying], connectingDevices, func(step context.Context, d *device) error {
		return d.stay(ctx, step)
	})
	if err != nil {
		return err
	}
	if r.Reserve != nil {
		r.Reserve(r.expectedGarbage())
	}
	if r.Meeting != "" { // or one worker could find the debt paid while another is still adding to it
		if _, err := r.meet(ctx, "connected"); err != nil {
			return err
		}
	}
	r.say("waiting for the servers to fold what was loaded")
	waiting := ctx
	if !r.StartAt.IsZero() { // the other workers will start then, and the debt would never be paid
		var cancel context.CancelFunc
		waiting, cancel = context.WithDeadline(ctx, r.StartAt.Add(-lastCall))
		defer cancel()
	}
	if _, err = r.servers.awaitFold(waiting, r.Workers, time.Now()); err == nil {
		pause.For(waiting, r.scenario.Settle)
	} else if waiting.Err() != nil {
		r.say("starting although the servers have not finished folding")
		return ctx.Err()
	}
	return err
}

// expectedGarbage is a rough figure for the warm-up and the timed phase.
func (r *run) expectedGarbage() (bytes int64) {
	const perEdit, perLiveEdit, perReturn, perRecord = 3 << 10, 6 << 10, 256 << 10, 512
	s := r.scenario
	for _, d := range r.devices[r.staying:] {
		if bytes += perReturn + perEdit*int64(d.backlog); d.empty || d.wave.Absence >= longAbsence {
			bytes += perRecord * int64(d.crew.space.model.Records)
		}
	}
	return bytes + int64(perLiveEdit*s.Live.Rate*(s.Warmup+s.Duration).Seconds())/int64(r.Workers)
}

// play runs the warm-up and the timed phase, and waits for folding to be paid.
func (r *run) play(ctx context.Context, riders riders) error {
	s := r.scenario
	if r.Meeting != "" {
		var err error
		if r.StartAt, err = r.meet(ctx, "prepared"); err != nil {
			return err
		}
	}
	start := cmp.Or(r.StartAt, time.Now().Add(lead))
	if late := time.Since(start); late > 0 && r.Meeting == "" { // after a meeting, lateness shows as lag
		return fmt.Errorf("the fleet was ready %v after the time to start", late.Round(time.Millisecond))
	}
	r.origin = time.Now().Add(time.Until(start) + s.Warmup)
	r.say("ready; the timed phase starts in %v, at %d", time.Until(r.origin).Round(time.Second), r.origin.Unix())
	r.meter.begin(r.origin)

	watching, stopWatching := context.WithCancel(ctx)
	editing, stopEditing := context.WithCancel(ctx)
	var watchers, editors sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { r.meter.sample(watching, -s.Warmup, r.servers) })
	if r.Worker == 0 {
		watchers.Go(func() { r.servers.watch(watching) })
	}
	r.editLive(editing, &editors)
	editors.Go(func() { r.changeCatalog(ctx) })
	editors.Go(func() { riders.edit(editing) })

	r.sleepUntil(ctx, -lead/2)
	watchers.Go(func() { r.servers.begin(ctx) })
	if r.Began != nil {
		r.Began()
	}
	cpu := cpuSeconds()
	r.bringBack(ctx, editing, &editors)
	r.sleepUntil(ctx, s.Duration)
	limit, cancel := context.WithDeadline(ctx, r.origin.Add(s.Duration+s.Timeout))
	defer cancel()
	synced := func() bool { return r.meter.catchingUp.Load() == 0 }
	if s.Fleet.LiftLinks > 0 {
		await(limit, func() bool { return synced() || r.now() > s.Duration+s.Fleet.LiftLinks })
		r.liftLinks(ctx, r.isPaced)
	}
	await(limit, synced)
	r.liftLinks(ctx, r.isPaced)
	stopEditing()
	editors.Wait()
	// Live edits that were made just before the timeout get their own time.
	limit, cancel = context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	await(limit, func() bool { return r.meter.undecided.Load() == 0 })
	r.awaitPhotos(limit)
	for _, d := range r.devices {
		d.giveUp()
	}
	r.pay(ctx, cpu)
	r.liftLinks(ctx, func(*scenario.LinkKind) bool { return true })
	return ctx.Err()
}

// pay ends the timed phase, and waits for the work that the servers have put off.
func (r *run) pay(ctx context.Context, cpuBefore float64) {
	ended, cpu := time.Now(), cpuSeconds()-cpuBefore
	quiet := ended
	if r.Workers > 1 { // another worker's devices may go on editing until they are given up on
		quiet = r.origin.Add(r.scenario.Duration + 2*r.scenario.Timeout)
	}
	r.say("waiting for the servers to fold")
	paid, err := r.servers.awaitFold(ctx, r.Workers, quiet)
	folded := paid.at
	if err == nil && r.scenario.Settle > 0 && pause.For(ctx, r.scenario.Settle) {
		paid, err = r.servers.awaitFold(ctx, r.Workers, quiet)
	}
	if err != nil {
		folded = time.Now()
		r.meter.fail("fold", "%v", err)
	}
	r.meter.update(func(p *report.Report) {
		p.Start, p.Seconds, p.GeneratorCPUSeconds = r.origin, ended.Sub(r.origin).Seconds(), cpu
		p.Servers, p.ServerCPUSeconds, p.FoldSeconds = paid.servers, paid.cpuSeconds, folded.Sub(ended).Seconds()
	})
}

func (r *run) disconnect() {
	_ = each(context.Background(), r.devices, connectingDevices, func(_ context.Context, d *device) error {
		d.disconnect()
		return nil
	})
}

// now returns the time since the start of the timed phase.
func (r *run) now() time.Duration { return time.Since(r.origin) }

// sleepUntil reports whether a time came before ctx ended.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return pause.For(ctx, at-r.now())
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

// often calls say every few seconds, until stop is called.
func often(say func()) (stop func()) {
	ticking, cancel := context.WithCancel(context.Background())
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for pause.For(ticking, progressEvery) {
			say()
		}
	})
	return func() {
		cancel()
		ticker.Wait()
	}
}

func (r *run) sign(grant auth.Grant, life time.Duration) (string, error) {
	if r.Signer == nil {
		return r.Token, nil
	}
	grant.Expires = time.Now().Add(life)
	return r.Signer.Sign(auth.Claims{Grant: grant})
}

// network returns how a user who edits these spaces, the first most of all, reaches the cluster.
func (r *run) network(urls []string, user *signIn, spaces ...*space) session.Network {
	grant := auth.Grant{Subject: user.subject}
	for _, s := range spaces {
		grant.Write = append(grant.Write, s.name)
		for _, a := range s.archives { // the jobs left before the crew's space met this user
			grant.Write = append(grant.Write, a.name)
		}
	}
	network := session.Network{URLs: urls, TLS: r.tls}
	network.Token = func(context.Context) (string, error) {
		return user.token(time.Now(), r.scenario.Fleet.TokenLife, func(life time.Duration) (string, error) { return r.sign(grant, life) })
	}
	if r.scenario.Fleet.Move {
		network.Home = spaces[0].name
	}
	return network
}
