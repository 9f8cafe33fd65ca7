package webhook

import (
	"encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// After a restore, the feed may go back further than it needs to, since a receiver knows a repeated edit by its id. But the receiver of
// a sink that began with FromNow has never had the edits from before that. So the sink remembers where it began, and leaves those out.

// withoutPast returns an edit from before the sink's start as an event that only moves the cursor, and any other event as it is.
// An edit that has since taken the position of a lost one has a later time, and so has the news of an amendment.
func (r *run) withoutPast(event admin.RawEvent) admin.RawEvent {
	start, hasStart := r.startOf(event.Space)
	if !hasStart || event.Type != model.EventEdit {
		return event
	}
	at, err := model.ParseCursor(event.Cursor)
	if err == nil && at.Position <= start.Position && event.Timestamp.UnixMilli() <= int64(start.Time) {
		return admin.RawEvent{FeedEvent: model.FeedEvent[json.RawMessage]{Type: model.EventCursor, Space: event.Space, Cursor: event.Cursor}}
	}
	return event
}

// checkClock forgets a space's start at a gap whose cluster has a clock from before it. New edits could then pass for old ones.
func (r *run) checkClock(event admin.RawEvent) error {
	start, hasStart := r.startOf(event.Space)
	if !hasStart || event.Type != model.EventGap || event.Timestamp.UnixMilli() > int64(start.Time) {
		return nil
	}
	delete(r.starts, event.Space)
	return r.state.store(r.Version, r.request.Fingerprint, place{starts: map[string]string{event.Space: ""}})
}

func (r *run) startOf(space string) (model.Cursor, bool) {
	if r.starts[space] == "" {
		return model.Cursor{}, false
	}
	start, err := model.ParseCursor(r.starts[space])
	return start, err == nil
}
