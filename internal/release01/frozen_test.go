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

const checksum = "4139740d69ed1f9df730a607f765c8ed2d56da1c18c912550b670df2b56b55ba"

func TestTheCodeIsFrozen(t *testing.T) {
	hash := sha256.New()
	must.Do(t, fs.WalkDir(os.DirFS("."), ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			fmt.Fprintln(hash, path, strings.Fields(string(must.Get(os.ReadFile(path))))) // a later gofmt may space it otherwise
		}
		return err
	}))
	if sum := fmt.Sprintf("%x", hash.Sum(nil)); sum != checksum {
		t.Errorf("the checksum is now %s. README.md says when this code may change", sum)
	}
}
