package main

import (
	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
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
	openFile    = client.OpenFile
	newStorage  = client.NewMemory
	loadCatalog = migration.Catalog
)
