package main

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/shapeshift-sync/shapeshift/"

// layers is the design, from the bottom. A package may import only those of lower layers. One that
// is not listed belongs with the folder that it is in, and the two may import each other.
var layers = [][]string{
	{"release01"},
	{"model/value", "js/console", "internal/contain", "internal/descriptors", "internal/must", "internal/offcore", "internal/pause", "internal/prefetch"},
	{"model/expr", "internal/budget", "internal/edge/socket", "internal/edge/filestore"},
	{"model/schema"},
	{"model/threeway", "model/items"},
	{"model/lens"},
	{"model/lower", "model/wire", "model/rules", "model/schema/codegen"},
	{"release01/upgrade/cells", "model/flow", "model/pending", "model/resolve", "lab/judge", "lab/link", "lab/mutants", "lab/postgres", "lab/repeat"},
	{"release01/device"},
	{"client", "model/story", "internal/edge/api/model", "internal/edge/auth", "internal/edge/trail", "internal/edge/console"},
	{"internal/replication", "internal/ops/local"},
	{"internal/edge/ownership", "internal/edge/pieces", "internal/edge/polling", "internal/ops/admin", "internal/shard/command"},
	{"internal/ops/local/localtest", "internal/shard/scratch", "internal/shard/store"},
	{"internal/shard/space"},
	{"internal/shard/lead"},
	{"internal/shard/aging", "internal/shard/seat"},
	{"internal/shard/births", "internal/shard/erase", "internal/shard/notice", "internal/shard/quota"},
	{"internal/shard/files"},
	{"internal/shard/move"},
	{"internal/shard/decide", "internal/shard/census", "internal/shard/scope"},
	{"internal/shard/query", "internal/shard/program", "internal/shard/undo", "internal/shard/warm"},
	{"internal/shard/upkeep"},
	{"internal/shard/machine"},
	{"internal/shard/shardtest"},
	{"internal/shard/feed", "internal/shard/reads", "internal/shard/routing", "internal/services/expiry", "internal/services/pulse", "internal/services/repair", "internal/services/scrub"},
	{"internal/edge/presence", "internal/edge/revocation", "internal/services/check", "internal/ops/importer", "internal/ops/revert", "internal/ops/sink", "internal/ops/webhook"},
	{"internal/edge/files", "internal/ops/source"},
	{"internal/ops/backup", "internal/services/erasure"},
	{"internal/services/lasting"},
	{"internal/edge/api", "internal/edge/gateway", "internal/ops/drafts", "release01/upgrade"},
	{"internal/node", "lab/history"},
	{"lab/faults", "lab/fleet", "lab/released"},
	{"internal/ops/cli", "lab/sim"},
	{"cmd", "examples", "lab/bench", "lab/compat", "lab/faults/faultnode", "lab/harness", "lab/surroundings"},
}

// pure are the packages that compute and do nothing else, which is what lets one set of vectors
// test them against the TypeScript ones.
var pure = []string{"model/value", "model/expr", "model/schema", "model/schema/itemwise", "model/threeway", "model/lens", "model/lower", "model/rules", "model/wire", "model/flow",
	"model/items", "model/pending", "model/resolve", "model/resolve/field"}

var effects = []string{"os", "net", "syscall", "log", "math/rand", "crypto/rand"}

// confined says which folders alone may import a library.
var confined = map[string][]string{
	"go.etcd.io/raft":            {"internal/replication"},
	"cel.dev":                    {"model/expr/cel"},
	"github.com/go-jose/go-jose": {"internal/edge/auth"},
	"github.com/minio/minio-go":  {"internal/edge/filestore"},
	"github.com/spf13/cobra":     {"internal/ops/cli"},
}

func within(path string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		return path == folder || strings.HasPrefix(path, folder+"/")
	})
}

// place returns the nearest listed folder around a package, and its layer.
func place(path string) (folder string, layer int) {
	for i, folders := range layers {
		for _, f := range folders {
			if within(path, f) && len(f) > len(folder) {
				folder, layer = f, i
			}
		}
	}
	return folder, layer
}

// fault returns what is wrong with one import, or "".
func fault(from, imported string) string {
	if ours, ok := strings.CutPrefix(imported, module); ok {
		home, layer := place(from)
		switch folder, importedLayer := place(ours); {
		case folder != home && importedLayer >= layer:
			return "it is not in a lower layer"
		case within(ours, "release01") && !within(from, "release01", "client") && ours != "release01/upgrade":
			return "only an upgrade reads what release 0.1 stored"
		case ours == "internal/must" && !strings.HasSuffix(from, "test"):
			return "that is only for tests"
		case within(from, "client", "release01/device") && (ours == "release01" || within(ours, "internal", "release01/space", "model/resolve", "model/expr/cel", "model/schema/migration")):
			return "a device carries neither the server nor the compiler"
		}
		return ""
	}
	if slices.Contains(pure, from) && within(imported, effects...) {
		return "the package is pure"
	}
	for library, folders := range confined {
		if within(imported, library) && !within(from, folders...) {
			return "that is only for " + strings.Join(folders, " and ")
		}
	}
	return ""
}

func TestImportsPointOneWay(t *testing.T) {
	const root = "../.."
	err := filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir == root {
			return err
		}
		if name := entry.Name(); name[0] == '.' || name == "testdata" || name == "node_modules" {
			return filepath.SkipDir
		}
		pkg, _ := build.ImportDir(dir, 0) // most folders hold no Go
		from := filepath.ToSlash(dir[len(root)+1:])
		if folder, _ := place(from); folder == "" && len(pkg.GoFiles) > 0 {
			t.Errorf("%s is in no layer: give it one", from)
			return nil
		}
		for _, imported := range pkg.Imports {
			if why := fault(from, imported); why != "" {
				t.Errorf("%s may not import %s: %s", from, imported, why)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
