package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

var (
	leaders = regexp.MustCompile(`\nshapeshift_cluster_leaders (\d+)`)
	busy    = regexp.MustCompile(`\nshapeshift_cluster_busy_ratio (\d(?:\.\d\d?)?)`)
	devices = regexp.MustCompile(`\nshapeshift_connections (\d+)`)
)

func (s *site) operator(n *local.Node) *admin.Client {
	return &admin.Client{URLs: []string{n.URL}, Token: s.token, HTTP: local.HTTP}
}

// watch looks at each node once a second, if the run is to be kept. The function that it returns ends that, and gives a line for each second.
func (s *site) watch() (stop func() string) {
	ctx, cancel := context.WithCancel(s.ctx)
	var table strings.Builder
	var watching sync.WaitGroup
	watched := slices.Clone(s.Nodes)
	watching.Go(func() {
		table.WriteString("   s | for each node: % of its core, how busy it says that it is, groups led, devices\n")
		used, cells := make([]float64, len(watched)), make([]string, len(watched))
		for second := 0; *keep != "" && pause.For(ctx, time.Duration(second)*time.Second-s.now()); second++ {
			var asking sync.WaitGroup
			for i, n := range watched {
				asking.Go(func() { cells[i] = s.describe(ctx, n, &used[i]) })
			}
			asking.Wait()
			fmt.Fprintf(&table, "%4d | %s\n", second, strings.Join(cells, " | "))
		}
	})
	return func() string {
		cancel()
		watching.Wait()
		return table.String()
	}
}

// describe says how a node stands, and what it has used since it had used so many seconds of CPU.
func (s *site) describe(ctx context.Context, n *local.Node, used *float64) string {
	before := *used
	if process, err := procfs.NewProc(n.Pid()); err == nil {
		stat, _ := process.Stat() // it may just have ended
		*used = stat.CPUTime()
	}
	ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	metrics, _ := s.operator(n).Metrics(ctx)
	figure := func(metric *regexp.Regexp) string {
		if found := metric.FindStringSubmatch(metrics); found != nil {
			return found[1]
		}
		return "-"
	}
	return fmt.Sprintf("%3.0f %4s %2s %4s", 100*max(*used-before, 0), figure(busy), figure(leaders), figure(devices))
}

func (s *site) takeProfiles() {
	for window := range strings.FieldsFuncSeq(*profiles, func(r rune) bool { return r == ',' }) {
		from, length, _ := strings.Cut(window, "+")
		at, seconds := must(time.ParseDuration(from)), int(must(time.ParseDuration(length)).Seconds())
		for _, n := range s.Nodes {
			go func() {
				s.until(at)
				response, err := s.operator(n).Do(s.ctx, http.MethodGet, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), nil)
				if err != nil {
					return // it is down
				}
				defer response.Body.Close()
				profile, _ := io.ReadAll(response.Body)
				check(os.WriteFile(s.path(n.Name+"-"+from+".pprof"), profile, 0o644))
			}()
		}
	}
}
