SHELL := /bin/bash
# Holds Go if the system's is too old.
GO_DIRECTORY := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/gang/go
export PATH := $(GO_DIRECTORY)/bin:$(PATH):/usr/local/go/bin

# Debian packages that the examples need, and the further ones that tests need.
EXAMPLE_PACKAGES := build-essential gfortran mpich libmpich-dev util-linux
PACKAGES := nftables iproute2 e2fsprogs chromium scalapack-mpi-test netpipe-mpich2 libopenmpi-dev python3-mpi4py python3-numpy libhdf5-mpich-dev pkgconf
SUDO := $(if $(filter 0,$(shell id -u)),,$(shell command -v sudo))
# Packages whose goroutines share state. End-to-end tests are too slow under the race detector.
RACE_PACKAGES := ./api/... ./internal/...

.PHONY: deb demo examples setup-go setup-examples night build test test-race lint generate setup clean

build: setup-go ## Write bin/gang
	CGO_ENABLED=0 go build -trimpath -o bin/gang ./cmd/gang

deb: build ## Write dist/gang_VERSION_ARCHITECTURE.deb
	packaging/build-deb bin/gang dist

examples: setup-examples ## Write build/examples
	$(MAKE) --no-print-directory -C examples

demo: build examples ## Show a model surviving a noisy neighbor and a host crash; takes DEMO_FLAGS
	CGO_ENABLED=0 go build -o bin/demo ./demo
	$(SUDO) bin/demo $(DEMO_FLAGS)

# test/e2e runs alone, because a rank moves away from noise only if another host is quiet.
test: setup build ## Run all tests; those that start VMs need root
	go test -count 1 -timeout 30m $$(go list ./... | grep -v /test/e2e)
	go test -count 1 -timeout 30m ./test/e2e

test-race: ## Run the packages' tests under the race detector
	go test -count 1 -race -short -timeout 8m $(RACE_PACKAGES)

night: setup build examples ## Run the night benchmark, 16 minutes for each mode and 15 once for the expected output; takes NIGHT_FLAGS
	CGO_ENABLED=0 go build -o bin/night ./bench/night
	bin/night $(NIGHT_FLAGS)

episodes: setup build ## Measure detection and remedies under seeded noise; takes EPISODES_FLAGS
	CGO_ENABLED=0 go build -o bin/episodes ./bench/episodes
	$$(command -v mpicc.mpich || echo mpicc) -O3 -o bin/workload bench/episodes/workload/workload.c
	bin/episodes $(EPISODES_FLAGS)

lint: ## Check formatting, and run go vet and golangci-lint
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	golangci-lint run --allow-parallel-runners ./...

generate: ## Regenerate protobuf code; needs buf, protoc-gen-go and protoc-gen-go-grpc
	buf generate
	go generate ./...

setup: setup-examples ## Install what examples and tests need and the machine lacks
	@scripts/setup-packages $(PACKAGES)

# It follows setup-go, because apt-get runs only once at a time.
setup-examples: setup-go
	@scripts/setup-packages $(EXAMPLE_PACKAGES)

setup-go:
	@command -v go >/dev/null || scripts/setup-packages golang-go ca-certificates
	@scripts/setup-go $(GO_DIRECTORY)

clean:
	rm -rf bin build dist
