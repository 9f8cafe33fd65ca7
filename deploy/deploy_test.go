// Package deploy_test keeps the files in this folder true of the binary.
package deploy_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
)

// named returns the first group of each match in a file, which must have some.
func named(t *testing.T, path, pattern string) (names []string) {
	text, err := os.ReadFile(path)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		names = append(names, string(match[1]))
	}
	if len(names) == 0 {
		t.Fatalf("%s has no %s: %v", path, pattern, err)
	}
	return names
}

func TestTheUnitAllowsTheSystemCallsThatANodeMakesItself(t *testing.T) {
	const unit = "systemd/shapeshift.service"
	named(t, unit, `(?m)^SystemCallErrorNumber=(.+)`) // or else the first call that a library adds would kill every node
	inTheGroup := " fdatasync madvise prctl pread64 recvfrom sendto "
	allowed := named(t, unit, `(?m)^SystemCallFilter=@system-service(.*)`)[0] + inTheGroup
	must.Do(t, filepath.WalkDir("../internal", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			for _, call := range regexp.MustCompile(`\.SYS_(\w+)`).FindAllSubmatch(must.Get(os.ReadFile(path)), -1) {
				if name := strings.ToLower(string(call[1])); !strings.Contains(allowed, " "+name+" ") {
					t.Errorf("%s calls %s, which the unit does not allow", path, name)
				}
			}
		}
		return err
	}))
}

func TestEveryMetricThatIsNamedExists(t *testing.T) {
	node := admin.New(localtest.Start(t, local.Config{Shards: 1}).URLs()[0], "")
	served, err := node.Metrics(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range must.Get(source.NewMetrics().Gather()) {
		served += family.GetName() + " 0\n"
	}
	for _, path := range []string{"monitoring/alerts.yml", "monitoring/dashboard.json"} {
		for _, metric := range named(t, path, `\b((?:shapeshift|process|go)_\w+)`) {
			if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).MatchString(served) {
				t.Errorf("%s names %s, which neither a new node nor a source serves", path, metric)
			}
		}
	}
}

func TestEveryFileNamesTheSameRelease(t *testing.T) {
	printed, err := exec.Command(localtest.Binary(t), "version").Output()
	if err != nil {
		t.Fatal(err)
	}
	release := strings.Fields(string(printed))[1]
	if newest := named(t, "../CHANGELOG.md", `(?m)^\| (\d+\.\d+)`)[0]; !strings.HasPrefix(release, newest+".") {
		t.Errorf("the binary has the formats of release %s, and calls itself %s", newest, release)
	}
	const npm, image = `"version": "(.*)"`, `shapeshift:(\d+\.\d+\.\d+)`
	const maven = `>shapeshift</artifactId>\s*<version>(.*?)<`
	for path, pattern := range map[string]string{
		"../CHANGELOG.md": `(?m)^## (\d\S+)`, "../js/client/package.json": npm, "../js/react/package.json": npm,
		"../js/client/src/wire/frames.ts": `SDK = "js/(.*)"`, "kubernetes/shapeshift.yaml": image, "README.md": image,
		"../kotlin/pom.xml": maven, "../kotlin/example/pom.xml": maven, "../kotlin/android/build.gradle.kts": `(?m)^version = "(.*)"`,
	} {
		if first := named(t, path, pattern)[0]; first != release {
			t.Errorf("%s names release %s, and the binary is %s", path, first, release)
		}
	}
}

func TestEverySettingThatIsNamedExists(t *testing.T) {
	help, err := exec.Command(localtest.Binary(t), "serve", "--help").Output()
	if err != nil {
		t.Fatal(err)
	}
	const variable, flag = `SHAPESHIFT_(\w+)=`, `- --([a-z-]+)=`
	for path, pattern := range map[string]string{
		"Dockerfile": variable, "systemd/shapeshift.service": variable, "systemd/shapeshift.env": variable,
		"kubernetes/shapeshift.yaml": flag,
	} {
		for _, name := range named(t, path, pattern) {
			if !strings.Contains(string(help), " --"+strings.ReplaceAll(strings.ToLower(name), "_", "-")+" ") {
				t.Errorf("%s sets %s, which serve does not have", path, name)
			}
		}
	}
}

func TestAPodTakesItsZoneFromItsLabel(t *testing.T) {
	variable := named(t, "kubernetes/shapeshift.yaml", `name: (\w+)\s+valueFrom:\s+fieldRef: .*labels\['topology.kubernetes.io/zone'\]`)[0]
	if variable != "SHAPESHIFT_ZONE" {
		t.Errorf("the label goes to %s", variable)
	}
}

func TestAStoppingPodServesOnWithinItsGracePeriod(t *testing.T) {
	const path, nodeSeconds = "kubernetes/shapeshift.yaml", 21
	hook, _ := strconv.Atoi(named(t, path, `preStop:\s+sleep: \{ seconds: (\d+)`)[0])
	grace, _ := strconv.Atoi(named(t, path, `terminationGracePeriodSeconds: (\d+)`)[0])
	if hook == 0 || hook+nodeSeconds > grace {
		t.Errorf("the hook takes %d s of %d", hook, grace)
	}
}
