package expr

import (
	"strings"
	"time"
)

// Timestamps lie in the years 1 to 9999, both in UTC and at their own offset.
const (
	firstSecond = -62135596800
	lastSecond  = 253402300799
)

// ValidTimestamp reports whether text is an RFC 3339 timestamp, such as 2026-03-01T09:30:00Z or
// 2026-03-01T10:30:00.25+01:00. It wants T and Z in upper case, a day that exists and no leap
// second. It does not allocate.
func ValidTimestamp(text string) bool {
	c, ok := scanTimestamp(text)
	return ok && c.valid()
}

// ValidDate reports whether text is a day that exists, such as "2027-02-28".
func ValidDate(text string) bool {
	const midnight = "T00:00:00Z"
	var buffer [len(time.DateOnly + midnight)]byte
	return len(text) == len(time.DateOnly) && ValidTimestamp(string(append(append(buffer[:0], text...), midnight...)))
}

// civil is a reading of a calendar and a clock, which may not exist.
type civil struct {
	year, month, day, hour, minute, second, nanos int
	zone                                          int // seconds east of UTC
}

func (c civil) local() time.Time {
	return time.Date(c.year, time.Month(c.month), c.day, c.hour, c.minute, c.second, c.nanos, time.UTC)
}

func (c civil) valid() bool {
	local := c.local()
	return c.month >= 1 && c.month <= 12 && local.Day() == c.day &&
		c.hour < 24 && c.minute < 60 && c.second < 60 &&
		inYears(local.Unix()) && inYears(local.Unix()-int64(c.zone))
}

func (c civil) instant() time.Time {
	require(c.valid(), errRange)
	return inZone(c.local().Add(-time.Duration(c.zone)*time.Second), c.zone)
}

func inYears(second int64) bool {
	return second >= firstSecond && second <= lastSecond
}

// inZone returns t at an offset from UTC, or fails if it is out of range.
func inZone(t time.Time, zone int) time.Time {
	require(inYears(t.Unix()) && inYears(t.Unix()+int64(zone)), errRange)
	if zone == 0 {
		return t.UTC()
	}
	return t.In(time.FixedZone("", zone))
}

// fits reports whether text starts in the given form, in which 0 stands for any digit.
func fits(text, form string) bool {
	if len(text) < len(form) {
		return false
	}
	for i := range len(form) {
		if text[i] != form[i] && (form[i] != '0' || !isDigit(text[i])) {
			return false
		}
	}
	return true
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

// cutDigits splits text after its leading digits, taking no more than most.
func cutDigits(text string, most int) (digits, rest string) {
	n := 0
	for n < len(text) && n < most && isDigit(text[n]) {
		n++
	}
	return text[:n], text[n:]
}

func decimal(digits string) int {
	n := 0
	for i := range len(digits) {
		n = n*10 + int(digits[i]-'0')
	}
	return n
}

// billionths reads the digits after a decimal point, dropping those after the ninth.
func billionths(digits string) int {
	n := decimal(digits[:min(len(digits), 9)])
	for i := len(digits); i < 9; i++ {
		n *= 10
	}
	return n
}

func scanTimestamp(text string) (c civil, ok bool) {
	const form = "0000-00-00T00:00:00"
	if !fits(text, form) {
		return c, false
	}
	c.year, c.month, c.day = decimal(text[:4]), decimal(text[5:7]), decimal(text[8:10])
	c.hour, c.minute, c.second = decimal(text[11:13]), decimal(text[14:16]), decimal(text[17:19])
	rest := text[len(form):]
	if fits(rest, ".0") {
		var fraction string
		fraction, rest = cutDigits(rest[1:], len(rest))
		c.nanos = billionths(fraction)
	}
	c.zone, ok = scanZone(rest)
	return c, ok
}

// scanZone reads Z, +HH:MM or -HH:MM as seconds east of UTC.
func scanZone(text string) (zone int, ok bool) {
	if len(text) != len("+00:00") || !(fits(text, "+00:00") || fits(text, "-00:00")) {
		return 0, text == "Z"
	}
	hours, minutes := decimal(text[1:3]), decimal(text[4:])
	zone = hours*3600 + minutes*60
	if strings.HasPrefix(text, "-") {
		zone = -zone
	}
	return zone, hours < 24 && minutes < 60
}

// zoneAt reads the optional zone at args[i]. Named zones are left out: their rules change, and
// each device has its own copy of them.
func zoneAt(args []any, i int) int {
	if i >= len(args) || args[i] == "UTC" {
		return 0
	}
	zone, ok := scanZone(as[string](args[i]))
	require(ok, errSyntax)
	return zone
}

func toTimestamp(v any) time.Time {
	switch typed := v.(type) {
	case string:
		c, ok := scanTimestamp(typed)
		require(ok, errSyntax)
		return c.instant()
	case float64:
		return inZone(time.Unix(asInt(v), 0), 0)
	}
	return as[time.Time](v)
}

// toTimestamps reads an input that is declared as a timestamp or an array of them.
func toTimestamps(v any) any {
	switch v := v.(type) {
	case nil:
		return nil
	case []any:
		return MapItems(v, toTimestamps)
	}
	return toTimestamp(v)
}

func shift(t time.Time, by time.Duration) time.Time {
	_, zone := t.Zone()
	return inZone(t.Add(by), zone)
}

// part makes a function that gives one field of a timestamp or, if unit is not zero, the whole
// number of units in a duration.
func part(unit time.Duration, field func(time.Time) int) function {
	return function{arity{1, 2}, func(_ *run, args []any) any {
		if d, ok := args[0].(time.Duration); ok && unit != 0 && len(args) == 1 {
			return float64(d / unit)
		}
		return float64(field(as[time.Time](args[0]).UTC().Add(time.Duration(zoneAt(args, 1)) * time.Second)))
	}}
}
