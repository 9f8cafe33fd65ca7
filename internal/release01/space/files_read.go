package space

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// filesAtOnce bounds the rows, or the spaces, in one answer.
const filesAtOnce = 16_384

// FileReads are the reads that package files needs every store to have.
var FileReads = []Runner{FindFile, SpacesWithFiles, ListFiles, ErasedTrash, NamedFiles}

// A FileQuestion names one file of a space.
type FileQuestion struct{ Space, Hash string }

// FindFile reads the row of a file.
var FindFile = Read[FileQuestion, File]{Name: "file", Run: func(r *Reader, q FileQuestion) (File, error) {
	v, f := r.Space(q.Space), File{Hash: q.Hash}
	if v.Quarantined() {
		return f, ErrQuarantined
	}
	r.decode(v.fileKey(fileRowKey).rest(q.Hash), f.read)
	return f, nil
}}

// A SpacesQuestion asks for the spaces after one, or only for those of them that owe another space a file or have trash.
type SpacesQuestion struct {
	After string
	Owing bool
}

// SpacesWithFiles reads some of the shard's spaces that have had files, in a fixed order.
var SpacesWithFiles = Read[SpacesQuestion, []string]{Name: "spaces with files", Run: func(r *Reader, q SpacesQuestion) (names []string, _ error) {
	prefix, after := shardKey(r.shard, kindFile), q.After
	for more := true; more && len(names) < filesAtOnce; {
		from := prefix
		if more = false; after != "" {
			from = spaceKeys{r.shard, after}.key(kindFile).end()
		}
		for k := range r.scan(prefix, from) {
			after, _, more = strings.Cut(string(k[len(prefix)+hashBytes:]), "\x00")
			break
		}
		var totals fileTotals
		if more && q.Owing {
			r.decode(spaceKeys{r.shard, after}.fileKey(fileTotalsKey), totals.read)
		}
		if more && !r.bounds.reached(Closed, after) && (!q.Owing || totals.debts > 0 || r.hasTrash(spaceKeys{r.shard, after})) {
			names = append(names, after)
		}
	}
	return names, nil
}}

func (r *Reader) hasTrash(space spaceKeys) bool {
	for range r.scan(space.fileKey(fileTrashKey), nil) {
		return true
	}
	return false
}

// ErasedTrash reads some of the trash whose hashes follow the one given, and whose files have been erased.
var ErasedTrash = Read[FileQuestion, []File]{Name: "erased trash", Run: func(r *Reader, q FileQuestion) (trash []File, _ error) {
	v := r.Space(q.Space)
	prefix := v.fileKey(fileTrashKey)
	from := prefix
	if q.Hash != "" {
		from = prefix.clone().rest(q.Hash).end()
	}
	for k := range r.scan(prefix, from) {
		f, row := File{Hash: string(k[len(prefix):][:schema.HashDigits]), Generation: k.lastNumber()}, File{}
		if len(trash) >= filesAtOnce && f.Hash != trash[len(trash)-1].Hash {
			break
		} else if r.decode(v.fileKey(fileRowKey).rest(f.Hash), row.read); row.Erased {
			trash = append(trash, f)
		}
	}
	return trash, nil
}}

// A FileList is a page of a space's files, and some of its trash.
type FileList struct {
	Files, Trash []File
	Swept        uint64 // the space's head at the last sweep
	Running      uint64 // the shard's time, in milliseconds
}

// Due reports whether one of the files has been idle for a retention of so many milliseconds.
func (l *FileList) Due(f *File, retention uint64) bool { return f.isDue(l.Running, retention) }

// ListFiles reads the rows whose hashes follow the one given.
var ListFiles = Read[FileQuestion, FileList]{Name: "files", Run: func(r *Reader, q FileQuestion) (list FileList, _ error) {
	v := r.Space(q.Space)
	var totals fileTotals
	r.decode(v.fileKey(fileTotalsKey), totals.read)
	r.decode(shardKey(r.shard, kindRunning), func(r *wire.Reader) { list.Running = r.Uint() })
	list.Swept = totals.swept
	rows, trash := v.fileKey(fileRowKey), v.fileKey(fileTrashKey)
	for k, stored := range r.scan(rows, rows.clone().rest(q.Hash).rest("\x00")) {
		f := File{Hash: string(k[len(rows):])}
		r.fail(decode(string(stored), f.read))
		if list.Files = append(list.Files, f); len(list.Files) == filesAtOnce {
			break
		}
	}
	for k := range r.scan(trash, nil) {
		f := File{Hash: string(k[len(trash):][:schema.HashDigits]), Generation: k.lastNumber()}
		if list.Trash = append(list.Trash, f); len(list.Trash) == filesAtOnce {
			break
		}
	}
	return list, nil
}}

