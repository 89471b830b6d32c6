SHELL := /bin/bash
.SHELLFLAGS := -o pipefail -c
# Holds Go if the system's is too old.
GO_DIRECTORY := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/gang/go
export PATH := $(GO_DIRECTORY)/bin:$(PATH):/usr/local/go/bin

# Property tests use this seed. RAPID_SEED=0 selects a random one.
export RAPID_SEED ?= 1

# Debian packages that the examples need, and the further ones that tests need.
EXAMPLE_PACKAGES := build-essential gfortran mpich libmpich-dev util-linux
PACKAGES := jq curl socat strace tcsh nftables iproute2 e2fsprogs chromium scalapack-mpi-test netpipe-mpich2 libopenmpi-dev python3-mpi4py python3-numpy libhdf5-mpich-dev libnetcdf-mpi-dev libpnetcdf-dev pkgconf
QEMU_PACKAGES := qemu-system-x86 busybox-static cpio kmod debootstrap
SUDO := $(if $(filter 0,$(shell id -u)),,$(shell command -v sudo))
# Packages whose goroutines share state. End-to-end tests are too slow under the race detector.
RACE_PACKAGES := ./api/... ./internal/...
# It names the tests that were skipped unexpectedly. With STRICT=1, they fail the target.
CHECK_SKIPS := go run ./scripts/checkskips $(if $(STRICT),-strict)
QEMU_TARGETS := test-qemu-systemd test-qemu-delegated test-qemu-unprivileged test-qemu-topology test-qemu-zones test-qemu-huge-pages test-qemu-restore test-qemu-pagemap test-qemu-sandbox

.PHONY: $(QEMU_TARGETS) test-qemu build-qemu setup-qemu test-broken-simulation test-broken-faults
.PHONY: audit test-regression test-regression-idle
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

# Each package runs a test on every CPU, and many tests start clusters. With a package for every CPU as well,
# a process can wait seconds for a CPU, and timeouts expire.
# test/e2e runs alone, because a rank moves away from noise only if another host is quiet.
test: setup build ## Run all tests; those that start VMs need root
	go test -json -count 1 -timeout 30m -p $$((($$(nproc) + 7) / 4)) $$(go list ./... | grep -v /test/e2e) | $(CHECK_SKIPS); exit_code=$$?; \
	go test -json -count 1 -timeout 30m ./test/e2e | $(CHECK_SKIPS) && exit $$exit_code

test-regression: setup build build/gang-31b3b2c build/gang-2566f39d ## Run the reproducer of each known bug; needs root; takes REGRESSION_FLAGS
	@scripts/setup-packages etcd-server etcd-client python3-h5py
	GANG=$(CURDIR)/bin/gang OLD_GANG=$(CURDIR)/build/gang-31b3b2c PREVIOUS_GANG=$(CURDIR)/build/gang-2566f39d GANG_SOURCE=$(CURDIR) go run ./test/regression $(REGRESSION_FLAGS)

test-regression-idle: REGRESSION_FLAGS += -idle-machine -cpu-count 16
test-regression-idle: test-regression ## Run the reproducers that need an idle machine

# The binary of a released commit.
build/gang-%: | setup-go
	rm -rf $@.source && mkdir -p $@.source && git archive $* | tar --extract --directory $@.source
	CGO_ENABLED=0 go build -C $@.source -buildvcs=false -trimpath -o $(CURDIR)/$@ ./cmd/gang
	rm -rf $@.source

test-broken-simulation: ## Require that the simulation catches each deliberately broken build
	go test -json -count 1 -timeout 30m ./test/simulation ./internal/storage/jobfs -run Broken -broken-builds | $(CHECK_SKIPS)

# A cluster needs about two cores.
test-broken-faults: setup ## Require that the fault tests catch each deliberately broken build; needs root
	go test -json -count 1 -timeout 30m ./test/fault -run Broken -broken -parallel $$((($$(nproc) + 1) / 2)) | $(CHECK_SKIPS)

audit: setup ## Check the promises under faults with a new seed, in about 12 minutes; needs root, more than 4 cores, and 25 GB; takes AUDIT_FLAGS
	go test -v -count 1 -timeout 20m ./test/fault -run Audit -audit 2m -parallel 3 -seed $$(($$(date +%s) % 1000000 * 100)) $(AUDIT_FLAGS)

