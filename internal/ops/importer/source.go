package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Source is rows to import. An error ends them; what is wrong with a single row is in that row.
type Source iter.Seq2[Row, error]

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
}

// A Column has a kind if the source knows it.
type Column struct {
	Name string
	Kind schema.Kind
}

// A cell is text from a CSV file, whose type is for its field to say.
type cell string

const byteOrderMark = "\ufeff"

var errNotText = errors.New("it is not UTF-8 text")

func progressIn(file *os.File) func(offset int64) float64 {
	info, err := file.Stat()
	return func(offset int64) float64 {
		if err != nil || info.Size() == 0 {
			return 0
		}
		return float64(offset) / float64(info.Size())
	}
}

// A fileLine is without its ending.
type fileLine struct {
	text     []byte
	number   int
	progress float64
}

// linesOf ranges over the lines of a file. An error ends it.
func linesOf(file *os.File) iter.Seq2[fileLine, error] {
	return func(yield func(fileLine, error) bool) {
		in, progress, offset := bufio.NewReader(file), progressIn(file), int64(0)
		for number := 1; ; number++ {
			text, err := in.ReadBytes('\n')
			if err != nil && err != io.EOF {
				yield(fileLine{}, err)
				return
			}
			offset += int64(len(text))
			text = bytes.TrimRight(bytes.TrimPrefix(text, []byte(byteOrderMark)), "\r\n")
			if !yield(fileLine{text, number, progress(offset)}, nil) || err == io.EOF {
				return
			}
		}
	}
}

// NDJSON reads one object from each line.
func NDJSON(file *os.File) Source {
	return func(yield func(Row, error) bool) {
		for line, err := range linesOf(file) {
			if err != nil {
				yield(Row{}, err)
			} else if text := bytes.TrimSpace(line.text); len(text) > 0 {
				row := Row{Line: line.number, Progress: line.progress}
				if row.Values, row.Err = decodeObject(text); !yield(row, nil) {
					return
				}
			}
		}
	}
}

func decodeObject(data []byte) (map[string]any, error) {
	if !utf8.Valid(data) {
		return nil, errNotText
	} else if data[0] != '{' {
		return nil, errors.New("it is not a JSON object")
	}
	v, err := decodeJSON(data)
	values, _ := v.(map[string]any)
	return values, err
}

// looksQuoted matches a cell that a spreadsheet may have put in quotes, or the first line of one.
var looksQuoted = regexp.MustCompile(`^"([^"]|"")+"?$|^""$`)

// TSV reads a file of one row to a line, with tabs between its cells, whose first line names its columns. A quote is an
// ordinary character. Some programs quote such files as they do CSV, so a cell that could be read both ways is bad.
func TSV(file *os.File) Source {
	return func(yield func(Row, error) bool) {
		var columns []Column
		for line, err := range linesOf(file) {
			cells := strings.Split(string(line.text), "\t")
			var doubt error
			if i := slices.IndexFunc(cells, looksQuoted.MatchString); i >= 0 {
				doubt = fmt.Errorf("the quotes of %.60s may or may not be part of the cell: if they are not, give --format quoted-tsv", cells[i])
			}
			switch {
			case err != nil || columns == nil && doubt != nil:
				yield(Row{}, cmp.Or(err, doubt))
				return
			case len(line.text) == 0:
			case columns == nil:
				columns = columnsOf(cells)
			default:
				row := rowOf(columns, cells)
				if row.Line, row.Progress, row.Err = line.number, line.progress, cmp.Or(doubt, row.Err); !yield(row, nil) {
					return
				}
			}
		}
		if columns == nil {
			yield(Row{}, errors.New("the first line must name the columns"))
		}
	}
}

func columnsOf(header []string) (columns []Column) {
	for _, name := range header {
		columns = append(columns, Column{Name: strings.TrimSpace(name)})
	}
	return columns
}

// rowOf leaves out the cells that are empty.
func rowOf(columns []Column, cells []string) Row {
	row := Row{Columns: columns, Values: map[string]any{}}
	if len(cells) != len(columns) {
		row.Err = fmt.Errorf("it has %d cells, and the header has %d", len(cells), len(columns))
	} else if slices.ContainsFunc(cells, func(text string) bool { return !utf8.ValidString(text) }) {
		row.Err = errNotText
	}
	for i := 0; i < len(cells) && row.Err == nil; i++ {
		if cells[i] != "" {
			row.Values[columns[i].Name] = cell(cells[i])
		}
	}
	return row
}

