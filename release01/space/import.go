package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A shard takes in a backup between two commands, which both name it: one that closes the shard
// and one that opens it again. In between, its spaces are in pieces. So it decides no edit, answers
// no query and folds nothing, and whoever asks is told to wait.
//
// Only a shard with no catalog, and so no data, can be closed, and only once. An item that comes
// late, from a proposal that was given up on, therefore cannot overwrite a newer edit.
const (
	importBegin = iota + 1
	importItems
	importPiece // of an item that is too large for one command
	importEnd
	importRestart
)

// An importState says which backup a shard has taken in, or is taking in.
type importState struct {
	backup     string
	unfinished bool
	recovered  bool // an unsafe recovery has come since it began, so its spaces are due a restore point
}

func (s *importState) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBool(wire.AppendString(b, s.backup), s.unfinished), s.recovered)
}

func (s *importState) read(r *wire.Reader) { *s = importState{r.Text(), r.Bool(), r.Bool()} }

func (m *machine) takeIn(command []byte) (Result, error) {
	r := wire.NewReader(wire.Freeze(command))
	step, backup := r.Uint(), r.Text()
	switch {
	case backup == "":
		return Result{}, wire.ErrMalformed
	case step == importBegin && m.imported.backup == "" && m.catalog().Revision() == 0:
		return Result{}, m.setImported(importState{backup: backup, unfinished: true})
	case step == importRestart && (m.imported.backup == "" || m.imported.unfinished && m.imported.backup < backup):
		return Result{}, m.restartImport(backup)
	case backup != m.imported.backup:
		return Result{Refusal: Occupied}, nil
	case !m.imported.unfinished:
	case step == importItems:
		for r.More() {
			if k, stored := m.importedKey(&r), r.Text(); r.Err() == nil {
				m.set(k, []byte(stored))
			}
		}
	case step == importPiece:
		if k, at, piece := m.importedKey(&r), r.Uint(), r.Rest(); r.Err() == nil {
			return Result{}, m.extend(k, at, piece)
		}
	case step == importEnd:
		isDue := m.imported.recovered
		if err := m.setImported(importState{backup: backup}); err != nil || !isDue {
			return Result{}, err
		}
		return Result{}, m.noteRestore()
	}
	return Result{}, r.Err()
}

func (m *machine) importedKey(r *wire.Reader) key {
	k := r.Text()
	if k == "" {
		r.Fail()
		return nil
	}
	return shardKey(m.shard, k[0]).rest(k[1:])
}

// extend adds a piece to a value, unless the value has it already.
func (m *machine) extend(k key, at uint64, piece string) error {
	if err := m.commit(); err != nil {
		return err
	}
	return m.read(func(r *Reader) error {
		if stored, _ := r.get(k); uint64(len(stored)) == at {
			m.set(k, slices.Concat([]byte(stored), []byte(piece)))
		}
		return nil
	})
}

// setImported loads the shard afresh, which finds the tails that the backup brought.
func (m *machine) setImported(s importState) error {
	m.set(shardKey(m.shard, kindImport), s.append(nil))
	if err := m.commit(); err != nil {
		return err
	}
	return m.swap(m.load)
}
