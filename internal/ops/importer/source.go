package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Source is rows to import.
type Source struct {
	// read yields the rows from the first. Its error ends them; what is wrong with a single row is in that row.
	// isColumn, unless it is nil, says which headings to expect.
	read func(isColumn func(string) bool, yield func(Row) bool) error
	// once says that the source is not read ahead of the import.
	once bool
	// hasOwnNulls says that no word stands for a null unless a flag names it, and hasCells that every value is a cell.
	hasOwnNulls, hasCells bool
}

// A Row is one line of a file, or one row of a query.
type Row struct {
	Line int
	// Values has what JSON can hold, with numbers as [encoding/json.Number], or else a cell.
	Values map[string]any
	Err    error
	// Columns are those of the whole source, if it has a header. The same slice is in every row.
	Columns []Column
	// Progress is how much of the source has been read, from 0 to 1.
	Progress float64

	// isApart says that an empty row comes before it.
	isApart bool
	// titles is how many rows are above the header.
	titles int
	// commaIsCommon says that the file's separator is one that goes with decimal commas.
	commaIsCommon bool
	// isBare says that the file has no quoting, so it could only hold a line break as an escape.
	isBare bool
}

// has reports whether a row has a value or a null in a column. An empty cell is neither.
func (row Row) has(column string) bool {
	_, has := row.Values[column]
	return has
}

// A Column has a kind if the source knows it.
type Column struct {
	Name string
	Kind schema.Kind
	// unheaded says that the column has no heading, and so is named by its place: #1, #2 and so on.
	unheaded bool
}

// A cell is text from a CSV file, whose type is for its field to say.
type cell string

// A File is text that can be read several times.
type File struct {
	*io.SectionReader
	// Encoding is that of a file with no byte-order mark. The default is UTF-8.
	Encoding encoding.Encoding
	file     *os.File
}

// Open opens a file. It first copies one that can be read only once, such as a pipe.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	} else if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return &File{SectionReader: io.NewSectionReader(file, 0, info.Size()), file: file}, nil
	}
	defer file.Close()
	copied, err := os.CreateTemp("", "shapeshift-import-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(copied.Name()) // it lasts while it is open
	size, err := io.Copy(copied, file)
	if err != nil {
		return nil, errors.Join(err, copied.Close())
	}
	return &File{SectionReader: io.NewSectionReader(copied, 0, size), file: copied}, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

const byteOrderMark = "\ufeff"

// A fileLine has its ending apart from its text.
type fileLine struct {
	text, ending string
	number       int
}

// A lineReader reads lines that end in LF, CR LF or CR.
type lineReader struct {
	raw     *io.SectionReader
	scanner *bufio.Scanner
	number  int
	again   []fileLine // these come before any more of the file
	err     error
}

func (f *File) lines() *lineReader {
	raw := io.NewSectionReader(f, 0, f.Size())
	scanner := bufio.NewScanner(transform.NewReader(raw, unicode.BOMOverride(cmp.Or(f.Encoding, encoding.Nop).NewDecoder())))
	scanner.Buffer(nil, 1<<30)
	scanner.Split(splitLine)
	return &lineReader{raw: raw, scanner: scanner}
}

func splitLine(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexAny(data, "\r\n")
	if end < 0 {
		end = len(data)
	}
	end = len(data) - len(bytes.TrimLeft(data[end:], "\r")) // a program that adds CR to CR LF makes CR CR LF
	if end < len(data) && data[end] == '\n' {
		end++
	} else if end == len(data) && !atEOF || end == 0 {
		return 0, nil, nil
	} else if first := bytes.IndexByte(data[:end], '\r'); first >= 0 {
		end = first + 1
	}
	return end, data[:end], nil
}

// next returns false at the end of the file, or after it has set r.err.
func (r *lineReader) next() (line fileLine, ok bool) {
	if len(r.again) > 0 {
		line, r.again = r.again[0], r.again[1:]
		return line, true
	} else if r.err != nil || !r.scanner.Scan() {
		r.err = cmp.Or(r.err, r.scanner.Err())
		return line, false
	}
	r.number++
	whole := r.scanner.Text()
	text := strings.TrimRight(whole, "\r\n")
	if !utf8.ValidString(text) || r.number == 1 && strings.Contains(text, "\x00") {
		r.err = fmt.Errorf("line %d is not UTF-8 text: give the file's --encoding, such as windows-1252 or utf-16le, or save it as UTF-8", r.number)
		return line, false
	}
	return fileLine{strings.TrimPrefix(text, byteOrderMark), whole[len(text):], r.number}, true // files that were joined have a mark each
}

func (r *lineReader) progress() float64 {
	offset, _ := r.raw.Seek(0, io.SeekCurrent)
	return float64(offset) / float64(max(r.raw.Size(), 1))
}

// NDJSON reads one object from each line.
func NDJSON(file *File) Source {
	return Source{read: func(_ func(string) bool, yield func(Row) bool) error {
		in, first := file.lines(), true
		for line, ok := in.next(); ok; line, ok = in.next() {
			text := strings.TrimSpace(line.text)
			if text == "" {
				continue
			} else if first && (text[0] == '[' || text == "{") {
				return errors.New("the file must have one whole JSON object on each line: `jq -c '.[]'` makes that of an array, and `jq -c .` of indented objects")
			}
			row := Row{Line: line.number, Progress: in.progress()}
			if row.Values, row.Err = decodeObject([]byte(text)); !yield(row) {
				break
			}
			first = false
		}
		return in.err
	}}
}

func decodeObject(data []byte) (map[string]any, error) {
	if data[0] != '{' {
		return nil, errors.New("it is not a JSON object")
	}
	v, err := decodeJSON(data)
	values, _ := v.(map[string]any)
	return values, err
}
