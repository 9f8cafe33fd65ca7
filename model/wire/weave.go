package wire

import "slices"

// A Weave is edits that go to and fro between spaces. As runs in the order of the queue they would be too short to compress. So it has
// long runs, and says beside them how their edits take turns.
type Weave struct {
	Runs []Run
	// Stretches take all the edits of each run, from its front. Each is decided, and has an outcome, as a run would.
	Stretches []Stretch
}

// A Stretch is the next few edits of one of a weave's runs.
type Stretch struct{ Run, Count int }

// WeaveOf joins those unpacked runs that continue each other, into unpacked ones of at most so many bytes.
func WeaveOf(runs []Run, maxBytes int) (w Weave) {
	var rows [][]byte
	latest := map[string]int{} // the last run of each space
	for _, run := range runs {
		at, ok := latest[run.Space]
		if !ok || !w.Runs[at].isFollowedBy(&run) || len(rows[at])+run.Edits.Size() > maxBytes {
			at, w.Runs, rows = len(w.Runs), append(w.Runs, run), append(rows, nil)
			latest[run.Space], w.Runs[at].Edits = at, Edits{}
		}
		rows[at] = append(rows[at], run.Edits.Joined()...)
		w.Runs[at].Edits = EditsOf(w.Runs[at].Edits.Count+run.Edits.Count, Freeze(rows[at]))
		w.Stretches = append(w.Stretches, Stretch{at, run.Edits.Count})
	}
	return w
}

func (run *Run) isFollowedBy(next *Run) bool {
	isNext := next.Writer == run.Writer && next.Seq == run.Seq+uint64(run.Edits.Count)
	return isNext && next.Version == run.Version && next.Fingerprint == run.Fingerprint
}

// Heads returns each stretch as a run whose edits have a count and no bodies.
func (w *Weave) Heads() []Run {
	heads, taken := make([]Run, len(w.Stretches)), make([]uint64, len(w.Runs))
	for i, s := range w.Stretches {
		heads[i] = w.Runs[s.Run]
		heads[i].Seq, heads[i].Edits = heads[i].Seq+taken[s.Run], Edits{Count: s.Count}
		taken[s.Run] += uint64(s.Count)
	}
	return heads
}

// Vet returns the unpacked edits of each stretch. It fails where [Edits.Vet] would.
func (w *Weave) Vet() ([]Edits, error) {
	rests := make([]string, len(w.Runs))
	for i := range w.Runs {
		bodies, err := w.Runs[i].Edits.Vet()
		if err != nil {
			return nil, err
		}
		rests[i] = bodies.Joined()
	}
	all := make([]Edits, len(w.Stretches))
	for i, s := range w.Stretches {
		r := NewReader(rests[s.Run])
		for range s.Count {
			r.Text()
		}
		all[i], rests[s.Run] = EditsOf(s.Count, r.since(rests[s.Run])), r.rest
	}
	return all, nil
}

func (w *Weave) append(b []byte) []byte {
	return AppendList(AppendList(b, w.Runs, (*Run).Append), w.Stretches, func(s *Stretch, b []byte) []byte {
		return AppendUint(AppendUint(b, s.Run), s.Count)
	})
}

// read fails if the weave has more than so many stretches.
func (w *Weave) read(r *Reader, most int) {
	w.Runs = readAtMost(r, most, (*Run).Read)
	w.Stretches = readAtMost(r, most, func(s *Stretch, r *Reader) { *s = Stretch{int(r.Uint32()), int(r.Uint32())} })
	if !w.takesEachEditOnce() {
		*w = Weave{}
		r.Fail()
	}
}

func (w *Weave) takesEachEditOnce() bool {
	taken := make([]int, len(w.Runs))
	for _, s := range w.Stretches {
		if s.Run >= len(w.Runs) || s.Count == 0 {
			return false
		}
		taken[s.Run] += s.Count
	}
	return slices.EqualFunc(w.Runs, taken, func(run Run, count int) bool { return run.Edits.Count == count })
}

// readAtMost is [ReadList] for items that take far more memory than bytes. It looks at the count first.
func readAtMost[T any](r *Reader, most int, read func(*T, *Reader)) []T {
	if ahead := *r; ahead.Count() > most {
		r.Fail()
	}
	return ReadList(r, read)
}
