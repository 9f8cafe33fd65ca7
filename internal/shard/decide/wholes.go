package decide

import "github.com/shapeshift-sync/shapeshift/model/wire"

// appendWholes appends each [Run.Whole] that there is, after the index of its run. A leader that ignores them packs the edits itself.
func appendWholes(b []byte, runs []Run) []byte {
	var field []byte
	for i := range runs {
		if runs[i].beginsWhole() {
			field = runs[i].Whole.Append(wire.AppendUint(field, i))
		}
	}
	if field == nil {
		return b
	}
	return wire.AppendString(wire.AppendUint(b, wholesTag), wire.Freeze(field))
}

func (q *Request) readWholes(field string) error {
	r := wire.NewReader(field)
	for r.More() {
		i := r.Uint()
		if i >= uint64(len(q.Runs)) {
			return wire.ErrMalformed
		}
		q.Runs[i].Whole.Read(&r)
	}
	return r.Err()
}

func (run *Run) beginsWhole() bool { return run.Whole.Count > 0 }
