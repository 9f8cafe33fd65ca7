package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
	"github.com/shapeshift-sync/shapeshift/lab/history"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	// backlogEdits is how many of one writer's edits to one space the witness may not have seen.
	// With writers of a space, and bytes of an edit, it must stay below logBytes.
	backlogEdits = 1000
	// A device makes its edits in bursts, this far apart on average, and reads after each.
	burstInterval = 100 * time.Millisecond
	// syncTimeout is how long a device waits for a sync before it reads what it has.
	syncTimeout = 200 * time.Millisecond
	// oversizeBytes is more than one edit may hold.
	oversizeBytes = 1<<20 + 1
)

// A device is a real client with a replica, and the user and the bad luck that go with it. One
// goroutine drives it.
type device struct {
	*run
	dice    dice
	name    string
	spaces  []string
	version uint32

	client *client.Client
	flash  *flash
	link   atomic.Pointer[rig.Link]
	conn   atomic.Pointer[net.Conn] // the latest

	unseen map[string][]*history.Edit // by space, those that the witness has not seen
	last   map[history.EditID]uint64  // by writer, the last number recorded
	unsure *history.Edit              // an edit during which the app died; it has no number yet
	// hiddenNumbers counts the numbers that it has left out of edits to records which it did not show.
	hiddenNumbers int

	backup     *client.Memory
	backupTime history.Time
}

func (r *run) newDevice(index int, spaces []string, version uint32) (*device, error) {
	d := &device{
		run: r, dice: newDice(r.config.Seed, deviceStreams+uint64(index)), name: fmt.Sprint("user-", index),
		spaces: spaces, version: version, unseen: map[string][]*history.Edit{}, last: map[history.EditID]uint64{},
	}
	d.link.Store(&rig.Link{})
	return d, d.launch(client.NewMemory(), 0)
}

// launch kills the app if it is running, and starts it on some storage.
func (d *device) launch(stored *client.Memory, backupTime history.Time) (err error) {
	d.kill()
	storage := &flash{Memory: stored}
	config := client.Config{
		Bundle: d.releases.apps.Bundle(d.version), Storage: storage, Spaces: d.spaces, Offline: true,
		Network: session.Network{URLs: shuffled(d.dice, d.cluster.URLs()), Token: d.token, Dial: d.dial},
		OnVerdict: func(e *client.Edit, v client.Verdict) {
			if storage.alive() {
				d.recorder.Record(history.Event{Verdict: &history.Verdict{
					EditID: d.idOf(e), Code: string(v.Code), Reason: v.Reason, Time: d.recorder.Now()}})
			}
		},
	}
	if d.dice.oneIn(2) {
		config.Network.Home = d.spaces[0]
	}
	if d.client, err = client.Open(config); err != nil {
		return err
	}
	d.flash = storage
	// The newest pending edit need not be the newest made: an applied edit gets its verdict from the
	// feed, while a rejected one before it still waits for the reason.
	if pending := d.client.Pending(); d.unsure != nil && len(pending) > 0 {
		newest := pending[len(pending)-1]
		if id := d.idOf(newest); id.Seq > d.last[id.Writer()] {
			d.made(newest, d.unsure)
		}
	}
	d.unsure = nil
	d.recorder.Record(history.Event{Launch: &history.Launch{
		Author: d.client.Author(), Version: d.version, Time: d.recorder.Now(), Backup: backupTime}})
	d.client.Connect()
	return nil
}

func (d *device) relaunch() error { return d.launch(d.flash.Memory, 0) }

func (d *device) kill() {
	if d.client != nil {
		d.flash.kill()
		_ = d.client.Close() // its last commit fails, as it should
	}
}

func (d *device) token(context.Context) (string, error) { return d.sign(d.name) }

func (d *device) dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := rig.Dial(ctx, address, func() rig.Link { return *d.link.Load() })
	if err == nil {
		d.conn.Store(&conn)
	}
	return conn, err
}

func (d *device) idOf(e *client.Edit) history.EditID {
	launch, seq := e.Number()
	return history.EditID{Space: e.Space, Author: d.client.Author(), Launch: launch, Seq: seq}
}

