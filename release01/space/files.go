package space

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A space keeps one row for each file that has been offered to it. The bytes are in the file store
// (package files), and the row is the only way to them, so a hash gives no access to another space's file.
//
// Each row has a generation, which is part of the name under which its bytes are stored. A file that is
// dropped and then uploaded again gets a new one, so a slow deletion can never remove the new bytes.

// What follows the space in a key of kindFile.
const (
	fileTotalsKey = "0" // -> fileTotals
	fileRowKey    = "1" // hash -> File
	fileTrashKey  = "2" // hash, generation -> nothing; these bytes are yet to be deleted from the store
)

// fileOverhead is the least that a file counts for against a quota, which bounds the number of rows.
const fileOverhead = 64 << 10

// FileQuotas limit the bytes of files. Zero is no limit. Like [Quotas], they travel in the command.
type FileQuotas struct {
	Space   uint64
	Subject uint64 // what one subject may upload to one shard in a day
}

// A File is the row of one file in one space.
type File struct {
	Hash       string
	Generation uint64 // 0 if there is no such row, or the file is erased and not [File.InTransit]
	Size       uint64 // the most that any upload has announced
	Offered    uint64 // when the row was made, in Unix milliseconds
	// IdleSince is one more than the shard's running time when a sweep first found that nothing names
	// the file. It is 0 while the file is in use.
	IdleSince uint64
	Erased    bool
	// Owed are the spaces that must be given a copy, because a record that names the file has moved there.
	Owed []string
	// Mover is the subject whose move or late edit made the row. Its daily quota pays for the copy.
	Mover string
	// Stored says that the store has had the whole file. So if it lacks the bytes now, it has lost them.
	Stored bool
	// Uploaders are the first few subjects that have offered it: see erase_files.go. An admin is none, since it uploads for others.
	Uploaders []string
	// Entrusted is when an admin or the cluster last offered it, in Unix milliseconds, or 0.
	Entrusted uint64
}

// keptUploaders is how many of those a row has.
const keptUploaders = 8

func appendText(s *string, b []byte) []byte { return wire.AppendString(b, *s) }
func readText(s *string, r *wire.Reader)    { *s = r.Text() }

func (f *File) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Generation), f.Size), f.Offered)
	b = wire.AppendList(wire.AppendBool(wire.AppendUint(b, f.IdleSince), f.Erased), f.Owed, appendText)
	b = wire.AppendList(wire.AppendBool(wire.AppendString(b, f.Mover), f.Stored), f.Uploaders, appendText)
	return wire.AppendUint(b, f.Entrusted)
}

func (f *File) read(r *wire.Reader) {
	f.Generation, f.Size, f.Offered, f.IdleSince, f.Erased = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Bool()
	f.Owed, f.Mover = wire.ReadList(r, readText), r.Text()
	if f.Stored = r.More() && r.Bool(); r.More() {
		f.Uploaders = wire.ReadList(r, readText)
	}
	if r.More() {
		f.Entrusted = r.Uint()
	}
}

// InTransit reports whether the space has erased the file, but has yet to give up its bytes, because it has owed
// another space a copy. It accepts an upload of them in order to make that copy, and serves them to nobody.
func (f *File) InTransit() bool { return f.Erased && f.Generation != 0 }

// debts counts the spaces that are owed a copy, and one more if its bytes must then be deleted.
func (f *File) debts() uint64 {
	if f.InTransit() {
		return uint64(len(f.Owed)) + 1
	}
	return uint64(len(f.Owed))
}

// cost is what the file counts for against quotas.
func (f *File) cost() uint64 {
	if f.Generation == 0 {
		return 0
	}
	return max(f.Size, fileOverhead)
}

type fileTotals struct {
	bytes uint64
	swept uint64 // the space's head at the last sweep
	debts uint64 // the sum of [File.debts]
}

func (t *fileTotals) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.bytes), t.swept), t.debts)
}
func (t *fileTotals) read(r *wire.Reader) { t.bytes, t.swept, t.debts = r.Uint(), r.Uint(), r.Uint() }

// A FileStep is what a [FileCommand] does to each of its files. Every step is safe to repeat.
type FileStep uint32

