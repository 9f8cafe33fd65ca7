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
	began time.Time // of the work that has not been charged yet
	done  func()    // ends its turn; nil while the job is light
	core  pause.Yielder
}

// Meter starts a job once the subject may cause more work. The job waits only for as long as ctx lasts.
// The caller must stop the meter.
func (a *Account) Meter(ctx context.Context) (*Meter, error) {
	if err := a.Pace(ctx, 0); err != nil {
		return nil, err
	}
	return &Meter{ctx: ctx, tab: Tab{Account: a}, began: time.Now()}, nil
}

// Use charges memory that the job is about to use, and keeps until it stops. After an error the job
// must give up.
func (m *Meter) Use(bytes int) (err error) {
	if m.done == nil && (m.tab.bytes+bytes > lightBytes || time.Since(m.began) > lightWork) {
		m.tab.Account.Spend(time.Since(m.began))
		m.done, err = m.tab.Account.turn(m.ctx, Processors, window, 0)
		if m.began = time.Now(); err != nil {
			return err
		}
	}
	if m.done != nil && !m.tab.Account.unlimited() {
		m.core.Yield()
	}
	return m.tab.Add(bytes)
}

// Stop charges the time that the job took, and gives back its memory.
func (m *Meter) Stop() {
	m.tab.Account.Spend(time.Since(m.began))
	m.tab.Settle()
	if m.done != nil {
		m.done()
	}
}
