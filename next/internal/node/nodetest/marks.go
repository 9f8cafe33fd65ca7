package nodetest

import (
	"encoding/base64"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// A mark is a value, such as "gone-phone.", that says whether an erasure must take it or keep it.
var mark = regexp.MustCompile(`(gone|kept)-[a-z0-9]+\.`)

// inBase64 matches bytes as JSON has them.
var inBase64 = regexp.MustCompile(`"[A-Za-z0-9+/]{16,}=*"`)

// Marks returns, in order, the marks in the files under some directories, and in whatever is compressed at any offset
// of those, to any depth. It knows nothing of keys, tables or logs, so it also finds what a store has deleted and not yet
// overwritten. It fails if a file goes meanwhile, since a new one may have its content.
func Marks(dirs ...string) ([]string, error) {
	found := map[string]bool{}
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var data []byte
				data, err = os.ReadFile(path)
				findMarks(string(data), found)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}

func findMarks(data string, found map[string]bool) {
	const maxUnpacked = 4 << 20
	for _, each := range mark.FindAllString(data, -1) {
		found[each] = true
	}
	for _, text := range inBase64.FindAllString(data, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(strings.Trim(text, `"`))
		findMarks(string(decoded), found)
	}
	for at := range len(data) {
		var packed wire.Packed
		r := wire.NewReader(data[at:])
		if packed.Read(&r); r.Err() == nil && packed.Codec != wire.Plain {
			if inner, err := packed.Unpack(maxUnpacked); err == nil {
				findMarks(inner, found)
			}
		}
	}
}