// The steps.
const (
	// ClaimFile makes room for an upload. It is refused as [SpaceFilesFull] or [SubjectFilesFull], and as
	// [FileErased] unless the command has Revive.
	ClaimFile FileStep = iota + 1
	// OweFile adds To to the spaces that are owed a copy, and SettleFile takes it away. OweFile puts an erased
	// file in transit.
	OweFile
	SettleFile
	// MarkUsed and MarkIdle record what a sweep has found.
	MarkUsed
	MarkIdle
	// DropFile puts in the trash a file that has been idle for the retention. EraseFile does so at once, and
	// leaves a row that refuses later uploads. Both are refused as [Outrun] unless the space is still at Head.
	DropFile
	EraseFile
	// ForgetTrash records that the bytes of a generation have been deleted.
	ForgetTrash
	// MarkSwept records that a sweep has read the log through Head. It takes no files.
	MarkSwept
	// ExpectFile is ClaimFile for a file that another space will forward. It puts an erased file in transit.
	ExpectFile
	// WithholdFile is EraseFile, except that a file which is owed to another space is left [File.InTransit].
	WithholdFile
	// MarkStored records that the store has the bytes of a generation. Nobody is told so before that.
	MarkStored
)

// A FileCommand changes the rows of some of a space's files. Its result is a [Result].
type FileCommand struct {
	Step  FileStep
	Space string
	// Files have their hashes. The generation and the size are those for a row that the step makes.
	Files []File

	Payer     string // the subject whose daily quota is charged, if any
	Time      uint64 // Unix milliseconds
	Quotas    FileQuotas
	Revive    bool
	To        string
	Head      uint64
	Retention uint64 // milliseconds
}

func (c *FileCommand) numbers() []*uint64 {
	return []*uint64{&c.Time, &c.Quotas.Space, &c.Quotas.Subject, &c.Head, &c.Retention}
}

func (c *FileCommand) read(r *wire.Reader) {
	c.Step, c.Space = FileStep(r.Uint32()), r.Text()
	c.Files = wire.ReadList(r, func(f *File, r *wire.Reader) {
		if f.Hash, f.Generation, f.Size = r.Text(), r.Uint(), r.Uint(); !schema.IsHash(f.Hash) {
			r.Fail()
		}
	})
	c.Payer, c.To, c.Revive = r.Text(), r.Text(), r.Bool()
	for _, n := range c.numbers() {
		*n = r.Uint()
	}
	if wire.CheckSpace(c.Space) != nil {
		r.Fail()
	}
}

func (s spaceKeys) fileKey(part string) key { return s.key(kindFile).rest(part) }

func (s spaceKeys) trashKey(f *File) key {
	return s.fileKey(fileTrashKey).rest(f.Hash).number(f.Generation)
}

// A fileChange is the work of one [FileCommand].
type fileChange struct {
	FileCommand
	spaceKeys
	machine *machine
	totals  fileTotals
	running uint64
}

func (m *machine) changeFiles(encoded []byte) (Result, error) {
	c := fileChange{machine: m}
	r := wire.NewReader(string(encoded))
	if c.FileCommand.read(&r); r.Done() != nil {
		return Result{}, r.Done()
	}
	c.spaceKeys = spaceKeys{m.shard, c.Space}
	refusal, err := c.admit()
	for i := 0; i < len(c.Files) && refusal == NotRefused && err == nil; i++ {
		refusal, err = c.apply(&c.Files[i])
	}
	if c.Step == MarkSwept && refusal == NotRefused && err == nil {
		c.totals.swept = c.Head
		m.remember(c.fileKey(fileTotalsKey), c.totals.append(nil))
	}
	return Result{Refusal: refusal}, err
}

// admit loads what every step needs, and says whether the command may go ahead.
func (c *fileChange) admit() (_ Refusal, err error) {
	m := c.machine
	if m.imported.unfinished {
		return Restoring, nil
	} else if m.bounds.reached(Frozen, c.Space) {
		return Moved, nil
	}
	var l ledger
	c.running, err = m.runningTime()
	err = errors.Join(err, m.recall(c.key(kindLedger), l.read), m.recall(c.fileKey(fileTotalsKey), c.totals.read))
	if err != nil || l.quarantined {
		return Quarantined, err
	}
	if c.Step == DropFile || c.Step == EraseFile || c.Step == WithholdFile {
		if space, err := m.state(c.Space, 0); err != nil || space.head != c.Head {
			return Outrun, err
		}
	}
	return NotRefused, nil
}

