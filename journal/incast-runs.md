# Fills through a shallow switch port

[traffic-shaping.md](traffic-shaping.md) compares grants with other designs. These are the runs of the one that was chosen.

## The incast test

```sh
go build ./cmd/kestrel && go build -o bin/incast ./bench/incast
sudo TMPDIR=/dev/shm bin/incast -least 0.9 -store-queue 128 bench/incast/saturated.yaml
```

It makes a switch and its hosts out of network namespaces, runs `kestrel fill` on each, and removes them. The 480 readouts
are 480 processes. Each builder has one worker and a port of 1 Gbit/s with a 128 KiB queue (`tc tbf`), at MTU 1500.
`-store-queue` puts the stores behind such ports too. It fails on a broken promise, on any retransmission timeout after the
beam starts, or on a port below `-least`. It needs `ip`, `tc`, `nstat`, half a minute, and an otherwise idle machine.

"Of link" is the TCP payload through a port against its most, 119.6 MB/s, after the beam's first second, for the builders that no fault hit.
It includes stage two's reads (3%) and the pieces' indexes (1.6%). All scenarios have hot boards, and all but `repair.yaml` busy trains.

On a 32-core AMD EPYC virtual machine with Linux 7.3, shared but mostly idle. Each figure is one run's worst.

| Scenario | Faults | Of link | Packets an event, in and out | Drops | Timeouts | Worst residence |
|---|---|---|---|---|---|---|
| `saturated.yaml`, 3 builders, `-store-queue 128` | Builder killed, store wiped | 96.3%, 95.7%, 96.2% | 94, 42 | 0 | 0 | Overloaded on purpose |
| `repair.yaml`, 48 readouts, `-store-queue 128`, three runs at once | Store wiped with stage two held | 92.1%, 92.2%, 92.8% | 99, 43 | 0 | 0 | Overloaded on purpose |
| `uneven.yaml`, 3 builders, 1,500 events/s | One killed, one stopped | | 96, 60 | 0 | 0 | 740 ms, 803 ms |
| The same, `-rate 300` | | | 103, 106 | 0 | 0 | 447 ms |
| The same, `-rate 10` | | | 351, 663 | 0 | 0 | 511 ms |

## Limits

- The window covers about a millisecond of a 1 Gbit/s port, so readouts must answer within that. With other programs busy on
  the test's machine the ports carried as little as 38%, still with no drop and no timeout.
- A queue that holds fewer than 80 packets is found by overflowing it. With `-queue 48` one builder and 48 readouts carried 93.9%, with
  260 drops and one timeout in 5 s. Jumbo frames on a 128 KiB queue are such a case. Loss is known only from a readout's next piece, so each cut can take a slice's time.
- A hung builder costs the gathering of a slice, its silence and a refetch. With 480 readouts the first two alone are 390 ms.
- Many builders can still choose one store at the same moment. The test has three.
- Growth on fast networks, jumbo frames and lossy tunnels are tested against a model of the port (`window_test.go`), not in namespaces.
