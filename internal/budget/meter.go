package budget

import (
	"context"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A job that has used more than either of these is heavy.
const (
	lightWork  = 5 * time.Millisecond
	lightBytes = 1 << 20
)

// A Meter charges a job whose cost is not known beforehand, such as a read, as the job goes along. A
// light job starts at once. A subject's heavy jobs run one at a time, so they use one core between them, and
// they let go of it often.
// A meter is for one goroutine.
type Meter struct {
	ctx   context.Context
	tab   Tab
	watch pause.Stopwatch // for the work that has not been charged yet
	done  func()          // ends its turn; nil while the job is light
	core  pause.Yielder
}

// Meter starts a job once the subject may cause more work. The job waits only for as long as ctx lasts.
// The caller must stop the meter.
func (a *Account) Meter(ctx context.Context) (*Meter, error) {
	if err := a.Pace(ctx, 0); err != nil {
		return nil, err
	}
	return &Meter{ctx: ctx, tab: Tab{Account: a}, watch: pause.StartStopwatch()}, nil
}

// Use charges memory that the job is about to use, and keeps until it stops. After an error the job
// must give up.
func (m *Meter) Use(bytes int) error {
	if m.done == nil && (m.tab.bytes+bytes > lightBytes || m.watch.Work(0) > lightWork) {
		if err := m.wait(m.takeTurn); err != nil {
			return err
		}
	}
	if m.done != nil && !m.tab.Account.unlimited() {
		m.core.Yield()
	}
	return m.tab.Add(bytes)
}

// Answer waits until the subject may be sent an answer of so many bytes. Large answers leave at the rate at which large
// messages enter, whichever nodes have asked for them.
func (m *Meter) Answer(bytes int) error {
	if bytes < pieceBytes {
		return nil
	}
	return m.wait(func() error {
		if err := m.takeTurn(); err != nil {
			return err
		}
		return m.tab.Account.Intake(m.ctx, 2*bytes)
	})
}

// takeTurn makes the job heavy, if it is still light.
func (m *Meter) takeTurn() (err error) {
	if m.done == nil {
		m.done, err = m.tab.Account.TurnToCompute(m.ctx)
	}
	return err
}

// wait charges the work so far, and nothing for the time that f takes.
func (m *Meter) wait(f func() error) error {
	m.charge()
	err := f()
	m.watch, m.core.Waited = pause.StartStopwatch(), 0
	return err
}

func (m *Meter) charge() { m.tab.Account.Spend(m.watch.Work(m.core.Waited)) }

// Stop charges the job's work, and gives back its memory.
func (m *Meter) Stop() {
	m.charge()
	m.tab.Settle()
	if m.done != nil {
		m.done()
	}
}
