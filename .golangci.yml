version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - gocyclo
    - intrange
    - loggercheck
    - makezero
    - mirror
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        product-imports-no-test-tool:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{dev,harness,history,load,testca,testutil,staticlog/synthetic}/**"
            - "!**/internal/*/*test/**"
          deny:
            - pkg: navarretrust.example/tilelog/internal/dev
            - pkg: navarretrust.example/tilelog/internal/harness
            - pkg: navarretrust.example/tilelog/internal/history
            - pkg: navarretrust.example/tilelog/internal/load
            - pkg: navarretrust.example/tilelog/internal/testca
            - pkg: navarretrust.example/tilelog/internal/testutil
            - pkg: navarretrust.example/tilelog/internal/staticlog/synthetic
            - pkg: testing
        checker-shares-no-log-code:
          list-mode: lax
          files: ["**/internal/{history,load,testca}/**", "!$test"]
          deny:
            - pkg: navarretrust.example/tilelog/
          allow:
            - navarretrust.example/tilelog/internal/durable
            - navarretrust.example/tilelog/internal/history
            - navarretrust.example/tilelog/internal/parallel
            - navarretrust.example/tilelog/internal/testca
            - navarretrust.example/tilelog/internal/testutil
            - navarretrust.example/tilelog/internal/wait
        client-imports-no-server:
          files: ["**/internal/{client,config,ct,metadata,segment,staticlog,tree}/*.go", "!$test"]
          deny:
            - pkg: google.golang.org/grpc
            - pkg: navarretrust.example/tilelog/internal/dedup
            - pkg: navarretrust.example/tilelog/internal/operator
            - pkg: navarretrust.example/tilelog/internal/peer
            - pkg: navarretrust.example/tilelog/internal/sequencer
            - pkg: navarretrust.example/tilelog/internal/storage
            - pkg: navarretrust.example/tilelog/internal/tiles
            - pkg: navarretrust.example/tilelog/internal/writeset
        protocol-is-deterministic:
          files: ["**/internal/{protocol,sequencer/machine}/*.go", "!$test"]
          deny: [pkg: context, pkg: crypto/rand, pkg: math/rand, pkg: net, pkg: os, pkg: sync]
    gocyclo:
      min-complexity: 25
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
