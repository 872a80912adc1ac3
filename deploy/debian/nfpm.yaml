# The .deb, which scripts/release makes from the files of the Linux archive.
# It starts nothing: an agent needs a ticket first.
name: lull
version: ${VERSION}
arch: amd64
section: devel
priority: optional
maintainer: The lull project <lull@lull.example>
license: Apache-2.0
description: |
  debugger for systems of many Go services
  lull stops a whole fleet at a breakpoint, shows one call stack across network
  calls, and erases the pause from every process's clock.
scripts:
  preremove: deploy/debian/prerm
contents:
  - {src: lull, dst: /usr/bin/lull}
  - {src: deploy/systemd/lull-*.service, dst: /usr/lib/systemd/system/}
  - {src: completions/lull.bash, dst: /usr/share/bash-completion/completions/lull}
  - {src: completions/lull.zsh, dst: /usr/share/zsh/vendor-completions/_lull}
  - {src: completions/lull.fish, dst: /usr/share/fish/vendor_completions.d/lull.fish}
  - {src: LICENSE, dst: /usr/share/doc/lull/copyright}
  - {src: LICENSE, dst: /usr/share/doc/lull/}
  - {src: THIRD-PARTY-LICENSES, dst: /usr/share/doc/lull/}
  - {src: "*.md", dst: /usr/share/doc/lull/}
  - {src: docs, dst: /usr/share/doc/lull/docs, type: tree}
  - {src: journal, dst: /usr/share/doc/lull/journal, type: tree}
  - {src: deploy, dst: /usr/share/doc/lull/deploy, type: tree}
  - {src: verify/README.md, dst: /usr/share/doc/lull/verify/}
  - {src: examples/fernhill/README.md, dst: /usr/share/doc/lull/examples/fernhill/}
  - {src: deploy/systemd/pricing.service, dst: /usr/share/doc/lull/examples/}
