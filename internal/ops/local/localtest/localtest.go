// Package localtest gives tests a cluster of real processes.
package localtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

const startTimeout = 2 * time.Minute

// Start starts a cluster that ends with the test. Its data and logs are kept if that fails. Dir and Binary may be left empty.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = must.EvidenceDir(t)
	}
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := local.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.Nodes {
		must.ShowIfFailed(t, node.LogFile())
	}
	t.Cleanup(func() {
		if err := cluster.Kill(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Binary returns the path of the shapeshift binary: the one that SHAPESHIFT_BIN names, or else one
// brought up to date with the source.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err == nil {
		_, err = os.Stat(path) // this also makes a cached test result depend on the binary
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildOnce = sync.OnceValues(build)

func build() (string, error) {
	if path := os.Getenv("SHAPESHIFT_BIN"); path != "" {
		return path, nil
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	if output, err := exec.Command("make", "-C", root, "build").CombinedOutput(); err != nil {
		return "", fmt.Errorf("make build: %w\n%s", err, output)
	}
	return filepath.Join(root, "bin", "shapeshift"), nil
}
