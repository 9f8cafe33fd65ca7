package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A cellReader splits lines into cells. Package csv would not do: it knows no lines that end in CR alone, changes the line
// endings within a cell, and cannot go on from the line after a quote that is never closed.
type cellReader struct {
	*lineReader
	separator string
	// bare says that a quote is an ordinary character.
	bare bool
	// padded says that the spaces around a cell are there for looks.
	padded bool
}

// A tableRow is the cells of one row of a file.
type tableRow struct {
	line  int
	cells []string
	err   error
}

// width leaves out the empty cells at the end.
func (r tableRow) width() int {
	for i, text := range slices.Backward(r.cells) {
		if strings.TrimSpace(text) != "" {
			return i + 1
		}
	}
	return 0
}

// looksQuoted matches a cell that a spreadsheet may have put in quotes, or the first line of one.
var looksQuoted = regexp.MustCompile(`^"([^"]|"")+"?$|^""$`)

var errQuote = errors.New(`extraneous or missing " in quoted-field`)

// nextRow passes over rows whose cells are all empty.
func (r *cellReader) nextRow() (tableRow, bool) {
	for line, ok := r.next(); ok; line, ok = r.next() {
		if row := r.split(line); row.err != nil || row.width() > 0 {
			return row, true
		}
	}
	return tableRow{}, false
}

func (r *cellReader) split(line fileLine) tableRow {
	row, rest, taken := tableRow{line: line.number}, line.text, []fileLine{line}
	for more := true; more; {
		var text string
		if inside, quoted := strings.CutPrefix(r.unpad(rest), `"`); quoted && !r.bare {
			var closed bool
			var stray string
			text, rest, closed = r.readQuoted(inside, &taken)
			if stray, rest, more = strings.Cut(rest, r.separator); !closed || strings.TrimSpace(stray) != "" {
				r.again = append(taken[1:], r.again...) // or a quote that is never closed would take the next rows with it
				return tableRow{line: line.number, err: errQuote}
			}
		} else if text, rest, more = strings.Cut(rest, r.separator); r.padded {
			text = strings.Trim(text, " ")
		}
		if r.bare && row.err == nil && looksQuoted.MatchString(text) {
			row.err = fmt.Errorf("the quotes of %.60s may or may not be part of the cell: if they are not, give --format quoted-tsv", text)
		}
		row.cells = append(row.cells, text)
	}
	return row
}

func (r *cellReader) unpad(text string) string {
	if r.separator == " " {
		return text
	}
	return strings.TrimLeft(text, " ")
}

// readQuoted reads on from after an opening quote, and adds any more lines that it needs to taken.
func (r *cellReader) readQuoted(rest string, taken *[]fileLine) (text, after string, closed bool) {
	var cell strings.Builder
	for cell.Len() <= windowBytes {
		before, after, found := strings.Cut(rest, `"`)
		cell.WriteString(before)
		if found && !strings.HasPrefix(after, `"`) {
			return cell.String(), after, true
		} else if found {
			cell.WriteByte('"')
			rest = after[1:]
			continue
		}
		line, ok := r.next()
		if !ok {
			break
		}
		cell.WriteString((*taken)[len(*taken)-1].ending)
		*taken, rest = append(*taken, line), line.text
	}
	return "", "", false
}
