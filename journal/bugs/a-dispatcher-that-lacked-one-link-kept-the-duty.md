# A dispatcher that lacked one link kept the duty

A dispatcher that could not reach one readout, most of the farm or control was never replaced, and now gives way to a node that can.

**Found by** the testers of clients' records and of the field, with `nft` rules between single nodes.

**How it showed.** With one link down to a readout, `run stop` never acted, and a passing stall made every later event incomplete.
With the farm's port closed between racks, a host kept its one neighbour and the other four farm nodes built nothing. Cut from control, it closed no block.

**Cause.** A dispatcher counted as sound with half of the readouts and any one builder. Control did not count at all.

**Fix.** A claim now says what its dispatcher lacks (`wire.Lacks`), and readouts follow the one that lacks less. A watcher takes over only on evidence that it would do better.
For readouts and control, it has lacked less for some seconds. For the farm, a builder has asked it for the dispatcher twice. So an outage that all nodes share causes no handover.

**Tests.** `internal/dispatch/host/lacks_test.go`. `TestWhatEveryNodeLacksCausesNoHandover` guards against needless changes.

**Cost.** Three bytes in each call. The handover takes about 3 s for a readout (11 s at 480 readouts) and 10 s for control.
While a readout stands in, each host still tries to take the duty back, ever more rarely, and each try moves its neighbours for half a second.

**What was dropped.** The first idea was a lower standing for any dispatcher with a lack. A successor starts with a clean record, so the duty would have gone round for as long as control was down.
