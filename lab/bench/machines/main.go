// Command machines records what each machine of a run of lab/bench/machines.sh does, and says where the time went.
//
//	machines watch RESULTS          on each machine, until it is stopped
//	machines digest RESULTS NAME    on each generator, to make the timelines of a run small
//	machines table DIRECTORY NAME   on the results of all machines, each in a directory of its own
package main

import (
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "watch":
		watch(args[1])
	case len(args) == 3 && args[0] == "digest":
		digest(args[1], args[2])
	case len(args) == 3 && args[0] == "table":
		gather(args[1], args[2]).print()
	default:
		log.Fatal("usage: machines watch RESULTS | digest RESULTS NAME | table DIRECTORY NAME")
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
