package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	pollInterval = 20 * time.Millisecond
	// probeTimeout bounds one request for /readyz, which a paused node never answers.
	probeTimeout = 2 * time.Second
	// stopTimeout is how long a node may take to drain before it is killed.
	stopTimeout = 8 * time.Second
	// killTimeout is how long a killed process may take to let go of its files.
	killTimeout = 30 * time.Second
)

// A Node is one place in a cluster, which one process at a time fills. Its methods are safe for
// concurrent use.
type Node struct {
	Index int
	Name  string // node-0, node-1, ...
	URL   string
	Peer  string // the address by which the cluster knows it
	Dir   string // its data, which may be emptied or replaced while it is down
	// Args are the arguments of its next process. Of two equal flags, the later wins.
	Args []string

	binary string

	mu     sync.Mutex
	child  *os.Process // nil unless a process that Start made is alive
	failed bool        // the last such process ended with an error of its own
}

// LogFile returns the path of the file that gets the output of all the node's processes.
func (n *Node) LogFile() string { return n.Dir + ".log" }

func (n *Node) pidFile() string { return n.Dir + ".pid" }

// Pid returns the id of the node's process, or 0 if it is down.
func (n *Node) Pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pid()
}

func (n *Node) pid() int {
	if n.child != nil {
		return n.child.Pid
	}
	return livePid(n.pidFile())
}

// Start starts the node unless it is running. It does not wait for it to be ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.pid() != 0 {
		return nil
	}
	log, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.binary, n.Args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	// Settings meant for another cluster must not reach this one.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "SHAPESHIFT_")
	})
	// A draft's mistakes are only warned of. This is a variable because the binary may be of a release that lacks the flag.
	cmd.Env = append(cmd.Env, "SHAPESHIFT_ALLOW_LOSS=true")
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.child, n.failed = cmd.Process, false
	go func() {
		_ = cmd.Wait() // why it ended is in its log
		n.mu.Lock()
		defer n.mu.Unlock()
		n.child, n.failed = nil, cmd.ProcessState.ExitCode() > 0
	}()
	return nil
}

// Failed reports whether the node is down by its own choice, rather than killed or stopped.
func (n *Node) Failed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.failed
}

// Pause freezes the node, as a long stall would.
func (n *Node) Pause() error { return n.signal(syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

// Starve pauses and resumes the node in turn until ctx ends, as a container's quota would.
func (n *Node) Starve(ctx context.Context, paused, running time.Duration) (err error) {
	for err == nil && pause.For(ctx, running) {
		err = n.Pause()
		pause.For(ctx, paused)
		err = errors.Join(err, n.Resume())
	}
	return err
}

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() error {
	if err := n.signal(syscall.SIGKILL); err != nil {
		return err
	}
	if !n.waitGone(killTimeout) {
		return fmt.Errorf("%s is still there %v after it was killed", n.Name, killTimeout)
	}
	return nil
}

// Stop asks the node to drain and end, and kills it if it takes too long.
func (n *Node) Stop() error {
	if err := errors.Join(n.signal(syscall.SIGTERM), n.Resume()); err != nil {
		return err
	}
	if n.waitGone(stopTimeout) {
		return nil
	}
	return n.Kill()
}

// signal does nothing to a node that is down.
func (n *Node) signal(signal syscall.Signal) error {
	if pid := n.Pid(); pid != 0 {
		if err := syscall.Kill(pid, signal); err != nil && err != syscall.ESRCH {
			return fmt.Errorf("signalling %s: %w", n.Name, err)
		}
	}
	return nil
}

func (n *Node) waitGone(limit time.Duration) bool {
	for deadline := time.Now().Add(limit); n.Pid() != 0; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// WaitReady waits until the node says that it is ready. It fails if the node is down.
func (n *Node) WaitReady(ctx context.Context) error {
	for {
		// Until the node holds its pid file, what answers at its URL may be something else.
		problem := "it is starting"
		if livePid(n.pidFile()) != 0 {
			problem = n.probe(ctx)
		}
		switch {
		case n.Pid() == 0:
			return fmt.Errorf("%s has exited: %s", n.Name, n.lastWords())
		case problem == "":
			return nil
		}
		if !pause.For(ctx, pollInterval) {
			return fmt.Errorf("%s is not ready (%s): %w", n.Name, problem, ctx.Err())
		}
	}
}

// probe returns why the node is not ready, or "".
func (n *Node) probe(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/readyz", nil)
	if err != nil {
		return err.Error()
	}
	request.Close = true
	response, err := HTTP.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ""
	}
	var problem model.Problem
	_ = json.NewDecoder(response.Body).Decode(&problem)
	return cmp.Or(problem.Detail, response.Status)
}

// lastWords returns the error with which the node's log ends, or else where to look.
func (n *Node) lastWords() string {
	data, _ := os.ReadFile(n.LogFile())
	if match := finalError.FindSubmatch(data); match != nil {
		return string(match[1])
	}
	return "see " + n.LogFile()
}

// finalError matches what a command prints as it fails. An error's further lines are indented.
var finalError = regexp.MustCompile(`(?m)^shapeshift: (.*(?:\n .*)*)\n\z`)
