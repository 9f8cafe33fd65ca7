package session

import (
	"errors"
	"fmt"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// cutLastSteps cuts off the last steps of downloads with which a message begins, if the device can take them together.
func (c *connection) cutLastSteps(message string) (steps []*wire.Snapshot, rest string) {
	if !wire.IsSnapshot(message) || c.unsaved != nil {
		return nil, message
	}
	for _, isJoiner := c.device.(Joiner); isJoiner; {
		frame, after, err := wire.CutFrame(message)
		if err != nil || !wire.EndsDownload(frame) {
			break
		}
		step, _, _ := wire.NextFrame(strings.Clone(frame)) // it has just been read
		steps, message = append(steps, step.(*wire.Snapshot)), after
	}
	return steps, message
}

func (c *connection) endDownloads(steps []*wire.Snapshot) error {
	for _, step := range steps {
		c.trace(false, step)
	}
	return saveTogether(c, steps, func(step *wire.Snapshot) string { return step.Space }, (*feed).takeSnapshot, Joiner.EndDownloads)
}

// A gathering holds changes of the present message that are to share a commit.
type gathering struct {
	changes []*wire.Change
	bytes   int
}

// A gathering ends at either limit, since the app waits while it is applied.
const maxGathered, maxGatheredBytes = 256, 64 << 10

// gather puts a change off until the next frame of another kind, or the end of the message.
func (c *connection) gather(change wire.Change) (err error) {
	if change.Edits, err = change.Edits.Unpack(); err != nil {
		return fmt.Errorf("%w in %s: %w", ErrProtocol, change.Space, err)
	}
	g := &c.gathered
	g.changes, g.bytes = append(g.changes, &change), g.bytes+change.Results.Size
	for _, body := range change.Edits.All {
		g.bytes += len(body)
	}
	if len(g.changes) < maxGathered && g.bytes < maxGatheredBytes {
		return nil
	}
	return c.saveGathered()
}

func (c *connection) saveGathered() error {
	changes := c.gathered.changes
	if c.gathered = (gathering{}); len(changes) == 0 {
		return nil
	}
	err := saveTogether(c, changes, func(change *wire.Change) string { return change.Space }, (*feed).takeChange, Joiner.Changes)
	c.savesSingly = err != nil || c.unsaved != nil
	return err
}

// deliverOutcomes has several outcomes share a commit.
func (c *connection) deliverOutcomes(runs []wire.Run, outcomes []wire.Outcome) error {
	if device, ok := c.device.(Joiner); ok && len(runs) > 1 {
		return device.Outcomes(runs, outcomes)
	}
	for i := range runs {
		if err := c.device.Outcome(&runs[i], &outcomes[i]); err != nil {
			return err
		}
	}
	return nil
}

// saveTogether checks each frame against its feed, and delivers those that are not stale together. It fails as [saveFeed] does.
func saveTogether[F any](c *connection, frames []F, spaceOf func(F) string, take func(*feed, F) (bool, error), deliver func(Joiner, []F) error) error {
	var fresh []F
	before := map[*feed]uint64{}
	keep := func(_ Device, frame F) error {
		fresh = append(fresh, frame)
		return nil
	}
	noteAndTake := func(f *feed, frame F) (bool, error) {
		if _, ok := before[f]; !ok {
			before[f] = f.cursor
		}
		return take(f, frame)
	}
	var err error
	for i := 0; i < len(frames) && err == nil; i++ {
		err = onFeed(c, spaceOf(frames[i]), frames[i], noteAndTake, keep)
	}
	if err == nil && len(fresh) > 0 {
		err = deliver(c.device.(Joiner), fresh)
	}
	if err == nil {
		return nil
	}
	c.mu.Lock()
	for f, cursor := range before {
		f.cursor = cursor // so that no Sync takes the frames for saved
	}
	if !errors.Is(err, ErrProtocol) {
		c.unsaved = err
	}
	c.mu.Unlock()
	if errors.Is(err, ErrProtocol) {
		return err
	}
	return c.finishPushes(nil)
}
