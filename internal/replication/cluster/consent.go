package cluster

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// An empty directory cannot tell a first start from a lost disk, or its own cluster from another that answers at a
// seed's address. This file has what tells it.

// permitFile lets the directory found a cluster. It goes when the node has one, and would go with a lost disk.
const permitFile = "FOUND"

// PermitFounding lets the empty directory of config found one cluster, in spite of [Config.NeverFound]. One seed's
// permit is enough. Its node may be running.
func PermitFounding(config Config) error {
	c, err := config.complete()
	if err != nil {
		return err
	}
	if _, err := c.FS.Stat(c.path(labelFile)); err == nil {
		return fmt.Errorf("%s belongs to a cluster already", c.Dir)
	}
	if err := c.FS.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	return writeFile(c.FS, c.path(permitFile), nil)
}

func (c Config) hasPermit() bool {
	_, err := c.FS.Stat(c.path(permitFile))
	return err == nil
}

// mayFound reports whether one of the seeds has a permit, or none needs one.
func mayFound(seeds []string, greetings map[string]greeting) bool {
	return slices.ContainsFunc(seeds, func(addr string) bool { return greetings[addr].Permitted }) ||
		!slices.ContainsFunc(seeds, func(addr string) bool { return greetings[addr].NeverFound })
}

// dropStrangers removes the greetings of nodes whose cluster an empty node was not meant for, and says why of one of them.
func (c Config) dropStrangers(greetings map[string]greeting) (why string) {
	var strangers []string
	for addr, g := range greetings {
		if g.Map == nil && !g.Empty {
			continue
		}
		if g.Name != c.Name {
			why = fmt.Sprintf("%s has --cluster %q, and this node %q", addr, g.Name, c.Name)
		} else if g.Map != nil && c.Name == "" && !slices.Equal(g.Seeds, c.Seeds) && !c.seedsAreOf(g.Map, greetings) {
			why = addr + " is in a cluster that has other seeds, and no more than half of this node's. Check --seeds"
		} else {
			continue
		}
		strangers = append(strangers, addr)
	}
	for _, addr := range strangers {
		delete(greetings, addr)
	}
	return why
}

// seedsAreOf reports whether most of the seeds are, or were, nodes of a cluster. A seed may be another name for one.
func (c Config) seedsAreOf(whole *placement.Change, greetings map[string]greeting) bool {
	m, err := whole.Apply(nil)
	if err != nil {
		return false
	}
	count := 0
	for _, seed := range c.Seeds {
		if m.Node(seed) != nil || slices.Contains(m.Removed, seed) || greetings[seed].Epoch == m.Epoch {
			count++
		}
	}
	return count > len(c.Seeds)/2
}
