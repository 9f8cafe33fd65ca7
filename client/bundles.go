package client

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A pending edit may be of a version that neither the server's catalog nor the app's bundle has, as
// after a downgrade offline. So an app's bundle is stored with its first edit.

func bundleKey(version uint32, fingerprint string) string {
	return fmt.Sprintf("%s/%08x.%s", kindBundle, version, fingerprint)
}

func (c *Client) keepBundle() {
	key := bundleKey(c.version.Number, c.version.Fingerprint)
	if _, kept := c.bundles[key]; !kept {
		c.bundles[key] = c.config.Bundle
		c.saveJSON(key, c.config.Bundle)
	}
}

// keepFormerCatalog stores the versions of a catalog that is about to be given up, and returns their fingerprints.
func (c *Client) keepFormerCatalog() map[uint32]string {
	key, former := kindBundle+"/former", schema.Bundle{Versions: c.catalog.Versions()}
	if len(former.Versions) > 0 {
		c.bundles[key] = former
		c.saveJSON(key, former)
	}
	return c.fingerprints()
}

func (c *Client) fingerprints() map[uint32]string {
	fingerprints := map[uint32]string{}
	for _, v := range c.catalog.Versions() {
		fingerprints[v.Number] = v.Fingerprint
	}
	return fingerprints
}

// readable adds to the server's catalog the app's bundle, and as much of each other as agrees.
func (c *Client) readable(catalog *schema.Catalog) *schema.Catalog {
	catalog = catalog.WithBundle(c.config.Bundle)
	for _, key := range slices.Sorted(maps.Keys(c.bundles)) {
		versions := c.bundles[key].Versions
		unusable := slices.IndexFunc(versions, func(v *schema.Version) bool {
			known := catalog.Version(v.Number)
			return v.Level > expr.Level || known != nil && known.Fingerprint != v.Fingerprint
		})
		if unusable >= 0 {
			versions = versions[:unusable]
		}
		catalog = catalog.WithBundle(schema.Bundle{Versions: versions})
	}
	return catalog
}

// canRead reports whether an edit's slots mean to the app what they meant to its writer.
func (c *Client) canRead(e *Edit) bool {
	known := c.translator.Catalog().Version(e.Version)
	return known != nil && known.Fingerprint == e.notes.Fingerprint
}

// writer returns a translator that knows the names that an edit's writer used, if any can.
func (c *Client) writer(e *Edit) *lens.Translator {
	if !c.canRead(e) {
		bundle := c.bundles[bundleKey(e.Version, e.notes.Fingerprint)]
		if translator, err := lens.New(schema.NewCatalog().WithBundle(bundle)); err == nil {
			return translator
		}
	}
	return c.translator
}
