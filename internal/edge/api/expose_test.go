package api

import "github.com/prometheus/client_golang/prometheus"

// Endpoints returns every route as "METHOD /path".
func Endpoints() (endpoints []string) {
	for _, route := range (&Server{Config: Config{Metrics: prometheus.NewRegistry()}}).routes() {
		endpoints = append(endpoints, route.method+" "+route.path)
	}
	return endpoints
}

// OpenAPI is the served description.
var OpenAPI = openAPI