// CSV reads a file whose first line names its columns. An empty cell is left out of its row.
func CSV(file *os.File, separator rune) Source {
	return func(yield func(Row, error) bool) {
		in := &csvReader{file: file, separator: separator}
		in.resume(bufio.NewReader(file), 0, 0)
		header, err := in.Read()
		if err != nil {
			yield(Row{}, fmt.Errorf("the first line must name the columns: %w", err))
			return
		}
		columns := columnsOf(header)
		for progress := progressIn(file); ; {
			row, err := in.row(columns)
			if row.Progress = progress(in.offset + in.InputOffset()); err == io.EOF || !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// A csvReader has read its file from an offset, before which are so many lines.
type csvReader struct {
	*csv.Reader
	file      *os.File
	separator rune
	offset    int64
	lines     int
	raw       *bytes.Buffer // what the reader has taken from the file since the end of the last row
}

// Read is that of package csv, but it puts back the carriage returns that that drops from the line endings within cells.
func (r *csvReader) Read() ([]string, error) {
	start := r.InputOffset()
	cells, err := r.Reader.Read()
	raw := bytes.TrimLeft(r.raw.Next(int(r.InputOffset()-start)), "\r\n")
	for i := 0; i < len(cells) && err == nil; i++ {
		lines := strings.Split(cells[i], "\n")
		for j := range len(lines) - 1 {
			var line []byte
			if line, raw, _ = bytes.Cut(raw, []byte("\n")); bytes.HasSuffix(line, []byte("\r")) {
				lines[j] += "\r"
			}
		}
		cells[i] = strings.Join(lines, "\n")
	}
	return cells, err
}

// resume reads on from a buffer that is at an offset of the file.
func (r *csvReader) resume(in *bufio.Reader, offset int64, lines int) {
	if start, _ := in.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		skipped, _ := in.Discard(len(start))
		offset += int64(skipped)
	}
	r.raw = new(bytes.Buffer)
	r.Reader, r.offset, r.lines = csv.NewReader(io.TeeReader(in, r.raw)), offset, lines
	r.Comma, r.FieldsPerRecord = r.separator, -1
}

func (r *csvReader) row(columns []Column) (Row, error) {
	start, row := r.offset+r.InputOffset(), Row{Columns: columns, Values: map[string]any{}}
	cells, err := r.Read()
	if failure, ok := errors.AsType[*csv.ParseError](err); ok {
		row.Line, row.Err = r.lines+failure.StartLine, failure.Err
		if failure.Line > failure.StartLine {
			return row, r.skipLine(start, row.Line) // or a quote that is never closed would take the next rows with it
		}
		return row, nil
	} else if err != nil {
		return row, err
	}
	line, _ := r.FieldPos(0)
	row = rowOf(columns, cells)
	row.Line = r.lines + line
	return row, nil
}

// skipLine goes back to an offset, and on past the first line there that is not empty, which has this number.
func (r *csvReader) skipLine(offset int64, number int) error {
	if _, err := r.file.Seek(offset, io.SeekStart); err != nil {
		return fmt.Errorf("line %d has a quote that is never closed: %w", number, err)
	}
	in := bufio.NewReader(r.file)
	for line, err := "", error(nil); strings.Trim(line, "\r\n") == "" && err == nil; offset += int64(len(line)) {
		line, err = in.ReadString('\n')
	}
	r.resume(in, offset, number)
	return nil
}

// kindsOf has PostgreSQL's types that are not text.
var kindsOf = map[uint32]schema.Kind{
	pgtype.Int2OID: schema.Int, pgtype.Int4OID: schema.Int, pgtype.Int8OID: schema.Int, pgtype.BoolOID: schema.Bool,
	pgtype.Float4OID: schema.Number, pgtype.Float8OID: schema.Number, pgtype.NumericOID: schema.Decimal,
	pgtype.DateOID: schema.Date, pgtype.TimestampOID: schema.Timestamp, pgtype.TimestamptzOID: schema.Timestamp,
	pgtype.ByteaOID: schema.Bytes, pgtype.JSONOID: schema.JSON, pgtype.JSONBOID: schema.JSON,
	pgtype.TextOID: schema.String, pgtype.VarcharOID: schema.String, pgtype.UUIDOID: schema.String,
}

// Query reads the rows of a query, which runs once and can change nothing.
func Query(ctx context.Context, url, query string) Source {
	return func(yield func(Row, error) bool) {
		if err := readQuery(ctx, url, strings.TrimRight(query, "; \t\r\n"), yield); err != nil {
			yield(Row{}, err)
		}
	}
}

func readQuery(ctx context.Context, url, query string, yield func(Row, error) bool) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(context.WithoutCancel(ctx))
	if _, err := conn.Exec(ctx, "BEGIN READ ONLY; SET LOCAL timezone = 'UTC'; SET LOCAL bytea_output = 'hex'"); err != nil {
		return err
	}
	described, err := conn.Prepare(ctx, "", query)
	if err != nil {
		return err
	}
	var columns []Column
	for _, field := range described.Fields {
		columns = append(columns, Column{field.Name, kindsOf[field.DataTypeOID]})
	}
	rows, _ := conn.Query(ctx, "SELECT row_to_json(imported.*)::text, count(*) OVER () FROM (\n"+query+"\n) imported") // the rows carry any error
	for line := 1; rows.Next(); line++ {
		var data []byte
		var count float64
		if err := rows.Scan(&data, &count); err != nil {
			return err
		}
		row := Row{Line: line, Columns: columns, Progress: float64(line) / count}
		row.Values, row.Err = decodeObject(data)
		for _, c := range columns {
			if text, ok := row.Values[c.Name].(string); ok && c.Kind == schema.Bytes {
				data, _ := hex.DecodeString(strings.TrimPrefix(text, `\x`))
				row.Values[c.Name] = base64.StdEncoding.EncodeToString(data)
			}
		}
		if !yield(row, nil) {
			return nil
		}
	}
	return rows.Err()
}
