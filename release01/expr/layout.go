package expr

import (
	"fmt"
	"iter"
	"strings"
	"time"
)

var (
	monthNames = strings.Fields("January February March April May June July August September " +
		"October November December")
	dayNames  = strings.Fields("Sunday Monday Tuesday Wednesday Thursday Friday Saturday")
	halfNames = []string{"AM", "PM"}
)

// pivotYear is the first year that two digits can mean, as in POSIX.
const pivotYear = 1969

// directive is one piece of a layout: literal text, or % and a letter, as in strftime.
type directive struct {
	literal  string
	letter   byte // zero for literal text
	unpadded bool // written with a dash, as in %-d
}

func directives(layout string) iter.Seq[directive] {
	return func(yield func(directive) bool) {
		for {
			literal, rest, found := strings.Cut(layout, "%")
			if !yield(directive{literal: literal}) || !found {
				return
			}
			rest, unpadded := strings.CutPrefix(rest, "-")
			require(rest != "" && rest[0] != 0, errSyntax)
			next := directive{letter: rest[0], unpadded: unpadded}
			if next.letter == '%' {
				next = directive{literal: "%"}
			}
			if !yield(next) {
				return
			}
			layout = rest[1:]
		}
	}
}

func formatTime(_ *run, args []any) any {
	t := inZone(as[time.Time](args[0]), zoneAt(args, 2))
	var out strings.Builder
	for d := range directives(as[string](args[1])) {
		out.WriteString(d.format(t))
	}
	return out.String()
}

// goLayouts spells the directives that package time writes in just the same way.
var goLayouts = map[byte]string{
	'Y': "2006", 'y': "06", 'm': "01", 'd': "02", 'H': "15", 'I': "03", 'M': "04", 'S': "05",
	'p': "PM", 'b': "Jan", 'B': "January", 'a': "Mon", 'A': "Monday", 'z': "-0700",
}

func (d directive) format(t time.Time) string {
	switch d.letter {
	case 0:
		return d.literal
	case 'L':
		return fmt.Sprintf("%03d", t.Nanosecond()/1e6)
	}
	layout, ok := goLayouts[d.letter]
	require(ok, errSyntax)
	text := t.Format(layout)
	if d.unpadded && len(text) == 2 {
		return strings.TrimPrefix(text, "0")
	}
	return text
}

// timeReader consumes text, directive by directive.
type timeReader struct {
	civil
	rest       string
	twelveHour bool
	afternoon  bool
}

func parseTime(_ *run, args []any) any {
	reader := timeReader{
		civil: civil{year: 1970, month: 1, day: 1, zone: zoneAt(args, 2)},
		rest:  as[string](args[0]),
	}
	for d := range directives(as[string](args[1])) {
		reader.read(d)
	}
	require(reader.rest == "", errSyntax)
	if reader.twelveHour {
		require(reader.hour >= 1 && reader.hour <= 12, errRange)
		reader.hour %= 12
		if reader.afternoon {
			reader.hour += 12
		}
	}
	return reader.instant()
}

func (t *timeReader) read(d directive) {
	switch d.letter {
	case 0:
		require(t.skip(d.literal), errSyntax)
	case 'Y':
		t.year = decimal(t.digits(4, 4))
	case 'y':
		t.year = pivotYear + (decimal(t.digits(2, 2))+100-pivotYear%100)%100
	case 'm':
		t.month = decimal(t.digits(1, 2))
	case 'd':
		t.day = decimal(t.digits(1, 2))
	case 'H', 'I':
		t.hour, t.twelveHour = decimal(t.digits(1, 2)), d.letter == 'I'
	case 'M':
		t.minute = decimal(t.digits(1, 2))
	case 'S':
		t.second = decimal(t.digits(1, 2))
	case 'L':
		t.nanos = billionths(t.digits(1, 9))
	case 'p':
		t.afternoon = t.name(halfNames, false) == 1
	case 'b', 'B':
		t.month = t.name(monthNames, d.letter == 'b') + 1
	case 'a', 'A':
		t.name(dayNames, d.letter == 'a')
	case 'z':
		t.readZone()
	default:
		panic(errSyntax)
	}
}

func (t *timeReader) skip(literal string) (found bool) {
	t.rest, found = strings.CutPrefix(t.rest, literal)
	return found
}

func (t *timeReader) digits(least, most int) (digits string) {
	digits, t.rest = cutDigits(t.rest, most)
	require(len(digits) >= least, errSyntax)
	return digits
}

// name reads one of names, or its first three letters if short, ignoring ASCII case.
func (t *timeReader) name(names []string, short bool) int {
	for i, name := range names {
		if short {
			name = name[:3]
		}
		if len(t.rest) >= len(name) && lowerASCII(t.rest[:len(name)]) == lowerASCII(name) {
			t.rest = t.rest[len(name):]
			return i
		}
	}
	panic(errSyntax)
}

func (t *timeReader) readZone() {
	if t.skip("Z") {
		t.zone = 0
		return
	}
	sign := t.rest[:min(1, len(t.rest))]
	t.skip(sign)
	hours := t.digits(2, 2)
	t.skip(":")
	t.zone = zoneAt([]any{sign + hours + ":" + t.digits(2, 2)}, 0)
}
