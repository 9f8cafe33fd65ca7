package main

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxCores is the size of a [unix.CPUSet].
const maxCores = 1024

// onFewCores confines a command to the first so many of the cores that this process may use.
func onFewCores(count int, command []string) []string {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return command
	}
	var chosen []string
	for core := 0; core < maxCores && len(chosen) < count; core++ {
		if allowed.IsSet(core) {
			chosen = append(chosen, strconv.Itoa(core))
		}
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(chosen, ",")}, command...)
}
