// Command mutants checks the tests, on Linux. It makes one small change at a time to some Go files, such as turning "<" into
// "<=" or dropping a statement, and prints each change that the tests do not notice. It leaves the files as they are.
//
//	go run ./lab/mutants -sample 40 -tests './model/threeway ./model/lens' model/threeway/*.go
//
// A change that survives shows a missing test, unless it makes no difference to anything.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	tests   = flag.String("tests", "", "the `packages` whose tests should notice, in the order in which to try them")
	sample  = flag.Int("sample", 50, "how many changes to try")
	seed    = flag.Uint64("seed", 1, "the seed that chooses them")
	jobs    = flag.Int("jobs", 4, "how many to try at once, each on two cores")
	only    = flag.String("only", "", "try just the changes on these lines, each as `FILE:LINE`, with spaces between")
	timeout = flag.String("timeout", "5m", "how long tests may run before they are stopped")
)

var replacements = map[token.Token]string{
	token.LSS: "<=", token.LEQ: "<", token.GTR: ">=", token.GEQ: ">", token.EQL: "!=", token.NEQ: "==",
	token.LAND: "||", token.LOR: "&&", token.ADD: "-", token.SUB: "+",
}

// A mutant is a file with some of its bytes replaced.
type mutant struct {
	file           string
	source         []byte
	line, from, to int
	with           string
}

func (m mutant) place() string { return fmt.Sprint(m.file, ":", m.line) }

func mutantsOf(file string) (all []mutant) {
	source, files := must(os.ReadFile(file)), token.NewFileSet()
	add := func(from, to token.Pos, with string) {
		at := files.Position(from)
		all = append(all, mutant{file, source, at.Line, at.Offset, files.Position(to).Offset, with})
	}
	ast.Inspect(must(parser.ParseFile(files, file, source, 0)), func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.GenDecl:
			return false // constants are limits and tuning
		case *ast.BinaryExpr:
			if with := replacements[n.Op]; with != "" {
				add(n.OpPos, n.OpPos+token.Pos(len(n.Op.String())), with)
			}
		case *ast.UnaryExpr:
			if n.Op == token.NOT {
				add(n.OpPos, n.OpPos+1, "")
			}
		case *ast.BlockStmt:
			for _, s := range n.List {
				_, isCall := s.(*ast.ExprStmt)
				if assignment, ok := s.(*ast.AssignStmt); isCall || ok && assignment.Tok != token.DEFINE {
					add(s.Pos(), s.End(), "")
				}
			}
		}
		return true
	})
	return all
}

// try returns what became of a mutant.
func (m mutant) try() string {
	dir := must(os.MkdirTemp("", "mutant-"))
	defer os.RemoveAll(dir)
	changed, overlay := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json")
	must(0, os.WriteFile(changed, slices.Concat(m.source[:m.from], []byte(m.with), m.source[m.to:]), 0o600))
	must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{must(filepath.Abs(m.file)): changed}})), 0o600))
	for pkg := range strings.FieldsSeq(*tests) {
		// The limit on memory stops a mutant that fills it in an endless loop.
		test := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-failfast",
			"-timeout", *timeout, "-exec", "prlimit --data=4000000000", pkg)
		test.Env = append(os.Environ(), "GOMAXPROCS=2", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
		if out, err := test.CombinedOutput(); strings.Contains(string(out), "[build failed]") {
			return "did not compile"
		} else if strings.Contains(string(out), "panic: test timed out") {
			return "timed out"
		} else if err != nil {
			return "killed"
		}
	}
	return "survived"
}

func main() {
	flag.Parse()
	var all []mutant
	for _, file := range flag.Args() {
		if !strings.HasSuffix(file, "_test.go") {
			all = append(all, mutantsOf(file)...)
		}
	}
	rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var mu sync.Mutex
	var running errgroup.Group
	running.SetLimit(*jobs)
	counts := map[string]int{}
	for _, m := range all[:min(*sample, len(all))] {
		if *only != "" && !slices.Contains(strings.Fields(*only), m.place()) {
			continue
		}
		running.Go(func() error {
			fate := m.try()
			mu.Lock()
			defer mu.Unlock()
			if counts[fate]++; fate == "survived" {
				fmt.Printf("%s: %q becomes %q, after %q\n", m.place(), m.source[m.from:m.to], m.with, m.source[max(m.from-30, 0):m.from])
			}
			return nil
		})
	}
	_ = running.Wait()
	fmt.Println("of", len(all), "possible changes:", counts)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
