// Godevice holds devices that run the Go client, for ../devices/host.ts. It reads one command from each line
// of its input and writes one reply, in any order. A device takes one command at a time.
package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
)

type command struct {
	ID       int
	Do, User string

	Migrations, Token string
	As                string // the user who signs in, if users share the device
	File              string // of its storage, which is otherwise in memory
	Version           uint32
	URLs, Spaces      []string
	Collections       []string
	Space, To         string
	Ops               []namedOp
	Key               string // of an edit
	Index             int    // of a conflict
}

type reply struct {
	ID     int    `json:"id"`
	Answer any    `json:"answer,omitempty"`
	Error  string `json:"error,omitempty"`
	Code   any    `json:"code,omitempty"` // if the client refused an edit
}

func main() {
	tellStates()
	devices := map[string]*device{}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var writing sync.Mutex
	for {
		var c command
		if err := in.Decode(&c); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		if devices[c.User] == nil {
			devices[c.User] = &device{config: config{Storage: newStorage(), Offline: true}}
		}
		go func(d *device) {
			answer, err := d.obey(c)
			r := reply{ID: c.ID, Answer: answer}
			if err != nil {
				r = reply{ID: c.ID, Error: err.Error()}
			}
			if refused, ok := errors.AsType[*refusal](err); ok {
				r.Code = refused.Code
			}
			writing.Lock()
			defer writing.Unlock()
			if err := out.Encode(r); err != nil {
				log.Fatal(err)
			}
		}(devices[c.User])
	}
}
