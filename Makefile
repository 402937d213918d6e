# A target needs only Go unless its comment says otherwise.

GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.76.0

VERSION := $(shell sed -n 's/^const version = "\(.*\)"$$/\1/p' internal/telemetry/telemetry.go)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

# FUZZ_TIME applies to each fuzz target. It is an iteration count, or a duration such as 10m.
FUZZ_TIME ?= 2000x
# JOB_COUNT is how many fuzz targets, broken builds or expected failures run at once.
JOB_COUNT ?= 2

.PHONY: build compile-tests demo dist generate clean \
	test test-race test-race-parallel test-race-synctest test-ifma test-browser test-typescript test-alerts test-dist \
	test-broken-builds test-broken-promisecheck test-broken-simulation test-known-bugs fuzz promise-check long-outage byzantine-load \
	lint lint-go lint-proto lint-javascript lint-shell

build:
	go build -o bin/ ./cmd/...

# The demo has almost no load, so its binary is built without optimization, which compiles faster.
demo:
	go build -gcflags 'all=-N -l -dwarf=false' -ldflags -w -o bin/demo/ ./cmd/proofrelay
	bin/demo/proofrelay demo

dist:
	scripts/build-release.sh '$(VERSION)' $(PLATFORMS)

generate:
	$(BUF) generate

clean:
	rm -rf bin dist reports

# Fills the build cache, so that compilers do not compete with the tests' ledgers. Needs a C compiler.
compile-tests:
	go list -deps -test -export ./... >/dev/null
	go list -deps -test -export -race ./... >/dev/null

# Without this variable, each test that starts a devnet links a binary of its own.
test test-browser test-typescript: export PROOFRELAY_TEST_EXECUTABLE = $(CURDIR)/bin/proofrelay

test: build
	go test -timeout 40m ./...

# Go 1.26 runs all timers of a synctest bubble in one race detector context, and can crash when two
# threads do so at once. Packages that use synctest therefore run on one thread, where races are
# still detected. -cpu does not lower -parallel, whose default would put one test per core on that thread.
SYNCTEST_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/testing\/synctest/ {print $$1}')

# Needs a C compiler.
test-race: test-race-parallel test-race-synctest

test-race-parallel:
	@go test -race -short -timeout 20m $(filter-out $(SYNCTEST_PACKAGES),$(shell go list ./...))

test-race-synctest:
	@go test -race -short -timeout 20m -cpu 1 -parallel 1 $(SYNCTEST_PACKAGES)

# Compares the AVX-512 signature verifier and hashes with the libraries. -v shows the skips on a processor that lacks IFMA.
test-ifma:
	go test -count 1 -v ./internal/batchverify/... ./internal/batchhash

# Needs Chromium.
test-browser: build
	go test -tags browser -run TestBrowser ./internal/explorer

# Needs Node.js and Chromium.
test-typescript: build node_modules
	npm test

# Needs promtool, which comes with Prometheus.
test-alerts:
	promtool check config deploy/prometheus/prometheus.yml
	promtool test rules deploy/prometheus/*_test.yml

test-dist: dist
	scripts/test-release.sh '$(VERSION)'

# Shows that the promise checker and the simulation fail on deliberately broken builds.
test-broken-builds: test-broken-promisecheck test-broken-simulation

test-broken-promisecheck test-broken-simulation: test-broken-%:
	go test -timeout 40m ./test/$* -run BrokenBuilds -parallel $(JOB_COUNT) -broken-builds

# Prints whether each bug of docs/known-issues.md still shows. Needs Linux, jq and curl.
test-known-bugs:
	JOB_COUNT=$(JOB_COUNT) test/knownbugs/run.sh

# The long form of the promise check. Needs about 5 minutes on a large machine.
promise-check: build
	go run ./test/promisecheck

# Simulates a halt of five hours. Needs one core for over an hour.
long-outage:
	go test -v -count 1 -timeout 3h ./test/simulation -run LongOutage -outage-duration 5h

# Measures latency and memory with 2 of 7 validators Byzantine. Needs Linux, 30 GB of disk, and 25 minutes
# on a large machine.
byzantine-load:
	go test -v -count 1 -timeout 60m ./test/faults/byzantineload -measure

fuzz:
	scripts/fuzz.sh '$(FUZZ_TIME)' $(JOB_COUNT)

lint: lint-go lint-proto lint-javascript lint-shell

lint-go:
	go mod tidy -diff
	$(GOLANGCI_LINT) run ./...

# Generates into a temporary directory, because other targets may be compiling api/.
lint-proto:
	$(BUF) lint
	output_directory=$$(mktemp -d) && trap 'rm -r "$$output_directory"' EXIT && \
		$(BUF) generate --output "$$output_directory" && diff -r api "$$output_directory/api"

# Needs Node.js.
lint-javascript: node_modules
	npm run lint

# Needs ShellCheck.
lint-shell:
	shellcheck --external-sources .ci/run $$(git ls-files '*.sh')

node_modules: package-lock.json
	npm ci --ignore-scripts
	touch $@
