package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A zone is cut off by the kernel, which drops packets as they arrive. So neither end is told, and TCP backs off as it would between machines.
// The run has a network namespace to itself, with nothing in it but loopback, and needs `unshare` and `ip`.

const namespaceVariable = "ZONES_NAMESPACE"

// enterNamespace starts this program again in a namespace of its own, unless it is there already.
func enterNamespace() {
	if *apart > 0 {
		log.Fatal("a zone cannot be cut off with -apart")
	}
	if os.Getenv(namespaceVariable) == "" {
		args := append([]string{"unshare", "--net", "--map-root-user", must(os.Executable())}, os.Args[1:]...)
		check(syscall.Exec(must(exec.LookPath(args[0])), args, append(os.Environ(), namespaceVariable+"=1")))
	}
	ip("link set lo up")
	check(os.WriteFile("/proc/sys/net/ipv4/conf/lo/disable_policy", []byte("0"), 0)) // or loopback would ignore the rules
}

func ip(commands ...string) {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin, cmd.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), os.Stderr
	check(cmd.Run())
}

// accepted returns how many connections have been accepted in the namespace. Nearly each is a device's handshake.
func accepted() float64 { return *must(must(procfs.Self()).Snmp()).PassiveOpens }

// sourceOf returns the address from which a zone's nodes dial their peers.
func sourceOf(zone int) string { return fmt.Sprint("127.0.0.", 10+zone) }

// cutZone leaves the nodes of a zone only each other.
func (s *site) cutZone(time.Duration) {
	const lost, anybody = 1, "127.0.0.0/8"
	var rules []string
	separate := func(caller, listener string) {
		host, port, _ := net.SplitHostPort(strings.TrimPrefix(listener, "https://"))
		rules = append(rules,
			fmt.Sprintf("xfrm policy add src %s dst %s proto tcp dport %s dir in action block", caller, host, port),
			fmt.Sprintf("xfrm policy add src %s dst %s proto tcp sport %s dir in action block", host, caller, port))
	}
	for _, n := range s.Nodes {
		for zone := range zones {
			if (zone == lost) != (n.Index%zones == lost) {
				separate(sourceOf(zone), n.Peer)
			}
		}
		if n.Index%zones == lost {
			separate(anybody, n.URL)
		}
	}
	s.say("the second zone is cut off")
	ip(rules...)
	s.until(s.now() + *down)
	ip("xfrm policy flush")
	s.say("it is joined again")
}
