GOLANGCI_LINT_VERSION := v2.16.0
BUF_VERSION := v1.76.0

VERSION ?= $(shell git describe --always --dirty --match 'v*' 2>/dev/null || echo development)
LDFLAGS := -X github.com/proofrelay/proofrelay/internal/telemetry.version=$(VERSION)
GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
BUF := go run github.com/bufbuild/buf/cmd/buf@$(BUF_VERSION)

.PHONY: build demo test lint generate clean

build:
	go build -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...

demo:
	go build -ldflags '$(LDFLAGS)' -o bin/ ./cmd/proofrelay
	bin/proofrelay demo

test:
	go test -timeout 40m ./...

lint:
	$(GOLANGCI_LINT) run ./...
	$(BUF) lint

generate:
	$(BUF) generate

clean:
	rm -rf bin dist reports
