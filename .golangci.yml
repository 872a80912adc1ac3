version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    misspell:
      ignore-rules: [cancelled, labelled, behaviour, colour]
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
