package cli_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

const patience = 2 * time.Minute

// TestScripts runs each file in testdata against the real binary.
func TestScripts(t *testing.T) {
	binary := localtest.Binary(t)
	fernhollow, err := filepath.Abs("../../../examples/fernhollow")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("FERNHOLLOW", fernhollow)
			env.Setenv("PATH", env.WorkDir+string(filepath.ListSeparator)+env.Getenv("PATH"))
			return os.Symlink(binary, filepath.Join(env.WorkDir, "shapeshift"))
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"addresses":  addresses,
			"ports":      ports,
			"http":       request,
			"eventually": eventually,
			"signal":     signal,
		},
	})
}

// addresses NAME... sets each variable to a free address, on a loopback host of the script's own.
func addresses(ts *testscript.TestScript, _ bool, names []string) {
	cluster, err := local.New(local.Config{Dir: ts.MkAbs(".addresses"), Nodes: len(names)})
	ts.Check(err)
	for i, name := range names {
		host, _, _ := net.SplitHostPort(cluster.Nodes[i].Peer)
		ts.Setenv(name, cluster.Nodes[i].Peer)
		ts.Setenv("HOST", host)
	}
}

// portsTried keeps scripts that run side by side from choosing one port before either has taken it.
var portsTried atomic.Int64

// ports NAME... sets the variables to consecutive free ports of 127.0.0.1. They are below those
// that the system or package local would pick, and differ from one test process to the next.
func ports(ts *testscript.TestScript, _ bool, names []string) {
	const lowest, count, portsPerProcess = 10_000, 9_000, 16
	for range count {
		first, free := lowest+(os.Getpid()*portsPerProcess+int(portsTried.Add(int64(len(names))))-len(names))%count, true
		for i, name := range names {
			ts.Setenv(name, strconv.Itoa(first+i))
			listener, err := net.Listen("tcp", "127.0.0.1:"+ts.Getenv(name))
			free = err == nil && listener.Close() == nil && free // one left open would block the next try
		}
		if free {
			return
		}
	}
	ts.Fatalf("found no %d free ports in a row", len(names))
}

// http [-host NAME] URL [BODY] gets, or posts a body, and prints the status and the answer. It succeeds on 200.
func request(ts *testscript.TestScript, negated bool, args []string) {
	if err := send(ts, args); (err != nil) != negated {
		ts.Fatalf("unexpected outcome: %v", err)
	}
}

func send(ts *testscript.TestScript, args []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var host string
	if args[0] == "-host" {
		host, args = args[1], args[2:]
	}
	method := []string{http.MethodGet, http.MethodPost}[len(args)-1]
	request, err := http.NewRequestWithContext(ctx, method, args[0], strings.NewReader(strings.Join(args[1:], "")))
	ts.Check(err)
	request.Host, request.Close = host, true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	fmt.Fprintf(ts.Stdout(), "%d %s", response.StatusCode, body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return err
}

// eventually COMMAND... repeats http, or a program, until it succeeds or, negated, until it fails.
func eventually(ts *testscript.TestScript, negated bool, args []string) {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		var err error
		if args[0] == "http" {
			err = send(ts, args[1:])
		} else {
			err = ts.Exec(args[0], args[1:]...)
		}
		if (err != nil) == negated {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("gave up: %v", err)
		}
	}
}

// signal KILL|TERM|0 FILE signals the process whose id is in a file. Negated, there must be none.
func signal(ts *testscript.TestScript, negated bool, args []string) {
	pid, err := strconv.Atoi(strings.TrimSpace(ts.ReadFile(args[1])))
	ts.Check(err)
	err = syscall.Kill(pid, map[string]syscall.Signal{"KILL": syscall.SIGKILL, "TERM": syscall.SIGTERM, "0": 0}[args[0]])
	if (err != nil) != negated {
		ts.Fatalf("unexpected outcome: %v", err)
	}
}
