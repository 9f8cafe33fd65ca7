package space

import "github.com/shapeshift-sync/shapeshift/internal/release01/wire"

// A RepeatQuestion asks for the outcomes of some runs of one device, which it may have sent before.
type RepeatQuestion struct {
	Subject, Author string
	Runs            []Numbers
	PaidFor
}

// Numbers name the edits of a run.
type Numbers struct {
	Space              string
	Launch, Seq, Count uint64
}

// ReadRepeats reads the outcomes that the runs would get if they were proposed again. It stops at the first that
// has yet to be decided in full.
var ReadRepeats = Read[RepeatQuestion, []wire.Outcome]{Name: "repeats", Run: func(r *Reader, q RepeatQuestion) (outcomes []wire.Outcome, _ error) {
	r.essential = true // edits wait for it
	views, room := map[string]*View{}, wire.MaxDeviceMessageBytes
	for _, run := range q.Runs {
		if views[run.Space] == nil {
			views[run.Space] = r.Space(run.Space)
		}
		v, w, end := views[run.Space], Writer{q.Subject, q.Author, run.Launch}, run.Seq+run.Count
		var p progress
		r.decode(v.key(kindWriter).writer(w), p.read)
		final := p.decided
		var d Delivery
		if r.decode(v.deliveryKey(w), d.read) {
			final = min(final, d.parts[0]-1)
		}
		if final < end-1 || v.Quarantined() {
			break
		}
		rejections, ok := v.rejectionsOf(w, run.Seq, end, &room)
		if !ok {
			break
		}
		outcome := wire.Outcome{Next: p.decided + 1, Through: p.through, Rejections: rejections}
		for _, j := range outcome.Rejections {
			if err := r.Use(2 * len(j.Append(nil))); err != nil {
				return nil, err
			}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}}
