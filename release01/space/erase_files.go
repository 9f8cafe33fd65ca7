package space

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An erasure can name any number of files, so each waits in a row of its own. An announcement takes a few thousand of
// them, and the erasure goes round again until none is left.
//
// A late edit to an erased record names files too, which its device will upload. But any writer can send such an edit,
// and name any file in it. So such a file is erased only if nothing else in the space's history names it, and everybody who has
// offered it has named it in such an edit: another's own edit may yet be on its way. An admin uploads for others too, so
// its own edit is awaited for only half of [Config.EraseWithin]. The file is announced only if it has been offered to the
// space: otherwise its device hears of the erasure when the upload is refused.
const (
	// lateFileBytes is what a file that a late edit names counts for against the quotas.
	lateFileBytes = opBytes + schema.HashDigits
)

// WaitingFiles are the next of the files that wait for an erasure to announce them.
type WaitingFiles struct {
	Named  []string // by the erased values
	Late   []string // by late edits alone
	Spared []string // by late edits, and by something else that the space holds
	Others bool     // more are waiting
}

func (f *WaitingFiles) read(r *wire.Reader) {
	f.Named, f.Late, f.Spared = wire.ReadList(r, readText), wire.ReadList(r, readText), wire.ReadList(r, readText)
	if slices.ContainsFunc(f.Late, func(hash string) bool { return !schema.IsHash(hash) }) {
		r.Fail()
	}
}

// waitingKey is followed by the hash of a file that the erasure of a root has yet to announce.
func (s spaceKeys) waitingKey(root wire.Key) key { return root.Append(s.erasureKey(erasureFile)) }

// eraseFiles has the files erased that a late edit named.
func (d *decision) eraseFiles(x *redaction) { d.eraseHashes(slices.Sorted(maps.Keys(x.files))) }

func (d *decision) eraseHashes(hashes []string) {
	for _, hash := range hashes {
		var subjects []string
		k := d.space.erasureKey(erasureLateFile).rest(hash)
		d.space.err = cmp.Or(d.space.err, d.recall(k, func(r *wire.Reader) { subjects = readSubjects(r) }))
		d.remember(k, wire.AppendList(nil, union(subjects[:min(len(subjects), 4*keptUploaders)], []string{d.writer.Subject}), appendText))
	}
	d.count(len(hashes) * lateFileBytes)
}

// readSubjects reads whose late edits have named a file.
func readSubjects(r *wire.Reader) []string {
	if !r.More() {
		return nil
	}
	return wire.ReadList(r, readText)
}

// takeFiles ends the wait of some files, and adds those that are to be announced to an open erasure.
func (s *state) takeFiles(open *Erasure, f *WaitingFiles) error {
	m, announced := s.machine, f.Named
	for _, hash := range f.Named {
		m.delete(s.waitingKey(open.Root).rest(hash))
	}
	for _, hash := range f.Spared {
		m.forget(s.erasureKey(erasureLateFile).rest(hash))
	}
	for _, hash := range f.Late {
		var row File
		var subjects []string
		k, late := s.fileKey(fileRowKey).rest(hash), s.erasureKey(erasureLateFile).rest(hash)
		if err := errors.Join(m.recall(k, row.read), m.recall(late, func(r *wire.Reader) { subjects = readSubjects(r) })); err != nil {
			return err
		}
		m.forget(late)
		if row.Uploaders = without(row.Uploaders, subjects); len(row.Uploaders) > 0 {
			m.remember(k, row.append(nil))
		} else if row.Generation != 0 {
			announced = append(announced, hash)
		} else {
			m.remember(k, (&File{Erased: true}).append(nil))
		}
	}
	open.Files = union(open.Files, announced)
	return nil
}
