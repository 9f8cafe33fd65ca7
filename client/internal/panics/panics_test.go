package panics

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// started returns the function that a node runs on another goroutine, if it does.
func started(node ast.Node) ast.Expr {
	switch node := node.(type) {
	case *ast.GoStmt:
		return node.Call.Fun
	case *ast.CallExpr:
		if name := types.ExprString(node.Fun); strings.HasSuffix(name, ".Go") || name == "time.AfterFunc" {
			literal, ok := node.Args[len(node.Args)-1].(*ast.FuncLit)
			if ok {
				return literal
			}
		}
	}
	return nil
}

func catches(function ast.Expr) bool {
	literal, ok := function.(*ast.FuncLit)
	if !ok || len(literal.Body.List) == 0 {
		return false
	}
	first, ok := literal.Body.List[0].(*ast.DeferStmt)
	return ok && types.ExprString(first.Call.Fun) == "panics.Catch"
}

func TestEveryGoroutineOfTheClientCatches(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "native" { // it catches its own
			return cmp.Or(err, filepath.SkipDir)
		} else if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(files, path, nil, 0)
		for node := range ast.Preorder(file) {
			if function := started(node); function != nil && !catches(function) {
				t.Errorf("%s: a panic here would kill a Kotlin app, so start a function literal that begins with defer panics.Catch()", files.Position(node.Pos()))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
