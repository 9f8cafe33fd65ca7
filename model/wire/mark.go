package wire

// A mark takes the place of the time in the frames of a scope, and so in the Follow and the Cursor of a device that holds one.
// It has markBit, which no time has, and a digest of what the device then holds. Cursors are checked by their times, so the
// digest has only timedDigestBits, and the low bits of the time lie above it. Several nodes of release 0.4 gave marks with no time.
const (
	markBit         = 1 << 52
	timedDigestBits = 32
)

// IsMark reports whether the time of a frame is a mark.
func IsMark(time uint64) bool { return time&markBit != 0 }

// MakeMark returns the mark of a digest, at a change with a time.
func MakeMark(digest, time uint64, isTimed bool) uint64 {
	if isTimed {
		digest = time<<timedDigestBits | digest&(1<<timedDigestBits-1)
	}
	return markBit | digest&(markBit-1)
}

// MarkHas reports whether a mark is that of a digest, with or without a time.
func MarkHas(mark, digest uint64) bool {
	return mark == MakeMark(digest, mark>>timedDigestBits, true)
}

// IsSameTime reports whether what a device has kept with its cursor, a time or a mark with one, agrees with a time.
func IsSameTime(kept, time uint64) bool {
	return kept == time || kept == MakeMark(kept, time, true)
}

// AppendOnlyResult appends the unpacked results of a change of the server's own, from so many effects that are encoded already.
func AppendOnlyResult(b []byte, count int, effects []byte) []byte {
	return append(AppendUint(AppendString(AppendUint(b, 0), ""), count), effects...)
}
