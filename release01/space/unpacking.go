package space

import (
	"sync"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A backlog arrives compressed, and is validated, applied and sealed within milliseconds. Each of those steps needs
// its contents, and unpacking them is most of the cost. So validation lends the unpacked edits to Apply, and Apply
// leaves a summary for sealing. Both are only short cuts: a replica that lacks them unpacks the same bytes to the
// same result.

// Vetted holds the bodies of the edits that this node is proposing, by their packed form. Devices are steered to
// their shards' leaders, so the node usually has a replica that is about to apply them. The zero value is ready.
type Vetted struct {
	mu     sync.Mutex
	bodies map[wire.Edits]wire.Edits
}

func (v *Vetted) unpack(edits wire.Edits, arena *wire.Arena) (wire.Edits, error) {
	if edits.PackedSize() < edits.Size() {
		v.mu.Lock()
		bodies, ok := v.bodies[edits]
		if v.mu.Unlock(); ok {
			return bodies, nil
		}
	} else if bodies, err := edits.UnpackIn(arena); err == nil {
		// These are still in the command. The copy makes a wrongly kept string fail in every test, and not only with backlogs.
		return wire.EditsOf(bodies.Count, wire.Freeze(append(arena.Room(bodies.Size()), bodies.Joined()...))), nil
	}
	return edits.UnpackIn(arena)
}

// A summary is all that sealing needs to know of a change's edits.
type summary struct {
	touched []uint32 // the fingerprint of each op's record, and perhaps namesFiles
	applied uint64   // edits
}

// isSummarized reports whether a summary in the cache is cheaper than unpacking some edits again.
func isSummarized(edits wire.Edits) bool {
	const fewest = 4
	return edits.Count >= fewest || edits.Size() >= aloneBytes
}

// addFiles takes in the bodies of a change as they were written, and the patches over them.
func (s *summary) addFiles(written wire.Edits, patches wire.Patches) {
	if schema.HashesOfRefs(written.Joined()) != nil || schema.HashesOfRefs(string(patches)) != nil {
		s.touched = append(s.touched, namesFiles)
	}
}

// add takes in a body as the log has it, which has been decoded into edit unless it is empty.
func (s *summary) add(body string, edit *wire.Edit) {
	if isApplied(body) {
		s.applied++
	}
	for i := 0; body != "" && i < len(edit.Ops); i++ {
		s.touched = append(s.touched, fingerprint(recordOf(&edit.Ops[i])))
	}
}

// summarize adds the body that is logged for the edit just decided. If that is not as it was decoded, the edit is replaced.
func (d *decision) summarize(logged string, asDecoded bool) {
	if !isSummarized(d.run.Edits) {
		return
	} else if d.summary.touched == nil {
		d.summary.touched = make([]uint32, 0, d.bodies.Count+d.bodies.Count/8)
	}
	if !asDecoded {
		_ = d.edit.Decode(logged) // it has just been encoded, or is empty
	}
	d.summary.add(logged, &d.edit)
}

// keepSummary is called when the whole run has just been logged as one change.
func (d *decision) keepSummary(patches wire.Patches) {
	if isSummarized(d.run.Edits) {
		d.summary.addFiles(d.bodies, patches)
		name := cacheKey{loading: d.loading, space: d.space.name, position: d.space.head, summary: true}
		d.store.unpacked.put(&cacheItem{name, d.summary, 4 * cap(d.summary.touched)})
	}
}

// summaryOf returns the summary that Apply has left of a change, or else makes one.
func (v *View) summaryOf(change *wire.Change) (s summary) {
	if isSummarized(change.Edits) {
		name := cacheKey{loading: v.reader.loading, space: v.name, position: change.Last(), summary: true}
		if s, ok := v.reader.machine.store.unpacked.take(name).(summary); ok {
			return s
		}
	}
	written, patches := v.bodiesOf(change.Edits.Patched(""), v.arena), change.Edits.Patches()
	s.addFiles(written, patches)
	for _, body := range v.bodiesOf(written.Patched(patches), v.arena).All {
		if err := v.edit.Decode(body); err != nil && body != "" {
			v.reader.fail(unreadable(err))
			break
		}
		s.add(body, &v.edit)
	}
	return s
}
