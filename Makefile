# Needs Go 1.26, and for everything but `make build`, Node 20.

BIN := bin/shapeshift
NODE_MODULES := js/node_modules/.package-lock.json

.PHONY: demo app faultnode faults planted-bugs build test test-go test-js lint lint-go lint-js clean

# One static binary. Go's own cache decides what to rebuild.
build:
	CGO_ENABLED=0 go build -trimpath -o $(BIN) ./cmd/shapeshift

# The Fernhollow story, on three nodes that last as long as it does.
demo: build
	@CGO_ENABLED=0 go run -trimpath ./examples/fernhollow/demo -binary $(BIN)

test: test-go test-js lint

# Tests that start real nodes use the binary that SHAPESHIFT_BIN names.
test-go test-js: export SHAPESHIFT_BIN := $(abspath $(BIN))

# -trimpath lets the tests share compiled packages with the build.
test-go: build $(NODE_MODULES)
	CGO_ENABLED=0 go test -trimpath ./...

test-js: build $(NODE_MODULES)
	cd js && npm test

# The node that the fault suite breaks: the same server, on a faulty disk, network and clock.
faultnode:
	go run ./internal/faults/plant -o bin/faultnode

# The long run of the fault suite. docs/testing.md says how long it takes.
faults: build faultnode
	$(BIN) fleet faults --runs 200

# Shows that the suite can fail.
planted-bugs:
	go run ./internal/faults/plant

lint: lint-go lint-js

lint-go:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)); \
		test -z "$$unformatted" || { echo "gofmt would change:" $$unformatted; exit 1; }
	CGO_ENABLED=0 go vet -trimpath ./...
	CGO_ENABLED=0 GOFLAGS="$$(go env GOFLAGS) -trimpath" go tool staticcheck ./...

lint-js: $(NODE_MODULES)
	cd js && npm run lint

$(NODE_MODULES): js/package-lock.json
	cd js && npm ci

clean:
	rm -rf bin
