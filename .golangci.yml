version: "2"
linters:
  default: standard
  enable: [depguard]
  settings:
    depguard:
      rules:
        # The six peers import none of each other, except where one runs inside another's process.
        # A name matches every path that begins with it, unless it ends in $.
        readout:
          files: ["**/internal/readout/**", "!$test"]
          list-mode: lax
          allow: # a readout answers the dispatcher's calls, and can host it
            - valmont.example/kestrel/internal/dispatch/host$
          deny:
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/control}
            - {pkg: valmont.example/kestrel/internal/monitor}
        dispatch:
          files: ["**/internal/dispatch/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/control}
            - {pkg: valmont.example/kestrel/internal/monitor}
        farm:
          files: ["**/internal/farm/**", "!$test"]
          list-mode: lax
          allow: # a farm node hosts the dispatcher
            - valmont.example/kestrel/internal/dispatch/host$
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/control}
            - {pkg: valmont.example/kestrel/internal/monitor}
        store:
          files: ["**/internal/store/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/control}
            - {pkg: valmont.example/kestrel/internal/monitor}
        control:
          files: ["**/internal/control/**", "!$test"]
          list-mode: lax
          allow: # the leader hosts monitoring, and every member serves the control room
            - valmont.example/kestrel/internal/monitor$
            - valmont.example/kestrel/internal/monitor/changes$
            - valmont.example/kestrel/internal/monitor/failures$
            - valmont.example/kestrel/internal/monitor/histograms$
            - valmont.example/kestrel/internal/monitor/view$
            - valmont.example/kestrel/internal/monitor/web$
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/monitor}
        monitor:
          files: ["**/internal/monitor/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/control}
        # What the peers share imports none of them.
        shared:
          files:
            - "**/internal/{node,storeclient,mirror,selection,proto,transport,site,format,util}/**"
            - "**/{event,feeder,detector,trigger}/*.go"
            - "!$test"
          deny:
            - {pkg: valmont.example/kestrel/internal/readout}
            - {pkg: valmont.example/kestrel/internal/dispatch}
            - {pkg: valmont.example/kestrel/internal/farm}
            - {pkg: valmont.example/kestrel/internal/store$}
            - {pkg: valmont.example/kestrel/internal/store/}
            - {pkg: valmont.example/kestrel/internal/control}
            - {pkg: valmont.example/kestrel/internal/monitor}
        # These lie below the messages.
        base:
          files: ["**/internal/{transport,site,format,util}/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/proto}
            - {pkg: valmont.example/kestrel/internal/node}
            - {pkg: valmont.example/kestrel/internal/storeclient}
            - {pkg: valmont.example/kestrel/internal/mirror}
            - {pkg: valmont.example/kestrel/internal/selection}
        messages:
          files: ["**/internal/proto/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/node}
            - {pkg: valmont.example/kestrel/internal/storeclient}
            - {pkg: valmont.example/kestrel/internal/mirror}
            - {pkg: valmont.example/kestrel/internal/selection}
        # The model, and the packages that need only its types, know nothing of the calls to control.
        model:
          files:
            - "**/internal/proto/{model,wire,storewire,mirrorwire}/**"
            - "**/internal/{selection,store/segfiles}/**"
            - "!$test"
          deny:
            - {pkg: valmont.example/kestrel/internal/proto/nodeapi}
            - {pkg: valmont.example/kestrel/internal/proto/userapi}
            - {pkg: valmont.example/kestrel/internal/proto/rpc}
        rpc:
          files: ["**/internal/proto/rpc/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/proto/nodeapi}
            - {pkg: valmont.example/kestrel/internal/proto/userapi}
        # Users' tools make none of the nodes' calls.
        users:
          files: ["**/internal/{proto/userapi,offline}/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/proto/nodeapi}
        # Nodes, and every package that they may import, know nothing of the synthetic detector or of the users' tools.
        nodes:
          files:
            - "**/internal/{readout,dispatch,farm,store,control,monitor}/**"
            - "**/internal/{node,storeclient,mirror,selection,proto,transport,format,util}/**"
            - "**/internal/site/*.go"
            - "**/internal/site/{profile,signalsums,yamlfile}/**"
            - "**/{event,feeder,detector,trigger}/*.go"
            - "!$test"
          deny:
            - {pkg: valmont.example/kestrel/internal/emulator, desc: boards are outside the nodes}
            - {pkg: valmont.example/kestrel/internal/site/scenario, desc: a node is not told that it is being tested}
            - {pkg: valmont.example/kestrel/internal/site/sitefile, desc: it knows scenarios; use site.Site}
            - {pkg: valmont.example/kestrel/internal/offline, desc: these are tools for users}
            - {pkg: valmont.example/kestrel/internal/mover, desc: it runs the users' tools}
            - {pkg: valmont.example/kestrel/internal/launch, desc: it starts nodes from outside}
        # The ledger's packages form layers. Each rule names a package, and keeps those below it from importing it.
        ledger-persist:
          files: ["**/ledger/queues/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/persist}]
        ledger-tracker:
          files: ["**/ledger/{queues,persist}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/tracker}]
        ledger-timeline:
          files: ["**/ledger/{queues,persist,tracker}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/timeline}]
        ledger-roster:
          files: ["**/ledger/{queues,persist,tracker,timeline}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/roster}]
        ledger-bulletin:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/bulletin}]
        ledger-gating:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/gating}]
        ledger-catalog:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin,gating}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/catalog}]
        ledger-custody:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin,gating,catalog}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/custody}]
        ledger-filer:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin,gating,catalog,custody}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/filer}]
        ledger-steering:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin,gating,catalog,custody,filer}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/steering}]
        ledger-upkeep:
          files: ["**/ledger/{queues,persist,tracker,timeline,roster,bulletin,gating,catalog,custody,filer,steering}/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/upkeep}]
        ledger-callers:
          files: ["$all", "!**/internal/control/ledger/**"]
          deny: [{pkg: valmont.example/kestrel/internal/control/ledger/, desc: use package ledger}]
        harness:
          files: ["**/internal/**", "**/{event,feeder,detector,trigger}/*.go", "!**/internal/harness/**", "!**/bench/**", "!$test"]
          deny:
            - {pkg: valmont.example/kestrel/internal/harness, desc: nothing that a real site runs needs the harness}
formatters:
  enable: [gofmt]
