version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nilerr
    - unconvert
    - usestdlibvars
  settings:
    depguard:
      # A layer imports only those below it in docs/architecture.md. Tests may import any.
      rules:
        app:
          files: ["**/internal/app/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        control:
          files: ["**/internal/control/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/runtime
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        host:
          files: ["**/internal/host/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        runtime:
          files: ["**/internal/runtime/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        storage:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/runtime
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/runtime
            - pkg: github.com/gang-cluster/gang/internal/storage
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/runtime
            - pkg: github.com/gang-cluster/gang/internal/storage
            - pkg: github.com/gang-cluster/gang/internal/protocol
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        client:
          files: ["**/api/**", "!$test"]
          deny:
            - pkg: github.com/gang-cluster/gang/internal/app
            - pkg: github.com/gang-cluster/gang/internal/control
            - pkg: github.com/gang-cluster/gang/internal/host
            - pkg: github.com/gang-cluster/gang/internal/runtime
            - pkg: github.com/gang-cluster/gang/internal/testsupport
        pure:
          files:
            - "**/internal/control/leader/*"
            - "**/internal/control/coordinator/*"
            - "**/internal/control/scheduler/*"
            - "**/internal/control/straggler/**"
            - "**/internal/control/goodput/*"
            - "**/internal/control/timeline/*"
            - "**/internal/host/worker/sequencer/*"
            - "**/internal/protocol/guard/*"
            - "!$test"
          deny:
            - pkg: os$
            - pkg: os/exec
            - pkg: golang.org/x/sys/unix
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
