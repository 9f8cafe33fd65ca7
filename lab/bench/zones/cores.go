package main

import (
	"cmp"
	"log"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func nodeCores() int { return cmp.Or(*cores, *nodes) }

// coreOf returns a node's core. If there are fewer cores than nodes, those of one zone share, so that a lost zone takes its cores with it.
func coreOf(node int) string { return coreList(node%nodeCores(), 1) }

// coreList names some of the cores that this process may use, counting from -first-core.
func coreList(from, count int) string {
	var allowed unix.CPUSet
	check(unix.SchedGetaffinity(0, &allowed))
	var names []string
	for core := 0; len(names) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			names = append(names, strconv.Itoa(core))
		}
	}
	if from += *firstCore; from+count > len(names) {
		log.Fatalf("the run needs more than the %d cores that it may use", len(names))
	}
	return strings.Join(names[from:from+count], ",")
}
