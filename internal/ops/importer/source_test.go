package importer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestACellKeepsItsLineEndings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "jobs.csv")
	text := byteOrderMark + "a,b\r\n\r\n\"1\r\n2\n3\",\"\r\r\n\"\r\n\"open,x\r\n\"y\",\"4\r\n\"\r\n\n\"5\n\",\"6\r\n7\""
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	file := must.Get(os.Open(path))
	defer file.Close()
	var got []any
	for row, err := range CSV(file, ',') {
		if must.Do(t, err); row.Err == nil {
			got = append(got, row.Values["a"], row.Values["b"])
		}
	}
	if want := []any{cell("1\r\n2\n3"), cell("\r\r\n"), cell("y"), cell("4\r\n"), cell("5\n"), cell("6\r\n7")}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestATimeKeepsAllOfItsFraction(t *testing.T) {
	for given, want := range map[string]string{
		"2024-01-01 10:00:00.1234567891":    "2024-01-01T10:00:00.1234567891Z",
		"2024-01-01 10:00:00,1234567891+02": "2024-01-01T10:00:00.1234567891+02:00",
		"2024-01-01 10:00:00.50":            "2024-01-01T10:00:00.5Z",
		"2024-01-01 10:00:00.000":           "2024-01-01T10:00:00Z",
	} {
		if got := must.Get(convert(cell(given), schema.Timestamp)); got != want {
			t.Errorf("%s became %s", given, got)
		}
	}
}
