package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/pprof"
	"sync"
	"syscall"
)

// clients has the last that was opened for each user.
var clients sync.Map

// tellStates answers the signal of ../stuck.js from now on.
func tellStates() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR2)
	go func() {
		for range asked {
			if err := appendStates(os.Getenv("LAB_STUCK_FILE")); err != nil {
				log.Print(err)
			}
		}
	}()
}

// appendStates writes the goroutines first, since a client that is stuck may hold its lock.
func appendStates(path string) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	fmt.Fprintf(file, "## The Go devices of process %d\n%s\n", os.Getpid(), &stacks)
	for user, opened := range clients.Range {
		c := opened.(*goClient)
		fmt.Fprintf(file, "## The Go device %s\n%+v, following %v, with %d edits pending\n\n", user, c.Status(), c.Spaces(), len(c.Pending()))
	}
	return file.Close()
}
