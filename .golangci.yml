version: "2"
run:
  tests: true
  build-tags: [browser, knownbugs]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    # The layers of docs/architecture.md.
    depguard:
      rules:
        verifiers:
          list-mode: lax
          files:
            - "**/protocol/*.go"
            - "**/lightclient/*.go"
            - "**/internal/balanceleaf/*.go"
            - "**/internal/batchhash/*.go"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/balanceleaf
            - github.com/proofrelay/proofrelay/internal/batchhash
            - github.com/proofrelay/proofrelay/protocol
          deny:
            - { pkg: github.com/proofrelay/proofrelay/, desc: verifiers import only encodings }
            - { pkg: github.com/cometbft, desc: the core has no consensus engine }
            - { pkg: net, desc: the core has no network }
            - { pkg: os, desc: the core has no disk }
        core:
          list-mode: lax
          files:
            - "**/internal/ledger/**"
            - "!**/ledgertest/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/balanceleaf
            - github.com/proofrelay/proofrelay/internal/batchhash
            - github.com/proofrelay/proofrelay/internal/genesis$
            - github.com/proofrelay/proofrelay/internal/hashindex
            - github.com/proofrelay/proofrelay/internal/ledger
            - github.com/proofrelay/proofrelay/internal/parallel
            - github.com/proofrelay/proofrelay/lightclient
            - github.com/proofrelay/proofrelay/protocol
          deny:
            - { pkg: github.com/proofrelay/proofrelay/, desc: the core imports only verifiers and the genesis }
            - { pkg: github.com/cometbft, desc: the core has no consensus engine }
            - { pkg: net, desc: the core has no network }
            - { pkg: os, desc: the core has no disk }
        below-sdk:
          files:
            - "**/internal/{alloctest,blocktime,bootclock,cometconvert,decimal,editdistance,genesis,hashindex,parallel,poll,statement,trust,waitrule}/**"
            - "!**/internal/genesis/{launch,networkfile,spec}/**"
            - "**/internal/{apiserver,archive,batchverify,endpoints,eventlog,fileio,gctuner,keyfile,proofbuilder,telemetry,validator}/**"
            - "!$test"
          deny:
            - { pkg: github.com/proofrelay/proofrelay/client, desc: it is a higher layer }
            - { pkg: github.com/proofrelay/proofrelay/payout, desc: it is a higher layer }
            - { pkg: github.com/proofrelay/proofrelay/internal/sdk, desc: it is a higher layer }
            - { pkg: github.com/proofrelay/proofrelay/internal/gateway, desc: it is a higher layer }
            - { pkg: github.com/proofrelay/proofrelay/internal/relayer, desc: it is a higher layer }
        below-client:
          files:
            - "**/internal/{explorer,gateway,migrate,relayer,sdk,statusreport}/**"
            - "**/internal/genesis/networkfile/**"
            - "!$test"
          deny:
            - { pkg: github.com/proofrelay/proofrelay/client, desc: import the packages of internal/sdk instead }
            - { pkg: github.com/proofrelay/proofrelay/payout$, desc: it is a higher layer }
        sdk-without-network:
          list-mode: lax
          files:
            - "**/internal/sdk/{keyderive,netconfig,sdkerr,txstatus}/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/sdk/sdkerr
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/sdk/, desc: it is the same or a higher layer of the SDK }
            - { pkg: net, desc: these packages send no request }
        sdk-endpoints:
          list-mode: lax
          files:
            - "**/internal/sdk/{remote,transport}/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/sdk/netconfig
            - github.com/proofrelay/proofrelay/internal/sdk/sdkerr
            - github.com/proofrelay/proofrelay/internal/sdk/transport
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/sdk/, desc: it is the same or a higher layer of the SDK }
        sdk-reads:
          list-mode: lax
          files:
            - "**/internal/sdk/chain/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/sdk/netconfig
            - github.com/proofrelay/proofrelay/internal/sdk/remote
            - github.com/proofrelay/proofrelay/internal/sdk/sdkerr
            - github.com/proofrelay/proofrelay/internal/sdk/txstatus
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/sdk/, desc: it is the same or a higher layer of the SDK }
        sdk-transactions:
          list-mode: lax
          files:
            - "**/internal/sdk/{txbuild,txquery}/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/internal/sdk/chain
            - github.com/proofrelay/proofrelay/internal/sdk/netconfig
            - github.com/proofrelay/proofrelay/internal/sdk/remote
            - github.com/proofrelay/proofrelay/internal/sdk/sdkerr
            - github.com/proofrelay/proofrelay/internal/sdk/txstatus
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/sdk/, desc: it is the same or a higher layer of the SDK }
        outside-validator:
          files:
            - "**/{client,payout}/**"
            - "**/internal/{alloctest,blocktime,bootclock,cometconvert,decimal,editdistance,genesis,hashindex,migrate,parallel,poll,statement,trust,waitrule}/**"
            - "!**/internal/genesis/{launch,spec}/**"
            - "**/internal/{apiserver,archive,audit,batchverify,endpoints,eventlog,explorer,fileio,gateway,gctuner,keyfile,proofbuilder,relayer,sdk,telemetry}/**"
            - "!**/relayertest/**"
            - "!$test"
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/validator, desc: reach a validator through its API }
        product:
          files:
            - "**/{client,examples,payout}/**"
            - "**/cmd/proofrelay/*.go"
            - "**/internal/**"
            - "!**/internal/bench/**"
            - "!$test"
          deny:
            - { pkg: github.com/proofrelay/proofrelay/internal/bench, desc: misbehavior and fault injection must not ship }
        promise-checker:
          list-mode: lax
          files:
            - "**/test/promisecheck/**"
            - "!$test"
          allow:
            - github.com/proofrelay/proofrelay/test/promisecheck
          deny:
            - { pkg: github.com/proofrelay/proofrelay/, desc: the checker must be independent }
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    presets: [std-error-handling]
    paths: [node_modules]
formatters:
  enable: [gofmt, goimports]
