package judge

import "github.com/shapeshift-sync/shapeshift/model/lens"

// Arrived judges a record that has moved. Every field must be as it left, even if that is still to be repaired after an amendment.
func (j *Judge) Arrived(t *lens.Translator, key lens.Key, left, arrived *lens.Record) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.watched[key] != nil {
		s := step{record: j.watch(t, key, arrived), before: j.watch(t, key, left)}
		s.needUnchanged(func(*lens.Slot) bool { return true }, "the server")
	}
}
