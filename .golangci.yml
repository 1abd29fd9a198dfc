version: "2"
linters:
  default: standard
  enable: [depguard]
  settings:
    depguard:
      rules:
        # Nodes, and every package that they may import, know nothing of the synthetic detector or of fills.
        nodes:
          files:
            - "**/internal/{readout,farm,store,control,proto,format,selection,util}/**"
            - "**/internal/site/*.go"
            - "**/internal/site/{node,yamlfile}/**"
            - "**/{event,detector,trigger}/*.go"
            - "!$test"
          deny:
            - {pkg: valmont.example/kestrel/internal/emulator, desc: boards are outside the nodes}
            - {pkg: valmont.example/kestrel/internal/harness, desc: a node is not told that it is being tested}
            - {pkg: valmont.example/kestrel/internal/site/sitefile, desc: it knows scenarios; use site.Site}
            - {pkg: valmont.example/kestrel/internal/offline, desc: these are tools for users}
  exclusions:
    rules:
      # Ledger embeds its parts only for their exported methods. Its own code names the part that it calls.
      - {path: internal/control/ledger/, linters: [staticcheck], text: QF1008}
formatters:
  enable: [gofmt]
