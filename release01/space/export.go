package space

import (
	"errors"
	"iter"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Records ranges over every record as of the head, in order of key. Each is the caller's to keep.
func (v *View) Records() iter.Seq2[wire.Key, *lens.Record] {
	return func(yield func(wire.Key, *lens.Record) bool) {
		var tail touches
		for _, frame := range v.entries(v.folded) {
			tail = v.appendTouches(tail, frame)
		}
		tail.sort()
		for page := range v.pagesFrom(successor(wire.Key{})) {
			var own touches
			own, tail = tail.cut(page.Through)
			for _, stored := range v.mergePage(v.unpack(page), own, nil) {
				record := new(lens.Record)
				if v.reader.fail(wire.DecodeRecord(stored.Body, record)); !yield(stored.Key, record) {
					return
				}
			}
		}
	}
}

// A Progress is how far one writer has got in a space.
type Progress struct {
	Writer
	Decided uint64
	// HasWritten says that it has an edit in the log.
	HasWritten bool
	// Digests are those of an HTTP writer's latest edits, in rows, by the first number of each.
	Digests map[uint64][]uint64
}

// Writers returns that of each writer that has sent its edits to the space itself.
func (v *View) Writers() (all []Progress) {
	prefix := v.key(kindWriter)
	for k, stored := range v.reader.scan(prefix, nil) {
		var p progress
		w, err := readWriter(string(k[len(prefix):]))
		if v.reader.fail(errors.Join(err, decode(string(stored), p.read))); p.forwarded {
			continue
		}
		digests := map[uint64][]uint64{}
		for _, row := range v.reader.scan(v.key(kindDigests).writer(w), nil) {
			v.reader.fail(decode(string(row), func(r *wire.Reader) {
				first := r.Uint()
				digests[first] = wire.ReadList(r, readDigest)
			}))
		}
		all = append(all, Progress{w, p.decided, p.through > 0, digests})
	}
	return all
}

// A Forgotten is what is left of a device's launches that have expired. Each of their edits had seen less of the log than Through,
// and was made no later than Made.
type Forgotten struct {
	Author, Subject string
	Through, Made   uint64
}

// Forgotten returns that of each device which has any.
func (v *View) Forgotten() (all []Forgotten) {
	prefix := v.key(kindForgotten)
	for k, stored := range v.reader.scan(prefix, nil) {
		var f forgotten
		r := wire.NewReader(string(k[len(prefix):]))
		v.reader.fail(decode(string(stored), f.read))
		all = append(all, Forgotten{r.Text(), r.Text(), f.through, f.made})
	}
	return all
}

// ErasedItems returns the hashes of the ids of the items that were erased with a record.
func (v *View) ErasedItems(root wire.Key) []string { return v.itemsErasedWith(root) }

// Via returns the space that has forwarded the edit, or "".
func (k *Kept) Via() string { return k.via }

// Announced returns the erasures that the space has announced, in order.
func (v *View) Announced() []Erasure { return v.erasuresIn(0, v.head) }

// Reserved returns the ids that erasures have reserved for ever.
func (v *View) Reserved() (records []wire.Key) {
	prefix := v.erasureKey(erasureID)
	for k := range v.reader.scan(prefix, nil) {
		if record := k.recordKey(len(prefix)); record.Table != 0 {
			records = append(records, record)
		}
	}
	return records
}

// FileRows returns the rows of the space's files, and the generations whose bytes are yet to be deleted.
func (v *View) FileRows() (rows, trash []File) {
	prefix := v.fileKey(fileRowKey)
	for k, stored := range v.reader.scan(prefix, nil) {
		rows = append(rows, File{Hash: string(k[len(prefix):])})
		v.reader.fail(decode(string(stored), rows[len(rows)-1].read))
	}
	for k := range v.reader.scan(v.fileKey(fileTrashKey), nil) {
		trash = append(trash, File{Hash: string(k[len(prefix) : len(k)-numberBytes]), Generation: k.lastNumber()})
	}
	return rows, trash
}

// A PendingErasure is one that is under way.
type PendingErasure struct {
	Erasure
	// Waiting has the files that it has yet to announce.
	Waiting []string
}

// OpenErasures returns those of the space. It also gives the files that late edits to erased records have named, with their subjects.
func (v *View) OpenErasures() (all []PendingErasure, lateFiles map[string][]string) {
	for _, stored := range v.reader.scan(v.erasureKey(erasureOpen), nil) {
		var e PendingErasure
		v.reader.fail(decode(string(stored), e.read))
		for k := range v.reader.scan(v.waitingKey(e.Root), nil) {
			e.Waiting = append(e.Waiting, string(k[len(k)-schema.HashDigits:]))
		}
		all = append(all, e)
	}
	lateFiles = map[string][]string{}
	for k, stored := range v.reader.scan(v.erasureKey(erasureLateFile), nil) {
		lateFiles[string(k[len(k)-schema.HashDigits:])] = readSubjects(new(wire.NewReader(string(stored))))
	}
	return all, lateFiles
}

// IsRetried reports whether a retry of the rejected edit with a ticket has applied one write of an op.
func (v *View) IsRetried(ticket uint64, op *lens.Op, set *lens.Set) bool {
	has := func(how byte) bool {
		_, found := v.reader.get(v.markKey((&decision{machine: v.reader.machine}).setMark(op, set, ticket, how)))
		return found
	}
	return set.Value.Check() == nil && set.Base.Check(set.Value) == nil && (has(markPlain) || has(markAnyBase) || set.Base != "" && has(markBased))
}

// Tickets returns, for each record, those of the rejected edits that have been retried on it.
//
// An edit that was only held leaves a mark with its ticket too. That is told apart by its digest, which names the device. A record that has
// moved may have brought such a mark of a device that is unknown here, so one mark alone does not count if it has ever had a held edit.
// A retry leaves only one if it has replaced one value, deleted or undeleted, and to do that again adds nothing.
func (v *View) Tickets() map[wire.Key][]uint64 {
	isHeld := map[uint64]bool{}
	for k := range v.reader.scan(v.key(kindWriter), nil) {
		w, err := readWriter(string(k[len(v.key(kindWriter)):]))
		v.reader.fail(err)
		isHeld[watchMark(wire.Key{}, w, markHeld, 0, 0).what] = true
	}
	for _, f := range v.Forgotten() {
		isHeld[watchMark(wire.Key{}, Writer{Subject: f.Subject, Author: f.Author}, markHeld, 0, 0).what] = true
	}
	counts, prefix := map[mark]int{}, v.key(kindRepeated)
	for k := range v.reader.scan(prefix, nil) {
		record := k.recordKey(len(prefix))
		if record.ID = new(wire.NewReader(record.ID)).Text(); !isHeld[k[:len(k)-numberBytes].lastNumber()] {
			counts[mark{record: record, ticket: k.lastNumber()}]++
		}
	}
	all := map[wire.Key][]uint64{}
	for k, count := range counts {
		if k.ticket != 0 && (count > 1 || counts[mark{record: k.record}] == 0 || v.identityOf(k.record) == 0) {
			all[k.record] = append(all[k.record], k.ticket)
		}
	}
	return all
}
