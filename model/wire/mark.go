package wire

// A mark takes the place of the time in the frames of a scope, and so in the Follow and the Cursor of a device that holds one.
// It has markBit, which no time has, and a digest of what the device then holds. A cluster with one replica checks cursors by their
// times, so there the digest has only loneDigestBits, and the low bits of the time lie above it.
const (
	markBit        = 1 << 52
	loneDigestBits = 32
)

// IsMark reports whether the time of a frame is a mark.
func IsMark(time uint64) bool { return time&markBit != 0 }

// MakeMark returns the mark of a digest, at a change with a time.
func MakeMark(digest, time uint64, isLone bool) uint64 {
	if isLone {
		digest = time<<loneDigestBits | digest&(1<<loneDigestBits-1)
	}
	return markBit | digest&(markBit-1)
}

// MarkHas reports whether a mark is that of a digest.
func MarkHas(mark, digest uint64, isLone bool) bool {
	return mark == MakeMark(digest, mark>>loneDigestBits, isLone)
}

// IsSameTime reports whether what a device of a cluster with one replica has kept with its cursor, a time or a mark, agrees with a time.
func IsSameTime(kept, time uint64) bool {
	return kept == time || kept == MakeMark(kept, time, true)
}

// AppendOnlyResult appends the unpacked results of a change of the server's own, from so many effects that are encoded already.
func AppendOnlyResult(b []byte, count int, effects []byte) []byte {
	return append(AppendUint(AppendString(AppendUint(b, 0), ""), count), effects...)
}