// work edits and reads, through one mishap after another, until ctx ends.
func (d *device) work(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := d.carryOn(ctx, d.dice.between(time.Second, 5*time.Second)); err != nil {
			return err
		}
		if err := d.suffer(ctx, pick(d.dice, mishaps)); err != nil {
			return err
		}
	}
	return nil
}

// carryOn uses the app for a while, and starts it again whenever it has died.
func (d *device) carryOn(ctx context.Context, span time.Duration) error {
	perSecond := float64(d.config.Rate) / deviceCount
	for last, end := time.Now(), time.Now().Add(span); ctx.Err() == nil && last.Before(end); {
		sleep(ctx, d.dice.between(0, 2*burstInterval))
		count := int(time.Since(last).Seconds()*perSecond + d.dice.Float64())
		last = time.Now()
		if err := d.burst(count); err != nil {
			return err
		}
		d.look(ctx)
		if !d.flash.alive() {
			if err := d.relaunch(); err != nil {
				return err
			}
		}
	}
	return nil
}

// burst makes up to count edits, moving between spaces so that the queue crosses shards.
func (d *device) burst(count int) error {
	for space := pick(d.dice, d.spaces); count > 0 && d.flash.alive(); count-- {
		if d.dice.oneIn(20) || d.config.Spans {
			space = pick(d.dice, d.spaces)
		}
		isHere := func(id string) bool { doc, _ := d.client.Space(space).Get("jobs", id); return doc != nil }
		target, ops, expect := space, d.draw(d.dice, space, d.version, isHere), lens.Code("")
		if d.dice.oneIn(2_000) {
			target, expect = lockedSpace, lens.Forbidden
		} else if d.dice.oneIn(50_000) {
			ops, expect = []lens.NamedOp{{Op: lens.Create.String(), Collection: "jobs", ID: d.dice.record(),
				Set: map[string]any{"title": strings.Repeat("x", oversizeBytes)}}}, lens.TooLarge
		}
		if err := d.edit(target, ops, expect); err != nil {
			return err
		}
	}
	return nil
}

func (d *device) edit(space string, ops []lens.NamedOp, expect lens.Code) error {
	for len(d.unseen[space]) > 0 && d.witness.Saw(d.unseen[space][0].EditID) {
		d.unseen[space] = d.unseen[space][1:]
	}
	if len(d.unseen[space]) >= backlogEdits {
		return nil
	}
	intent := &history.Edit{Version: d.version, Ops: slices.Clone(ops), Start: d.recorder.Now(), Expect: string(expect)}
	before := d.client.Space(space).Cursor()
	shown := d.recordsOf(space, ops)
	edit, err := d.client.Space(space).Edit(ops...)
	var refusal *lens.Error
	switch {
	case expect == lens.TooLarge:
		if !errors.As(err, &refusal) || refusal.Code != lens.TooLarge {
			return fmt.Errorf("%s made an edit that is too large, and the call returned %v", d.name, err)
		}
	case edit != nil:
		d.made(edit, intent)
		return d.checkLeftOut(edit, ops, shown, before)
	case errors.Is(err, errKilled):
		d.unsure = intent
	case !errors.Is(err, errFull):
		return fmt.Errorf("%s could not edit: %w", d.name, err)
	}
	return nil
}

func (d *device) made(edit *client.Edit, intent *history.Edit) {
	intent.EditID, intent.Body, intent.Starts = d.idOf(edit), edit.Body(), edit.Starts()
	for i, op := range madeOf(intent.Ops, edit) {
		intent.Ops[i].Set = withoutLeftOut(intent.Ops[i].Set, op)
	}
	d.recorder.Record(history.Event{Edit: intent})
	d.last[intent.Writer()] = intent.Seq
	if edit.Space != lockedSpace {
		d.unseen[edit.Space] = append(d.unseen[edit.Space], intent)
	}
}

