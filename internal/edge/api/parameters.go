package api

import (
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A parameter is as openapi.yaml describes it.
type parameter struct {
	Ref      string `yaml:"$ref"`
	Name, In string
	Schema   struct{ Type any }
}

// queryParameters has the parameters that the queries of all endpoints may have, by name.
var queryParameters = sync.OnceValue(func() map[string]parameter {
	type operation struct{ Parameters []parameter }
	var document struct {
		Paths      map[string]struct{ Get, Post operation }
		Components struct{ Parameters map[string]parameter }
	}
	if err := yaml.Unmarshal(openAPI, &document); err != nil {
		panic(err) // the file is embedded
	}
	all := map[string]parameter{}
	for _, item := range document.Paths {
		for _, p := range slices.Concat(item.Get.Parameters, item.Post.Parameters) {
			if p.Ref != "" {
				p = document.Components.Parameters[path.Base(p.Ref)]
			}
			if p.In == "query" {
				all[p.Name] = p
			}
		}
	}
	return all
})

// checkQuery refuses a guessed parameter or an unreadable value. To ignore it would answer another question.
// It spells each boolean as true or false.
func (c *call) checkQuery(route string) error {
	if !strings.HasPrefix(route, "/v1/") {
		return nil // scrapers and profilers add parameters of their own
	}
	if _, err := url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return model.BadRequest.With("the query cannot be read: %.80s", err)
	}
	for name, values := range c.query {
		switch p, ok := queryParameters()[name]; {
		case !ok:
			return model.BadRequest.With("there is no parameter %.40q; see /v1/openapi.yaml", name)
		case len(slices.Compact(values)) > 1:
			return model.BadRequest.With("%s is given twice, with different values", name)
		case p.Schema.Type == "boolean" && values[0] != "":
			is, err := strconv.ParseBool(values[0])
			if err != nil {
				return model.BadRequest.With("%s must be true or false", name)
			}
			values[0] = strconv.FormatBool(is)
		}
	}
	return nil
}