test-qemu: $(QEMU_TARGETS) ## Check cgroup v2 and the package under systemd, in emulated machines; needs root

test-qemu-zones: build-qemu
	test/qemu/run test/qemu/check-unit-tests build/zone.test

# Linux 6.1 has an older Landlock, and a tmpfs without user attributes.
test-qemu-sandbox: build-qemu
	test/qemu/run test/qemu/check-unit-tests build/sandbox.test -test.run 'Home|LaterMount|LaterSocketOfAService|HostPipes'

# A guest that has just booted has free huge pages, which a busy machine can lack.
test-qemu-huge-pages: build-qemu
	TOPOLOGY=numa test/qemu/run test/qemu/check-unit-tests build/memory.test -test.run 'HugePages|Collapse|Merge' -memory.seeds 1

# The guest's huge page mode is "always", and it has UFFDIO_MOVE.
test-qemu-restore: build-qemu
	cd internal/runtime/vm && TOPOLOGY=numa $(CURDIR)/test/qemu/run $(CURDIR)/test/qemu/check-unit-tests $(CURDIR)/build/vm.test \
		-test.run 'TestLoadGivesHugePages|TestLoadTakesNoMoreMemory/^sparse$$'

# Linux 6.1 has no dirty tracking, and does not tell the zero page from others.
test-qemu-pagemap: build-qemu
	test/qemu/run test/qemu/check-unit-tests build/memory.test -test.run 'MovesAndMerges|NoZeroPage/pagemap' -memory.seeds 1

test-qemu-topology: build-qemu
	TOPOLOGY=numa test/qemu/run test/qemu/check-topology

test-qemu-delegated test-qemu-unprivileged: test-qemu-%: build-qemu
	test/qemu/run test/qemu/check-cluster $*

test-qemu-systemd: build-qemu
	test/qemu/run-systemd $$(ls -t dist/gang_*.deb | head -1)

build-qemu: setup-qemu deb examples
	go test -c -o build/zone.test ./internal/host/zone
	go test -c -o build/sandbox.test ./internal/runtime/vm/sandbox
	go test -c -o build/memory.test ./internal/runtime/vm/memory
	go test -c -o build/vm.test ./internal/runtime/vm
	go test -c -tags numa -o build/zone_numa.test ./internal/host/zone

test-race: ## Run the packages' tests under the race detector
	go test -count 1 -race -short -timeout 8m $(RACE_PACKAGES)

night: setup build examples ## Run the night benchmark on this machine, in about 6 minutes; takes NIGHT_FLAGS
	@scripts/setup-packages sqlite3
	CGO_ENABLED=0 go build -o bin/night ./bench/night
	$(SUDO) bin/night $(NIGHT_FLAGS)

episodes: setup build ## Measure detection and remedies under seeded noise; takes EPISODES_FLAGS
	CGO_ENABLED=0 go build -o bin/episodes ./bench/episodes
	$$(command -v mpicc.mpich || echo mpicc) -O3 -o bin/workload bench/episodes/workload/workload.c
	bin/episodes $(EPISODES_FLAGS)

lint: ## Check formatting and the links in Markdown files, and run go vet and golangci-lint
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go run ./scripts/checklinks $$(find . -name '*.md' -not -path './build/*' -not -path './.*')
	go vet ./...
	golangci-lint run --allow-parallel-runners ./...

generate: ## Regenerate protobuf code; needs buf, protoc-gen-go and protoc-gen-go-grpc
	buf generate
	go generate ./...

setup: setup-examples ## Install what examples and tests need and the machine lacks
	@scripts/setup-packages $(PACKAGES)

setup-qemu: setup
	@scripts/setup-packages $(QEMU_PACKAGES)

# It follows setup-go, because apt-get runs only once at a time.
setup-examples: setup-go
	@scripts/setup-packages $(EXAMPLE_PACKAGES)

setup-go:
	@command -v go >/dev/null || scripts/setup-packages golang-go ca-certificates
	@scripts/setup-go $(GO_DIRECTORY)

clean:
	rm -rf bin build dist
