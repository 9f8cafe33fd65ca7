package session

import (
	"errors"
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

// endDownloads checks each step against its feed, and delivers them together. It fails as [saveFeed] does.
func (c *connection) endDownloads(steps []*wire.Snapshot) error {
	var fresh []*wire.Snapshot
	before := map[*feed]uint64{}
	gather := func(_ Device, step *wire.Snapshot) error {
		fresh = append(fresh, step)
		return nil
	}
	take := func(f *feed, step *wire.Snapshot) (bool, error) {
		before[f] = f.cursor
		return f.takeSnapshot(step)
	}
	var err error
	for i := 0; i < len(steps) && err == nil; i++ {
		c.trace(false, steps[i])
		err = onFeed(c, steps[i].Space, steps[i], take, gather)
	}
	if err == nil {
		err = c.device.(Joiner).EndDownloads(fresh)
	}
	if err == nil {
		return nil
	}
	c.mu.Lock()
	for f, cursor := range before {
		f.cursor = cursor // so that no Sync takes the steps for saved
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
