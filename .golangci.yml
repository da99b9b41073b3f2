version: "2"

linters:
  default: standard
  enable:
    - asciicheck
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - exptostd
    - forbidigo
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - gosec
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nilnesserr
    - noctx
    - nolintlint
    - revive
    - testifylint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    # The table of what each level may know is enforced by keeping its types out of reach.
    depguard:
      rules:
        below-lighthouse:
          files:
            - "**/internal/access/*.go"
            - "**/internal/bundle/*.go"
            - "**/internal/handle/*.go"
            - "**/internal/link/*.go"
            - "**/internal/pki/*.go"
            - "**/internal/portal/*.go"
            - "**/internal/relay/*.go"
            - "**/internal/spine/*.go"
            - "**/internal/topology/*.go"
            - "**/internal/wire/*.go"
            - "!$test"
          deny:
            - pkg: github.com/vanterra/mist/internal/identity
              desc: portals, relays and spines never hold an identity
            - pkg: github.com/vanterra/mist/internal/membership
              desc: it imports identity
            - pkg: github.com/vanterra/mist/internal/registry
              desc: it imports identity
            - pkg: github.com/vanterra/mist/internal/signaling
              desc: it imports identity
        above-portal:
          files:
            - "**/internal/lighthouse/*.go"
            - "**/internal/registry/*.go"
            - "**/internal/registry/**/*.go"
            - "**/internal/relay/*.go"
            - "**/internal/spine/*.go"
            - "!$test"
          deny:
            - pkg: github.com/vanterra/mist/internal/access
              desc: only portals hold a phone's address
        cores:
          files:
            - "**/internal/lighthouse/*.go"
            - "**/internal/phone/*.go"
            - "**/internal/portal/*.go"
            - "**/internal/relay/*.go"
            - "**/internal/spine/*.go"
            - "!$test"
          deny:
            - pkg: net$
              desc: protocol cores do no I/O
            - pkg: os$
              desc: protocol cores do no I/O
            - pkg: crypto/rand
              desc: protocol cores receive their randomness, so that a seed replays them
        routers:
          files:
            - "**/internal/bundle/*.go"
            - "**/internal/router/*.go"
            - "!$test"
          deny:
            - pkg: github.com/vanterra/mist/internal/authority
              desc: no router holds the authority's key
            - pkg: github.com/vanterra/mist/internal/cluster
              desc: routers hold no fault hooks
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(time\.(Now|Since|Until|After|AfterFunc|NewTimer|NewTicker|Sleep)|clock\.Now)$
          msg: protocol cores receive the time from their driver
    gocognit:
      min-complexity: 30
    gosec:
      excludes:
        - G103 # unsafe: batched socket calls need it.
        - G104 # Unchecked errors: errcheck covers them.
        - G115 # Integer conversions: codecs truncate by design.
        - G204 # Subprocesses: the cluster and the tests start mist.
        - G304 # Variable paths: users name the files.
        - G306 # File modes: reports are public, and secrets use textfile.WritePrivate.
        - G404 # math/rand: workloads are seeded, and keys use crypt.Random.
        - G602 # Slice bounds: it cannot follow length checks.
        - G702 # As G204.
        - G703 # As G304.
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(lighthouse|phone|portal|relay|spine)/[^/]*\.go$
      - linters: [forbidigo, gosec, noctx]
        path: _test\.go$

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/vanterra/mist

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
