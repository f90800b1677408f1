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
            - "!**/internal/{operator/dev,testkit,client/staticlog/synthetic}/**"
            - "!**/internal/*/*/*test/**"
          deny:
            - pkg: navarretrust.example/tilelog/internal/operator/dev
            - pkg: navarretrust.example/tilelog/internal/testkit
            - pkg: navarretrust.example/tilelog/internal/client/staticlog/synthetic
            - pkg: testing
            - pkg: github.com/cockroachdb/pebble
        checker-shares-no-log-code:
          list-mode: lax
          files: ["**/internal/testkit/{history,load,testca}/**", "!$test"]
          deny:
            - pkg: navarretrust.example/tilelog/
          allow:
            - navarretrust.example/tilelog/internal/base/descriptors
            - navarretrust.example/tilelog/internal/base/durable
            - navarretrust.example/tilelog/internal/testkit/history
            - navarretrust.example/tilelog/internal/base/parallel
            - navarretrust.example/tilelog/internal/testkit/testca
            - navarretrust.example/tilelog/internal/testkit/testutil
            - navarretrust.example/tilelog/internal/base/wait
        client-imports-no-server:
          list-mode: lax
          allow: [navarretrust.example/tilelog/internal/storage/segment]
          files: ["**/internal/{client,client/staticlog,config,format/ct,format/metadata,format/tree,storage/segment}/*.go", "!$test"]
          deny:
            - pkg: google.golang.org/grpc
            - pkg: navarretrust.example/tilelog/internal/operator
            - pkg: navarretrust.example/tilelog/internal/cluster/peer
            - pkg: navarretrust.example/tilelog/internal/commit/sequencer
            - pkg: navarretrust.example/tilelog/internal/storage
            - pkg: navarretrust.example/tilelog/internal/frontend/tiles
            - pkg: navarretrust.example/tilelog/internal/commit/writeset
        lower-layers-import-no-frontend:
          files: ["**/internal/{base,format,commit/writeset}/**", "!$test"]
          deny: [pkg: navarretrust.example/tilelog/internal/frontend]
        protocol-is-deterministic:
          files: ["**/internal/commit/{protocol,sequencer/machine,sequencer/verdict}/*.go", "!$test"]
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
