package codegen_test

import (
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/codegen"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var rewrite = flag.Bool("rewrite", false, "record the generated types in testdata")

const fernhollow = "../../../examples/fernhollow/"

func catalog(t *testing.T, paths ...string) *schema.Catalog {
	t.Helper()
	c, err := migration.Catalog(paths...)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func generate(t *testing.T, c *schema.Catalog, version uint32, path string) []codegen.File {
	t.Helper()
	files, err := codegen.Generate(c, version, path)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// testdata/usage.ts says what must and must not compile against the recorded types.
func TestTypes(t *testing.T) {
	f := generate(t, catalog(t, "testdata/every-type.yaml"), 1, "testdata/every-type.ts")[0]
	if *rewrite {
		if err := os.WriteFile(f.Path, f.Data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(f.Path); err != nil || string(f.Data) != string(want) {
		t.Errorf("generated something other than %s (%v):\n%s", f.Path, err, f.Data)
	}
}

func TestJavaScriptModuleHoldsTheBundle(t *testing.T) {
	c := catalog(t, fernhollow+"migrations")
	files := generate(t, c, 3, "out/schema.v3.mjs")
	if len(files) != 2 || files[1].Path != "out/schema.v3.d.mts" || strings.Contains(string(files[0].Data), "import") {
		t.Fatalf("generated %s", files)
	}
	_, literal, _ := strings.Cut(string(files[0].Data), "export const schema = ")
	var got schema.Bundle
	if err := json.Unmarshal([]byte(strings.TrimSuffix(literal, ";\n")), &got); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(got, c.Bundle(3)) {
		t.Errorf("the module holds %s", literal)
	}
}

func TestGenerateRefuses(t *testing.T) {
	c := catalog(t, fernhollow+"migrations")
	if _, err := codegen.Generate(c, 6, "schema.ts"); err == nil {
		t.Error("generated a version that does not exist")
	}
	if _, err := codegen.Generate(c, 5, "schema.py"); err == nil {
		t.Error("generated an unknown language")
	}
}

func publish(t *testing.T, c *schema.Catalog, f codegen.File) *schema.Catalog {
	t.Helper()
	parsed, err := migration.Parse(f.Path, f.Data)
	if err == nil {
		_, c, err = migration.Plan(c, []migration.File{parsed})
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, f.Data)
	}
	return c
}

func TestNextPublishesAsItStands(t *testing.T) {
	c := catalog(t, fernhollow+"migrations", fernhollow+"incident/006-bad.yaml")
	e, _, err := migration.Rollback(c, 6, nil)
	if err == nil {
		c, err = c.Apply(e)
	}
	if err != nil {
		t.Fatal(err)
	}
	const description = "Depth: in \"mm\"\n# again"
	f := codegen.Next(c, description)
	v := publish(t, c, f).Version(7)
	if f.Path != "007-depth-in-mm-again.yaml" || v.Parent != 5 || v.Description != description {
		t.Errorf("%s has the parent %d and the description %q", f.Path, v.Parent, v.Description)
	}
}

func TestFirstFileWorksUncommented(t *testing.T) {
	f := codegen.Next(schema.NewCatalog(), "")
	f.Data = regexp.MustCompile(`(?m)^  # ([- ])`).ReplaceAll(f.Data, []byte("  $1"))
	if c := publish(t, schema.NewCatalog(), f); f.Path != "001-migration.yaml" || c.Version(1).Table("notes.photos") == nil {
		t.Errorf("%s makes %v", f.Path, c.Version(1).Tables)
	}
}

// `make test-kotlin` and `make test-swift` compile and run what is generated.
func TestKotlinPackageFollowsTheFolders(t *testing.T) {
	c := catalog(t, "testdata/every-type.yaml")
	for path, want := range map[string]string{
		"app/src/main/kotlin/com/example/Schema.kt": "package com.example",
		"kotlin/app/java/in/my-app/Schema.kt":       "package `in`.`my-app`",
		"src/main/kotlin/Schema.kt":                 "",
		"out/Schema.kt":                             "",
	} {
		if got := regexp.MustCompile(`(?m)^package .*`).Find(generate(t, c, 1, path)[0].Data); string(got) != want {
			t.Errorf("%s has %q", path, got)
		}
	}
}
