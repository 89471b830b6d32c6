PACKAGES := build-essential gfortran mpich libmpich-dev util-linux
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# Packages whose goroutines share state. End-to-end tests are too slow under the race detector.
RACE_PACKAGES := ./api/... ./internal/...

.PHONY: night build test test-race lint generate setup clean

build: ## Write bin/gang
	CGO_ENABLED=0 go build -trimpath -o bin/gang ./cmd/gang

test: setup build ## Run all tests; those that start VMs need root
	go test -timeout 12m ./...

test-race: ## Run the packages' tests under the race detector
	go test -race -short -timeout 8m $(RACE_PACKAGES)

night: setup build ## Run the night benchmark, 15 minutes for the reference and each mode; takes NIGHT_FLAGS
	$(MAKE) -C examples MPICC=mpicc.mpich MPIFC=mpif90.mpich
	CGO_ENABLED=0 go build -o bin/night ./bench/night
	bin/night $(NIGHT_FLAGS)

lint: ## Check formatting, and run go vet and golangci-lint
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	golangci-lint run --allow-parallel-runners ./...

generate: ## Regenerate protobuf code; needs buf, protoc-gen-go and protoc-gen-go-grpc
	buf generate
	go generate ./...

setup: ## Install the missing Debian packages that examples and tests need
	@missing=$$(for package in $(PACKAGES); do \
		dpkg-query --show --showformat '$${db:Status-Status}' $$package 2>/dev/null | grep -qx installed || echo $$package; \
	done); \
	if [ -z "$$missing" ]; then exit 0; fi; \
	if ! command -v apt-get >/dev/null; then echo "no apt-get: make sure that the equivalents of these are installed:" $$missing; exit 0; fi; \
	$(SUDO) apt-get update -qq && \
	$(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends $$missing

clean:
	rm -rf bin build dist
