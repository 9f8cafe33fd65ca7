// Package rig is the faulty world in which a node under test runs: a disk that can fill up, fail
// and lose power, links that can be cut or slowed, and a clock that can jump.
//
// The disk and the links go in through interfaces that production uses, and only the faultnode
// binary puts them there. The suite writes a node's [Conditions] to a file beside its data, so that they outlast
// the node's process, as a cut cable would.
package rig

import (
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"
	"time"
)

// pollInterval is how soon a node notices new conditions.
const pollInterval = 20 * time.Millisecond

// Conditions are what is wrong around one node. In the zero value, nothing is.
type Conditions struct {
	Links       map[string]Link // by the peer's address
	ClockOffset time.Duration

	SlowSync   time.Duration // added to each fsync
	FailSync   bool
	HangTables bool // no fsync of the state store's tables returns
	DiskFull   bool
	PowerLost  bool // the node drops its unsynced writes, and dies
	// FatalWrite has the node die once it has written, and not synced, something that holds all these bytes.
	FatalWrite [][]byte
}

func conditionsFile(dataDir string) string { return dataDir + ".conditions" }

// Impose puts the node whose data is in dataDir under c.
func (c Conditions) Impose(dataDir string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	path := conditionsFile(dataDir)
	if err := os.WriteFile(path+".new", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// A Rig surrounds one node.
type Rig struct {
	Disk       *Disk
	conditions atomic.Pointer[Conditions]
}

// Start returns the rig of the node whose data is in dataDir. It follows the node's conditions
// for as long as the process lives, and calls die, which must end it, once the power is lost.
func Start(dataDir string, die func(error)) *Rig {
	r := &Rig{}
	r.conditions.Store(&Conditions{})
	r.Disk = NewDisk(r.conditions.Load)
	r.Disk.die = die
	jumps := clockJumps()
	r.read(dataDir)
	go func() {
		for ; ; time.Sleep(pollInterval) {
			switch c := r.read(dataDir); {
			case c.PowerLost:
				die(errors.Join(errors.New("the power is lost"), r.Disk.LosePower()))
			case c.ClockOffset != 0 && !jumps:
				die(errors.New("this binary's clock cannot jump: build it with `make faultnode`"))
			}
		}
	}()
	return r
}

func (r *Rig) read(dataDir string) *Conditions {
	var c Conditions
	if data, err := os.ReadFile(conditionsFile(dataDir)); err == nil && json.Unmarshal(data, &c) == nil {
		r.conditions.Store(&c)
		clockOffset.Store(int64(c.ClockOffset / time.Second))
	}
	return r.conditions.Load()
}
