package upgrade

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

func (c *converter) traceOf(key oldwire.Key) *seat.Trace {
	if c.traces[key] == nil {
		c.traces[key] = new(seat.Trace)
	}
	return c.traces[key]
}

// gatherWays notes the spaces to which each record has gone, or is going.
func (c *converter) gatherWays() {
	c.traces = map[oldwire.Key]*seat.Trace{}
	note := func(key oldwire.Key, to string) {
		if to != "" && !slices.Contains(c.traceOf(key).Onward, to) {
			c.traces[key].Onward = append(c.traces[key].Onward, to)
		}
	}
	for key, t := range c.bornElsewhere {
		note(key, t.To)
	}
	for key, tenures := range c.tenures {
		for _, t := range tenures {
			note(key, t.To)
		}
	}
	if leaving := c.view.Leaving(); leaving != nil {
		for _, key := range leaving.Records {
			note(key, leaving.To)
		}
	}
}

// trace notes what other spaces may ask about one op of the log.
func (c *converter) trace(change *oldwire.Change, op *oldlens.Op, by *oldlens.Stamp) {
	key := oldwire.Key{Table: op.Table, ID: op.ID}
	t := c.traces[key]
	hasLeft := t != nil && t.Onward != nil
	if change.Via == "" || op.Kind == oldlens.Forward {
		return
	} else if change.Author == "" {
		if op.Kind == oldlens.Purge && hasLeft && !slices.Contains(t.Onward, change.Via) { // a tenure has only its record's last departure
			t.Onward = append(t.Onward, change.Via)
		}
		return
	}
	if hasLeft && by.Launch != oldlens.RetryLaunch {
		edit := lens.Numbered{Writer: writerOf(by.Subject, by.Author, by.Launch, change.Via), Seq: oldlens.Untag(by.Launch, by.Seq)}
		t.Applied = append(t.Applied, seat.Followed{Via: change.Via, Numbered: edit, At: lens.Cursor{Epoch: c.Epoch, Position: by.Position}})
	}
	if home := c.homeAt(cells.Key(key), by.Position); op.Kind == oldlens.Create && home != "" {
		t = c.traceOf(key)
		t.Born = append(t.Born, seat.Birth{Via: change.Via, Home: home})
	}
}

// putTraces stores them, once the log has been read. If only one record has had a key here, and it has come from only one space,
// then any pointer that leads here means that record.
func (c *converter) putTraces(tx *lead.Tx) {
	guests := c.view.Guests()
	for key, t := range c.traces {
		tenures := c.tenures[key]
		isOnlyOne := len(guests[key]) == 1 && !slices.ContainsFunc(tenures, func(t oldspace.Tenure) bool { return t.Identity != tenures[0].Identity })
		if passed, hasPassed := c.bornElsewhere[key]; isOnlyOne && hasPassed && tenures == nil {
			t.Born = []seat.Birth{{Home: homeOf(passed.Identity)}}
		} else if isOnlyOne && t.Born != nil {
			t.Born = []seat.Birth{{Home: t.Born[0].Home}}
		}
		t.Put(tx, cells.Key(key))
	}
}

// putRenumberings stores what an edit that follows a move needs in order to give its positions their meaning in the new space.
func (c *converter) putRenumberings(tx *lead.Tx) {
	records, moves := c.view.Renumberings()
	for key, left := range records {
		seat.PutDepartures(tx, cells.Key(key), left)
	}
	for left, went := range moves {
		(&seat.Renumbering{To: went.To, Old: went.Old, Base: went.Base}).Put(tx, left)
	}
}
