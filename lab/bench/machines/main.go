// Command machines records what each machine of a run of lab/bench/machines.sh does, and says where the time went.
//
//	machines watch RESULTS     on each machine, until it is stopped
//	machines digest RESULTS NAME     on each generator, to make its timelines small
//	machines table DIRECTORY NAME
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
