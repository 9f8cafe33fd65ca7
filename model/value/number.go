package value

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// SignificantDigits returns the digits of a decimal number, without its sign, point, exponent and outer zeros.
func SignificantDigits(number string) string {
	digits, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(digits, ".", "", 1), "+-0")
}

// IsTooLong reports whether a decimal number is beyond [MaxSafeInt], and would read back with other digits. Such a
// number is often an id, which rounding would make another's.
func IsTooLong(number string) bool {
	n, err := strconv.ParseFloat(number, 64)
	if err != nil || math.Abs(n) <= MaxSafeInt {
		return false
	}
	given := SignificantDigits(number)
	printedAs := func(decimals int) bool { return given == SignificantDigits(strconv.FormatFloat(n, 'e', decimals, 64)) }
	// Programs print a large float with an exponent, and some with more digits than it needs.
	return !printedAs(-1) && !(strings.ContainsAny(number, "eE") && len(given) <= FloatDigits && printedAs(len(given)-1))
}

// FloatDigits is how many digits a program may print of a float64, although fewer would do.
const FloatDigits = 17

// CheckNumbers returns an error if valid JSON has a number for which [IsTooLong] holds.
func CheckNumbers(data []byte) error {
	if number := FindTooLong(data); number != "" {
		return fmt.Errorf("%s has more digits than a number can keep, so give it as a string", number)
	}
	return nil
}

// appendInteger refuses one that would be rounded.
func appendInteger(b []byte, n int64) ([]byte, error) {
	if n > MaxSafeInt || n < -MaxSafeInt {
		if err := CheckNumbers(strconv.AppendInt(nil, n, 10)); err != nil {
			return nil, err
		}
	}
	return appendNumber(b, float64(n))
}

// FindTooLong returns the first number in valid JSON for which [IsTooLong] holds, or "".
func FindTooLong(data []byte) string {
	for i, inString := 0, false; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			inString = !inString
		case c == '\\':
			i++
		case !inString && '0' <= c && c <= '9':
			start := i
			for i+1 < len(data) && strings.IndexByte("0123456789.eE+-", data[i+1]) >= 0 {
				i++
			}
			const alwaysExact = 15 // digits
			if number := data[start : i+1]; len(number) > alwaysExact && IsTooLong(string(number)) {
				return string(number)
			}
		}
	}
	return ""
}
