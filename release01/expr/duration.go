package expr

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// maxDuration, about 285 years either way, is a round number just inside what int64 can hold.
const maxDuration = 9e9 * time.Second

// durationUnits has "ms" before "m", since the first that fits is taken.
var durationUnits = []struct {
	name string
	size time.Duration
}{
	{"ns", time.Nanosecond}, {"us", time.Microsecond}, {"ms", time.Millisecond},
	{"s", time.Second}, {"m", time.Minute}, {"h", time.Hour},
}

func checkDuration(d time.Duration) time.Duration {
	require(d >= -maxDuration && d <= maxDuration, errRange)
	return d
}

func addDurations(a, b time.Duration) time.Duration {
	total := a + b
	require((total > a) == (b > 0), errRange) // it did not wrap around
	return checkDuration(total)
}

// toDuration reads text such as "1h30m" or "-1.5s". time.ParseDuration would do, but it rounds
// fractions through a float, which a second implementation would have to imitate.
func toDuration(v any) time.Duration {
	text, ok := v.(string)
	if !ok {
		return as[time.Duration](v)
	}
	require(len(text) <= maxNumeral, errSyntax)
	rest, negative := strings.CutPrefix(text, "-")
	if !negative {
		rest = strings.TrimPrefix(rest, "+")
	}
	if rest == "0" {
		return 0
	}
	total, rest := cutDuration(rest)
	for rest != "" {
		var next time.Duration
		next, rest = cutDuration(rest)
		total = addDurations(total, next)
	}
	if negative {
		return -total
	}
	return total
}

// cutDuration reads one number and its unit from the start of text.
func cutDuration(text string) (d time.Duration, rest string) {
	whole, rest := cutDigits(text, len(text))
	fraction := ""
	if strings.HasPrefix(rest, ".") {
		fraction, rest = cutDigits(rest[1:], len(rest))
	}
	count, err := strconv.ParseInt("0"+whole, 10, 64)
	require(err == nil && whole+fraction != "", errSyntax)
	for _, unit := range durationUnits {
		if rest, ok := strings.CutPrefix(rest, unit.name); ok {
			require(count <= int64(maxDuration/unit.size), errRange)
			share := time.Duration(billionths(fraction))
			extra := share*(unit.size/time.Second) + share*(unit.size%time.Second)/time.Second
			return addDurations(time.Duration(count)*unit.size, extra), rest
		}
	}
	panic(errSyntax)
}

func formatDuration(d time.Duration) string {
	if d < 0 {
		return "-" + formatDuration(-d)
	}
	seconds := fmt.Sprintf("%d.%09d", int64(d/time.Second), int64(d%time.Second))
	return strings.TrimSuffix(strings.TrimRight(seconds, "0"), ".") + "s"
}