func (c *fileChange) apply(given *File) (Refusal, error) {
	m, k := c.machine, c.fileKey(fileRowKey).rest(given.Hash)
	row := File{Hash: given.Hash}
	if err := m.recall(k, row.read); err != nil {
		return NotRefused, err
	}
	before := row
	switch c.Step {
	case ClaimFile, OweFile, ExpectFile:
		if row.Erased = row.Erased && !c.Revive; row.Erased && c.Step == ClaimFile {
			return FileErased, nil
		} else if row.Generation == 0 {
			row = File{Hash: row.Hash, Generation: given.Generation, Offered: c.Time, Erased: row.Erased}
			if c.Step == ExpectFile {
				row.Mover = c.Payer
			}
		}
		row.Size, row.IdleSince = max(row.Size, given.Size), 0
		if c.Step == ClaimFile && c.Payer == "" {
			row.Entrusted = c.Time
		} else if c.Step == ClaimFile && len(row.Uploaders) < keptUploaders {
			row.Uploaders = union(row.Uploaders, []string{c.Payer})
		}
		if c.Step == OweFile && !slices.Contains(row.Owed, c.To) {
			row.Owed = append(row.Owed, c.To)
		}
		if refusal, err := c.charge(cmp.Or(c.Payer, row.Mover), row.cost()-before.cost()); refusal != NotRefused || err != nil {
			return refusal, err
		}
	case SettleFile:
		row.Owed = slices.DeleteFunc(row.Owed, func(to string) bool { return to == c.To })
	case MarkStored:
		row.Stored = row.Stored || row.Generation != 0 && row.Generation == given.Generation
	case MarkUsed:
		row.IdleSince = 0
	case MarkIdle:
		if row.IdleSince == 0 || row.IdleSince > c.running+1 {
			row.IdleSince = c.running + 1
		}
	case DropFile:
		if row.isDue(c.running, c.Retention) {
			row = File{}
		}
	case EraseFile, WithholdFile:
		if row.Erased = true; c.Step == EraseFile || len(row.Owed) == 0 {
			row = File{Erased: true}
		}
	case ForgetTrash:
		m.delete(c.trashKey(given))
	}

	if before.Generation != 0 && row.Generation == 0 {
		m.set(c.trashKey(&before), nil)
	}
	if row.Generation != 0 || row.Erased {
		m.remember(k, row.append(nil))
	} else {
		m.delete(k)
		m.rows.values.set(k.hash(), "")
	}
	c.totals.debts += row.debts() - min(before.debts(), c.totals.debts)
	c.totals.bytes = min(c.totals.bytes+row.cost()-min(before.cost(), c.totals.bytes), value.MaxSafeInt)
	m.remember(c.fileKey(fileTotalsKey), c.totals.append(nil))
	return NotRefused, nil
}

// isDue reports whether the file has been idle for a whole retention. The shard's time can lag by a tick.
func (f *File) isDue(running, retention uint64) bool {
	return f.IdleSince != 0 && len(f.Owed) == 0 && f.IdleSince+retention+retention/Milestones <= running
}

// charge counts more bytes against the quotas, unless they would not fit.
func (c *fileChange) charge(payer string, bytes uint64) (Refusal, error) {
	if bytes == 0 {
		return NotRefused, nil
	} else if c.totals.bytes+bytes > cmp.Or(c.Quotas.Space, value.MaxSafeInt) {
		return SpaceFilesFull, nil
	} else if payer == "" {
		return NotRefused, nil
	}
	standing, err := c.machine.standingOf(payer, c.Time)
	if standing.uploaded += bytes; err != nil || standing.uploaded > cmp.Or(c.Quotas.Subject, value.MaxSafeInt) {
		return SubjectFilesFull, err
	}
	c.machine.setStanding(payer, &standing)
	return NotRefused, nil
}
