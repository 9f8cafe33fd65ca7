package release01

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

const checksum = "b4a2e51ff7a37106301a90018b858e69f9e2df205c4b9659dbfb0eabcf19661b"

func TestTheCodeIsFrozen(t *testing.T) {
	hash := sha256.New()
	must.Do(t, fs.WalkDir(os.DirFS("."), ".", func(path string, _ fs.DirEntry, err error) error {
		if path == "upgrade" || path == "device" { // the converters follow the present formats
			return fs.SkipDir
		}
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			fmt.Fprintln(hash, path, strings.Fields(string(must.Get(os.ReadFile(path))))) // a later gofmt may space it otherwise
		}
		return err
	}))
	if sum := fmt.Sprintf("%x", hash.Sum(nil)); sum != checksum {
		t.Errorf("the checksum is now %s. README.md says when this code may change", sum)
	}
}
