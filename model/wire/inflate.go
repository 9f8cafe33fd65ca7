package wire

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// A run is inflated by its leader, by the leader's deputy and by a fold. The library's reader is a stream: it takes its input a byte at a
// time, and copies its output through a window. This one has both whole, and takes about half the time on a run. It accepts
// exactly the streams that the library does, since other nodes and devices must read whatever a leader has accepted.
// RFC 1951 is the format, and journal/a-backlogs-edit.md has the measurements.

const (
	maxCodeBits = 15
	// tableBits is the length of the longest code that is found by one look-up.
	tableBits = 10
	// A block has codes for at most so many literals and lengths, and distances. The fixed ones have two more of each, which are invalid.
	maxLiterals, maxDistances = 286, 30
	endOfBlock                = 256
)

// A meaning is what a code stands for. From the top it has 16 bits of value, 8 of kind, 4 that count its extra bits, and 4 of the code's length.
type meaning uint32

// The kinds of meaning. One of no kind is invalid.
const (
	isLiteral meaning = 1 << (8 + iota)
	isCopy            // a length or a distance
	isEnd
)

func (m meaning) codeBits() uint  { return uint(m & 15) }
func (m meaning) extraBits() uint { return uint(m >> 4 & 15) }
func (m meaning) value() int      { return int(m >> 16) }

// literalMeanings and distanceMeanings are those of each symbol.
var literalMeanings, distanceMeanings = func() (literals [maxLiterals + 2]meaning, distances [maxDistances + 2]meaning) {
	for i := range endOfBlock {
		literals[i] = isLiteral | meaning(i)<<16
	}
	ranges := func(into []meaning, first, alike int) {
		for i := range into {
			extra := max(i/alike-1, 0)
			into[i], first = isCopy|meaning(extra)<<4|meaning(first)<<16, first+1<<extra
		}
	}
	ranges(literals[endOfBlock+1:maxLiterals], 3, 4)
	ranges(distances[:maxDistances], 1, 2)
	literals[endOfBlock], literals[maxLiterals-1] = isEnd, isCopy|258<<16
	return literals, distances
}()

// A huffman is one prefix code.
type huffman struct {
	// table is indexed by the next bits under mask. It has 0 for the start of a longer code.
	table [1 << tableBits]meaning
	mask  uint64
	// counts has how many codes there are of each length, and sorted their meanings, in order of code.
	counts [maxCodeBits + 1]int
	sorted [maxLiterals + 2]meaning
}

// build makes the code in which each symbol has some length. It fails if that is not complete, unless it has no codes or one of one bit.
func (h *huffman) build(lengths []uint8, meanings []meaning) bool {
	h.counts = [maxCodeBits + 1]int{}
	for _, n := range lengths {
		h.counts[n&15]++
	}
	var next [maxCodeBits + 1]int
	used, unused, longest := 0, 1, 1
	for n := 1; n <= maxCodeBits; n++ {
		next[n], used, unused = used, used+h.counts[n], 2*unused-h.counts[n]
		if h.counts[n] > 0 {
			longest = n
		}
	}
	if unused != 0 && (used > 1 || longest > 1) {
		return false
	}
	for symbol, n := range lengths {
		if n != 0 {
			h.sorted[next[n&15]] = meanings[symbol] | meaning(n)
			next[n&15]++
		}
	}
	// The table doubles for each length, so that every code is written only once.
	width, code, rest := min(longest, tableBits), uint16(0), h.sorted[:]
	h.table[0], h.mask = 0, 1<<width-1
	for n := 1; n <= width; n++ {
		copy(h.table[1<<(n-1):], h.table[:1<<(n-1)])
		for _, m := range rest[:h.counts[n]] {
			h.table[bits.Reverse16(code)>>(16-n)] = m
			code++
		}
		code, rest = code<<1, rest[h.counts[n]:]
	}
	return true
}

// search returns the meaning of a code that is too long for the table, or 0.
func (h *huffman) search(next uint64) meaning {
	index, rest := 0, h.sorted[:]
	for _, count := range h.counts[1:] {
		if index, next = index<<1|int(next&1), next>>1; index < count {
			return rest[index]
		}
		index, rest = index-count, rest[count:]
	}
	return 0
}

// find returns the meaning of the code that some bits start with.
func (h *huffman) find(next uint64) meaning {
	if m := h.table[next&h.mask%(1<<tableBits)]; m != 0 {
		return m
	}
	return h.search(next)
}

var fixedLiterals, fixedDistances = func() (literals, distances *huffman) {
	literals, distances = new(huffman), new(huffman)
	var lengths []uint8
	for _, stretch := range [...]struct{ end, bits int }{{144, 8}, {256, 9}, {280, 7}, {288, 8}, {320, 5}} {
		for len(lengths) < stretch.end {
			lengths = append(lengths, uint8(stretch.bits))
		}
	}
	literals.build(lengths[:288], literalMeanings[:])
	distances.build(lengths[288:], distanceMeanings[:])
	return literals, distances
}()

