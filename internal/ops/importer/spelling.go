package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/width"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A convention is the two ways in which the same text can spell a number, or a date.
type convention struct {
	// ways are the values of the flag that chooses.
	ways [2]string
	flag string
	// read returns the plain spelling of a text that is written in one way, or "" if it cannot be.
	read func(text, way string) string
}

var (
	decimalMarks = &convention{[2]string{"point", "comma"}, "--decimal", readNumber}
	dateOrders   = &convention{[2]string{"dmy", "mdy"}, "--date-order", readDate}
)

func conventionOf(kind schema.Kind) *convention {
	switch kind {
	case schema.Int, schema.Number, schema.Decimal:
		return decimalMarks
	case schema.Date, schema.Timestamp:
		return dateOrders
	}
	return nil
}

// readings returns what a text means in each way.
func (c *convention) readings(text string) [2]string {
	return [2]string{c.read(text, c.ways[0]), c.read(text, c.ways[1])}
}

func (c *convention) advice() string {
	return fmt.Sprintf("give %s %s or %[1]s %[3]s", c.flag, c.ways[0], c.ways[1])
}

func (c *convention) doubt(text string) error {
	both := c.readings(text)
	return fmt.Errorf("%.60q may be %s or %s: %s", text, both[0], both[1], c.advice())
}

var (
	numeralSigns = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019", " ", "'", " ")
	// A numeral has a sign, digits that may be in groups, a fraction and an exponent. In India, groups before the last have two digits.
	numerals = map[string]*regexp.Regexp{
		"point": regexp.MustCompile(`^([-+]?)(\d*|[1-9]\d{0,2}(?:[, ]\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.(\d*))?([eE][-+]?\d+)?$`),
		"comma": regexp.MustCompile(`^([-+]?)(\d*|[1-9]\d{0,2}(?:[. ]\d{3})+)(?:,(\d+))?([eE][-+]?\d+)?$`),
	}
	// Accounts write -12 as (12) or 12-.
	accountsNegative = regexp.MustCompile(`^\(([\d., ]+)\)$|^([\d., ]+)-$`)
	groupMarks       = strings.NewReplacer(",", "", ".", "", " ", "")
)

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

func readNumber(text, mark string) string {
	// Most numbers are plain, and the patterns are slow.
	if whole, fraction, hasPoint := strings.Cut(text, "."); isDigits(whole) && (whole[0] != '0' || whole == "0") {
		if !hasPoint || isDigits(fraction) && mark == "point" {
			return text
		} else if isDigits(fraction) && len(fraction) != 3 {
			return ""
		}
	}
	parts := numerals[mark].FindStringSubmatch(accountsNegative.ReplaceAllString(numeralSigns.Replace(width.Fold.String(text)), "-$1$2"))
	if parts == nil || parts[2]+parts[3] == "" {
		return ""
	}
	whole := cmp.Or(strings.TrimLeft(groupMarks.Replace(parts[2]), "0"), "0")
	return strings.TrimPrefix(parts[1], "+") + strings.TrimSuffix(whole+"."+parts[3], ".") + parts[4]
}

var (
	// A moment is a day, and perhaps a time with its fraction, its half of the day and its zone.
	moment = regexp.MustCompile(`(?i)^(.+?)(?:(?:T|,? +)(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?[ \x{202f}]*(AM|PM)? *(Z|UTC|GMT)?(?:([-+]\d\d)(?::?(\d\d))?)?)?$`)
	// A day of numbers has its year first or last.
	numberedDay = regexp.MustCompile(`^(\d\d?)[-/.] ?(\d\d?)[-/.] ?(\d{4})$`)
	dayLayouts  = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006",
		"Jan 2 2006", "January 2 2006", "Mon, 2 Jan 2006", "Monday, January 2, 2006", "Monday, 2 January 2006",
	}
)

// readDate returns a date, or a date and a time in the form of RFC 3339, with no zone if the text has none.
func readDate(text, order string) string {
	if expr.ValidDate(text) || expr.ValidTimestamp(text) {
		return text
	} else if plain := strings.Replace(text, " ", "T", 1); len(text) == len(time.DateTime) && expr.ValidTimestamp(plain+"Z") {
		return plain // as databases write it
	}
	parts := moment.FindStringSubmatch(text)
	if parts == nil {
		return ""
	}
	day := readDay(parts[1], order)
	if day == "" || parts[2] == "" {
		return day
	}
	hour, _ := strconv.Atoi(parts[2])
	if half := strings.ToUpper(parts[6]); half != "" && (hour < 1 || hour > 12) {
		return ""
	} else if half == "AM" {
		hour %= 12
	} else if half == "PM" {
		hour = hour%12 + 12
	}
	text = fmt.Sprintf("%sT%02d:%s:%s%s", day, hour, parts[3], cmp.Or(parts[4], "00"), strings.TrimRight("."+parts[5], ".0"))
	if offset := parts[8] + ":" + cmp.Or(parts[9], "00"); parts[8] != "" && offset != "+00:00" {
		return text + offset
	} else if parts[7]+parts[8] != "" {
		return text + "Z"
	}
	return text
}

func readDay(text, order string) string {
	if parts := numberedDay.FindStringSubmatch(text); parts != nil && order == "dmy" {
		text = parts[3] + "-" + parts[2] + "-" + parts[1]
	} else if parts != nil {
		text = parts[3] + "-" + parts[1] + "-" + parts[2]
	}
	for _, layout := range dayLayouts {
		if day, err := time.Parse(layout, text); err == nil {
			return day.Format(time.DateOnly)
		}
	}
	return ""
}

// withZone makes a timestamp of what readDate returned. A day alone is its midnight.
func withZone(text string, zone *time.Location) (string, error) {
	const clock = "2006-01-02T15:04:05"
	if len(text) == len(time.DateOnly) {
		text += "T00:00:00"
	}
	if strings.ContainsAny(text[len(clock):], "Z+-") {
		return text, nil
	} else if zone == nil {
		return "", fmt.Errorf("%s names no time zone: give --time-zone, such as UTC or Europe/London", text)
	}
	t, err := time.ParseInLocation(clock, text[:len(clock)], zone)
	if err != nil {
		return text, nil // for validation to refuse
	}
	shows := func(t time.Time) bool { return t.Format(clock) == text[:len(clock)] }
	if !shows(t) || shows(t.Add(time.Hour)) || shows(t.Add(-time.Hour)) {
		return "", fmt.Errorf("the clocks of %s skip or repeat %s: write its offset", zone, text)
	}
	return text + t.Format("Z07:00"), nil
}
