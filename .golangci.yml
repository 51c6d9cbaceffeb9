version: "2"
linters:
  default: standard
  enable:
    - depguard
  settings:
    depguard:
      rules:
        no-io:
          files:
            - "**/internal/money/**"
            - "**/internal/protocol/**"
            - "**/internal/clientcore/**"
            - "**/internal/format/**"
            - "**/internal/books/**"
            - "**/internal/outlook/**"
            - "**/client/internal/upgrade/**"
            - "**/client/internal/kept/**"
            - "!$test"
          deny:
            - { pkg: "os", desc: leave I/O to the caller }
            - { pkg: "net", desc: leave I/O to the caller }
            - { pkg: "syscall", desc: leave I/O to the caller }
            - { pkg: "log", desc: leave I/O to the caller }
            - { pkg: "io/ioutil", desc: leave I/O to the caller }
            - { pkg: "golang.org/x/sys", desc: leave I/O to the caller }
            - { pkg: "github.com/cockroachdb/pebble", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/client", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/archive", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/files", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/node", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/pause", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/store", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/teller", desc: leave I/O to the caller }
            - { pkg: "noterelay.example/noterelay/internal/transport", desc: leave I/O to the caller }
        node:
          files:
            - "**/internal/node/**"
            - "**/internal/store/**"
            - "**/internal/transport/**"
            - "!$test"
          deny:
            - { pkg: "noterelay.example/noterelay/client", desc: a node knows no client or command }
            - { pkg: "noterelay.example/noterelay/internal/cli/", desc: a node knows no client or command }
        shared-by-commands:
          files:
            - "**/internal/cli/command/**"
            - "**/internal/cli/session/**"
            - "**/internal/cli/deskd/**"
            - "**/internal/cli/tellerd/**"
            - "!$test"
          deny:
            - { pkg: "noterelay.example/noterelay/internal/cli/holder", desc: commands import this package }
            - { pkg: "noterelay.example/noterelay/internal/cli/statement", desc: commands import this package }
            - { pkg: "noterelay.example/noterelay/internal/cli/account", desc: commands import this package }
            - { pkg: "noterelay.example/noterelay/internal/cli/auditor", desc: commands import this package }
            - { pkg: "noterelay.example/noterelay/internal/cli/operator", desc: commands import this package }
            - { pkg: "noterelay.example/noterelay/internal/cli/dev", desc: commands import this package }
        users-commands:
          files:
            - "**/internal/cli/holder/**"
            - "**/internal/cli/statement/**"
            - "**/internal/cli/account/**"
            - "**/internal/cli/auditor/**"
            - "!$test"
          deny:
            - { pkg: "noterelay.example/noterelay/internal/cli/operator", desc: users reach the network through client }
            - { pkg: "noterelay.example/noterelay/internal/cli/dev", desc: users reach the network through client }
            - { pkg: "noterelay.example/noterelay/internal/node$", desc: users reach the network through client }
            - { pkg: "noterelay.example/noterelay/internal/protocol", desc: users reach the network through client }
            - { pkg: "noterelay.example/noterelay/internal/devnet", desc: users reach the network through client }
            - { pkg: "noterelay.example/noterelay/internal/bench", desc: users reach the network through client }
        operators-commands:
          files:
            - "**/internal/cli/operator/**"
            - "**/internal/cli/dev/**"
            - "!$test"
          deny:
            - { pkg: "noterelay.example/noterelay/internal/cli/holder", desc: share it through command or session }
            - { pkg: "noterelay.example/noterelay/internal/cli/statement", desc: share it through command or session }
            - { pkg: "noterelay.example/noterelay/internal/cli/account", desc: share it through command or session }
            - { pkg: "noterelay.example/noterelay/internal/cli/auditor", desc: share it through command or session }
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