// An inflater reads one stream.
type inflater struct {
	in []byte
	// at counts the bits that have been taken. It passes the end if the stream is cut short, and zeros are then read.
	at uint
	// out is filled up to done.
	out  []byte
	done int

	literals, distances huffman
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

// inflate fills out, and reports whether data held exactly that much and nothing after it, in at most so many blocks.
func inflate(out []byte, data string, maxBlocks int) bool {
	f := inflaters.Get().(*inflater)
	defer func() { f.in, f.out = nil, nil; inflaters.Put(f) }()
	f.in, f.at, f.out, f.done = bytesOf(data), 0, out, 0
	for isLast := false; !isLast; maxBlocks-- {
		if isLast = f.take(1) == 1; maxBlocks == 0 || !f.block() || f.bytesTaken() > len(data) {
			return false
		}
	}
	return f.done == len(out) && f.bytesTaken() == len(data)
}

func (f *inflater) bytesTaken() int { return int(f.at+7) / 8 }

// peekedBits is how many bits are surely valid in the result of [peek]. That is enough for a length and a distance.
const peekedBits = 57

// peek returns the bits from a place on.
func peek(in []byte, at uint) uint64 {
	if i := at / 8; i+8 <= uint(len(in)) {
		return binary.LittleEndian.Uint64(in[i:]) >> (at % 8)
	}
	return peekAtEnd(in, at)
}

func peekAtEnd(in []byte, at uint) uint64 {
	var last [8]byte
	copy(last[:], in[min(at/8, uint(len(in))):])
	return binary.LittleEndian.Uint64(last[:]) >> (at % 8)
}

func (f *inflater) take(count uint) int {
	next := peek(f.in, f.at)
	f.at += count
	return int(next & (1<<count - 1))
}

func (f *inflater) block() bool {
	const stored, fixed, dynamic = 0, 1, 2
	switch f.take(2) {
	case stored:
		return f.copyStored()
	case fixed:
		return f.decode(fixedLiterals, fixedDistances)
	case dynamic:
		return f.readCodes() && f.decode(&f.literals, &f.distances)
	}
	return false
}

func (f *inflater) copyStored() bool {
	f.at = uint(f.bytesTaken()) * 8
	size, complement := f.take(16), f.take(16)
	if size^complement != 0xffff || size > len(f.in)-f.bytesTaken() || size > len(f.out)-f.done {
		return false
	}
	f.done += copy(f.out[f.done:], f.in[f.bytesTaken():][:size])
	f.at += uint(size) * 8
	return true
}

// lengthOrder is that in which a block gives the lengths of the code in which its other codes' lengths are written.
var lengthOrder = [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// readCodes reads the head of a dynamic block.
func (f *inflater) readCodes() bool {
	literals, distances, listed := 257+f.take(5), 1+f.take(5), 4+f.take(4)
	var lengths [maxLiterals + maxDistances]uint8
	for _, symbol := range lengthOrder[:listed] {
		lengths[symbol] = uint8(f.take(3))
	}
	own := &f.distances // until the lengths have been read
	if literals > maxLiterals || distances > maxDistances || !own.build(lengths[:len(lengthOrder)], literalMeanings[:]) {
		return false
	}
	for i := 0; i < literals+distances; {
		m := own.find(peek(f.in, f.at))
		f.at += m.codeBits()
		length, times := uint8(0), 1
		switch symbol := m.value(); {
		case m == 0 || symbol == 16 && i == 0:
			return false
		case symbol < 16:
			length = uint8(symbol)
		case symbol == 16:
			length, times = lengths[i-1], 3+f.take(2)
		case symbol == 17:
			times = 3 + f.take(3)
		default:
			times = 11 + f.take(7)
		}
		if i+times > literals+distances {
			return false
		}
		for end := i + times; i < end; i++ {
			lengths[i] = length
		}
	}
	return f.literals.build(lengths[:literals], literalMeanings[:]) && f.distances.build(lengths[literals:][:distances], distanceMeanings[:])
}

// decode reads the rest of a block that has codes.
func (f *inflater) decode(literals, distances *huffman) bool {
	in, at, out, done := f.in, f.at, f.out, f.done
	for {
		next := peek(in, at)
		m := literals.find(next)
		if m&isLiteral != 0 {
			for end := at + peekedBits - maxCodeBits; m&isLiteral != 0 && at <= end; m = literals.table[next&literals.mask%(1<<tableBits)] {
				if uint(done) >= uint(len(out)) {
					return false
				}
				out[done] = byte(m.value())
				done, at, next = done+1, at+m.codeBits(), next>>m.codeBits()
			}
			continue
		} else if m&isCopy == 0 {
			f.at, f.done = at+m.codeBits(), done
			return m&isEnd != 0
		}
		next >>= m.codeBits()
		length := m.value() + int(next&(1<<m.extraBits()-1))
		next >>= m.extraBits()
		d := distances.find(next)
		from := done - d.value() - int(next>>d.codeBits()&(1<<d.extraBits()-1))
		if d&isCopy == 0 || from < 0 || length > len(out)-done {
			return false
		}
		at += m.codeBits() + m.extraBits() + d.codeBits() + d.extraBits()
		if length <= 16 && done-from >= length && len(out)-done >= 16 { // what it copies too much is overwritten later
			*(*[16]byte)(out[done:]) = [16]byte(out[from:])
			done += length
			continue
		}
		for end := done + length; done < end; {
			done += copy(out[done:end], out[from:done])
		}
	}
}