// A NamingQuestion asks which of some hashes a space names.
type NamingQuestion struct {
	PaidFor
	Space  string
	Hashes []string
	// LogAfter is the position after which an edit in the log counts too, although it may have been overwritten.
	LogAfter uint64
	// LoggedBy, unless it is 0, is a time in Unix milliseconds. Any edit up to then counts too.
	LoggedBy uint64 `json:",omitempty"`
	// OnlyLog is for bringing an earlier answer, whose head was LogAfter, up to date.
	OnlyLog bool
}

// A Naming lists the hashes of the files that a space refers to, as of the end of its log.
type Naming struct {
	Named map[string]bool
	Head  uint64
}

// NamedFiles searches every cell of every version, in live and deleted records, and also the conflicts, the kept
// edits and the catalog, whose defaults and lenses can name a file. It reads bytes and calls no lens.
var NamedFiles = Read[NamingQuestion, Naming]{Name: "named files", Run: func(r *Reader, q NamingQuestion) (Naming, error) {
	v, named := r.Space(q.Space), map[string]bool{}
	wanted := make(map[string]string, len(q.Hashes))
	for _, hash := range q.Hashes {
		wanted[hash] = hash
	}
	search := func(data string) {
		schema.EachHash(data, func(found string) {
			if hash, ok := wanted[found]; ok {
				named[hash] = true
			}
		})
	}
	after := min(q.LogAfter, v.head)
	for change := range v.Log(after) {
		for i, body := range change.Edits.All {
			if change.Position+uint64(i) > after {
				search(body)
			}
		}
	}
	if q.OnlyLog && after >= v.floor {
		for kept := range v.KeptAfter(after) {
			search(kept.Body + kept.JSON)
		}
		return Naming{named, v.head}, nil
	}
	if q.LoggedBy != 0 {
		v.eachLoggedBy(q.LoggedBy, search)
	}
	catalog, err := json.Marshal(r.translator.Catalog().Entries())
	search(wire.Freeze(catalog))
	v.eachStoredValue(search)
	return Naming{named, v.head}, err
}}

// eachStoredValue gives f the encoding of every record, conflict, kept edit, and edit that is yet to be forwarded.
// It leaves out what has been erased, even if this replica has yet to redact it.
func (v *View) eachStoredValue(f func(encoded string)) {
	var scratch []byte
	x := v.pendingRedaction()
	conflict := func(c *lens.Conflict) {
		c.Before, c.Work = slices.Clone(c.Before), slices.Clone(c.Work)
		for i := range c.Work { // they may be the cache's
			c.Work[i].Sets = slices.Clone(c.Work[i].Sets)
		}
		if stays, _ := x.conflict(c); stays {
			scratch = wire.AppendConflict(c, scratch[:0])
			f(wire.Freeze(scratch))
		}
	}
	tail := v.wholeTail()
	for page := range v.pagesFrom(successor(wire.Key{})) {
		var own touches
		own, tail = tail.cut(page.Through)
		for _, record := range v.mergePage(v.unpack(page), own, conflict) {
			x.record(&record.Body)
			f(record.Body)
		}
	}
	for c := range v.storedConflicts(place{}, "") {
		conflict(&c)
	}
	for kept := range v.KeptAfter(0) {
		f(kept.Body + kept.JSON)
	}
	v.eachDelivered(f)
}

// eachDelivered gives f the body of each edit that is yet to be forwarded.
func (v *View) eachDelivered(f func(body string)) {
	for _, stored := range v.reader.scan(v.key(kindDelivery), nil) {
		var d Delivery
		v.reader.fail(decode(string(stored), d.read))
		d.eachValue(func(_, encoded string) { f(encoded) })
	}
}

// eachValue gives f the encoding of all that a delivery carries, with the space that it is for.
func (d *Delivery) eachValue(f func(to, encoded string)) {
	if d.Move != nil {
		f(d.Move.To, d.cargo)
	}
	for _, batch := range d.Batches {
		for _, run := range batch.Runs {
			for _, body := range run.Edits.All {
				f(run.Space, body)
			}
		}
	}
}

// Files returns the hashes of the files that a delivery names, by the space that they are for. bare has the other text
// that could be a hash. That names a file only if the space has one by that hash, as when a lens makes a reference of it.
func (d *Delivery) Files() (refs, bare map[string][]string) {
	refs, bare = map[string][]string{}, map[string][]string{}
	d.eachValue(func(to, encoded string) {
		if to == d.Name.Space {
			return
		}
		inRefs := map[string]bool{}
		for _, hash := range schema.HashesOfRefs(encoded) {
			refs[to], inRefs[hash] = append(refs[to], hash), true
		}
		schema.EachHash(encoded, func(hash string) {
			if !inRefs[hash] {
				bare[to] = append(bare[to], hash)
			}
		})
	})
	return refs, bare
}
