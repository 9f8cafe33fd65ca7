package space

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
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
	addedFiles     = 32 << 10 // by one command
	announcedFiles = lens.MaxOps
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

// IsEmpty reports whether it has no file.
func (f *WaitingFiles) IsEmpty() bool { return len(f.Named)+len(f.Late)+len(f.Spared) == 0 }

func (f *WaitingFiles) append(b []byte) []byte {
	return wire.AppendList(wire.AppendList(wire.AppendList(b, f.Named, appendText), f.Late, appendText), f.Spared, appendText)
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

// offeredFiles returns the hashes for which the space has a row.
func (v *View) offeredFiles() map[string]bool {
	hashes, prefix := map[string]bool{}, v.fileKey(fileRowKey)
	for k := range v.reader.scan(prefix, nil) {
		hashes[string(k[len(prefix):])] = true
	}
	return hashes
}

// unheardOf returns some of the files that a redaction has found, and that an open erasure has yet to be given.
func (v *View) unheardOf(x *redaction, open *Erasure) (hashes []string) {
	for _, hash := range without(slices.Sorted(maps.Keys(x.files)), open.Files) {
		if _, waits := v.reader.get(v.waitingKey(open.Root).rest(hash)); waits {
			continue
		} else if hashes = append(hashes, hash); len(hashes) == addedFiles {
			break
		}
	}
	return hashes
}

// waitingFiles returns as many of the files that wait for an erasure as it has room for. Those of late edits belong
// to the erasure that has no root.
func (v *View) waitingFiles(open *Erasure) (f WaitingFiles) {
	room := announcedFiles - len(open.Files)
	if open.Position != 0 {
		room = 0
	}
	take := func(prefix key, mustWait func(hash string) bool) (hashes []string) {
		for k := range v.reader.scan(prefix, nil) {
			if mustWait(string(k[len(prefix):])) {
				continue
			} else if room--; room < 0 {
				f.Others = true
				break
			}
			hashes = append(hashes, string(k[len(prefix):]))
		}
		return hashes
	}
	if f.Named = take(v.waitingKey(open.Root), func(string) bool { return false }); open.Root != (wire.Key{}) {
		return f
	}
	late := take(v.erasureKey(erasureLateFile), v.awaitsAdmin)
	named := v.everNamed(late)
	for _, hash := range late {
		if named[hash] {
			f.Spared = append(f.Spared, hash)
		} else {
			f.Late = append(f.Late, hash)
		}
	}
	return f
}

// awaitsAdmin reports whether an admin has so lately offered a file that the edit which names it may yet come.
func (v *View) awaitsAdmin(hash string) bool {
	var row File
	v.reader.decode(v.fileKey(fileRowKey).rest(hash), row.read)
	return time.Since(time.UnixMilli(int64(row.Entrusted))).Abs() < v.reader.machine.store.config.EraseWithin/2
}

// everNamed says of each of some files whether the space names it now, or has done in its history.
func (v *View) everNamed(hashes []string) map[string]bool {
	if len(hashes) == 0 {
		return nil
	}
	named := make(map[string]bool, len(hashes))
	for _, hash := range hashes {
		named[hash] = false
	}
	note := func(hash string) {
		if noted, wanted := named[hash]; wanted && !noted {
			named[strings.Clone(hash)] = true
		}
	}
	search := func(encoded string) { schema.EachHash(encoded, note) }
	v.eachStoredValue(search)
	for change := range v.Log(v.floor) {
		for _, body := range change.Edits.Patched("").All { // as a trim does, it looks beneath patches
			search(body)
		}
	}
	for m := range v.mentions() {
		note(m.hash)
	}
	return named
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

// rootsOfWaitingFiles returns those of a space's erasures for which files wait.
func (r *Reader) rootsOfWaitingFiles(space spaceKeys) (roots []wire.Key) {
	for range r.scan(space.erasureKey(erasureLateFile), nil) {
		roots = append(roots, wire.Key{})
		break
	}
	prefix := space.erasureKey(erasureFile)
	for from := prefix; from != nil; {
		start := from
		from = nil
		for k := range r.scan(prefix, start) {
			roots = append(roots, wire.ReadKey(new(wire.NewReader(string(k[len(prefix):])))))
			from = space.waitingKey(roots[len(roots)-1]).end()
			break
		}
	}
	return roots
}
