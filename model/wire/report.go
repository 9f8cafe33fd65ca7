package wire

// A Tally is some work that a device holds.
type Tally struct {
	Count uint32
	Age   uint32 // of the oldest, in seconds. An age is right even on a clock that is set wrong.
}

// Report tells operators how a device stands. It decides nothing, and has no answer.
type Report struct {
	// Synced says that the user's edits all have verdicts, and that the feeds have caught up.
	Synced bool
	// Took is how many milliseconds it took from dialling to being synced. Only one report of a connection has it.
	Took uint32
	// These are the user's edits with no verdict, rejected edits, and files that the server lacks.
	Pending, Rejected, Files Tally
	// These belong to the device's other users, and wait until those sign in.
	OthersPending, OthersFiles Tally
}

// Tallies returns the report's tallies, in the order of their encoding.
func (f *Report) Tallies() [5]*Tally {
	return [...]*Tally{&f.Pending, &f.Rejected, &f.Files, &f.OthersPending, &f.OthersFiles}
}

func (*Report) kind() byte               { return kindReport }
func (f *Report) append(b []byte) []byte { return f.Append(b) }
func (f *Report) read(r *Reader)         { f.Read(r) }

// Append appends the report's fields.
func (f *Report) Append(b []byte) []byte {
	b = AppendUint(AppendBool(b, f.Synced), f.Took)
	for _, t := range f.Tallies() {
		b = AppendUint(AppendUint(b, t.Count), t.Age)
	}
	return b
}

// Read reads what Append wrote.
func (f *Report) Read(r *Reader) {
	f.Synced, f.Took = r.Bool(), r.Uint32()
	for _, t := range f.Tallies() {
		t.Count, t.Age = r.Uint32(), r.Uint32()
	}
}
