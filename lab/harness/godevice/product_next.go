//go:build next

package main

// This file takes the place of product.go, to drive the client in next/.

import (
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/client"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
)

type (
	goClient = client.Client
	config   = client.Config
	edit     = client.Edit
	namedOp  = lens.NamedOp
	refusal  = lens.Error
)

var (
	openClient  = client.Open
	newStorage  = client.NewMemory
	loadCatalog = migration.Catalog
)
