package expr

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// Bytes are their base 64 text, in an expression as in a field, so they need no kind of their own.

// ValidBytes reports whether text is base 64 in its one canonical form: the standard alphabet,
// with padding, with no line breaks, and with no stray bits in the last character.
func ValidBytes(text string) bool {
	body := strings.TrimSuffix(strings.TrimSuffix(text, "="), "=")
	last := 0
	for i := range len(body) {
		if last = strings.IndexByte(base64Alphabet, body[i]); last < 0 {
			return false
		}
	}
	return len(text)%4 == 0 && last%(1<<(2*(len(text)-len(body)))) == 0
}

const base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"

func decodeBytes(text string) []byte {
	require(ValidBytes(text), errSyntax)
	data, _ := base64.StdEncoding.DecodeString(text)
	return data
}

func encodeBytes(data []byte) string { return base64.StdEncoding.EncodeToString(data) }

func fromUTF8(text string) string {
	data := decodeBytes(text)
	require(utf8.Valid(data), errSyntax)
	return string(data)
}

func fromHex(text string) string {
	data, err := hex.DecodeString(text)
	require(err == nil, errSyntax)
	return encodeBytes(data)
}

// A packing is how one number is laid out in bytes, such as "u8" or "f16le".
type packing struct {
	kind      byte // 'u', 'i' or 'f'
	size      int  // in bytes
	bigEndian bool
}

var packingSizes = map[string]int{"u16": 2, "i16": 2, "u32": 4, "i32": 4, "f16": 2, "f32": 4, "f64": 8}

func parsePacking(name string) packing {
	if name == "u8" || name == "i8" {
		return packing{kind: name[0], size: 1}
	}
	require(len(name) == 5 && packingSizes[name[:3]] > 0 && (name[3:] == "le" || name[3:] == "be"), errSyntax)
	return packing{name[0], packingSizes[name[:3]], name[3:] == "be"}
}

func pack(numbers []any, name string) string {
	p := parsePacking(name)
	data := make([]byte, 0, len(numbers)*p.size)
	for _, number := range numbers {
		bits := p.bits(as[float64](number))
		for i := range p.size {
			data = append(data, byte(bits>>(8*i)))
		}
		if p.bigEndian {
			slices.Reverse(data[len(data)-p.size:])
		}
	}
	return encodeBytes(data)
}

func unpack(text, name string) []any {
	p, data := parsePacking(name), decodeBytes(text)
	require(len(data)%p.size == 0, errRange)
	numbers := make([]any, 0, len(data)/p.size)
	for chunk := range slices.Chunk(data, p.size) {
		if p.bigEndian {
			slices.Reverse(chunk)
		}
		var bits uint64
		for i, b := range chunk {
			bits |= uint64(b) << (8 * i)
		}
		x := p.number(bits)
		require(isFinite(x), errRange)
		numbers = append(numbers, x)
	}
	return numbers
}

// bits lays x out. It fails unless reading that back gives x or, for a float, a finite number.
func (p packing) bits(x float64) (bits uint64) {
	if x == 0 {
		return 0 // never -0
	}
	switch {
	case p.kind != 'f':
		bits = uint64(asInt(x)) & (1<<(8*p.size) - 1)
		require(p.number(bits) == x, errRange)
	case p.size == 2:
		bits = toHalf(x)
	case p.size == 4:
		require(math.Abs(x) <= math.MaxFloat32, errRange)
		bits = uint64(math.Float32bits(float32(x)))
	default:
		bits = math.Float64bits(x)
	}
	return bits
}

func (p packing) number(bits uint64) float64 {
	switch spare := 64 - 8*p.size; {
	case p.kind == 'u':
		return float64(bits)
	case p.kind == 'i':
		return float64(int64(bits<<spare) >> spare)
	case p.size == 2:
		return fromHalf(bits)
	case p.size == 4:
		return float64(math.Float32frombits(uint32(bits)))
	}
	return math.Float64frombits(bits)
}

// IEEE 754 half precision has a sign, 5 bits of exponent and 10 of fraction.
const (
	maxHalf      = 65504
	halfSign     = 1 << 15
	halfFraction = 1 << 10
)

// toHalf counts x in units of the last place, doubling the unit until the count fits.
func toHalf(x float64) (bits uint64) {
	require(math.Abs(x) <= maxHalf, errRange)
	if x < 0 {
		bits = halfSign
	}
	units := math.Ldexp(math.Abs(x), 24)
	for ; units >= 2*halfFraction; units /= 2 {
		bits += halfFraction
	}
	return bits + uint64(math.RoundToEven(units))
}

func fromHalf(bits uint64) float64 {
	exponent, units := int(bits%halfSign/halfFraction), float64(bits%halfFraction)
	if exponent > 0 {
		units = math.Ldexp(units+halfFraction, exponent-1)
	}
	x := math.Ldexp(units, -24)
	require(x <= maxHalf, errRange)
	if bits >= halfSign {
		return -x
	}
	return x
}
