package wire

import "cmp"

// A Segment is consecutive [Change] frames of one space, by any writers, packed together. A shard
// seals its logs into segments, and sends them as it stores them. Whoever receives one handles the
// frames inside as if they had come alone.
type Segment struct {
	Size   int // the sum of the frames' [UnpackedSize]
	Frames Packed
}

func (*Segment) kind() byte { return kindSegment }

func (f *Segment) append(b []byte) []byte {
	return appendChecksum(f.Frames.Append(AppendUint(b, f.Size)), len(b))
}

func (f *Segment) read(r *Reader) {
	checked, err := cutChecksum(r.Rest())
	inner := NewReader(checked)
	f.Size = int(inner.Uint32())
	if f.Frames.Read(&inner); err != nil || inner.failed {
		r.Fail()
	}
}

// UnpackedSize returns about how large a [Change] or a [Segment] would be with nothing in it packed.
// It unpacks nothing.
func UnpackedSize(frame string) (int, error) {
	var change Change
	if _, err := DecodeChange(frame, &change); err == nil {
		return len(frame) - change.Edits.PackedSize() + change.Edits.Size() - len(change.Results.Data) + change.Results.Size, nil
	}
	f, _, err := NextFrame(frame)
	if segment, ok := f.(*Segment); ok {
		return segment.Size, nil
	}
	return 0, cmp.Or(err, ErrMalformed)
}

// EachChange calls f with every change in frames, each of which is a [Change] or a [Segment]. It
// stops at the first error.
func EachChange(frames string, f func(*Change) error) error { return EachChangeIn(nil, frames, f) }

// EachChangeIn is EachChange for a caller who needs the changes only until it releases an arena.
func EachChangeIn(arena *Arena, frames string, f func(*Change) error) error {
	for frames != "" {
		frame, rest, err := NextFrame(frames)
		if segment, ok := frame.(*Segment); ok {
			err = segment.eachChange(arena, f)
		} else if change, ok := frame.(*Change); ok {
			err = f(change)
		} else if err == nil {
			err = ErrMalformed
		}
		if err != nil {
			return err
		}
		frames = rest
	}
	return nil
}

// EachChange unpacks the segment, and calls f with each of its changes. It stops at the first error.
func (f *Segment) EachChange(each func(*Change) error) error { return f.eachChange(nil, each) }

func (f *Segment) eachChange(arena *Arena, each func(*Change) error) error {
	frames, err := f.Frames.UnpackIn(arena, MaxUnpackedBytes)
	for frames != "" && err == nil {
		change := new(Change)
		if frames, err = DecodeChange(frames, change); err == nil {
			err = each(change)
		}
	}
	return err
}