// look reads a record, sometimes after a sync.
func (d *device) look(ctx context.Context) {
	read := history.Read{Space: pick(d.dice, d.spaces), Collection: "jobs", ID: d.dice.record(), Local: true}
	if unseen := d.unseen[read.Space]; len(unseen) > 0 && d.dice.oneIn(2) {
		read.ID, _, _ = strings.Cut(pick(d.dice, unseen).Ops[0].ID, ".")
	}
	if d.dice.oneIn(4) && d.client.Status().State == session.Online {
		ctx, cancel := context.WithTimeout(ctx, syncTimeout)
		defer cancel()
		if start := d.recorder.Now(); d.client.Sync(ctx) == nil {
			read.Start, read.Local = start, false
		}
	}
	d.read(read)
	// The record may have moved, and then must show the device's edits wherever it is shown.
	for _, space := range d.spaces {
		if d.config.Moves && space != read.Space {
			d.read(history.Read{Space: space, Collection: read.Collection, ID: read.ID, Local: true})
		}
	}
}

// read reads again until the cursor stands still, which pins the answer to one position. An answer
// that a change overlapped is checked too, unless the next is the same and so stands for it.
func (d *device) read(read history.Read) {
	if read.Local {
		read.Start = d.recorder.Now()
	}
	for read = d.readOnce(read); d.flash.alive(); { // the dead show nothing
		if read.CursorAfter == 0 {
			d.recorder.Record(history.Event{Read: &read})
			return
		}
		overlapped := read
		if read = d.readOnce(read); d.flash.alive() && !reflect.DeepEqual(read.Records, overlapped.Records) {
			d.recorder.Record(history.Event{Read: &overlapped})
		}
	}
}

// readOnce also pins the answer to a position of each other space, if a record may have moved there.
func (d *device) readOnce(read history.Read) history.Read {
	for {
		read.Others = d.cursorsBeside(read.Space)
		if read = d.readSpace(read); maps.Equal(read.Others, d.cursorsBeside(read.Space)) {
			return read
		}
	}
}

func (d *device) cursorsBeside(space string) map[string]uint64 {
	cursors := map[string]uint64{}
	for _, other := range d.spaces {
		if d.config.Moves && other != space {
			cursors[other] = d.client.Space(other).Cursor()
		}
	}
	return cursors
}

func (d *device) readSpace(read history.Read) history.Read {
	space := d.client.Space(read.Space)
	read.Cursor, read.CursorAfter, read.Records = space.Cursor(), 0, nil
	if read.ID == "" {
		read.Records = space.List(read.Collection)
	} else if doc, _ := space.Get(read.Collection, read.ID); doc != nil {
		read.Records = append(read.Records, doc)
	}
	if after := space.Cursor(); after != read.Cursor {
		read.CursorAfter = after
	}
	read.Author, read.Version, read.End = d.client.Author(), d.version, d.recorder.Now()
	return read
}

// drain waits until the queue is empty, upgrading the app if it is told to.
func (d *device) drain(ctx context.Context) error {
	if err := d.relaunch(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := d.client.Sync(attempt)
		if cancel(); err == nil {
			return nil
		}
		if d.client.Status().State == session.UpgradeRequired {
			if err := d.upgrade(ctx); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%s, at version %d, still has %d edits pending: %+v",
		d.name, d.version, len(d.client.Pending()), d.client.Status())
}

// settle records all that the device holds, once every device has drained.
func (d *device) settle(ctx context.Context) error {
	start := d.recorder.Now()
	if err := d.client.Sync(ctx); err != nil {
		return fmt.Errorf("%s cannot sync (%+v): %w", d.name, d.client.Status(), err)
	}
	kept := &history.Kept{}
	for _, e := range d.client.Rejected() {
		kept.Rejected = append(kept.Rejected, d.idOf(e))
	}
	for _, c := range d.client.Conflicts() {
		kept.Conflicts = append(kept.Conflicts, history.ConflictOf(c.Space, c.NamedConflict))
	}
	d.recorder.Record(history.Event{
		Settled: &history.Settled{Author: d.client.Author(), Time: d.recorder.Now(), Kept: kept},
	})
	for _, space := range d.spaces {
		for _, table := range d.releases.apps.Version(d.version).Tables {
			if table.List == nil {
				d.read(history.Read{Space: space, Collection: table.Name, Start: start})
			}
		}
	}
	return nil
}
